package openai

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/http/mux"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	network "fernhollow.example/baton/transport/memory"
)

// cluster is stages and gateways in this process. Only HTTP uses sockets.
type cluster struct {
	t         *testing.T
	node      baton.Node
	model     model.Model
	tokenizer model.Tokenizer
	// maxGenerations and url are for the gateways that start next.
	maxGenerations int
	url            string
	// pace is what a position takes. It keeps calls short, since stages size them by time.
	pace time.Duration

	mu     sync.Mutex
	stages []*baton.Stage
	traps  []trap
}

// trap springs once, in the first holder of a stage that is about to compute a position.
type trap struct {
	stage, position int
	spring          func(*baton.Stage)
}

// unchecked gets no made-up input, which could spring a trap that is meant for a request.
type unchecked struct{ *fake.Model }

func (m unchecked) Spec() model.Spec {
	spec := m.Model.Spec()
	spec.RealInputOnly = true
	return spec
}

func newCluster(t *testing.T) *cluster {
	m := unchecked{newFake(t)}
	node := baton.Node{Directory: memory.New(0), Transport: network.New(), Logger: slog.New(slog.DiscardHandler)}
	return &cluster{t: t, node: node, model: m, tokenizer: m}
}

// start adds replicas.
func (c *cluster) start(replicas int) *cluster {
	c.t.Helper()
	for i := range replicas * c.model.Spec().Stages {
		m := &trapped{Model: c.model, cluster: c}
		stage, err := baton.StartStage(c.t.Context(), baton.StageConfig{
			Node: c.node, Model: m, Stage: i / replicas, Replica: baton.AnyFree,
		})
		if err != nil {
			c.t.Fatal(err)
		}
		c.t.Cleanup(stage.Close)
		c.mu.Lock()
		m.process, c.stages = stage, append(c.stages, stage)
		c.mu.Unlock()
	}
	return c
}

// killAt crashes a stage when it reaches a position.
func (c *cluster) killAt(stage, position int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.traps = append(c.traps, trap{stage, position, func(s *baton.Stage) {
		go s.Close() // it may wait for this very step
		time.Sleep(50 * time.Millisecond)
	}})
}

// holdAt keeps the last stage from computing a position until release is called.
func (c *cluster) holdAt(position int) (release func()) {
	released, release := context.WithCancel(c.t.Context())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.traps = append(c.traps, trap{c.model.Spec().Stages - 1, position, func(*baton.Stage) { <-released.Done() }})
	return release
}

func (c *cluster) trapsLeft() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.traps)
}

// trapped is one stage's model and engine.
type trapped struct {
	model.Model
	model.Engine
	cluster *cluster
	stage   int
	process *baton.Stage
}

func (m *trapped) Load(stage int) (_ model.Engine, err error) {
	m.stage = stage
	m.Engine, err = m.Model.Load(stage)
	return m, err
}

func (m *trapped) Run(batch []model.Step) error {
	if spring := m.takeTrap(batch[0]); spring != nil {
		spring(m.process)
	}
	time.Sleep(m.cluster.pace * time.Duration(batch[0].Count))
	return m.Engine.Run(batch)
}

func (m *trapped) takeTrap(step model.Step) func(*baton.Stage) {
	c := m.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, trap := range c.traps {
		if trap.stage == m.stage && trap.position < step.Position+step.Count {
			c.traps = append(c.traps[:i], c.traps[i+1:]...)
			return trap.spring
		}
	}
	return nil
}

// front is a gateway behind a server.
type front struct {
	*Server
	t       *testing.T
	address string
}

// front starts a gateway. Each change is applied to its server before it listens.
func (c *cluster) front(changes ...func(*Server)) *front {
	c.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	gateway, err := baton.StartGateway(c.t.Context(), baton.GatewayConfig{
		Node: c.node, Model: c.model, Index: baton.AnyFree, CursorSecret: []byte("secret"), MaxGenerations: c.maxGenerations,
		URL: cmp.Or(c.url, "http://"+listener.Addr().String()),
	})
	if err != nil {
		c.t.Fatal(err)
	}
	server := NewServer(Config{Gateway: gateway, Tokenizer: c.tokenizer, Logger: c.node.Logger})
	for _, change := range changes {
		change(server)
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	c.t.Cleanup(func() {
		gateway.Close()
		_ = server.Shutdown(c.t.Context())
		if err := <-served; err != nil {
			c.t.Error(err)
		}
	})
	await(c.t, "the gateway to see every stage of its cell", func() bool { return len(gateway.Holders())*gateway.Stats().Cells >= len(c.stages) })
	if len(c.stages) > 0 {
		await(c.t, "the gateway to be ready", func() bool { return gateway.Ready() == nil })
	}
	return &front{server, c.t, listener.Addr().String()}
}

func withKeys(keys ...string) func(*Server) {
	return func(s *Server) { s.access = newAccess(keys, s.gateway.Issued) }
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(40 * time.Second); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// response is an answer whose body the test has yet to read.
type response struct {
	*http.Response
	t *testing.T
}

// do sends a request. headers are names and values in turn.
func (f *front) do(method, path string, body io.Reader, headers ...string) response {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, "http://"+f.address+path, body)
	if err != nil {
		f.t.Fatal(err)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = reply.Body.Close() })
	return response{reply, f.t}
}

