package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/audit"
)

// The reader's heir is full, and declines at first. That is no reason for the source to give up what it has computed.
func TestTheSourceOfAHolderThatIsCutOffKeepsItsSteps(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := overfull(t, seed)
		victim := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1+int(seed/2%2) })
		s.after(6*time.Second, s.network.partition(&cut{blocks: func(from, to *process) bool {
			return from.holder != nil && to.holder != nil && (from == victim || to == victim)
		}}))
		s.verdict()
		placed, stranded := map[uint64]string{}, 0
		for _, e := range s.record {
			switch {
			case e.Kind == audit.Placed:
				placed[e.Binding] = e.Name
			case e.Kind == audit.Lost && audit.Cause(e.Value) == audit.CutOff && placed[e.Binding] != victim.name:
				stranded++
			}
		}
		s.expect(stranded == 0, "seed %d: %d bindings of healthy holders were given up", seed, stranded)
	}
}
