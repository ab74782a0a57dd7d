package steer

import (
	"fmt"
	"slices"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/budget"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file checks that what a gateway does for one event does not grow with the fleet.

func (noNetwork) Close(link.ConnID) {}

// idleClient takes no notice of its request.
type idleClient struct{ relay.Client }

func (idleClient) Routed(owner.Whereabouts, []link.Identity) {}
func (idleClient) Answered(error)                            {}
func (idleClient) End(error, bool)                           {}

// restart has a name change hands, and reports whether the gateway rebuilt its view for that.
func (f *healthyFleet) restart(name string) (settled bool) {
	f.view.hosts[""] = true // which settleView forgets
	f.Apply([]directory.Change{f.claim(name, f.scope.Find(name).Info)}, f.now)
	return !f.view.hosts[""]
}

// farStage returns a stage on a machine that the gateway does not use, or "".
func (f *healthyFleet) farStage() string {
	for p := range f.scope.Stages((f.scope.home() + f.scope.Count()/2) % f.scope.Count()) {
		if !f.view.hosts[p.Info.Host] {
			return p.Record.Name
		}
	}
	return ""
}

// serve takes a request as far as its orders to the stages, and cancels it.
func (f *healthyFleet) serve(b *testing.B, request owner.Request) {
	request.Prompt, request.MaxTokens, request.Weight = make([]model.Token, 100), 100, 1
	owner.NameRequest(&request, f.config.Spec, false)
	if stream := f.Relay.Offer(&request, idleClient{}, f.now); stream != nil {
		stream.Cancel(owner.ErrCancelled)
	}
	g, err := f.Generate(&request, idleClient{}, f.now)
	if err != nil {
		b.Fatal(err)
	}
	f.Tick(f.now)
	f.Cancel(g, owner.ErrCancelled, f.now)
}

func TestOnlyEventsOfItsOwnStagesRebuildAGatewaysView(t *testing.T) {
	f := newHealthyFleet(2000, cells.DefaultSize)
	if f.restart(f.farStage()) {
		t.Error("it rebuilt its view for a stage of another cell")
	}
	other := f.scope.Find(roster.GatewayName(5)).Record
	if f.Apply([]directory.Change{{Record: other}}, f.now); !f.view.hosts[""] {
		t.Error("it rebuilt its view for a gateway's record that changes nothing")
	}
	own := f.view.listed[0]
	if !f.restart(own.Name) || slices.Contains(f.view.listed, own) {
		t.Error("it kept a stage of its own that had restarted")
	}
}

// A machine's cores are shared by all its stages, whatever their cells.
func TestAGatewayCountsANewStageOfAnotherCellOnItsMachines(t *testing.T) {
	f := newHealthyFleet(2000, cells.DefaultSize)
	own := f.view.listed[0]
	for replica := 1000; own.Unlisted == 0; replica++ {
		if replica == 1100 {
			t.Fatal("it counts no stage that it does not list")
		}
		info := roster.Info{Role: roster.Stage, Replica: replica, Host: own.Host, Zone: own.Zone}
		name := roster.StageName("m", replica, 0)
		if f.Apply([]directory.Change{f.claim(name, info)}, f.now); f.view.byName[name] == nil && own.Unlisted == 0 {
			t.Fatalf("it neither lists %s nor counts it", name)
		}
	}
}

// BenchmarkLevel times what a gateway does under its lock for one event. Each figure is to be within 1.5 times of
// that for the smallest fleet. Run it with -benchtime 1000x: its clock stands still, so links never drain and budgets never refill.
func BenchmarkLevel(b *testing.B) {
	tasks := []struct {
		name    string
		prepare func(*testing.B, *healthyFleet) func()
	}{
		{"own stage restarts", func(_ *testing.B, f *healthyFleet) func() {
			name := f.view.listed[0].Name
			return func() {
				f.restart(name)
				f.Tick(f.now)
			}
		}},
		{"other stage restarts", func(b *testing.B, f *healthyFleet) func() {
			name := f.farStage()
			if name == "" {
				b.Skip("the fleet is one cell")
			}
			return func() {
				f.restart(name)
				f.Tick(f.now)
			}
		}},
		{"gateway restarts", func(_ *testing.B, f *healthyFleet) func() {
			return func() {
				f.restart(roster.GatewayName(5))
				f.Tick(f.now)
			}
		}},
		{"look", func(_ *testing.B, f *healthyFleet) func() {
			return func() {
				f.tickAt, f.surveyedAt = 0, 0
				f.Tick(f.now)
			}
		}},
		{"request", func(b *testing.B, f *healthyFleet) func() {
			return func() { f.serve(b, owner.Request{}) }
		}},
		{"resume", func(b *testing.B, f *healthyFleet) func() {
			earlier := owner.Whereabouts{Generation: owner.InSeries(7).Generation, Holders: make([]uint32, 8)}
			for _, l := range f.view.listed {
				earlier.Holders[l.Stage] = uint32(l.Instance)
			}
			return func() {
				f.questions.budget = budget.New(askBurst, askEvery)
				f.serve(b, owner.Request{Earlier: earlier, Seen: make([]model.Token, 10), Resumed: true})
				for _, l := range f.view.listed {
					policy{f.Gateway}.Heard(&l.peer, &wire.Located{Number: l.asked}, f.now)
				}
			}
		}},
	}
	for _, task := range tasks {
		for _, stages := range []int{160, 2000, 10_000} {
			b.Run(fmt.Sprintf("%s/stages=%d", task.name, stages), func(b *testing.B) {
				f := newHealthyFleet(stages, cells.DefaultSize)
				for do := task.prepare(b, f); b.Loop(); {
					do()
				}
				b.ReportMetric(float64(len(f.view.listed)), "listed")
			})
		}
	}
}
