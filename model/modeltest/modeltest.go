// Package modeltest checks that a model has the properties that failover relies on.
//
//	func TestConformance(t *testing.T) { modeltest.Run(t, mine.New()) }
//
// The command "baton modeltest" does the same for an engine in any language.
package modeltest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"fernhollow.example/baton/model"
)

// positions is the length of the generations that are tried, if the model allows as many.
const positions = 80

// plainSamplings has one entry for each generation that every model is tried with. The first is greedy.
var plainSamplings = []model.Sampling{{}, {Temperature: 1, Seed: 7}, {Temperature: 0.8, TopP: 0.9, TopK: 20, Seed: 8}}

// Run fails the test if [Check] finds a fault.
func Run(t *testing.T, m model.Model) {
	t.Helper()
	if err := Check(m); err != nil {
		t.Error(err)
	}
}

// Check runs a few generations through each stage one position at a time. It then demands the same
// bytes when they are run again in short and long chunks, in one batch, beside generations that close,
// and from a copy of their state. The same calls must export the same bytes too.
// An inexact model must instead keep three in four of its likeliest tokens.
//
// It also tries what the model declares: [model.Spec.StateIgnoresSampling], [model.Limits], [model.Overlapping], [model.Forking],
// [model.Drafting], a [model.StepError] if a token outside the vocabulary brings one, a [model.Tokenizer], and those of
// [model.Spec.Fields] that the OpenAI API defines, with their notes and a [model.Interpreter].
func Check(m model.Model) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the model panicked: %v", cause)
		}
	}()
	spec := m.Spec()
	if err := spec.Validate(); err != nil {
		return fmt.Errorf("spec: %w", err)
	}
	c := checker{model: m, peer: m, spec: spec, length: min(positions, spec.MaxPositions)}
	if apart, ok := m.(withPeer); ok {
		var closePeer func() error
		if c.peer, closePeer, err = apart.Peer(); err != nil {
			return fmt.Errorf("a second engine: %w", err)
		}
		defer func() { err = errors.Join(err, closePeer()) }()
	}
	if err := c.chooseSamplings(); err != nil {
		return err
	}
	c.chooseChatFields()
	if c.want, err = c.run(schedule{chunk: 1}); err != nil {
		return err
	}
	for _, output := range c.want[spec.Stages] {
		if err := c.checkVocabulary(tokensOf(output)); err != nil {
			return fmt.Errorf("the last stage gave %w", err)
		}
	}
	for _, plan := range c.schedules() {
		if err := c.checkSchedule(plan); err != nil {
			return fmt.Errorf("when %s: %w", plan.name, err)
		}
	}
	for stage := range spec.Stages {
		if err := c.checkExports(stage); err != nil {
			return fmt.Errorf("stage %d: %w", stage, err)
		}
		if err := c.checkOverlap(stage); err != nil {
			return fmt.Errorf("stage %d: %w", stage, err)
		}
		if err := c.checkForks(stage); err != nil {
			return fmt.Errorf("stage %d: %w", stage, err)
		}
		if err := c.checkDrafts(stage); err != nil {
			return fmt.Errorf("stage %d: %w", stage, err)
		}
		if err := c.checkLimits(stage); err != nil {
			return fmt.Errorf("stage %d: %w", stage, err)
		}
	}
	if err := c.checkLong(); err != nil {
		return err
	}
	if err := c.checkTokenizer(); err != nil {
		return fmt.Errorf("tokenizer: %w", err)
	}
	if err := c.checkChats(); err != nil {
		return err
	}
	for _, each := range []model.Model{m, c.peer} {
		if quiet, ok := each.(interface{ Unreported() error }); ok && quiet.Unreported() != nil {
			return quiet.Unreported()
		}
	}
	return c.checkStepError() // last, because it may break the engine
}

// withPeer is a model whose Load gives the same engine each time, and which can open a second.
type withPeer interface {
	Peer() (peer model.Model, closePeer func() error, err error)
}

// checker holds the plain run that all others are compared with.
type checker struct {
	model     model.Model
	peer      model.Model // what states move to first
	spec      model.Spec
	length    int
	samplings []model.Sampling
	// chatFields are those of chatExamples that the model takes, and that its state is said to ignore.
	chatFields model.Fields
	want       trace
}

// trace is indexed by stage and then by generation, and holds the stage's inputs. One more entry
// holds the last stage's outputs, and another a checksum of each of its notes.
type trace [][][]byte

// prompts returns the first stage's inputs, which are always the same.
func (c checker) prompts() [][]byte {
	random := rand.New(rand.NewPCG(1, 2))
	prompts := make([][]byte, len(c.samplings))
	for i := range prompts {
		for range c.length {
			prompts[i] = binary.LittleEndian.AppendUint32(prompts[i], model.Token(random.IntN(c.spec.Vocabulary)))
		}
	}
	return prompts
}

func (c checker) checkSchedule(plan schedule) error {
	got, err := c.run(plan)
	if err != nil {
		return err
	}
	if plan.prompt > 0 {
		if c.want, err = c.wantAfterPrompt(plan.prompt); err != nil {
			return err
		}
	}
	return c.compare(got, plan.firstToken)
}

func (c checker) compare(got trace, firstToken int) (err error) {
	if !c.spec.Inexact {
		return c.compareExactly(got, firstToken)
	}
	for i, sampling := range c.samplings {
		if sampling.Temperature == 0 && err == nil {
			err = c.compareRoughly(got, i, firstToken)
		}
	}
	return err
}

func (c checker) compareExactly(got trace, firstToken int) error {
	for stage := range c.spec.Stages {
		skip := 0
		if stage == c.spec.Stages-1 {
			skip = firstToken * model.TokenBytes
		}
		for i, sampling := range c.samplings {
			if !bytes.Equal(got[stage+1][i][skip:], c.want[stage+1][i][skip:]) {
				return fmt.Errorf("stage %d: the output differs, with sampling %+v", stage, sampling)
			}
		}
	}
	for i, sampling := range c.samplings {
		notes, skip := c.spec.Stages+1, firstToken*crc32.Size
		if !bytes.Equal(got[notes][i][skip:], c.want[notes][i][skip:]) {
			return fmt.Errorf("the notes differ, with sampling %+v", sampling)
		}
	}
	return nil
}

// compareRoughly tells rounding from lost state. Activations are opaque, and rounding can move a
// sampled token anywhere, so it is only for a greedy generation's tokens.
func (c checker) compareRoughly(got trace, generation, firstToken int) error {
	wanted, found := tokensOf(c.want[c.spec.Stages][generation]), tokensOf(got[c.spec.Stages][generation])
	changed, compared := 0, c.length-firstToken
	for i := firstToken; i < c.length; i++ {
		if found[i] != wanted[i] {
			changed++
		}
	}
	if 4*changed > compared {
		return fmt.Errorf("%d of %d likeliest tokens differ, which is too many even for an inexact model, with sampling %+v",
			changed, compared, c.samplings[generation])
	}
	return nil
}

func (c checker) checkVocabulary(tokens []model.Token) error {
	for _, token := range tokens {
		if int(token) >= c.spec.Vocabulary {
			return fmt.Errorf("token %d, outside the vocabulary of %d", token, c.spec.Vocabulary)
		}
	}
	return nil
}

func tokensOf(data []byte) []model.Token {
	tokens := make([]model.Token, len(data)/model.TokenBytes)
	for i := range tokens {
		tokens[i] = binary.LittleEndian.Uint32(data[i*model.TokenBytes:])
	}
	return tokens
}
