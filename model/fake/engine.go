package fake

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
)

// engine runs one stage.
type engine struct {
	model     *Model
	stage     int
	hasher    *hasher
	callCost  time.Duration
	extraWork int // rounds for each position, whose result is thrown away
}

func (e *engine) NewState(sampling model.Sampling) model.State {
	s := &state{positions: e.model.states.NewArray(), positionBytes: e.model.spec.StateBytes}
	if sampling.Fields != "" && e.stage == e.model.spec.Stages-1 {
		s.sampler = newSampler(sampling.Fields)
	}
	return s
}

// ForkBlock implements [model.Forking].
func (e *engine) ForkBlock() int { return e.model.states.BlockRecords() }

// Fork implements [model.Forking].
func (e *engine) Fork(source model.State, count int, sampling model.Sampling) (model.State, error) {
	from, ok := source.(*state)
	if !ok {
		return nil, fmt.Errorf("a %T is not this model's state", source)
	}
	from.growing.Lock()
	defer from.growing.Unlock()
	if count < 1 || count > from.positions.Len() {
		return nil, fmt.Errorf("a fork wants %d positions of a state that has %d", count, from.positions.Len())
	}
	s, _ := e.NewState(sampling).(*state)
	s.positions = from.positions.Fork(count)
	s.latest = digest(s.positions.At(count - 1)[:sha256.Size])
	return s, nil
}

// Limits implements [model.Limited].
func (e *engine) Limits() model.Limits {
	if e.model.callCost == 0 {
		return model.Limits{}
	}
	return model.Limits{Positions: callPositions}
}

// Overlaps implements [model.Overlapping]. With no call cost, the engine keeps the stage's core busy anyway.
func (e *engine) Overlaps() bool { return e.model.callCost > 0 }

// occupyDevice pays for one call, and refuses one that is too large, as a device would.
func (e *engine) occupyDevice(batch []model.Step) error {
	positions := 0
	for i := range batch {
		positions += batch[i].Count
	}
	if positions > callPositions {
		return fmt.Errorf("a call has %d positions, and the limit is %d", positions, callPositions)
	}
	time.Sleep(e.callCost)
	return nil
}

func (e *engine) Run(batch []model.Step) error {
	if e.model.callCost > 0 {
		if err := e.occupyDevice(batch); err != nil {
			return err
		}
	}
	for i := range batch {
		step := &batch[i]
		s, ok := step.State.(*state)
		if !ok {
			return fmt.Errorf("a %T is not this model's state", step.State)
		}
		if step.Position != s.positions.Len() {
			return fmt.Errorf("a step starts at position %d, but its state has %d", step.Position, s.positions.Len())
		}
		for offset := range step.Count {
			e.advance(s, step, offset)
		}
	}
	return nil
}

// advance computes one position, by the formula in the package comment.
func (e *engine) advance(s *state, step *model.Step, offset int) {
	h := e.hasher
	message := append(append(h.message(), byte(e.stage)), s.latest[:]...)
	if e.stage == 0 {
		message = binary.BigEndian.AppendUint16(message, uint16(step.Token(offset)))
	} else {
		message = append(message, step.Input(offset)...)
	}
	sum := h.sum(message)
	if p := s.positions.Len(); p > 0 {
		earlier := s.positions.At(int(binary.BigEndian.Uint64(sum[:]) % uint64(p)))
		sum = h.sum(append(append(h.message(), sum[:]...), earlier...))
	}
	s.latest = h.chain(sum, e.model.work)
	if e.extraWork > 0 {
		h.chain(sum, e.extraWork)
	}

	s.growing.Lock()
	record, _ := s.positions.Space(1)
	repeat(record, &s.latest)
	s.positions.Commit(1)
	s.growing.Unlock()

	out := h.sum(append(append(h.message(), s.latest[:]...), 1))
	if e.stage < e.model.spec.Stages-1 {
		repeat(step.Output(offset), &out)
		return
	}
	e.model.followCycle(&out, step.Position+offset)
	if s.sampler == nil {
		step.SetToken(offset, model.Token(binary.BigEndian.Uint16(out[:])))
	} else {
		s.sampler.sample(step, offset, &out)
	}
}

func repeat(dst []byte, sum *digest) {
	for filled := copy(dst, sum[:]); filled < len(dst); {
		filled += copy(dst[filled:], dst[:filled])
	}
}

// state is one generation's state at one stage.
type state struct {
	growing       sync.Mutex // keeps an export from reading positions while more are added
	positions     blocks.Array
	positionBytes int
	sampler       *sampler // nil for a plain request
	latest        digest   // the start of the last position's record, kept here to spare a cache miss
}

func (s *state) Export(dst []byte, from, count int) {
	s.growing.Lock()
	defer s.growing.Unlock()
	s.positions.CopyTo(dst, from, count)
}

func (s *state) Import(src []byte, count int) error {
	if len(src) != count*s.positionBytes {
		return fmt.Errorf("%d positions of state take %d bytes, got %d", count, count*s.positionBytes, len(src))
	}
	if count > 0 {
		s.growing.Lock()
		defer s.growing.Unlock()
		s.positions.Append(src, count)
		s.latest = digest(src[len(src)-s.positionBytes:][:sha256.Size])
	}
	return nil
}

func (s *state) Close() { s.positions.Free() }
