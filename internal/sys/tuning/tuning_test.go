package tuning

import "testing"

func TestGarbageLiesBetweenItsPercentages(t *testing.T) {
	s := Settings{GCPercent: 20, MinGarbage: 200 * mib, MaxPercent: 100}
	for live, want := range map[int64]int{0: 100, 200 * mib: 100, 400 * mib: 50, 4000 * mib: 20} {
		if got := s.percentFor(live); got != want {
			t.Errorf("a heap of %d bytes may grow by %d%%, want %d%%", live, got, want)
		}
	}
	if s.MaxPercent = 0; s.percentFor(50*mib) != 400 {
		t.Errorf("with no most, a small heap may grow by %d%%", s.percentFor(50*mib))
	}
}
