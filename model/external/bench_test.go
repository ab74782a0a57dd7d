package external_test

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/external"
)

// BenchmarkCall times calls of a Python engine that only copies its input, so all that it measures
// is the bridge: both sides of the protocol, and the socket.
func BenchmarkCall(b *testing.B) {
	if _, err := exec.LookPath("python3"); err != nil {
		b.Skip(err)
	}
	for _, shape := range []struct{ steps, bytes int }{{1, 64}, {1, 8192}, {8, 8192}, {32, 64}, {32, 8192}} {
		b.Run(fmt.Sprintf("steps=%d/bytes=%d", shape.steps, shape.bytes), func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as in a stage
			command := fmt.Sprint("PYTHONPATH=../../python python3 ../../python/tests/echo.py ", shape.bytes)
			m := must(external.Open(b.Context(), external.Config{Engine: command, Stages: 3}))
			defer m.Close()
			engine := must(m.Load(1))
			batch := make([]model.Step, shape.steps)
			for i := range batch {
				state := engine.NewState(model.Sampling{})
				batch[i] = model.Step{State: state, Count: 1, In: make([]byte, shape.bytes), Out: make([]byte, shape.bytes)}
			}
			var calls []time.Duration
			for b.Loop() {
				began := time.Now()
				must(0, engine.Run(batch))
				calls = append(calls, time.Since(began))
			}
			slices.Sort(calls)
			b.ReportMetric(float64(calls[len(calls)/2]), "p50-ns")
			b.ReportMetric(float64(calls[len(calls)*99/100]), "p99-ns")
		})
	}
}
