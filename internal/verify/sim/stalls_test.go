package sim

import (
	"testing"
	"time"
)

// stall keeps every gateway from every stage for a time. The links then come back one by one.
func (s *script) stall(length time.Duration) {
	for _, gateway := range s.liveGateways() {
		for _, stage := range s.stagesWhere(anyStage) {
			s.after(length+s.upTo(linkSpread), s.network.partition(&cut{blocks: func(from, to *process) bool {
				return around(gateway)(from, to) && around(stage)(from, to)
			}}))
		}
	}
}

// Every stage's lease lapses, and some have a result that is undelivered. In the longer stall, clients are sent away.
func TestAStallOfAllGatewaysWithNoDirectoryRedoesNoStep(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{3 * time.Second, 6 * time.Second, 9 * time.Second} {
		for seed := range uint64(10) {
			s := withJuries(t, seed, 3)
			s.directory.outage()
			s.runFor(3 * time.Second)
			for range 1 + seed {
				s.resumable(300)
			}
			s.stall(length)
			s.awaitClients()
			again, wait := s.stepsAgain(), longestWait(s.clients)-length
			s.expect(len(s.problems) == 0, "%q", s.problems)
			s.expect(again == 0 && wait < 5*time.Second, "measured: %v, seed %d: %d steps ran again, %d processes started again, and a stream waited %v more", length, seed, again, s.restarts, wait)
		}
	}
}
