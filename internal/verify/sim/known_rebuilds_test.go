package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/known"
)

// These open bugs rebuild state, and run no step twice.

// Every stream has lost its state by the end of the outage, so all are rebuilt at once.
func TestKnownStreamsComeBackSlowlyAfterAnOutage(t *testing.T) {
	const length = 8
	for _, outage := range []faultPlan{
		{At: 16, Do: "kill", Target: "gateway-machine", Count: 2, RestartAfter: length},
		{At: 16, Do: "pause", Target: "all-machines", For: length},
	} {
		t.Run(outage.Do, func(t *testing.T) {
			t.Parallel()
			file := smallWorkload(outage)
			file.Duration, file.Cluster.StepDelayMS = 40, 160
			file.Traffic = []trafficClass{{Streams: 400, Ramp: 15, Prompt: lengths{400, 1, 4000}, Output: lengths{160, 0.8, 1000}}}
			var verdict error
			if after := play(t, file, replayOptions{}).fired[0].worstExtra - length*time.Second; after > 5*time.Second {
				verdict = fmt.Errorf("a stream went on only %v after the outage", after)
			}
			known.Fails(t, "outage-rebuilds-every-stream", verdict)
		})
	}
}

// Each heir is in a slow call by the time that its rebuild is due, and large logs make earlier stages rebuild too.
func TestKnownAStreamIsPassedBetweenHoldersThatKeepSticking(t *testing.T) {
	t.Parallel()
	const call = 4 * time.Second
	var verdict error
	for seed := uint64(0); seed < 200 && verdict == nil; seed++ { // about one in 30 shows it
		s := newSeededScript(t, seed, replicas(2), wideActivations, func(s *setup) {
			s.standby, s.eventLimit, s.maxPositions = placement.ByBudget, 20*maxEvents, 4000
		})
		for range 8 {
			s.request(50, 700)
		}
		s.runFor(400 * time.Millisecond)
		for range 8 {
			if p := s.pick(func(p *process) bool { return p.holder != nil && p.holder.Live() > 0 }); p != nil {
				p.engine.stuckFor = call
			}
			s.runFor(time.Second + s.upTo(3*time.Second))
		}
		s.awaitClients()
		if wait := longestWait(s.clients); wait > 2*call {
			verdict = fmt.Errorf("on seed %d a stream waited %v, though no call took over %v", seed, wait, call)
		}
	}
	known.Fails(t, "sticking-holders-add-up", verdict)
}

// A server ends a stream at a stop string, which it finds only after the token has gone round again.
func TestKnownAResumeOfAStoppedStreamRebuildsHealthyStages(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c := s.resumable(60)
	stop := func(g *stream) {
		s.gateway().turn(func(now clock.Time) { s.gateway().owner.Cancel(g.generation, nil, now) })
	}
	unheard := c.stream
	c.stream = nil
	s.await("the stop string", func() bool { return unheard.generation.Length() == len(c.request.Prompt)+8 })
	s.runFor(5 * time.Millisecond)
	stop(unheard)
	s.runFor(time.Second)
	c.connect()
	s.await("the stop string again", func() bool { return len(c.request.Seen) == 8 })
	s.runFor(5 * time.Millisecond)
	stop(c.stream)
	s.runFor(time.Second)
	var verdict error
	for _, p := range s.processes {
		if s.count(record.Rebuilt, p) > 0 {
			verdict = fmt.Errorf("%v began a rebuild, though the stream needed no new token", p)
		}
	}
	known.Fails(t, "resume-of-stopped-stream-rebuilds", verdict)
}
