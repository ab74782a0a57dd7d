package etcd_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/conformance"
)

// A slow member must get no more work than a quick one, or it would never catch up.

func TestNobodyHangsUpOnASlowMember(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	holder, newcomer := b.proxy(b.members[0].ClientAddress), b.proxy(b.members[0].ClientAddress)
	held := b.claim(b.open(etcd.Config{Endpoints: []string{holder.address}}), "a")
	<-held.Renewed()
	before := holder.accepted.Load()

	b.members.Signal(syscall.SIGSTOP)
	thaw := time.AfterFunc(3*lease, func() { b.members.Signal(syscall.SIGCONT) })
	defer thaw.Stop()
	b.claim(b.open(etcd.Config{Endpoints: []string{newcomer.address}}), "b")
	b.expectHeld([]directory.Lease{held})
	if more := holder.accepted.Load() - before; more > 0 {
		t.Errorf("the holder made %d more connections", more)
	}
	if made := newcomer.accepted.Load(); made > 2 {
		t.Errorf("the newcomer made %d connections, and needs one to claim and one to renew", made)
	}
}

func TestWaitingForANameSeldomWrites(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	held, waiter := b.claim(b.open(etcd.Config{}), "a"), b.open(etcd.Config{})
	conn, err := grpc.NewClient(b.members[0].ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	b.must(err)
	defer conn.Close()
	entries := func() uint64 {
		status, err := pb.NewMaintenanceClient(conn).Status(t.Context(), &pb.StatusRequest{})
		b.must(err)
		return status.RaftIndex
	}

	began, before := time.Now(), entries()
	for range 200 {
		if _, err := waiter.Claim(t.Context(), held.Record()); !errors.Is(err, directory.ErrHeld) {
			t.Fatalf("claim of a held name: %v", err)
		}
	}
	// The holder, the reaper and the waiter each write every 400 ms.
	if written := entries() - before; float64(written) > 10+10*time.Since(began).Seconds() {
		t.Errorf("200 tries in %v added %d entries to Raft's log", time.Since(began), written)
	}
	b.must(held.Release(t.Context()))
	if _, err := waiter.Claim(t.Context(), held.Record()); err != nil {
		t.Errorf("the first try after the release: %v", err)
	}
}

// After a restart of everything, every process of the fleet waits for such a name.
func TestWaitingForAReservedNameOnlyReads(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	held, err := b.open(etcd.Config{}).Claim(t.Context(), directory.Record{Name: "a", Extensible: true, Nominate: func() []uint64 { return []uint64{7} }})
	b.must(err)
	held.Abandon()
	waiter := b.open(etcd.Config{})
	isReserved := func() bool {
		_, err := waiter.Claim(t.Context(), directory.Record{Name: "a"})
		_, reserved := errors.AsType[*directory.ReservedError](err)
		return reserved
	}
	conformance.Eventually(t, "the name is reserved", isReserved)
	before := b.ticks()
	for range 3 {
		if time.Sleep(lease / 4); !isReserved() {
			t.Fatal("the name is no longer reserved")
		}
	}
	if after := b.ticks(); before == 0 || after != before {
		t.Errorf("the waiter had written %d times, and then %d", before, after)
	}
}

// ticks counts the writes of those who have waited for names.
func (b bed) ticks() (count int64) {
	reply, err := b.store(b.members[0].ClientAddress).Txn(b.Context(), txn.If().Then(txn.GetAll(etcd.DefaultPrefix+"probe/")))
	b.must(err)
	for _, probe := range txn.All(reply, 0) {
		count += probe.Version
	}
	return count
}

// The members' reaper hears the other writer, so it times the holder.
func TestAWaiterLeavesTheHolderToTheReaperAndHearsOfItsEnd(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	holder, waiter, store := b.open(etcd.Config{}), b.open(etcd.Config{}), b.store(b.members[0].ClientAddress)
	held, err := holder.Claim(t.Context(), directory.Record{Name: "a"})
	b.must(err)
	isHeld := func() bool {
		_, err := store.Txn(t.Context(), txn.If().Then(txn.Put("other", nil)))
		b.must(err)
		_, err = waiter.Claim(t.Context(), directory.Record{Name: "a"})
		return errors.Is(err, directory.ErrHeld)
	}
	isHeld()
	for range 4 {
		if time.Sleep(lease / 4); !isHeld() {
			t.Fatal("the name is not held")
		}
	}
	if ticks := b.ticks(); ticks > 1 { // its first look has nothing to compare with
		t.Errorf("the waiter has written %d times", ticks)
	}
	var notices atomic.Int64
	go holder.Notify(t.Context(), "a", func() { notices.Add(1) }) // this client times no holder
	conformance.Eventually(t, "the watch begins", func() bool { return notices.Load() > 0 })
	before := notices.Load()
	b.must(held.Release(t.Context()))
	conformance.Eventually(t, "it tells of the release", func() bool { return notices.Load() > before })
}

// silent is a store that answers nothing, and counts what it is asked.
type silent struct {
	pb.UnimplementedKVServer
	asked atomic.Int64
}

func (s *silent) Txn(ctx context.Context, _ *pb.TxnRequest) (*pb.TxnResponse, error) {
	s.asked.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAClaimBacksOffFromASlowMember(t *testing.T) {
	t.Parallel()
	b, store := bed{T: t}, &silent{}
	ctx, cancel := context.WithTimeout(t.Context(), 2*lease)
	defer cancel()
	_, _ = b.open(etcd.Config{Endpoints: b.serve(store)}).Claim(ctx, directory.Record{Name: "a"}) // it times out
	if asked := store.asked.Load(); asked < 2 || asked > 4 {
		t.Errorf("the member was asked %d times, want 2 to 4", asked)
	}
}

func TestAClaimThatWaitsInLineJoinsNoOther(t *testing.T) {
	t.Parallel()
	b, store := bed{T: t}, &silent{}
	dir := b.open(etcd.Config{Endpoints: slices.Concat(b.serve(store), b.serve(store), b.serve(store))})
	ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
	defer cancel()
	_, _ = dir.Claim(ctx, directory.Record{Name: "a"}) // it times out
	if asked := store.asked.Load(); asked > 1 {
		t.Errorf("%d members were asked", asked)
	}
}

// slow is a store whose transactions take a while. It counts listings, and its watches only keep up.
type slow struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	listings, probes atomic.Int64 // that were answered
}

func (s *slow) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(700 * time.Millisecond):
	}
	if len(request.Success[0].GetRequestRange().GetRangeEnd()) > 0 {
		s.listings.Add(1)
	} else if len(request.Success) == 1 { // the reaper's have more
		s.probes.Add(1)
	}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 1}, Responses: make([]*pb.ResponseOp, len(request.Success))}, nil
}

func (s *slow) Watch(stream pb.Watch_WatchServer) error {
	<-stream.Context().Done()
	return nil
}

func TestAWatchStaysWithASlowMember(t *testing.T) {
	t.Parallel()
	b, store := bed{T: t}, &slow{}
	endpoints := b.serve(store, func(server *grpc.Server) { pb.RegisterWatchServer(server, store) })
	conformance.Watch(t, b.open(etcd.Config{Endpoints: endpoints}), "")
	conformance.Eventually(t, "the member is probed, or listed again and again", func() bool {
		return store.probes.Load() >= 3 || store.listings.Load() > 3
	})
	if listings := store.listings.Load(); listings > 3 { // the first listing has up to three tries
		t.Errorf("the watch listed %d times", listings)
	}
}
