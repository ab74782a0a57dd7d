// Package openai serves a gateway over the OpenAI HTTP API.
//
// A request passes through these files in turn: listener.go bounds connections, turns.go paces a crowd,
// access.go decides who may ask, intake.go refuses what there is no CPU to read, body.go reads within
// the key's share of memory (shares.go), request.go parses in turn (parsing.go), with declared.go for the model's own fields,
// and complete.go starts the generation, unless relay.go has passed a resume on. memory.go charges for what it keeps.
// Its tokens become pieces in reading.go, and JSON in reply.go
// and details.go, which stream.go sends with the help of writers.go,
// no faster than throttle.go finds that the network carries them. That last part runs for every token, so
// it does not allocate, use reflection or, unless the network is full, touch a timer.
package openai

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/http/keepalive"
	"fernhollow.example/baton/internal/http/mux"
	"fernhollow.example/baton/internal/http/requestid"
	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/internal/http/statuses"
	"fernhollow.example/baton/internal/sys/tuning"
	"fernhollow.example/baton/model"
)

const (
	requestIDHeader = "X-Request-Id"

	headerTimeout = 5 * time.Second
	idleTimeout   = keepalive.IdleTimeout
)

// Config describes a [Server]. Gateway and Tokenizer are required.
type Config struct {
	Gateway   *baton.Gateway
	Tokenizer model.Tokenizer
	// APIKeys are the bearer tokens that may use /v1. With none, the server serves only loopback.
	// [Server.SetKeys] gives keys names and weights, and changes them while the server runs.
	APIKeys []string
	Logger  *slog.Logger
	// Operator gets every path that is not /v1/*, /tokenize, a probe or /pulse. API keys do not apply to it,
	// so it must check its own callers.
	Operator http.Handler
	// OnResume, if set, is called as a request with a cursor begins. A crowd of them may follow.
	OnResume func()
	// Meter, if set, follows what each request is to be billed for.
	Meter Meter
}

