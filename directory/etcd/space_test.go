package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/conformance"
)

const quota = 8 << 20

func smallQuota(cfg *embed.Config) {
	cfg.QuotaBackendBytes = quota
	cfg.BackendBatchLimit = 1 // so that its size is always up to date
}

// write returns the store's revision after the operation.
func (b bed) write(store pb.KVClient, op txn.Op) int64 {
	b.Helper()
	reply, err := store.Txn(b.Context(), txn.If().Then(op))
	b.must(err)
	return reply.Header.Revision
}

func (b bed) remembers(store pb.KVClient, revision int64) bool {
	_, err := store.Range(b.Context(), &pb.RangeRequest{Key: []byte("any"), Revision: revision})
	return err == nil
}

// fill writes as another user of the store, until it raises its alarm.
func (b bed) fill(store pb.KVClient, key func(i int) string) {
	b.Helper()
	for i := 0; ; i++ {
		_, err := store.Put(b.Context(), &pb.PutRequest{Key: []byte(key(i)), Value: make([]byte, quota/128)})
		if errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			return
		}
		b.must(err)
	}
}

func TestASharedStoreKeepsItsHistoryUntilItIsHalfFull(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t, smallQuota)
	dir, store := b.open(etcd.Config{Endpoints: endpoints}), b.store(endpoints[0])
	compactedAfter := func(op txn.Op) bool {
		old := b.write(store, txn.Put("baton/pulse", nil))
		b.must(etcd.CheckAsIfLater(t.Context(), dir, b.write(store, op)))
		return !b.remembers(store, old)
	}
	for _, theirs := range []string{"/registry/pods", "baton", "baton0", "other/format"} {
		if compactedAfter(txn.Put(theirs, nil)) {
			t.Errorf("the user of %q lost its history", theirs)
		}
		b.write(store, txn.Delete(theirs))
	}
	if !compactedAfter(txn.Put("baton/pulse", nil)) {
		t.Error("a store of our own was not compacted")
	}
	for range 36 {
		b.write(store, txn.Put("baton/pulse", make([]byte, quota/64)))
	}
	if !compactedAfter(txn.Put("theirs", nil)) {
		t.Error("a shared store that is over half full was not compacted")
	}
}

func TestAStoreFullOfHistorySaysSoAndRecovers(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t, smallQuota)
	var log testbed.Log
	dir, store := b.open(etcd.Config{Endpoints: endpoints, Logger: log.Logger()}), b.store(endpoints[0])
	held := b.claim(dir, "a")
	b.fill(store, func(int) string { return "theirs" })

	conformance.Eventually(t, "the holder logs the cause", log.Has("WARN.*waiting for the directory.*NOSPACE"))
	members, err := dir.Members(t.Context())
	b.must(err)
	if !members[0].Full || !strings.Contains(members[0].Problem, "NOSPACE") {
		t.Errorf("the member is %+v", members[0])
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := dir.Claim(ctx, directory.Record{Name: "b"}); !errors.Is(err, etcd.ErrFull) {
		t.Errorf("a claim got %v", err)
	}

	conformance.Watch(t, b.open(etcd.Config{Endpoints: endpoints}), "") // a gateway starts
	conformance.Eventually(t, "the holder logs the end", log.Has("the directory answers again"))
	b.expectHeld([]directory.Lease{held})
	kept, err := store.Range(t.Context(), &pb.RangeRequest{Key: []byte("theirs")})
	b.must(err)
	if kept.Count != 1 {
		t.Error("the other user lost a key")
	}
}

func TestAStoreFullOfOthersKeysKeepsItsAlarm(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t, smallQuota, func(cfg *embed.Config) { cfg.MaxRequestBytes = quota })
	store := b.store(endpoints[0])
	// Small writes alone may leave over a tenth of the file as free pages, which is room that can be made.
	b.write(store, txn.Put("theirs", make([]byte, quota*15/16)))
	b.fill(store, func(i int) string { return fmt.Sprint("theirs/", i) })
	var log testbed.Log
	dir := b.open(etcd.Config{Endpoints: endpoints, Logger: log.Logger()})
	conformance.Watch(t, dir, "")
	conformance.Eventually(t, "the cause is logged", log.Has("ERROR.*cannot make room.*its keys alone take"))
	if members, err := dir.Members(t.Context()); err != nil || !members[0].Full {
		t.Errorf("the members are %+v, %v", members, err)
	}
}

