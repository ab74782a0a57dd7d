package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// movedUnseen has a stage of a stream move to a process that the other gateway, which has lost the directory, cannot know.
// The client then hangs up, during a step there.
func movedUnseen(t *testing.T, oldCursor bool) (s *script, c *client, stale *process) {
	t.Helper()
	s = newScript(t, replicas(2), twoGateways)
	c = s.resumable(400)
	unheard := c.stream
	stale = s.pick(func(p *process) bool { return p.owner != nil && p != unheard.gateway })
	s.after(time.Minute, loseDirectory(s.world, stale))
	s.runFor(time.Second)
	before := unheard.route[1]
	move(s.world, s.at(c, 1))
	if oldCursor {
		c.stream = nil
	}
	s.await("the handover", func() bool {
		return unheard.route[1] != before && strings.HasPrefix(unheard.route[1].Name, before.Name)
	})
	s.runFor(100 * time.Millisecond)
	s.next(record.Stepped, 1)
	c.stream, c.refusedBy = unheard, unheard.gateway
	c.hangUp(0)
	return s, c, stale
}

func TestAGatewayWithNoDirectoryLeavesAResumeToOneThatKnowsItsStage(t *testing.T) {
	for _, oldCursor := range []bool{false, true} {
		s, c, _ := movedUnseen(t, oldCursor)
		c.connect()
		s.verdict()
		measured(t, "%d steps ran again", s.stepsAgain())
		s.expect(c.err == nil && s.stepsAgain() == 0, "old cursor: %v: it ended with %v, and %d steps ran again", oldCursor, c.err, s.stepsAgain())
	}
}

func TestAGatewayWithNoDirectoryTakesAResumeThatNoOtherDoes(t *testing.T) {
	s, c, stale := movedUnseen(t, false)
	since := s.now
	c.via = stale
	c.connect()
	s.awaitTokens(c, 1)
	s.expect(s.now-since < 3*time.Second, "its next token took %v", s.now-since)
	s.verdict()
	var redone error
	if again := s.stepsAgain(); again > 0 {
		redone = fmt.Errorf("%d steps ran again", again)
	}
	known.Fails(t, "stale-gateway-redoes-step", redone)
}
