package etcd_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/member"
)

// Of the two voters that are left, one loses its disk. The third has data, but no seat.
func TestARemovedMembersDiskDoesNotHoldUpANewDirectory(t *testing.T) {
	t.Parallel()
	stop := func(b bed, members testbed.Cluster) { b.must(members.Stop()) }
	kill := func(_ bed, members testbed.Cluster) { members.Kill() }
	for name, end := range map[string]func(bed, testbed.Cluster){"stopped": stop, "killed": kill} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 3)
			kept := b.members[:2]
			list(kept)
			b.restartInTurn(kept[:1], b.members)
			end(b, b.members[2:])
			b.expectMembers(kept)
			time.Sleep(settleTime)
			kept.Kill()
			b.wipe(kept[0])
			list(b.members)
			b.must(b.members.Start())
			b.order(member.Reset, b.members...)
			b.await(b.members)
			b.claim(b.open(etcd.Config{}), "a")
		})
	}
}

// Two are a quorum of the three voters that are left, but not of the four that were.
func TestALossOfPowerJustAfterAMemberLeftStrandsNobody(t *testing.T) {
	t.Parallel()
	b := newBed(t, 4)
	list(b.members[:2])
	b.restartInTurn(b.members[:2], b.members)
	b.must(b.members[3:].Stop())
	b.members.Kill()
	for _, member := range b.members[:3] {
		voters, err := os.ReadFile(filepath.Join(member.DataDir, "members.json"))
		b.must(err)
		if strings.Contains(string(voters), b.members[3].Name) {
			t.Errorf("%s has stored the voters as %s", member.Name, voters)
		}
	}
	b.must(b.members[1:3].Start())
	b.await(b.members[1:3])
}

// Two members return that have the removal only in their Raft logs, and one of them still has the old list.
func TestALossOfPowerDuringARemovalStrandsNobody(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 4, 4)
	kept, all := b.members[:3], b.members[0].Peers
	list(kept)
	kept[1].Peers = all
	b.restartInTurn(kept[:1], b.members)
	stale, err := os.ReadFile(filepath.Join(kept[0].DataDir, "members.json"))
	b.must(err)
	b.must(b.members[3:].Stop())
	kept.Kill()
	for _, member := range kept {
		b.must(os.WriteFile(filepath.Join(member.DataDir, "members.json"), stale, 0o600))
	}
	b.must(kept[:2].Start())
	b.await(kept[:2])
	b.expectHeld(held)
}
