// Package proxy serves the OpenAI API in front of a cluster's gateways, and hides the loss of one
// from clients that know nothing of resuming.
//
// Each completion becomes a resumable stream from some gateway (request.go), and is turned back
// into the bytes that the client asked for: a stream (stream.go) or one object (whole.go). Its model
// (models.go) and its conversation (conversation.go) decide which gateway that is.
package proxy

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/base/shares"
	"fernhollow.example/baton/internal/http/choices"
	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/http/keepalive"
	"fernhollow.example/baton/internal/http/requestid"
	"fernhollow.example/baton/internal/http/resume"
	"fernhollow.example/baton/internal/http/statuses"
)

const (
	maxRequests    = 20_000
	ownDescriptors = 128
	headerTimeout  = 5 * time.Second
	idleTimeout    = keepalive.IdleTimeout
	// probeTimeout is how long /ready asks the gateways, when no pulse says that one is ready.
	probeTimeout = 500 * time.Millisecond
	// lastWords is how long clients get to read that a drain has cut them off.
	lastWords = time.Second
	// keepsDetails, in Via, tells gateways that whole replies keep their tool calls, reasoning and log-probabilities.
	keepsDetails = " (details)"
)

// Config describes a [Server]. Only URLs is required.
type Config struct {
	// URLs are gateways, or load balancers in front of some. Each address of a name is a gateway.
	URLs []string
	// Patience is how long an accepted request waits while no gateway can serve it. The default is 30 s.
	Patience time.Duration
	// Shares gives some versions of models, as system_fingerprint names them, their part of the
	// conversations, from 0 to 1. A model's other versions take the rest.
	Shares map[string]float64
	Logger *slog.Logger
}

// Server is a proxy.
type Server struct {
	gateways *resume.Pool
	via      string // names this proxy in the requests that it sends
	access   access
	keys     keyCheck
	http     *http.Server
	prompts  prompts
	errors   *statuses.Counts
	shares   map[string]float64
	logger   *slog.Logger

	connections *connlimit.Limiter
	plainGap    time.Duration
	limit       int64
	places      *shares.Pool[keyDigest]
	bodies      *shares.Pool[keyDigest]
	forecasts   *shares.Pool[keyDigest]
	parsing     *parsing
	draining    atomic.Bool
	cutOff      context.CancelCauseFunc
	stopped     <-chan struct{} // closed by cutOff
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) (*Server, error) {
	config.Shares = maps.Clone(config.Shares)
	logger := cmp.Or(config.Logger, slog.Default())
	gateways, err := resume.NewPool(resume.Config{
		URLs: config.URLs, ShareConnections: true, Patience: config.Patience, Shares: config.Shares, Logger: logger,
	})
	if err != nil {
		return nil, err
	}
	requests, connections := limitsFor(connlimit.Descriptors())
	s := &Server{gateways: gateways, via: "1.1 baton-" + rand.Text() + keepsDetails, limit: int64(requests)}
	s.access.gateways, s.keys.gateways, s.connections = gateways, gateways, connlimit.New(connections, logger)
	s.shares, s.logger = config.Shares, logger
	s.parsing, s.plainGap = newParsing(), keepalive.PlainGap
	s.places, s.bodies = shares.New[keyDigest](s.limit), shares.New[keyDigest](bodyBudget)
	s.forecasts = shares.New[keyDigest](forecastBudget)
	s.errors = statuses.New(http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable)
	ctx, cutOff := context.WithCancelCause(context.Background())
	s.cutOff, s.stopped = cutOff, ctx.Done()
	s.http = &http.Server{
		Handler:           http.HandlerFunc(s.serve),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		WriteTimeout:      bodyTimeout + stallLimit,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	connlimit.Guard(s.http)
	return s, nil
}

// limitsFor gives each request a descriptor for its client, and one for its gateway, which may not share connections.
// Some are kept for pulses and files, and some for clients that are idle or about to be refused.
func limitsFor(descriptors int) (requests, connections int) {
	left := descriptors - min(ownDescriptors+descriptors/32, descriptors/4)
	requests = min(maxRequests, left*15/32)
	return requests, min(2*maxRequests, left-requests)
}

// Serve answers requests until Shutdown, and then returns nil. It closes the listener.
func (s *Server) Serve(listener net.Listener) error {
	defer s.gateways.Close()
	defer s.gateways.Hold()()
	defer s.watchShares()()
	err := s.http.Serve(s.connections.Listen(listener))
	if errors.Is(err, http.ErrServerClosed) {
		<-s.stopped
		return nil
	}
	return err
}

// Ready returns nil until the server drains, whatever the state of its gateways.
func (s *Server) Ready() error {
	if s.draining.Load() {
		return errDraining
	}
	return nil
}

// Shutdown frees the port at once, for a successor, and waits for the running requests. When ctx ends,
// it fails those that are left and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.draining.Store(true)
	for _, conn := range s.connections.Conns() {
		if !conn.Asked() { // net/http would wait 5 s for a connection that a client opened in reserve
			_ = conn.SetReadDeadline(time.Now().Add(lastWords))
		}
	}
	err := s.http.Shutdown(ctx)
	s.cutOff(errStopped)
	ending, cancel := context.WithTimeout(context.Background(), lastWords)
	defer cancel()
	if s.http.Shutdown(ending) != nil {
		_ = s.http.Close() // some client is not reading
	}
	return err
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	if id := r.Header.Get("X-Request-Id"); requestid.Valid(id) {
		w.Header().Set("X-Request-Id", id) // on the proxy's own errors too
	}
	if err := s.route(w, r); err != nil {
		reply := s.speakForAll(explain(r.Context(), err))
		if inAPI(r.URL.Path) && r.Context().Err() == nil {
			s.errors.Add(reply.Status)
		}
		writeReply(w, reply)
	}
}

