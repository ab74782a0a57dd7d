package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// A proxy has resumed the stream twice, and its client has heard nothing since before the first time.
func TestAResumeThatIsBehindAnotherRedoesNoStep(t *testing.T) {
	t.Parallel()
	shapes := map[string]func(*setup){
		"exact": func(*setup) {}, "standbys": standbys, "large logs": wideActivations, "notes": func(s *setup) { s.notes = true },
		"inexact": func(s *setup) { inexact(s); s.notes = true },
	}
	for shape, change := range shapes {
		for _, away := range []time.Duration{0, 2 * time.Second, 10 * time.Second} {
			s := newScript(t, twoGateways, change)
			c := s.resumable(60)
			s.awaitTokens(c, 5)
			seen, cursor := slices.Clone(c.request.Seen), c.request.Earlier
			for range 2 {
				s.awaitTokens(c, 10)
				c.hangUp(0)
				s.runFor(50 * time.Millisecond)
				c.connect()
			}
			s.awaitTokens(c, 10)
			c.stream = nil // it runs on
			s.runFor(away)
			if away > 5*time.Second {
				s.replaceHolders(c)
			}
			c.request.Seen, c.request.Earlier, c.resumedFrom = seen, cursor, len(seen)
			c.connect()
			s.expectNoRepeat(c, fmt.Sprintf("%s, after %v", shape, away))
		}
	}
}

// replaceHolders drains the stages that a client's stream has used.
func (s *script) replaceHolders(c *client) {
	s.forStages(func(p *process) {
		if slices.Contains(c.holders, p.name) && s.count(record.Stepped, p) > 0 {
			p.drain()
		}
	})
	s.runFor(10 * time.Second)
}

func TestAResumeThatIsBehindAnotherFindsAStageThatHasMoved(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(2))
	c := s.resumable(2000)
	seen, cursor := slices.Clone(c.request.Seen), c.request.Earlier
	s.awaitTokens(c, 10)
	c.hangUp(0)
	c.connect()
	s.awaitTokens(c, 10)
	s.kill(s.at(c, 0))
	s.awaitTokens(c, 100)
	c.stream, c.request.Seen, c.request.Earlier, c.resumedFrom = nil, seen, cursor, len(seen)
	since := len(s.record) - 200
	c.connect()
	s.awaitTokens(c, 150)
	expectNil(t, atMost("steps of the heir that ran again", s.stepsAgainSince(since), 0))
}
