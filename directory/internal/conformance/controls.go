package conformance

import "fernhollow.example/baton/directory"

func (s suite) swapControls() {
	store, ok := s.dir.(directory.ControlStore)
	if !ok {
		s.Fatal("it keeps no controls")
	}
	for _, step := range []struct{ old, value, want string }{
		{"", "a", "a"}, {"", "b", "a"}, {"b", "c", "a"}, {"a", "b", "b"}, {"a", "b", "b"},
	} {
		swapped, err := store.SwapControls(s.Context(), []byte(step.old), []byte(step.value))
		got, readErr := store.Controls(s.Context())
		if err != nil || readErr != nil || string(got) != step.want || swapped != (step.value == step.want) {
			s.Fatalf("%+v gave %t, %v, and left %q, %v", step, swapped, err, got, readErr)
		}
	}
}
