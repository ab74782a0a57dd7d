package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/conformance"
)

// fork leaves A frozen with a history that B, from an old disk, and C have lost. Each history grants "a", and
// has some rounds of other grants. It returns the holder in the new one.
func (b bed) fork(lost, kept int) directory.Lease {
	b.Helper()
	onlyA, onlyB := b.members[:1], b.members[1:2]
	b.grantAndForget(b.members, "first")
	time.Sleep(lease)
	b.members[1:].Kill()
	restore := b.snapshotDisk(onlyB[0])
	b.must(onlyB.Start())
	for i := range lost {
		b.grantAndForget(b.members[:2], fmt.Sprint("lost", i))
	}
	dir := b.open(etcd.Config{Endpoints: b.members[:2].Endpoints()})
	b.claim(dir, "a")
	time.Sleep(lease / 2) // so that A has noted how far B got
	onlyA.Signal(syscall.SIGSTOP)
	onlyB.Kill()
	b.must(dir.Close())
	restore()
	b.must(b.members[1:].Start())

	ctx, cancel := context.WithTimeout(b.Context(), 2*conformance.Patience)
	defer cancel()
	next, err := b.open(etcd.Config{Endpoints: b.members[1:].Endpoints()}).Claim(ctx, directory.Record{Name: "a"})
	b.must(err)
	for i := range kept {
		b.grantAndForget(b.members[1:], fmt.Sprint("kept", i))
	}
	return next
}

// expectOnly waits until a member answers, and fails if it ever names another holder.
func (b bed) expectOnly(member *testbed.Member, held directory.Lease) {
	b.Helper()
	dir := b.open(etcd.Config{Endpoints: []string{member.ClientAddress}})
	conformance.Eventually(b.T, member.Name+" answers", func() bool {
		ctx, cancel := context.WithTimeout(b.Context(), lease)
		defer cancel()
		record, err := dir.Lookup(ctx, held.Record().Name)
		if err == nil && record.Epoch != held.Record().Epoch || errors.Is(err, directory.ErrNotFound) {
			b.Fatalf("%s answered %+v, %v", member.Name, record, err)
		}
		return err == nil
	})
}

// B and C restart just as A returns, so no process is left that was there at the revival.
func TestALostHistoryStaysLostWhenNobodyLeads(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lost, kept int
		dead       bool
	}{
		"a sleeper has the longer one":  {4, 0, false},
		"a sleeper has the shorter one": {0, 1, false},
		"a disk has the longer one":     {4, 0, true},
		"a disk has the shorter one":    {0, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 3)
			onlyA, onlyB, onlyC := b.members[:1], b.members[1:2], b.members[2:]
			before := b.seats()
			held := b.fork(test.lost, test.kept)
			b.members[1:].Kill()
			if test.dead {
				onlyA.Kill()
				b.must(onlyA.Start())
			}
			onlyA.Signal(syscall.SIGCONT)
			b.must(onlyB.Start())
			time.Sleep(lease)
			b.must(onlyC.Start())
			for _, member := range b.members {
				b.expectOnly(member, held)
			}
			b.await(b.members)
			if after := b.seats(); after[onlyB[0].Name] != before[onlyB[0].Name] || after[onlyC[0].Name] != before[onlyC[0].Name] {
				t.Errorf("the members were %v, and are now %v", before, after)
			}
			b.expectHeld([]directory.Lease{held})
			b.must(b.members.Stop()) // none has crashed
		})
	}
}

// Two members have a voter's folder, and yet Raft can commit nothing.
func TestALostHistoryAndALostDiskStartANewDirectory(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.fork(1, 0)
	b.members[1:2].Kill()
	b.wipe(b.members[1])
	b.members[:1].Signal(syscall.SIGCONT)
	b.must(b.members[1:2].Start())
	b.awaitReason(b.members[1], "baton member reset")
	b.resetAll()
	b.await(b.members)
	if next := b.claim(b.open(etcd.Config{}), "a"); held.Remaining() > 0 || next.Record().Epoch.Incarnation == held.Record().Epoch.Incarnation {
		t.Errorf("epoch %v was granted after %v, which had %v left", next.Record().Epoch, held.Record().Epoch, held.Remaining())
	}
}

// So much is written meanwhile that the leader sends its whole database.
func TestAMemberThatSleptLongThroughARevivalKeepsItsVote(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	before, rest := b.seats(), b.members[1:]
	time.Sleep(lease)
	b.members[:1].Signal(syscall.SIGSTOP)
	rest.Kill()
	b.must(rest.Start())
	held := b.claim(b.open(etcd.Config{Endpoints: rest.Endpoints()}), "a")
	store := b.store(rest[0].ClientAddress)
	for range 2100 {
		_, err := store.Txn(t.Context(), txn.If().Then(txn.Put("filler", nil)))
		b.must(err)
	}
	b.members[:1].Signal(syscall.SIGCONT)
	b.expectOnly(b.members[0], held)
	b.await(b.members)
	if after := b.seats(); !maps.Equal(before, after) {
		t.Errorf("the members were %v, and are now %v", before, after)
	}
}

// A wakes before C has missed B, so C leads on, in a term in which it has committed.
func TestALostHistoryConfirmsNoLeader(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	b.fork(1, 0)
	b.members[1:2].Signal(syscall.SIGSTOP)
	b.members[:1].Signal(syscall.SIGCONT)
	b.members[1:2].Kill()
	b.wipe(b.members[1])
	b.must(b.members[1:2].Start())
	b.awaitReason(b.members[1], "baton member reset")
}
