package prefetch

import "testing"

func TestHintsTakeNilAndEmptyAndAllocateNothing(t *testing.T) {
	full := make([]uint32, 1<<20)
	allocations := testing.AllocsPerRun(10, func() {
		var local [1000]byte
		Object(&local)
		Object((*[1000]byte)(nil))
		Value(&local)
		Value(nil)
		Bytes(local[:])
		Bytes(nil)
		End(full)
		End([]uint32(nil))
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}
