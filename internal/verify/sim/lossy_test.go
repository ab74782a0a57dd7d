package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

// Lost packets and earlier pauses must neither delay a verdict for long, nor bring a false one.

func TestLostPacketsDoNotDelayAVerdict(t *testing.T) {
	for _, target := range []string{"machine", "zone"} {
		for _, stages := range []int{1, 2} {
			t.Run(fmt.Sprint(target, " with ", stages), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					file := zonedWorkload(9, faultPlan{Do: "power-loss", Target: target})
					file.Seed, file.Cluster.Stages = file.Seed+seed, stages
					file.Faults = append(file.Faults, faultPlan{At: 2, Do: "loss", Target: "all-machines", Percent: 0.5, For: 6})
					r := playAll(t, file)
					measured(t, "seed %d: the worst extra wait was %.0f ms", seed, ms(r.fired[1].worstExtra))
					if r.fired[1].worstExtra > time.Second || r.evictions() == 0 {
						t.Error("want a failover, within a second")
					}
				}
			})
		}
	}
}

// Where every machine loses a few packets, none is clean. One that loses many must still stand out.
func TestOnlyHeavyLossCostsAMachineItsWork(t *testing.T) {
	t.Parallel()
	for _, percent := range []float64{0.5, 10} {
		r := annoy(annoyance{start: func(r *replay) {
			losing(9, 0.5).start(r)
			r.stageHosts[0].loss = percent / 100
		}}, 4, 1)
		moved := r.waits.moves["it is slow"]
		if measured(t, "at %v%%, %d stages moved off", percent, moved); (moved > 0) != (percent > 2) {
			t.Error("want moves for heavy loss alone")
		}
	}
}

// A witness reaches the stage while only the gateway's link to it is dead. That says nothing of a loss a moment later.
func TestAWitnessIsAskedAgainAboutAStageThatItReached(t *testing.T) {
	t.Parallel()
	s := onMachines(t, 1)
	stage := s.at(s.clients[0], 1)
	s.block(stage, s.gateway())
	s.runFor(s.permit + s.permit/6)
	s.crash(stage, betweenTurns, true, true)
	lostAt := s.now
	s.await("an eviction", func() bool { return s.gateway().owner.Counts().Evictions > 0 })
	s.expect(s.now-lostAt < 3*s.permit, "measured: it was given up after %v", s.now-lostAt)
	s.finish()
}

// Its first pauses are short. The last would cost a machine with no such record its work.
func TestAMachineThatHasLatelyPausedGetsTimeForALongerPause(t *testing.T) {
	t.Parallel()
	s := twoMachines(t)
	for _, length := range []int{115, 115, 115, 115, 250} {
		for _, p := range s.processes {
			if p.holder != nil && p.info.Host == "0" {
				s.freezeFor(p, betweenTurns, time.Duration(length)*time.Millisecond)
			}
		}
		s.runFor(400 * time.Millisecond)
	}
	s.expectNoEviction()
}

func TestEarlierPausesDoNotExcuseASilentZone(t *testing.T) {
	t.Parallel()
	file := zonedWorkload(9, faultPlan{Do: "power-loss", Target: "zone"})
	r := newReplay(file, replayOptions{trace: tracer()})
	for i := range 5 {
		for j, h := range r.stageHosts {
			r.at(2+seconds(i)/2+seconds(j)/20, func() { r.stopHost(h, 115*time.Millisecond) })
		}
	}
	r.run()
	if worst := r.fired[0].worstExtra; worst > 2*silentLoss || r.evictions() == 0 {
		t.Errorf("measured: the zone's loss cost %v", worst)
	}
}

func TestAMoveSaysWhatItsVerdictWaitedFor(t *testing.T) {
	t.Parallel()
	s := onMachines(t, 1)
	c := s.clients[0]
	s.freezeFor(s.at(c, 1), betweenTurns, time.Second)
	s.await("a move", func() bool { return len(c.moves) > 0 })
	got := c.moves[0].Silence
	s.expect(got.Lasted >= s.permit && got.Lasted < 2*s.permit && got.WaitedFor != "", "measured: the move says %+v", got)
	s.crash(s.at(c, 0), betweenTurns, false, false)
	s.await("another", func() bool { return c.moves[len(c.moves)-1].Stage == 0 })
	s.expect(c.moves[len(c.moves)-1].Silence == owner.Silence{}, "measured: so does that off a stage which exited")
	s.finish()
}
