package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// The gateway sleeps through its lease, and wakes as a new instance. The stream's holder has drained meanwhile, or is slow to answer.
func TestAStreamThatStartsAgainFindsItsResults(t *testing.T) {
	t.Parallel()
	meanwhile := map[string]func(s *script, gateway, last *process){
		"its drain times out": func(_ *script, _, last *process) { last.drainWithin(time.Millisecond) },
		"its link is late":    func(s *script, gateway, last *process) { s.after(9500*time.Millisecond, s.killLinks(gateway, last)) },
		"its link is dead":    func(s *script, gateway, last *process) { s.after(20*time.Second, s.killLinks(gateway, last)) },
	}
	for name, do := range meanwhile {
		for seed := range uint64(16) { // which replica the stream starts again on is partly chance
			s, resumable := newSeededScript(t, 1+seed/2, twoGateways), seed%2 == 1
			c := s.newClient(0, 20, 60)
			c.request.Resumable, c.via = resumable, s.gateway()
			s.awaitTokens(c, 5)
			last := s.next(record.Stepped, 2).by
			s.freezeFor(c.via, betweenTurns, 9*time.Second)
			do(s, c.via, last)
			s.runFor(10 * time.Second)
			s.expect(len(c.generations) > 1, "it did not start again")
			s.expectNoRepeat(c, fmt.Sprintf("%s, seed %d, resumable: %v", name, 1+seed/2, resumable))
		}
	}
}
