package process

import (
	"context"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

type fixedView struct {
	directory.Directory
	change directory.Change
}

func (v fixedView) Watch(_ context.Context, _ string, apply func([]directory.Change)) {
	apply([]directory.Change{v.change})
}

func TestABuildWhoseNameIsOnlyReservedBarsNoOther(t *testing.T) {
	old := roster.Info{Role: roster.Stage, ModelName: "m", Stages: 1, Program: "old"}
	ours := old
	ours.Program = "new"
	for _, reserved := range []bool{false, true} {
		view := fixedView{change: directory.Change{Record: directory.Record{Name: "m/r0/s0", Meta: old.Encode()}, Gone: reserved}}
		if err := checkWeights(t.Context(), view, ours); (err == nil) != reserved {
			t.Errorf("if reserved is %v, the check gives %v", reserved, err)
		}
	}
}
