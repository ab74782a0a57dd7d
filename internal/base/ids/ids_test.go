package ids

import (
	"math/rand/v2"
	"testing"
)

func TestAMapAgreesWithGosOwn(t *testing.T) {
	for _, size := range []int{1, 8, 300} { // small tables wrap round often
		random := rand.New(rand.NewPCG(1, uint64(size)))
		all := []uint64{0}
		for range size {
			all = append(all, random.Uint64())
		}
		var got Map[int]
		want := map[uint64]*int{}
		for step := range 20000 {
			if id := all[random.IntN(len(all))]; random.IntN(3) == 0 {
				got.Delete(id)
				delete(want, id)
			} else {
				got.Put(id, &step)
				want[id] = &step
			}
			for _, id := range all {
				if got.Get(id) != want[id] || got.used != len(want) {
					t.Fatalf("%d ids, step %d: id %d has %p of %d, want %p of %d", size, step, id, got.Get(id), got.used, want[id], len(want))
				}
			}
		}
	}
}
