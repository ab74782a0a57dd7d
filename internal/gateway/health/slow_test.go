package health

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// busyLink is that of a holder which runs something for this gateway.
type busyLink struct{ quietLink }

func (busyLink) Running() int { return 1 }

// slowHolders has the holders that are picked send one report for some time, and then a healthy one
// like all others. It returns how many are slow at the end.
func slowHolders(picked func(*Holder) bool, report wire.Report, lasts, then time.Duration) int {
	d, holders := newFleet()
	healthy := wire.Report{CPU: wire.CPU{Used: 0.05}, Costs: wire.Costs{RecentTime: 2 * time.Millisecond, RecentPositions: 1}}
	const from = time.Second
	for now := time.Millisecond; now < from+lasts+then; now += 60 * time.Millisecond {
		for _, h := range holders {
			sent := healthy
			if picked(h) && now >= from && now < from+lasts {
				sent = report
			}
			h.Link, sent.Cores = busyLink{}, 1
			d.Heard(h, &sent, now)
		}
	}
	return len(slices.DeleteFunc(holders, func(h *Holder) bool { return h.Verdict != Slow }))
}

func TestWhoIsLeftForBeingSlow(t *testing.T) {
	machines := func(count int) func(*Holder) bool { return func(h *Holder) bool { return h.Replica < count } }
	one := func(h *Holder) bool { return h.Instance == 1 }
	starved, busy := wire.Report{CPU: wire.CPU{Used: 0.05, Queued: true}}, wire.Report{CPU: wire.CPU{Used: 0.24, Queued: true}}
	stopped := wire.Report{CPU: wire.CPU{Stopped: true}}
	costly := wire.Report{Costs: wire.Costs{RecentTime: 50 * time.Millisecond, RecentPositions: 1}}
	const brief, long = 130 * time.Millisecond, time.Second
	for name, test := range map[string]struct {
		picked      func(*Holder) bool
		report      wire.Report
		lasts, then time.Duration
		want        int
	}{
		"a starved machine":                 {machines(1), starved, brief, 0, perMachine},
		"one of four at work queues":        {one, starved, long, 0, 0},
		"it has not been well for long":     {machines(1), starved, long, wire.Probation - long, perMachine},
		"it has been well for long enough":  {machines(1), starved, long, wire.Probation + brief, 0},
		"a machine that is only busy":       {machines(1), busy, long, 0, 0},
		"four of twelve are all left":       {machines(4), starved, long, 0, 4 * perMachine},
		"so are six":                        {machines(6), starved, long, 0, 6 * perMachine},
		"the others have no cores for them": {machines(4), wire.Report{CPU: wire.CPU{Used: 0.9, Stopped: true}}, long, 0, 2 * perMachine},
		"or no memory":                      {machines(1), wire.Report{CPU: starved.CPU, Reserved: 1}, long, 0, 0},
		"all machines: none is left":        {machines(machineCount), starved, long, 0, 0},
		"one process is throttled":          {one, stopped, brief, 0, 1},
		"one engine is slow":                {one, costly, long, 0, 1},
		"one call was slow":                 {one, costly, brief, 0, 0},
	} {
		if got := slowHolders(test.picked, test.report, test.lasts, test.then); got != test.want {
			t.Errorf("%s: %d holders are slow, want %d", name, got, test.want)
		}
	}
}

func TestIdleHoldersGoWithTheirStarvedMachine(t *testing.T) {
	d, holders := newFleet()
	holders[0].Link, holders[perMachine].Link = busyLink{}, busyLink{}
	for now := time.Second; now < time.Second+130*time.Millisecond; now += 60 * time.Millisecond {
		for _, h := range holders {
			d.Heard(h, &wire.Report{Cores: 1, CPU: wire.CPU{Used: 0.05, Queued: h == holders[0]}}, now)
		}
	}
	if slow := len(slices.DeleteFunc(holders, func(h *Holder) bool { return h.Verdict != Slow })); slow != perMachine {
		t.Errorf("%d holders are slow, want %d", slow, perMachine)
	}
}

func TestSlowHolderStaysIfItsPeersWaitForCoresToo(t *testing.T) {
	d, holders := newFleet()
	hear := func(wait, now time.Duration) {
		for _, h := range holders {
			h.Link = busyLink{}
			d.Heard(h, &wire.Report{CPUWait: wait}, now)
		}
	}
	hear(maxFitWait, time.Second)
	d.Heard(holders[0], &wire.Report{CPU: wire.CPU{Stopped: true}}, time.Second)
	during := holders[0].Verdict
	hear(0, 2*time.Second)
	hear(0, 2*time.Second)
	if during != Serving || holders[0].Verdict != Serving {
		t.Errorf("it was %v in the shortage, and %v after it", during, holders[0].Verdict)
	}
}

func TestProbationDoublesUpToALimitAndIsForgotten(t *testing.T) {
	var p probation
	now := time.Second
	for _, want := range []int{3, 6, 12, 24, 48, 48} {
		p.restart(wire.Probation, now)
		now += time.Second // trouble during a probation only starts it again
		if got := p.restart(wire.Probation, now) - now; got != time.Duration(want)*time.Second {
			t.Errorf("it lasts %v, want %d s", got, want)
		}
		now = p.until + time.Second
	}
	now += maxProbation
	if got := p.restart(wire.Probation, now) - now; got != wire.Probation {
		t.Errorf("after long service it lasts %v", got)
	}
}

func TestOverloadEndsALongProbation(t *testing.T) {
	for overloaded, want := range map[bool]Verdict{false: Slow, true: Serving} {
		d, holders := newFleet()
		for _, h := range holders {
			d.Heard(h, &wire.Report{}, time.Second)
		}
		h := holders[0]
		h.domain.probation.length = maxProbation
		d.markSlow(wire.Probation, time.Second, h)
		if overloaded {
			d.Overloaded()
		}
		if d.Heard(h, &wire.Report{}, 10*time.Second); h.Verdict != want {
			t.Errorf("with an overload: %v, it is %v", overloaded, h.Verdict)
		}
	}
}
