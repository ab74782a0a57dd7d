package blocks

import (
	"bytes"
	"testing"
)

func TestAForkSharesFullBlocksAndOutlivesItsSource(t *testing.T) {
	pool, records := NewPool(1), bytes.Repeat([]byte("abc"), 200)
	source := pool.NewArray()
	source.Append(records, len(records))
	fork := source.Fork(300)
	if &source.At(255)[0] != &fork.At(255)[0] || &source.At(256)[0] == &fork.At(256)[0] {
		t.Error("the arrays must share the two full blocks, and no more")
	}
	source.Free()
	source.Append(make([]byte, 1000), 1000)
	fork.Append(records[300:], 300)
	got := make([]byte, len(records))
	if fork.CopyTo(got, 0, len(got)); !bytes.Equal(got, records) {
		t.Errorf("the fork has %q", got)
	}
}
