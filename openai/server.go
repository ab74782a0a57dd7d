// Package openai serves a gateway over the OpenAI HTTP API.
//
// A request passes through these files in turn: listener.go bounds connections, access.go decides
// who may ask, body.go reads within a budget, request.go parses, and complete.go starts the
// generation. Its tokens become text in text.go and JSON in reply.go, which stream.go sends
// with the help of writers.go. That last part runs for every token, so it does not allocate,
// use reflection or touch a timer.
package openai

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

const (
	maxHeaderBytes = 16 << 10
	headerTimeout  = 5 * time.Second
	idleTimeout    = 2 * time.Minute // longer than the usual load balancer's, so that it closes first
)

// Config describes a [Server]. Gateway and Tokenizer are required.
type Config struct {
	Gateway   *baton.Gateway
	Tokenizer model.Tokenizer
	// APIKeys are the bearer tokens that may use /v1. With none, the server serves only loopback.
	APIKeys []string
	Logger  *slog.Logger
	// Operator gets every path that is not /v1/*, /health or /ready. API keys do not apply to it,
	// so it must check its own callers.
	Operator http.Handler
}

// Server is the HTTP front of one gateway.
type Server struct {
	gateway   *baton.Gateway
	spec      model.Spec
	tokenizer model.Tokenizer
	operator  http.Handler
	started   time.Time

	access      *access
	bodies      *bodies
	connections *connections
	writers     *writers
	pulses      *pulses
	http        *http.Server
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) *Server {
	spec := config.Gateway.Spec()
	logger := cmp.Or(config.Logger, slog.Default())
	s := &Server{
		gateway:     config.Gateway,
		spec:        spec,
		tokenizer:   config.Tokenizer,
		operator:    config.Operator,
		started:     time.Now(),
		access:      newAccess(config.APIKeys),
		bodies:      newBodies(spec.MaxPositions),
		connections: newConnections(logger),
		writers:     startWriters(),
		pulses:      newPulses(config.Gateway.Pulse),
	}
	s.http = &http.Server{
		Handler:           http.HandlerFunc(s.serve),
		ConnContext:       withConnection,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	return s
}

// Serve answers requests until Shutdown, and then returns nil. It closes the listener.
// Without API keys, it refuses a listener that other machines could reach.
func (s *Server) Serve(listener net.Listener) error {
	if s.access.keyless() && !local(listener.Addr()) {
		_ = listener.Close()
		return fmt.Errorf("refusing to serve HTTP on %s without API keys: give some, or listen on loopback", listener.Addr())
	}
	if err := s.http.Serve(s.connections.limit(listener)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops listening and waits for the replies in progress. When ctx ends, it cuts them.
// Drain the gateway first, so that clients get a refusal while streams finish.
func (s *Server) Shutdown(ctx context.Context) error {
	s.connections.hurry()
	s.pulses.stop()
	defer s.writers.stop()
	err := s.http.Shutdown(ctx)
	if err != nil {
		_ = s.http.Close()
	}
	return err
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		// Unless the body gets read, close. Otherwise net/http waits for it before it answers.
		w.Header().Set("Connection", "close")
	}
	if err := s.route(w, r); err != nil {
		explain(err).write(w)
	}
}

func (s *Server) route(w http.ResponseWriter, r *http.Request) error {
	path := r.URL.Path
	if path == "/health" || path == "/ready" {
		return s.probe(w, r)
	}
	if path == "/pulse" {
		return s.pulses.serve(w, r)
	}
	if err := s.access.checkBrowser(r); err != nil {
		return err
	}
	if !strings.HasPrefix(path, "/v1/") {
		if s.operator == nil {
			return unknownPath(path)
		}
		s.operator.ServeHTTP(w, r)
		return nil
	}
	client, err := s.access.identify(r)
	switch {
	case err != nil:
		return err
	case path == "/v1/completions":
		return s.complete(w, r, client, false)
	case path == "/v1/chat/completions":
		return s.complete(w, r, client, true)
	case path == "/v1/models" || strings.HasPrefix(path, "/v1/models/"):
		return s.models(w, r)
	}
	return unknownPath(path)
}

func (s *Server) probe(w http.ResponseWriter, r *http.Request) error {
	if err := requireMethod(w, r, http.MethodGet); err != nil {
		return err
	}
	if r.URL.Path == "/ready" {
		if err := s.gateway.Ready(); err != nil {
			return err
		}
	}
	writeJSON(w, http.StatusOK, []byte(`{"status":"ok"}`))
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
