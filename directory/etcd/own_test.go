package etcd_test

import (
	"context"
	"errors"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/quiet"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/conformance"
)

// ownEtcd starts a stock etcd, as an operator might have: no relay and no reaper.
func ownEtcd(t *testing.T, settings ...func(*embed.Config)) (bed, []string) {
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
	for _, set := range settings {
		set(cfg)
	}
	server, err := embed.StartEtcd(cfg)
	b.must(err)
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return b, []string{cfg.ListenClientUrls[0].Host}
}

// store reaches etcd's keys directly.
func (b bed) store(address string) pb.KVClient {
	b.Helper()
	return pb.NewKVClient(b.connect(address))
}

func (b bed) connect(address string) *grpc.ClientConn {
	b.Helper()
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	b.must(err)
	b.Cleanup(func() { conn.Close() })
	return conn
}

// serve returns the endpoints of a test's stand-in for a store.
func (b bed) serve(store pb.KVServer, more ...func(*grpc.Server)) []string {
	b.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	b.must(err)
	server := grpc.NewServer()
	pb.RegisterKVServer(server, store)
	for _, register := range more {
		register(server)
	}
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	return []string{listener.Addr().String()}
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

func TestAWipeIsQuietForAHolderThatIsCutOff(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	far, dir := b.open(etcd.Config{Endpoints: endpoints, Lease: 3 * lease}), b.open(etcd.Config{Endpoints: endpoints})
	view := conformance.Watch(t, dir, "")
	b.must(b.claim(dir, "first").Release(t.Context()))
	held := b.claim(far, "a")
	view.Await(held)

	b.must(far.Close())
	_, err := b.store(endpoints[0]).Txn(t.Context(), txn.If().Then(txn.DeleteAll(etcd.DefaultPrefix)))
	b.must(err)
	b.claim(dir, "a")
	if early := held.Remaining(); early > 0 {
		t.Errorf("the name was granted %v early", early)
	}
}

func TestOnlyAHolderWhoseLeaseRunsSkipsTheQuietAfterAWipe(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	b.claim(b.open(etcd.Config{Endpoints: endpoints}), "first")
	long := etcd.Config{Endpoints: endpoints, Lease: 15 * lease}
	dir, path := b.open(long), b.proxy(strings.TrimPrefix(endpoints[0], "http://"))
	running, plain := conformance.Claim(t, dir, directory.Record{Name: "running", Extensible: true}), b.claim(dir, "plain")
	lapsed := conformance.Claim(t, b.open(etcd.Config{Endpoints: []string{path.address}}), directory.Record{Name: "lapsed", Extensible: true})
	mend := path.cut()
	for range 2 { // as when two members each start afresh
		before := running.Record().Epoch
		_, err := b.store(endpoints[0]).Txn(t.Context(), txn.If().Then(txn.DeleteAll(etcd.DefaultPrefix)))
		b.must(err)
		b.expectUnbroken([]directory.Lease{running}, func() {
			conformance.Eventually(t, "the holder has its name again", func() bool { return running.Record().Epoch != before })
		})
	}
	conformance.Eventually(t, "the other lease has lapsed", func() bool { return lapsed.Remaining() == 0 })
	mend()
	b.expectLost(plain, lapsed)
	for _, name := range []string{"plain", "lapsed"} {
		ctx, cancel := context.WithTimeout(t.Context(), lease/2)
		defer cancel()
		if _, err := dir.Claim(ctx, directory.Record{Name: name}); err == nil {
			t.Errorf("%s was granted in the quiet time", name)
		}
	}
}

// tap passes transactions on to a store, and keeps them.
type tap struct {
	pb.UnimplementedKVServer
	store pb.KVClient
	seen  chan *pb.TxnRequest
}

func (p *tap) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	p.seen <- request
	return p.store.Txn(ctx, request)
}

func TestALateTryOfAWaitingClaimTakesNothing(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	tapped := &tap{store: b.store(endpoints[0]), seen: make(chan *pb.TxnRequest, 1000)}
	held := b.claim(b.open(etcd.Config{Endpoints: endpoints}), "a")
	waiter := b.open(etcd.Config{Endpoints: b.serve(tapped)})
	for range 2 {
		for len(tapped.seen) > 0 {
			<-tapped.seen
		}
		if _, err := waiter.Claim(t.Context(), directory.Record{Name: "a"}); !errors.Is(err, directory.ErrHeld) {
			t.Fatalf("got %v", err)
		}
	}
	b.must(held.Release(t.Context()))
	for len(tapped.seen) > 0 {
		_, err := tapped.store.Txn(t.Context(), <-tapped.seen)
		b.must(err)
	}
	if record, err := waiter.Lookup(t.Context(), "a"); !errors.Is(err, directory.ErrNotFound) {
		t.Errorf("the name is taken: %+v, %v", record, err)
	}
}

// restarting is a store that applies the first claim, and restarts before it answers.
type restarting struct {
	pb.UnimplementedKVServer
	store     pb.KVClient
	restarted atomic.Bool
}

func (r *restarting) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	reply, err := r.store.Txn(ctx, request)
	if !strings.Contains(request.String(), "names/a") || r.restarted.Swap(true) {
		return reply, err
	}
	all, err := r.store.Txn(ctx, txn.If().Then(txn.GetAll(etcd.DefaultPrefix)))
	if err == nil {
		_, err = r.store.Txn(ctx, quiet.Begin(txn.All(all, 0), all.Header.Revision))
	}
	return nil, errors.Join(errors.New("the member has restarted"), err)
}

func TestAClaimThatARestartCutShortIsNotInItsOwnWay(t *testing.T) {
	t.Parallel()
	b, endpoints := ownEtcd(t)
	dir := b.open(etcd.Config{Endpoints: b.serve(&restarting{store: b.store(endpoints[0])})})
	_, err := dir.Claim(t.Context(), directory.Record{Name: "a"})
	b.must(err)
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
		"a:1 b:2":             {Endpoints: []string{" c:3 ", "a:1 b:2"}},
		`"\"a:1"`:             {Endpoints: []string{`"a:1`, `b:2"`}},
		"a lease of 1ms":      {Endpoints: []string{"a:1"}, Lease: time.Millisecond},
		"prefix has":          {Endpoints: []string{"a:1"}, Prefix: strings.Repeat("p", 200)},
	} {
		if _, err := etcd.Open(cfg); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error with %q", err, cause)
		}
	}
}
