package blame

import (
	"testing"

	"fernhollow.example/baton/internal/wire"
)

// A good request shared one call with a bad one. It then made a token between each two of that one's crashes.
func TestABystanderThatMakesTokensIsNotEndedWithABadRequest(t *testing.T) {
	var r Record
	for i, f := range []wire.Failure{{Length: 8}, {Length: 8, Suspects: 2}, {Length: 9, Reached: 8}, {Length: 10, Reached: 9}} {
		f.Instance = uint64(i + 1)
		r.Add(f, nil, 0)
	}
	if r.Spent(0, 0) {
		t.Error("it gets no more tries")
	}
}

func TestAProcessThatGaveErrorsBeforeItEndedCountsOnce(t *testing.T) {
	var r Record
	for _, call := range []uint32{1, 2, 3, 0} {
		r.Add(wire.Failure{Instance: 1, Call: call, Suspects: 1, Seen: call != 0}, nil, 0)
	}
	if deadly, _ := r.Deadly(0); deadly || r.Repeats(0) != 1 || r.Spent(0, 0) {
		t.Errorf("it counts as %d processes; deadly: %v, spent: %v", r.Repeats(0), deadly, r.Spent(0, 0))
	}
}
