package warmup

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"strconv"
	"time"

	"fernhollow.example/baton/internal/base/guard"
	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/model"
)

// FirstInput is the seed of the input that every engine computes at its start.
const FirstInput = book.FirstSeed

// probePositions is the length of a probe's prompt. It is short, since streams wait meanwhile.
const probePositions = 7

// MaxPositions is the most that a probe computes.
const MaxPositions = probePositions + 1

// Probe has an engine compute a few positions, the last of them by itself. Engines of an exact model give
// the same digest for the same input. Stored books rely on that digest: see the format in package book.
type Probe struct {
	spec      model.Spec
	stage     int
	seed      uint64 // of the inputs
	sampling  model.Sampling
	positions int

	rehearsal  *rehearsal
	generation *model.Step
	sum        hash.Hash
	done       bool
	digest     uint64
}

// Step makes the probe's next call. Other work may come between two.
func (p *Probe) Step(engine model.Engine) error {
	err := guard.Call(func() error { return p.call(engine) })
	if p.done = p.digest != 0 || err != nil; p.done {
		_ = guard.Call(func() error { p.rehearsal.close(); return nil }) // the state is gone either way
	}
	return err
}

func (p *Probe) call(engine model.Engine) error {
	count := 1
	if p.rehearsal == nil {
		p.rehearsal = newRehearsal(engine, p.spec, p.stage)
		p.rehearsal.random.Seed(p.seed, 0)
		count = min(max(p.positions-1, 1), p.rehearsal.promptLength())
		p.generation = p.rehearsal.newGenerationWith(p.positions-1, p.sampling)
	}
	from := p.generation.Position
	output, err := p.rehearsal.run(count, p.generation)
	if err != nil {
		return err
	}
	if p.stage == p.spec.Stages-1 { // it may leave anything in place of the tokens that nobody reads
		unread := min(max(p.generation.PromptLength-1-from, 0), count)
		output = output[unread*model.TokenBytes:]
	}
	p.sum.Write(output)
	if p.generation.Position == p.positions {
		p.sum.Write(p.rehearsal.export(p.generation))
		p.digest = binary.BigEndian.Uint64(p.sum.Sum(nil)) | 1
	}
	return nil
}

// Positions is how many it computes.
func (p *Probe) Positions() int { return p.positions }

// Answer returns a digest of the outputs and the state, once the probe is done. It is 0 if a call failed.
func (p *Probe) Answer() (digest uint64, done bool) { return p.digest, p.done }

// Sample is what an engine has shown at its start.
type Sample struct {
	// Answer is to FirstInput. It is 0 if the engine failed, or did not compute the same twice.
	Answer uint64
	// Took is the time of one probe.
	Took time.Duration
	// IgnoresSeed means that the answer does not depend on Sampling.Seed. Each probe then has a seed
	// of its own, as a request does, since engines tell generations apart by it.
	IgnoresSeed bool
}

// String is what the stage's record says of the sample, which may be nil.
func (s *Sample) String() string {
	if s == nil {
		return ""
	}
	return strconv.FormatUint(s.Answer, 16)
}

// NewProbe returns a probe for the engine, of the input that a seed stands for.
func (s *Sample) NewProbe(spec model.Spec, stage int, seed uint64) *Probe {
	p := &Probe{spec: spec, stage: stage, seed: seed, positions: min(MaxPositions, spec.MaxPositions), sum: sha256.New()}
	if p.sampling.Seed = seed; s.IgnoresSeed {
		p.sampling.Seed = rand.Uint64()
	}
	return p
}

// TakeSample has an engine compute FirstInput.
func TakeSample(engine model.Engine, spec model.Spec, stage int) *Sample {
	s := &Sample{}
	answer := func() uint64 {
		p, began := s.NewProbe(spec, stage, FirstInput), time.Now()
		for !p.done {
			_ = p.Step(engine) // the digest stays 0
		}
		s.Took = time.Since(began)
		return p.digest
	}
	// The last stage may use the seed only now and then, as to break a tie, which no sample would show.
	for _, s.IgnoresSeed = range []bool{stage < spec.Stages-1, false} {
		if first := answer(); first != 0 && first == answer() {
			s.Answer = first
			break
		}
	}
	return s
}
