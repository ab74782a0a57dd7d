package openai

import (
	"strings"
	"testing"
)

// otherServers has fields that change what each server answers, or how.
var otherServers = map[string]string{
	"OpenAI": `audio function_call functions modalities moderation n verbosity web_search_options best_of echo suffix
		input text instructions previous_response_id conversation background truncation max_output_tokens include`,
	"vLLM": `use_beam_search length_penalty early_stopping stop_token_ids include_stop_str_in_output skip_special_tokens
		spaces_between_special_tokens truncate_prompt_tokens truncation_side prompt_logprobs logprob_token_ids allowed_token_ids bad_words
		add_generation_prompt continue_final_message add_special_tokens documents chat_template mm_processor_kwargs media_io_kwargs
		structured_outputs guided_json guided_regex guided_choice guided_grammar guided_whitespace_pattern structural_tag logits_processors
		return_tokens_as_token_ids kv_transfer_params vllm_xargs prompt_embeds thinking_token_budget repetition_detection include_reasoning`,
	"SGLang": `regex ebnf json_schema no_stop_trim stop_regex lora_path session_params separate_reasoning stream_reasoning
		custom_logit_processor custom_params return_hidden_states return_routed_experts input_ids input_embeds image_data audio_data
		video_data sampling_params min_new_tokens`,
	"llama.cpp": `dynatemp_range dynatemp_exponent n_predict n_indent n_keep n_discard n_probs n_cmpl min_keep t_max_predict_ms tfs_z
		typical_p top_n_sigma repeat_penalty repeat_last_n penalize_nl dry_multiplier dry_base dry_allowed_length dry_penalty_last_n
		dry_sequence_breakers xtc_probability xtc_threshold adaptive_target adaptive_decay mirostat mirostat_tau mirostat_eta grammar
		grammar_lazy samplers lora response_fields post_sampling_probs reasoning_format thinking_forced_open parse_tool_calls
		system_prompt generation_prompt input_prefix input_suffix input_extra`,
	"OpenRouter": `models route provider transforms plugins preset top_a reasoning image_config`,
	"others":     `options format safe_prompt enable_search nvext extra_body truncate rep_pen watermark prefix some_new_field`,
}

func TestNoFieldOfAnotherServerIsIgnoredIfItCouldChangeTheAnswer(t *testing.T) {
	m := newFake(t)
	for server, names := range otherServers {
		for name := range strings.FieldsSeq(names) {
			for _, prompt := range []string{hello, `"prompt":"Hi"`} {
				body := ask(prompt + `,"` + name + `":7`)
				if _, err := parseRequest([]byte(body), isChat(body), m.Spec(), m); err == nil || !strings.Contains(err.Error(), name) {
					t.Errorf("%s of %s: got %v", name, server, err)
				}
			}
		}
	}
}

func TestAFieldOfAnotherServerMayBeThereIfItChangesNothing(t *testing.T) {
	mustParse(t, ask(hello+`,"request_id":"a","priority":1,"rid":"a","cache_prompt":true,"id_slot":-1,"timings_per_token":false,
		"usage":{"include":true},"session_id":"s","prediction":{},"tfs_z":1.0,"dry_multiplier":0,"transforms":[],"ebnf":null`))
}
