package openai

import (
	"net"
	"net/http"
	"testing"
)

// With the first writer gone, only those that start for a long line can send these tokens.
func TestALongLineGetsMoreWriters(t *testing.T) {
	w := &writers{line: make(chan *eventStream, 2*streamsPerWriter), most: 1, throttle: newThrottle()}
	first := &eventStream{wake: make(chan struct{}, 1), writers: w}
	first.mu.Lock() // as if its own goroutine were writing, so that its turn only wakes that
	w.line <- first
	for range streamsPerWriter {
		next := &eventStream{writers: w}
		next.mu.Lock()
		w.line <- next
	}
	w.recruit()
	await(t, "the first stream's turn", func() bool { return len(first.wake) == 1 })
	await(t, "the extra writer to end", func() bool { return w.extra.Load() == 0 })
}

// wrapping hides the socket, as a TLS listener does.
type wrapping struct{ net.Listener }

func (l wrapping) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return struct{ net.Conn }{conn}, err
}

func TestStreamsWorkWithoutAPlainSocket(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = f.Serve(wrapping{listener}) }() // the front's clean-up ends it
	f.address = listener.Addr().String()
	reply := f.post(ask(everything + `,"max_tokens":200`))
	tokens, _ := c.reference("Hi", 200)
	wantSame(t, []any{reply.StatusCode, summarize(t, reply.events()...).tokens}, []any{http.StatusOK, tokens})
}
