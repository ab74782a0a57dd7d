package health

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

const machineCount, perMachine = 12, 4

// quietLink is that of a holder which answers, and runs nothing for this gateway.
type quietLink struct{}

func (quietLink) Running() int                     { return 0 }
func (quietLink) Awaited() bool                    { return false }
func (quietLink) Revoked() bool                    { return false }
func (quietLink) Silence(clock.Time) time.Duration { return 0 }
func (quietLink) Session() *link.Session           { return nil }

// isolatedMachines has every holder link to its like on each other machine, and report for some time
// which of those links are dead. It returns the machines that were ever blamed.
func isolatedMachines(length, delay time.Duration, dead func(from, to int) bool) (blamed []int) {
	d := New(Config{Permit: 120 * time.Millisecond, Stages: perMachine, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)})
	var holders []*Holder
	for i := range machineCount * perMachine {
		machine := i / perMachine
		holders = append(holders, &Holder{Link: quietLink{}, Instance: uint64(i + 1), Replica: machine, Stage: i % perMachine, Host: strconv.Itoa(machine)})
	}
	d.Set(holders)
	const failAt = 2 * time.Second
	for now := time.Millisecond; now < failAt+length; now += 50 * time.Millisecond {
		for _, h := range holders {
			report := wire.Report{CPUWait: delay}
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
		d.judgeEdges(now)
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
		length, delay time.Duration
		dead          func(from, to int) bool
		want          []int
	}{
		"one machine is cut off":                 {200 * time.Millisecond, 0, oneIsCut, []int{5}},
		"a third is cut off":                     {200 * time.Millisecond, 0, func(from, to int) bool { return from < 4 != (to < 4) }, []int{0, 1, 2, 3}},
		"one machine loses packets":              {200 * time.Millisecond, 0, func(from, to int) bool { return from == 5 && to < 3 }, []int{5}},
		"links stall all over":                   {5 * time.Second, 0, func(from, to int) bool { return (to-from+machineCount)%machineCount <= 2 }, nil},
		"the link between two machines is dead":  {5 * time.Second, 0, func(from, to int) bool { return from+to == 1 }, nil},
		"a starved machine's links stall":        {2 * time.Second, 50 * time.Millisecond, oneIsCut, nil},
		"a starved machine is cut off, for good": {maxGrace + time.Second/2, 50 * time.Millisecond, oneIsCut, []int{5}},
	} {
		if got := isolatedMachines(test.length, test.delay, test.dead); !slices.Equal(got, test.want) {
			t.Errorf("%s: blamed %v, want %v", name, got, test.want)
		}
	}
}
