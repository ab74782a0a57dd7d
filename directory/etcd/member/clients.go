package member

import (
	"cmp"
	"context"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// reaperConfig is for the member's own client.
func (m *Member) reaperConfig() etcd.Config {
	secure := m.cfg.TLS.Clone()
	if secure != nil {
		secure.NextProtos = []string{dial.Urgent}
		host, _, _ := net.SplitHostPort(m.clientAddress())
		secure.ServerName = cmp.Or(secure.ServerName, host)
	}
	return etcd.Config{Endpoints: []string{m.localAddress()}, TLS: secure, Logger: m.log}
}

// serve opens a server to clients and starts its reaper.
func (m *Member) serve(s *server) error {
	dir, err := etcd.Open(m.reaperConfig())
	if err != nil {
		return err
	}
	s.serving.Store(true)
	rpc := v3rpc.Server(s.etcd, nil, m.interceptor(s),
		grpc.WaitForHandlers(true), // none may touch the store after it has closed
		grpc.ConnectionTimeout(dial.Patience),
		grpc.StaticStreamWindowSize(dial.Window), grpc.StaticConnWindowSize(dial.Window),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second}))
	s.workers.Go(m.sendClientsTo(s.running, rpc))
	s.workers.Go(func() { s.whileLeading(func(term context.Context) { m.yieldIfFar(term, s) }) })
	s.workers.Go(func() {
		s.whileLeading(dir.RunReaper)
		_ = dir.Close() // it holds no names
	})
	return nil
}

// whileLeading runs a job whenever this member leads, until the clients are dismissed. Raft already
// replaces a leader that fails, so the others need not watch its reaper.
func (s *server) whileLeading(job func(context.Context)) {
	for s.running.Err() == nil {
		term, cancel := s.untilLeaderChanges(s.running)
		if s.etcd.Leader() == s.etcd.MemberID() {
			job(term)
		}
		<-term.Done()
		cancel()
	}
}

func (s *server) untilLeaderChanges(ctx context.Context) (context.Context, context.CancelFunc) {
	changed := s.etcd.LeaderChangedNotify()
	term, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-changed:
			cancel()
		case <-term.Done():
		}
	}()
	return term, cancel
}

// refuseClients answers each call with the reason why the member does not serve.
func (m *Member) refuseClients() {
	refuse := func(any, grpc.ServerStream) error {
		return status.Errorf(codes.Unavailable, "it is not serving: %v", m.condition.problem())
	}
	run := m.sendClientsTo(context.Background(), grpc.NewServer(grpc.UnknownServiceHandler(refuse), grpc.ConnectionTimeout(dial.Patience)))
	go run()
}

// sendClientsTo dismisses the clients of the last gRPC server, and gives new ones to this one.
// The function that it returns serves them until ctx ends or they are dismissed in their turn.
func (m *Member) sendClientsTo(ctx context.Context, rpc *grpc.Server) (run func()) {
	front := &handOff{Listener: m.clients, conns: make(chan net.Conn)}
	front.open, front.dismiss = context.WithCancel(ctx)
	if last := m.front.Swap(front); last != nil {
		last.dismiss()
	}
	return func() {
		_ = rpc.Serve(front) // it returns when the clients are dismissed
		rpc.Stop()
	}
}

