package load

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// maxExamples bounds the failures that a report quotes.
const maxExamples = 10

// tally is a run's counters. It is safe for concurrent use.
type tally struct {
	open, resumes, retries                            atomic.Int64
	tokens, checkedTokens, promptTokens, cachedTokens atomic.Int64

	// These cover the part of the run after the ramp.
	measuredTokens, goodTokens, measuredCompletions atomic.Int64
	offered, refused                                demand
	first, firstWithRetries, between, extra         histogram

	stalls histogram

	mu       sync.Mutex
	outcomes Outcomes
	examples []string
}

// demand counts requests, and the tokens of their prompts.
type demand struct{ requests, promptTokens atomic.Int64 }

func (d *demand) add(q request) {
	d.requests.Add(1)
	d.promptTokens.Add(int64(len(q.prompt)))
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

// uncount takes back a count.
func (t *tally) uncount(outcome *int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	*outcome--
}

func (t *tally) report(measured time.Duration, stages int) Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := Report{
		Outcomes: t.outcomes, Examples: t.examples,
		Resumes: t.resumes.Load(), Retries: t.retries.Load(),
		Tokens: t.tokens.Load(), CheckedTokens: t.checkedTokens.Load(),
		PromptTokens: t.promptTokens.Load(), CachedTokens: t.cachedTokens.Load(),
		RefusedShare:       share(t.refused.requests.Load(), t.offered.requests.Load()),
		RefusedPromptShare: share(t.refused.promptTokens.Load(), t.offered.promptTokens.Load()),
		FirstToken:         t.first.summary(), FirstTokenWithRetries: t.firstWithRetries.summary(),
		BetweenTokens: t.between.summary(), ExtraWait: t.extra.summary(),
		OwnStall: t.stalls.summary().Max,
	}
	if measured > 0 {
		r.Seconds = measured.Seconds()
		r.OfferedPerSecond = float64(t.offered.requests.Load()) / r.Seconds
		r.CompletedPerSecond = float64(t.measuredCompletions.Load()) / r.Seconds
		r.TokensPerSecond = float64(t.measuredTokens.Load()) / r.Seconds
		r.StepsPerSecond = r.TokensPerSecond * float64(stages)
		r.Goodput = float64(t.goodTokens.Load()) / r.Seconds
	}
	return r
}
