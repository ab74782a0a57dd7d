package baton

import (
	"context"
	"fmt"
	"math"
	"slices"

	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/model"
)

// Request asks for a generation.
type Request struct {
	Prompt []Token
	// MaxTokens is the most output tokens, Seen included.
	MaxTokens int
	// Sampling goes to the model. A Seed of 0 is replaced by one that stays the same after a resume.
	Sampling model.Sampling
	// IgnoreEndOfText goes on to MaxTokens whatever the model says.
	IgnoreEndOfText bool

	// Resumable allows [Stream.AppendCursor].
	Resumable bool
	// Client says who asks. A cursor works only with the same Client, Prompt and Sampling.
	Client string
	// Cursor and Seen resume a stream that was lost, at any gateway. Seen is the output so far,
	// and Cursor that of its last token. The new stream has the rest, under the same id.
	Cursor string
	Seen   []Token
}

func (r *Request) validate(spec *model.Spec) error {
	outside := func(token Token) bool { return int64(token) >= int64(spec.Vocabulary) }
	sampling := r.Sampling
	switch {
	case len(r.Prompt) == 0:
		return invalid("the prompt is empty")
	case r.MaxTokens < 1:
		return invalid("max tokens is %d, want at least 1", r.MaxTokens)
	case r.MaxTokens > spec.MaxPositions-len(r.Prompt):
		return invalid("%d tokens of prompt and %d of output exceed the model's %d positions", len(r.Prompt), r.MaxTokens, spec.MaxPositions)
	case len(r.Seen) > r.MaxTokens:
		return invalid("%d tokens were seen, but max tokens is %d", len(r.Seen), r.MaxTokens)
	case (r.Cursor == "") != (len(r.Seen) == 0):
		return invalid("resuming takes both the cursor and the tokens seen")
	case slices.ContainsFunc(r.Prompt, outside) || slices.ContainsFunc(r.Seen, outside):
		return invalid("a token id is outside the vocabulary of %d", spec.Vocabulary)
	case !(sampling.Temperature >= 0) || math.IsInf(sampling.Temperature, 1):
		return invalid("temperature is %v, want 0 or more", sampling.Temperature)
	case !(sampling.TopP >= 0 && sampling.TopP <= 1):
		return invalid("top-p is %v, want 0 to 1", sampling.TopP)
	case sampling.TopK < 0:
		return invalid("top-k is %d, want 0 or more", sampling.TopK)
	}
	return nil
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidRequest, fmt.Sprintf(format, args...))
}

// Generate accepts a request or refuses it, at once. An accepted one completes or fails; ending
// ctx cancels it.
func (g *Gateway) Generate(ctx context.Context, request Request) (*Stream, error) {
	if err := request.validate(&g.spec); err != nil {
		return nil, err
	}
	place, earlier, err := startingCursor(&request, g.spec.Stages)
	if err != nil {
		return nil, err
	}
	s := newStream(g, &request, place)
	if len(request.Seen) == request.MaxTokens {
		s.finish(nil, false)
		return s, nil
	}
	order := owner.Request{
		Prompt: request.Prompt, Seen: request.Seen, MaxTokens: request.MaxTokens, Sampling: request.Sampling,
		IgnoreEndOfText: request.IgnoreEndOfText, Tag: place.tag, Resumable: request.Resumable, Earlier: earlier,
	}
	if order.Sampling.Seed == 0 {
		order.Sampling.Seed = place.id.seed()
	}
	err = ErrDraining
	g.process.node.DoBatched(func(now clock.Time) {
		if g.left || g.draining && request.Cursor == "" {
			return
		}
		s.lastAt, s.mayHandOff = now, request.Resumable && !g.draining
		s.generation, err = g.owner.Generate(&order, (*sink)(s), now)
		if err == nil {
			s.unwatch = context.AfterFunc(ctx, s.Close)
		}
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}
