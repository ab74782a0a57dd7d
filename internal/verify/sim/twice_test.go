package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// A second subscription has the source send its whole log again, as after a detour.
func TestAReaderThrowsAwayWhatItIsSentTwice(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c := s.streaming(20)
	source, reader := s.at(c, 0), s.at(c, 1)
	s.sendAs(reader, source, &wire.Subscribe{Pair: wire.Pair{Reader: s.bindingAt(c, 1), Source: s.bindingAt(c, 0)}, Stage: 1, Credit: 1000})
	s.runFor(100 * time.Millisecond)
	s.expect(s.count(record.Fenced, reader) > 0, "nothing came twice")
	s.finishSmoothly()
}

// bindingAt returns the id of the binding that runs a stage of a client's latest generation.
func (s *script) bindingAt(c *client, stage int) (id uint64) {
	for _, e := range s.record {
		if e.Kind == record.Current && e.Stage == stage && e.Generation == c.generations[len(c.generations)-1] {
			id = e.Binding
		}
	}
	return id
}

// sendAs sends a message that its sender's own code has not.
func (s *script) sendAs(from, to *process, m wire.Message) {
	from.turn(func(clock.Time) {
		from.links.Each(func(session *link.Session) {
			if session.Peer().Instance == to.links.Instance() {
				new(wire.Coder).Send(session, m)
			}
		})
	})
}
