// Recmodel is the whole baton program around the fake model, through the public Go API. Its engines
// append each step that they start to $REC_DIR/steps-PID. Signals make an engine fail: see troubles.go.
// REC_BUG=token or REC_BUG=twice breaks it on purpose.
//
// A client's request has a temperature, which tells it from a warm-up or a check. Its top_k, if any, makes it a bad request.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"fernhollow.example/baton/cli"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

type flags struct {
	cli.Builtin `embed:""`
	Longest     time.Duration `name:"rec-longest-call" help:"The longest call to declare."`
	Inexact     bool          `name:"rec-inexact" help:"Declare the model inexact, though it is exact."`
}

type recorded struct {
	*fake.Model
	flags *flags
}

func (r recorded) Spec() model.Spec {
	spec := r.Model.Spec()
	spec.LongestCall, spec.Inexact = r.flags.Longest, r.flags.Inexact
	return spec
}

type engine struct {
	model.Engine
	stage, last int
	file        *os.File
	*troubles
	buffer []byte
	plain  []model.Step
	bug    string
}

type state struct {
	model.State
	model.Sampling
	*troubles
}

func (s *state) Export(dst []byte, from, count int) {
	if err := s.inTransfer(); err != nil {
		panic(err)
	}
	s.State.Export(dst, from, count)
}

func (s *state) Import(src []byte, count int) error {
	if err := s.inTransfer(); err != nil {
		return err
	}
	return s.State.Import(src, count)
}

var le, castagnoli = binary.LittleEndian, crc32.MakeTable(crc32.Castagnoli)

func main() {
	if os.Getenv("REC_DIR") != "" && len(os.Args) > 1 && (os.Args[1] == "stage" || os.Args[1] == "gateway") {
		go noteStalls()
	}
	cli.Main(&flags{})
}

func create(name string) (*os.File, error) {
	return os.OpenFile(fmt.Sprintf("%s/%s-%d", os.Getenv("REC_DIR"), name, os.Getpid()), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
}

// noteStalls writes down when the process was left unrun, by a signal or by a busy host.
func noteStalls() {
	file, _ := create("stalls")
	for before := time.Now(); ; {
		time.Sleep(25 * time.Millisecond)
		now := time.Now()
		if now.Sub(before) > 100*time.Millisecond {
			fmt.Fprintln(file, before.UnixNano(), now.UnixNano())
		}
		before = now
	}
}

func (f *flags) Open(ctx context.Context) (cli.Model, error) {
	m, err := f.Builtin.Open(ctx)
	if err != nil {
		return nil, err
	}
	return recorded{m.(*fake.Model), f}, nil
}

func (r recorded) Load(stage int) (model.Engine, error) {
	inner, err := r.Model.Load(stage)
	if err != nil {
		return nil, err
	}
	file, err := create("steps")
	e := &engine{Engine: inner, stage: stage, last: r.Spec().Stages - 1, file: file, troubles: watchSignals(), bug: os.Getenv("REC_BUG")}
	return e, err
}

func (e *engine) Limits() model.Limits { return e.Engine.(model.Limited).Limits() }

func (e *engine) NewState(s model.Sampling) model.State {
	return &state{e.Engine.NewState(s), s, e.troubles}
}

func (e *engine) ForkBlock() int { return e.Engine.(model.Forking).ForkBlock() }

func (e *engine) Fork(source model.State, count int, s model.Sampling) (model.State, error) {
	fork, err := e.Engine.(model.Forking).Fork(source.(*state).State, count, s)
	if err != nil {
		return nil, err
	}
	return &state{fork, s, e.troubles}, nil
}

func (e *engine) Overlaps() bool { return e.Engine.(model.Overlapping).Overlaps() }

// An activation is 32 bytes, repeated. mark adds the time of its call to the second copy, with four more
// bytes that leave its CRC as it was. So baton sees no difference, and the next stage sees whose result it got.
func mark(activation []byte, at uint64) {
	pattern := le.AppendUint64(make([]byte, 0, 12), at)
	for i, b := range le.AppendUint32(pattern, ^crc32.Update(1<<32-1, castagnoli, pattern)) {
		activation[32+i] ^= b
	}
}

func unmark(activation []byte) (at uint64) {
	at = le.Uint64(activation) ^ le.Uint64(activation[32:])
	copy(activation[32:44], activation)
	return at
}

// note adds 44 bytes for each stretch of a step whose inputs came from one call: the seed, the time, that
// call's time, the position, the count, the prompt's length, the stage and the whole step's count.
func (e *engine) note(step *model.Step, seed, now uint64) {
	sources := make([]uint64, step.Count)
	if e.stage > 0 {
		step.In = slices.Clone(step.In)
		for i := range sources {
			sources[i] = unmark(step.Input(i))
		}
	}
	for from, to := 0, 1; from < step.Count; to++ {
		if to < step.Count && sources[to] == sources[from] {
			continue
		}
		e.buffer = le.AppendUint64(le.AppendUint64(le.AppendUint64(e.buffer, seed), now), sources[from])
		for _, n := range [...]int{step.Position + from, to - from, step.PromptLength, e.stage, step.Count} {
			e.buffer = le.AppendUint32(e.buffer, uint32(n))
		}
		from = to
	}
}

// harm does what a bad request asks for. Its top_k is HSOOOO: how, at which stage, and how far past its prompt.
// A warm-up has a small one.
func (e *engine) harm(step *model.Step, k int) error {
	at := step.PromptLength - 1 + k%10000
	if k < 100000 || k/10000%10 != e.stage || at < step.Position || at >= step.Position+step.Count {
		return nil
	}
	noteFailure(step.State.(*state).Seed)
	switch k / 100000 {
	case 1:
		os.Exit(70)
	case 2:
		return model.ErrEngineCrashed
	case 3:
		panic("a bad request")
	case 5:
		time.Sleep(time.Hour)
	}
	return errors.New("a bad request")
}

func (e *engine) Run(batch []model.Step) error {
	now := uint64(time.Now().UnixNano())
	e.buffer, e.plain = e.buffer[:0], append(e.plain[:0], batch...)
	defer clear(e.plain)
	struck := func(step *model.Step) bool {
		return step.State.(*state).Seed%10 == 0 && step.Position == step.PromptLength+3
	}
	for i := range batch {
		s := batch[i].State.(*state)
		if e.plain[i].State = s.State; s.Temperature == 0 {
			continue
		}
		if again := e.plain[i]; e.bug == "twice" && e.stage == 0 && struck(&batch[i]) {
			e.note(&again, s.Seed, now-1)
		}
		e.note(&e.plain[i], s.Seed, now)
	}
	if _, err := e.file.Write(e.buffer); err != nil {
		panic(err)
	}
	for i := range batch {
		if err := e.harm(&batch[i], batch[i].State.(*state).TopK); err != nil {
			return err
		}
	}
	if err := e.inRun(); err != nil {
		return err
	}
	err := e.Engine.Run(e.plain)
	for i := range batch {
		step := &batch[i]
		if step.Notes = e.plain[i].Notes; step.State.(*state).Temperature == 0 {
			continue
		}
		for p := 0; p < step.Count && e.stage < e.last; p++ {
			mark(step.Output(p), now)
		}
		if e.bug == "token" && e.stage == e.last && step.Notes == nil && struck(step) {
			step.Out[0] ^= 1
		}
	}
	return err
}
