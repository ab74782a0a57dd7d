package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

func TestACursorWithNoSignatureSavesNothingAtAdmission(t *testing.T) {
	s := costly(t, replicas(1))
	first := s.request(500, 2)
	s.awaitClients()
	gateway, accepted := s.gateway(), 0
	for range 30 {
		c := &client{world: s.world}
		request := owner.Request{Prompt: randomPrompt(s.random, 2000), MaxTokens: 2, Earlier: first.request.Earlier}
		gateway.turn(func(now clock.Time) {
			if _, err := gateway.owner.Generate(&request, &stream{client: c}, now); err == nil {
				accepted++
			}
		})
	}
	s.expect(accepted > 0 && accepted < 6, "%d prompts of 2 s each were accepted at once", accepted)
}

func TestAKeyPaysForLongStreamsAsTheyRun(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.stateBytes, s.stepDelay = 1, 4, 30*time.Millisecond })
	ask := func(delay time.Duration, key string, tokens int) *client {
		return s.send(delay, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: tokens, Sampling: model.Sampling{Seed: 1}, Client: key})
	}
	for i := range 60 {
		ask(time.Duration(i)*50*time.Millisecond, "heavy", 4000)
	}
	s.runFor(5 * time.Second)
	var modest []*client
	for i := range 40 {
		modest = append(modest, ask(time.Duration(i)*2*time.Second, "modest", 50))
	}
	s.runFor(85 * time.Second)
	s.expect(s.clients[59].refused, "the heavy key has not filled the stage")
	for i, c := range modest {
		s.expect(c.refusals == 0, "request %d of the modest key was refused", i)
	}
}

func TestEveryAcceptedPromptGetsASliceInAnOverload(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stateBytes, s.cost, s.keepTurns = 4, 10*time.Millisecond, 0 })
	s.request(200, 2)
	s.awaitClients()
	for i := range 40 {
		s.newClient(time.Duration(i)*time.Second, 1800, 2)
	}
	f := s.verdict()
	s.expect(f.Failed == 0 && f.Completed > 3, "want several to complete, and none to fail: %+v", f)
}
