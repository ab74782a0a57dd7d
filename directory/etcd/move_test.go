package etcd_test

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/internal/conformance"
)

// move gives stopped members new peer addresses and lists, and copies of their folders.
func (b bed) move(members testbed.Cluster) {
	b.Helper()
	for _, member := range members {
		var err error
		member.PeerAddress, err = testbed.FreeAddress()
		b.must(err)
		b.copyDisk(member)()
	}
	list(b.members)
}

func TestMembersThatAQuorumNeedsMoveWithTheirData(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ size, moved int }{"one": {1, 1}, "one of two": {2, 1}, "two": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, test.size, test.size)
			before, moved := b.seats(), b.members[:test.moved]
			b.must(moved.Stop())
			b.move(moved)
			b.must(moved.Start())
			b.await(b.members)
			b.expectHeld(held)
			b.members.Kill()
			b.must(b.members.Start())
			b.await(b.members)
			b.expectHeld(held)
			if after := b.seats(); !maps.Equal(before, after) {
				t.Errorf("the members were %v, and are now %v", before, after)
			}
		})
	}
}

func TestACopyOfARunningLoneMemberIsAnotherDirectory(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 1, 2)
	first, twin := b.members[:1], b.members[1:]
	b.must(first.Stop())
	b.must(os.CopyFS(twin[0].DataDir, os.DirFS(first[0].DataDir)))
	b.must(first.Start())
	b.await(first)
	twin[0].Name = first[0].Name
	list(twin)
	b.must(twin.Start())
	time.Sleep(lease)
	if epoch := b.claim(b.open(etcd.Config{Endpoints: twin.Endpoints()}), "a").Record().Epoch; epoch.Incarnation == held[0].Record().Epoch.Incarnation {
		t.Errorf("the copy granted %v", epoch)
	}
}

// Both processes have the same id in Raft, so they must never both be heard.
func TestAMemberThatSleptThroughItsOwnMoveStaysOut(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 2, 3)
	old, moved := b.members[1:2], b.members[2:]
	old.Signal(syscall.SIGSTOP)
	b.must(os.CopyFS(moved[0].DataDir, os.DirFS(old[0].DataDir)))
	moved[0].Name = old[0].Name
	wanted := slices.Concat(b.members[:1], moved)
	list(wanted)
	b.must(moved.Start())
	b.await(wanted)
	old.Signal(syscall.SIGCONT)
	ctx, cancel := context.WithTimeout(t.Context(), 2*lease)
	defer cancel()
	if record, err := b.open(etcd.Config{Endpoints: old.Endpoints()}).Lookup(ctx, held[0].Record().Name); err == nil {
		t.Errorf("the old process answered %+v", record)
	}
	b.expectHeld(held)
	b.must(b.members.Stop()) // none has crashed
}

func TestAMemberMovesWithAListThatLeavesOutADeadOne(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 3)
	moved, wanted := b.members[:1], b.members[:2]
	b.members[2:].Kill()
	b.await(wanted)
	time.Sleep(settleTime)
	b.must(moved.Stop())
	address, err := testbed.FreeAddress()
	b.must(err)
	moved[0].PeerAddress = address
	list(wanted)
	b.must(moved.Start())
	b.await(wanted)
	b.expectHeld(held)
}

// Until it knows, it takes empty processes at the old addresses for voters that have lost their disks.
func TestAMemberThatStaysKnowsOfAMoveOnceTheMovedOnesServe(t *testing.T) {
	t.Parallel()
	b, _ := partBed(t, 3, 5)
	old, stay, moved := b.members[:2], b.members[2:3], b.members[3:]
	before := b.seats()
	wanted := b.succeed(old, moved, stay)
	voters, err := os.ReadFile(filepath.Join(stay[0].DataDir, "members.json"))
	b.must(err)
	after := bed{t, wanted}.seats()
	for _, member := range moved {
		// One of the two may find a leader, and join like a new member.
		if after[member.Name] == before[member.Name] && !strings.Contains(string(voters), member.PeerAddress) {
			t.Errorf("%s serves at %s, and the voters are stored as %s", member.Name, member.PeerAddress, voters)
		}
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

// Its term is then older than theirs, so they take it for a process that a move has left behind.
func TestAMovingMemberGetsInAfterTheOthersResumeWithoutIt(t *testing.T) {
	t.Parallel()
	for _, quorum := range []string{"stands", "needs it"} {
		t.Run("their quorum "+quorum, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, 3, 3)
			slow, quick, stay := b.members[:1], b.members[1:2], b.members[2:]
			time.Sleep(settleTime)
			b.must(b.members[:2].Stop())
			var err error
			quick[0].PeerAddress, err = testbed.FreeAddress()
			b.must(err)
			slow[0].PeerAddress, err = testbed.FreeAddress()
			b.must(err)
			list(b.members)
			way := b.proxy(slow[0].PeerAddress)
			slow[0].Peers[slow[0].Name] = way.address
			mend := way.cut()
			defer mend()

			b.must(slow.Start())
			b.awaitStanding(slow[0], "running")
			slow.Signal(syscall.SIGSTOP)
			b.must(quick.Start())
			b.await(b.members[1:])
			wanted := b.members
			if quorum == "needs it" {
				quick.Kill()
				wanted = slices.Concat(slow, stay)
			}
			mend()
			slow.Signal(syscall.SIGCONT)
			b.await(wanted)
			b.expectHeld(held)
		})
	}
}
