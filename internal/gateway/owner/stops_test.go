package owner

import (
	"testing"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
)

func TestOnlyTheSameTokensEndAtAStop(t *testing.T) {
	o := &Owner{historyPool: blocks.NewPool(model.TokenBytes)}
	with := func(tokens ...model.Token) *Generation {
		return &Generation{history: o.newHistory(tokens), stops: true, hasCursor: true}
	}
	first, same, other := with(1, 2, 3), with(1, 2, 3), with(1, 9, 3)
	same.takeStop(first.markStop(false))
	other.takeStop(first.markStop(false))
	if !same.atStop() || other.atStop() {
		t.Errorf("the same tokens end: %t; others do: %t", same.atStop(), other.atStop())
	}
	if first.positions = 3; first.markStop(false).Length > 0 {
		t.Error("a resume with more max_tokens would end at the earlier limit")
	}
}
