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
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
)

var (
	soakTime = flag.Duration("soak", 15*time.Second, "how long TestRandomFaults goes on")
	soakSeed = flag.Uint64("seed", 1, "the seed of its faults")
)

// Members crash, freeze and lose their disks at any point, in the middle of a join too, while
// rivals take turns at one name.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	dir := b.open(etcd.Config{})
	view := conformance.Watch(t, dir, "")
	grants := &ledger{t: t, epochs: map[directory.Epoch]bool{}, highest: map[uint64]uint64{}}
	ctx, cancel := context.WithTimeout(t.Context(), *soakTime)
	defer cancel()
	var rivals sync.WaitGroup
	defer rivals.Wait()
	for range 3 {
		rival := b.open(etcd.Config{})
		rivals.Go(func() { grants.compete(ctx, rival) })
	}

	random := rand.New(rand.NewPCG(*soakSeed, 0))
	pause := func() { time.Sleep(time.Duration(random.Int64N(int64(time.Second)))) }
	lost := 0
	for ; ctx.Err() == nil; pause() {
		first := random.IntN(3)
		victims := b.members[first:min(3, first+1+random.IntN(3))]
		switch kind := random.IntN(10); {
		case kind < 3:
			victims.Signal(syscall.SIGSTOP)
			pause()
			victims.Signal(syscall.SIGCONT)
		default:
			victims.Kill()
			if kind >= 8 {
				b.wipe(victims[0])
				lost++
			}
			pause()
			b.must(victims.Start())
		}
		if b.votersFolders() < 2 {
			b.resetAll()
		}
	}
	rivals.Wait()
	if lost > 1 { // the second may have come before the first had its vote again
		b.resetUnlessServing()
	}
	b.await(b.members)
	last := b.claim(dir, "prize")
	grants.note(last)
	view.Await(last)
	t.Logf("%d grants in %d incarnations", len(grants.epochs), len(grants.highest))
}

func (b bed) votersFolders() (count int) {
	for _, one := range b.members {
		if _, err := os.Stat(filepath.Join(one.DataDir, "voter.json")); err == nil {
			count++
		}
	}
	return count
}

func (b bed) resetAll() {
	b.Helper()
	for _, one := range b.members {
		conformance.Eventually(b.T, "the member has started", func() bool { return member.Reset.Give(one.DataDir) == nil })
	}
}

func (b bed) resetUnlessServing() {
	ctx, cancel := context.WithTimeout(b.Context(), conformance.Patience)
	defer cancel()
	if _, err := b.members.AwaitServing(ctx); err != nil {
		b.resetAll()
	}
}

// ledger checks each grant of a name against those before it.
type ledger struct {
	t       *testing.T
	mu      sync.Mutex
	last    directory.Lease
	epochs  map[directory.Epoch]bool
	highest map[uint64]uint64 // by incarnation
}

func (l *ledger) compete(ctx context.Context, dir *etcd.Directory) {
	for turn := 1; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		held, err := dir.Claim(ctx, directory.Record{Name: "prize"})
		if err != nil {
			continue
		}
		l.note(held)
		time.Sleep(50 * time.Millisecond)
		if turn++; turn%10 == 0 {
			held.Abandon()
		} else {
			_ = held.Release(ctx) // it fails only when the test's time is up
		}
	}
}

func (l *ledger) note(held directory.Lease) {
	l.mu.Lock()
	defer l.mu.Unlock()
	epoch := held.Record().Epoch
	if l.epochs[epoch] {
		l.t.Errorf("epoch %v was granted twice", epoch)
	}
	l.epochs[epoch] = true
	if held.Remaining() == 0 {
		return // its answer came late, so it says nothing about the order
	}
	if l.last != nil && l.last.Remaining() > 0 {
		l.t.Errorf("epoch %v was granted while %v had time left", epoch, l.last.Record().Epoch)
	}
	if highest := l.highest[epoch.Incarnation]; epoch.Number < highest {
		l.t.Errorf("epoch %v came after number %d", epoch, highest)
	}
	l.last, l.highest[epoch.Incarnation] = held, epoch.Number
}
