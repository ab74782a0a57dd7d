package etcd_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
)

// grantAndForget has some members grant a name many times, and returns the last epoch. No client is left that saw it.
func (b bed) grantAndForget(members testbed.Cluster, name string) (last directory.Epoch) {
	b.Helper()
	dir := b.open(etcd.Config{Endpoints: members.Endpoints()})
	for range 50 {
		b.must(b.claim(dir, name).Release(b.Context()))
	}
	last = b.claim(dir, name).Record().Epoch
	b.must(dir.Close())
	return last
}

// restoreUnseen keeps B's disk while B is stopped. C freezes, B starts again, and A and B grant a name. To C, B's
// return from what was kept looks just like the return of a member that was down all along.
// It returns the epoch that B and C lack.
func (b bed) restoreUnseen(keep func(bed, *testbed.Member) func()) (before directory.Epoch) {
	b.Helper()
	onlyB, onlyC := b.members[1:2], b.members[2:]
	b.grantAndForget(b.members, "first")
	time.Sleep(settleTime)
	onlyB.Kill()
	restore := keep(b, onlyB[0])
	time.Sleep(settleTime)
	onlyC.Signal(syscall.SIGSTOP)
	b.must(onlyB.Start())
	before = b.grantAndForget(b.members[:2], "a")
	b.members[:2].Kill()
	restore()
	b.must(onlyB.Start())
	onlyC.Signal(syscall.SIGCONT)
	return before
}

func TestACopyOfAStoppedMembersDiskRepeatsNoEpoch(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	before := b.restoreUnseen(bed.copyDisk)
	b.expectNoGrant("a")
	b.order(member.Reset, b.members[1])
	b.must(member.Reset.Give(b.members[2].DataDir))
	next := b.claim(b.open(etcd.Config{}), "a")
	if after := next.Record().Epoch; after.Incarnation == before.Incarnation {
		t.Errorf("epoch %v was granted after %v, so the copy has voted", after, before)
	}
	b.must(b.members[:1].Start())
	b.await(b.members)
	b.expectOnly(b.members[0], next)
}

// In the end A returns with the history that was lost, after the new one has had some more grants.
func TestASnapshotOfAStoppedMembersDiskRepeatsNoEpoch(t *testing.T) {
	t.Parallel()
	for name, more := range map[string]int{"the lost history is the longer": 0, "the new one is": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 3)
			before := b.restoreUnseen(bed.snapshotDisk)
			ctx, cancel := context.WithTimeout(t.Context(), 2*conformance.Patience)
			defer cancel()
			next, err := b.open(etcd.Config{}).Claim(ctx, directory.Record{Name: "a"})
			b.must(err)
			if after := next.Record().Epoch; after.Incarnation == before.Incarnation && after.Number <= before.Number {
				t.Errorf("epoch %v was granted after %v", after, before)
			}
			for i := range more {
				b.grantAndForget(b.members[1:], fmt.Sprint("b", i))
			}
			b.must(b.members[:1].Start())
			b.await(b.members)
			conformance.Watch(t, b.open(etcd.Config{Endpoints: b.members[:1].Endpoints()}), "a").Await(next)
		})
	}
}

// No member and no client can know, and the second time the history that is lost was itself restored.
func TestEpochsRiseWhenAllDisksAreRestored(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	b.grantAndForget(b.members, "first")
	b.members.Kill()
	restore := b.copyDisk(b.members[0])
	b.must(b.members.Start())
	for range 2 {
		before := b.grantAndForget(b.members, "a")
		b.members.Kill()
		restore()
		b.must(b.members.Start())
		dir := b.open(etcd.Config{})
		next := b.claim(dir, "a")
		if after := next.Record().Epoch; after.Incarnation != before.Incarnation || after.Number <= before.Number {
			t.Fatalf("epoch %v was granted after %v", after, before)
		}
		b.must(next.SetMeta(t.Context(), []byte("changed")))
		conformance.Watch(t, dir, "a").Await(next)
		b.must(errors.Join(next.Release(t.Context()), dir.Close()))
	}
}

// An earlier version takes the incarnation from the format key, and the plain revision for a number.
func TestEarlierVersionsShareNoIncarnationWithLiftedEpochs(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	b.claim(dir, "first")
	b.members.Kill()
	b.must(b.members.Start())
	lifted := b.claim(dir, "a").Record().Epoch
	reply, err := b.store(b.members[0].ClientAddress).Txn(t.Context(), txn.If().Then(txn.Get("baton/format")))
	b.must(err)
	var format struct{ Version, Incarnation uint64 }
	b.must(json.Unmarshal(txn.One(reply, 0).Value, &format))
	if format.Version != 1 || format.Incarnation == lifted.Incarnation {
		t.Errorf("beside epoch %v, they see %+v", lifted, format)
	}
}

