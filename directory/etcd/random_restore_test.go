package etcd_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
)

var restoreSize = flag.Int("restore-members", 0, "how many members TestRandomRestores has; it needs minutes, so 0 skips it")

// Members stay down or frozen while others go back to snapshots, so that histories part and meet in any order.
func TestRandomRestores(t *testing.T) {
	if *restoreSize == 0 {
		t.Skip("run it with -restore-members 3 -soak 2m")
	}
	t.Parallel()
	b := newBed(t, *restoreSize)
	grants := &ledger{t: t, epochs: map[directory.Epoch]bool{}, highest: map[uint64]uint64{}}
	ctx, cancel := context.WithTimeout(t.Context(), *soakTime)
	defer cancel()
	var rivals sync.WaitGroup
	defer rivals.Wait()
	for i := range b.members {
		rivals.Go(func() { // a client that lasted would notice each restore, and end the incarnation
			for ctx.Err() == nil {
				dir := b.open(etcd.Config{Endpoints: b.members[i : i+1].Endpoints()})
				turn, stop := context.WithTimeout(ctx, 2*lease)
				grants.compete(turn, dir)
				stop()
				_ = dir.Close()
			}
		})
	}

	random := rand.New(rand.NewPCG(*soakSeed, 0))
	restores, away := map[int]func(){}, map[int]func(){}
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(lease)))) {
		i := random.IntN(len(b.members))
		for j := range b.members {
			if away[j] != nil && (j == i || len(away) > len(b.members)/2 && random.IntN(2) == 0) {
				t.Log(time.Now().Format(time.StampMilli), "member", j, "returns")
				away[j]()
				delete(away, j)
			}
		}
		if len(away) == 0 && random.IntN(2) == 0 {
			b.forkAtRandom(random, away)
		}
		i = random.IntN(len(b.members))
		one, kind := b.members[i:i+1], random.IntN(10)
		if away[i] != nil {
			continue
		}
		t.Log(time.Now().Format(time.StampMilli), "member", i, "has fault", kind)
		if kind < 2 {
			one.Signal(syscall.SIGSTOP)
			away[i] = func() { one.Signal(syscall.SIGCONT) }
			continue
		}
		one.Kill()
		if kind >= 7 && restores[i] != nil {
			restores[i]()
		} else if kind >= 5 && hasNotes(one[0]) {
			restores[i] = b.snapshotDisk(one[0])
		}
		if away[i] = func() { b.must(one.Start()) }; kind%2 == 1 {
			away[i]()
			delete(away, i)
		}
	}
	for _, back := range away {
		back()
	}
	rivals.Wait()
	b.await(b.members)
	last := b.claim(b.open(etcd.Config{}), "prize")
	grants.note(last)
	for _, member := range b.members {
		b.expectOnly(member, last)
	}
	b.must(b.members.Stop()) // none has crashed
	t.Logf("%d grants in %d incarnations", len(grants.epochs), len(grants.highest))
}

// forkAtRandom has a majority resume with a snapshot, while the rest are away with what that lacks.
func (b bed) forkAtRandom(random *rand.Rand, away map[int]func()) {
	order, half := random.Perm(len(b.members)), len(b.members)/2
	var majority testbed.Cluster
	for _, i := range order[half:] {
		majority = append(majority, b.members[i])
	}
	b.await(b.members)
	b.Log(time.Now().Format(time.StampMilli), "the histories part, in the order", order)
	majority.Kill()
	restore := func() {}
	if hasNotes(majority[0]) {
		restore = b.snapshotDisk(majority[0])
	}
	b.must(majority[:1].Start())
	time.Sleep(lease + time.Duration(random.Int64N(int64(2*lease))))
	for _, i := range order[:half] {
		if one := b.members[i : i+1]; random.IntN(2) == 0 {
			one.Signal(syscall.SIGSTOP)
			away[i] = func() { one.Signal(syscall.SIGCONT) }
		} else {
			one.Kill()
			away[i] = func() { b.must(one.Start()) }
		}
	}
	majority.Kill()
	restore()
	b.must(majority.Start())
	time.Sleep(time.Duration(random.Int64N(int64(3 * lease))))
}

func hasNotes(member *testbed.Member) bool {
	_, err := os.Stat(filepath.Join(member.DataDir, "notes.json"))
	return err == nil
}
