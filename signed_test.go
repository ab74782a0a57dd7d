package baton_test

import (
	"errors"
	"testing"

	"fernhollow.example/baton"
)

func TestAGatewayThatBillsTakesOnlyCursorsOfItsCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	billing := c.startGateway(baton.GatewayConfig{CursorSecret: []byte("ours"), SignedResumesOnly: true})
	for secret, want := range map[string]error{"ours": nil, "another": baton.ErrInvalidRequest} {
		request := baton.Request{Prompt: prompt(1, 10), MaxTokens: 20, Resumable: true}
		stream, err := c.startGateway(baton.GatewayConfig{CursorSecret: []byte(secret)}).Generate(t.Context(), request)
		must(t, err)
		request.Cursor = string(stream.AppendCursor(nil, 0))
		if _, err := billing.Generate(t.Context(), request); !errors.Is(err, want) {
			t.Errorf("a cursor signed with %q gives %v, want %v", secret, err, want)
		}
	}
}
