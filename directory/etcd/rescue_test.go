package etcd_test

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// countRewrites has a store count how often it is defragmented.
func countRewrites(count *atomic.Int64) func(*embed.Config) {
	return beforeRewrite(func() { count.Add(1) })
}

func beforeRewrite(do func()) func(*embed.Config) {
	silent := zapcore.NewCore(zapcore.NewJSONEncoder(zapcore.EncoderConfig{}), zapcore.AddSync(io.Discard), zap.InfoLevel)
	log := zap.New(silent, zap.Hooks(func(entry zapcore.Entry) error {
		if entry.Message == "starting defragment" {
			do()
		}
		return nil
	}))
	return func(cfg *embed.Config) { cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(log) }
}

// crowd has 30 clients wait for a name each, and returns how many got theirs in time.
func (b bed) crowd(endpoints []string, patience time.Duration) int64 {
	ctx, cancel := context.WithTimeout(b.Context(), patience)
	defer cancel()
	var granted atomic.Int64
	var claims sync.WaitGroup
	for i := range 30 {
		dir := b.open(etcd.Config{Endpoints: endpoints})
		claims.Go(func() {
			if _, err := dir.Claim(ctx, directory.Record{Name: fmt.Sprint(i)}); err == nil {
				granted.Add(1)
			}
		})
	}
	claims.Wait()
	return granted.Load()
}

// Such a store has no revision left by which to choose one process.
func TestACrowdRescuesAStoreThatItsOperatorHasCompacted(t *testing.T) {
	t.Parallel()
	var rewrites atomic.Int64
	slowStart := sync.OnceFunc(func() { time.Sleep(2 * time.Second) })
	b, endpoints := ownEtcd(t, smallQuota, beforeRewrite(func() { rewrites.Add(1); slowStart() }))
	store := b.store(endpoints[0])
	b.fill(store, func(int) string { return "theirs" })
	_, err := store.Compact(t.Context(), &pb.CompactionRequest{Revision: b.write(store, txn.Get("theirs")), Physical: true})
	b.must(err)
	if granted := b.crowd(endpoints, 40*time.Second); granted != 30 {
		t.Fatalf("%d names were granted", granted)
	}
	if rewrites.Load() != 1 {
		t.Errorf("the store was defragmented %d times", rewrites.Load())
	}
}

func TestACrowdDefragmentsAFullStoreOnce(t *testing.T) {
	t.Parallel()
	for name, compacted := range map[string]int64{"with its history": 100, "after a process died in its turn": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var rewrites atomic.Int64
			b, endpoints := ownEtcd(t, smallQuota, countRewrites(&rewrites))
			store := b.store(endpoints[0])
			b.fill(store, func(int) string { return "theirs" })
			_, err := store.Compact(t.Context(), &pb.CompactionRequest{Revision: max(1, b.write(store, txn.Get("theirs"))-compacted), Physical: true})
			b.must(err)
			if granted := b.crowd(endpoints, 40*time.Second); granted != 30 || rewrites.Load() != 1 {
				t.Errorf("%d names were granted, and the store was defragmented %d times", granted, rewrites.Load())
			}
		})
	}
}

func TestACrowdDoesNotDefragmentAStoreFullOfKeysAgainAndAgain(t *testing.T) {
	t.Parallel()
	var rewrites atomic.Int64
	b, endpoints := ownEtcd(t, smallQuota, countRewrites(&rewrites), func(cfg *embed.Config) { cfg.MaxRequestBytes = quota })
	store := b.store(endpoints[0])
	b.write(store, txn.Put("theirs", make([]byte, quota*15/16)))
	b.fill(store, func(i int) string { return fmt.Sprint("theirs/", i) })
	if b.crowd(endpoints, 13*time.Second); rewrites.Load() > 1 {
		t.Errorf("the store was defragmented %d times", rewrites.Load())
	}
}

func TestAFullStoreWithALearnerRecovers(t *testing.T) {
	t.Parallel()
	var first *embed.Config
	b, endpoints := ownEtcd(t, smallQuota, func(cfg *embed.Config) { first = cfg })
	address, err := testbed.FreeAddress()
	b.must(err)
	peer := url.URL{Scheme: "http", Host: address}
	_, err = pb.NewClusterClient(b.connect(endpoints[0])).MemberAdd(t.Context(), &pb.MemberAddRequest{PeerURLs: []string{peer.String()}, IsLearner: true})
	b.must(err)
	ownEtcd(t, func(cfg *embed.Config) {
		cfg.Name, cfg.ClusterState = "learner", embed.ClusterStateFlagExisting
		cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = []url.URL{peer}, []url.URL{peer}
		cfg.InitialCluster = first.InitialCluster + ",learner=" + peer.String()
	})
	b.fill(b.store(endpoints[0]), func(int) string { return "theirs" })
	b.claim(b.open(etcd.Config{Endpoints: endpoints}), "a")
}
