package external_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/external"
)

// pythonEngine returns the middle stage of an engine of python/tests.
func pythonEngine(tb testing.TB, script string, activationBytes int) model.Engine {
	tb.Helper()
	if err := exec.CommandContext(tb.Context(), "python3", "-c", "import sys; assert sys.version_info >= (3, 10)").Run(); err != nil {
		tb.Skip("needs Python 3.10:", err)
	}
	command := fmt.Sprintf("PYTHONPATH=../../python python3 ../../python/tests/%s %d", script, activationBytes)
	m := must(external.Open(tb.Context(), external.Config{Engine: command, Stages: 3}))
	tb.Cleanup(func() { m.Close() })
	return must(m.Load(1))
}

func filled(size int) []byte {
	data := make([]byte, size)
	must(rand.Read(data))
	return data
}

func filledSteps(engine model.Engine, steps, bytes int) []model.Step {
	batch := make([]model.Step, steps)
	for i := range batch {
		batch[i] = model.Step{State: engine.NewState(model.Sampling{}), Count: 1, In: filled(bytes), Out: filled(bytes)}
	}
	return batch
}

func TestViewsThatAPythonEngineKeepsNeverChange(t *testing.T) {
	const size = 100_001
	engine := pythonEngine(t, "keeper.py", size)
	for round := range 4 { // each begins with the memory on offer, and with a run or an import in turn
		state, want := engine.NewState(model.Sampling{}), filled(3*size)
		for i := range 3 {
			in := want[i*size:][:size]
			if (round+i)%2 == 0 {
				must(0, state.Import(in, 1))
			} else {
				must(0, engine.Run([]model.Step{{State: state, Position: i, Count: 1, In: in, Out: make([]byte, size)}}))
			}
		}
		got := make([]byte, len(want))
		if state.Export(got, 0, 3); !bytes.Equal(got, want) {
			t.Errorf("in round %d, the state is not what went in", round)
		}
		state.Close()
	}
}

func TestNotesAndBlameComeWithSharedOutputs(t *testing.T) {
	const size = 100_001
	engine := pythonEngine(t, "keeper.py", size)
	batch := filledSteps(engine, 3, size)
	clear(batch[1].In)
	if blame, ok := errors.AsType[*model.StepError](engine.Run(batch)); !ok || blame.Index != 1 {
		t.Fatalf("got %v, want step 1 blamed", blame)
	}
	for i, step := range batch {
		if !bytes.Equal(step.Out, step.In) || step.Notes[0] != string(step.In[:8]) {
			t.Errorf("step %d has a wrong output or note", i)
		}
	}
}
