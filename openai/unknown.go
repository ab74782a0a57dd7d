package openai

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"fernhollow.example/baton/internal/base/typo"
)

// This file judges the members of a request that nothing has taken. Any of them might shape an answer
// at another server, so each is refused unless it is known to be harmless, or asks for nothing.

// harmless are the fields that label, bill, route or speed up a request, and never change its answer.
var harmless = []string{
	"user", "metadata", "store", "safety_identifier", "prompt_cache_key", "prompt_cache_retention", "prompt_cache_options", "prediction",
	"request_id", "rid", "session_id", "priority", "cache_prompt", "id_slot", "timings_per_token", "keep_alive", "usage",
}

// defaults has the values with which some fields of other servers ask for nothing. Their clients send them unasked.
var defaults = map[string]string{
	// OpenAI's Responses API
	"include": "[]", "background": "false", "truncation": `"disabled"`,
	// vLLM
	"mm_processor_kwargs": "{}", "media_io_kwargs": "{}", "kv_transfer_params": "{}", "vllm_xargs": "{}",
	// SGLang
	"session_params": "{}", "custom_params": "{}", "return_hidden_states": "false", "return_routed_experts": "false",
	"image_data": "[]", "audio_data": "[]", "video_data": "[]",
	// llama.cpp
	"dynatemp_range": "0", "dynatemp_exponent": "1", "n_indent": "0", "n_keep": "0", "n_discard": "0", "n_probs": "0", "n_cmpl": "1",
	"min_keep": "0", "t_max_predict_ms": "-1", "tfs_z": "1", "top_n_sigma": "-1", "repeat_last_n": "64", "penalize_nl": "false",
	"dry_multiplier": "0", "dry_base": "1.75", "dry_allowed_length": "2", "dry_sequence_breakers": "[]", "xtc_probability": "0",
	"xtc_threshold": "0.1", "adaptive_target": "-1", "adaptive_decay": "0.9", "response_fields": "[]", "system_prompt": `""`,
	"generation_prompt": `""`, "input_prefix": `""`, "input_suffix": `""`, "input_extra": "[]",
	// OpenRouter
	"models": "[]", "provider": "{}", "transforms": "[]", "plugins": "[]", "image_config": "{}",
}

// refuseUnknown returns the complaint about the first member that may not be ignored.
func refuseUnknown(f *fields) error {
	for _, name := range slices.Sorted(maps.Keys(f.members)) {
		off, hasDefault := defaults[name]
		if slices.Contains(harmless, name) || string(f.members[name]) == "null" || hasDefault && canonical(f.members[name]) == off {
			continue
		}
		if right := meantField(name, f.known); right != "" && !hasDefault {
			return badField(right, "unknown_parameter", "is misspelt as %.40q", name)
		}
		return badField(strings.ToValidUTF8(name[:min(len(name), 64)], ""), "unsupported_parameter",
			"is not supported; leave it out or send %s", cmp.Or(off, "null"))
	}
	return nil
}

// meantField returns the known field that a name is nearest to, if it is near enough for a slip.
func meantField(name string, known []string) string {
	meant, slips := typo.Meant(name, known)
	if meant == "model" && slips > 0 {
		return "" // Without a model the request is refused anyway, so "mode" is no slip.
	}
	return meant
}
