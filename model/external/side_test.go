package external_test

import (
	"bytes"
	"errors"
	"testing"

	"fernhollow.example/baton/model"
)

// ordered is one position for python/tests/device.py.
func ordered(order byte, size int) []byte { return append([]byte{order}, filled(size-1)...) }

// The run ends only once it has seen the import, so the test would hang if they took turns.
func TestStateMovesWhileAPythonEngineRuns(t *testing.T) {
	for _, size := range []int{8, 100_001} { // on the sockets, and in each one's shared memory
		engine := pythonEngine(t, "device.py", size)
		if !engine.(model.Overlapping).Overlaps() {
			t.Fatal("the engine does not overlap")
		}
		original, first := engine.NewState(model.Sampling{}), ordered('G'+1, size)
		must(0, original.Import(first, 1))
		step := model.Step{State: original, Position: 1, Count: 1, In: ordered('W', size), Out: make([]byte, size)}
		ran := make(chan error)
		go func() { ran <- engine.Run([]model.Step{step}) }()

		got := make([]byte, 2*size)
		original.Export(got[:size], 0, 1)
		standby := engine.NewState(model.Sampling{})
		must(0, standby.Import(got[:size], 1))
		must(0, standby.Import(ordered('G', size), 1))
		must(0, <-ran)
		standby.Export(got[:size], 0, 1)
		original.Export(got[size:], 1, 1)
		if !bytes.Equal(got, append(first, step.In...)) || !bytes.Equal(step.Out, step.In) {
			t.Errorf("with %d bytes, a state or an output is wrong", size)
		}
	}
}

func TestAnEndBesideARunLosesTheEngine(t *testing.T) {
	for order, crashed := range map[byte]bool{'X': true, 'Q': false} {
		engine := pythonEngine(t, "device.py", 8)
		step := model.Step{State: engine.NewState(model.Sampling{}), Count: 1, In: ordered('W', 8), Out: make([]byte, 8)}
		ran := make(chan error)
		go func() { ran <- engine.Run([]model.Step{step}) }()
		for _, err := range []error{engine.NewState(model.Sampling{}).Import(ordered(order, 8), 1), <-ran} {
			if !errors.Is(err, model.ErrEngineLost) || !crashed && errors.Is(err, model.ErrEngineCrashed) {
				t.Errorf("after %c, got %v", order, err)
			}
		}
	}
}

func TestAnEngineDoesNotOverlapUnlessItSaysSo(t *testing.T) {
	if pythonEngine(t, "echo.py", 8).(model.Overlapping).Overlaps() {
		t.Error("it overlaps")
	}
}
