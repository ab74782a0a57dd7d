package load

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxLength bounds one prompt or output, whatever the model allows.
	maxLength = 1 << 30
	// maxInFlight bounds the clients that a run has at once.
	maxInFlight = 100_000
)

// Traffic says what to send. Exactly one of Streams, Rate and Trace is set.
type Traffic struct {
	// Streams is a closed loop: this many clients each send a request when their last has ended.
	Streams int
	// Rate is an open loop: requests per second, at random times, whatever became of the others.
	Rate float64
	// Trace is an open loop with recorded times and lengths.
	Trace []Arrival

	// Ramp is how long Streams or Rate takes to build up. Rates and waits are measured after it.
	Ramp time.Duration
	// Prompt and Output are the lengths for Streams and Rate.
	Prompt, Output Lengths
	// CancelShare of the clients hang up in mid-stream, and SlowReaderShare stop reading for a while.
	CancelShare, SlowReaderShare float64
	// Retries is how often a client sends a refused request again.
	Retries int

	// Chat, if set, makes each request of Streams or Rate the first turn of a conversation.
	Chat *Chat
	// Scripted cuts prompts from a few texts whose answers are computed before the run. Every token is
	// then checked at any load, but prompts share prefixes, which the cluster may reuse.
	Scripted bool
}

// Lengths is a log-normal distribution of token counts, clipped to 1..Max.
type Lengths struct {
	Median float64 `json:"median"`
	Sigma  float64 `json:"sigma"`
	Max    int     `json:"max"`
}

func (l Lengths) draw(r *rand.Rand) int {
	return int(min(max(l.Median*math.Exp(l.Sigma*r.NormFloat64()), 1), float64(l.Max)))
}

func (l Lengths) valid() bool {
	return l.Median >= 1 && l.Sigma >= 0 && l.Max >= 1 && l.Max <= maxLength
}

func (t Traffic) validate(positions int) error {
	loops := 0
	for _, set := range []bool{t.Streams != 0, t.Rate != 0, t.Trace != nil} {
		if set {
			loops++
		}
	}
	switch {
	case loops != 1:
		return errors.New("give exactly one of streams above 0, a rate above 0 and a trace")
	case t.Streams < 0 || t.Streams > maxInFlight:
		return fmt.Errorf("streams is %d, want 1 to %d", t.Streams, maxInFlight)
	case !(t.Rate >= 0 && t.Rate <= maxInFlight):
		return fmt.Errorf("rate is %g, want more than 0 and at most %d a second", t.Rate, maxInFlight)
	case min(t.CancelShare, t.SlowReaderShare) < 0 || max(t.CancelShare, t.SlowReaderShare) > 1:
		return errors.New("a share of clients must be from 0 to 1")
	case t.Ramp < 0:
		return fmt.Errorf("ramp is %v, want 0 or more", t.Ramp)
	case t.Trace == nil && (!t.Prompt.valid() || !t.Output.valid()):
		return errors.New("prompt and output lengths must be at least 1, and their spread 0 or more")
	case t.Retries < 0 || t.Retries > maxRetries:
		return fmt.Errorf("retries is %d, want 0 to %d", t.Retries, maxRetries)
	case t.Chat != nil && t.Trace != nil:
		return errors.New("a trace gives its own prompts, so it takes no turns and no system prompt")
	case t.Scripted && (t.Chat != nil || slices.ContainsFunc(t.Trace, Arrival.namesBlocks)):
		return errors.New("scripted prompts share prefixes of their own, so they suit neither conversations nor a trace with hash_ids")
	case t.Chat != nil && !t.Chat.valid():
		return errors.New("turns and message lengths must be at least 1, and the system prompt and the time to think 0 or more")
	case t.longest() > positions:
		return fmt.Errorf("a prompt and its output may take %d tokens, but the model's limit is %d", t.longest(), positions)
	}
	return nil
}

// longest is the most tokens that a prompt and its output may have together, in a first turn.
func (t Traffic) longest() int {
	if t.Trace == nil {
		return t.Chat.systemTokens() + t.Prompt.Max + t.Output.Max
	}
	longest := 0
	for _, a := range t.Trace {
		longest = max(longest, a.Prompt+a.Output)
	}
	return longest
}

// arrivals yields an open loop's requests in time order. With a Rate, there is no end to them.
func (t Traffic) arrivals(r *rand.Rand, yield func(Arrival) bool) {
	for _, a := range t.Trace {
		if !yield(a) {
			return
		}
	}
	for seconds := 0.0; t.Rate > 0; seconds += r.ExpFloat64() / t.Rate {
		thinnedOut := r.Float64()*t.Ramp.Seconds() > seconds
		if !thinnedOut && !yield(t.draw(r, time.Duration(min(seconds*1e9, math.MaxInt64/2)))) {
			return
		}
	}
}

func (t Traffic) draw(r *rand.Rand, at time.Duration) Arrival {
	return Arrival{At: at, Prompt: t.Prompt.draw(r), Output: t.Output.draw(r)}
}
