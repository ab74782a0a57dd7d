// Carriers prints the CPU that it takes to carry an event between two processes, with 1,500 streams and 18 events a millisecond.
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/http/mux"
	"github.com/hashicorp/yamux"
	"github.com/xtaci/smux"
)

const streams = 1500

var event = make([]byte, 350)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// gathered joins the writes that come before its goroutine runs.
type gathered struct {
	net.Conn
	mu    sync.Mutex
	queue []byte
	wake  chan struct{}
}

func gather(c net.Conn) net.Conn {
	g := &gathered{Conn: c, wake: make(chan struct{}, 1)}
	go func() {
		var out []byte
		for range g.wake {
			time.Sleep(time.Millisecond)
			g.mu.Lock()
			out, g.queue = g.queue, out[:0]
			g.mu.Unlock()
			c.Write(out)
		}
	}()
	return g
}

func (g *gathered) Write(p []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.queue) == 0 && len(g.wake) == 0 {
		g.wake <- struct{}{}
	}
	g.queue = append(g.queue, p...)
	return len(p), nil
}

type gathering struct{ net.Listener }

func (l gathering) Accept() (net.Conn, error) { return gather(must(l.Listener.Accept())), nil }

func measure(side string, events *atomic.Int64) {
	cpu := func() int64 {
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		return u.Utime.Nano() + u.Stime.Nano()
	}
	time.Sleep(time.Second)
	c, n := cpu(), events.Load()
	time.Sleep(3 * time.Second)
	fmt.Printf("%s %.1f µs; ", side, float64(cpu()-c)/1000/float64(events.Load()-n))
}

func main() {
	kind, h2c, v2 := os.Args[1], new(http.Protocols), smux.DefaultConfig()
	h2c.SetUnencryptedHTTP2(true)
	v2.Version = 2
	var events atomic.Int64
	if len(os.Args) > 2 {
		dial := func() net.Conn { return must(net.Dial("tcp", os.Args[2])) }
		open := func() io.Reader { return dial() }
		switch kind {
		case "http2":
			c := http.Client{Transport: &http.Transport{Protocols: h2c, DialContext: func(context.Context, string, string) (net.Conn, error) { return gather(dial()), nil }}}
			open = func() io.Reader { return must(c.Get("http://" + os.Args[2])).Body }
		case "yamux":
			s := must(yamux.Client(gather(dial()), nil))
			open = func() io.Reader { return must(s.Open()) }
		case "smux":
			s := must(smux.Client(gather(dial()), v2))
			open = func() io.Reader { return must(s.OpenStream()) }
		case "mux", "intercept":
			s := mux.Client(dial().(*net.TCPConn))
			open = func() io.Reader {
				stream := s.Open()
				if stream == nil {
					s = mux.Client(dial().(*net.TCPConn))
					stream = s.Open()
				}
				stream.Write([]byte{0})
				if kind == "intercept" {
					stream.Intercept(func([]byte) []byte { events.Add(1); return nil })
				}
				return stream
			}
		}
		for range streams {
			r := open()
			go func() {
				for b := make([]byte, len(event)); ; events.Add(1) {
					must(io.ReadFull(r, b))
				}
			}()
		}
		measure("receiver", &events)
		time.Sleep(200 * time.Millisecond)
		return
	}
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	child := exec.Command(os.Args[0], kind, l.Addr().String())
	child.Stdout = os.Stdout
	child.Start()
	writer := func(w io.Writer) func() { return func() { w.Write(event) } }
	accept := func() func() { return writer(must(l.Accept())) }
	switch kind {
	case "http2":
		sends := make(chan func())
		go (&http.Server{Protocols: h2c, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1024}, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.(http.Flusher).Flush()
			sends <- func() { w.Write(event); w.(http.Flusher).Flush() }
			select {}
		})}).Serve(gathering{l})
		accept = func() func() { return <-sends }
	case "yamux":
		s := must(yamux.Server(gather(must(l.Accept())), nil))
		accept = func() func() { return writer(must(s.Accept())) }
	case "smux":
		s := must(smux.Server(gather(must(l.Accept())), v2))
		accept = func() func() { return writer(must(s.AcceptStream())) }
	case "mux", "intercept":
		all := mux.NewListener()
		go func() {
			for {
				all.Serve(must(l.Accept()).(*net.TCPConn))
			}
		}()
		accept = func() func() {
			s := must(all.Accept()).(*mux.Stream)
			return func() { s.TryWrite(event) }
		}
	}
	var sends []func()
	for range streams {
		sends = append(sends, accept())
	}
	go func() {
		for range time.Tick(time.Millisecond) {
			for range 18 {
				sends[events.Add(1)%streams]()
			}
		}
	}()
	measure("sender", &events)
	child.Wait()
}
