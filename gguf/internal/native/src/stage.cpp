// A stage, and the states of its generations.
#include <optional>

#include "graph.h"
#include "result.h"
#include "sampler.h"

namespace {

constexpr size_t token_bytes = sizeof(llama_token);

Kernels kernels_for(bg_kernels choice) {
    bool wide = choice == BG_BEST_KERNELS && __builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw") &&
                __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq");
    return wide ? Kernels{avx512::product, avx512::attend} : Kernels{avx2::product, avx2::attend};
}

}  // namespace

struct bg_stage {
    bg_stage(bg_model &model, int first, int end, bg_kernels kernels) : model(model), graph(model, first, end, kernels_for(kernels), pool) {}

    bg_model &model;
    Pool pool;
    Graph graph;
};

struct bg_state {
    bg_state(bg_stage &stage, const char *options) : stage(stage), options(options), cache(stage.graph.layout) {}

    // append adds positions whose tokens are stride bytes apart. It changes nothing if any is no token.
    void append(const uint8_t *from, size_t stride, int count) {
        require(int(tokens.size()) + count <= stage.model.positions, "the generation is longer than the model allows");
        llama_tokens more(count);
        for (int i = 0; i < count; i++) {
            memcpy(&more[i], from + i * stride, token_bytes);
            // A later stage's tokens have passed the first, except in the made-up activations that baton checks it with.
            if (!stage.graph.is_first) more[i] = uint32_t(more[i]) % stage.model.vocabulary;
            require(more[i] >= 0 && more[i] < stage.model.vocabulary, "a token is outside the vocabulary");
        }
        cache.resize(tokens.size() + count);
        tokens.insert(tokens.end(), more.begin(), more.end());
    }

    // sample chooses the tokens of a step whose logits are known. It skips those within the prompt.
    void sample(const bg_step &step, const float *const *logits) {
        memset(step.out, 0, step.count * token_bytes);
        for (int i = 0; i < step.count; i++) {
            if (!logits[i]) continue;
            if (!sampler || sampler->prompt_length != step.prompt_length) sampler.emplace(stage.model, common_json::parse(options), tokens.data(), step.prompt_length);
            llama_token token = sampler->choose(logits[i], tokens.data(), step.position + i + 1);
            memcpy(step.out + i * token_bytes, &token, token_bytes);
            if (step.logprobs) find_logprobs(logits[i], stage.model.vocabulary, token, step.logprobs + i * step.logprob_count, step.logprob_count);
            if (step.logits) std::copy_n(logits[i], stage.model.vocabulary, step.logits);
            // A sampler cannot take a token back, so it must not see a wrong draft.
            if (i + 1 < step.count && i + 1 >= step.count - step.drafts && token != tokens[step.position + i + 1]) return;
        }
    }

    bg_stage &stage;
    const std::string options;
    // Tokens go along with activations and with exports, since penalties and grammars need them.
    llama_tokens tokens;
    Cache cache;
    std::optional<Sampler> sampler;
};

namespace {

void run(bg_stage &stage, bg_step *steps, int count) {
    Graph &graph = stage.graph;
    const size_t activation_bytes = token_bytes + stage.model.width * sizeof(float), in_bytes = graph.is_first ? token_bytes : activation_bytes;
    std::vector<bg_step *> sound;
    std::vector<Span> spans;
    for (bg_step *step = steps; step < steps + count; step++) {
        bg_state &state = *step->state;
        step->failure = guarded([&] {
            require(step->position == int(state.tokens.size()), "the step is not the state's next");
            state.append(step->in, in_bytes, step->count);
        });
        if (step->failure.failed) continue;
        sound.push_back(step);
        spans.push_back({&state.cache, step->position, step->count, &state.tokens[step->position], step->prompt_length - 1, step->in + token_bytes,
                         step->out + token_bytes, activation_bytes});
        for (int i = 0; !graph.is_last && i < step->count; i++) memcpy(step->out + i * activation_bytes, &state.tokens[step->position + i], token_bytes);
    }
    if (spans.empty()) return;
    Pool::Awake awake(stage.pool);
    graph.run(spans);
    if (!graph.is_last) return;

    std::vector<const float *> logits;
    std::vector<int> first_rows;
    for (auto &span : spans) {
        first_rows.push_back(logits.size());
        for (int i = 0; i < span.count; i++) logits.push_back(span.position + i >= span.first_logits ? graph.logits(logits.size()) : nullptr);
    }
    stage.pool.run(sound.size(), [&](int i) { sound[i]->failure = guarded([&] { sound[i]->state->sample(*sound[i], &logits[first_rows[i]]); }); });
}

// with_helpers wakes the pool for a transfer that is large enough to gain by it.
template <class F>
void with_helpers(bg_stage &stage, size_t bytes, const F &f) {
    std::optional<Pool::Awake> awake;
    if (bytes > 1 << 20) awake.emplace(stage.pool);
    f();
}

}  // namespace

