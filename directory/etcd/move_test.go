package etcd_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
)

// awaitReason waits until a member says that it does not serve because of something.
func (b bed) awaitReason(one *testbed.Member, text string) {
	b.Helper()
	dir := b.open(etcd.Config{Endpoints: []string{one.ClientAddress}})
	conformance.Eventually(b.T, one.Name+" says: "+text, func() bool {
		ctx, cancel := context.WithTimeout(b.Context(), lease/10)
		defer cancel()
		_, err := dir.List(ctx, "")
		return err != nil && strings.Contains(err.Error(), text)
	})
}

// order waits until each member names an order, and gives it.
func (b bed) order(order member.Order, members ...*testbed.Member) {
	b.Helper()
	for _, one := range members {
		b.awaitReason(one, "baton member "+string(order)+" --data-dir "+one.DataDir)
	}
	for _, one := range members {
		b.must(order.Give(one.DataDir))
	}
}

// moveIn starts a member at its new address, and has it take its seat.
func (b bed) moveIn(moved *testbed.Member) {
	b.Helper()
	b.must(testbed.Cluster{moved}.Start())
	b.order(member.Move, moved)
}

func (b bed) expectNoService(members testbed.Cluster) {
	b.Helper()
	time.Sleep(lease)
	if serving, err := b.open(etcd.Config{Endpoints: members.Endpoints()}).Members(b.Context()); err == nil {
		b.Fatalf("they serve: %+v", serving)
	}
}

// expectNewDirectory checks that members serve, and have ended the leases that they had granted.
func (b bed) expectNewDirectory(members testbed.Cluster, held directory.Lease) {
	b.Helper()
	b.await(members)
	next := b.claim(b.open(etcd.Config{Endpoints: members.Endpoints()}), held.Record().Name)
	if held.Remaining() > 0 || next.Record().Epoch.Incarnation == held.Record().Epoch.Incarnation {
		b.Errorf("epoch %v was granted after %v, which had %v left", next.Record().Epoch, held.Record().Epoch, held.Remaining())
	}
}

// awaitStanding waits until a member tells its peers that something is true of it, which it may do before it can serve.
func (b bed) awaitStanding(member *testbed.Member, field string) {
	b.Helper()
	conformance.Eventually(b.T, member.Name+" says that it is "+field, func() bool {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodPut, "http://"+member.PeerAddress+"/baton/v1/standing", strings.NewReader("{}"))
		b.must(err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		var standing map[string]any
		return json.NewDecoder(response.Body).Decode(&standing) == nil && standing[field] == true
	})
}

func TestRunningMembersMoveAndNoLeaseIsInterrupted(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, size, 2*size)
			old, moved := b.await(b.members[:size]), b.members[size:] // the leader goes first
			wanted := slices.Clone(old)
			b.expectUnbroken(held, func() {
				for i := range old {
					moved[i].Name, wanted[i] = old[i].Name, moved[i]
					list(wanted)
					b.moveIn(moved[i])
					b.await(wanted)
					b.awaitStayingOut(old[i:i+1], moved[i])
				}
			})
			b.must(old.Stop()) // none has crashed
			moved.Kill()
			b.must(moved.Start())
			b.await(moved)
			b.expectHeld(held)
		})
	}
}

func TestALoneMemberMovesUnderANewName(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 1, 2)
	old, moved := b.members[:1], b.members[1:]
	list(b.members)
	b.must(moved.Start())
	b.await(b.members)
	list(moved)
	b.restartInTurn(moved, b.members)
	b.must(old.Stop())
	b.expectMembers(moved)
	list(old)
	b.must(old.Start())
	b.expectOnly(old[0], b.claim(b.open(etcd.Config{Endpoints: moved.Endpoints()}), "a"))
	b.expectHeld(held)
}

