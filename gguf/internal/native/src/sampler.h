// Sampler chooses a generation's tokens with llama.cpp's samplers. A choice depends only on the options,
// the tokens so far and the logits, so a stage that takes a generation over makes the same ones.
#pragma once
#include "model.h"
#include "native.h"

class Sampler {
public:
    Sampler(bg_model &model, const common_json &options, const llama_token *prompt, int prompt_length);

    // choose returns the token after the first length. That may only grow from call to call.
    llama_token choose(const float *logits, const llama_token *tokens, int length);

    // seen is how many tokens its choices rest on.
    int seen() const { return accepted; }

    const int prompt_length;

private:
    void add_grammar(const common_json &options);
    void accept(llama_token token);
    bool constrains() const;
    void apply_grammar(llama_token_data_array &candidates);
    bool fits(llama_token token);
    llama_token draw(const float *logits, int position, bool by_grammar);

    bg_model &model;
    const uint64_t seed;
    bool greedy;
    int accepted;
    llama_sampler_ptr chain;
    // A grammar for calls rests while the model thinks, and may wait for the start of a call.
    llama_sampler_ptr grammar, thinking;
    bool waits = false, owes_call = false;
};

// find_logprobs fills in the chosen token's, and then those of the count - 1 likeliest.
void find_logprobs(const float *logits, int vocabulary, llama_token chosen, bg_logprob *out, int count);
