package etcd_test

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
)

// succeed moves members in turn, each with a copy of its folder. An old process has stopped by then, unless the quorum needs it.
// Those that stay get the new list at their next start.
func (b bed) succeed(old, moved, stay testbed.Cluster) (wanted testbed.Cluster) {
	b.Helper()
	for i := range old {
		moved[i].Name = old[i].Name
	}
	wanted = slices.Concat(moved, stay)
	list(wanted)
	for i := range old {
		b.must(old[i : i+1].Stop())
		b.must(os.CopyFS(moved[i].DataDir, os.DirFS(old[i].DataDir)))
		if len(wanted) == 2 {
			b.must(old[i : i+1].Start())
		}
		b.moveIn(moved[i])
		b.await(slices.Concat(moved[:i+1], old[i+1:], stay))
		b.must(old[i : i+1].Stop())
	}
	return wanted
}

// awaitStayingOut waits until a member says that another process has its name.
func (b bed) awaitStayingOut(second testbed.Cluster, first *testbed.Member) {
	b.Helper()
	b.awaitReason(second[0], "the directory has "+first.Name+" at "+first.PeerAddress)
}

func TestTheOldMachinesOfTwoMovedMembersFoundNoDirectory(t *testing.T) {
	t.Parallel()
	for _, others := range []string{"running", "down"} {
		t.Run("the new ones are "+others, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, 3, 5)
			old, stay, moved := b.members[:2], b.members[2:3], b.members[3:]
			wanted := b.succeed(old, moved, stay)
			b.restartInTurn(stay, wanted)
			b.wipe(old...)
			if others == "down" {
				moved.Kill()
			}
			b.must(old.Start())
			time.Sleep(lease)
			if members, err := b.open(etcd.Config{Endpoints: old.Endpoints()}).Members(t.Context()); err == nil {
				t.Errorf("the old machines serve: %+v", members)
			}
			if others == "down" {
				b.must(moved.Start())
			}
			b.await(wanted)
			b.expectHeld(held)
		})
	}
}

// Only the member that stayed is in the old list, so no other can tell the old machines of the move.
func TestOldMachinesStayOutWhileTheMemberThatToldThemIsDown(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 5)
	old, stay, moved := b.members[:2], b.members[2:3], b.members[3:]
	b.succeed(old, moved, stay)
	b.wipe(old...)
	b.must(old.Start())
	b.awaitStayingOut(old[:1], moved[0])
	b.awaitStayingOut(old[1:], moved[1])
	stay.Kill()
	for range 2 {
		time.Sleep(lease)
		if members, err := b.open(etcd.Config{Endpoints: old.Endpoints()}).Members(t.Context()); err == nil {
			t.Fatalf("the old machines serve: %+v", members)
		}
		old.Kill()
		b.must(old.Start())
	}
	b.expectHeld(held)
}

// The member that stays still lists the old address.
func TestAnOldMachineDoesNotPassForALostDisk(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 2, 3)
	stay, old, moved := b.members[:1], b.members[1:2], b.members[2:]
	wanted := b.succeed(old, moved, stay)
	b.wipe(old...)
	b.must(old.Start())
	b.awaitStayingOut(old, moved[0])
	moved.Kill()
	time.Sleep(lease + settleTime)
	b.must(moved.Start())
	b.await(wanted)
	b.expectHeld(held)
}

func TestTheLeadersNamesakeStaysOutDuringItsRestart(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 4)
	voters, twin := b.members[:3], b.members[3:]
	ordered, before := b.await(voters), b.seats()
	twin[0].Name, twin[0].Peers = ordered[0].Name, maps.Clone(ordered[0].Peers)
	twin[0].Peers[twin[0].Name] = twin[0].PeerAddress
	b.must(twin.Start())
	b.awaitStayingOut(twin, ordered[0])
	ordered[:1].Kill()
	time.Sleep(lease)
	b.must(ordered[:1].Start())
	b.await(voters)
	if after := b.seats(); !maps.Equal(before, after) {
		t.Errorf("the members were %v, and are now %v", before, after)
	}
	b.expectHeld(held)
}

func TestOldMachinesThatKnowOfTheMoveStayOutIfTheyBootFirst(t *testing.T) {
	t.Parallel()
	for _, folders := range []string{"emptied", "kept"} {
		t.Run("their folders are "+folders, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, 3, 5)
			old, stay, moved := b.members[:2], b.members[2:3], b.members[3:]
			wanted := slices.Clone(b.members[:3])
			for i := range old {
				b.must(old[i : i+1].Stop())
				moved[i].Name, wanted[i] = old[i].Name, moved[i]
				list(wanted)
				b.moveIn(moved[i])
				b.await(wanted)
			}
			b.restartInTurn(slices.Concat(moved[:1], stay), wanted)
			list(b.members[:3])
			if folders == "emptied" {
				b.wipe(old...)
			}
			b.must(old.Start())
			list(wanted)
			b.awaitStayingOut(old[:1], moved[0])
			b.awaitStayingOut(old[1:], moved[1])
			b.members.Kill()
			b.must(old.Start())
			time.Sleep(lease)
			if members, err := b.open(etcd.Config{Endpoints: old.Endpoints()}).Members(t.Context()); err == nil {
				t.Fatalf("the old machines serve: %+v", members)
			}
			b.must(wanted.Start())
			b.await(wanted)
			b.expectHeld(held)
		})
	}
}

