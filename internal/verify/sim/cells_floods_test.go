package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// Memory is the limit, and a stage holds about 30 of the flood's requests. Their answers are longer than the earlier ones.
func TestAFloodLeavesAnotherCellMemoryForItsOwn(t *testing.T) {
	const prompt, tokens = 600, 300
	s := newCells(t, func(s *setup) {
		s.cost, s.stateBytes, s.activationBytes = 10*time.Microsecond, 256, 64
		s.memory = 32 * wire.Reservation(model.Spec{Stages: 2, ActivationBytes: 64, StateBytes: 256}, 0, prompt+tokens)
	})
	once := func(delay time.Duration, via *process, prompt, tokens int) *client {
		c := s.newClient(delay, prompt, tokens)
		c.via, c.refusals = via, maxRefusals
		return c
	}
	for i := range 300 {
		s.newClient(time.Duration(i)*10*time.Millisecond, 5, 20)
	}
	s.awaitClients()
	var own []*client
	for i := range 400 {
		at := time.Duration(i) * 10 * time.Millisecond
		once(at, s.gatewaysOf(1)[0], prompt, tokens)
		if i%10 == 0 {
			own = append(own, once(2*at, s.gatewaysOf(2)[i/10%2], 5, 5))
		}
	}
	s.runFor(9 * time.Second)
	for _, c := range own {
		s.expect(!c.refused, "the other cell refused its own client: %v", c.err)
	}
	overflowed := s.gatewaysOf(1)[0].owner.Stats().RelayedToRoom
	measured(t, "%d requests overflowed", overflowed)
	s.expect(overflowed > 100, "too few")
}