func inAPI(path string) bool { return strings.HasPrefix(path, "/v1/") || path == "/tokenize" }

func (s *Server) route(w http.ResponseWriter, r *http.Request) error {
	switch p := r.URL.Path; {
	case slices.ContainsFunc(r.Header["Via"], func(via string) bool { return strings.Contains(via, s.via) }):
		return newError(http.StatusLoopDetected, "proxy_loop", "one of the proxy's gateway URLs leads back to the proxy")
	case p == "/health" || p == "/livez" || p == "/ready" || p == "/readyz":
		return s.probe(w, r)
	case !inAPI(p) || path.Clean(p) != strings.TrimSuffix(p, "/"): // a gateway may clean it differently
		return newError(http.StatusNotFound, "unknown_url",
			"%.100q is not served; use /v1/completions, /v1/chat/completions, /v1/responses or /v1/models", p)
	case s.draining.Load():
		return errDraining
	}
	body, err := beginBody(w, r)
	if err != nil {
		return err
	}
	leave, err := s.admit(r)
	if err != nil {
		return err
	}
	defer leave()
	if err := s.access.check(r, s.via); err != nil {
		return err
	}
	if body.large {
		if err := s.keys.check(r.Context(), s.onwardHeader(r)); err != nil {
			return err
		}
	}
	memory := s.bodies.Open(holderOf(r.Header), smallBody)
	defer memory.Close()
	all, err := body.finish(&memory)
	if err != nil {
		return err
	}
	return s.relay(w, r, all, &memory)
}

// admit gives a request its place, within its API key's share.
func (s *Server) admit(r *http.Request) (leave func(), err error) {
	holder := holderOf(r.Header)
	if used, all := s.places.Usage(); all-used > 1+all/64 && s.places.Held(holder.Key) == used { // little is kept for a key that may never come
		holder.Alone = true
	}
	if !s.places.Take(holder, 1) {
		return nil, newError(http.StatusTooManyRequests, "overloaded", "overloaded: the proxy has no more of its %d requests for this API key", s.limit)
	}
	if conn := connlimit.Of(r); conn != nil {
		conn.Pin()
	}
	return func() { s.places.Give(holder.Key, 1) }, nil
}

