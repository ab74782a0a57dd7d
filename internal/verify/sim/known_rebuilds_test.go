package sim

import (
	"fmt"
	"testing"
	"time"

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
