package baton_test

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/base/ticket"
)

func TestARetryWithATicketTakesTheFirstTrysResults(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	request := baton.Request{Prompt: prompt(1, 20), MaxTokens: 10, Resumable: true, Ticket: ticket.New(), FirstTry: true}
	var steps []uint64
	for range 2 {
		gateway := c.startGateway(baton.GatewayConfig{Permit: 2 * time.Second})
		stream, err := gateway.Generate(t.Context(), request)
		must(t, err)
		if got, err := readToEnd(stream); err != nil || len(got) != request.MaxTokens {
			t.Fatalf("it ended with %v after %d tokens", err, len(got))
		}
		steps, request.FirstTry = append(steps, c.total(func(s baton.StageStats) uint64 { return s.Steps })), false
	}
	if slices.Min(steps) != slices.Max(steps) {
		t.Errorf("after each try, %v steps had run", steps)
	}
}
