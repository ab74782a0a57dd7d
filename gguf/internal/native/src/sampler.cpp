#include "sampler.h"

#include <immintrin.h>
#include <reasoning-budget.h>

#include <algorithm>
#include <climits>
#include <cmath>
#include <numeric>

#include "result.h"
#include "session.h"

namespace {

// likeliest returns the first of the largest logits. It throws if any is not a number.
llama_token likeliest(const float *logits, int count) {
    __m256 tops = _mm256_set1_ps(-INFINITY), bad = _mm256_setzero_ps();
    int i = 0;
    for (; i + 8 <= count; i += 8) {
        __m256 v = _mm256_loadu_ps(logits + i);
        tops = _mm256_max_ps(tops, v), bad = _mm256_or_ps(bad, _mm256_cmp_ps(v, v, _CMP_UNORD_Q));
    }
    float top = -INFINITY;
    bool sound = _mm256_movemask_ps(bad) == 0;
    for (int lane = 0; lane < 8; lane++) top = std::max(top, tops[lane]);
    for (; i < count; i++) top = std::max(top, logits[i]), sound &= !std::isnan(logits[i]);
    require(sound && std::isfinite(top), "the logits are not finite");
    return std::find(logits, logits + count, top) - logits;
}

// seed_for mixes as SplitMix64 does. It returns 31 bits, because llama.cpp takes 32 ones to mean a random seed.
uint32_t seed_for(uint64_t seed, uint64_t draw) {
    uint64_t x = seed + (draw + 1) * 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9, x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return (x ^ x >> 31) >> 33;
}

llama_sampler *lazy_grammar(const llama_vocab *vocab, const std::string &rules, const std::vector<common_grammar_trigger> &triggers) {
    std::vector<std::string> patterns;
    llama_tokens tokens;
    for (auto &trigger : triggers) {
        switch (trigger.type) {
        case COMMON_GRAMMAR_TRIGGER_TYPE_TOKEN: tokens.push_back(trigger.token); break;
        case COMMON_GRAMMAR_TRIGGER_TYPE_WORD: patterns.push_back(regex_escape(trigger.value)); break;
        case COMMON_GRAMMAR_TRIGGER_TYPE_PATTERN: patterns.push_back(trigger.value); break;
        case COMMON_GRAMMAR_TRIGGER_TYPE_PATTERN_FULL: patterns.push_back("^(?:" + trigger.value + ")$"); break;
        }
    }
    std::vector<const char *> pointers;
    for (auto &pattern : patterns) pointers.push_back(pattern.c_str());
    return llama_sampler_init_grammar_lazy_patterns(vocab, rules.c_str(), "root", pointers.data(), pointers.size(), tokens.data(), tokens.size());
}

common_params_sampling sampling_of(const common_chat_session &session) {
    common_params_sampling sampling;
    session.apply_sampling(sampling);
    return sampling;
}

llama_token byte_token(const llama_vocab *vocab, char byte) {
    for (llama_token token = 0; token < llama_vocab_n_tokens(vocab); token++)
        if (llama_vocab_get_attr(vocab, token) & LLAMA_TOKEN_ATTR_BYTE && common_token_to_piece(vocab, token)[0] == byte) return token;
    throw std::runtime_error("the tokenizer cannot spell how the chat template begins a reply");
}

// opening returns tokens that spell how the template begins a reply. A chat's grammar starts before them.
llama_tokens opening(const llama_vocab *vocab, const std::string &text) {
    llama_tokens tokens;
    size_t at = 0;
    for (llama_token token : common_tokenize(vocab, text, false, true)) {
        std::string piece = common_token_to_piece(vocab, token);
        // SentencePiece adds spaces and drops some, so a token that is not in the text gives way to single bytes.
        const size_t found = text.find(piece, at);
        if (found == std::string::npos) continue;
        while (at < found) tokens.push_back(byte_token(vocab, text[at++]));
        tokens.push_back(token), at += piece.size();
    }
    while (at < text.size()) tokens.push_back(byte_token(vocab, text[at++]));
    return tokens;
}

}  // namespace