bg_result bg_load(bg_model *model, int first, int end, bg_kernels kernels, int threads, bg_stage **loaded) {
    return guarded([&] {
        require(0 <= first && first < end && end <= int(model->layers.size()), "the model has no such layers");
        auto stage = std::make_unique<bg_stage>(*model, first, end, kernels);
        stage->pool.set_threads(threads);
        // The first call packs the weights, and finds whether the graph can be cut there.
        Cache cache(stage->graph.layout);
        cache.resize(1);
        std::vector<uint8_t> residual(model->width * sizeof(float));
        llama_token token = 0;
        Pool::Awake awake(stage->pool);
        stage->graph.run({{&cache, 0, 1, &token, 0, residual.data(), residual.data(), 0}});
        *loaded = stage.release();
    });
}

void bg_set_threads(bg_stage *stage, int threads) { stage->pool.set_threads(threads); }

void bg_free_stage(bg_stage *stage) { delete stage; }

bg_result bg_new_state(bg_stage *stage, const char *options, bg_state **state) {
    return guarded([&] { *state = new bg_state(*stage, options); });
}

static_assert(BG_PAGE_POSITIONS == page_positions);

bg_result bg_share(bg_state *state, const bg_state *source, int count) {
    return guarded([&] {
        require(state->tokens.empty() && count >= 0 && count <= int(source->tokens.size()) && count % page_positions == 0, "a fork must have whole pages of its source");
        state->cache.share(source->cache, count / page_positions);
        state->tokens.assign(source->tokens.begin(), source->tokens.begin() + count);
    });
}

bg_result bg_export(bg_state *state, uint8_t *dst, size_t stride, int from, int count) {
    return guarded([&] {
        const size_t used = token_bytes + state->stage.graph.layout.export_offsets.back();
        require(from >= 0 && from + count <= int(state->tokens.size()) && stride >= used, "the state has no such positions");
        for (int i = 0; i < count; i++) memcpy(dst + i * stride, &state->tokens[from + i], token_bytes), memset(dst + i * stride + used, 0, stride - used);
        with_helpers(state->stage, count * stride, [&] { state->cache.export_to(dst + token_bytes, stride, from, count, state->stage.pool); });
    });
}

bg_result bg_import(bg_state *state, const uint8_t *src, size_t stride, int count) {
    return guarded([&] {
        require(stride >= token_bytes + state->stage.graph.layout.export_offsets.back(), "the positions are too small");
        const int from = state->tokens.size();
        state->append(src, stride, count);
        with_helpers(state->stage, count * stride, [&] { state->cache.import_from(src + token_bytes, stride, from, count, state->stage.pool); });
    });
}

void bg_truncate(bg_state *state, int length) {
    if (length < 0 || length >= int(state->tokens.size())) return;
    state->tokens.resize(length), state->cache.resize(length);
    if (state->sampler && state->sampler->seen() > length) state->sampler.reset();
}

void bg_free_state(bg_state *state) { delete state; }

bg_result bg_run(bg_stage *stage, bg_step *steps, int count) {
    return guarded([&] {
        int positions = 0;
        for (int i = 0; i < count; i++) positions += steps[i].count;
        require(count <= BG_MAX_STEPS && positions <= BG_MAX_POSITIONS, "the call is larger than the engine's limits");
        run(*stage, steps, count);
    });
}