// interceptor takes transactions through the gate, alone or in batches, and offers the relay with each reply. It also
// keeps calls from a server that has been removed from the directory, since etcd would panic.
func (m *Member) interceptor(s *server) grpc.UnaryServerInterceptor {
	claims := &batcher{admit: func() (func(), error) { return m.gate.beforeClaims(s) }}
	checks := &batcher{}
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if err := grpc.SetHeader(ctx, relay.Offer()); err != nil {
			return nil, err
		}
		if _, isStatus := request.(*pb.StatusRequest); isStatus {
			_ = grpc.SetHeader(ctx, relay.Started(m.started)) // it has just worked
		}
		transaction, isTxn := request.(*pb.TxnRequest)
		if !isTxn {
			return s.handle(ctx, request, next)
		}
		apply := func(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
			reply, err := s.handle(ctx, request, next)
			response, _ := reply.(*pb.TxnResponse)
			return response, err
		}
		switch batched, isCheck := relay.MayBatch(ctx), relay.IsCheck(ctx); {
		case batched && isCheck:
			return checks.do(ctx, transaction, apply)
		case batched:
			return claims.do(ctx, transaction, apply)
		case isCheck:
		case txn.IsGlance(transaction) && !relay.IsObserver(ctx):
			if err := m.gate.beforeGlance(ctx); err != nil {
				return nil, status.FromContextError(err).Err()
			}
		default:
			done, err := m.gate.beforeCall(ctx, s)
			if err != nil {
				return nil, status.FromContextError(err).Err()
			}
			defer done()
		}
		return apply(ctx, transaction)
	}
}

// handle passes a call on to etcd, once the gate has let it through.
func (s *server) handle(ctx context.Context, request any, next grpc.UnaryHandler) (any, error) {
	if _, isTxn := request.(*pb.TxnRequest); isTxn && !relay.IsCheck(ctx) {
		if s.awaitLeader(ctx); !s.settleRevival(ctx) {
			return nil, rpctypes.ErrGRPCNoLeader
		}
	}
	if !s.etcd.IsMemberExist(s.etcd.MemberID()) {
		return nil, status.Error(codes.Unavailable, "it has left the directory")
	}
	reply, err := next(ctx, request)
	if err == nil && relay.IsCheck(ctx) && s.missesRevival() {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return reply, err
}

// commit applies a batch of the relay, which keeps its connections while etcd comes and goes.
func (m *Member) commit(ctx context.Context, request *pb.TxnRequest) (_ *pb.TxnResponse, revival uint64, err error) {
	server := m.server.Load()
	if server == nil || !server.serving.Load() {
		return nil, 0, errNotRunning
	}
	defer m.gate.brake.timeCommit()()
	response, err := server.commit(ctx, request)
	if err == nil && !server.settleRevival(ctx) { // a holder that asks next must find the doubt
		err = errNotRunning
	}
	return response, server.settled.Load(), err
}

// commit applies a transaction. A proposal sent to a leader that has failed is lost without a
// word, so it is sent again the moment that there is a new one.
func (s *server) commit(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	for {
		term, cancel := s.untilLeaderChanges(ctx)
		response, err := s.etcd.Txn(term, request)
		again := err != nil && term.Err() != nil && ctx.Err() == nil
		cancel()
		if !again {
			return response, err
		}
	}
}

// acceptClients runs until the client port is closed.
func (m *Member) acceptClients(ctx context.Context) {
	for {
		conn, err := m.clients.next()
		if err != nil {
			return
		}
		go func() {
			if !m.take(ctx, conn) {
				_ = conn.Close() // the client tries the next member
			}
		}()
	}
}

// take gives a connection to the relay or to gRPC, by its first byte, and reports whether it did.
func (m *Member) take(ctx context.Context, conn *peeked) bool {
	if conn.SetDeadline(time.Now().Add(dial.Patience)) != nil {
		return false
	}
	if conn.unread[0] == relay.Greeting[0] {
		m.relay.Serve(ctx, conn)
		return true
	}
	front := m.front.Load()
	select {
	case front.conns <- conn:
		return true
	case <-front.open.Done():
		return false
	}
}

// rawListener gives connections that do not wake the runtime's monitor thread. See [dial.Raw].
type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return dial.Raw(conn), nil
}

// handOff is the listener that one gRPC server sees. The real one outlives it.
type handOff struct {
	net.Listener
	conns   chan net.Conn
	open    context.Context
	dismiss context.CancelFunc
}

func (h *handOff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.open.Done():
		return nil, net.ErrClosed
	}
}

func (h *handOff) Close() error { return nil }
