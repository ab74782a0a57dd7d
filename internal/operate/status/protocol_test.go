package status_test

import (
	"slices"
	"testing"

	"fernhollow.example/baton/internal/roster"
)

func TestAGatewayNeedsStagesOfItsOwnProtocol(t *testing.T) {
	got := read(t,
		entry("fake/r0/s0", roster.Info{Role: roster.Stage, Model: "a", Protocol: 3}),
		entry("gateway/0", roster.Info{Role: roster.Gateway, Model: "a", Protocol: 3}),
		entry("gateway/1", roster.Info{Role: roster.Gateway, Model: "a", Protocol: 4}),
	).Outages()
	if want := []string{"no replica serves stage 0 with protocol 4"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
