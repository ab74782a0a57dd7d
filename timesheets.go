package baton

import (
	"cmp"
	"runtime"
	"strings"
	"time"

	"fernhollow.example/baton/internal/operate/timesheet"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/cputime"
	"fernhollow.example/baton/model"
)

// This file gathers the counters from which a process tells where its time goes.

// Timesheet returns where the stage's last seconds went, as `baton status` and the live page get it. The JSON may change in any release.
func (s *Stage) Timesheet() []byte { return s.meter.Sheet() }

// Timesheet is as [Stage.Timesheet].
func (g *Gateway) Timesheet() []byte { return g.meter.Sheet() }

// sourceOf returns the test for the processes whose output some stage reads. Gateways come before stage 0.
func sourceOf(stage int) func(name string) bool {
	return func(name string) bool {
		if stage == 0 {
			return strings.HasPrefix(name, roster.GatewayPrefix)
		}
		_, _, its, err := roster.ParseStageName(roster.PublicName(name))
		return err == nil && its == stage-1
	}
}

// totalsReader returns the function that reads a stage's counters, once it listens.
func (s *Stage) totalsReader(stage int, engine model.Engine) func() *timesheet.Totals {
	isSource, engineUsage := sourceOf(stage), usageReader(engine)
	return func() *timesheet.Totals {
		n := s.process.Node
		t := &timesheet.Totals{Name: n.Name(), IsSource: isSource, Traffic: n.Traffic(), Engine: engineUsage()}
		n.Inspect(func(now clock.Time) {
			timing := s.holder.Timing(now)
			t.At, t.Ran, t.Starved = now, cputime.Ran(), timing.Starved
			t.Busy, t.Gaps, t.Positions = timing.Busy, timing.Gaps, timing.Positions
			t.Phases[timesheet.Queue], t.Phases[timesheet.Compute] = timing.Tokens.Queue, timing.Tokens.Model
			t.Phases[timesheet.FirstQueue], t.Phases[timesheet.FirstCompute] = timing.Prompts.Queue, timing.Prompts.Model
		})
		if t.SampleTook, t.SampleRan = s.holder.Appetite(); s.store != nil {
			t.Reading = s.store.Reading()
		}
		return t
	}
}

// usageReader follows the processes of an engine that has its own. Finding them is dear, so that is done again only when one has ended.
func usageReader(engine model.Engine) func() cputime.Usage {
	apart, ok := engine.(interface{ Processes() []int })
	if !ok {
		return func() cputime.Usage { return cputime.Usage{} }
	}
	pids := apart.Processes()
	return func() cputime.Usage {
		usage, all := cputime.Of(pids)
		if !all {
			pids = apart.Processes()
		}
		return usage
	}
}

// startMeter needs a gateway that listens.
func (g *Gateway) startMeter() {
	n, isSource, stalls := g.process.Node, sourceOf(g.spec.Stages), new(timesheet.Stalls)
	go stalls.Watch(n.Context())
	g.meter.Start(n.Context(), func() *timesheet.Totals {
		cpu := cputime.Read()
		t := &timesheet.Totals{
			Name: n.Name(), IsSource: isSource, Traffic: n.Traffic(), Ran: cpu.Ran, Starved: cpu.Queued, Stalled: stalls.Total(),
			Threads: min(runtime.GOMAXPROCS(0), runtime.NumCPU()),
		}
		n.Inspect(func(now clock.Time) { t.At, t.Phases = now, g.phases })
		return t
	})
}

// timeToken counts the wait for a token that has come. Batch work is promised no pace.
func (k *sink) timeToken(wait time.Duration) {
	if k.tier == Batch {
		return
	}
	phases := &k.gateway.phases
	if k.midStream() {
		phases[timesheet.Whole].Add(wait, 1)
	} else {
		admission := k.story.beganAt - cmp.Or(k.arrivedAt, k.story.beganAt)
		phases[timesheet.FirstQueue].Add(admission, 1)
		phases[timesheet.FirstWhole].Add(admission+wait, 1)
	}
	phases[timesheet.Sending].Add(time.Duration(k.gateway.deliveryWait.Load()), 1)
}
