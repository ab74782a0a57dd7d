package owner

import (
	"testing"

	"fernhollow.example/baton/internal/wire"
)

// A reader's seal covers accepted drafts only while it still has them. It forgets them if it frees its state.
func TestAnHeirRebuildsAcceptedDraftsThatItsReaderHasForgotten(t *testing.T) {
	const logged, accepted = 100, 103
	o, g := &Owner{}, &Generation{drafts: drafts{accepted: accepted}}
	old := &Binding{id: 1, generation: g, phase: lost}
	reader := &Binding{id: 2, generation: g, sealed: &wire.Sealed{Pair: wire.Pair{Source: old.id}, Consumed: wire.Mark{Length: logged}}}
	g.slots = []slot{{current: old, copies: []*Binding{{id: 3}}}, {current: reader}}
	if order, done := o.sealReaders(g, 0, 0); !done || order.Resume != accepted {
		t.Errorf("the heir is to step from %d (done: %v), want %d", order.Resume, done, accepted)
	}
}
