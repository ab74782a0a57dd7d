package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/openai"
	network "fernhollow.example/baton/transport/memory"
)

// direct is a gateway that a proxy can reach with nothing between them.
type direct struct {
	net.Listener
	gateway *baton.Gateway
	server  *openai.Server
	url     string
	used    chan *net.TCPConn

	mu      sync.Mutex
	sockets []*net.TCPConn
	billed  map[string]bool // by id
}

func newDirect(t *testing.T, stepDelay time.Duration, keys ...string) *direct {
	t.Helper()
	return newDirectWith(t, baton.GatewayConfig{}, stepDelay, keys...)
}

func newDirectWith(t *testing.T, config baton.GatewayConfig, stepDelay time.Duration, keys ...string) *direct {
	t.Helper()
	t.Parallel()
	m, err := fake.New(fake.Config{Stages: 1, Work: 1, StateBytes: 32, ActivationBytes: 32, StepDelay: stepDelay})
	must(t, err)
	node := baton.Node{Directory: memory.New(0), Transport: network.New(), Logger: quiet}
	stage, err := baton.StartStage(t.Context(), baton.StageConfig{Node: node, Model: m, Replica: baton.AnyFree})
	must(t, err)
	t.Cleanup(stage.Close)
	d := &direct{billed: map[string]bool{}, used: make(chan *net.TCPConn)}
	config.Node, config.Model, config.Index = node, m, baton.AnyFree
	d.gateway, err = baton.StartGateway(t.Context(), config)
	must(t, err)
	t.Cleanup(d.gateway.Close)
	await(t, "a gateway", func() bool { return d.gateway.Ready() == nil })
	d.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	d.server = openai.NewServer(openai.Config{Gateway: d.gateway, Tokenizer: m, APIKeys: keys, Logger: quiet, Meter: d.meter})
	d.url = "http://" + d.Addr().String()
	go d.sortSockets(t.Context())
	go func() { _ = d.server.Serve(d) }()
	t.Cleanup(func() { _ = d.server.Shutdown(t.Context()) })
	return d
}

func (d *direct) meter(read func() openai.Usage) func(openai.Outcome) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.billed[read().ID] = true
	return func(openai.Outcome) {}
}

// Accept passes over sockets that close unused. A dial that is slow, as on a busy host, is made twice and leaves one.
func (d *direct) Accept() (net.Conn, error) {
	conn, open := <-d.used
	if !open {
		return nil, net.ErrClosed
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sockets = append(d.sockets, conn)
	return conn, nil
}

func (d *direct) sortSockets(ctx context.Context) {
	var sorting sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for conn, err := d.Listener.Accept(); err == nil; conn, err = d.Listener.Accept() {
		sorting.Go(func() {
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			if socket := conn.(*net.TCPConn); awaitByte(socket) {
				select {
				case d.used <- socket:
					return
				case <-ctx.Done():
				}
			}
			conn.Close()
		})
	}
	cancel()
	sorting.Wait()
	close(d.used)
}

// awaitByte reports whether a socket gets a byte, which it leaves unread.
func awaitByte(socket *net.TCPConn) (got bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool {
			n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			got = n > 0
			return !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR)
		})
	}
	return got
}

// wantSockets returns the latest that the gateway has accepted. The first is the pulse's.
func (d *direct) wantSockets(t *testing.T, want int) *net.TCPConn {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.sockets) != want {
		t.Fatalf("the gateway has accepted %d sockets, want %d", len(d.sockets), want)
	}
	return d.sockets[want-1]
}

func proxyTo(t *testing.T, urls ...string) string {
	t.Helper()
	server, proxy := start(t, urls...)
	await(t, "the pulse", server.gateways.Ready)
	return proxy
}

// running is a reply that ends with its test.
type running struct{ *http.Response }

func (r running) read() answer { return read(r.Response) }

func beginStream(t *testing.T, url, tokens string) running {
	t.Helper()
	reply := begin(t, http.MethodPost, url+"/v1/completions", `{"model":"fake","prompt":"Hi","seed":1,"stream":true,"max_tokens":`+tokens+`}`)
	t.Cleanup(func() { reply.Body.Close() })
	if reply.StatusCode != http.StatusOK {
		t.Fatal(read(reply))
	}
	return running{reply}
}

