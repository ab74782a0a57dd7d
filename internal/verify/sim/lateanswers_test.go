package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// These tests are about a resume whose furthest state is on a holder that answers late, or not at all.

// unheardHeir returns a client that has missed a failover of the middle stage, the heir, and how far that has got.
func unheardHeir(s *script) (c *client, heir *process, passed int) {
	c = s.streaming(20)
	unheard, before := c.stream, c.stream.route[1]
	c.stream, c.refusedBy = nil, unheard.gateway
	s.after(3*time.Second, s.part(unheard.gateway, []*process{s.pick(func(p *process) bool { return p.name == before.Name })}))
	s.await("the failover", func() bool { return unheard.route[1] != before })
	s.runFor(400 * time.Millisecond)
	return c, s.pick(func(p *process) bool { return p.name == unheard.route[1].Name }), unheard.generation.Delivered()
}

func TestAResumeWaitsForASuspectThatAnswersWithinAPermit(t *testing.T) {
	for name, suspect := range map[string]func(s *script, heir *process){
		"its neighbour has died": func(s *script, heir *process) {
			s.kill(s.pick(func(p *process) bool {
				return p.holder != nil && p.info.Replica == heir.info.Replica && p.info.Stage == 0
			}))
			s.freezeFor(heir, betweenTurns, 20*time.Millisecond)
			s.runFor(5 * time.Millisecond)
		},
		"its heartbeat is late": func(s *script, heir *process) {
			s.crowd(8, 80) // so that the other gateway watches it
			s.next(record.Stepped, 1)
			s.freezeFor(heir, betweenTurns, s.permit-5*time.Millisecond)
			s.runFor(s.permit - 15*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, replicas(2), twoGateways)
			c, heir, passed := unheardHeir(s)
			suspect(s, heir)
			since := len(s.record)
			c.connect()
			s.awaitClients()
			s.expect(!slices.ContainsFunc(s.record[since:], func(e recorded) bool {
				return e.Kind == record.Stepped && e.From < passed && slices.Contains(c.generations[1:], e.Generation)
			}), "steps ran again")
			s.finish()
		})
	}
}
