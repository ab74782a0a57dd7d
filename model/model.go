// Package model is the interface between baton and the model that it serves.
//
// A model is cut into stages. Each stage keeps a [State] per generation that grows by one entry
// per position, like a key-value cache. baton treats state and activations as opaque bytes.
//
// A stage that is lost is rebuilt by running the same inputs again, so outputs should depend only
// on the inputs and the [Sampling]. If they differ, baton notices and fails the generation rather
// than change its answer, unless the model says that it is [Spec.Inexact].
package model

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// Token is a token id.
type Token = uint32

// TokenBytes is the size of a token in [Step.In] at the first stage and [Step.Out] at the last.
const TokenBytes = 4

// MaxPositionBytes is the most that one position's activation, or its state, may take.
const MaxPositionBytes = 1 << 20

// MaxStages is the deepest pipeline that baton runs.
const MaxStages = 128

// MaxCall is the longest that any engine is waited for. It leaves the generations in a call that
// hangs the time to go on elsewhere, before they give up at 30 s.
const MaxCall = 23 * time.Second

// Model is a model that can be cut into stages.
type Model interface {
	// Spec describes the model. It must be cheap, because gateways call it and load no stage.
	Spec() Spec
	// Load prepares one stage, counted from 0.
	Load(stage int) (Engine, error)
}

// Spec is a model's shape. Processes share a route only if their specs are equal.
type Spec struct {
	// Name is what clients ask for, and the first part of each stage's endpoint name.
	Name string
	// Settings holds whatever else changes the output, such as a digest of the weights. Only a model
	// whose weights are part of its program may leave it empty. Its stage is then refused beside a
	// peer that is another build.
	Settings string
	// Stages is the depth of the pipeline.
	Stages int
	// ActivationBytes is what one stage passes to the next, per position.
	ActivationBytes int
	// StateBytes is what a stage keeps per position, and what [State.Export] writes for one.
	StateBytes int
	// NoExport says that state cannot be exported by position, as when each position overwrites it.
	// [State.Export] and [State.Import] are then never called. A lost or moved stage is always rebuilt, which
	// is slow for a long context, and requests share no prefix. StateBytes still counts against memory.
	NoExport bool
	// MaxPositions bounds a generation's prompt and output together.
	MaxPositions int
	// Vocabulary is the number of token ids.
	Vocabulary int
	// EndOfText lists the tokens that end a generation. They are not shown to the client.
	EndOfText []Token
	// StepDelay is the time that each stage adds to a position that yields a token, while its
	// engine is free for other work. Most models leave it zero.
	StepDelay time.Duration
	// StateIgnoresSampling says that states and activations depend on the tokens alone, so that
	// requests with different [Sampling] may share a stored prefix. Only the last stage's tokens
	// may then depend on it.
	StateIgnoresSampling bool
	// Inexact says that the same inputs may give slightly different outputs, as on most GPUs. A
	// rebuilt stage is then not compared with the one that it replaces, nor any with its peers. Tokens that a client has
	// seen still never change, but later ones may differ from those of a run with no failure.
	Inexact bool
	// RealInputOnly says that engines can take no input but a request's, as when they look each call's request up.
	// They then get no warm-up and no checks, so a machine that computes wrongly goes on serving.
	RealInputOnly bool
	// Fields names the members of a request that the model takes, such as "tools" or "min_p". They
	// reach its [Interpreter] and, in [Sampling], its stages. A request with another is refused.
	Fields []string
	// StateFields are those of Fields that state depends on in spite of StateIgnoresSampling, such
	// as the name of an adapter. Only requests that agree in them share a stored prefix.
	StateFields []string
	// LongestCall is how long a warm engine may take over one batch of steps, exports or imports. A stage
	// whose engine takes longer exits, and its generations go on elsewhere. Zero means [MaxCall].
	// Unlike the other fields, it may differ between processes.
	LongestCall time.Duration
}

// Validate reports the first field that baton cannot work with.
func (s Spec) Validate() error {
	switch {
	case s.Name == "":
		return errors.New("the model has no name")
	case s.Stages < 1 || s.Stages > MaxStages:
		return fmt.Errorf("stages is %d, want 1 to %d", s.Stages, MaxStages)
	case s.ActivationBytes < 1 || s.ActivationBytes > MaxPositionBytes:
		return fmt.Errorf("activation bytes is %d, want 1 to %d", s.ActivationBytes, MaxPositionBytes)
	case s.StateBytes < 0 || s.StateBytes > MaxPositionBytes:
		return fmt.Errorf("state bytes is %d, want 0 to %d", s.StateBytes, MaxPositionBytes)
	case s.MaxPositions < 2 || s.MaxPositions > 1<<30:
		return fmt.Errorf("max positions is %d, want 2 to %d", s.MaxPositions, 1<<30)
	case s.Vocabulary < 1:
		return fmt.Errorf("vocabulary is %d, want at least 1", s.Vocabulary)
	case s.StepDelay < 0:
		return fmt.Errorf("step delay is %v, want 0 or more", s.StepDelay)
	case s.LongestCall < 0 || s.LongestCall > MaxCall:
		return fmt.Errorf("longest call is %v, want 0 to %v", s.LongestCall, MaxCall)
	}
	return s.validateFields()
}

// InBytes is the size of one position's input at a stage.
func (s Spec) InBytes(stage int) int {
	if stage == 0 {
		return TokenBytes
	}
	return s.ActivationBytes
}

// OutBytes is the size of one position's output at a stage.
func (s Spec) OutBytes(stage int) int {
	if stage == s.Stages-1 {
		return TokenBytes
	}
	return s.ActivationBytes
}

