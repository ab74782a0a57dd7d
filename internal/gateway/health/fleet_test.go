package health

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

const machineCount, perMachine = 12, 4

// quietLink is that of a holder which answers, and runs nothing for this gateway.
type quietLink struct{}

func (quietLink) Running() int                     { return 0 }
func (quietLink) Bound() bool                      { return false }
func (quietLink) Awaited() bool                    { return false }
func (quietLink) FieldBytes(bool) int              { return 0 }
func (quietLink) Revoked() bool                    { return false }
func (quietLink) PermitEnd() clock.Time            { return 0 }
func (quietLink) Silence(clock.Time) time.Duration { return 0 }
func (quietLink) QuietSince() clock.Time           { return clock.Never }
func (quietLink) Session() *link.Session           { return nil }

// newFleet returns a detector with a whole replica on each machine.
func newFleet() (*Detector, []*Holder) {
	d := New(Config{Permit: 120 * time.Millisecond, Stages: perMachine, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)})
	var holders []*Holder
	for i := range machineCount * perMachine {
		machine := i / perMachine
		holders = append(holders, &Holder{Link: quietLink{}, Instance: uint64(i + 1), Replica: machine, Stage: i % perMachine, Host: strconv.Itoa(machine)})
	}
	d.Set(holders)
	return d, holders
}

// strainMachines makes so many machines strained for good, from the first.
func (d *Detector) strainMachines(count int) {
	d.strain = strain{machines: machineCount, timed: machineCount, strained: count, late: time.Duration(count) * time.Second}
	for _, m := range d.domains[:count] {
		m.lateness = lateness{longest: time.Second, until: clock.Never, counted: time.Second}
	}
}
