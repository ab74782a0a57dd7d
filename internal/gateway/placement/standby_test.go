package placement

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

type loneStream struct{ health.Link }

func (loneStream) Running() int { return 1 }

func TestOneGenerationsAllowanceFitsThePromise(t *testing.T) {
	for name, test := range map[string]struct {
		stateBytes int
		costs      wire.Costs
		position   time.Duration // what a rebuild really takes
	}{
		"copies are dear":  {48 << 10, wire.Costs{Bulk: 90 * time.Microsecond}, 90 * time.Microsecond},
		"sampling is dear": {256, wire.Costs{Bulk: 20 * time.Microsecond, RecentTime: 30 * time.Millisecond, RecentPositions: 1}, 30 * time.Millisecond},
	} {
		f := NewFleet(model.Spec{Stages: 1, StateBytes: test.stateBytes}, rand.New(rand.NewPCG(1, 1)))
		var holders []*Holder
		for replica := range 11 {
			holders = append(holders, &Holder{Link: loneStream{}, Replica: replica, Report: wire.Report{Costs: test.costs, Reserved: 4 << 30}})
		}
		f.Set(holders, false, 0, 1)
		if wait := time.Duration(f.Allowance(holders[0])) * test.position; wait > maxExposed {
			t.Errorf("where %s, a stream may have %v of work with no copy", name, wait)
		}
	}
}

func TestTheShareThatIsCopiedGrowsWithAHoldersState(t *testing.T) {
	const streams, length, position = 1000, 100, 10 * time.Microsecond
	spec := model.Spec{Stages: 1, StateBytes: 64}
	copiedAt := func(budgets float64) (share float64) {
		f := NewFleet(spec, rand.New(rand.NewPCG(1, 1)))
		h := &Holder{Link: loneStream{}, Report: wire.Report{Costs: wire.Costs{Bulk: position}, Others: streams - 1}}
		h.Report.Reserved = int64(budgets*float64(2*budget/position)) * wire.PositionBytes(spec, 0)
		f.Set([]*Holder{h, {Link: loneStream{}, Replica: 1}}, false, 0, 1)
		for id := range uint64(streams) {
			if ByBudget.Wants(length, f.Allowance(h)) && !f.Exemption(h).Covers(id, length) {
				share += 1.0 / streams
			}
		}
		if f.Exemption(h).Covers(0, 100*length) {
			t.Errorf("at %v budgets, a very long generation is exempt", budgets)
		}
		return share
	}
	for budgets, want := range map[float64]float64{0.9: 0, 1.1: 0.1, 1.5: 0.5, 2.1: 1} {
		if got := copiedAt(budgets); got < want-0.02 || got > want+0.02 {
			t.Errorf("at %v budgets, %.2f of the generations are copied, want %.2f", budgets, got, want)
		}
	}
}
