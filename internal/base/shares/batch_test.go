package shares

import "testing"

func TestBatchWorkThatGrowsRefusesOnlyBatchWork(t *testing.T) {
	p, holder := New[string](1<<20), Holder[string]{Key: "a", Weight: 1}
	grown, batch, standard := p.Open(holder, 0), p.Open(holder, 0), p.Open(holder, 0)
	grown.ReopenAsBatch()
	batch.ReopenAsBatch()
	for size := 0; size < 4<<20; size += tabStep {
		grown.Hold(size)
	}
	if batch.Reserve(1) || !standard.Reserve(400<<10) {
		t.Error("want batch work refused, and other work accepted")
	}
	grown.Close()
	standard.Close()
	if p.used != 0 || len(p.debts) != 0 {
		t.Errorf("%d bytes are still taken, and %v owed", p.used, p.debts)
	}
}
