package blocks

import (
	"bytes"
	"testing"
)

func TestALentBlockOutlastsItsArrayUntilItsLastReturn(t *testing.T) {
	pool := NewPool(1)
	a, other := pool.NewArray(), pool.NewArray()
	a.Append([]byte("lent"), 4)
	records, _ := a.Run(0, 4)
	first, second := a.Lend(0), a.Lend(3)
	a.Free()
	first.Return()
	other.Append(bytes.Repeat([]byte{1}, 1000), 1000)
	if string(records) != "lent" {
		t.Errorf("the records have become %q", records)
	}
	if second.Return(); len(pool.lent) > 0 {
		t.Error("the pool still has the loan")
	}
}

func TestAReturnedBlockStaysWithItsArray(t *testing.T) {
	pool := NewPool(1)
	a, other := pool.NewArray(), pool.NewArray()
	a.Append([]byte("kept"), 4)
	a.Lend(0).Return()
	other.Append(bytes.Repeat([]byte{1}, 1000), 1000)
	if records, _ := a.Run(0, 4); string(records) != "kept" {
		t.Errorf("the records have become %q", records)
	}
}