func (f *front) get(path string, headers ...string) response {
	f.t.Helper()
	return f.do(http.MethodGet, path, nil, headers...)
}

func (f *front) post(body string, headers ...string) response {
	f.t.Helper()
	path := "/v1/completions"
	if isChat(body) {
		path = "/v1/chat/completions"
	}
	return f.do(http.MethodPost, path, strings.NewReader(body), headers...)
}

// body returns the whole body of a 200.
func (r response) body() string {
	r.t.Helper()
	body, err := io.ReadAll(r.Body)
	if err != nil || r.StatusCode != http.StatusOK {
		r.t.Fatalf("HTTP %d, %v: %.2000s", r.StatusCode, err, body)
	}
	return string(body)
}

func (r response) wantError(status int, code string) {
	r.t.Helper()
	var body struct {
		Error struct{ Message, Type, Code string }
	}
	err := json.NewDecoder(r.Body).Decode(&body)
	if e := body.Error; err != nil || r.StatusCode != status || e.Code != code || e.Message == "" || e.Type == "" {
		r.t.Errorf("got HTTP %d %+v, %v; want %d %s", r.StatusCode, e, err, status, code)
	}
	if status == http.StatusServiceUnavailable && !r.Close {
		r.t.Errorf("the 503 %s leaves its connection open", code)
	}
	refusal := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
	if retry := r.Header.Get("Retry-After"); refusal != (retry != "") {
		r.t.Errorf("HTTP %d has Retry-After %q", status, retry)
	}
}

// events returns a whole stream's events, without its comments.
func (r response) events() []string {
	r.t.Helper()
	return strings.Split(strings.TrimSuffix(strings.ReplaceAll(r.body(), ": keep-alive\n", ""), "\n\n"), "\n\n")
}

// reference returns the tokens that follow a prompt, and the text of each.
func (c *cluster) reference(prompt string, count int) (tokens []model.Token, texts []string) {
	c.t.Helper()
	tokens, err := model.Run(c.model, c.tokenizer.Encode(prompt), count, model.Sampling{})
	if err != nil {
		c.t.Fatal(err)
	}
	for _, token := range tokens {
		texts = append(texts, string(c.tokenizer.AppendText(nil, token)))
	}
	return tokens, texts
}

// askf is [ask] with arguments that are written as JSON.
func askf(format string, args ...any) string {
	for i, arg := range args {
		text, _ := json.Marshal(arg)
		args[i] = string(text)
	}
	return ask(fmt.Sprintf(format, args...))
}

// in returns the same front for use in a subtest.
func (f *front) in(t *testing.T) *front { return &front{f.Server, t, f.address} }

// dial opens a connection and sends text on it.
func (f *front) dial(text string) net.Conn {
	f.t.Helper()
	conn, err := net.Dial("tcp", f.address)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(40 * time.Second))
	if _, err := io.WriteString(conn, text); err != nil {
		f.t.Fatal(err)
	}
	return conn
}

func postHeader(length int) string {
	return fmt.Sprintf("POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", length)
}

func postOf(body string) string { return postHeader(len(body)) + body }

// answer reads the response on a connection from dial.
func (f *front) answer(conn net.Conn) response {
	f.t.Helper()
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // dial closes the connection
	if err != nil {
		f.t.Fatal(err)
	}
	return response{reply, f.t}
}

// share opens a shared connection as the proxy does, or returns nil if the gateway declines.
func (f *front) share(key string) *mux.Session {
	f.t.Helper()
	conn := f.dial("")
	status, err := mux.Upgrade(f.t.Context(), conn, "http://"+f.address, "Bearer "+key)
	wantSame(f.t, err, nil)
	if status == http.StatusConflict { // a busy machine made the round trip look long
		return f.share(key)
	}
	if status != http.StatusSwitchingProtocols {
		return nil
	}
	return mux.Client(conn.(*net.TCPConn))
}
