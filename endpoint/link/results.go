package link

import "fernhollow.example/baton/internal/sys/clock"

// This file keeps results from outlasting the name under which they were sent. Other messages may wait for a proof
// of any later name. But if an instance has lost its name, each session on which a result is still on its way ends.

// results counts a session's messages.
type results struct {
	all      uint64
	sent     uint64 // up to the last result
	disowned uint64 // the same, when the instance last lost a name
}

// SentResults says that the last message was a result.
func (s *Session) SentResults() { s.out.results.sent = s.out.results.all }

// DisownResults is for an instance that is about to take another name, though its lease has ended.
func (t *Table) DisownResults() {
	for _, s := range t.sessions {
		s.out.results.disowned = s.out.results.sent
	}
}

// Unrenewed reports whether the lease has ended while this process was running, so that it may yet be extended.
func (t *Table) Unrenewed(now clock.Time) bool { return now >= t.leaseEnd && t.awakeAt < t.leaseEnd }

// endsForResults ends the session if a greeting disowns a message that has yet to be delivered.
func (s *Session) endsForResults(g *greeting, now clock.Time) bool {
	undelivered := g.disowned > s.intake.messages && !s.closed
	if undelivered {
		s.table.end(s, Forgotten, now)
	}
	return undelivered
}
