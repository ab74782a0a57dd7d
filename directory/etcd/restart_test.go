package etcd_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
)

// settleTime is enough for a write to reach the database on the disk, and every member's notes.
const settleTime = 3 * time.Second

// seats returns etcd's id for each member, by name. A member gets a new one when it gives up its disk.
func (b bed) seats() map[string]uint64 {
	b.Helper()
	conn, err := grpc.NewClient(b.members[0].ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	b.must(err)
	defer conn.Close()
	listing, err := pb.NewClusterClient(conn).MemberList(b.Context(), &pb.MemberListRequest{})
	b.must(err)
	seats := map[string]uint64{}
	for _, member := range listing.Members {
		seats[member.Name] = member.ID
	}
	return seats
}

// damage changes the database of a member that has stopped.
func (b bed) damage(member *testbed.Member, change func([]byte) []byte) {
	b.Helper()
	path := filepath.Join(member.DataDir, "baton-etcd/member/snap/db")
	data, err := os.ReadFile(path)
	b.must(err)
	changed := change(slices.Clone(data))
	if bytes.Equal(data, changed) {
		b.Fatal("the database lacks what was to be damaged")
	}
	b.must(os.WriteFile(path, changed, 0o600))
}

func replacing(text, with string) func([]byte) []byte {
	return func(data []byte) []byte { return bytes.ReplaceAll(data, []byte(text), []byte(with)) }
}

func TestRestartsGiveUpNoVote(t *testing.T) {
	t.Parallel()
	b := newBed(t, 5)
	held := b.holders(3)
	before := b.seats()
	for _, gap := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond} {
		ordered := b.await(b.members)
		for _, group := range []testbed.Cluster{ordered[3:], ordered[2:3], ordered[:2]} {
			group.Kill()
			b.must(group.Start())
			time.Sleep(gap)
		}
	}
	b.restartInTurn(b.await(b.members)[:2], b.members)
	if after := b.seats(); !maps.Equal(before, after) {
		t.Errorf("the members were %v, and are now %v", before, after)
	}
	b.expectHeld(held)
}

func TestADamagedMemberAnswersOnlyFromSoundData(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]bool{"by its seals": false, "by the others": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 3)
			held := conformance.Claim(t, b.open(etcd.Config{}), directory.Record{Name: "a", Address: "here:1"})
			time.Sleep(settleTime)
			b.members.Kill()
			b.damage(b.members[1], replacing("here:1", "here:3"))
			if forget { // as in a folder from before there were notes
				b.must(os.RemoveAll(filepath.Join(b.members[1].DataDir, "notes.json")))
			}
			b.must(b.members.Start())
			dir := b.open(etcd.Config{Endpoints: b.members[1:2].Endpoints()})
			conformance.Eventually(t, "the damaged member answers", func() bool {
				record, err := dir.Lookup(t.Context(), "a")
				if err == nil && record.Address != "here:1" || errors.Is(err, directory.ErrNotFound) {
					t.Fatalf("it answered %+v, %v", record, err)
				}
				return err == nil
			})
			b.expectHeld([]directory.Lease{held})
		})
	}
}

func TestALoneMemberWithADamagedDatabaseStartsAgain(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func([]byte) []byte{
		"a flipped bit": replacing("names/held", "names/hele"),
		"zeroed pages":  func(data []byte) []byte { clear(data[2*os.Getpagesize():]); return data },
		"a short file":  func(data []byte) []byte { return data[:2*os.Getpagesize()] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 1)
			held := b.claim(b.open(etcd.Config{}), "held")
			time.Sleep(settleTime)
			b.members.Kill()
			b.damage(b.members[0], change)
			b.must(b.members.Start())
			b.order(member.Reset, b.members...)
			next := b.claim(b.open(etcd.Config{}), "held")
			if held.Remaining() > 0 || next.Record().Epoch.Incarnation == held.Record().Epoch.Incarnation {
				t.Errorf("epoch %v was granted after %v, which had %v left", next.Record().Epoch, held.Record().Epoch, held.Remaining())
			}
		})
	}
}

// The disk is only just old, so that none but the leader knows.
func TestADiskThatLacksItsLastWritesJoinsAgain(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	dir := b.open(etcd.Config{})
	b.claim(dir, "first")
	victim := b.await(b.members)[1:2]
	victim.Signal(syscall.SIGSTOP)
	restore := b.copyDisk(victim[0])
	victim.Signal(syscall.SIGCONT)
	held := b.claim(b.open(etcd.Config{Endpoints: victim.Endpoints()}), "second")
	victim.Kill()
	restore()
	b.must(victim.Start())
	b.await(b.members)
	conformance.Watch(t, b.open(etcd.Config{Endpoints: victim.Endpoints()}), "second").Await(held)
}

// C is down while A and B grant a name. B then returns from an old copy, and A, who knows that, only much later.
func TestAnOldDiskWithNoWitnessRepeatsNoEpoch(t *testing.T) {
	t.Parallel()
	t.Run("of three", func(t *testing.T) { oldDiskWithNoWitness(t, 3) })
	t.Run("of five", func(t *testing.T) { oldDiskWithNoWitness(t, 5) })
}

