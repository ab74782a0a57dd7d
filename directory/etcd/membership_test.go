package etcd_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/internal/conformance"
)

// list gives each of some members a list of peers with just them, from its next start.
func list(members testbed.Cluster) {
	peers := map[string]string{}
	for _, member := range members {
		peers[member.Name] = member.PeerAddress
	}
	for _, member := range members {
		member.Peers = peers
	}
}

// partBed lays out some members, starts a directory of the first few, and claims some names there.
func partBed(t *testing.T, first, all int) (bed, []directory.Lease) {
	t.Helper()
	members, err := testbed.New(all, t.TempDir(), "", t.Output())
	b := bed{t, members}
	b.must(err)
	t.Cleanup(members.Kill)
	list(members[:first])
	b.must(members[:first].Start())
	b.await(members[:first])
	return b, b.holders(3)
}

// restartInTurn restarts members, each once all that should be running serve again.
func (b bed) restartInTurn(members, running testbed.Cluster) {
	b.Helper()
	for i := range members {
		b.must(members[i : i+1].Stop())
		b.must(members[i : i+1].Start())
		b.await(running)
	}
}

func (b bed) expectMembers(want testbed.Cluster) {
	b.Helper()
	dir := b.open(etcd.Config{})
	conformance.Eventually(b.T, "the directory has just the wanted members", func() bool {
		members, _ := dir.Members(b.Context())
		return len(members) == len(want) && !slices.ContainsFunc(members, func(got etcd.MemberStatus) bool {
			return !slices.ContainsFunc(want, func(m *testbed.Member) bool { return m.Name == got.Name })
		})
	})
}

func TestFiveMembersBecomeThree(t *testing.T) {
	t.Parallel()
	stop := func(b bed, members testbed.Cluster) { b.must(members.Stop()) }
	kill := func(_ bed, members testbed.Cluster) { members.Kill() }
	for name, end := range map[string]func(bed, testbed.Cluster){"stopped": stop, "killed": kill} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, 5, 5)
			ordered := b.await(b.members)
			spare, kept := ordered[:2], ordered[2:] // the new list lacks the leader
			list(kept)
			b.expectUnbroken(held, func() {
				b.restartInTurn(kept, b.members)
				end(b, spare)
				b.expectMembers(kept)
				b.await(kept)[1:2].Kill()
				b.expectHeld(held)
			})
		})
	}
}

func TestThreeMembersBecomeOneAndThenFive(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 5)
	list(b.members[:1])
	b.expectUnbroken(held, func() {
		b.restartInTurn(b.members[:1], b.members[:3])
		b.must(b.members[1:3].Stop())
		b.expectMembers(b.members[:1])

		list(b.members)
		b.must(b.members[1:].Start())
		b.await(b.members)
		b.restartInTurn(b.members[:1], b.members)
	})
	b.expectMembers(b.members)
	b.expectHeld(held)
}

func TestADeadMemberIsReplacedUnderANewName(t *testing.T) {
	t.Parallel()
	for _, place := range []string{"at its address", "elsewhere"} {
		t.Run(place, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, 3, 4)
			dead, newcomer := b.members[2:3], b.members[3:]
			if place != "elsewhere" {
				newcomer[0].PeerAddress = dead[0].PeerAddress
			}
			wanted := slices.Concat(b.members[:2], newcomer)
			list(wanted)
			b.expectUnbroken(held, func() {
				dead.Kill()
				b.must(newcomer.Start())
				b.await(wanted)
				b.restartInTurn(wanted[:2], wanted)
			})
			b.expectMembers(wanted)
			b.expectHeld(held)
		})
	}
}

func TestAllMembersRestartAtOnceWithANewList(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][2]int{"five to three": {5, 3}, "one to three": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, held := partBed(t, sizes[0], max(sizes[0], sizes[1]))
			b.members.Kill()
			for _, member := range b.members { // the first version of the folder lacks this file
				b.must(os.RemoveAll(filepath.Join(member.DataDir, "members.json")))
			}
			wanted := b.members[:sizes[1]]
			list(wanted)
			b.must(wanted[:1].Start())
			b.awaitProblem("directory/1")
			b.must(wanted[1:].Start())
			b.await(wanted)
			b.expectMembers(wanted)
			b.expectHeld(held)
		})
	}
}

// awaitProblem waits until the first member serves, or says that it does not because of something.
func (b bed) awaitProblem(text string) {
	b.Helper()
	dir := b.open(etcd.Config{Endpoints: b.members[:1].Endpoints()})
	conformance.Eventually(b.T, "the member has started", func() bool {
		_, err := dir.Members(b.Context())
		return err == nil || strings.Contains(err.Error(), text)
	})
}

func TestWithNoQuorumEachMemberSaysWhy(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	b.members.Kill()
	b.must(b.members[:1].Start())
	dir := b.open(etcd.Config{})
	conformance.Eventually(t, "the error has the cause at each address", func() bool {
		_, err := dir.Members(t.Context())
		return err != nil && strings.Contains(err.Error(), b.members[0].ClientAddress+": it is not serving: too few members") &&
			strings.Contains(err.Error(), b.members[2].ClientAddress+": connection refused")
	})
}