// The old folders are untouched, so the old machines may start at any time.
func TestCopiesAtNewAddressesStayOutUntilTheyAreReset(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, size, 2*size)
			old, copies := b.members[:size], b.members[size:]
			b.must(old.Stop())
			for i := range old {
				b.must(os.CopyFS(copies[i].DataDir, os.DirFS(old[i].DataDir)))
				copies[i].Name = old[i].Name
			}
			list(copies)
			b.must(copies.Start())
			b.expectNoService(copies)
			b.must(old.Start())
			b.expectHeld(held)
			b.expectNoService(copies)

			old.Kill()
			b.order(member.Reset, copies...)
			b.expectNewDirectory(copies, held[0])
		})
	}
}

// The second of two is lost after the first has moved. Its old machine may only be cut off, so the operator must say.
func TestAResetEndsAMoveThatHasLostItsQuorum(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 2, 4)
	old, moved := b.members[:2], b.members[2:]
	for i := range old {
		moved[i].Name = old[i].Name
	}
	list(moved)
	b.must(old[:1].Stop())
	b.must(os.CopyFS(moved[0].DataDir, os.DirFS(old[0].DataDir)))
	b.must(old[:1].Start())
	b.moveIn(moved[0])
	b.await(testbed.Cluster{moved[0], old[1]})
	old.Kill()
	b.must(moved[1:].Start())
	b.order(member.Reset, moved[1])
	b.must(member.Reset.Give(moved[0].DataDir))
	b.expectNewDirectory(moved, held[0])
}

// A second member fails while one waits to move. Its folder can still go back, and the move waits for the third.
func TestAMoveThatCannotFinishCostsNoFolderAndNoQuorum(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 4)
	old, moved, fails := b.members[:1], b.members[3:], b.members[2:3]
	moved[0].Name = old[0].Name
	list(b.members[1:])
	empty := moved[0].DataDir
	moved[0].DataDir = old[0].DataDir
	b.must(old.Stop())
	b.must(moved.Start())
	b.awaitStayingOut(moved, old[0])
	fails.Kill()
	b.must(moved.Stop())
	b.must(old.Start())
	b.await(b.members[:2])

	moved[0].DataDir = empty
	b.moveIn(moved[0])
	b.awaitReason(moved[0], "would have no quorum while")
	b.expectHeld(held)
	b.must(fails.Start())
	b.await(b.members[1:])
	b.expectHeld(held)
}

func TestAMemberMovesWithAListThatLeavesOutADeadOne(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 4)
	b.members[2:3].Kill()
	b.await(b.members[:2])
	b.members[3].Name = b.members[0].Name
	wanted := testbed.Cluster{b.members[3], b.members[1]}
	list(wanted)
	b.moveIn(wanted[0])
	b.await(wanted)
	b.expectHeld(held)
}

func TestAMemberThatSleptThroughItsOwnMoveStaysOut(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 4)
	old, moved := b.members[:1], b.members[3:]
	old.Signal(syscall.SIGSTOP)
	b.must(os.CopyFS(moved[0].DataDir, os.DirFS(old[0].DataDir)))
	moved[0].Name = old[0].Name
	list(b.members[1:])
	b.moveIn(moved[0])
	b.await(b.members[1:])
	old.Signal(syscall.SIGCONT)
	if record, err := b.open(etcd.Config{Endpoints: old.Endpoints()}).Lookup(t.Context(), held[0].Record().Name); err == nil {
		t.Errorf("the old process answered %+v", record)
	}
	b.awaitStayingOut(old, moved[0])
	b.expectHeld(held)
	b.must(b.members.Stop()) // none has crashed
}

// Until it knows, it takes empty processes at the old addresses for voters that have lost their disks.
func TestAMemberThatStaysKnowsOfAMoveOnceTheMovedOnesServe(t *testing.T) {
	t.Parallel()
	b, _ := partBed(t, 3, 5)
	old, stay, moved := b.members[:2], b.members[2:3], b.members[3:]
	b.succeed(old, moved, stay)
	voters, err := os.ReadFile(filepath.Join(stay[0].DataDir, "members.json"))
	b.must(err)
	for _, one := range moved {
		if !strings.Contains(string(voters), one.PeerAddress) {
			t.Errorf("%s serves at %s, and the voters are stored as %s", one.Name, one.PeerAddress, voters)
		}
	}
}

