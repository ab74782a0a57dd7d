package etcd_test

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/key"
)

const (
	floodVariable = "BATON_TEST_FLOOD" // has the key file
	floodClients  = 400
	floodLimit    = 3 * time.Minute // in case the test's process is killed
)

// Members that run for a fifth of the time get far more handshakes, listings, watches and claims
// than they can take. Renewals and the reaper must pass all that, also when the leader freezes.
func TestAFloodHoldsUpNoRenewal(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "key")
	bed{T: t}.must(key.Generate().Save(keyFile))
	b := newBedWithKey(t, 3, keyFile)
	held := b.holders(100)
	for _, one := range held {
		b.must(one.SetMeta(t.Context(), make([]byte, 1<<10))) // so that a listing is like that of a large fleet
	}
	view := conformance.Watch(t, b.open(etcd.Config{}), "holder/")
	view.Await(held...)
	ordered := b.await(b.members)

	unthrottleLeader := b.throttle(ordered[:1])
	b.throttle(ordered[1:])
	served := b.flood()
	b.expectUnbroken(held[1:], func() {
		time.Sleep(2 * lease)
		held[0].Abandon()
		over := time.Now().Add(held[0].Remaining())
		view.Await(held[1:]...)
		t.Logf("a watcher saw a name freed %v after its lease", time.Since(over))
	})
	conformance.Eventually(t, "some of the flood is served", func() bool { return served.Load() > 0 })

	unthrottleLeader()
	ordered[:1].Signal(syscall.SIGSTOP)
	time.Sleep(lease)
	b.expectHeld(held[1:])
	held[1].Abandon()
	view.Await(held[2:]...)
	t.Logf("%d of the flood's clients were served", served.Load())
}

// throttle stops members for most of the time, as a small CPU quota does, until the test ends.
func (b bed) throttle(members testbed.Cluster) (stop func()) {
	const running, stopped = 4 * time.Millisecond, 16 * time.Millisecond
	ctx, cancel := context.WithCancel(b.Context())
	var cycle sync.WaitGroup
	cycle.Go(func() {
		for ctx.Err() == nil {
			members.Signal(syscall.SIGSTOP)
			time.Sleep(stopped)
			members.Signal(syscall.SIGCONT)
			time.Sleep(running)
		}
	})
	b.Cleanup(cycle.Wait)
	return func() {
		cancel()
		cycle.Wait()
	}
}

// flood keeps new clients at the members until the test ends, and counts those that were served.
// They have a process of their own, since in this one they would hold up the holders.
func (b bed) flood() *atomic.Int64 {
	program, err := os.Executable()
	b.must(err)
	process := exec.CommandContext(b.Context(), program, b.members.Endpoints()...)
	process.Env = append(os.Environ(), floodVariable+"="+b.members[0].KeyFile)
	output, err := process.StdoutPipe()
	b.must(err)
	b.must(process.Start())
	b.Cleanup(func() { _ = process.Wait() }) // it reports the signal
	var served atomic.Int64
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			served.Add(1)
		}
	}()
	return &served
}

// runIfFlood is that process. It prints a line for each client that was served.
func runIfFlood() {
	keyFile := os.Getenv(floodVariable)
	if keyFile == "" {
		return
	}
	secure, err := testbed.TLS(keyFile)
	if err != nil {
		panic(err)
	}
	config := etcd.Config{Endpoints: os.Args[1:], TLS: secure, Logger: slog.New(slog.DiscardHandler)}
	for i := range floodClients {
		go func() {
			for n := 0; ; n++ {
				if visit(context.Background(), config, fmt.Sprint("flood/", i, "/", n), i%2 == 0) == nil {
					fmt.Println()
				}
			}
		}()
	}
	time.Sleep(floodLimit)
	os.Exit(0)
}

// visit connects, and then either watches all names until it has seen them, or claims one and releases it.
func visit(ctx context.Context, config etcd.Config, name string, watch bool) error {
	dir, err := etcd.Open(config)
	if err != nil {
		return err
	}
	defer dir.Close()
	if watch {
		watching, cancel := context.WithCancel(ctx)
		defer cancel()
		dir.Watch(watching, "", func([]directory.Change) { time.AfterFunc(lease/10, cancel) })
		return ctx.Err()
	}
	held, err := dir.Claim(ctx, directory.Record{Name: name})
	if err != nil {
		return err
	}
	return held.Release(ctx)
}
