package native

// #include "native.h"
import "C"

import (
	"runtime"
	"unsafe"

	"fernhollow.example/baton/model"
)

// The most steps in a call, and the most positions in all of them.
const (
	MaxSteps     = C.BG_MAX_STEPS
	MaxPositions = C.BG_MAX_POSITIONS
)

// PagePositions is how many positions states share as a whole.
const PagePositions = C.BG_PAGE_POSITIONS

// Kernels chooses an instruction set. All give the same bits.
type Kernels C.bg_kernels

// The kernels.
const (
	Best Kernels = C.BG_BEST_KERNELS
	AVX2 Kernels = C.BG_AVX2_KERNELS
)

// Stage computes some layers of a model. Only SetThreads may be called beside another method of it or its states.
type Stage struct {
	c     *C.bg_stage
	steps []C.bg_step
}

// Load prepares the layers from first up to end. It fails if the model's graph cannot be cut there.
func (m *Model) Load(first, end int, kernels Kernels, threads int) (*Stage, error) {
	var loaded *C.bg_stage
	if err := check(C.bg_load(m.c, C.int(first), C.int(end), C.bg_kernels(kernels), C.int(threads), &loaded)); err != nil { //nolint:gocritic // it sees the code that cgo writes
		return nil, err
	}
	return &Stage{c: loaded}, nil
}

// SetThreads applies from the next call.
func (s *Stage) SetThreads(threads int) { C.bg_set_threads(s.c, C.int(threads)) }

// Close frees the stage, whose states must be closed.
func (s *Stage) Close() { C.bg_free_stage(s.c) }

// Step is some positions of one generation. [Shape.ActivationBytes] is the size of each between stages.
type Step struct {
	State                         *State
	Position, Count, PromptLength int
	Drafts                        int
	In, Out                       []byte
	// Logprobs, if set, has an equal share for each position. It gets the chosen token's, and then the likeliest.
	Logprobs []model.Logprob
	// Logits, if set, gets those of the last position.
	Logits []float32
	// Err is set by Run if this step alone is bad.
	Err error
}

// Run computes steps, of which each has another state.
func (s *Stage) Run(steps []Step) error {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	s.steps = s.steps[:0]
	for _, step := range steps {
		s.steps = append(s.steps, C.bg_step{
			state: step.State.c, position: C.int(step.Position), count: C.int(step.Count), prompt_length: C.int(step.PromptLength), drafts: C.int(step.Drafts),
			in: (*C.uint8_t)(pin(&pinner, step.In)), out: (*C.uint8_t)(pin(&pinner, step.Out)), logits: (*C.float)(pin(&pinner, step.Logits)),
			logprobs: (*C.bg_logprob)(pin(&pinner, step.Logprobs)), logprob_count: C.int(len(step.Logprobs) / step.Count),
		})
	}
	defer clear(s.steps)
	err := check(C.bg_run(s.c, unsafe.SliceData(s.steps), C.int(len(steps))))
	for i := range steps {
		steps[i].Err = check(s.steps[i].failure)
	}
	return err
}

func pin[T any](pinner *runtime.Pinner, values []T) unsafe.Pointer {
	if len(values) == 0 {
		return nil
	}
	pinner.Pin(&values[0])
	return unsafe.Pointer(&values[0])
}

// State is one generation at a stage.
type State struct{ c *C.bg_state }

// NewState starts a generation. Only the last stage reads the options.
func (s *Stage) NewState(options *Options) (*State, error) {
	var made *C.bg_state
	if err := check(C.bg_new_state(s.c, options.text(), &made)); err != nil { //nolint:gocritic // it sees the code that cgo writes
		return nil, err
	}
	return &State{made}, nil
}

// Share gives a new state the first count positions of another, in whole pages. Neither may be truncated below them.
func (s *State) Share(source *State, count int) error {
	return check(C.bg_share(s.c, source.c, C.int(count)))
}

// Export gives each position an equal share of dst, and fills what it does not need with zeros.
func (s *State) Export(dst []byte, from, count int) error {
	if count == 0 {
		return nil
	}
	return check(C.bg_export(s.c, (*C.uint8_t)(&dst[0]), C.size_t(len(dst)/count), C.int(from), C.int(count)))
}

// Import appends what Export wrote.
func (s *State) Import(src []byte, count int) error {
	if count == 0 {
		return nil
	}
	return check(C.bg_import(s.c, (*C.uint8_t)(&src[0]), C.size_t(len(src)/count), C.int(count)))
}

// Truncate forgets the positions from length on. The state is then as if they had never run.
func (s *State) Truncate(length int) { C.bg_truncate(s.c, C.int(length)) }

// Close frees the state.
func (s *State) Close() { C.bg_free_state(s.c) }
