package etcd_test

import (
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/conformance"
)

// ownEtcd starts a stock etcd, as an operator might have: no relay and no reaper.
func ownEtcd(t *testing.T) (bed, []string) {
	t.Helper()
	b := bed{T: t}
	urls := func() []url.URL {
		address, err := testbed.FreeAddress()
		b.must(err)
		return []url.URL{{Scheme: "http", Host: address}}
	}
	cfg := embed.NewConfig()
	cfg.Dir, cfg.ZapLoggerBuilder = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	cfg.ListenClientUrls, cfg.ListenPeerUrls = urls(), urls()
	cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = cfg.ListenClientUrls, cfg.ListenPeerUrls
	cfg.InitialCluster = cfg.InitialClusterFromName(cfg.Name)
	server, err := embed.StartEtcd(cfg)
	b.must(err)
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return b, []string{cfg.ListenClientUrls[0].Host}
}

// store reaches etcd's keys directly.
func (b bed) store(address string) pb.KVClient {
	b.Helper()
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	b.must(err)
	b.Cleanup(func() { conn.Close() })
	return pb.NewKVClient(conn)
}

func TestConformanceOnAnOperatorsEtcd(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	for range 5 {
		go b.open(etcd.Config{Endpoints: endpoints}).RunReaper(t.Context())
	}
	conformance.Run(t, b.open(etcd.Config{Endpoints: []string{"http://" + endpoints[0]}}), lease)
}

func TestAWipeIsQuietForTheLongestLease(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	first := b.claim(b.open(etcd.Config{Endpoints: endpoints, Lease: 2 * lease}), "a")
	dir := b.open(etcd.Config{Endpoints: endpoints})
	view := conformance.Watch(t, dir, "")
	view.Await(first)

	promised := time.Now().Add(first.Remaining())
	_, err := b.store(endpoints[0]).Txn(t.Context(), txn.If().Then(txn.DeleteAll(etcd.DefaultPrefix)))
	b.must(err)
	second := b.claim(dir, "a")
	if early := time.Until(promised); early > 0 {
		t.Errorf("the name was granted %v early", early)
	}
	if second.Record().Epoch.Incarnation == first.Record().Epoch.Incarnation {
		t.Error("the incarnation is the same")
	}
	b.expectLost(first)
	view.Await(second)
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	_, err := b.store(endpoints[0]).Txn(t.Context(), txn.If().Then(txn.Put("baton/format", []byte(`{"version":2}`))))
	b.must(err)
	dir := b.open(etcd.Config{Endpoints: endpoints})
	_, claimErr := dir.Claim(t.Context(), directory.Record{Name: "a"})
	_, listErr := dir.List(t.Context(), "")
	for _, err := range []error{claimErr, listErr} {
		if !errors.Is(err, etcd.ErrFormat) || !strings.Contains(err.Error(), "version 2") {
			t.Errorf("got %v", err)
		}
	}
	b.claim(b.open(etcd.Config{Endpoints: endpoints, Prefix: "other"}), "a")
}

func TestOpenNamesWhatIsWrong(t *testing.T) {
	for cause, cfg := range map[string]etcd.Config{
		"at least one member": {},
		"host:port":           {Endpoints: []string{"a:1", "nowhere"}},
		"a lease of 1ms":      {Endpoints: []string{"a:1"}, Lease: time.Millisecond},
		"prefix has":          {Endpoints: []string{"a:1"}, Prefix: strings.Repeat("p", 200)},
	} {
		if _, err := etcd.Open(cfg); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error with %q", err, cause)
		}
	}
}
