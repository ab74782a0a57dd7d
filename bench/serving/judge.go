package main

import (
	"fmt"
	"strings"
	"time"
)

// A stream is what a client saw of one request.
type stream struct {
	prompt    string
	asked     int // tokens
	tries     int // that brought no token
	text      string
	err       error
	firstWait time.Duration // for its first token, over all tries
	worstWait time.Duration // between two tokens
}

func (s *stream) waited(d time.Duration, first bool) {
	if first {
		s.firstWait = d
	} else {
		s.worstWait = max(s.worstWait, d)
	}
}

// countTokens relies on every engine here spelling a token as a space and a word.
func countTokens(text string) int { return strings.Count(text, " ") }

type verdict int

const (
	whole    verdict = iota
	unserved         // it never had a token
	lost             // it began, and then failed or ended early
	wrong            // a token was skipped, repeated or changed
)

// verdict can only count the tokens if expected is nil.
func (s *stream) verdict(expected func(prompt string, n int) string) verdict {
	n := countTokens(s.text)
	switch {
	case s.text == "":
		return unserved
	case n > s.asked, expected != nil && s.text != expected(s.prompt, n):
		return wrong
	case n < s.asked, s.err != nil:
		return lost
	}
	return whole
}

// A tally sums up a trial's streams.
type tally struct {
	Whole, Unserved, Lost, Wrong int
	// The worst waits that a token ended. A wait that none ended shows as a lost or unserved stream.
	FirstWait, WorstWait time.Duration
	// Example is how the last bad stream ended.
	Example string
}

func (t *tally) add(s stream, v verdict) {
	t.FirstWait, t.WorstWait = max(t.FirstWait, s.firstWait), max(t.WorstWait, s.worstWait)
	switch v {
	case whole:
		t.Whole++
		return
	case unserved:
		t.Unserved++
	case lost:
		t.Lost++
	case wrong:
		t.Wrong++
	}
	t.Example = fmt.Sprintf("%d of %d tokens, error: %v", countTokens(s.text), s.asked, s.err)
}
