package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// These tests are about resumes whose own holders are well, while some other holder cannot answer their search.

// longestOfResumes has a new client hang up and resume five times a second, and returns the longest that any waits.
func (s *script) longestOfResumes(via *process, span time.Duration) time.Duration {
	s.t.Helper()
	var clients []*client
	for range span / (200 * time.Millisecond) {
		c := s.newClient(0, 20, 12)
		c.via = via
		s.runFor(200 * time.Millisecond)
		if len(c.request.Seen) > 0 && !c.done {
			c.hangUp(0)
			c.connect()
			clients = append(clients, c)
		}
	}
	s.awaitClients()
	s.expect(len(clients) > 10 && countFailed(clients) == 0, "measured: of %d resumes, %d failed", len(clients), countFailed(clients))
	return longestWait(clients)
}

// Each resume has all three judged anew, and their verdicts never come at one moment.
func TestMachinesThatAreLostInTurnHoldNoResumeUp(t *testing.T) {
	t.Parallel()
	for _, stages := range []int{1, 2} {
		s := newScript(t, replicas(9), ownMachines, slowSteps, func(s *setup) { s.stages = stages })
		for i := range 3 {
			lost := s.stagesWhere(func(p *process) bool { return p.info.Replica == i })
			s.after(time.Duration(i)*1200*time.Millisecond, func() { s.part(s.gateway(), lost) })
		}
		longest := s.longestOfResumes(nil, 12*time.Second)
		s.expect(longest < 4*time.Second, "measured: with %d stages, a resume waited %v", stages, longest)
	}
}

func slowSteps(s *setup) { s.stepDelay = 30 * time.Millisecond }

// nearAndFar returns the second one's stages too. The gateways are on them in turn.
func nearAndFar(t *testing.T, gateways int, more ...func(*setup)) (*script, []*process) {
	t.Helper()
	s := withJuries(t, 1, gateways, append(more, replicas(2), ownMachines, slowSteps, func(s *setup) { s.gatewaysBeside = true })...)
	return s, s.stagesWhere(func(p *process) bool { return p.info.Replica == 1 })
}

// streamingOn leaves only a client whose route is on some stages.
func (s *script) streamingOn(stages []*process, via *process) *client {
	for {
		if c := s.streamingVia(via, 400); slices.Contains(stages, s.at(c, 0)) {
			for _, other := range s.clients[:c.number] {
				other.cancel()
			}
			return c
		}
	}
}

// It stays only for the results of a gateway that has lost power, and needs a lease to say that it has no others.
func TestADrainingStageWithNoJuryAnswersResumes(t *testing.T) {
	t.Parallel()
	s, far := nearAndFar(t, 3)
	near, lost := s.liveGateways()[0], s.liveGateways()[1]
	c := s.streamingOn(far, lost)
	s.next(record.Stepped, 0)
	c.stream, c.done = nil, true
	s.crash(lost, betweenTurns, true, false)
	for _, p := range far {
		p.drain()
	}
	s.runFor(10 * time.Second)
	s.expect(!far[0].dead && far[0].holder.Live() == 0, "the stage has left, or still has work")
	s.directory.outage()
	s.crash(s.liveGateways()[1], betweenTurns, true, false) // which leaves no jury
	s.runFor(4 * time.Second)
	longest := s.longestOfResumes(near, 3*time.Second)
	s.expect(longest < time.Second, "measured: a resume waited %v", longest)
}

// It waits for the directory since it has work, and only the gateway can take that away. Nobody else can witness.
func TestTheOnlyOtherMachineLosesItsWorkIfItWakesWithNoLease(t *testing.T) {
	t.Parallel()
	s, far := nearAndFar(t, 1)
	s.directory.outage()
	s.runFor(3 * time.Second)
	c := s.streamingOn(far, s.gateway())
	s.after(2200*time.Millisecond, forAll(far, func(p *process) func() { return s.freeze(p, betweenTurns, false) }))
	s.awaitRightAnswer(c)
	s.expect(c.err == nil && c.longestWait < 5*time.Second, "measured: it waited %v, and ended with %v", c.longestWait, c.err)
}

// The stage gives its work up by itself only a whole lease after it has woken.
func TestALongLeaseKeepsNoWorkOnAMachineThatWakesWithNone(t *testing.T) {
	t.Parallel()
	const lease = 8 * time.Second
	s, far := nearAndFar(t, 1, func(s *setup) { s.lease = lease })
	s.directory.outage()
	s.runFor(3 * time.Second)
	c := s.streamingOn(far, s.gateway())
	s.after(lease, forAll(far, func(p *process) func() { return s.freeze(p, betweenTurns, false) }))
	s.awaitRightAnswer(c)
	s.expect(c.err == nil && c.longestWait < lease+5*time.Second, "measured: it waited %v, and ended with %v", c.longestWait, c.err)
}

// To the gateway this is a cut of its own machine, in which going on would run steps again.
func TestKnownTheOnlyOtherMachineIsLostWithNoDirectory(t *testing.T) {
	t.Parallel()
	s, far := nearAndFar(t, 1)
	s.directory.outage()
	s.runFor(3 * time.Second)
	c := s.streamingOn(far, s.gateway())
	for _, p := range far {
		p.die(true)
	}
	lostAt, seen := s.now, len(c.request.Seen)
	s.await("a token or the end", func() bool { return len(c.request.Seen) > seen+1 || c.done })
	known.Fails(t, "lone-machine-waits-for-the-other", atMost("seconds with no token", int((s.now-lostAt).Seconds()), 4))
}
