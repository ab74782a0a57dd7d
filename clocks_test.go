package baton_test

import (
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/base/ticket"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/wallclocks"
	"fernhollow.example/baton/transport/tcp"
)

// A ticket stands in for a cursor here, since a test can date it as it likes. Both are judged by the same clocks.
func TestAWrongClockIsKnownAfterEveryGatewayHasGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	via := tcp.New(tcp.Config{Logger: c.node.Logger})
	const ahead = time.Hour
	counts := func(g *baton.Gateway) bool {
		date := time.Now().Add(ahead)
		stream, err := g.Generate(t.Context(), baton.Request{Prompt: prompt(1, 2), MaxTokens: 1, Resumable: true, Ticket: ticket.NewAt(date)})
		must(t, err)
		_, err = readToEnd(stream)
		must(t, err)
		return stream.Created().Unix() == date.Unix()
	}
	first := c.startGateway(baton.GatewayConfig{})
	if counts(first) {
		t.Fatal("a date counts that no clock shows")
	}
	var wrong wallclocks.Set
	wrong.Note(time.Now().Add(ahead), clock.Now())
	for _, record := range first.View() {
		if record.Name == first.Name() {
			_, err := node.Ask(t.Context(), via, record, wallclocks.Topic, string(wrong.Encode(clock.Now())))
			must(t, err)
		}
	}
	eventually(t, 30*time.Second, "a stage to know the clock", func() bool {
		for _, record := range first.View() {
			known, _ := node.Ask(t.Context(), via, record, wallclocks.Topic, "[]")
			var theirs wallclocks.Set
			if _, _ = theirs.Merge(known, clock.Now()); record.Name != first.Name() && theirs.Near(time.Now().Add(ahead), time.Minute, clock.Now()) {
				return true
			}
		}
		return false
	})
	first.Close()
	next := c.startGateway(baton.GatewayConfig{})
	eventually(t, 30*time.Second, "the next gateway to know it", func() bool { return counts(next) })
}
