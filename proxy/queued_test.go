package proxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/http/mux"
)

const shortRequest = `{"model":"fake","prompt":"Hi","max_tokens":2}`

func withRoomForOne(t *testing.T) *direct {
	t.Helper()
	return newDirectWith(t, baton.GatewayConfig{MaxGenerations: 1, QueueTime: baton.MaxQueueTime}, 20*time.Millisecond)
}

func (d *direct) awaitQueued(t *testing.T) {
	t.Helper()
	await(t, "a request in the queue", func() bool { return d.gateway.Stats().Queued == 1 })
}

func (d *direct) bills() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.billed)
}

// The proxy may have refused it meanwhile.
func TestAQueuedRequestIsNotBilledUnlessItsProxyHearsOfItsTurn(t *testing.T) {
	d := withRoomForOne(t)
	first := beginStream(t, d.url, "6000")
	far, err := net.Dial("tcp", d.Addr().String())
	must(t, err)
	defer far.Close()
	_, err = mux.Upgrade(t.Context(), far, d.url, "")
	must(t, err)

	// A wire between the session and the gateway, which can be cut one way.
	wire, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer wire.Close()
	near, err := net.DialTCP("tcp", nil, wire.Addr().(*net.TCPAddr))
	must(t, err)
	middle, err := wire.Accept()
	must(t, err)
	defer middle.Close()
	go func() { _, _ = io.Copy(middle, far) }()
	cut := make(chan struct{})
	go func() { _, _ = io.Copy(far, middle); close(cut) }()

	session := mux.Client(near)
	defer session.Close()
	stream := session.Open()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, d.url+"/v1/completions", strings.NewReader(shortRequest))
	must(t, err)
	request.Header.Set("Content-Type", "application/json")
	must(t, request.Write(stream))
	d.awaitQueued(t)
	must(t, middle.SetReadDeadline(time.Now()))
	<-cut
	first.Body.Close()
	reply, err := http.ReadResponse(bufio.NewReader(stream), request)
	must(t, err)
	defer reply.Body.Close()
	if got := read(reply); got.status != http.StatusTooManyRequests || d.bills() != 1 {
		t.Errorf("got %v, and %d bills", got, d.bills())
	}
}

func TestAQueuedRequestIsServedThroughAProxy(t *testing.T) {
	d := withRoomForOne(t)
	proxy, answered := proxyTo(t, d.url), make(chan answer)
	first := beginStream(t, d.url, "6000")
	go func() { answered <- post(t, proxy, shortRequest) }()
	d.awaitQueued(t)
	first.Body.Close()
	if got := <-answered; got.status != http.StatusOK || d.bills() != 2 {
		t.Errorf("got %v, and %d bills", got, d.bills())
	}
}