Sampler::Sampler(bg_model &model, const common_json &options, const llama_token *prompt, int prompt_length)
    : prompt_length(prompt_length), model(model), seed(options.value("Seed", uint64_t(0))), accepted(prompt_length),
      chain(llama_sampler_chain_init(llama_sampler_chain_default_params())) {
    auto number = [&](const char *name, double absent) { return float(options.value(name, absent)); };
    auto add = [&](llama_sampler *sampler) { llama_sampler_chain_add(chain.get(), sampler); };

    std::vector<llama_logit_bias> biases;
    if (options.contains("Biases"))
        for (const auto &item : options.at("Biases").items()) biases.push_back({std::stoi(item.key()), float(item.value().get<double>())});
    int32_t count = 0;
    const llama_token *suppressed = llama_vocab_get_suppress_tokens(model.vocab, &count);
    for (int i = 0; i < count; i++) biases.push_back({suppressed[i], -INFINITY});
    if (!biases.empty()) add(llama_sampler_init_logit_bias(model.vocabulary, biases.size(), biases.data()));

    // As in vLLM, this penalty counts the prompt, and the next two only the reply.
    if (options.contains("RepetitionPenalty")) {
        auto *penalty = llama_sampler_init_penalties(model.vocabulary, model.positions, number("RepetitionPenalty", 1), 0, 0);
        add(penalty);
        for (int i = 0; i < prompt_length; i++) llama_sampler_accept(penalty, prompt[i]);
    }
    if (options.contains("FrequencyPenalty") || options.contains("PresencePenalty"))
        add(llama_sampler_init_penalties(model.vocabulary, model.positions, 1, number("FrequencyPenalty", 0), number("PresencePenalty", 0)));

    // Any colder, and the scaled logits could overflow.
    greedy = number("Temperature", 0) < 1e-5f;
    if (!greedy) {
        add(llama_sampler_init_temp(number("Temperature", 0)));
        add(llama_sampler_init_top_k(std::min<int64_t>(options.value("TopK", int64_t(0)), model.vocabulary)));
        add(llama_sampler_init_top_p(number("TopP", 1), 1));
        add(llama_sampler_init_min_p(number("MinP", 0), 1));
    }
    if (options.contains("Tools") || options.contains("Schema")) add_grammar(options);
}

void Sampler::add_grammar(const common_json &options) {
    const bool call_required = options.value("ToolChoice", std::string()) == "required";
    // llama.cpp's grammar for a required call lets any text come first, and a small model may never
    // get to the call. The grammar that waits for a call's opening mark begins with that mark, so it
    // forces the call if it does not wait, and if the reply may not end first.
    common_json relaxed = options;
    if (call_required) relaxed["ToolChoice"] = "auto";
    auto session = reply_session(model, relaxed);
    auto sampling = sampling_of(session);
    const bool forced = call_required && sampling.grammar_lazy;
    if (call_required && !forced) session = reply_session(model, options), sampling = sampling_of(session);
    if (session.grammar().empty()) return require(!options.contains("Schema") && !call_required, "the model's chat template gives no grammar for it");

    waits = sampling.grammar_lazy && !forced, owes_call = forced;
    grammar.reset(waits ? lazy_grammar(model.vocab, session.grammar(), sampling.grammar_triggers)
                        : llama_sampler_init_grammar(model.vocab, session.grammar().c_str(), "root"));
    if (!grammar) throw std::runtime_error("its grammar is not valid: " + llama_errors());
    const llama_tokens begun = opening(model.vocab, session.generation_prompt());
    if (!sampling.grammar_lazy) {  // it covers the opening and any thinking
        for (llama_token token : begun) llama_sampler_accept(grammar.get(), token);
        return;
    }
    if (session.thinking_start_tag().empty() || session.thinking_end_tags().empty()) return;
    std::vector<llama_tokens> ends;
    for (auto &tag : session.thinking_end_tags()) ends.push_back(common_tokenize(model.vocab, tag, false, true));
    thinking.reset(common_reasoning_budget_init(model.vocab, {common_tokenize(model.vocab, session.thinking_start_tag(), false, true)}, ends, {}, INT_MAX));
    for (llama_token token : begun) llama_sampler_accept(thinking.get(), token);
}

