package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
)

func TestOnlyHungEnginesOnItsRouteExcuseAStall(t *testing.T) {
	for name, hung := range map[string]bool{"its engines hang in turn": true, "its stage is frozen": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, replicas(1), func(s *setup) { s.stages = 6 })
			c := s.streaming(20)
			for stage := range s.stages {
				s.at(c, stage).engine.hangsNext = hung
			}
			if !hung {
				s.freeze(s.at(c, 0), betweenTurns, false)
				s.hangs = append(s.hangs, hang{&process{name: "elsewhere"}, s.now, time.Minute})
			}
			s.awaitClients()
			s.expect(errors.Is(c.err, owner.ErrStalled) && s.heldUpByEngines(c) == hung, "it ended with %v, and excused is %v", c.err, !hung)
		})
	}
}

func TestAStageWithNoHolderExcusesOnlyAStallThatAHangCompletes(t *testing.T) {
	for _, hung := range []bool{true, false} {
		s := newScript(t, replicas(1))
		c := s.streaming(20)
		last := s.at(c, 2)
		s.after(12*time.Second, s.crash(s.at(c, 0), betweenTurns, false, false))
		s.runFor(time.Second)
		if last.engine.hangsNext = hung; !hung {
			s.freeze(last, betweenTurns, false)
		}
		s.awaitClients()
		s.expect(errors.Is(c.err, owner.ErrStalled) && s.heldUpByEngines(c) == hung, "it ended with %v, and excused is %v", c.err, !hung)
	}
}

// Each history is made up: from the start of a stall, a stage's only holder or the gateway is paused,
// then a call hangs, and then some other fault lasts.
func TestHangsMustOutweighWhatElseAStallHad(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		stagePause, gatewayPause, hung, other time.Duration
		killed, excused                       bool
	}{
		"a hang and another fault":                       {hung: 20 * second, other: 9 * second, excused: true},
		"a hang, another fault and a recovery":           {hung: 17 * second, other: 9 * second},
		"a hang, another fault, and too long a recovery": {hung: 15 * second, other: 9 * second},
		"a hang and more than one fault":                 {hung: 18 * second, other: 11 * second},
		"a hang and a recovery":                          {hung: 25 * second, excused: true},
		"an outage and a hang":                           {stagePause: 17 * second, hung: 11 * second, excused: true},
		"a hang, and then nothing wrong":                 {hung: 20 * second},
		"a hang and two other faults":                    {hung: 15 * second, other: 14 * second},
		"an outage and a moment's hang":                  {stagePause: 19 * second, hung: time.Millisecond},
		"an outage, a moment's hang, another fault":      {stagePause: 19 * second, hung: time.Millisecond, other: 10 * second},
		"a paused gateway and a hang":                    {gatewayPause: 17 * second, hung: 12 * second},
		"a long call whose process died at once":         {hung: 28 * second, killed: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, replicas(1))
			c := s.streaming(20)
			first, last, gateway := s.at(c, 0), s.at(c, 2), s.gateway()
			first.pauses = []span{{s.now, s.now + test.stagePause}}
			gateway.pauses = []span{{s.now, s.now + test.gatewayPause}}
			hangAt := s.now + test.stagePause + test.gatewayPause
			s.hangs = []hang{{last, hangAt, test.hung}}
			s.faults = []*span{{hangAt + test.hung, hangAt + test.hung + test.other}}
			if test.killed {
				last.die(false)
				s.replace(last)
			}
			for _, p := range s.processes {
				p.unleased = nil
			}
			c.endedAt = s.now + stallTime
			s.expect(s.heldUpByEngines(c) == test.excused, "excused is %v", !test.excused)
		})
	}
}

func TestAWipedDirectoryLeavesNoHolders(t *testing.T) {
	s := newScript(t, replicas(1))
	c := s.streaming(20)
	last := s.at(c, 2)
	for _, p := range s.processes { // so that none can claim its name again at once
		p.lease.tenure.End()
	}
	for range 4 {
		wipe(s.world, nil)
		s.runFor(s.lease - 100*time.Millisecond)
	}
	last.engine.hangsNext = true
	s.awaitClients()
	s.expect(errors.Is(c.err, owner.ErrStalled) && s.heldUpByEngines(c), "it ended with %v, and is not excused", c.err)
}

// The directory's outage ends in time, but the successor must then wait for the dead process's lease.
func TestAProcessWithNoLeaseIsNoHolder(t *testing.T) {
	s := newScript(t, replicas(1))
	c := s.streaming(20)
	last := s.at(c, 2)
	s.crash(s.at(c, 0), betweenTurns, false, false)
	s.rival(s.at(c, 0)) // at a new address, or it would serve as a guest
	s.after(healTime, s.directory.outage())
	s.runFor(time.Second)
	last.engine.hangsNext = true
	s.awaitClients()
	s.expect(errors.Is(c.err, owner.ErrStalled) && s.heldUpByEngines(c), "it ended with %v, and is not excused", c.err)
}

// A holder drops its reports to an idle gateway while their link is stalled, so it has to be asked.
func TestAnIdleHolderIsAnHeirAgainOnceItsCallEnds(t *testing.T) {
	s := newScript(t, replicas(2), oneStage, func(s *setup) { s.standby, s.hosts = placement.Never, 4 })
	first := s.streaming(10)
	stuck := s.at(first, 0)
	stuck.engine.stuckFor = 8 * time.Second
	s.runFor(4 * time.Second)
	first.cancel()
	s.runFor(time.Second)
	heal := s.network.partition(&cut{blocks: func(from, to *process) bool { return from == stuck && to.owner != nil }})
	s.runFor(6 * time.Second)
	heal()
	s.runFor(5 * time.Second)
	next := s.streaming(10)
	s.at(next, 0).die(false)
	began := s.now
	s.awaitTokens(next, len(next.request.Seen)+5)
	s.expect(s.now-began < recoveryTime, "the stream waited for %v", s.now-began)
}
