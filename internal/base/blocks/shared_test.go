package blocks

import (
	"bytes"
	"testing"
)

func TestASharedBlockLastsUntilItsLastArrayIsFreed(t *testing.T) {
	pool, records := NewPool(1), bytes.Repeat([]byte("abc"), 200)
	first, second := pool.NewSharedArray(records), pool.NewSharedArray(records[:512])
	if &first.At(0)[0] != &second.At(0)[0] {
		t.Error("each array has its own copy")
	}
	first.Free()
	other := pool.NewArray()
	other.Append(make([]byte, 1000), 1000)
	second.Append(records[512:], len(records)-512)
	got := make([]byte, len(records))
	if second.CopyTo(got, 0, len(got)); !bytes.Equal(got, records) {
		t.Errorf("the second array has %q", got)
	}
	if second.Free(); len(pool.shared) > 0 {
		t.Errorf("%d blocks are left", len(pool.shared))
	}
}
