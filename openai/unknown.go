package openai

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// This file judges the members of a request that nothing has taken. Clients and load generators send many
// that mean nothing, so one is refused only if it looks like a known field, or shapes an answer at another server, or looks as if it would.

const maxUnknownFields = 256

// harmless are the fields of OpenAI's API that the rules below need not look at, or would get wrong.
var harmless = []string{"user", "metadata", "store", "service_tier", "safety_identifier", "prompt_cache_key", "prompt_cache_retention", "prediction"}

// shapingWords begin a word in the name of a field that would change the answer.
var shapingWords = []string{
	"adapter", "beam", "grammar", "guided", "logit", "logprob", "lora", "mirostat", "penalt", "reason", "regex", "sampl", "schema", "seed",
	"stop", "temp", "think", "tokens", "tool",
}

// foreign has the fields of other servers that change an answer and have no such word, each with
// the value, if any, that asks for nothing.
var foreign = map[string]string{
	// OpenAI's Responses API
	"input": "", "text": "", "include": "[]", "previous_response_id": "", "conversation": "", "background": "false", "truncation": `"disabled"`,
	// vLLM
	"truncation_side": "", "mm_processor_kwargs": "{}", "media_io_kwargs": "{}", "structural_tag": "", "kv_transfer_params": "{}",
	"vllm_xargs": "{}", "prompt_embeds": "", "repetition_detection": "",
	// SGLang
	"ebnf": "", "session_params": "{}", "custom_params": "{}", "return_hidden_states": "false", "return_routed_experts": "false",
	"input_ids": "", "input_embeds": "", "image_data": "[]", "audio_data": "[]", "video_data": "[]",
	// llama.cpp
	"dynatemp_range": "0", "dynatemp_exponent": "1", "n_indent": "0", "n_keep": "0", "n_discard": "0", "n_probs": "0", "n_cmpl": "1",
	"min_keep": "0", "t_max_predict_ms": "-1", "tfs_z": "1", "top_n_sigma": "-1", "repeat_last_n": "64", "penalize_nl": "false",
	"dry_multiplier": "0", "dry_base": "1.75", "dry_allowed_length": "2", "dry_sequence_breakers": "[]", "xtc_probability": "0",
	"xtc_threshold": "0.1", "adaptive_target": "-1", "adaptive_decay": "0.9", "response_fields": "[]", "system_prompt": `""`,
	"generation_prompt": `""`, "input_prefix": `""`, "input_suffix": `""`, "input_extra": "[]",
	// OpenRouter
	"models": "[]", "route": "", "provider": "{}", "transforms": "[]", "plugins": "[]", "preset": "", "image_config": "{}",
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
		off, isForeign := foreign[name]
		if isForeign && (string(f.members[name]) == "null" || off != "" && canonical(f.members[name]) == off) {
			continue
		}
		if isForeign {
			return badField(name, "unsupported_parameter", "is not supported; leave it out or send %s", cmp.Or(off, "null"))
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
