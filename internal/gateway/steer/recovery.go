package steer

import (
	"maps"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file has the streams that a large loss has stopped go on first. New standbys, and moves for the sake of balance, wait for that.
//
// A zone's loss takes two thirds of all standbys: half of those are lost, and half take over. Making them again costs
// several times what the takeovers do. No holder can put the two in order, since it shares its cores with other holders.
// See journal/streams-before-copies.md.

// A gateway is recovering while over one in recoveryShare of its streams are stopped, and over fewStopped.
const recoveryShare, fewStopped = 20, 10

// zoneRecovery is how long after a verdict on a zone the last of its streams should have gone on.
const zoneRecovery = 600 * time.Millisecond

// stopped has the streams that have had no token since they lost a stage or a gateway, with their length then.
type stopped map[*owner.Generation]int

// note takes a stream that has lost a stage or is about to, or one that has just resumed.
func (all stopped) note(g *owner.Generation) {
	if !isBatch(g) && !inPrompt(g) {
		all[g] = g.Length()
	}
}

// prune forgets those that have gone on. One that waits for long must not keep the others unprotected.
func (all stopped) prune(now clock.Time) {
	maps.DeleteFunc(all, func(g *owner.Generation, length int) bool {
		return g.Ended() || g.Length() > length || now-g.ProgressAt() > longRepair
	})
}

// recovering also holds just after a verdict on a zone. This gateway may have lost only standbys there, while the
// others' streams wait for the same survivors, and the zone's own streams have yet to resume.
func (s *Gateway) recovering() bool {
	return len(s.stopped) > max(s.Live()/recoveryShare, fewStopped) || s.tickedAt < s.zoneRecoversAt
}

// tendStopped is called at each look, once the verdicts have been followed.
func (s *Gateway) tendStopped(now clock.Time) {
	for _, pending := range s.searches {
		if pending.scout == nil {
			s.stopped.note(pending.generation)
		}
	}
	s.stopped.prune(now)
}
