package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/internal/sys/hosts"
)

const (
	// idleTimeout closes the gRPC connections of a process that only renews through relays.
	idleTimeout = 5 * time.Second
	// lookUpInterval is the time between two look-ups of a member that is not dialled.
	lookUpInterval = time.Minute
	// maxReplyBytes is room for some 50,000 records of the largest size.
	maxReplyBytes = 256 << 20
)

var errClosed = errors.New("the directory's client is closed")

// pool is the connections to all members. etcd's own client is of no use here, since it stays
// with a member that is frozen.
type pool struct {
	members   []*endpoint
	preferred atomic.Pointer[endpoint] // the last to answer first
	embedded  atomic.Bool              // the members are ours, and so have relays
	closed    atomic.Bool
	latency   atomic.Int64 // of the last transaction that was answered

	log        *slog.Logger
	complaints rate.Sometimes
}

// endpoint is one member.
type endpoint struct {
	index   int
	address string
	target  atomic.Pointer[string] // what is dialed: the address, or else see Directory.Follow
	tls     security
	conn    *grpc.ClientConn
}

func newPool(addresses []string, config security, log *slog.Logger) (*pool, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the directory needs the address of at least one member")
	}
	p := &pool{log: log, complaints: rate.Sometimes{Interval: complainEvery}}
	for i, address := range addresses {
		member, err := newEndpoint(i, strings.TrimSpace(address), config)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("directory address %q: %w", address, err), p.close())
		}
		p.members = append(p.members, member)
	}
	p.preferred.Store(p.members[rand.N(len(p.members))])
	return p, nil
}

func newEndpoint(index int, address string, config security) (*endpoint, error) {
	if strings.HasPrefix(address, "https://") && config() == nil {
		config = plainTLS
	}
	address = hostPort(address)
	if err := checkAddress(address); err != nil {
		return nil, err
	}
	creds := insecure.NewCredentials()
	if config() != nil {
		creds = freshTLS{config.credentials(), config}
	}
	member := &endpoint{index: index, address: address, tls: config}
	member.target.Store(&address)
	var err error
	member.conn, err = grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(creds),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := dial.Member(ctx, member.dialed())
			return readToTheEnd{conn}, err // gRPC would overwrite the timeouts of a bare socket
		}),
		grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(dial.Window), grpc.WithStaticConnWindowSize(dial.Window),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: dial.Patience}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: patience / 4, Multiplier: 2, Jitter: 0.5, MaxDelay: patience},
			MinConnectTimeout: dial.Patience,
		}))
	return member, err
}

func (e *endpoint) dialed() string { return *e.target.Load() }

func checkAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if _, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || strings.ContainsAny(address, " \t;,\"'") {
		return errors.New("it is not of the form host:port")
	}
	return nil
}

// readToTheEnd leaves it to the reader to report that a member has hung up. TLS 1.3 refuses a
// certificate after the client has begun to write, and a broken pipe would hide that cause.
type readToTheEnd struct{ net.Conn }

func (c readToTheEnd) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return len(data), nil
	}
	return n, err
}

func hostPort(url string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(url, "http://"), "https://"), "/")
}

// followNames keeps the addresses of all members known, since one may first be needed when no name server answers.
func (p *pool) followNames(ctx context.Context) {
	for open := true; open; open = sleep(ctx, jitter(lookUpInterval)) {
		for _, member := range p.members {
			hosts.Learn(member.address)
		}
	}
}

func (p *pool) close() error {
	if p.closed.Swap(true) {
		return nil
	}
	var err error
	for _, member := range p.members {
		err = errors.Join(err, member.conn.Close())
	}
	return err
}

// txn runs a transaction, retrying until ctx ends. It may be applied more than once, even after
// the call has returned, so its guards must make that harmless.
func (p *pool) txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return ask(ctx, p, p.paceOf(ctx), func(ctx context.Context, member *endpoint) (*pb.TxnResponse, error) {
		return p.txnAt(ctx, member, request)
	})
}

func (p *pool) txnInBatch(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return p.txn(relay.InBatch(ctx), request)
}

// connect reports whether the preferred member has a connection for calls within some time. The dial goes on after that.
func (p *pool) connect(ctx context.Context, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	conn := p.preferred.Load().conn
	conn.Connect()
	for state := conn.GetState(); state != connectivity.Ready; state = conn.GetState() {
		if !conn.WaitForStateChange(ctx, state) {
			return false
		}
	}
	return true
}

func (p *pool) txnAt(ctx context.Context, member *endpoint, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	var header metadata.MD
	sent := time.Now()
	response, err := pb.NewKVClient(member.conn).Txn(ctx, request, grpc.Header(&header))
	if err == nil {
		p.latency.Store(int64(time.Since(sent)))
		p.embedded.Store(relay.Offered(header))
	}
	return response, err
}