// A wrong digit says that the other members had got far beyond their disks.
func TestDamagedNotesCostNoOtherMemberItsDisk(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.holders(1)
	before := b.seats()
	time.Sleep(lease)
	b.members.Kill()
	path := filepath.Join(b.members[0].DataDir, "notes.json")
	data, err := os.ReadFile(path)
	b.must(err)
	b.must(os.WriteFile(path, replacing(`"directory/1":`, `"directory/1":9`)(data), 0o600))
	b.must(b.members[:2].Start())
	time.Sleep(lease / 2)
	b.must(b.members[2:].Start())
	b.await(b.members)
	if after := b.seats(); after["directory/1"] != before["directory/1"] {
		t.Errorf("the members were %v, and are now %v", before, after)
	}
	b.expectHeld(held)
}

// The members stop in turn, so that the second is the only witness of the third. A new one takes its place.
func TestMembersServeAgainWhenTheOnlyWitnessIsReplaced(t *testing.T) {
	t.Parallel()
	b, _ := partBed(t, 3, 4)
	for i := range 3 {
		b.must(b.members[i : i+1].Stop())
		time.Sleep(lease)
	}
	wanted := slices.Concat(b.members[:1], b.members[2:])
	list(wanted)
	b.must(wanted.Start())
	ctx, cancel := context.WithTimeout(t.Context(), 2*conformance.Patience)
	defer cancel()
	_, err := wanted.AwaitServing(ctx)
	b.must(err)
}

// A has its data but cannot run, and C, who is B's only witness, comes after B has stopped waiting for it.
func TestALateWitnessStillKeepsTheNames(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.holders(1)
	onlyA, onlyB, onlyC := b.members[:1], b.members[1:2], b.members[2:]
	time.Sleep(lease)
	onlyA.Kill()
	b.await(b.members[1:])
	time.Sleep(lease)
	b.members.Kill()
	b.must(onlyA.Start())
	b.hangDisk(onlyA[0])
	b.must(onlyB.Start())
	time.Sleep(12 * time.Second)
	b.must(onlyC.Start())
	b.await(b.members[1:])
	b.expectHeld(held)
}

// The second to stop has only the third for a witness, and that one does not come.
func TestMembersThatStoppedInTurnKeepTheNames(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.holders(1)
	for i := range 3 {
		b.must(b.members[i : i+1].Stop())
		time.Sleep(lease)
	}
	b.must(b.members[:2].Start())
	ctx, cancel := context.WithTimeout(t.Context(), 2*conformance.Patience)
	defer cancel()
	_, err := b.members[:2].AwaitServing(ctx)
	b.must(err)
	b.expectHeld(held)
}

// It has not yet noted that the other has left, so it misses its only witness.
func TestTheMemberThatStaysSurvivesACrashJustAfterAShrink(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 2, 2)
	stays := b.members[:1]
	list(stays)
	b.restartInTurn(stays, b.members)
	time.Sleep(lease)
	stale := map[string]string{}
	for _, name := range []string{"members.json", "notes.json"} {
		stale[name] = filepath.Join(t.TempDir(), name)
		// A link fails if the member replaces the file at that moment.
		conformance.Eventually(t, "a link to "+name, func() bool { return os.Link(filepath.Join(stays[0].DataDir, name), stale[name]) == nil })
	}
	b.must(b.members[1:].Stop())
	stays.Kill()
	for name, kept := range stale {
		b.must(os.Rename(kept, filepath.Join(stays[0].DataDir, name)))
	}
	b.must(stays.Start())
	ctx, cancel := context.WithTimeout(t.Context(), 2*conformance.Patience)
	defer cancel()
	_, err := stays.AwaitServing(ctx)
	b.must(err)
	b.expectHeld(held)
}

