package baton_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
)

const farAway = 80 * time.Millisecond

// distant is a transport whose dialed connections hold every frame that arrives for farAway.
type distant struct{ transport.Transport }

type distantConn struct {
	transport.Conn
	arrivals chan arrival
}

type arrival struct {
	frame []byte
	err   error
	due   time.Time
}

func (d distant) Dial(ctx context.Context, address string) (transport.Conn, error) {
	conn, err := d.Transport.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	c := distantConn{conn, make(chan arrival, 4096)}
	go func() {
		for err := error(nil); err == nil; {
			var frame []byte
			frame, err = conn.Receive()
			c.arrivals <- arrival{append([]byte{}, frame...), err, time.Now().Add(farAway)}
		}
	}()
	return c, nil
}

func (c distantConn) Receive() ([]byte, error) {
	next := <-c.arrivals
	time.Sleep(time.Until(next.due))
	return next.frame, next.err
}

func TestATraceNamesTheNetworkAsACause(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.node.Transport = distant{tcp.New(tcp.Config{})} // the gateway's
	trace := c.traceOf(baton.Request{Prompt: prompt(1, 7), MaxTokens: 4}, func(*baton.Gateway) {})
	network := cmp.Or(trace.LongestGap.Network, trace.FirstToken.Network) // a busy machine may dwarf its part in one of them
	if network.Least < farAway || network.RoundTrip < farAway || network.Farthest == "" {
		t.Errorf("the waits are %+v and %+v", trace.FirstToken, trace.LongestGap)
	}
}

func TestATraceNamesASlowLinkBetweenTwoStages(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	for stage := range 3 {
		if c.node.Transport = nil; stage == 2 { // which dials stage 1
			c.node.Transport = distant{tcp.New(tcp.Config{})}
		}
		c.startStage(baton.StageConfig{Stage: stage, Replica: baton.AnyFree})
	}
	c.node.Transport = nil
	want := baton.SlowLink{From: "fake/r0/s1", To: "fake/r0/s2"}
	for try := range 5 { // a busy machine may dwarf its part, and the first report of it comes after a few tokens
		trace := c.traceOf(baton.Request{Prompt: prompt(try, 7), MaxTokens: 12}, func(*baton.Gateway) {})
		link := cmp.Or(trace.LongestGap.Network.SlowLink, trace.FirstToken.Network.SlowLink)
		if link.From == want.From && link.To == want.To && link.RoundTrip >= farAway {
			return
		}
		t.Logf("the longest gap is %+v", trace.LongestGap)
	}
	t.Errorf("no trace names the link from %s to %s", want.From, want.To)
}
