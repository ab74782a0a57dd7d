package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
)

func TestAWatchLeavesASilentMember(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	dir := b.open(etcd.Config{})
	var proxies []*proxy
	var endpoints []string
	for _, address := range b.members.Endpoints() {
		proxies = append(proxies, b.proxy(address))
		endpoints = append(endpoints, proxies[len(proxies)-1].address)
	}
	view := conformance.Watch(t, b.open(etcd.Config{Endpoints: endpoints}), "")
	held := b.claim(dir, "a")
	for _, next := range []int{0, 1, 2} { // whichever member it follows, that one goes silent at some turn
		view.Await(held)
		mendOne, mendOther := proxies[(next+1)%3].cut(), proxies[(next+2)%3].cut()
		t.Cleanup(mendOne)
		t.Cleanup(mendOther)
		b.must(held.Release(t.Context()))
		held = b.claim(dir, "a")
		view.Await(held)
		mendOne()
		mendOther()
	}
}

func TestACutWatchConvergesAfterCompaction(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	cable := b.proxy(b.members[0].ClientAddress)
	view := conformance.Watch(t, b.open(etcd.Config{Endpoints: []string{cable.address}}), "")
	stays, dies, moves := b.claim(dir, "stays"), b.claim(dir, "dies"), b.claim(dir, "moves")
	view.Await(stays, dies, moves)

	mend := cable.cut()
	defer mend()
	dies.Abandon()
	for range 2 {
		b.must(moves.Release(t.Context()))
		moves = b.claim(dir, "moves")
	}
	joins := b.claim(dir, "joins")
	store := b.store(b.members[0].ClientAddress)
	conformance.Eventually(t, "the history is compacted", func() bool {
		_, err := store.Range(t.Context(), &pb.RangeRequest{Key: []byte("any"), Revision: int64(joins.Record().Epoch.Number)})
		return errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted)
	})
	mend()
	view.Await(stays, moves, joins)
}

// The newcomer and the reaper have short leases of their own, and must go by the holder's.
func TestACutOffHolderIsReplacedOnlyAfterItsOwnLease(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{etcd.DefaultPrefix, "with no reaper"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 1)
			cable := b.proxy(b.members[0].ClientAddress)
			first := b.claim(b.open(etcd.Config{Endpoints: []string{cable.address}, Lease: 2 * lease, Prefix: prefix}), "a")
			<-first.Renewed()
			mend := cable.cut()
			defer mend()

			dir := b.open(etcd.Config{Lease: lease / 2, Prefix: prefix})
			second := b.claim(dir, "a")
			if left := first.Remaining(); left > 0 {
				t.Errorf("the name was granted again with %v left", left)
			}

			// What the first holder sent while it was cut off arrives now.
			mend()
			b.expectLost(first)
			b.must(first.Release(t.Context()))
			conformance.Watch(t, dir, "").Await(second)
		})
	}
}

// strace delays each flush of the leader's log, and nothing else.
func TestASlowDiskOnTheLeaderExpiresNobody(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 3)
			held := b.holders(10)
			leader := b.await(b.members)[0]
			strace := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", fmt.Sprint(leader.PID()),
				"-e", "trace=fdatasync", "-e", fmt.Sprint("inject=fdatasync:delay_enter=", delay.Microseconds()))
			var complaint strings.Builder
			strace.Stderr = &complaint
			if err := strace.Start(); err != nil {
				t.Skip("this test needs strace:", err)
			}
			b.expectUnbroken(held, func() { time.Sleep(4 * lease) })
			_ = strace.Process.Signal(syscall.SIGINT) // it may have given up already
			if _ = strace.Wait(); strings.Contains(complaint.String(), "not permitted") {
				t.Skip("this test needs permission to trace:", complaint.String())
			}
			b.expectHeld(held)
			if b.await(b.members)[0] == leader {
				t.Error("the member with the slow disk still leads")
			}
		})
	}
}

// unavailable is a store that fails every transaction, and notes when.
type unavailable struct {
	pb.UnimplementedKVServer
	tries chan time.Time
}

func (u *unavailable) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	u.tries <- time.Now()
	return nil, errors.New("no leader")
}

func TestRetriesDoNotRunInLockstep(t *testing.T) {
	t.Parallel()
	b, store := bed{T: t}, &unavailable{tries: make(chan time.Time, 1000)}
	dir := b.open(etcd.Config{Endpoints: b.serve(store)})
	go func() { _, _ = dir.Claim(t.Context(), directory.Record{Name: "a"}) }()
	var pauses []time.Duration
	for last := <-store.tries; len(pauses) < 20; {
		next := <-store.tries
		pauses, last = append(pauses, next.Sub(last)), next
	}
	if spread := slices.Max(pauses) - slices.Min(pauses); spread < slices.Min(pauses)/5 {
		t.Errorf("clients that failed together would retry together, after %v", pauses)
	}
}

func TestClaimRetriesThroughAnOutage(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	b.claim(dir, "first")
	b.members.Signal(syscall.SIGSTOP)
	thaw := time.AfterFunc(2*lease, func() { b.members.Signal(syscall.SIGCONT) })
	defer thaw.Stop()
	// Several tries of the claim arrive together, and the later ones must not report the first as a rival.
	held, err := dir.Claim(t.Context(), directory.Record{Name: "a"})
	b.must(err)
	if held.Remaining() == 0 {
		t.Error("the new lease has no time left")
	}
	conformance.Watch(t, dir, "a").Await(held)
}
