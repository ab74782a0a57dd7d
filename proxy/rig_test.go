package proxy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/openai"
	network "fernhollow.example/baton/transport/memory"
)

var quiet = slog.New(slog.DiscardHandler)

// rig is a proxy and two real gateways. Between them are wires that a test can break.
type rig struct {
	t       *testing.T
	server  *Server
	proxy   string
	gateway string // one of them, with no wire

	mu      sync.Mutex
	faults  []fault // for the next accepted posts
	sent    []byte  // the last reply to a post that passed whole
	headers http.Header
}

// fault breaks a reply after some of its bytes.
type fault struct {
	after  int
	freeze bool // the whole wire falls silent for good, and otherwise only this reply is cut
}

func newRig(t *testing.T, keys ...string) *rig {
	t.Helper()
	return newRigKeeping(t, baton.DefaultKeepTurns, keys...)
}

func newRigKeeping(t *testing.T, turns time.Duration, keys ...string) *rig {
	t.Helper()
	return newRigWith(t, turns, func(m *fake.Model) model.Tokenizer { return m }, keys...)
}

func newRigWith(t *testing.T, turns time.Duration, tokenizer func(*fake.Model) model.Tokenizer, keys ...string) *rig {
	t.Helper()
	t.Parallel()
	m, err := fake.New(fake.Config{Stages: 1, Work: 1, StateBytes: 32, ActivationBytes: 32})
	must(t, err)
	node := baton.Node{Directory: memory.New(0), Transport: network.New(), Logger: quiet}
	stage, err := baton.StartStage(t.Context(), baton.StageConfig{Node: node, Model: m, Replica: baton.AnyFree, KeepTurns: turns})
	must(t, err)
	t.Cleanup(stage.Close)
	r := &rig{t: t}
	var wires []string
	for range 2 {
		gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: node, Model: m, Index: baton.AnyFree})
		must(t, err)
		t.Cleanup(gateway.Close)
		await(t, "a gateway", func() bool { return gateway.Ready() == nil })
		r.gateway = listen(t, openai.NewServer(openai.Config{Gateway: gateway, Tokenizer: tokenizer(m), APIKeys: keys, Logger: quiet}))
		wires = append(wires, serve(t, r.wire(r.gateway)))
	}
	r.server, r.proxy = start(t, wires...)
	await(t, "the pulses", r.server.gateways.Ready)
	return r
}

func start(t *testing.T, gateways ...string) (*Server, string) {
	t.Helper()
	return startWith(t, Config{URLs: gateways})
}

func startWith(t *testing.T, config Config) (*Server, string) {
	t.Helper()
	config.Logger = quiet
	server, err := NewServer(config)
	must(t, err)
	return server, listen(t, server)
}

type service interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

func listen(t *testing.T, server service) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context())
		must(t, <-served)
	})
	return "http://" + listener.Addr().String()
}

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

func (r *rig) wire(gateway string) http.HandlerFunc {
	frozen, freeze := context.WithCancel(context.Background())
	r.t.Cleanup(freeze)
	return func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		onward, _ := http.NewRequestWithContext(request.Context(), request.Method, gateway+request.RequestURI, bytes.NewReader(body))
		onward.Header = request.Header
		reply, err := http.DefaultTransport.RoundTrip(onward)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer reply.Body.Close()
		maps.Copy(w.Header(), reply.Header)
		w.WriteHeader(reply.StatusCode)
		out := &gate{w, request.Context(), frozen}
		if request.Method != http.MethodPost {
			_, _ = io.Copy(out, reply.Body)
			return
		}
		whole, _ := io.ReadAll(reply.Body)
		f, broken := r.nextFault(request.Header, whole)
		_, _ = out.Write(whole[:min(f.after, len(whole))])
		if f.freeze {
			freeze()
			<-request.Context().Done()
		}
		if broken {
			panic(http.ErrAbortHandler)
		}
	}
}

func (r *rig) nextFault(headers http.Header, reply []byte) (f fault, broken bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.faults) == 0 {
		r.sent, r.headers = reply, headers
		return fault{after: len(reply)}, false
	}
	f, r.faults = r.faults[0], r.faults[1:]
	return f, true
}

// gate passes each write on at once, unless its wire is frozen.
type gate struct {
	w               http.ResponseWriter
	request, frozen context.Context
}

func (g *gate) Write(p []byte) (int, error) {
	if g.frozen.Err() != nil {
		<-g.request.Done()
	}
	n, _ := g.w.Write(p)
	return n, http.NewResponseController(g.w).Flush()
}

func (r *rig) plan(faults ...fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.faults = faults
}

// through posts to the proxy, and checks that each fault happened.
func (r *rig) through(body string, faults ...fault) answer {
	r.t.Helper()
	r.plan(faults...)
	got := post(r.t, r.proxy, body)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.faults) > 0 {
		r.t.Errorf("the faults %v never happened", r.faults)
	}
	return got
}

func (r *rig) lastPost() (reply []byte, headers http.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.sent, r.headers
}

// answer is all that a client gets.
type answer struct {
	status int
	header http.Header
	body   string
	cut    bool
}

// do sends a request. headers are names and values in turn.
func do(t *testing.T, method, url, body string, headers ...string) answer {
	t.Helper()
	return read(begin(t, method, url, body, headers...)) //nolint:bodyclose // read does
}

func begin(t *testing.T, method, url, body string, headers ...string) *http.Response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	must(t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	return reply
}

func read(reply *http.Response) answer {
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	return answer{reply.StatusCode, reply.Header, string(body), err != nil}
}

func post(t *testing.T, url, body string, headers ...string) answer {
	t.Helper()
	path := "/v1/completions"
	if strings.Contains(body, `"messages"`) {
		path = "/v1/chat/completions"
	}
	if strings.Contains(body, `"input"`) {
		path = "/v1/responses"
	}
	return do(t, http.MethodPost, url+path, body, headers...)
}

var (
	identity = regexp.MustCompile(`(?:cmpl-|resp_)(\w+)","object":"[\w.]+",("created(?:_at)?":\d+)`)
	cursor   = regexp.MustCompile(`(?m)^id: (\S+)$`)
	comment  = regexp.MustCompile(`(?m)^:.*\n\n?`)
)

// String hides what differs between two runs of one request. Only the first id and time are
// hidden, so that a second shows.
func (a answer) String() string {
	body := cursor.ReplaceAllString(a.body, "id: CURSOR")
	if first := identity.FindStringSubmatch(body); first != nil {
		body = strings.NewReplacer(first[1], "ID", first[2], `"created":0`).Replace(body)
	}
	if strings.Contains(body, "id: CURSOR") {
		body = comment.ReplaceAllString(body, "")
	}
	names := slices.Sorted(maps.Keys(a.header))
	return fmt.Sprintf("HTTP %d, %s, cut %t, %v\n%s", a.status, a.header.Get("Content-Type"), a.cut, names, body)
}

func wantSame(t *testing.T, what string, got, want answer) {
	t.Helper()
	if got.String() != want.String() {
		t.Fatalf("%s: got\n%s\nwant\n%s", what, got, want)
	}
}

func wantError(t *testing.T, got answer, status int, code string) {
	t.Helper()
	refusal := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
	if got.status != status || !strings.Contains(got.body, `"code":"`+code+`"`) || refusal != (got.header.Get("Retry-After") != "") {
		t.Errorf("got %s\nwant HTTP %d %s", got, status, code)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(40 * time.Second); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