// probe answers /ready for the cluster, and the others for the proxy alone. An orchestrator that
// watches /readyz must not take the application out of service because the cluster is full.
func (s *Server) probe(w http.ResponseWriter, r *http.Request) error {
	switch p := r.URL.Path; {
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		w.Header().Set("Allow", http.MethodGet)
		return newError(http.StatusMethodNotAllowed, "method_not_allowed", "use GET, not %.20s", r.Method)
	case s.draining.Load() && strings.HasPrefix(p, "/ready"):
		return errDraining
	case p == "/ready" && !s.gateways.Ready():
		ctx, cancel := context.WithTimeout(r.Context(), probeTimeout)
		defer cancel()
		question := resume.Request{Method: http.MethodGet, Path: p, Header: http.Header{"Via": s.passedBy(r)}}
		if _, err := s.gateways.Ask(ctx, question); err != nil {
			return err
		}
	}
	writeReply(w, newReply(http.StatusOK, []byte(`{"status":"ok"}`)))
	return nil
}

// relay answers a request under /v1. It returns an error only if it has sent nothing.
func (s *Server) relay(w http.ResponseWriter, r *http.Request, body []byte, memory *tab) error {
	request := resume.Request{Method: r.Method, Path: r.URL.EscapedPath(), Header: s.onwardHeader(r), Body: body}
	if r.Method == http.MethodGet && strings.TrimSuffix(r.URL.Path, "/") == modelsPath {
		return s.listModels(r.Context(), w, request)
	}
	c, err := s.parse(r, &request)
	if err != nil {
		return err
	}
	if c == nil {
		// It starts no generation. If it is a bad request, the gateway knows best what to say.
		return s.pass(r.Context(), w, request)
	}
	if c.stream && !r.ProtoAtLeast(1, 1) {
		w.Header().Set("Upgrade", "HTTP/1.1")
		return errOldHTTP
	}
	request.Body = nil // the completion has its own
	if c.choices != nil {
		return s.serveChoices(w, r, c.choices, memory)
	}
	if c.likelyLogprobs > smallBody {
		if err := s.keys.check(r.Context(), s.onwardHeader(r)); err != nil {
			return err
		}
	}
	forecast := s.forecasts.Open(holderOf(r.Header), smallBody)
	defer forecast.Close()
	if err := c.reserve(memory, &forecast); err != nil {
		return err
	}
	c.CallerResumes = c.resumable
	events, err := s.gateways.Open(r.Context(), c.Generation)
	if err != nil {
		return c.inClientsTerms(err)
	}
	defer events.Close()
	if r.Header.Get(resume.SiblingsHeader) != "" {
		choices.Admit(w, events.Header().Get(resume.PassHeader), c.stream)
	}
	if c.stream {
		sendStream(w, r, c, events, s.plainGap)
		return nil
	}
	return sendWhole(w, c, events)
}

// parse returns the completion that a request asks for. If there is none, it sets the request's route.
func (s *Server) parse(r *http.Request, request *resume.Request) (*completion, error) {
	if len(request.Body) > smallBody {
		done, err := s.parsing.await(r.Context(), holderOf(r.Header).Key)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	c, ok := parseCompletion(*request, &s.prompts)
	if !ok {
		request.Route = s.routeOf(r.URL.Path, request.Header, request.Body)
	}
	return c, nil
}

// onwardHeader returns the headers that gateways get for a request.
func (s *Server) onwardHeader(r *http.Request) http.Header {
	header := endToEnd(r.Header)
	header["Via"] = s.passedBy(r)
	if s.access.checkLocal(r) != nil {
		markStranger(header)
	}
	return header
}

func (s *Server) passedBy(r *http.Request) []string {
	return append(slices.Clip(r.Header["Via"]), s.via)
}
