package openai

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/model"
)

// A gateway keeps the whole prompt of each stream that it relays, and sends them all again if their owner is lost.
func TestRelayedStreamsPayForTheirOwnPrompts(t *testing.T) {
	const streams, replicas, documentTokens = 4, 4, 20_000
	usual := cells.DefaultSize
	t.Cleanup(func() { cells.DefaultSize = usual })
	cells.DefaultSize = cells.Size{Stages: 1, Peers: replicas / 2, Gateways: 1}
	c := newCluster(t)
	c.model = newFake(t) // stages that had no warm-up and are held in their first call would not take all four prompts
	c.start(replicas)
	back, front := c.front(), c.front()
	await(t, "two cells", func() bool {
		return back.gateway.Stats().Cells == 2 && front.gateway.Stats().Cells == 2 && back.gateway.Ready() == nil && front.gateway.Ready() == nil
	})
	for range replicas {
		t.Cleanup(c.holdAt(0))
	}
	for question := range streams {
		request := ask(fmt.Sprintf(`"prompt":"%s%d","stream":true,"resumable":true`, strings.Repeat("x", documentTokens), question))
		resume := front.post(request, cursorHeader, back.post(request).Header.Get(startHeader))
		wantSame(t, resume.StatusCode, http.StatusOK)
	}
	wantSame(t, front.gateway.Stats().RelayedToState, uint64(streams))

	const once = documentTokens*model.TokenBytes - keptAllowance
	used, _ := front.kept.common.Usage()
	if used < streams*once {
		t.Errorf("%d copies of %d bytes count as %d", streams, once, used)
	}
	var verdict error
	if used > 2*once {
		verdict = fmt.Errorf("streams of one document of %d bytes count as %d", once, used)
	}
	known.Fails(t, "relayed-streams-each-keep-document", verdict)
}