func TestAnOldMachineTakesNoSeatFromAMemberThatBootsLater(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"has heard the member", "is as the move left it"} {
		t.Run("its folder "+folder, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, 3, 4)
			stay, old, moved := b.members[:2], b.members[2:3], b.members[3:]
			wanted := b.succeed(old, moved, stay)
			b.restartInTurn(stay, wanted)
			before := b.seats()
			if folder == "has heard the member" {
				b.wipe(old...)
				b.must(old.Start())
				b.awaitStayingOut(old, moved[0])
			}
			b.members.Kill()
			b.must(slices.Concat(stay, old).Start())
			b.await(stay)
			time.Sleep(lease)
			if after := b.seats(); !maps.Equal(before, after) {
				t.Fatalf("the members were %v, and are now %v", before, after)
			}
			b.must(moved.Start())
			b.await(wanted)
			b.awaitStayingOut(old, moved[0])
			b.expectHeld(held)
		})
	}
}

func TestAMemberThatOnceStayedOutCountsLikeAnyOther(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 4)
	old, early := b.members[2:3], b.members[3:]
	wanted := slices.Concat(b.members[:2], early)
	early[0].Name = old[0].Name
	list(wanted)
	b.must(early.Start())
	b.awaitStayingOut(early, old[0])
	b.must(slices.Concat(early, old).Stop())
	b.moveIn(early[0])
	b.await(wanted)
	wanted.Kill()
	b.must(wanted[1:].Start())
	b.await(wanted[1:])
	b.expectHeld(held)
}

// Each member moves in its turn, and no old machine gets the new list. So only the voters in their folders tell of the move.
func TestOldMachinesFoundNothingBesideOneThatSawTheOthersMove(t *testing.T) {
	t.Parallel()
	t.Run("their folders are kept", func(t *testing.T) { expectNoFoundingAfterAFullMove(t, 0) })
	t.Run("the first two are emptied", func(t *testing.T) { expectNoFoundingAfterAFullMove(t, 2) })
}

func expectNoFoundingAfterAFullMove(t *testing.T, emptied int) {
	t.Helper()
	t.Parallel()
	b, held := partBed(t, 3, 6)
	old, moved := b.members[:3], b.members[3:]
	wanted := slices.Clone(old)
	for i := range old {
		b.must(old[i : i+1].Stop())
		moved[i].Name, wanted[i] = old[i].Name, moved[i]
		list(wanted)
		b.moveIn(moved[i])
		b.await(wanted)
	}
	moved.Kill()
	b.wipe(old[:emptied]...)
	list(old)
	b.must(old[emptied:].Start())
	if emptied > 0 { // until it answers, the empty ones have met nobody who saw the move
		b.awaitStanding(old[emptied], "voter")
	}
	b.must(old[:emptied].Start())
	time.Sleep(lease + settleTime)
	if members, err := b.open(etcd.Config{Endpoints: old.Endpoints()}).Members(t.Context()); err == nil {
		t.Fatalf("the old machines serve: %+v", members)
	}
	b.must(moved.Start())
	b.await(moved)
	b.expectHeld(held)
}

// Each old machine stopped before its member moved, and has its folder and its list from then.
func TestOldMachinesFormNoSecondDirectory(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 6)
	old, moved := b.members[:3], b.members[3:]
	b.succeed(old, moved, nil)
	moved.Kill() // so that they ask nobody who knows
	for _, pair := range []testbed.Cluster{old[:2], old[1:], {old[0], old[2]}} {
		b.must(pair.Start())
		b.expectNoService(pair)
		pair.Kill()
	}
	b.must(b.members.Start())
	b.await(moved)
	b.expectNoService(old)
	b.expectHeld(held)
}

// The member that stays keeps the old list, and has not seen the move on its present disk.
func TestOldMachinesFoundNothingBesideOneThatJoinedAfterTheMove(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 5)
	old, stay, moved := b.members[:2], b.members[2:3], b.members[3:]
	wanted := slices.Clone(b.members[:3])
	for i := range old {
		b.must(old[i : i+1].Stop())
		moved[i].Name, wanted[i] = old[i].Name, moved[i]
		list(wanted)
		b.moveIn(moved[i])
		b.await(wanted)
	}
	stay.Kill()
	list(b.members[:3])
	b.wipe(b.members[:3]...)
	b.must(stay.Start())
	b.await(wanted)
	moved.Kill()
	b.must(old.Start())
	time.Sleep(lease + settleTime)
	if members, err := b.open(etcd.Config{Endpoints: old.Endpoints()}).Members(t.Context()); err == nil {
		t.Fatalf("the old machines serve: %+v", members)
	}
	b.must(moved.Start())
	b.await(wanted)
	b.expectHeld(held)
}

func TestAFolderFromBeforeAWipeTakesNoSeatFromAMovedMember(t *testing.T) {
	t.Parallel()
	b, _ := partBed(t, 3, 4)
	stay, old, moved := b.members[:2], b.members[2:3], b.members[3:]
	b.members.Kill()
	b.wipe(stay...)
	moved[0].Name = old[0].Name
	wanted := slices.Concat(stay, moved)
	list(wanted)
	b.must(wanted.Start())
	b.await(wanted)
	moved.Kill()
	b.await(stay)
	b.must(old.Start())
	b.awaitStayingOut(old, moved[0])
	b.must(moved.Start())
	b.await(wanted)
}