// guarded is a store as a user without the root role sees it.
type guarded struct {
	tap
	pb.UnimplementedMaintenanceServer
}

func (*guarded) Compact(context.Context, *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return nil, rpctypes.ErrGRPCPermissionDenied
}

func (*guarded) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{Revision: 1}}, nil
}

func TestADeniedCompactionIsLoggedAtOnce(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	store := &guarded{tap: tap{store: b.store(endpoints[0]), seen: make(chan *pb.TxnRequest, 1000)}}
	endpoints = b.serve(store, func(server *grpc.Server) { pb.RegisterMaintenanceServer(server, store) })
	var log testbed.Log
	go b.open(etcd.Config{Endpoints: endpoints, Logger: log.Logger()}).RunReaper(t.Context())
	conformance.Eventually(t, "the remedy is logged", log.Has("WARN.*auto-compaction-retention.*permission denied"))
}

// oldAndFull is an etcd before version 3.6. Once it is full, it refuses only the writes that are not nested.
type oldAndFull struct {
	tap
	full atomic.Bool
}

func (o *oldAndFull) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if o.full.Load() && slices.ContainsFunc(request.Success, func(op txn.Op) bool { return op.GetRequestPut() != nil }) {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	return o.store.Txn(ctx, request)
}

func TestAFullStoreExpiresNobody(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	store := &oldAndFull{tap: tap{store: b.store(endpoints[0])}}
	dir := b.open(etcd.Config{Endpoints: b.serve(store)})
	go dir.RunReaper(t.Context())
	held := b.claim(dir, "a")
	time.Sleep(lease) // for the reaper to go on duty
	store.full.Store(true)
	time.Sleep(2 * lease)
	store.full.Store(false)
	b.expectHeld([]directory.Lease{held})
}

func TestAFullStoreLetsNoRivalEvictAHolder(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	store := &oldAndFull{tap: tap{store: b.store(endpoints[0])}}
	endpoints = b.serve(store)
	held, rival := b.claim(b.open(etcd.Config{Endpoints: endpoints}), "a"), b.open(etcd.Config{Endpoints: endpoints})
	if _, err := rival.Claim(t.Context(), directory.Record{Name: "a"}); !errors.Is(err, directory.ErrHeld) {
		t.Fatalf("the rival got %v", err)
	}
	store.full.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*lease)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		_, _ = rival.Claim(ctx, directory.Record{Name: "a"}) // no claim can succeed
	}
	store.full.Store(false)
	b.expectHeld([]directory.Lease{held})
}

func TestAClaimMakesRoomIfNobodyElseDoes(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t, smallQuota)
	b.fill(b.store(endpoints[0]), func(int) string { return "theirs" })
	b.claim(b.open(etcd.Config{Endpoints: endpoints}), "a")
}

// A gateway watches before it claims, and a full etcd 3.4 refuses even a transaction that only reads.
func TestAWatchMakesRoomIfNobodyElseDoes(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	refuseReads := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
		switch request.(type) {
		case *pb.DefragmentRequest:
			full.Store(false)
		case *pb.TxnRequest:
			if full.Load() {
				return nil, rpctypes.ErrGRPCNoSpace
			}
		}
		return serve(ctx, request)
	}
	b, endpoints := ownEtcd(t, smallQuota, func(cfg *embed.Config) {
		cfg.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(refuseReads)}
	})
	b.fill(b.store(endpoints[0]), func(int) string { return "theirs" })
	full.Store(true)

	ctx, listed := context.WithTimeout(t.Context(), 30*time.Second)
	defer listed()
	b.open(etcd.Config{Endpoints: endpoints}).Watch(ctx, "", func([]directory.Change) { listed() })
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Fatal("the watch got no listing in 30 s")
	}
}

// rolesChanging fails its first transaction as etcd does just after a change of roles.
type rolesChanging struct {
	tap
	changed atomic.Bool
}

func (r *rolesChanging) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !r.changed.Swap(true) {
		return nil, rpctypes.ErrGRPCAuthOldRevision
	}
	return r.store.Txn(ctx, request)
}

func TestAClaimOutlastsAChangeOfRoles(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	b.claim(b.open(etcd.Config{Endpoints: b.serve(&rolesChanging{tap: tap{store: b.store(endpoints[0])}})}), "a")
}