// C is down while A and B grant a name. B returns from a snapshot, and A, its only witness, long after.
func TestASnapshotWithNoWitnessRepeatsNoEpoch(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	onlyA, onlyB, onlyC := b.members[:1], b.members[1:2], b.members[2:]
	onlyC.Kill()
	b.grantAndForget(b.members[:2], "first")
	time.Sleep(settleTime)
	onlyB.Signal(syscall.SIGSTOP)
	restore := b.snapshotDisk(onlyB[0])
	onlyB.Signal(syscall.SIGCONT)
	before := b.grantAndForget(b.members[:2], "a")
	b.members.Kill()
	restore()
	b.must(b.members[1:].Start())

	ctx, cancel := context.WithTimeout(t.Context(), 2*conformance.Patience)
	defer cancel()
	next, err := b.open(etcd.Config{}).Claim(ctx, directory.Record{Name: "a"})
	b.must(err)
	if after := next.Record().Epoch; after.Incarnation == before.Incarnation && after.Number <= before.Number {
		t.Errorf("epoch %v was granted after %v", after, before)
	}
	b.must(onlyA.Start())
	b.await(b.members)
	conformance.Watch(t, b.open(etcd.Config{Endpoints: onlyA.Endpoints()}), "a").Await(next)
}

// No member could tell this snapshot from a sound disk, so whoever restores it says so.
func TestASnapshotThatIsResetCatchesUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	before := b.restoreUnseen(func(b bed, one *testbed.Member) func() {
		restore := b.snapshotDisk(one)
		return func() {
			restore()
			b.must(member.Reset.Give(one.DataDir))
		}
	})
	b.expectNoGrant("a")
	b.must(b.members[:1].Start())
	b.await(b.members)
	if record, err := b.open(etcd.Config{Endpoints: b.members[1:2].Endpoints()}).Lookup(t.Context(), "a"); err != nil || record.Epoch != before {
		t.Errorf("the name was held under %v, and is now %+v: %v", before, record, err)
	}
}

// A is only frozen while B, from an old disk, and C go on without it. It wakes with a history that they have lost.
func TestAMemberThatSleptThroughARestoreCatchesUp(t *testing.T) {
	t.Parallel()
	for name, compacted := range map[string]bool{"soon": false, "after a compaction": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 3)
			onlyA, onlyB := b.members[:1], b.members[1:2]
			b.grantAndForget(b.members, "first")
			time.Sleep(lease)
			b.members[1:].Kill()
			restore := b.snapshotDisk(onlyB[0])
			b.must(onlyB.Start())
			b.grantAndForget(b.members[:2], "a")
			onlyA.Signal(syscall.SIGSTOP)
			onlyB.Kill()
			restore()
			b.must(b.members[1:].Start())

			ctx, cancel := context.WithTimeout(t.Context(), 2*conformance.Patience)
			defer cancel()
			next, err := b.open(etcd.Config{Endpoints: b.members[1:].Endpoints()}).Claim(ctx, directory.Record{Name: "a"})
			b.must(err)
			b.restartInTurn(onlyB, b.members[1:]) // it must not forget whom to keep out
			if compacted {                        // and nothing is left of the time at which the histories parted
				for i := range 2 {
					b.grantAndForget(b.members[1:], fmt.Sprint("b", i))
				}
				store := b.store(onlyB[0].ClientAddress)
				reply, err := store.Txn(t.Context(), txn.If().Then(txn.Put("last", nil)))
				b.must(err)
				_, err = store.Compact(t.Context(), &pb.CompactionRequest{Revision: reply.Header.Revision})
				b.must(err)
			}
			onlyA.Signal(syscall.SIGCONT)
			dir := b.open(etcd.Config{Endpoints: onlyA.Endpoints()})
			conformance.Eventually(t, "the member answers", func() bool {
				record, err := dir.Lookup(t.Context(), "a")
				if err == nil && record.Epoch != next.Record().Epoch || errors.Is(err, directory.ErrNotFound) {
					t.Fatalf("it answered %+v, %v", record, err)
				}
				return err == nil
			})
			b.await(b.members)
			b.must(b.members.Stop()) // none has crashed
		})
	}
}

func TestMembersServeFromCopiesThatWereTakenInTurn(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	before := b.grantAndForget(b.members, "a")
	var restores []func()
	for i := range b.members {
		b.must(b.members[i : i+1].Stop())
		restores = append(restores, b.copyDisk(b.members[i]))
		b.must(b.members[i : i+1].Start())
		b.await(b.members)
		time.Sleep(settleTime)
	}
	b.restart(func() {
		for _, restore := range restores {
			restore()
		}
	})
	if after := b.claim(b.open(etcd.Config{}), "b").Record().Epoch; after.Incarnation != before.Incarnation {
		t.Errorf("epoch %v follows %v, so the data is gone", after, before)
	}
}
