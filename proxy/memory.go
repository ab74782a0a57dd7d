package proxy

import (
	"cmp"
	"encoding/json"
	"strconv"

	"fernhollow.example/baton/internal/base/shares"
	"fernhollow.example/baton/internal/http/resume"
)

// This file charges a key for what its completions hold beside their bodies.

const (
	// logprobBytes is the JSON of one log-probability, with a token of seven bytes.
	logprobBytes = 80
	// seenBytes is a seen token, and its text in the request to a gateway.
	seenBytes = 11
	// These are a gateway's.
	defaultCompletionTokens, defaultChatTokens = 16, 4096
	// mostReserved keeps a huge max_tokens from being refused for ever, or hiding the gateway's 400.
	mostReserved = forecastBudget / 4
	// forecastBudget bounds the log-probabilities that running requests may come to hold.
	forecastBudget = 512 << 20
)

type tab = shares.Tab[keyDigest]

// likelyLogprobBytes estimates the log-probabilities of a whole reply. They take a hundred times as much as
// its text, so a burst of requests must be refused while they are still small.
func likelyLogprobBytes(members map[string]json.RawMessage, chat bool) int {
	if asked := string(members["logprobs"]); asked == "" || asked == "null" || asked == "false" {
		return 0
	}
	number := func(name string) float64 {
		value, _ := strconv.ParseFloat(string(members[name]), 64) // the gateway judges it
		return min(max(value, 0), mostReserved)
	}
	top, tokens := number("logprobs"), float64(defaultCompletionTokens)
	if chat {
		top, tokens = number("top_logprobs"), defaultChatTokens
	}
	tokens = cmp.Or(number("max_completion_tokens"), number("max_tokens"), tokens)
	return int(min(tokens*(1+top)*logprobBytes, mostReserved))
}

// reserve gives a completion its memory before any gateway accepts it. The forecast is in a pool
// of its own, since bytes that may never come must not refuse a request whose bytes are here.
func (c *completion) reserve(memory, forecast *tab) error {
	c.memory, c.openingBytes = memory, c.response.OpeningSize()
	if c.newBatchWork {
		memory.ReopenAsBatch()
		forecast.ReopenAsBatch()
	}
	if !forecast.Reserve(c.likelyLogprobs) || !memory.Reserve(cap(c.Body)+cap(c.Seen)*seenBytes+c.response.Size()+c.openingBytes) {
		return errBodyBudget
	}
	return nil
}

// hold charges for what the completion has grown to, with some bytes of its reply.
func (c *completion) hold(events *resume.Stream, reply int) {
	c.memory.Hold(events.Size() + c.response.Size() + max(reply, c.openingBytes))
}
