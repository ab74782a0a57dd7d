package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"fernhollow.example/baton/directory/etcd/internal/relay"
)

const (
	// patience is how long a member has to answer before the next is asked as well.
	patience = 200 * time.Millisecond
	// tryTimeout ends a try for good, which bounds the tries that one call has open.
	tryTimeout = 3 * time.Second
	// idleTimeout closes the gRPC connections of a process that only renews through relays.
	idleTimeout = 5 * time.Second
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
}

// endpoint is one member.
type endpoint struct {
	index   int
	address string
	tls     *tls.Config
	conn    *grpc.ClientConn
}

func newPool(addresses []string, config *tls.Config) (*pool, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the directory needs the address of at least one member")
	}
	p := &pool{}
	for i, address := range addresses {
		member, err := newEndpoint(i, address, config)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("directory address %q: %w", address, err), p.close())
		}
		p.members = append(p.members, member)
	}
	p.preferred.Store(p.members[rand.N(len(p.members))])
	return p, nil
}

func newEndpoint(index int, address string, config *tls.Config) (*endpoint, error) {
	if strings.HasPrefix(address, "https://") && config == nil {
		config = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	address = hostPort(address)
	_, port, err := net.SplitHostPort(address)
	if _, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil {
		return nil, errors.New("it is not of the form host:port")
	}
	creds := insecure.NewCredentials()
	if config != nil {
		creds = credentials.NewTLS(config)
	}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(creds),
		grpc.WithNoProxy(),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: tryTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: patience / 4, Multiplier: 2, Jitter: 0.5, MaxDelay: patience},
			MinConnectTimeout: tryTimeout,
		}))
	return &endpoint{index: index, address: address, tls: config, conn: conn}, err
}

func hostPort(url string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(url, "http://"), "https://"), "/")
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
	return ask(ctx, p, pace{patience, patience}, func(ctx context.Context, member *endpoint) (*pb.TxnResponse, error) {
		return p.txnAt(ctx, member, request)
	})
}

func (p *pool) txnAt(ctx context.Context, member *endpoint, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	var header metadata.MD
	response, err := pb.NewKVClient(member.conn).Txn(ctx, request, grpc.Header(&header))
	if err == nil {
		p.embedded.Store(relay.Offered(header))
	}
	return response, err
}

// pace says how long to wait for an answer before asking one more member: the first time, and later.
type pace struct{ first, later time.Duration }

// ask returns the first answer that any member gives. It turns to the next member when one fails
// or is slow, and still listens to the slow one: if the whole directory is slow, giving up on each
// try would mean that none ever succeeds.
func ask[T any](ctx context.Context, p *pool, pace pace, try func(context.Context, *endpoint) (T, error)) (T, error) {
	type outcome struct {
		member *endpoint
		answer T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	next, failures := p.preferred.Load().index, 0
	timer := time.NewTimer(jitter(pace.first))
	defer timer.Stop()
	open := 0
	launch := func() {
		member := p.members[next%len(p.members)]
		next++
		open++
		go func() {
			tryCtx, cancel := context.WithTimeout(ctx, tryTimeout)
			defer cancel()
			answer, err := try(tryCtx, member)
			select {
			case outcomes <- outcome{member, answer, err}:
			case <-ctx.Done():
			}
		}()
	}

	var none T
	cause := "no answer"
	for launch(); ; {
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return none, ctx.Err()
			}
			return none, fmt.Errorf("%w (%s): %w", ErrNoQuorum, cause, ctx.Err())
		case <-timer.C:
			failures = 0
			timer.Reset(jitter(pace.later))
			launch()
		case got := <-outcomes:
			switch {
			case got.err == nil:
				p.preferred.Store(got.member)
				return got.answer, nil
			case p.closed.Load():
				return none, errClosed
			case isRefusal(got.err):
				return none, fmt.Errorf("the directory at %s refused: %w", got.member.address, got.err)
			}
			cause = got.member.address + ": " + status.Convert(got.err).Message()
			open--
			if failures++; failures < len(p.members) {
				launch()
			} else if open == 0 {
				timer.Reset(jitter(patience)) // nothing is left to wait for
			}
		}
	}
}

// isRefusal reports whether another try would get the same error.
func isRefusal(err error) bool {
	code := status.Code(err)
	return code == codes.InvalidArgument || code == codes.PermissionDenied || code == codes.Unauthenticated
}

// jitter keeps processes that started together from retrying together.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2) }