// Server is the HTTP front of one gateway.
type Server struct {
	gateway   *baton.Gateway
	spec      model.Spec
	tokenizer model.Tokenizer
	operator  http.Handler
	onResume  func()
	meter     Meter
	started   time.Time
	logger    *slog.Logger
	// spelling returns a digest of the tokenizer's texts.
	spelling     func() string
	namesWarning sync.Once
	relayWarning sync.Once

	access          *access
	bodies          *bodies
	kept, logprobs  resource
	prefixes        prefixes
	connections     *connections
	connectionLimit func() int
	mayParse        func(*account) bool
	intake          *intake
	errors          *statuses.Counts
	arrivals        arrivals
	balancers       balancers
	targets         targets
	peers           peers
	tunnels         tunnels
	writers         *writers
	pause           pause
	pulses          *pulses
	http            *http.Server

	ending sync.Mutex // held while a period ends, since each listener ends its own
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) *Server {
	spec := config.Gateway.Spec()
	logger := cmp.Or(config.Logger, slog.Default())
	issued := func(cursor, client string) bool {
		return config.Gateway.Issued(cursor, client) || config.Gateway.IssuedByOlderRelease(cursor, client)
	}
	s := &Server{
		gateway:     config.Gateway,
		spec:        spec,
		tokenizer:   config.Tokenizer,
		operator:    config.Operator,
		onResume:    config.OnResume,
		meter:       config.Meter,
		started:     time.Now(),
		logger:      logger,
		spelling:    sync.OnceValue(func() string { return digestTexts(config.Tokenizer, spec.Vocabulary) }),
		access:      newAccess(config.APIKeys, issued),
		bodies:      newBodies(spec.MaxPositions),
		kept:        resource{newPool(keptBudget), newPool(keptBudget)},
		logprobs:    resource{newPool(logprobsBudget(tuning.Memory())), newPool(logprobsBudget(tuning.Memory()))},
		prefixes:    prefixes{seed: maphash.MakeSeed(), parts: map[partName]*part{}},
		connections: newConnections(logger),
		intake:      newIntake(),
		errors:      statuses.New(http.StatusBadRequest, http.StatusUnauthorized, http.StatusNotFound, http.StatusTooManyRequests, http.StatusServiceUnavailable),
		targets:     targets{all: map[baton.OtherGateway]*target{}},
		peers:       peers{gateway: config.Gateway},
		writers:     startWriters(config.Gateway.NoteDeliveryWait),
	}
	s.pulses = newPulses(config.Gateway, s.readPulse, &s.arrivals)
	s.pulses.lag = s.lag
	s.connectionLimit = func() int { return connectionLimit(connlimit.Descriptors(), len(s.gateway.Holders())) }
	s.mayParse = s.intake.take
	s.http = &http.Server{
		Handler:           http.HandlerFunc(s.serve),
		ConnContext:       withConnection,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	connlimit.Guard(s.http)
	noteIdleness(s.http)
	s.connections.replies.begin = config.Gateway.BeginReply
	return s
}

// Serve answers requests until Shutdown, and then returns nil. It closes the listener.
// Without API keys, it refuses a listener that other machines could reach.
func (s *Server) Serve(listener net.Listener) error {
	if s.access.keyless() && !local(listener.Addr()) {
		_ = listener.Close()
		return fmt.Errorf("refusing to serve HTTP on %s without API keys: give some, or listen on loopback", listener.Addr())
	}
	serving, stop := context.WithCancel(context.Background())
	defer stop()
	turns, err := startTurns(serving)
	if err == nil {
		err = watchCPUWait(serving, func(wait time.Duration) { s.endPeriod(wait, turns.endPeriod()) })
	}
	if err != nil {
		_ = listener.Close()
		return err
	}
	go s.followStages(serving)
	go s.watchReaders(serving)
	s.gateway.AcceptRelays(func() (net.Conn, error) { return s.tunnels.dial(listener.Addr()) })
	go func() { _ = s.http.Serve(s.connections.limit(s.connections.sharing.streams, turns)) }() // until Shutdown
	if err := s.http.Serve(s.connections.limit(listener, turns)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// endPeriod takes stock of the CPU and the network.
func (s *Server) endPeriod(cpuWait, lineWait time.Duration) {
	s.ending.Lock()
	defer s.ending.Unlock()
	s.intake.observe(max(cpuWait, s.intake.weigh(lineWait)))
	if lineWait > maxLineWait {
		cpuWait = max(cpuWait, lineWait)
	}
	ration := &s.writers.throttle.ration
	if ration.applies() {
		ration.queue.Store(int64(s.gateway.LinkWait()))
	}
	networkWait := s.writers.throttle.endPeriod()
	s.writers.otherWait.Store(int64(max(cpuWait, networkWait)))
	s.pause.endPeriod(networkWait > 0 || ration.applies(), func() time.Duration { return s.gateway.LinkWait() - cpuWait })
}

// followStages lowers the limit on connections as stages join, and raises it as they leave.
func (s *Server) followStages(ctx context.Context) {
	ticks := time.Tick(time.Second)
	for ctx.Err() == nil {
		s.connections.setLimit(s.connectionLimit())
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// Stats are a server's gauges and counters.
type Stats struct {
	Connections, ConnectionLimit int
	// BodyBytes is the memory of request bodies, beyond the first 16 KiB of each.
	BodyBytes int64
	// Keys are those that have been used, by name.
	Keys []KeyStats
	// Errors counts the API's requests that got an error's status.
	Errors map[int]uint64
}

// Stats returns the present figures.
func (s *Server) Stats() Stats {
	common, _ := s.bodies.memory.common.Usage()
	reserve, _ := s.bodies.memory.reserve.Usage()
	open, limit := s.connections.Count()
	return Stats{Connections: open, ConnectionLimit: limit, BodyBytes: common + reserve, Keys: s.access.keyStats(), Errors: s.errors.Read()}
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	conn := connectionOf(r.Context())
	conn.awaited.Store(false) // it may have come with the one before
	s.connections.replies.remove(conn)
	defer conn.endRequest()
	if id := requestID(r); id != "" {
		w.Header().Set(requestIDHeader, id)
	}
	err := s.route(w, r)
	if err == nil {
		return
	}
	answer := explain(err)
	if inAPI(r.URL.Path) && !isProxysOwn(r) && r.Context().Err() == nil {
		s.errors.Add(answer.status)
	}
	if answer.status == http.StatusTooManyRequests && r.Method == http.MethodPost {
		s.pause.await(conn.Unpin)
	}
	answer.write(w)
}

// requestID returns the client's own name for a request, or "" if it has none that is fit to repeat.
func requestID(r *http.Request) string {
	id := r.Header.Get(requestIDHeader)
	if !requestid.Valid(id) {
		return ""
	}
	return id
}

func inAPI(path string) bool { return strings.HasPrefix(path, "/v1/") || path == tokenizePath }

func (s *Server) route(w http.ResponseWriter, r *http.Request) error {
	path := r.URL.Path
	if path == "/pulse" {
		return s.pulse(w, r)
	}
	if !inAPI(path) {
		return s.serveOperator(w, r)
	}
	if err := s.access.checkAPIBrowser(r); err != nil {
		return err
	}
	account, err := s.access.identify(r)
	switch {
	case err != nil:
		s.reportUnknownKey(r)
		return err
	case path == "/v1/completions":
		return s.complete(w, r, account, false)
	case path == "/v1/chat/completions":
		return s.complete(w, r, account, true)
	case path == responses.Path:
		return inResponseTerms(s.complete(w, r, account, true))
	case account.revoked:
		return errUnknownKey
	case path == mux.Path:
		return s.connections.sharing.serve(w, r, account)
	case path == "/v1/models" || strings.HasPrefix(path, "/v1/models/"):
		return s.models(w, r)
	case path == tokenizePath || path == inputTokensPath:
		return s.count(w, r, account)
	}
	return unknownPath(path)
}

// reportUnknownKey logs a resume that was turned away for its key, because that may end an accepted stream.
func (s *Server) reportUnknownKey(r *http.Request) {
	if r.Header.Get(cursorHeader) != "" {
		s.logger.Warn("refused a resume whose API key is not listed, and whose cursor does not prove that it was accepted",
			"request_id", requestID(r), "from", r.RemoteAddr)
	}
}

func (s *Server) pulse(w http.ResponseWriter, r *http.Request) error {
	conn := connectionOf(r.Context())
	defer s.connections.pulses.remove(conn)
	offerSharing(w, r, s.gateway.URL())
	return s.pulses.serve(w, r, func() { s.connections.pulses.add(conn) })
}

// serveOperator never refuses for load. Past the probes' part of the limit, it only risks eviction.
func (s *Server) serveOperator(w http.ResponseWriter, r *http.Request) error {
	if s.connections.probes.take(s.access.anonymous, 1) {
		defer s.connections.probes.give(s.access.anonymous, 1)
		connectionOf(r.Context()).Pin()
	}
	if check := s.probe(r.URL.Path); check != nil {
		return answerProbe(w, r, check)
	}
	if err := s.access.checkBrowser(r); err != nil {
		return err
	}
	if s.operator == nil {
		return unknownPath(r.URL.Path)
	}
	s.operator.ServeHTTP(w, r)
	return nil
}

func (s *Server) models(w http.ResponseWriter, r *http.Request) error {
	if err := requireMethod(w, r, http.MethodGet); err != nil {
		return err
	}
	card := fmt.Appendf(nil, `{"id":%s,"object":"model","created":%d,"owned_by":"baton","max_model_len":%d}`,
		quote(s.spec.Name), s.started.Unix(), s.spec.MaxPositions)
	switch name, _ := strings.CutPrefix(strings.TrimPrefix(r.URL.Path, "/v1/models"), "/"); name {
	case "":
		writeJSON(w, http.StatusOK, fmt.Appendf(nil, `{"object":"list","data":[%s]}`, card))
	case s.spec.Name:
		writeJSON(w, http.StatusOK, card)
	default:
		return unknownModel(name, s.spec.Name)
	}
	return nil
}

func requireMethod(w http.ResponseWriter, r *http.Request, method string) error {
	if r.Method == method || r.Method == http.MethodHead && method == http.MethodGet {
		return nil
	}
	w.Header().Set("Allow", method)
	return newError(http.StatusMethodNotAllowed, "method_not_allowed", "use %s, not %.20s", method, r.Method)
}
