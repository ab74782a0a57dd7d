package flow

import "testing"

func TestEachWaitingSenderGetsOneTurnInOrder(t *testing.T) {
	type sender struct {
		Place
		name string
	}
	var waiting Waiting[*sender]
	a, b, c := &sender{name: "a"}, &sender{name: "b"}, &sender{name: "c"}
	for _, s := range []*sender{b, a, b, c} {
		waiting.Add(s)
	}
	for _, want := range []string{"bac", "bc", "bc"} {
		got := ""
		waiting.Retry(func(s *sender) {
			if got += s.name; s != a {
				waiting.Add(s)
			}
		})
		if got != want {
			t.Fatalf("the turns were %q, want %q", got, want)
		}
	}
}
