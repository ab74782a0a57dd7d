package scenes

import (
	"referee/oracle"
	"strings"
)

// Answer is what a failure-free run gives.
type Answer struct {
	Tokens       []uint16
	Text, Finish string
}

// answer ends tokens at the one that completes stop, if any does.
func answer(tokens []uint16, stop string) Answer {
	const letters = len(" lusab")
	text := oracle.Spell(tokens)
	if at := strings.Index(text, stop); stop != "" && at >= 0 {
		return Answer{tokens[:(at+len(stop)+letters-1)/letters], text[:at], "stop"}
	}
	return Answer{tokens, text, "length"}
}