// Engine runs one stage. baton calls an engine and its states from one goroutine at a time, unless it is [Overlapping].
//
// Before a stage takes requests, it warms its engine up with a few calls on made-up input, which
// may take any time and may fail. Unless the model is [Spec.Inexact], more come between requests, for
// at most 1% of the time at the engine's usual speed. A stage whose outputs or exported state then differ
// from its peers' gets no work. A stage does not start if the state that it exports gives other results.
// [Spec.RealInputOnly] turns all that off.
type Engine interface {
	// NewState starts a generation with no positions.
	NewState(sampling Sampling) State
	// Run computes a batch, which has at most one step for each state. It must fill every Out and
	// keep no reference to In or Out. It may reorder the batch.
	//
	// After an error or a panic, baton closes the batch's states and computes them again elsewhere,
	// in ever smaller batches. A [StepError] spares the other steps that. The next call is of one
	// position on a new state, and the stage stops if that fails too.
	Run(batch []Step) error
}

// StepError is what Run returns when one step is bad, and every other step of the batch is done.
type StepError struct {
	// Index is the step's place in the batch, as Run leaves that.
	Index int
	Err   error
}

func (e *StepError) Error() string { return fmt.Sprintf("step %d: %v", e.Index, e.Err) }
func (e *StepError) Unwrap() error { return e.Err }

// ErrEngineLost says that the engine can never work again, as when its device or its process is
// gone. Run or Import returns an error that wraps it, and the stage then stops with that error.
var ErrEngineLost = errors.New("the engine is lost")

// ErrEngineCrashed is an [ErrEngineLost] that is known to be the engine's own doing, and no kill.
// It counts as evidence against the requests in the call.
var ErrEngineCrashed = fmt.Errorf("%w", ErrEngineLost)

// Watched is an [Engine] that can be lost between calls, as one in another process can.
type Watched interface {
	// Lifetime ends when the engine is lost, and its [context.Cause] then wraps [ErrEngineLost].
	Lifetime() context.Context
}

// Freezable is an [Engine] that can freeze while its stage runs on, as one in another process can. A stage
// with a peer gives up an engine that stays frozen for 2 s. Both methods may be called during a call.
type Freezable interface {
	// Frozen returns the cause if the engine is in a call, and has done no work since it was last asked.
	// An engine that is only slow, or is waiting for a core, is not frozen.
	Frozen() error
	// Abandon has the engine lost. Its call returns an error that wraps [ErrEngineLost] and the cause.
	Abandon(cause error)
}

// Limited is an [Engine] that cannot take calls of any size.
type Limited interface {
	Limits() Limits
}

// Limits say what an engine can take. Zero is no limit.
type Limits struct {
	// Steps is the most generations in a batch, and Positions the most positions in all its steps.
	Steps, Positions int
	// Slice is the fewest positions of a prompt or a rebuild that are worth a call. baton otherwise
	// sizes slices by the costs that it measures. Running streams wait for each slice.
	Slice int
	// Capacity is the most positions that all states together can hold, as in a fixed pool. The stage
	// then uses no more memory than their state would take, whatever its own limit.
	Capacity int
}

// State is what a stage keeps for one generation.
type State interface {
	// Export writes the state of count positions, starting at from, into dst.
	// dst has Spec.StateBytes for each, which later positions must not change.
	// If it cannot, it panics with an error.
	Export(dst []byte, from, count int)
	// Import appends count positions that Export wrote, perhaps in another process.
	Import(src []byte, count int) error
	// Close frees the state.
	Close()
}

// Step asks for the next positions of one generation: one while it decodes, many in a prompt.
type Step struct {
	State State
	// Position is the first position, and equals the number that State already has.
	Position int
	// Count is the number of positions.
	Count int
	// PromptLength is the length of the prompt. The last stage may skip [Step.SetToken] for
	// positions below PromptLength-1, because nobody reads their tokens.
	PromptLength int
	// Drafts is how many of the last positions are guesses, for an engine that is [Drafting]. The last stage may
	// skip [Step.SetToken] from the first one on whose token is not the one that it gave at the position before.
	Drafts int
	// In and Out hold Count inputs and outputs of equal size, back to back.
	In, Out []byte
	// Notes is nil until [Step.SetNote], and then has an entry for each position.
	Notes []string

	number int // its place in a [Caller]'s batch, from 1
}

// Input returns the input of the step's i-th position.
func (s *Step) Input(i int) []byte {
	size := len(s.In) / s.Count
	return s.In[i*size : (i+1)*size]
}

// Output returns the place for the output of the step's i-th position.
func (s *Step) Output(i int) []byte {
	size := len(s.Out) / s.Count
	return s.Out[i*size : (i+1)*size]
}

// Token returns the token at the step's i-th position. It is for the first stage.
func (s *Step) Token(i int) Token { return binary.LittleEndian.Uint32(s.In[i*TokenBytes:]) }

// SetToken gives the token that follows the step's i-th position. It is for the last stage.
func (s *Step) SetToken(i int, t Token) { binary.LittleEndian.PutUint32(s.Out[i*TokenBytes:], t) }

// Sampling is a request's sampling parameters. A model must draw its randomness from Seed and the
// position alone, so that a rebuilt stage draws the same.
type Sampling struct {
	// Temperature is 0 to take the likeliest token.
	Temperature float64
	// TopP keeps the likeliest tokens that add up to this share. 0 and 1 keep all.
	TopP float64
	// TopK keeps this many of the likeliest tokens. 0 keeps all.
	TopK int
	Seed uint64
	// Fields are the request's own, of those that the spec declares.
	Fields Fields
}

// String spells the whole of s. Cursors and stored state are named after it, so it must not change.
func (s Sampling) String() string {
	return fmt.Sprintf("{%v %v %d %d}%s", s.Temperature, s.TopP, s.TopK, s.Seed, s.Fields)
}
