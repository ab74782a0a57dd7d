package flow

import "testing"

func TestEachWaitingSenderGetsOneTurnInOrder(t *testing.T) {
	type sender struct {
		Place
		name string
		sent int
	}
	var waiting Waiting[*sender]
	a, b, c := &sender{name: "a"}, &sender{name: "b"}, &sender{name: "c"}
	for _, s := range []*sender{b, a, b, c} {
		waiting.Add(s)
	}
	for round, want := range []string{"bac", "bc", "bc", "cb"} {
		got := ""
		waiting.Retry(func(s *sender) {
			if got += s.name; s != a {
				waiting.Add(s)
			}
			if round == 2 && s == b {
				s.sent++
			}
		}, func(s *sender) int { return s.sent })
		if got != want {
			t.Fatalf("the turns were %q, want %q", got, want)
		}
	}
}
