// Package fake is a stand-in for a transformer. Each token is a hash of the whole history, and a
// stage's state grows with every position and costs real CPU to recompute. By default it has up to 131,072
// positions. It ignores sampling, and has no end-of-text token.
//
// For position p at stage s, with H for SHA-256 and + for concatenation:
//
//	x        = stage 0: the token at p, 2 bytes big-endian; later stages: out of stage s-1 at p
//	h        = H(byte(s) + first 32 bytes of state[p-1] + x)    state[-1] is 32 zero bytes
//	h        = H(h + state[j])    if p > 0; j = first 8 bytes of h, big-endian, mod p
//	h        = H(h)               Work times
//	state[p] = h repeated to StateBytes
//	out      = H(h + byte(1)) repeated to ActivationBytes
//
// The token that follows p is the first 2 bytes, big-endian, of the last stage's out.
//
// It also takes the usual request fields. Penalties, min_p and a logit_bias change the tokens by a
// hash, except that a bias of 100 forces a token and -100 bans it. With tools, a response_format or
// reasoning, the reply follows a script, which the tokens fill in, and then ends. It calls the first
// two tools with arguments that fit their schemas, unless the chat ends with a tool's result.
package fake

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
)

const (
	defaultPositions = 128 << 10
	vocabulary       = 1 << 16
	// callPositions is the most that one call takes when calls have a cost.
	callPositions  = 2048
	maxHeavyFactor = 1000
)

// Config is the model's shape and cost.
type Config struct {
	// Stages is the depth of the pipeline.
	Stages int
	// Work is the number of SHA-256 rounds per position per stage.
	Work int
	// StateBytes is the state kept per position per stage, a multiple of 32.
	StateBytes int
	// ActivationBytes is the output passed on per position, a multiple of 32.
	ActivationBytes int
	// StepDelay is the idle time that each stage adds to a position that yields a token.
	StepDelay time.Duration
	// CallCost makes the engine behave like a device: each call blocks for this long, using no CPU,
	// and takes at most 2,048 positions. It does not change the tokens.
	CallCost time.Duration
	// Positions is the most of one generation. Zero means 131,072.
	Positions int
	// Stage HeavyStage takes HeavyFactor times the Work and the CallCost of the others, and gives the same tokens. Zero means 1.
	HeavyStage, HeavyFactor int
	// Drafts is as in [model.Drafting]. It is off by default, since the model's pace is one token a pass. Turn it on with
	// Repeats to try drafts, which gain up to that many tokens more in a pass. See journal/several-tokens-a-pass.md.
	Drafts int
	// Repeats is the percentage of tokens that follow a short cycle, and so can be guessed. It changes the tokens.
	Repeats int
}

// Defaults returns the settings that the baton command uses.
func Defaults() Config {
	return Config{Stages: 4, Work: 600, StateBytes: 256, ActivationBytes: 64, StepDelay: 8 * time.Millisecond}
}

// Model is the fake model. It is a [model.Model], a [model.Tokenizer] and a [model.Interpreter].
type Model struct {
	spec                    model.Spec
	work                    int
	callCost                time.Duration
	heavyStage, heavyFactor int
	drafts, repeats         int
	states                  *blocks.Pool
}

// New returns the model, or an error that names the setting that is wrong.
func New(config Config) (*Model, error) {
	if config.Work < 0 {
		return nil, fmt.Errorf("work is %d, want 0 or more", config.Work)
	}
	if config.CallCost < 0 {
		return nil, fmt.Errorf("call cost is %v, want 0 or more", config.CallCost)
	}
	if err := checkSize("state bytes", config.StateBytes); err != nil {
		return nil, err
	}
	if err := checkSize("activation bytes", config.ActivationBytes); err != nil {
		return nil, err
	}
	spec := model.Spec{
		Name:            "fake",
		Settings:        fmt.Sprintf("work=%d", config.Work),
		Stages:          config.Stages,
		ActivationBytes: config.ActivationBytes,
		StateBytes:      config.StateBytes,
		MaxPositions:    cmp.Or(config.Positions, defaultPositions),
		Vocabulary:      vocabulary,
		StepDelay:       config.StepDelay,

		StateIgnoresSampling: true,
		Fields:               slices.Concat(saltFields, otherFields),
	}
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	if config.HeavyStage < 0 || config.HeavyStage >= config.Stages {
		return nil, fmt.Errorf("heavy stage is %d, want 0 to %d", config.HeavyStage, config.Stages-1)
	}
	if config.HeavyFactor < 0 || config.HeavyFactor > maxHeavyFactor {
		return nil, fmt.Errorf("heavy factor is %d, want 1 to %d", config.HeavyFactor, maxHeavyFactor)
	}
	if config.Drafts < 0 || config.Drafts > model.MaxDrafts {
		return nil, fmt.Errorf("drafts is %d, want 0 to %d", config.Drafts, model.MaxDrafts)
	}
	if config.Repeats < 0 || config.Repeats > 100 {
		return nil, fmt.Errorf("repeats is %d, want 0 to 100", config.Repeats)
	}
	if config.Repeats > 0 {
		spec.Settings += fmt.Sprintf(" repeats=%d", config.Repeats)
	}
	return &Model{
		spec: spec, work: config.Work, callCost: config.CallCost, states: blocks.NewPool(config.StateBytes),
		heavyStage: config.HeavyStage, heavyFactor: max(config.HeavyFactor, 1), drafts: config.Drafts, repeats: config.Repeats,
	}, nil
}

func checkSize(name string, size int) error {
	if size < sha256.Size || size > model.MaxPositionBytes || size%sha256.Size != 0 {
		return fmt.Errorf("%s is %d, want a multiple of 32 from 32 to %d", name, size, model.MaxPositionBytes)
	}
	return nil
}

// Spec implements [model.Model].
func (m *Model) Spec() model.Spec { return m.spec.Clone() }

// Load implements [model.Model].
func (m *Model) Load(stage int) (model.Engine, error) {
	if stage < 0 || stage >= m.spec.Stages {
		return nil, fmt.Errorf("stage is %d, want 0 to %d", stage, m.spec.Stages-1)
	}
	e := &engine{model: m, stage: stage, hasher: newHasher(), callCost: m.callCost}
	if stage == m.heavyStage {
		e.callCost, e.extraWork = m.callCost*time.Duration(m.heavyFactor), m.work*(m.heavyFactor-1)
	}
	return e, nil
}
