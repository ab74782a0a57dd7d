package external_test

import (
	"crypto/rand"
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