func TestRequestsOfEveryKindShareOneSocket(t *testing.T) {
	d := newDirect(t, time.Millisecond)
	proxy := proxyTo(t, d.url)
	const chat = `"messages":[{"role":"user","content":"Hi"}],"max_tokens":150`
	bodies := []string{
		`"prompt":"Hi","max_tokens":150`, `"prompt":"Hi","max_tokens":150,"stream":true,"resumable":true`, chat + `,"stream":true`,
		chat + `,"stream":true,"stop":"zu"`, `"stream":true,"prompt":[` + strings.Repeat("12345,", 20_000) + `1]`,
		`"prompt":"` + strings.Repeat("too large ", 500_000) + `"`,
	}
	answers := make([]answer, len(bodies))
	var all sync.WaitGroup
	for i := range bodies {
		bodies[i] = `{"model":"fake","seed":1,` + bodies[i] + `}`
		all.Go(func() { answers[i] = post(t, proxy, bodies[i]) })
	}
	all.Wait()
	d.wantSockets(t, 2)
	for i, body := range bodies {
		wantSame(t, body[:50], answers[i], post(t, d.url, body))
	}
}

func TestAStalledClientHoldsUpNobodyAndLosesNothing(t *testing.T) {
	d := newDirect(t, 0)
	proxy := proxyTo(t, d.url)
	stalled := beginStream(t, proxy, "6000")
	await(t, "its generation to end", func() bool { return d.gateway.Stats().Live == 0 })
	other := beginStream(t, proxy, "6000").read()
	if d.wantSockets(t, 2); d.server.Stats().Keys[0].Live == 0 {
		t.Fatal("the proxy took the whole answer for a client that does not read")
	}
	want := beginStream(t, d.url, "6000").read()
	wantSame(t, "the other client", other, want)
	stopped := make(chan error, 1)
	go func() { stopped <- d.server.Shutdown(t.Context()) }()
	wantSame(t, "the stalled client, through a shutdown", stalled.read(), want)
	must(t, <-stopped)
}

func TestAHangUpCancelsOnlyItsOwnGeneration(t *testing.T) {
	d := newDirect(t, time.Second)
	proxy := proxyTo(t, d.url)
	beginStream(t, proxy, "1000")
	beginStream(t, proxy, "1000").Body.Close()
	await(t, "one generation", func() bool { return d.gateway.Stats().Live == 1 })
	beginStream(t, proxy, "1000")
	d.wantSockets(t, 2)
}

func TestStreamsOutliveTheirSharedSocket(t *testing.T) {
	outliveSocket(t, func(socket *net.TCPConn) { socket.Close() })
}

func outliveSocket(t *testing.T, lose func(*net.TCPConn)) {
	t.Helper()
	d := newDirect(t, 2*time.Millisecond)
	proxy := proxyTo(t, d.url)
	replies := []running{beginStream(t, proxy, "300"), beginStream(t, proxy, "300")}
	beginStream(t, proxy, "20").read()
	lose(d.wantSockets(t, 2))
	first, second := replies[0].read(), replies[1].read()
	want := beginStream(t, d.url, "300").read()
	wantSame(t, "the first", first, want)
	wantSame(t, "the second", second, want)
	if accepted := d.server.Stats().Keys[0].Accepted; accepted != 6 {
		t.Errorf("the gateway accepted %d, want four requests and two resumes", accepted)
	}
}

func TestABalancerOfConnectionsSeesEachRequest(t *testing.T) {
	d := newDirect(t, time.Second)
	balancer, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer balancer.Close()
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for client, err := balancer.Accept(); err == nil; client, err = balancer.Accept() {
			if server, err := net.Dial("tcp", d.Addr().String()); err == nil {
				go pass(server, client)
				go pass(client, server)
			}
		}
	}()
	proxy := proxyTo(t, "http://"+balancer.Addr().String())
	for range 3 {
		beginStream(t, proxy, "1000")
	}
	d.wantSockets(t, 4)
}

func TestAStrangerGetsNoSharedSocketAndSpoilsNone(t *testing.T) {
	const key = "a-key-that-is-long-enough"
	d := newDirect(t, time.Second, key)
	proxy := proxyTo(t, d.url)
	const body = `{"model":"fake","prompt":"Hi","stream":true,"max_tokens":1000}`
	wantError(t, post(t, proxy, body, "Authorization", "Bearer wrong"), http.StatusUnauthorized, "invalid_api_key")
	d.wantSockets(t, 3)
	for range 3 {
		defer begin(t, http.MethodPost, proxy+"/v1/completions", body, "Authorization", "Bearer "+key).Body.Close()
	}
	wantError(t, post(t, proxy, body), http.StatusUnauthorized, "invalid_api_key")
	d.wantSockets(t, 4)
}

func TestTheProxysOwnQuestionsAreNoClientsErrors(t *testing.T) {
	const key = "a-key-that-is-long-enough"
	d := newDirect(t, 0, key)
	proxy := proxyTo(t, d.url)
	for _, secret := range []string{key, "wrong"} { // for another machine's name, it first asks whether keys are needed
		do(t, http.MethodGet, proxy+modelsPath, "", "Host", "proxy.example", "Authorization", "Bearer "+secret)
	}
	if got := d.server.Stats().Errors[http.StatusUnauthorized]; got != 1 {
		t.Errorf("the gateway counts %d, and one client had a wrong key", got)
	}
}
