package shares

import "testing"

func TestADebtRefusesOnlyItsOwnKeysLargeRequests(t *testing.T) {
	const capacity, allowance = 1 << 20, 100
	pool := New[string](capacity)
	open := func(key string) *Tab[string] { return new(pool.Open(Holder[string]{Key: key, Weight: 1}, allowance)) }
	grown, next, other := open("a"), open("a"), open("b")
	grown.Hold(3 * capacity)
	if next.Reserve(allowance+1) || !next.Reserve(allowance) || !other.Reserve(capacity/2) {
		t.Error("a debt must refuse its key's large requests, and nothing else")
	}
	grown.Hold(capacity / 8)
	if !next.Reserve(allowance + 1) {
		t.Error("a debt that the key's share would cover still refuses it")
	}
	for _, tab := range []*Tab[string]{grown, next, other} {
		tab.Close()
	}
	if used, _ := pool.Usage(); used != 0 || len(pool.debts)+len(pool.holdings) != 0 {
		t.Errorf("%d bytes, %v and %v are left", used, pool.debts, pool.holdings)
	}
}
