package owner

import (
	"testing"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// withAnswer returns a routed generation whose prompt is one token.
func withAnswer(tokens ...model.Token) *Generation {
	o := &Owner{historyPool: blocks.NewPool(model.TokenBytes)}
	g := &Generation{id: 1, prompt: 1, positions: 10, history: o.newHistory(tokens), stops: true, hasCursor: true}
	g.slots, g.seen.Sum = []slot{{current: &Binding{peer: &Peer{}}}}, g.sumBetween(0, 0, 1)
	return g
}

func TestATranscriptContinuesOnlyItsOwnHistory(t *testing.T) {
	written := withAnswer(1, 2, 3, 4).transcribe(wire.Stopped)
	for name, c := range map[string]struct {
		resume *Generation
		want   bool
	}{
		"the same tokens": {withAnswer(1, 2, 3), true}, "no tokens": {withAnswer(1), true},
		"another token": {withAnswer(1, 9, 3), false}, "another prompt": {withAnswer(9, 2), false},
	} {
		if rest, _ := written.After(c.resume.Length()); c.resume.agrees(&rest) != c.want {
			t.Errorf("with %s, it agrees: %t", name, !c.want)
		}
	}
}

func TestAnAnswerThatReachedItsLimitHasNoEnding(t *testing.T) {
	g := withAnswer(1, 2, 3)
	if why, _ := g.restOf(nil, false); why != wire.Stopped {
		t.Errorf("an answer that its reader ended has the ending %d", why)
	}
	g.positions = 3
	if why, atRest := g.restOf(nil, false); why != wire.Unended || !atRest {
		t.Error("a resume with more max_tokens would end at the earlier limit")
	}
}
