package etcd_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
)

func TestConformance(t *testing.T) {
	t.Parallel()
	conformance.Run(t, newBed(t, 3).open(etcd.Config{}), lease)
}

func TestLeasesOutlastTheLeader(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.holders(30)
	view := conformance.Watch(t, b.open(etcd.Config{}), "")
	b.expectUnbroken(held, func() {
		leader := b.await(b.members)[:1]
		leader.Kill()
		time.Sleep(lease)
		b.must(leader.Start())

		leader = b.await(b.members)[:1]
		b.must(leader.Stop())
		b.must(leader.Start())

		ordered := b.await(b.members)
		ordered[:1].Signal(syscall.SIGSTOP)
		time.Sleep(lease * 3 / 2)
		members, err := b.open(etcd.Config{}).Members(t.Context())
		b.must(err)
		for _, member := range members {
			if frozen := member.Name == ordered[0].Name; member.Serving == frozen || len(members) != 3 {
				t.Errorf("with %s frozen, the members are %+v", ordered[0].Name, members)
			}
		}
		ordered[:1].Signal(syscall.SIGCONT)
		time.Sleep(15 * time.Second) // etcd's own leases are revoked 6 to 7 s after a wake-up
	})
	view.Await(held...)
}

func TestAnOutageExpiresNobody(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.holders(30)
	dir := b.open(etcd.Config{})
	view := conformance.Watch(t, dir, "")
	outage := func() {
		time.Sleep(lease)
		_, listErr := dir.List(t.Context(), "")
		_, membersErr := dir.Members(t.Context())
		if !errors.Is(listErr, etcd.ErrNoQuorum) || !errors.Is(membersErr, etcd.ErrNoQuorum) {
			t.Errorf("with no quorum, List says %v and Members says %v", listErr, membersErr)
		}
		if left := held[0].Remaining(); left > 0 {
			t.Errorf("with no quorum, a lease has %v left", left)
		}
	}
	recovery := func() {
		began := time.Now()
		b.expectHeld(held)
		t.Logf("all leases were back after %v", time.Since(began))
	}

	majority := b.await(b.members)[:2]
	majority.Kill()
	outage()
	b.must(majority.Start())
	recovery()

	followers := b.await(b.members)[1:]
	followers.Signal(syscall.SIGSTOP)
	outage()
	followers.Signal(syscall.SIGCONT)
	recovery()

	// A silent holder is still reaped afterwards, and nobody else is.
	held[0].Abandon()
	view.Await(held[1:]...)
	b.expectHeld(held[1:])
}

func TestARestartOfEverythingKeepsNamesAndEpochs(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	dir := b.open(etcd.Config{})
	held := b.holders(5)
	last := held[0].Record().Epoch
	for _, returning := range []int{3, 2} {
		brief := b.claim(dir, "brief")
		b.must(brief.Release(t.Context()))
		if epoch := brief.Record().Epoch; epoch.Incarnation != last.Incarnation || epoch.Number <= last.Number {
			t.Fatalf("epoch %v came after %v", epoch, last)
		}
		last = brief.Record().Epoch
		b.members.Kill()
		b.must(b.members[:returning].Start())
		b.await(b.members[:returning])
		b.expectHeld(held)
	}
	if epoch := b.claim(dir, "brief").Record().Epoch; epoch.Incarnation != last.Incarnation || epoch.Number <= last.Number {
		t.Fatalf("epoch %v came after %v", epoch, last)
	}
}

func TestAMemberWithABadDiskCatchesUp(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.holders(5)
	victim := b.await(b.members)[1:2]
	victim.Kill()
	restore := b.copyDisk(victim[0])
	b.must(victim.Start())
	b.await(b.members)

	b.expectUnbroken(held, func() {
		for _, damage := range []func(){restore, func() { b.wipe(victim...) }} {
			victim.Kill()
			damage()
			b.must(victim.Start())
			b.await(b.members)
			conformance.Watch(t, b.open(etcd.Config{Endpoints: victim.Endpoints()}), "holder/").Await(held...)
		}
	})
}

