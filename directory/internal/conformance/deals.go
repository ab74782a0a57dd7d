package conformance

import "fernhollow.example/baton/directory"

func (s suite) swapDeals() {
	store, ok := s.dir.(directory.DealStore)
	if !ok {
		s.Fatal("it keeps no deals")
	}
	for _, step := range []struct{ version, old, value, want string }{
		{"v", "", "a", "a"}, {"v", "", "b", "a"}, {"v", "b", "c", "a"}, {"w", "a", "b", ""}, {"v", "a", "b", "b"}, {"v", "a", "b", "b"},
	} {
		stored, err := store.SwapDeal(s.Context(), step.version, []byte(step.old), []byte(step.value))
		if err != nil || string(stored) != step.want {
			s.Fatalf("%+v gave %q, %v", step, stored, err)
		}
		for _, known := range []string{"", step.old, step.want} {
			if got, err := store.Deal(s.Context(), step.version, []byte(known)); err != nil || string(got) != step.want {
				s.Fatalf("after %+v, one who knew %q read %q, %v", step, known, got, err)
			}
		}
	}
}
