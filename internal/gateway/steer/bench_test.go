package steer

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// noNetwork never connects.
type noNetwork struct{ link.Network }

func (noNetwork) Dial(link.ConnID, string) {}

// healthyFleet is one gateway among many stages, 16 to a machine, that have all just reported.
type healthyFleet struct {
	*Gateway
	now       clock.Time
	instances uint64
}

func newHealthyFleet(stages int, size cells.Size) *healthyFleet {
	random, logger := rand.New(rand.NewPCG(1, 2)), slog.New(slog.DiscardHandler)
	spec := model.Spec{Name: "m", Stages: 4, MaxPositions: 1 << 12, StateBytes: 256, ActivationBytes: 64}
	f := &healthyFleet{now: time.Hour}
	f.Gateway = New(Config{Spec: spec, Permit: DefaultPermit, MaxGenerations: 1, CellSize: size, Random: random, Logger: logger})
	f.Start(link.NewTable(1, noNetwork{}, f, random, logger))
	f.links.SetName(link.Identity{Name: roster.GatewayName(0)}, clock.Never, f.now)
	var all []directory.Change
	for i := range stages / 24 {
		all = append(all, f.claim(roster.GatewayName(i), roster.Info{Role: roster.Gateway, Zone: fmt.Sprint(i % 3)}))
	}
	for i := range stages {
		all = append(all, f.stage(i, i/16))
	}
	f.Apply(all, f.now)
	f.deal()
	for _, l := range f.view.listed {
		report := &wire.Report{Others: 60 + random.IntN(40), Cores: 16, Memory: 1 << 30}
		report.Pace, report.Position = time.Microsecond, time.Microsecond
		policy{f.Gateway}.Heard(&l.peer, report, f.now)
	}
	f.Tick(f.now)
	return f
}

// deal stands in for the directory's store.
func (f *healthyFleet) deal() {
	if next := f.ReviewDeal(f.Dealt(), f.now); next != nil {
		f.SetDeal(next(), f.now)
	}
}

func (f *healthyFleet) claim(name string, info roster.Info) directory.Change {
	f.instances++
	info.Model, info.Protocol = f.fingerprint, wire.Protocol
	return directory.Change{Record: directory.Record{Name: name, Instance: f.instances, Meta: info.Encode()}}
}

func (f *healthyFleet) stage(i, machine int) directory.Change {
	info := roster.Info{Role: roster.Stage, Replica: i / 4, Stage: i % 4, Host: fmt.Sprint(machine), Zone: fmt.Sprint(machine % 3)}
	return f.claim(roster.StageName("m", info.Replica, info.Stage), info)
}

// BenchmarkPolicy times what a gateway does under its lock, with cells and without.
func BenchmarkPolicy(b *testing.B) {
	tasks := []struct {
		name string
		do   func(*testing.B, *healthyFleet)
	}{
		{"route", func(b *testing.B, f *healthyFleet) {
			if err := f.Admits(f.now); err != nil {
				b.Fatal(err)
			}
		}},
		{"look and route", func(b *testing.B, f *healthyFleet) {
			f.tickAt, f.surveyedAt = 0, 0
			if f.Tick(f.now); f.Admits(f.now) != nil {
				b.Fatal("the request was refused")
			}
		}},
		{"restart", func(_ *testing.B, f *healthyFleet) { f.Apply([]directory.Change{f.stage(0, 0)}, f.now) }},
		{"move and deal", func(_ *testing.B, f *healthyFleet) {
			f.Apply([]directory.Change{f.stage(0, int(f.instances%2))}, f.now)
			f.now += cells.SettleTime
			f.deal()
		}},
	}
	for _, task := range tasks {
		for _, stages := range []int{160, 2000, 10_000} {
			for _, size := range []cells.Size{cells.DefaultSize, {Stages: math.MaxInt, Peers: 1, Gateways: 1}} {
				b.Run(fmt.Sprintf("%s/stages=%d/cells=%t", task.name, stages, size == cells.DefaultSize), func(b *testing.B) {
					f := newHealthyFleet(stages, size)
					for b.Loop() {
						task.do(b, f)
					}
				})
			}
		}
	}
}
