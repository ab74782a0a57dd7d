package openai

import (
	"maps"
	"net/http"
	"slices"
	"strings"
)

// This file judges the members of a request that nothing has taken. Clients and load generators send many
// that mean nothing, so one is refused only if it looks like a known field, or like one that shapes an answer.

const maxUnknownFields = 256

// harmless are the fields of OpenAI's API that the rules below need not look at, or would get wrong.
var harmless = []string{"user", "metadata", "store", "service_tier", "safety_identifier", "prompt_cache_key", "prompt_cache_retention", "prediction"}

// shapingWords begin a word in the name of a field that would change the answer.
var shapingWords = []string{
	"adapter", "beam", "grammar", "guided", "logit", "logprob", "lora", "mirostat", "penalt", "reason", "regex", "sampl", "schema", "seed",
	"stop", "temp", "think", "tokens", "tool",
}

// refuseUnknown returns the complaint about the first member that may not be ignored.
func refuseUnknown(f *fields) error {
	if len(f.members) > maxUnknownFields {
		return newError(http.StatusBadRequest, "unknown_parameter", "the request has %d unknown fields, and the limit is %d", len(f.members), maxUnknownFields)
	}
	for _, name := range slices.Sorted(maps.Keys(f.members)) {
		if slices.Contains(harmless, name) {
			continue
		}
		if right := meantField(name, f.known); right != "" {
			return badField(right, "unknown_parameter", "is misspelt as %.40q", name)
		}
		if string(f.members[name]) != "null" && shapesAnswer(name) {
			return badField(strings.ToValidUTF8(name[:min(len(name), 64)], ""), "unsupported_parameter", "is not supported; leave it out or send null")
		}
	}
	return nil
}

var separators = strings.NewReplacer("_", "", "-", "", " ", "")

// meantField returns the known field that a name is nearest to, if it is near enough for a slip.
func meantField(name string, known []string) string {
	const mostSlips, lettersPerSlip = 2, 4
	name = strings.ToLower(separators.Replace(name))
	squashed := make([]string, len(known))
	for i, right := range known {
		squashed[i] = strings.ToLower(separators.Replace(right))
	}
	for slips := range mostSlips + 1 {
		for i, right := range squashed {
			// Without a model the request is refused anyway, so "mode" is no slip.
			if slips*lettersPerSlip <= len(right) && (slips == 0 || right != "model") && within(name, right, slips) {
				return known[i]
			}
		}
	}
	return ""
}

// within reports whether some slips turn a into b. A slip adds, drops or changes a letter, or swaps two.
func within(a, b string, slips int) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if a == "" || b == "" {
		return len(a)+len(b) <= slips
	}
	if slips == 0 {
		return false
	}
	swapped := len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0]
	return within(a[1:], b, slips-1) || within(a, b[1:], slips-1) || within(a[1:], b[1:], slips-1) || swapped && within(a[2:], b[2:], slips-1)
}

func shapesAnswer(name string) bool {
	start := 0
	for i, c := range name + "_" {
		lower := 'a' <= c && c <= 'z'
		if lower {
			continue
		}
		word := strings.ToLower(strings.TrimLeft(name[start:i], "_-. "))
		if slices.ContainsFunc(shapingWords, func(stem string) bool { return strings.HasPrefix(word, stem) }) {
			return true
		}
		start = i
	}
	return false
}
