package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// awaitRightAnswer runs until all clients are done, and demands this one's tokens.
func (s *script) awaitRightAnswer(c *client) {
	s.t.Helper()
	s.awaitClients()
	s.expect(c.err == nil && slices.Equal(c.request.Seen, c.want) && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
}

func (s *script) gatewayBesides(gateway *process) *process {
	return s.pick(func(p *process) bool { return p.owner != nil && p != gateway })
}

// The gateway is cut off with its stream's whole route, and does not learn that the client has gone elsewhere.
func TestKnownAStreamInASplitRunsBesideItsResume(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3, replicas(5), ownMachines)
	c := s.streaming(20)
	gateway, last := c.stream.gateway, s.at(c, 2)
	s.after(5*time.Second, s.partFrom(append(s.machineOf(last), gateway)...))
	c.resumeElsewhere()
	s.awaitTokens(c, 1)
	before := s.count(record.Stepped, last)
	s.runFor(3 * time.Second)
	beside := s.count(record.Stepped, last) - before
	s.awaitRightAnswer(c)
	known.Fails(t, "split-runs-stream-twice", atMost("steps of the old stream after its resume's first token", beside, 0))
}

// The stage lives and has the step's result, but from outside, its zone seems to have lost power.
func TestKnownAStageInACutOffZoneLosesItsStepInFlight(t *testing.T) {
	t.Parallel()
	stepsAgain := func(cut time.Duration) int {
		s := withJuries(t, 1, 3, replicas(5), ownMachines)
		c := s.streaming(20)
		zone := append(s.machineOf(s.next(record.Stepped, 2).by), s.gatewayBesides(c.stream.gateway))
		s.after(cut, s.partFrom(zone...))
		s.awaitRightAnswer(c)
		return s.stepsAgain()
	}
	expectNil(t, atMost("steps that ran again after a brief cut", stepsAgain(50*time.Millisecond), 0))
	known.Fails(t, "cut-off-zone-redoes-step", atMost("steps that ran again", stepsAgain(time.Second), 0))
}

// The token takes longer to pass all stages than the gateway stops before the leases end.
func TestKnownAZoneThatIsCutOffRedoesASlowStepOfItsOwnGateway(t *testing.T) {
	t.Parallel()
	again := 0
	for seed := range uint64(4) {
		again += stepsAgainInCutZone(t, seed, 4, 400*time.Millisecond)
	}
	known.Fails(t, "cut-off-zone-redoes-step", atMost("steps that ran again", again, 0))
}
