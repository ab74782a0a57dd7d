package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

const staleTime = 20 * time.Second

// movedUnseen has a stage of a stream move to a process that the other gateways, which have lost the directory, cannot know.
// The client then hangs up during a step there, and turns to one of those.
func movedUnseen(t *testing.T, oldCursor bool) (s *script, c *client, informed *process) {
	t.Helper()
	s = newScript(t, replicas(2), threeGateways)
	s.seatJuries()
	c = s.resumable(400)
	unheard := c.stream
	for _, p := range s.processes {
		if p.owner != nil && p != unheard.gateway {
			c.via = p
			s.after(staleTime, loseDirectory(s.world, p))
		}
	}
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
	c.stream = unheard
	c.hangUp(0)
	return s, c, unheard.gateway
}

func TestAGatewayWithNoDirectoryFindsAStageThatHasJoinedSince(t *testing.T) {
	t.Parallel()
	for _, oldCursor := range []bool{false, true} {
		for _, informedDies := range []bool{false, true} {
			s, c, informed := movedUnseen(t, oldCursor)
			if informedDies {
				s.kill(informed)
			}
			since := s.now
			c.connect()
			s.awaitTokens(c, 1)
			s.expect(s.now-since < 200*time.Millisecond, "measured: its next token took %v", s.now-since)
			s.expectNoStepAgain(c, fmt.Sprintf("old cursor: %v, its gateway died: %v", oldCursor, informedDies))
		}
	}
}

// The process leaves before the directory is back, so no watch ever tells of it.
func TestAGatewayForgetsAStageThatTheDirectoryDoesNotConfirm(t *testing.T) {
	t.Parallel()
	s, c, _ := movedUnseen(t, false)
	c.connect()
	s.awaitTokens(c, 1)
	newcomer := s.processes[len(s.processes)-1]
	s.expect(c.via.lists(newcomer), "the gateway has not heard of %v", newcomer)
	s.crash(newcomer, betweenTurns, true, true)
	s.runFor(staleTime + 2*time.Second)
	s.expect(!c.via.lists(newcomer), "measured: the gateway still lists %v", newcomer)
	s.finish()
}

// resumeFromGuests restarts some replicas and gateways of a cell with no directory. A stream on one of them then resumes in another cell.
func resumeFromGuests(t *testing.T, restarted, gateways int) (stepsAgain int) {
	t.Helper()
	s := newCells(t)
	s.directory.outage()
	s.runFor(3 * time.Second)
	var guests []*process
	for _, p := range s.stagesOf(1)[:restarted*s.stages] {
		p.die(false)
		guests = append(guests, s.restart(p))
	}
	for _, p := range s.gatewaysOf(1)[:gateways] {
		p.die(false)
		s.restart(p)
	}
	s.runFor(3 * time.Second)
	c := s.streamingVia(s.gatewaysOf(1)[0], 400)
	for !slices.Contains(guests, s.at(c, 1)) {
		c = s.streamingVia(s.gatewaysOf(1)[0], 400)
	}
	s.cutInAStep(c)
	c.via = s.gatewaysOf(3)[0]
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
	s.expect(gateways > 0 || c.via.owner.Stats().RelayedToState == 1, "measured: it did not go to its last owner's cell")
	return s.stepsAgain()
}

func TestAResumeFindsTheGuestsOfAnotherCell(t *testing.T) {
	for _, test := range []struct{ replicas, gateways int }{{2, 0}, {3, 0}, {2, 2}, {3, 2}} {
		t.Run(fmt.Sprintf("%d replicas and %d gateways", test.replicas, test.gateways), func(t *testing.T) {
			if again := resumeFromGuests(t, test.replicas, test.gateways); again > 0 {
				t.Errorf("%d steps ran again", again)
			}
		})
	}
}

// A cell borrows from the next, whose holders so hear of its stages, and could tell a gateway that has a guest.
func TestTheDirectorysReturnCostsNoHolderItsWork(t *testing.T) {
	for cell := 1; cell <= 3; cell++ {
		t.Run(fmt.Sprint("cell ", cell), func(t *testing.T) {
			s := newCells(t)
			heal, next := s.directory.outage(), cell%3+1
			gateway, restarted := s.gatewaysOf(next)[0], s.stagesOf(next)[5]
			s.runFor(3 * time.Second)
			for _, p := range append(s.stagesOf(cell)[:4], restarted) {
				p.die(false)
			}
			s.restart(restarted)
			s.runFor(4 * time.Second)
			c := s.streamingVia(gateway, 400)
			s.cutInAStep(c)
			c.connect()
			for range 12 {
				s.streamingVia(gateway, 400)
			}
			heal()
			s.awaitClients()
			s.expect(!slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Lost }), "measured: a holder lost its work")
		})
	}
}

// The gateway has dropped a forgotten stage during a cut, and knows it again only from its peers. It gets its name back last.
func TestTheReturnOfAWipedDirectoryCostsNoHolderItsWork(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3, replicas(2), ownMachines)
	gateway, forgotten := s.liveGateways()[0], s.stagesWhere(func(p *process) bool { return p.info.Replica == 0 })
	reconnect := forAll(forgotten, func(p *process) func() { return loseDirectory(s.world, p) })
	mend := forAll(forgotten, func(p *process) func() { return s.block(p, gateway) })
	s.directory.wipe()
	s.await("the gateway to drop them", func() bool { return len(gateway.owner.Peers()) == s.stages })
	heal := s.directory.outage()
	mend()
	s.runFor(3 * time.Second)
	c := s.streamingVia(gateway, 400)
	s.cutInAStep(c)
	c.connect()
	s.awaitTokens(c, 5)
	for range 6 {
		s.streamingVia(gateway, 400)
	}
	s.expect(slices.ContainsFunc(forgotten, func(p *process) bool { return p.live() > 0 }), "they have no work")
	heal()
	s.after(2*time.Second, reconnect)
	s.awaitClients()
	s.expect(!slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Lost }), "measured: a holder lost its work")
	s.expect(s.stepsAgain() == 0, "measured: %d steps ran again", s.stepsAgain())
}
