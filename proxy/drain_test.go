package proxy

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
)

// pipes is a listener whose connections have no buffers, like those of a client that is far behind.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p); return nil }
func (pipes) Addr() net.Addr { return &net.TCPAddr{} }

func TestADrainWaitsForTheEndOfASlowClientsReply(t *testing.T) {
	r := newRig(t)
	server, err := NewServer(Config{URLs: []string{r.gateway}, Logger: quiet})
	must(t, err)
	listener := make(pipes)
	go func() { _ = server.Serve(listener) }()
	await(t, "the pulse", server.gateways.Ready)
	ours, theirs := net.Pipe()
	defer ours.Close()
	listener <- theirs
	fmt.Fprintf(ours, "POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(ask(prompt)), ask(prompt))
	await(t, "the generation's end", func() bool { return server.gateways.Stats()[0].Completed == 1 })

	drained := make(chan error)
	go func() { drained <- server.Shutdown(t.Context()) }()
	time.Sleep(lastWords + lastWords/2)
	reply, err := http.ReadResponse(bufio.NewReader(ours), nil)
	must(t, err)
	if got := read(reply); got.status != http.StatusOK || got.cut {
		t.Errorf("got %s", got)
	}
	must(t, <-drained)
}
