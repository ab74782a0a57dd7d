package native_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/gguf/internal/native"
	"fernhollow.example/baton/gguf/internal/testmodel"
	"fernhollow.example/baton/model"
)

func open(t testing.TB, path string) *native.Model {
	t.Helper()
	m, err := native.Open([]string{path}, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

func madeUp(m *native.Model, count int, seed uint64) []model.Token {
	random, tokens := rand.New(rand.NewPCG(seed, 0)), make([]model.Token, count)
	for i := range tokens {
		tokens[i] = model.Token(random.IntN(m.Vocabulary))
	}
	return tokens
}

// schedule is one way to compute a generation.
type schedule struct {
	cuts    []int // between stages
	kernels native.Kernels
	threads int
	longest int // of a step
	// troubled adds other generations to the calls, moves the state, and runs wrong positions that it then truncates.
	troubled bool
}

// logits returns those after the tokens.
func (s schedule) logits(m *native.Model, tokens []model.Token) ([]float32, error) {
	data, _ := binary.Append(nil, binary.LittleEndian, tokens)
	logits := make([]float32, m.Vocabulary)
	cuts := slices.Concat([]int{0}, s.cuts, []int{len(m.Layers)})
	for i := range len(cuts) - 1 {
		stage, err := m.Load(cuts[i], cuts[i+1], s.kernels, s.threads)
		if err != nil {
			return nil, err
		}
		r := run{schedule: s, stage: stage, in: data, length: len(tokens), stateBytes: m.StateBytes(cuts[i], cuts[i+1]), outBytes: m.ActivationBytes()}
		if i == len(cuts)-2 {
			r.outBytes = model.TokenBytes
		}
		data, err = r.all(logits)
		stage.Close()
		if err != nil {
			return nil, err
		}
	}
	return logits, nil
}

// run is a schedule at one stage.
type run struct {
	schedule
	stage                        *native.Stage
	in                           []byte
	length, stateBytes, outBytes int
}

// step has the inputs from some place on, at the state's next position.
func (r *run) step(state *native.State, position, from, count int) native.Step {
	size := len(r.in) / r.length
	return native.Step{
		State: state, Position: position, Count: count, PromptLength: r.length,
		In: r.in[from*size : (from+count)*size], Out: make([]byte, count*r.outBytes),
	}
}

func (r *run) newState() *native.State {
	state, err := r.stage.NewState(&native.Options{})
	if err != nil {
		panic(err)
	}
	return state
}

func (r *run) call(steps ...native.Step) error {
	err := r.stage.Run(steps)
	for _, step := range steps {
		err = errors.Join(err, step.Err)
	}
	return err
}

func (r *run) all(logits []float32) (out []byte, err error) {
	random, state := rand.New(rand.NewPCG(uint64(r.longest), 0)), r.newState()
	defer func() { state.Close() }()
	var count int
	for at := 0; at < r.length && err == nil; at += count {
		if count = min(r.longest, r.length-at); r.troubled {
			count = 1 + random.IntN(count)
		}
		own := r.step(state, at, at, count)
		own.Logits = logits
		if !r.troubled {
			err = r.call(own)
			out = append(out, own.Out...)
			continue
		}
		err = r.call(r.step(state, at, 0, 1+random.IntN(min(40, r.length-at))))
		state.Truncate(at)

		var steps []native.Step
		for range random.IntN(9) {
			other := r.newState()
			defer other.Close()
			steps = append(steps, r.step(other, 0, random.IntN(20), 1+random.IntN(5)))
		}
		err = errors.Join(err, r.call(slices.Insert(steps, random.IntN(len(steps)+1), own)...))
		out = append(out, own.Out...)

		exported, first := make([]byte, (at+count)*r.stateBytes), random.IntN(at+count)
		err = errors.Join(err, state.Export(exported, 0, at+count))
		state.Close()
		state = r.newState()
		err = errors.Join(err, state.Import(exported[:first*r.stateBytes], first), state.Import(exported[first*r.stateBytes:], at+count-first))
	}
	return out, err
}

// distance is the size of the difference, as a share of the spread of the wanted logits.
func distance(got, want []float32) float64 {
	var mean, off, spread float64
	for _, value := range want {
		mean += float64(value) / float64(len(want))
	}
	for i := range want {
		off += math.Pow(float64(got[i]-want[i]), 2)
		spread += math.Pow(float64(want[i])-mean, 2)
	}
	return math.Sqrt(off / spread)
}

// prove demands that a model is near llama.cpp's own result, and the same bits however it is cut and computed.
func prove(m *native.Model, length int, tolerance float64) (float64, error) {
	tokens := madeUp(m, length, 1)
	want, err := schedule{threads: 1, longest: 1}.logits(m, tokens)
	if err != nil {
		return 0, err
	}
	var everywhere []int
	for layer := 1; layer < len(m.Layers); layer++ {
		everywhere = append(everywhere, layer)
	}
	for _, s := range []schedule{
		{threads: 3, longest: native.MaxPositions},
		{cuts: everywhere, threads: 1, longest: 7, kernels: native.AVX2},
		{cuts: []int{len(m.Layers) / 2}, threads: 2, longest: 100, troubled: true},
	} {
		got, err := s.logits(m, tokens)
		if err != nil {
			return 0, err
		}
		if !slices.Equal(got, want) {
			return 0, fmt.Errorf("with %+v the logits differ from those of single steps, by %.2g", s, distance(got, want))
		}
	}
	reference, err := m.Reference(tokens)
	if err != nil {
		return 0, err
	}
	off := distance(want, reference)
	if !(off < tolerance) {
		return 0, fmt.Errorf("the logits are %.2g from llama.cpp's own, want under %v", off, tolerance)
	}
	return off, nil
}

// Inputs are rounded to 8 bits for quantized weights, and llama.cpp rounds them in other blocks.
const floatTolerance, quantizedTolerance = 0.01, 0.06

func TestEveryTypeOfWeightsIsExactAndAgreesWithLlamaCpp(t *testing.T) {
	for _, weights := range testmodel.Types {
		t.Run(weights.Name, func(t *testing.T) {
			t.Parallel()
			tolerance := quantizedTolerance
			if slices.Contains([]string{"F32", "F16", "BF16"}, weights.Name) {
				tolerance = floatTolerance
			}
			off, err := prove(open(t, testmodel.Write(t, testmodel.Config{Type: weights, Layers: 3})), 300, tolerance)
			if t.Log(off); err != nil {
				t.Error(err)
			}
		})
	}
}

// Gemma 3's sixth layer has no window, so a slice that counted its layers from 0 would be wrong.
func TestWindowsAndExpertsAreExactAndAgreeWithLlamaCpp(t *testing.T) {
	for _, c := range []testmodel.Config{
		{Architecture: "gemma3", Layers: 7, Type: testmodel.F32},
		{Architecture: "qwen3moe", Type: testmodel.F32},
		{Architecture: "qwen3moe", Type: testmodel.Q8, Layers: 2},
	} {
		t.Run(c.Architecture+"-"+c.Type.Name, func(t *testing.T) {
			t.Parallel()
			tolerance := floatTolerance
			if c.Type != testmodel.F32 {
				tolerance = quantizedTolerance
			}
			off, err := prove(open(t, testmodel.Write(t, c)), 150, tolerance)
			if t.Log(off); err != nil {
				t.Error(err)
			}
		})
	}
}

var models = flag.String("models", "", "A pattern for the GGUF files of TestModels and the benchmarks.")

func givenModels(t testing.TB) []string {
	paths, err := filepath.Glob(*models)
	if *models == "" {
		t.Skip("it needs -models")
	} else if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", *models, err)
	}
	return paths
}

// TestModels is what `make test-gguf-architectures` runs.
func TestModels(t *testing.T) {
	for _, path := range givenModels(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			m, tolerance := open(t, path), floatTolerance
			if strings.Contains(filepath.Base(path), "Q") {
				tolerance = 3 * quantizedTolerance // a real model is deeper
			}
			off, err := prove(m, min(m.Positions, 200), tolerance)
			if t.Log(m.Architecture, off); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestBadStepIsBlamedAlone(t *testing.T) {
	m := open(t, testmodel.Write(t, testmodel.Config{}))
	stage, err := m.Load(0, 2, native.Best, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer stage.Close()
	in, _ := binary.Append(nil, binary.LittleEndian, []model.Token{7, model.Token(m.Vocabulary), math.MaxUint32})
	r := run{stage: stage, in: in, length: 3, outBytes: m.ActivationBytes()}
	steps := []native.Step{r.step(r.newState(), 0, 1, 1), r.step(r.newState(), 0, 0, 1), r.step(r.newState(), 0, 2, 1), r.step(r.newState(), 5, 0, 1)}
	if err := stage.Run(steps); err != nil {
		t.Fatal(err)
	}
	for i, step := range steps {
		if (step.Err == nil) != (i == 1) {
			t.Errorf("step %d has the error %v", i, step.Err)
		}
		step.State.Close()
	}
}

func TestFileThatIsCutShortIsRefused(t *testing.T) {
	path := testmodel.Write(t, testmodel.Config{})
	for _, size := range []int64{1 << 20, 2000, 10} {
		if err := os.Truncate(path, size); err != nil {
			t.Fatal(err)
		}
		if _, err := native.Open([]string{path}, ""); err == nil {
			t.Errorf("the first %d bytes were taken for a model", size)
		}
	}
}
