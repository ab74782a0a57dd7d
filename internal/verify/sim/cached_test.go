package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

func TestWhatWasFoundStoredSurvivesAnInterruptedPrompt(t *testing.T) {
	for name, interrupt := range map[string]func(*script, *client){
		"a hand-off":        func(_ *script, c *client) { c.handOff() },
		"a gateway's pause": func(s *script, c *client) { s.freezeFor(c.stream.gateway, betweenTurns, 3*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, storing, oneStage, replicas(1), func(s *setup) { s.gateways, s.cost = 2, 500*time.Microsecond })
			first := s.streaming(700)
			prompt := slices.Concat(first.request.Prompt[:640], randomPrompt(s.random, 3000))
			next := s.send(0, owner.Request{Prompt: prompt, MaxTokens: 5, Sampling: first.request.Sampling, Resumable: true})
			next.follows = first
			s.runFor(500 * time.Millisecond)
			s.expect(len(next.request.Seen) == 0, "the prompt was done too soon")
			interrupt(s, next)
			s.awaitTokens(next, 1)
			s.expect(next.reused > 640 && next.found == 640, "%d positions were reused, and %d of them found stored", next.reused, next.found)
		})
	}
}
