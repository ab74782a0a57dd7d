package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// awaitCheck returns just after a stage has been checked, so that its next check is far off.
func (s *script) awaitCheck(p *process) {
	for checks := p.holder.Stats().Checks; p.holder.Stats().Checks == checks; {
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(20 * time.Millisecond)
}

// The stream may end before the machine leaves, or go on from its standby and lend its prompt to others.
func TestNoPrefixOutlivesAMachineThatWentWrongAfterItsLastCheck(t *testing.T) {
	exits := map[string]func(*script, *process){
		"killed":  func(s *script, p *process) { s.crash(p, betweenTurns, false, false) },
		"drained": func(_ *script, p *process) { p.drain() },
	}
	for name, exit := range exits {
		for _, tokens := range []int{30, 1000} {
			t.Run(fmt.Sprint(name, tokens), func(t *testing.T) {
				s := newChecked(t, 2, standbys, cachesForLong, func(s *setup) { s.cost, s.stepDelay = 400*time.Microsecond, time.Millisecond })
				s.runFor(5 * time.Minute) // the book is then written, and checks are 1.5 s apart
				s.awaitCheck(s.processes[s.stages])
				for i, began := 0, time.Duration(0); s.now-began > 770*time.Millisecond; i++ { // until both are far from their next
					began = s.now
					s.awaitCheck(s.processes[i%2*s.stages])
				}
				c := s.request(300, tokens)
				bad := s.at(c, 0)
				s.spoil(bad, 1)
				s.awaitTokens(c, 30)
				s.runFor(20 * time.Millisecond)
				s.expect(bad.holder.Miscomputes() == nil, "it was caught before it left")
				exit(s, bad)
				for range 8 {
					s.runFor(300 * time.Millisecond)
					next := s.askAbout(c, 300, 5)
					s.runFor(time.Second)
					s.expect(slices.Equal(next.request.Seen, next.want), "client %d has no right answer: %v", next.number, next.err)
				}
				s.expect(s.clients[len(s.clients)-1].reused > 0, "the prompt is not cached again")
			})
		}
	}
}

func TestAPrefixOutlivesAMachineThatPassedACheckAfterIt(t *testing.T) {
	s := newChecked(t, 2, standbys, cachesForLong)
	s.awaitCheck(s.processes[0])
	c := s.request(300, 30)
	maker := s.at(c, 0)
	s.awaitClients()
	for range 3 { // a draft and its repeat show nothing
		s.awaitCheck(maker)
	}
	s.crash(maker, betweenTurns, false, false)
	s.runFor(100 * time.Millisecond)
	next := s.askAbout(c, 300, 5)
	s.awaitClients()
	s.expect(next.reused > 0, "the prefix was computed again")
	s.verdict()
}

func TestADrainCostsNoPrefix(t *testing.T) {
	for _, tokens := range []int{30, 300} {
		s := newChecked(t, 2, standbys, cachesForLong)
		s.awaitCheck(s.processes[0])
		c := s.request(300, tokens)
		maker := s.at(c, 0)
		s.awaitTokens(c, 30)
		maker.drain()
		s.awaitClients()
		misses := slices.DeleteFunc(s.askSteadily(c, 5), func(next *client) bool { return next.reused > 0 })
		s.expect(maker.dead && len(misses) == 0, "%d requests missed the cache", len(misses))
	}
}