func TestAMemberMovesAgainInTheMiddleOfAMove(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 3)
	moved := b.members[:1]
	for _, lasts := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond, 0} {
		moved.Kill()
		address, err := testbed.FreeAddress()
		b.must(err)
		moved[0].PeerAddress = address
		list(b.members)
		b.must(member.Move.Give(moved[0].DataDir))
		b.await(b.members[1:])
		b.must(moved.Start())
		time.Sleep(lasts)
	}
	b.await(b.members)
	b.expectHeld(held)
}

// An order counts once, so they do not go on taking the seat from each other.
func TestTwoProcessesThatAreOrderedIntoOneSeatSettle(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 5)
	stay, old, rivals := b.members[:2], b.members[2:3], b.members[3:]
	old.Kill()
	for i, rival := range rivals {
		rival.Name = old[0].Name
		list(slices.Concat(stay, rivals[i:i+1]))
	}
	b.must(rivals.Start())
	b.order(member.Move, rivals...)
	conformance.Eventually(t, "both orders have been carried out", func() bool {
		return !slices.ContainsFunc(rivals, func(rival *testbed.Member) bool {
			_, err := os.Stat(filepath.Join(rival.DataDir, "order-move"))
			return err == nil
		})
	})
	time.Sleep(lease / 2)
	before := b.seats()
	time.Sleep(lease)
	if after := b.seats(); len(after) != 3 || !maps.Equal(before, after) {
		t.Errorf("the members were %v, and are now %v", before, after)
	}
	stay[:1].Kill()
	b.expectHeld(held)
}

// As when a host name leads to a new machine, and the old one still runs.
func TestAProcessThatOnlyClaimsASeatsAddressStaysOut(t *testing.T) {
	t.Parallel()
	b, _ := partBed(t, 3, 4)
	seated, twin, before := b.await(b.members[:3])[1], b.members[3:], b.seats()
	twin[0].Name, twin[0].Peers = seated.Name, seated.Peers
	b.must(twin.Start())
	b.awaitReason(twin[0], "is running at "+seated.PeerAddress)
	if after := b.seats(); !maps.Equal(before, after) {
		t.Errorf("the members were %v, and are now %v", before, after)
	}
}

// Both machines have a folder of the same name, so the command is easily given on the old one.
func TestAMoveThatIsOrderedInTheOldFolderTakesNoSeatBack(t *testing.T) {
	t.Parallel()
	b, _ := partBed(t, 3, 4)
	stay, old, moved := b.members[:2], b.members[2:3], b.members[3:]
	wanted := b.succeed(old, moved, stay)
	b.must(member.Move.Give(old[0].DataDir))
	b.must(old.Start())
	b.awaitStayingOut(old, moved[0])
	b.await(wanted)
}

// The two that were given up have a quorum of the old directory. The one that was reset tells them of the new.
func TestMembersThatReturnAfterAResetStayOut(t *testing.T) {
	t.Parallel()
	for name, rebooted := range map[string]bool{"from a loss of power": true, "from a pause": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, 3, 5)
			old, stay, fresh, wanted := b.members[:2], b.members[2:3], b.members[3:], b.members[2:]
			old.Signal(syscall.SIGSTOP)
			stay.Kill()
			fresh[0].Name, fresh[1].Name = old[0].Name, old[1].Name
			list(wanted)
			b.must(member.Reset.Give(stay[0].DataDir))
			b.must(wanted.Start())
			b.expectNewDirectory(wanted, held[0])
			next := b.claim(b.open(etcd.Config{Endpoints: wanted.Endpoints()}), "next")

			if rebooted {
				old.Kill()
				b.must(old.Start())
			}
			old.Signal(syscall.SIGCONT)
			b.awaitStayingOut(old[:1], fresh[0])
			b.awaitStayingOut(old[1:], fresh[1])
			b.await(wanted)
			b.expectOnly(stay[0], next)
		})
	}
}
