package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

// storedPrompt returns a client whose prompt of 3000 positions every stage has stored, and the holders.
func (s *script) storedPrompt() (first *client, holders []*process) {
	first = s.request(3000, 2)
	holders = s.holdersOf(first)
	s.awaitClients()
	s.runFor(5 * time.Second)
	return first, holders
}

func TestAStagesLateAnswerLeavesAPrefixCached(t *testing.T) {
	s := newScript(t, storing, replicas(1), func(s *setup) { s.permit = time.Second })
	first, holders := s.storedPrompt()
	s.streaming(10) // so that the stage has a permit
	heal := s.block(holders[1], s.gateway())
	next := s.askAbout(first, 3000, 20)
	s.awaitTokens(next, 1)
	part := next.stream.generation.Computed()
	s.expect(next.found == 2944 && part == owner.Part{Found: 2944, Count: 86}, "%d positions were cached, and %+v computed", next.found, part)
	heal()
	s.finishSmoothly()
}

func TestAPrefixThatOneStageComputesIsNotCached(t *testing.T) {
	for _, activation := range []int{0, 512} { // the second is too large to be stored
		for stage := range 3 {
			s := newScript(t, storing, replicas(1), func(s *setup) { s.cost, s.activationBytes = 200*time.Microsecond, activation })
			first, holders := s.storedPrompt()
			s.kill(holders[stage])
			s.replace(holders[stage])
			s.runFor(20 * time.Second)
			next := s.askAbout(first, 3000, 20)
			s.awaitTokens(next, 1)
			part := next.stream.generation.Computed()
			s.expect(next.found == 0 && part == owner.Part{Count: 3030}, "stage %d: %d positions were cached, and %+v computed", stage, next.found, part)
			s.finishSmoothly()
		}
	}
}