// A and B commit a claim that C misses. If A then came back with an older disk and voted for C,
// the claim would be lost and its epoch granted again.
func TestAnOldDiskDoesNotVote(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	dir := b.open(etcd.Config{})
	b.claim(dir, "first")
	ordered := b.await(b.members)
	onlyB, onlyA, onlyC := ordered[:1], ordered[1:2], ordered[2:]
	onlyA.Signal(syscall.SIGSTOP)
	restore := b.copyDisk(onlyA[0])
	onlyA.Signal(syscall.SIGCONT)
	time.Sleep(lease) // C sees A get further

	onlyC.Kill()
	held := b.claim(dir, "second")
	ordered.Kill()
	restore()
	b.must(slices.Concat(onlyA, onlyC).Start())
	for range 2 {
		if record, err := dir.Lookup(t.Context(), "second"); !errors.Is(err, etcd.ErrNoQuorum) {
			t.Fatalf("the old disk made a quorum: Lookup = %+v, %v", record, err)
		}
	}

	b.must(onlyB.Start())
	b.await(b.members)
	conformance.Watch(t, dir, "second").Await(held)
}

func TestLosingMostDisksStartsANewIncarnation(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	dir := b.open(etcd.Config{})
	view := conformance.Watch(t, dir, "")
	held := b.claim(dir, "a")
	for _, lost := range []int{3, 2} {
		view.Await(held)
		all := b.await(b.members)
		victims := all[:lost]
		victims.Kill()
		b.wipe(victims...)
		wiped := time.Now()
		b.must(victims.Start())
		for _, survivor := range all[lost:] {
			b.awaitReason(victims[0], "baton member reset")
			b.must(member.Reset.Give(survivor.DataDir))
		}

		next := b.claim(b.open(etcd.Config{}), "a")
		if after := time.Since(wiped); after < lease || held.Remaining() > 0 {
			t.Errorf("the name was granted %v after the wipe", after)
		}
		if next.Record().Epoch.Incarnation == held.Record().Epoch.Incarnation {
			t.Error("the incarnation is the same")
		}
		b.expectLost(held)
		held = next
	}
	view.Await(held)
}

// With one member there is no witness, so it falls to the clients to notice.
func TestARestoredBackupStartsANewIncarnation(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	first := b.claim(dir, "a")
	b.members.Kill()
	restore := b.copyDisk(b.members[0])
	b.must(b.members.Start())
	b.must(first.Release(t.Context()))
	second := b.claim(dir, "a")
	time.Sleep(lease)

	b.members.Kill()
	restore()
	b.must(b.members.Start())
	b.expectLost(second)
	if epoch := b.claim(dir, "a").Record().Epoch; epoch.Incarnation == second.Record().Epoch.Incarnation {
		t.Errorf("epoch %v is of the same incarnation as %v", epoch, second.Record().Epoch)
	}
}

// The newcomer has seen nothing of the lost history, and is quicker than the holder who has.
func TestAClaimRightAfterARestoreRepeatsNoEpoch(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	b.must(b.claim(dir, "first").Release(t.Context()))
	b.members.Kill()
	restore := b.copyDisk(b.members[0])
	b.must(b.members.Start())
	time.Sleep(lease)
	held := b.claim(b.open(etcd.Config{Lease: 3 * lease}), "a")

	b.members.Kill()
	restore()
	b.must(b.members.Start())
	next := b.claim(b.open(etcd.Config{}), "a")
	if left := held.Remaining(); left > 0 || next.Record().Epoch.Incarnation == held.Record().Epoch.Incarnation {
		t.Errorf("epoch %v was granted after %v, which had %v left", next.Record().Epoch, held.Record().Epoch, left)
	}
}

func TestHundredsJoinAtOnce(t *testing.T) {
	b := newBed(t, 3)
	early := b.claim(b.open(etcd.Config{}), "early")
	b.expectUnbroken([]directory.Lease{early}, func() {
		crowd := b.holders(300)
		time.Sleep(lease)
		b.expectHeld(crowd)
	})
}

func TestTheLastGoodDiskIsKeptUntilAReset(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.claim(b.open(etcd.Config{}), "a")
	b.members.Kill()
	b.wipe(b.members[:2]...)
	b.must(os.Remove(filepath.Join(b.members[2].DataDir, "served"))) // which release 4184008 did not write
	b.must(b.members[2:].Start())
	b.awaitReason(b.members[2], "baton member reset")
	b.must(b.members[:2].Start())
	b.expectNoService(b.members)
	b.order(member.Reset, b.members[2])
	b.expectNewDirectory(b.members, held)

	next := []directory.Lease{b.claim(b.open(etcd.Config{}), "b")}
	b.expectUnbroken(next, func() {
		b.resetAll() // as an operator does who goes on from member to member
		time.Sleep(lease)
	})
}
