package etcd_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/internal/conformance"
)

const lease = directory.DefaultLease

func TestMain(m *testing.M) {
	testbed.RunIfMember()
	runIfFlood()
	// These tests mostly wait, so even two cores can run four. The command line overrides this.
	if err := flag.Set("test.parallel", fmt.Sprint(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// bed is a directory of real processes that lasts for one test.
type bed struct {
	*testing.T
	members testbed.Cluster
}

func newBed(t *testing.T, size int) bed {
	t.Helper()
	return newBedWithKey(t, size, "")
}

func newBedWithKey(t *testing.T, size int, keyFile string) bed {
	t.Helper()
	members, err := testbed.New(size, t.TempDir(), keyFile, t.Output())
	b := bed{t, members}
	b.must(err)
	t.Cleanup(members.Kill)
	b.must(members.Start())
	b.await(members)
	return b
}

func (b bed) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// await waits until the members serve, and returns them with the leader first.
func (b bed) await(members testbed.Cluster) testbed.Cluster {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.Context(), conformance.Patience)
	defer cancel()
	ordered, err := members.AwaitServing(ctx)
	b.must(err)
	return ordered
}

// open returns a client of all members, unless the configuration names some.
func (b bed) open(cfg etcd.Config) *etcd.Directory {
	b.Helper()
	if cfg.Endpoints == nil {
		all, err := b.members.Config()
		b.must(err)
		cfg.Endpoints, cfg.TLS = all.Endpoints, all.TLS
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	dir, err := etcd.Open(cfg)
	b.must(err)
	b.Cleanup(func() { b.must(dir.Close()) })
	return dir
}

func (b bed) claim(dir *etcd.Directory, name string) directory.Lease {
	b.Helper()
	return conformance.Claim(b.T, dir, directory.Record{Name: name})
}

// holders claims names all at once, each through a client of its own.
func (b bed) holders(count int) []directory.Lease {
	b.Helper()
	held := make([]directory.Lease, count)
	var claims sync.WaitGroup
	for i := range held {
		dir := b.open(etcd.Config{})
		claims.Go(func() {
			ctx, cancel := context.WithTimeout(b.Context(), conformance.Patience)
			defer cancel()
			var err error
			if held[i], err = dir.Claim(ctx, directory.Record{Name: fmt.Sprint("holder/", i)}); err != nil {
				b.Error(err)
			}
		})
	}
	claims.Wait()
	if b.Failed() {
		b.FailNow()
	}
	return held
}

// expectUnbroken fails the test if any lease has no time left while the faults run.
func (b bed) expectUnbroken(held []directory.Lease, faults func()) {
	b.Helper()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	least := make(chan time.Duration, 1)
	go func() {
		left := lease
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			for _, one := range held {
				left = min(left, one.Remaining())
			}
		}
		least <- left
	}()
	faults()
	cancel()
	left := <-least
	b.Logf("the least time left on any lease was %v", left)
	if left == 0 {
		b.Error("a healthy holder's lease was interrupted")
	}
}

// expectHeld waits until every lease has been renewed, which shows that none was taken away.
func (b bed) expectHeld(held []directory.Lease) {
	b.Helper()
	began := time.Now()
	for _, one := range held {
		conformance.Eventually(b.T, "the lease is renewed", func() bool {
			if conformance.IsLost(one) {
				b.Fatalf("%s lost its name", one.Record().Name)
			}
			return one.Remaining() > max(0, lease-time.Since(began))
		})
	}
}

func (b bed) expectLost(held ...directory.Lease) {
	b.Helper()
	for _, one := range held {
		conformance.Eventually(b.T, "the lease is lost", func() bool { return conformance.IsLost(one) })
	}
}

// copyDisk takes a copy of a stopped member's disk, and returns a function that puts it back.
func (b bed) copyDisk(member *testbed.Member) (restore func()) {
	b.Helper()
	backup := b.TempDir()
	b.must(os.CopyFS(backup, os.DirFS(member.DataDir)))
	return func() {
		b.wipe(member)
		b.must(os.CopyFS(member.DataDir, os.DirFS(backup)))
	}
}

// snapshotDisk is copyDisk as a volume's snapshot does it: the member's notes come back as the same file.
func (b bed) snapshotDisk(member *testbed.Member) (restore func()) {
	b.Helper()
	notes, kept := filepath.Join(member.DataDir, "notes.json"), filepath.Join(b.TempDir(), "notes.json")
	b.must(os.Link(notes, kept))
	restoreCopy := b.copyDisk(member)
	return func() {
		restoreCopy()
		b.must(errors.Join(os.Remove(notes), os.Link(kept, notes)))
	}
}

func (b bed) wipe(members ...*testbed.Member) {
	b.Helper()
	for _, member := range members {
		b.must(os.RemoveAll(member.DataDir))
	}
}
