package shares

import "testing"

func TestAVeryLightKeyMayUseANearlyEmptyPool(t *testing.T) {
	pool, taken := New[string](900), 0
	pool.Take(Holder[string]{Key: "heavy", Weight: 10}, 1)
	for pool.Take(Holder[string]{Key: "light", Weight: 0.01}, 1) {
		taken++
	}
	if taken != 99 {
		t.Errorf("the light key got %d of 900, want what is left of the first ninth", taken)
	}
}
