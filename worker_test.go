package baton_test

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
)

// overheard calls sent whenever something goes out on a connection that it has accepted.
type overheard struct {
	transport.Transport
	sent func()
}

type overheardListener struct {
	transport.Listener
	sent func()
}

type overheardConn struct {
	transport.Conn
	sent func()
}

func (o overheard) Listen(address string) (transport.Listener, error) {
	listener, err := o.Transport.Listen(address)
	return overheardListener{listener, o.sent}, err
}

func (o overheardListener) Accept() (transport.Conn, error) {
	conn, err := o.Listener.Accept()
	return overheardConn{conn, o.sent}, err
}

func (o overheardConn) Send(frames ...[]byte) error {
	o.sent()
	return o.Conn.Send(frames...)
}

// The call ends only once the stage has sent ten heartbeats beside it. Not parallel: it takes
// the process's other threads away.
func TestOneThreadSendsHeartbeatsDuringAModelCall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, wait := range map[string]func(){"computing": func() {}, "blocked": func() { time.Sleep(100 * time.Millisecond) }} {
		for _, position := range []int{0, 50} { // expected to be long, and a surprise after cheap calls
			t.Run(fmt.Sprint(name, " at ", position), func(t *testing.T) {
				var sends atomic.Int64
				c := newClusterOf(t, scripted{1, func(_ int, step *model.Step) {
					for enough, began := sends.Load()+10, time.Now(); step.Position == position && sends.Load() < enough; wait() {
						if time.Since(began) > 15*time.Second {
							t.Error("the stage is silent")
							return
						}
					}
				}}, 0)
				c.node.Transport = overheard{tcp.New(tcp.Config{}), func() { sends.Add(1) }}
				c.startStage(baton.StageConfig{})
				stream, err := c.startGateway(baton.GatewayConfig{}).Generate(t.Context(), baton.Request{Prompt: prompt(1, 1), MaxTokens: 60})
				must(t, err)
				for _, err := range stream.Tokens() {
					must(t, err)
				}
			})
		}
	}
}

// BenchmarkStepAtPosition times one token through a gateway and two stages of a model that costs
// nothing. It should not depend on the position.
func BenchmarkStepAtPosition(b *testing.B) {
	const tokens = 200 // of each generation, so that the position stays near its start
	for _, position := range []int{100, 100_000} {
		b.Run(fmt.Sprint(position), func(b *testing.B) {
			gateway := newClusterOf(b, scripted{2, func(int, *model.Step) {}}, 1).startGateway(baton.GatewayConfig{})
			request := baton.Request{Prompt: prompt(1, position), MaxTokens: 1 + tokens}
			var decoding time.Duration
			for b.Loop() {
				stream, err := gateway.Generate(b.Context(), request)
				must(b, err)
				var first time.Time
				for _, err := range stream.Tokens() {
					if must(b, err); first.IsZero() {
						first = time.Now()
					}
				}
				decoding += time.Since(first)
			}
			b.ReportMetric(0, "ns/op") // which would include the prompt
			b.ReportMetric(float64(decoding)/float64(b.N*tokens), "ns/token")
		})
	}
}
