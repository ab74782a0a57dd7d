package agenda_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/base/agenda"
)

func TestEarliestComesFirstAndTiesKeepTheirOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var q agenda.Queue[int]
	var items []int
	var times []time.Duration
	for item := range 5000 {
		at := time.Duration(random.IntN(20))
		q.Push(item, at)
		items, times = append(items, item), append(times, at)
		for q.Len() > 0 && random.IntN(2) == 0 {
			i := slices.Index(times, slices.Min(times))
			if at, first, popped := q.FirstAt(), q.First(), q.Pop(); at != times[i] || first != items[i] || popped != first {
				t.Fatalf("got %d and %d at %v, want %d at %v", first, popped, at, items[i], times[i])
			}
			items, times = slices.Delete(items, i, i+1), slices.Delete(times, i, i+1)
		}
	}
}
