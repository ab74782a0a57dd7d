package load

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxExamples bounds the failures that a report quotes.
	maxExamples = 10
	// starvedMS is the stall of this process above which its waits say little about the cluster.
	starvedMS = 200
)

// Outcomes counts requests by how they ended.
type Outcomes struct {
	Completed int64 `json:"completed"`
	// Cancelled requests were hung up on, by plan or because the run was over.
	Cancelled int64 `json:"cancelled"`
	// Refused requests got 429 or 503 from every gateway that answered.
	Refused int64 `json:"refused"`
	// Failed requests ended in an error, ended early, hung, or reached no gateway.
	Failed int64 `json:"failed"`
	// Wrong requests got a token that the model does not give.
	Wrong int64 `json:"wrong"`
}

// Report is what the clients saw. Outcomes and Tokens cover the whole run, and the rest its part after the ramp.
type Report struct {
	Outcomes
	// Tokens is the number checked and found right.
	Tokens int64 `json:"tokens"`
	// Resumes counts the times that a stream went on over a new connection.
	Resumes         int64   `json:"resumes"`
	Seconds         float64 `json:"measured_s"`
	TokensPerSecond float64 `json:"tokens_per_s"`
	StepsPerSecond  float64 `json:"steps_per_s"`
	// FirstToken counts from when the request was due to be sent.
	FirstToken    Waits `json:"first_token_ms"`
	BetweenTokens Waits `json:"between_tokens_ms"`
	// ExtraWait is the time between tokens, less the model's step delays.
	ExtraWait Waits `json:"extra_wait_ms"`
	// OwnStall is the longest that this process was kept from running. It is part of the waits.
	OwnStall float64 `json:"own_stall_ms"`
	// Examples are the first few failures.
	Examples []string `json:"examples,omitempty"`
}

// Err is nil if tokens came, all were right, and no request failed.
func (r Report) Err() error {
	switch {
	case r.Failed+r.Wrong > 0:
		return fmt.Errorf("%d requests failed and %d got a wrong token; the first: %s", r.Failed, r.Wrong, r.Examples[0])
	case r.Tokens == 0:
		return errors.New("no token arrived")
	}
	return nil
}

func (r Report) String() string {
	var b strings.Builder
	for _, example := range r.Examples {
		fmt.Fprintf(&b, "failure      %s\n", example)
	}
	fmt.Fprintf(&b, "requests     %d completed, %d cancelled, %d refused, %d failed, %d wrong; %d resumes\n",
		r.Completed, r.Cancelled, r.Refused, r.Failed, r.Wrong, r.Resumes)
	fmt.Fprintf(&b, "tokens       %d checked; %.0f tokens/s and %.0f steps/s over %.1f s\n", r.Tokens, r.TokensPerSecond, r.StepsPerSecond, r.Seconds)
	fmt.Fprintf(&b, "first token  %v\nnext token   %v\nextra wait   %v", r.FirstToken, r.BetweenTokens, r.ExtraWait)
	if r.OwnStall > starvedMS {
		fmt.Fprintf(&b, "\nwarning      the load generator itself stalled for %.0f ms, so the waits may not be the cluster's", r.OwnStall)
	}
	return b.String()
}

// tally is a run's counters. It is safe for concurrent use.
type tally struct {
	open, tokens, measuredTokens, resumes atomic.Int64
	first, between, extra, stalls         histogram

	mu       sync.Mutex
	outcomes Outcomes
	examples []string
}

// count adds one to a field of t.outcomes. problem is nil unless the request failed or was wrong.
func (t *tally) count(outcome *int64, at time.Duration, problem error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	*outcome++
	if problem != nil && len(t.examples) < maxExamples {
		t.examples = append(t.examples, fmt.Sprintf("at %.1f s, %q", at.Seconds(), problem.Error()))
	}
}

func (t *tally) report(measured time.Duration, stages int) Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := Report{
		Outcomes: t.outcomes, Examples: t.examples, Tokens: t.tokens.Load(), Resumes: t.resumes.Load(),
		FirstToken: t.first.summary(), BetweenTokens: t.between.summary(), ExtraWait: t.extra.summary(),
		OwnStall: t.stalls.summary().Max,
	}
	if measured > 0 {
		r.Seconds = measured.Seconds()
		r.TokensPerSecond = float64(t.measuredTokens.Load()) / r.Seconds
		r.StepsPerSecond = r.TokensPerSecond * float64(stages)
	}
	return r
}