func oldDiskWithNoWitness(t *testing.T, size int) {
	t.Helper()
	t.Parallel()
	b, half := newBed(t, size), size/2
	onlyA, onlyB, onlyC := b.members[:half], b.members[half:half+1], b.members[half+1:]
	onlyC.Kill()
	b.await(b.members[:half+1])
	b.holders(1) // so that the log grows
	time.Sleep(settleTime)
	onlyB.Signal(syscall.SIGSTOP)
	restore := b.copyDisk(onlyB[0])
	onlyB.Signal(syscall.SIGCONT)
	dir := b.open(etcd.Config{})
	for range 50 {
		b.must(b.claim(dir, "a").Release(t.Context()))
	}
	last := b.claim(dir, "a")
	b.members.Kill()
	restore()
	b.must(b.members[half:].Start())

	b.expectNoGrant("a")
	b.awaitReason(onlyB[0], "its data folder is a copy")
	b.must(onlyA.Start())
	b.await(b.members)
	b.expectOnly(onlyB[0], last)
	b.expectHeld([]directory.Lease{last})
}

// expectNoGrant waits for longer than any member waits for a witness.
func (b bed) expectNoGrant(name string) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.Context(), 15*time.Second)
	defer cancel()
	if _, err := b.open(etcd.Config{}).Claim(ctx, directory.Record{Name: name}); !errors.Is(err, etcd.ErrNoQuorum) {
		b.Fatalf("the claim ended with %v", err)
	}
}

func TestAMemberWithAnOldListAndNoDiskFoundsNothing(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 1, 3)
	first, alone := b.members[:1], b.members[0].Peers
	list(b.members)
	first[0].Peers = alone
	b.must(b.members[1:].Start())
	b.await(b.members)
	first.Kill()
	b.wipe(first...)
	b.must(first.Start())
	dir := b.open(etcd.Config{Endpoints: first.Endpoints()})
	conformance.Eventually(t, "the member answers", func() bool {
		_, err := dir.Lookup(t.Context(), held[0].Record().Name)
		if errors.Is(err, directory.ErrNotFound) {
			t.Fatal("it has a directory of its own")
		}
		return err == nil
	})
	b.expectHeld(held)
}

func TestTheSmallerOfTwoDirectoriesEnds(t *testing.T) {
	t.Parallel()
	b, _ := partBed(t, 1, 3)
	first, rest := b.members[:1], b.members[1:]
	first.Signal(syscall.SIGSTOP)
	list(b.members)
	b.must(rest.Start())
	b.await(rest)
	held := b.claim(b.open(etcd.Config{Endpoints: rest.Endpoints()}), "a")
	first.Signal(syscall.SIGCONT)
	conformance.Watch(t, b.open(etcd.Config{Endpoints: first.Endpoints()}), "a").Await(held)
}

func TestAMovedMemberKeepsItsPlaceWhenItsOldMachineReturns(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 4)
	old, moved := b.members[2:3], b.members[3:]
	old.Kill()
	b.await(b.members[:2])
	moved[0].Name = old[0].Name
	wanted := slices.Concat(b.members[:2], moved)
	list(wanted)
	b.moveIn(moved[0])
	b.await(wanted)
	before := b.seats()

	b.must(old.Start())
	b.awaitStayingOut(old, moved[0])
	moved.Kill()
	time.Sleep(lease)
	b.must(moved.Start())
	b.await(wanted)
	if after := b.seats(); !maps.Equal(before, after) {
		t.Errorf("the members were %v, and are now %v", before, after)
	}
	b.expectHeld(held)
}

func TestARestartedDirectoryIsQuietUnderEveryPrefix(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{Prefix: "other"})
	b.claim(dir, "first")
	b.members.Kill()
	restarted := time.Now()
	b.must(b.members.Start())
	b.claim(dir, "second")
	if after := time.Since(restarted); after < lease {
		t.Errorf("a name was granted %v after the restart", after)
	}
}

func TestAMemberMovesToAnotherNameForItsAddress(t *testing.T) {
	t.Parallel()
	b, held := partBed(t, 3, 3)
	moved := b.members[2]
	moved.Peers = maps.Clone(moved.Peers)
	moved.Peers[moved.Name] = strings.Replace(moved.PeerAddress, "127.0.0.1", "localhost", 1)
	b.must(b.members[2:].Stop())
	b.moveIn(moved)
	b.await(b.members)
	b.expectHeld(held)
}

func TestAMemberWithADamagedListOfMembersJoinsAgain(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	ordered := b.await(b.members)
	leader := b.seats()[ordered[0].Name]
	b.must(ordered[1:2].Stop())
	b.damage(ordered[1], replacing(fmt.Sprint(leader), fmt.Sprint(leader^1)))
	b.must(ordered[1:2].Start())
	b.await(b.members)
}

// Neither of two can know which is wrong, so no answer may come from the data of either.
func TestTwoMembersThatDifferStartANewIncarnation(t *testing.T) {
	t.Parallel()
	b := newBed(t, 2)
	held := conformance.Claim(t, b.open(etcd.Config{}), directory.Record{Name: "a", Address: "here:1"})
	time.Sleep(settleTime)
	b.members.Kill()
	b.damage(b.members[0], replacing("here:1", "here:3"))
	b.must(os.RemoveAll(filepath.Join(b.members[0].DataDir, "notes.json"))) // or it would know by its seals
	b.must(b.members.Start())
	b.order(member.Reset, b.members...)
	dir := b.open(etcd.Config{})
	conformance.Eventually(t, "the name is free", func() bool {
		record, err := dir.Lookup(t.Context(), "a")
		if err == nil {
			t.Fatalf("they answered %+v", record)
		}
		return errors.Is(err, directory.ErrNotFound)
	})
	if next := b.claim(dir, "a"); held.Remaining() > 0 || next.Record().Epoch.Incarnation == held.Record().Epoch.Incarnation {
		t.Errorf("epoch %v was granted after %v, which had %v left", next.Record().Epoch, held.Record().Epoch, held.Remaining())
	}
}
