package native_test

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"runtime"
	"testing"

	"fernhollow.example/baton/gguf/internal/native"
	"fernhollow.example/baton/model"
)

// BenchmarkStage times a whole model as one stage, with no network: go test -bench . -args -models FILE.
func BenchmarkStage(b *testing.B) {
	for _, path := range givenModels(b) {
		m := open(b, path)
		in, _ := binary.Append(nil, binary.LittleEndian, madeUp(m, 2000, 1))
		for kernels, name := range []string{native.Best: "best", native.AVX2: "avx2"} {
			b.Run(filepath.Base(path)+"/"+name, func(b *testing.B) {
				stage, err := m.Load(0, len(m.Layers), native.Kernels(kernels), runtime.GOMAXPROCS(0))
				if err != nil {
					b.Fatal(err)
				}
				defer stage.Close()
				r := run{stage: stage, in: in, length: 2000, outBytes: model.TokenBytes}
				for _, streams := range []int{1, 4, 8, 32} {
					b.Run(fmt.Sprint("streams=", streams), func(b *testing.B) { r.time(b, streams, 1, 64, 1) })
				}
				b.Run("prompt=512", func(b *testing.B) { r.time(b, 1, 256, 512, 512) })
				b.Run("prompt=2000", func(b *testing.B) { r.time(b, 1, 250, 2000, 2000) })
			})
		}
	}
}

func (r *run) time(b *testing.B, streams, count, length, prompt int) {
	for b.Loop() {
		steps := make([]native.Step, streams)
		for i := range steps {
			steps[i].State = r.newState()
		}
		for at := 0; at < length; at += count {
			for i := range steps {
				steps[i] = r.step(steps[i].State, at, at+i, count)
				steps[i].PromptLength = prompt
			}
			if err := r.call(steps...); err != nil {
				b.Fatal(err)
			}
		}
		for _, step := range steps {
			step.State.Close()
		}
	}
	b.ReportMetric(float64(b.N*streams*length)/b.Elapsed().Seconds(), "tokens/s")
}
