package tuning

import "testing"

func TestOnlyNeighboursThatComputeAreCounted(t *testing.T) {
	var all [3]*Neighbours
	for i := range all {
		var err error
		if all[i], err = NewNeighbours(); err != nil {
			t.Fatal(err)
		}
		defer all[i].End()
	}
	first, second := all[0].Begin(), all[1].Begin()
	all[0].End()
	if third := all[2].Begin(); first != 1 || second != 2 || third != 2 {
		t.Errorf("the counts are %d, %d and %d, want 1, 2 and 2", first, second, third)
	}
}
