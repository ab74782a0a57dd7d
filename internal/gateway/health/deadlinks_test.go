package health

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// isolatedMachines has every holder link to its like on each other machine, and report for some time
// which of those links are dead. It returns the machines that were ever blamed.
func isolatedMachines(length time.Duration, troubled int, dead func(from, to int) bool) (blamed []int) {
	d, holders := newFleet()
	d.strainMachines(troubled)
	const failAt = 2 * time.Second
	for now := time.Millisecond; now < failAt+length; now += 50 * time.Millisecond {
		for _, h := range holders {
			report := wire.Report{}
			for _, other := range holders {
				switch {
				case other.Stage != h.Stage || other == h:
				case now > failAt && dead(h.Replica, other.Replica):
					report.Unheard = append(report.Unheard, other.Instance)
				default:
					report.Working++
				}
			}
			d.Heard(h, &report, now)
		}
		d.judgeLinks(now)
		for _, h := range holders {
			if h.Verdict == Isolated && !slices.Contains(blamed, h.Replica) {
				blamed = append(blamed, h.Replica)
			}
		}
	}
	slices.Sort(blamed)
	return blamed
}

func TestBlameGoesByTheShareOfDeadLinks(t *testing.T) {
	oneIsCut := func(from, to int) bool { return from == 5 || to == 5 }
	for name, test := range map[string]struct {
		length   time.Duration
		troubled int
		dead     func(from, to int) bool
		want     []int
	}{
		"one machine is cut off":                      {200 * time.Millisecond, 0, oneIsCut, []int{5}},
		"a third is cut off":                          {200 * time.Millisecond, 0, func(from, to int) bool { return from < 4 != (to < 4) }, []int{0, 1, 2, 3}},
		"links stall all over":                        {5 * time.Second, 0, func(from, to int) bool { return (to-from+machineCount)%machineCount <= 2 }, nil},
		"the link between two machines is dead":       {5 * time.Second, 0, func(from, to int) bool { return from+to == 1 }, nil},
		"a machine's links stall in a troubled fleet": {2 * time.Second, machineCount, oneIsCut, nil},
		"one is cut off for good in a troubled fleet": {maxTimeout + time.Second/2, machineCount, oneIsCut, []int{5}},
	} {
		if got := isolatedMachines(test.length, test.troubled, test.dead); !slices.Equal(got, test.want) {
			t.Errorf("%s: blamed %v, want %v", name, got, test.want)
		}
	}
}

func TestAnOldReportDoesNotMakeALinkDead(t *testing.T) {
	d, holders := newFleet()
	from, to, report := holders[0], holders[perMachine+1], &wire.Report{}
	stalled := &wire.Report{Unheard: []uint64{to.Instance}}
	d.Heard(from, stalled, time.Second)
	now := time.Second
	for ; now < time.Second+2*certainAfter; now += 50 * time.Millisecond {
		d.Heard(to, report, now)
		d.judgeLinks(now)
	}
	if d.Dead(from, to, now) || !from.wanted {
		t.Errorf("with no newer report, the link is dead: %v, and one is asked for: %v", d.Dead(from, to, now), from.wanted)
	}
	d.Heard(from, stalled, now)
	if d.judgeLinks(now); !d.Dead(from, to, now) {
		t.Error("a new report did not settle it")
	}
}
