package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Random runs seldom get here, so these safeguards have a script.
var notesMutants = []policyMutant{
	{"notes in copies", "TestATokenThatOnlyACopyHadKeepsItsNote", []patch{
		{"stage/holder/copying.go", "payload = b.appendNotes(payload, m.From, f.Next())", ""},
	}},
	{"notes of a rebuild", "TestATokenThatOnlyACopyHadKeepsItsNote", []patch{
		{"stage/holder/job.go", "if step.Notes != nil {", "if step.Position >= b.resume {"},
	}},
}

// The last stage dies with a token that its standby has, and the gateway lacks. If the standby dies too, a rebuild gives it.
func TestATokenThatOnlyACopyHadKeepsItsNote(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newSeededScript(t, seed, standbys, withNotes)
		c := s.resumable(100)
		s.awaitTokens(c, 20)
		g, gateway := c.stream.generation, s.gateway()
		last := s.next(record.Stepped, 2).by
		s.block(last, gateway)
		s.runFor(20 * time.Millisecond)
		gateway.turn(func(now clock.Time) { gateway.owner.Load(g.Spare(2), wire.CatchingUp, now) })
		s.runFor(30 * time.Millisecond)
		s.crash(last, betweenTurns, true, false)
		crowned := s.next(record.Current, 2)
		s.expect(crowned.From > g.Delivered(), "seed %d: the standby has no new token", seed)
		if seed%2 == 1 {
			s.crash(s.at(c, 2), betweenTurns, false, false)
		}
		s.finish()
		measured(t, "seed %d: %d wrong notes", seed, len(s.problems))
	}
}
