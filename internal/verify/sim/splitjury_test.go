package sim

import (
	"testing"
	"time"
)

// A stream's stages and its gateway lose the rest. The gateway becomes a guest, in half of the runs by a restart. The
// stages join it with their state unless they wait for heirs, while the directory gives their names to successors.
// One of them pauses on the way.
func TestGuestsThatKeptTheirStateMeetTheirSuccessors(t *testing.T) {
	t.Parallel()
	met := 0
	for seed := range uint64(72) {
		s := withJuries(t, seed%36, 3)
		for range 6 {
			s.resumable(300)
		}
		c := s.clients[0]
		gateway, stages := c.stream.gateway, []*process{s.at(c, 0), s.at(c, 1), s.at(c, 2)}
		victim := oneOf(s.random, stages...)
		instance, began := victim.links.Instance(), s.now
		if seed < 36 {
			s.crash(gateway, betweenTurns, false, false)
			gateway = s.restart(gateway)
		}
		heal := s.partFrom(append(stages, gateway)...)
		for _, p := range stages {
			s.startStage(p.info.Replica, p.info.Stage, "", false)
		}
		pause := oneOf(s.random, 100*time.Millisecond, 700*time.Millisecond, 3*time.Second)
		s.after(s.upTo(4*time.Second), func() {
			s.after(pause, s.freeze(victim, oneOf(s.random, betweenTurns, beforeFlush, beforeSend), false))
		})
		s.runFor(oneOf(s.random, 2300*time.Millisecond, 3*time.Second, 6*time.Second))
		kept := victim.guest != nil && victim.links.Instance() == instance
		if named := s.directory.leases[victim.name]; kept && named != nil && named.holder != victim {
			met++
		}
		heal()
		s.reportCut(began, anyStage)
		s.verdict()
	}
	if measured(t, "%d had both their state and a successor", met); met == 0 {
		t.Error("want some")
	}
}
