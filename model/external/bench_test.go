package external_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

// BenchmarkCall times calls of a Python engine that only copies its input, so all that it measures
// is the bridge: both sides of the protocol, the socket and the shared memory.
func BenchmarkCall(b *testing.B) {
	for _, shape := range []struct{ steps, bytes int }{
		{1, 64}, {128, 64}, {1, 16 << 10}, {4, 16 << 10}, {32, 16 << 10}, {128, 16 << 10}, {1024, 16 << 10},
	} {
		b.Run(fmt.Sprintf("steps=%d/bytes=%d", shape.steps, shape.bytes), func(b *testing.B) {
			engine := pythonEngine(b, "echo.py", shape.bytes)
			batch := filledSteps(engine, shape.steps, shape.bytes)
			timeCalls(b, func() { must(0, engine.Run(batch)) })
		})
	}
}

// BenchmarkState moves 128 positions of 80 KiB. The engine copies them once, as a real one would.
func BenchmarkState(b *testing.B) {
	data := filled(128 * 80 << 10)
	b.Run("export", func(b *testing.B) {
		state := pythonEngine(b, "echo.py", 1).NewState(model.Sampling{})
		must(0, state.Import(data, len(data)))
		timeCalls(b, func() { state.Export(data, 0, len(data)) })
	})
	b.Run("import", func(b *testing.B) {
		engine := pythonEngine(b, "echo.py", 1)
		timeCalls(b, func() {
			state := engine.NewState(model.Sampling{})
			must(0, state.Import(data, len(data)))
			state.Close()
		})
	})
}

func timeCalls(b *testing.B, call func()) {
	b.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as in a stage
	var calls []time.Duration
	for b.Loop() {
		began := time.Now()
		call()
		calls = append(calls, time.Since(began))
	}
	slices.Sort(calls)
	b.ReportMetric(float64(calls[len(calls)/2]), "p50-ns")
	b.ReportMetric(float64(calls[len(calls)*99/100]), "p99-ns")
}
