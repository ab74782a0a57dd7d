package sim

import (
	"encoding/binary"
	"errors"
	"time"

	"fernhollow.example/baton/model"
)

const (
	wordBytes  = 4
	vocabulary = 1 << 10
)

var errInjected = errors.New("an injected failure")

// engine is a model that costs no real time. A position's state is one word, a hash of the last
// one and the input, so any position that is skipped, repeated or mixed up changes every token.
type engine struct {
	process *process
	stage   int
	open    int // states that are not closed

	slowness  int           // times the usual cost
	stuckFor  time.Duration // added to the next call
	failsNext bool
	// positions and words are the work of the present job.
	positions, words int
}

type state struct {
	engine *engine
	words  []uint32
	seed   uint32
}

func mix(a, b uint32) uint32 { return uint32((uint64(a)<<32|uint64(b)+1)*0x9e3779b97f4a7c15>>29) ^ a }

// compute returns a position's state and output.
func compute(last, input uint32, stage, stages int) (word, output uint32) {
	word = mix(last+uint32(stage), input)
	if output = mix(word, 1); stage == stages-1 {
		output %= vocabulary
	}
	return word, output
}

func put(dst []byte, word uint32) {
	binary.LittleEndian.PutUint32(dst, word)
	clear(dst[wordBytes:])
}

// reference returns the tokens of a run with no faults.
func reference(stages int, prompt []model.Token, count int, seed uint32) []model.Token {
	history := append([]model.Token(nil), prompt...)
	last := make([]uint32, stages)
	for stage := range last {
		last[stage] = seed
	}
	for position := 0; len(history) < len(prompt)+count; position++ {
		x := history[position]
		for stage := range stages {
			last[stage], x = compute(last[stage], x, stage, stages)
		}
		if position == len(history)-1 {
			history = append(history, x)
		}
	}
	return history[len(prompt):]
}

func (e *engine) NewState(sampling model.Sampling) model.State {
	e.open++
	return &state{engine: e, seed: uint32(sampling.Seed)}
}

func (e *engine) Run(batch []model.Step) error {
	w := e.process.world
	if e.failsNext {
		e.failsNext = false
		return errInjected
	}
	for i := range batch {
		step := &batch[i]
		s, _ := step.State.(*state)
		if s.engine == nil || step.Position != len(s.words) || step.Count < 1 {
			w.problem("%v ran %d positions from %d on a state that has %d, or is closed", e.process, step.Count, step.Position, len(s.words))
		}
		for j := range step.Count {
			last := s.seed
			if len(s.words) > 0 {
				last = s.words[len(s.words)-1]
			}
			if w.whimsy > 0 && w.chance(w.whimsy) {
				last += w.random.Uint32()
			}
			word, output := compute(last, binary.LittleEndian.Uint32(step.Input(j)), e.stage, w.stages)
			s.words = append(s.words, word)
			put(step.Output(j), output)
		}
		e.positions += step.Count
	}
	return nil
}

// elapsed returns the simulated time of the job that has just run.
func (e *engine) elapsed() time.Duration {
	cost := e.process.world.cost
	d := (cost*time.Duration(e.positions)+cost*time.Duration(e.words)/16)*time.Duration(max(e.slowness, 1)) + e.stuckFor
	e.positions, e.words, e.stuckFor = 0, 0, 0
	return d
}

func (s *state) Export(dst []byte, from, count int) {
	size := len(dst) / count
	for i, word := range s.words[from : from+count] {
		put(dst[i*size:][:size], word)
	}
	s.engine.words += count
}

func (s *state) Import(src []byte, count int) error {
	for i := range count {
		s.words = append(s.words, binary.LittleEndian.Uint32(src[i*len(src)/count:]))
	}
	s.engine.words += count
	return nil
}

// Close leaves the state such that any further use panics or is reported.
func (s *state) Close() {
	s.engine.open--
	s.engine, s.words = nil, nil
}
