package baton_test

import (
	"errors"
	"slices"
	"testing"

	"fernhollow.example/baton"
)

// Stages reserve nothing for batch work, which shows the tier that they take it for.
func TestBatchWorkStaysSoThroughARelayAndAHandoff(t *testing.T) {
	c, gateways, request := newCells(t)
	request.Resumable, request.Tier = true, baton.Batch
	wantBatch := func(stream *baton.Stream) {
		t.Helper()
		reserved := c.total(func(s baton.StageStats) uint64 { return uint64(s.ReservedBytes) })
		if stream.Tier() != baton.Batch || reserved > 0 {
			t.Errorf("its tier is %v, and stages reserve %d bytes", stream.Tier(), reserved)
		}
	}
	want, stream := c.want(request), relayed(t, gateways[1], request)
	wantBatch(stream)
	if trace, _ := gateways[1].Trace(request.RequestID); trace.Tier != "batch" {
		t.Errorf("its trace has the tier %q", trace.Tier)
	}
	gateways[1].Drain()
	seen, _ := readToEnd(stream)
	request.Seen, request.Cursor, request.Tier = seen, string(stream.AppendCursor(nil, len(seen))), baton.Priority
	stream, err := gateways[2].Generate(t.Context(), request)
	must(t, err)
	<-stream.Ready()
	wantBatch(stream)
	if rest, err := readToEnd(stream); err != nil || !slices.Equal(slices.Concat(seen, rest), want) {
		t.Errorf("its resume ended with %v after %d tokens", err, len(rest))
	}
	if _, err := gateways[2].Generate(t.Context(), baton.Request{Prompt: prompt(1, 1), MaxTokens: 1, Tier: 2}); !errors.Is(err, baton.ErrInvalidRequest) {
		t.Errorf("an unknown tier got %v", err)
	}
}
