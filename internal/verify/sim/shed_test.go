package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// The first stream ends as completed, and so leaves only its results, as does one whose memory is wanted.
func TestAResumeWithNoStateRebuildsItsStagesTogether(t *testing.T) {
	t.Parallel()
	const prompt = 3000
	for name, change := range map[string]func(*setup){"small logs": func(*setup) {}, "large logs": wideActivations, "inexact": inexact, "standbys": standbys} {
		for _, missed := range []time.Duration{0, 200 * time.Millisecond} {
			s := newScript(t, replicas(2), change, func(s *setup) { s.stages = 4 })
			c := s.streaming(prompt)
			unheard := c.stream
			c.stream = nil
			s.runFor(missed)
			length := unheard.generation.Length()
			s.await("a token", func() bool { return unheard.generation.Length() > length })
			unheard.gateway.turn(func(now clock.Time) { unheard.gateway.owner.Cancel(unheard.generation, nil, now) })
			s.runFor(200 * time.Millisecond)
			c.tokenAt, c.longestWait = s.now, 0
			c.connect()
			s.finish()
			s.expect(c.longestWait < 3*prompt*s.cost/2, "%s, %v missed: it waited %v, and one stage's rebuild takes %v", name, missed, c.longestWait, prompt*s.cost)
		}
	}
}

// The stages answer over separate links, so one may ask for an heir before another has said that it has no state.
func TestAStageThatAnswersAResumeLateIsRebuiltWithTheOthers(t *testing.T) {
	t.Parallel()
	const prompt = 3000
	for stage := range 4 {
		s := newScript(t, replicas(2), func(s *setup) { s.stages = 4 })
		c := s.streaming(prompt)
		unheard, late := c.stream, s.at(c, stage)
		c.stream = nil
		length := unheard.generation.Length()
		s.await("a token", func() bool { return unheard.generation.Length() > length })
		unheard.gateway.turn(func(now clock.Time) { unheard.gateway.owner.Cancel(unheard.generation, nil, now) })
		s.runFor(200 * time.Millisecond)
		s.after(20*time.Millisecond, s.network.partition(&cut{blocks: func(from, to *process) bool { return from == late && to.owner != nil }}))
		c.tokenAt, c.longestWait = s.now, 0
		c.connect()
		s.finish()
		s.expect(c.longestWait < 3*prompt*s.cost/2, "stage %d: it waited %v, and one stage's rebuild takes %v", stage, c.longestWait, prompt*s.cost)
	}
}
