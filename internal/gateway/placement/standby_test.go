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
