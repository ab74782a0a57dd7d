package load

import (
	"errors"
	"fmt"
	"strings"
)

// starvedMS is the stall of this process above which its waits say little about the cluster.
const starvedMS = 200

// Outcomes counts requests by how they ended.
type Outcomes struct {
	Completed int64 `json:"completed"`
	// Cancelled requests were hung up on, by plan or because the run was over.
	Cancelled int64 `json:"cancelled"`
	// Refused requests got 429 or 503 from every gateway that answered, at every try.
	Refused int64 `json:"refused"`
	// Failed requests ended in an error, ended early, hung, or reached no gateway.
	Failed int64 `json:"failed"`
	// Wrong requests got a token that the model does not give.
	Wrong int64 `json:"wrong"`
}

// Report is what the clients saw. Counts cover the whole run, and rates, shares and waits its part after the ramp.
type Report struct {
	Outcomes
	// Tokens is the number that came. CheckedTokens of them were compared with the model's, and found right.
	Tokens        int64 `json:"tokens"`
	CheckedTokens int64 `json:"checked_tokens"`
	// Inexact means that the model has no one right answer, so only counts and endings were checked.
	Inexact bool `json:"inexact,omitempty"`
	// PromptTokens are those of completed requests. The cluster said that it had CachedTokens of them stored.
	PromptTokens int64 `json:"prompt_tokens"`
	CachedTokens int64 `json:"cached_tokens"`
	// Resumes counts the times that a stream went on over a new connection.
	Resumes int64 `json:"resumes"`
	// Retries counts the times that a refused request was sent again.
	Retries int64 `json:"retries"`

	Seconds            float64 `json:"measured_s"`
	OfferedPerSecond   float64 `json:"offered_per_s"`
	CompletedPerSecond float64 `json:"completed_per_s"`
	TokensPerSecond    float64 `json:"tokens_per_s"`
	StepsPerSecond     float64 `json:"steps_per_s"`
	// Goodput is TokensPerSecond, less the tokens of requests that went on to fail.
	Goodput float64 `json:"goodput_tokens_per_s"`
	// RefusedShare is of the requests offered, and RefusedPromptShare of their prompts' tokens. The
	// second is the higher if long prompts are refused more often than short ones.
	RefusedShare       float64 `json:"refused_share"`
	RefusedPromptShare float64 `json:"refused_prompt_share"`

	// FirstToken counts from when the accepted try was due to be sent, and FirstTokenWithRetries from the first try.
	FirstToken            Waits `json:"first_token_ms"`
	FirstTokenWithRetries Waits `json:"first_token_with_retries_ms"`
	BetweenTokens         Waits `json:"between_tokens_ms"`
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
	fmt.Fprintf(&b, "requests     %d completed, %d cancelled, %d refused, %d failed, %d wrong; %d resumes, %d retries\n",
		r.Completed, r.Cancelled, r.Refused, r.Failed, r.Wrong, r.Resumes, r.Retries)
	fmt.Fprintf(&b, "load         %.1f requests/s offered, %.1f completed, %.1f%% refused; goodput %.0f tokens/s\n",
		r.OfferedPerSecond, r.CompletedPerSecond, 100*r.RefusedShare, r.Goodput)
	fmt.Fprintf(&b, "tokens       %d checked of %d; %.0f tokens/s and %.0f steps/s over %.1f s\n",
		r.CheckedTokens, r.Tokens, r.TokensPerSecond, r.StepsPerSecond, r.Seconds)
	fmt.Fprintf(&b, "prompts      %d tokens, of which %d cached (%.1f%%)\n", r.PromptTokens, r.CachedTokens, 100*share(r.CachedTokens, r.PromptTokens))
	fmt.Fprintf(&b, "first token  %v\n", r.FirstToken)
	if r.Retries > 0 {
		fmt.Fprintf(&b, "with retries %v\n", r.FirstTokenWithRetries)
	}
	fmt.Fprintf(&b, "next token   %v\nextra wait   %v", r.BetweenTokens, r.ExtraWait)
	if r.Inexact {
		b.WriteString("\nnote         the model is not exact, so only counts and endings were checked")
	}
	if r.OwnStall > starvedMS {
		fmt.Fprintf(&b, "\nwarning      the load generator itself stalled for %.0f ms, so the waits may not be the cluster's", r.OwnStall)
	}
	return b.String()
}

func share(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }
