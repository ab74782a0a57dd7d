package openai

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/gateway/cursor"
)

// Usage is what a request has come to. Its figures count from the request's first acceptance, at
// whichever gateway, so of several with one ID only the furthest counts.
type Usage struct {
	// ID is the completion's, and RequestID the client's X-Request-Id.
	// A replay (see [baton.Stream.IsReplay]) is a new request, with an ID of its own.
	ID, RequestID string
	Accepted      time.Time
	KeyName       string
	// KeyUnknown means that the gateway does not list the key, so KeyName is only the default.
	// The gateway that first accepted the request has the right one.
	KeyUnknown          bool
	Tier                baton.Tier
	Model, ModelVersion string
	// CachedTokens are part of PromptTokens. OutputTokens counts those whose write to the client has begun,
	// or that were made for an unstreamed reply before its client left.
	PromptTokens, CachedTokens, OutputTokens int
	// ComputedTokens is [baton.Stream.ComputedTokens], if there is no output.
	ComputedTokens int
}

// Outcome is how a request's stay at a gateway ended.
type Outcome string

// The outcomes. A resume may follow any, since the client may have missed the end.
const (
	Completed Outcome = "completed"
	Cancelled Outcome = "cancelled" // the client left
	Cut       Outcome = "cut"       // the gateway sent the client elsewhere, as in a drain
	Failed    Outcome = "failed"
)

// Meter is called for each request that is accepted or resumed. It may call read from any goroutine.
// The server calls end when it has sent all that it will. Neither Meter nor end may block.
type Meter func(read func() Usage) (end func(Outcome))

// delivery is how much of a completion has gone to its client.
type delivery struct {
	tokens  atomic.Int64
	outcome Outcome
	end     func(Outcome) // nil if there is no meter
}

func (s *Server) startMeter(c *completion, account *account) {
	if s.meter == nil {
		return
	}
	start := Usage{
		ID: c.generation.ID(), RequestID: c.RequestID, Accepted: c.generation.Created(), Tier: c.generation.Tier(),
		KeyName: account.name, KeyUnknown: account.unknown,
		Model: s.spec.Name, ModelVersion: s.gateway.ModelVersion(), PromptTokens: len(c.Prompt),
	}
	paid := c.generation.ReplayedTokens()
	if c.generation.IsReplay() {
		id := cursor.NewID()
		start.ID, start.RequestID, start.Accepted, paid = id.String(), cmp.Or(start.RequestID, start.ID), id.Created(), c.count
	}
	c.delivery.tokens.Store(int64(c.count))
	c.delivery.outcome = Cancelled
	c.delivery.end = s.meter(func() Usage {
		usage := start
		usage.OutputTokens, usage.CachedTokens = int(c.delivery.tokens.Load())-paid, c.generation.CachedTokens()
		if usage.OutputTokens == 0 && len(c.Seen) == 0 {
			usage.ComputedTokens = c.generation.ComputedTokens()
		}
		return usage
	})
}

// noteSent bills every token so far. It comes before their write, since a client can read all but a byte of that.
func (c *completion) noteSent() {
	if c.delivery.end != nil {
		c.delivery.tokens.Store(int64(c.count))
	}
}

// noteEnding takes the error that the client is told of, or nil for a whole answer.
func (c *completion) noteEnding(err error) {
	switch {
	case err == nil:
		c.noteSent()
		c.delivery.outcome = Completed
	case errors.Is(err, baton.ErrCutOff):
		c.delivery.outcome = Cut
	case errors.Is(err, baton.ErrCancelled), errors.Is(err, context.Canceled):
		c.delivery.outcome = Cancelled
	default:
		c.delivery.outcome = Failed
	}
}

// noteUnsent is noteEnding for an unstreamed reply that is given up. A client that leaves pays as
// for a stream, or it could have its prompts cached for nothing.
func (c *completion) noteUnsent(err error) {
	if c.noteEnding(err); c.delivery.outcome == Cancelled {
		c.noteSent()
	}
}

func (c *completion) stopMeter() {
	if c.delivery.end != nil {
		c.delivery.end(c.delivery.outcome)
	}
}