bool Sampler::constrains() const { return grammar && !(thinking && common_reasoning_budget_get_state(thinking.get()) == REASONING_BUDGET_COUNTING); }

void Sampler::apply_grammar(llama_token_data_array &candidates) {
    llama_sampler_apply(grammar.get(), &candidates);
    for (size_t i = 0; owes_call && i < candidates.size; i++)
        if (llama_vocab_is_eog(model.vocab, candidates.data[i].id)) candidates.data[i].logit = -INFINITY;
}

bool Sampler::fits(llama_token token) {
    llama_token_data one{token, 0, 0};
    llama_token_data_array only{&one, 1, -1, false};
    apply_grammar(only);
    return std::isfinite(one.logit);
}

void Sampler::accept(llama_token token) {
    llama_sampler_accept(chain.get(), token);
    const bool constrained = constrains();
    if (thinking) llama_sampler_accept(thinking.get(), token);
    try {
        // llama.cpp ends the process over some tokens that do not fit, and made-up input has such.
        if (constrained && fits(token)) llama_sampler_accept(grammar.get(), token);
        if (constrained && owes_call) owes_call = string_strip(common_token_to_piece(model.vocab, token)).empty();
        // The end of the thinking may be the start of a call.
        if (waits && !constrained && constrains())
            if (auto *mark = common_reasoning_budget_get_end_match(thinking.get()))
                for (llama_token part : *mark) llama_sampler_accept(grammar.get(), part);
    } catch (const std::exception &) {
        grammar.reset();  // the token that began a call also left its format, so the rest is free text
    }
}

llama_token Sampler::draw(const float *logits, int position, bool by_grammar) {
    thread_local std::vector<llama_token_data> data;
    data.resize(model.vocabulary);
    for (int i = 0; i < model.vocabulary; i++) data[i] = {i, logits[i], 0};
    llama_token_data_array all{data.data(), data.size(), -1, false};
    if (by_grammar) {
        apply_grammar(all);
        require(std::any_of(data.begin(), data.end(), [](auto &d) { return std::isfinite(d.logit); }), "no token fits the grammar");
    }
    llama_sampler_apply(chain.get(), &all);
    llama_sampler_ptr last(greedy ? llama_sampler_init_greedy() : llama_sampler_init_dist(seed_for(seed, 2 * uint64_t(position) + by_grammar)));
    llama_sampler_apply(last.get(), &all);
    return all.data[all.selected].id;
}

llama_token Sampler::choose(const float *logits, const llama_token *tokens, int length) {
    while (accepted < length) accept(tokens[accepted++]);
    llama_token token = likeliest(logits, model.vocabulary);
    if (!greedy || llama_sampler_chain_n(chain.get()) > 0) token = draw(logits, length, false);
    // To try the grammar on every token takes milliseconds, and the first draw mostly fits.
    return !constrains() || fits(token) ? token : draw(logits, length, true);
}

void find_logprobs(const float *logits, int vocabulary, llama_token chosen, bg_logprob *out, int count) {
    const float top = *std::max_element(logits, logits + vocabulary);
    double sum = 0;
    for (int i = 0; i < vocabulary; i++) sum += expf(logits[i] - top);
    const float total = top + log(sum);
    llama_tokens order(vocabulary);
    std::iota(order.begin(), order.end(), 0);
    std::partial_sort(order.begin(), order.begin() + count - 1, order.end(), [&](int a, int b) { return logits[a] > logits[b] || (logits[a] == logits[b] && a < b); });
    for (int i = 0; i < count; i++) {
        llama_token token = i == 0 ? chosen : order[i - 1];
        out[i] = {uint32_t(token), logits[token] - total};
    }
}

bg_result bg_check(bg_model *model, const char *options) {
    return guarded([&] { Sampler(*model, common_json::parse(options), nullptr, 0); });
}
