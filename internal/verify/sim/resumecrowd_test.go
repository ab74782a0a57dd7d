package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/known"
)

// These tests are about many resumes at once, in a cluster of many holders.

// crowdOnOneGateway returns 120 holders, and the streams of one of their two gateways, which are over 100.
func crowdOnOneGateway(t *testing.T) (*script, []*client) {
	t.Helper()
	s := newScript(t, replicas(40), twoGateways, func(s *setup) { s.stepDelay, s.eventLimit = 50*time.Millisecond, 10*maxEvents })
	all := s.crowd(260, 80)
	crowd := slices.DeleteFunc(slices.Clone(all), func(c *client) bool { return c.stream.gateway != all[0].stream.gateway })
	s.expect(len(crowd) > 100, "the gateway has only %d streams", len(crowd))
	return s, crowd
}

// resumeElsewhere leaves a client's stream running, unheard.
func (c *client) resumeElsewhere() {
	c.refusedBy, c.stream = c.stream.gateway, nil
	c.connect()
}

// Their gateway's permits have run out by the time that they come.
func TestALostGatewaysResumesDoNotAllAskEveryHolder(t *testing.T) {
	s, crowd := crowdOnOneGateway(t)
	questions, lost := 0, crowd[0].stream.gateway
	s.overhear = func(m wire.Message) {
		if _, asks := m.(*wire.Locate); asks {
			questions++
		}
	}
	for _, c := range crowd {
		c.stream = nil
	}
	s.kill(lost)
	s.runFor(2 * s.permit)
	for _, c := range crowd {
		c.connect()
	}
	s.awaitClients()
	s.expect(questions > 0 && questions < 5000 && countFailed(crowd) == 0, "%d resumes asked %d questions, and %d failed", len(crowd), questions, countFailed(crowd))
}

// It is TestAResumeLooksPastAHolderThatWasGivenUp, once the others have used up the questions.
func TestKnownAResumeInACrowdTrustsAHolderThatWasGivenUp(t *testing.T) {
	s, crowd := crowdOnOneGateway(t)
	c := crowd[0]
	unheard, before := c.stream, c.stream.route[0]
	s.after(3*time.Second, s.part(unheard.gateway, []*process{s.at(c, 0)}))
	c.stream = nil
	s.await("the failover", func() bool { return unheard.route[0] != before })
	s.runFor(400 * time.Millisecond)
	passed, since := unheard.generation.Delivered(), len(s.record)
	for _, other := range crowd[1:] {
		other.resumeElsewhere()
	}
	s.runFor(5 * time.Millisecond)
	c.refusedBy = unheard.gateway
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil, "it ended with: %v", c.err)
	var verdict error
	if again := slices.IndexFunc(s.record[since:], func(e recorded) bool {
		return e.Kind == audit.Stepped && e.From < passed && slices.Contains(c.generations[1:], e.Generation)
	}); again >= 0 {
		verdict = fmt.Errorf("position %d ran again", s.record[since+again].From)
	}
	known.Fails(t, "crowd-of-resumes-redoes-steps", verdict)
}
