package external

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"fernhollow.example/baton/model"
)

// lastState numbers the states and parsers of this process, so that no two on a connection are alike.
var lastState atomic.Uint64

// engine is a stage that the other process has loaded.
type engine struct {
	conn   *conn // for runs
	states *conn // for all else: the same, unless the engine overlaps
	stage  int
	limits model.Limits
	block  int  // see model.Forking
	notes  bool // follow the outputs

	neverSleeps bool
	vigil       vigil
}

func load(c *conn, stage int, described description) (*engine, error) {
	overlaps := false
	e := &engine{conn: c, states: c, stage: stage, notes: described.Notes, neverSleeps: described.NeverSleeps}
	err := c.do(call{
		kind:  askLoad,
		write: func(dst []byte) []byte { return appendInt(dst, stage) },
		read: func(body []byte) error {
			if len(body) == 8 || len(body) == 16 || len(body) == 20 { // the later numbers may be left out
				body = slices.Concat(body, make([]byte, 24-len(body)))
			}
			if err := wantSize(body, 24); err != nil {
				return err
			}
			number := func(i int) int { return int(littleEndian.Uint32(body[4*i:])) }
			e.limits = model.Limits{Steps: number(0), Positions: number(1), Slice: number(2), Capacity: number(3)}
			e.block, overlaps = number(4), number(5) != 0
			return nil
		},
	})
	if err == nil && overlaps {
		e.states, err = c.openSide()
	}
	return e, err
}

// Overlaps implements [model.Overlapping].
func (e *engine) Overlaps() bool { return e.states != e.conn }

// Limits implements [model.Limited].
func (e *engine) Limits() model.Limits { return e.limits }

// Lifetime implements [model.Watched].
func (e *engine) Lifetime() context.Context { return e.conn.lifetime }

func (e *engine) NewState(sampling model.Sampling) model.State {
	return e.newState(askNewState, nil, sampling)
}

// ForkBlock implements [model.Forking].
func (e *engine) ForkBlock() int { return e.block }

// Fork implements [model.Forking].
func (e *engine) Fork(source model.State, count int, sampling model.Sampling) (model.State, error) {
	from, ok := source.(*state)
	if !ok {
		return nil, fmt.Errorf("a %T is not this model's state", source)
	}
	if from.err != nil {
		return nil, from.err
	}
	s := e.newState(askFork, appendInt(from.appendID(nil), count), sampling)
	if s.err != nil {
		return nil, s.err
	}
	return s, nil
}

// newState makes a request whose body has a new state after some other bytes.
func (e *engine) newState(kind byte, before []byte, sampling model.Sampling) *state {
	s := &state{conn: e.states, id: lastState.Add(1)}
	s.err = s.conn.do(call{kind: kind, write: func(dst []byte) []byte {
		dst = s.appendID(append(dst, before...))
		dst = appendInt(dst, e.stage)
		dst = littleEndian.AppendUint64(dst, math.Float64bits(sampling.Temperature))
		dst = littleEndian.AppendUint64(dst, math.Float64bits(sampling.TopP))
		dst = appendInt(dst, min(sampling.TopK, math.MaxInt32))
		return append(littleEndian.AppendUint64(dst, sampling.Seed), sampling.Fields...)
	}})
	return s
}

func (e *engine) Run(batch []model.Step) error {
	outBytes := 0
	for i := range batch {
		s, ok := batch[i].State.(*state)
		if !ok {
			return fmt.Errorf("a %T is not this model's state", batch[i].State)
		}
		if s.err != nil {
			return s.err
		}
		outBytes += len(batch[i].Out)
	}
	if outBytes > maxBodyBytes {
		return fmt.Errorf("a batch has %d bytes of output, and the limit is %d", outBytes, maxBodyBytes)
	}
	var blame error
	err := e.conn.do(call{
		kind:  askRun,
		in:    payload{len(batch), func(i int) []byte { return batch[i].In }},
		out:   payload{len(batch), func(i int) []byte { return batch[i].Out }},
		write: func(dst []byte) []byte { return appendBatch(appendInt(dst, e.stage), batch) },
		read: func(body []byte) error {
			rest, err := e.readNotes(batch, body)
			if err != nil {
				return err
			}
			return wantNoMore(rest)
		},
		readStepError: func(body []byte) error {
			rest, err := e.readNotes(batch, body)
			if err != nil || len(rest) < 4 || int(littleEndian.Uint32(rest)) >= len(batch) {
				return errors.New("has no index within the batch")
			}
			index, message := littleEndian.Uint32(rest), rest[4:]
			blame = &model.StepError{Index: int(index), Err: errors.New(string(message))}
			return nil
		},
	})
	if err != nil {
		return err
	}
	return blame
}

func appendBatch(dst []byte, batch []model.Step) []byte {
	dst = appendInt(dst, len(batch))
	for i := range batch {
		step := &batch[i]
		dst = littleEndian.AppendUint64(dst, step.State.(*state).id)
		dst = appendInt(dst, step.Position)
		dst = appendInt(dst, step.Count)
		dst = appendInt(dst, step.PromptLength)
	}
	return dst
}

// readNotes fills in a batch's notes, and returns what follows them.
func (e *engine) readNotes(batch []model.Step, body []byte) ([]byte, error) {
	if !e.notes {
		return body, nil
	}
	if len(body) < 4 {
		return nil, errors.New("has no count of notes")
	}
	count, body := littleEndian.Uint32(body), body[4:]
	for range count {
		step, offset, note, rest, ok := cutRecord(body)
		if !ok || step >= len(batch) || offset >= batch[step].Count || len(note) > model.MaxNoteBytes {
			return nil, fmt.Errorf("has a note that is cut short, is for no position, or has over %d bytes", model.MaxNoteBytes)
		}
		batch[step].SetNote(offset, note)
		body = rest
	}
	return body, nil
}

// state names a state that the other process keeps.
type state struct {
	conn *conn
	id   uint64
	err  error // why the engine could not make it, which its first use reports
}

func (s *state) do(request call) error {
	if s.err != nil {
		return s.err
	}
	return s.conn.do(request)
}

func (s *state) appendID(dst []byte) []byte { return littleEndian.AppendUint64(dst, s.id) }

// Export panics if it fails, because whatever dst holds would otherwise become a standby copy.
func (s *state) Export(dst []byte, from, count int) {
	err := s.do(call{
		kind:  askExport,
		write: func(request []byte) []byte { return appendInt(appendInt(s.appendID(request), from), count) },
		out:   payloadOf(dst),
		read:  wantNoMore,
	})
	if err != nil {
		panic(fmt.Errorf("export: %w", err))
	}
}

func (s *state) Import(src []byte, count int) error {
	return s.do(call{kind: askImport, in: payloadOf(src), write: func(dst []byte) []byte { return appendInt(s.appendID(dst), count) }})
}

func (s *state) Close() {
	s.conn.noteUnreported("closing a state", s.do(call{kind: askClose, write: s.appendID}))
}
