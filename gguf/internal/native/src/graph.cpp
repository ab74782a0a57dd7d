#include "graph.h"

#include <ggml-cpu/ggml-cpu-impl.h>
#include <ggml-cpu/binary-ops.h>
#include <ggml-cpu/ops.h>
#include <ggml-impl.h>

#include <algorithm>
#include <cmath>

#include "result.h"

namespace {

std::string residual_after(int layer) { return "l_out-" + std::to_string(layer); }

void switch_off(ggml_tensor *node) { node->flags &= ~GGML_TENSOR_FLAG_COMPUTE; }

// A node that visit has switched off has this as its extra. Each graph's first node has some extra.
char skipped;

template <class T>
T *row_of(const ggml_tensor *t, size_t i1, size_t i2 = 0) {
    return reinterpret_cast<T *>(static_cast<char *>(t->data) + i1 * t->nb[1] + i2 * t->nb[2]);
}

// by_rows returns ggml's function for an operation that computes each row apart, and whose threads never wait for each other.
auto by_rows(ggml_op op) -> void (*)(const ggml_compute_params *, ggml_tensor *) {
    switch (op) {
    case GGML_OP_ADD: return ggml_compute_forward_add;
    case GGML_OP_MUL: return ggml_compute_forward_mul;
    case GGML_OP_RMS_NORM: return ggml_compute_forward_rms_norm;
    case GGML_OP_ROPE: return ggml_compute_forward_rope;
    case GGML_OP_GLU: return ggml_compute_forward_glu;
    default: return nullptr;
    }
}

// Fewer floats than this are not worth another core.
constexpr int64_t least_floats_per_task = 8 << 10;

}  // namespace

// Call is what a replaced node remembers. It is kept in the node's parameters, after ggml's own.
struct Graph::Call {
    union {
        const Matrix *matrix = nullptr;
        ggml_tensor *original;
    };
    int layer = 0;  // counted from the stage's first
    float scale = 0, soft_cap = 0;
    bool values = false;  // and not keys
    void (Graph::*method)(ggml_tensor *, const Call &) = nullptr;
};

Graph::Graph(const bg_model &model, int first, int end, const Kernels &kernels, Pool &pool)
    : first(first), end(end), is_first(first == 0), is_last(end == int(model.layers.size())),
      layout({model.layers.begin() + first, model.layers.begin() + end}), model(model), kernels(kernels), pool(pool),
      input_name(residual_after(first - 1)), output_name(residual_after(end - 1)) {
    require(!llama_model_is_recurrent(model.llama.get()) && !llama_model_is_hybrid(model.llama.get()) && !llama_model_has_encoder(model.llama.get()),
            "it has state other than keys and values");
    for (auto &layer : layout.layers)
        require(layer.window >= 0 && layer.key_size % 8 == 0 && layer.value_size % 8 == 0, "it attends in a way that has no kernel");
    // llama.cpp's cache is never written, and needs only the cells to accept one call.
    auto params = llama_context_default_params();
    params.n_ctx = BG_MAX_POSITIONS, params.n_seq_max = BG_MAX_STEPS;
    params.cb_eval_user_data = this, params.cb_eval = [](ggml_tensor *node, bool, void *self) {
        auto &graph = *static_cast<Graph *>(self);
        try {
            if (!graph.failure) graph.visit(node);
        } catch (...) {
            graph.failure = std::current_exception();
        }
        if (graph.failure) switch_off(node);
        return false;  // so that all nodes are shown before any is computed
    };
    context = model.new_context(params);
    batch.reset(llama_batch_ext_init(context.get()));
}

void Graph::run(const std::vector<Span> &all) {
    llama_batch_ext_clear(batch.get());
    for (size_t s = 0; s < all.size(); s++)
        for (int i = 0, at = all[s].position; i < all[s].count; i++, at++) add_row(batch.get(), s, at, all[s].tokens[i], is_last && at >= all[s].first_logits);
    spans = &all, phase = Phase::start, scratch.source = nullptr;
    llama_memory_clear(llama_get_memory(context.get()), false);
    int status = llama_process(context.get(), LLAMA_PROCESS_TYPE_DECODE, batch.get());
    // The failure stays, since llama.cpp may use the spoilt graph again.
    if (failure) std::rethrow_exception(failure);
    if (status != 0) throw std::runtime_error("llama.cpp failed: " + llama_errors());
    require(phase == Phase::reused || phase == (is_last ? Phase::within : Phase::after), "its graph does not mark where layers end");

    for (size_t s = 0, row = 0; !is_last && s < all.size(); s++)
        for (int i = 0; i < all[s].count; i++) memcpy(all[s].out + i * all[s].stride, row_of<float>(output, row++), model.width * sizeof(float));
}

void Graph::visit(ggml_tensor *node) {
    if (phase == Phase::start) {
        phase = node->extra ? Phase::reused : is_first ? Phase::within : Phase::before;
        if (!node->extra) node->extra = this, originals.clear();
    }
    if (phase == Phase::reused || !(node->flags & GGML_TENSOR_FLAG_COMPUTE)) return;
    auto require_residual = [&] {
        require(node->type == GGML_TYPE_F32 && node->ne[0] == model.width && ggml_is_matrix(node) && node->nb[0] == sizeof(float) && !ggml_op_is_empty(node->op),
                "its layers pass on more than one residual stream");
    };
    if (phase == Phase::before && input_name == node->name) {
        require_residual();
        replace(node, &Graph::feed, {});
        phase = Phase::within;
    } else if (phase != Phase::within) {
        switch_off(node), node->extra = &skipped;
    } else {
        keep(node);
        if (!is_last && output_name == node->name) require_residual(), output = node, phase = Phase::after;
    }
}

// revive switches a node on again, because one of this stage's needs it. That is sound for what is made
// from the tokens and their positions alone, such as a mask.
void Graph::revive(ggml_tensor *node) {
    require(node->op != GGML_OP_FLASH_ATTN_EXT, "a layer uses more of earlier layers than the residual stream");
    node->flags |= GGML_TENSOR_FLAG_COMPUTE, node->extra = this;
    keep(node);
}

void Graph::keep(ggml_tensor *node) {
    for (ggml_tensor *source : node->src)
        if (source && source->extra == &skipped) revive(source);

    const ggml_tensor *a = node->src[0], *b = node->src[1];
    Call call;
    switch (node->op) {
    case GGML_OP_MUL_MAT:
    case GGML_OP_MUL_MAT_ID:
        require(a->op == GGML_OP_NONE && ggml_backend_buffer_get_usage(a->buffer) == GGML_BACKEND_BUFFER_USAGE_WEIGHTS && b->type == GGML_TYPE_F32 &&
                    b->nb[0] == sizeof(float) && b->ne[3] == 1 && (node->op == GGML_OP_MUL_MAT_ID || ggml_is_matrix(a)),
                "it has a product that has no kernel");
        call.matrix = &matrices.try_emplace(a, a, kernels, pool).first->second;
        return replace(node, &Graph::multiply, call);
    case GGML_OP_SET_ROWS: {
        if (strncmp(node->view_src->name, "cache_", 6) != 0) return;
        call.layer = layer_of_cache(node), call.values = strstr(node->view_src->name, "v_l") != nullptr;
        auto &shape = layout.layers[call.layer];
        require(a->type == GGML_TYPE_F32 && a->ne[0] == shape.heads * (call.values ? shape.value_size : shape.key_size), "its cache has another shape than it says");
        return replace(node, &Graph::remember, call);
    }
    case GGML_OP_FLASH_ATTN_EXT: {
        call.layer = layer_of_cache(b), call.scale = ggml_get_op_params_f32(node, 0), call.soft_cap = ggml_get_op_params_f32(node, 2);
        auto &shape = layout.layers[call.layer];
        bool has_alibi = ggml_get_op_params_f32(node, 1) != 0;
        require(!has_alibi && node->src[2]->view_src != b->view_src && a->type == GGML_TYPE_F32 && a->ne[3] == 1 && a->ne[0] == shape.key_size &&
                    b->ne[2] == shape.heads && node->ne[0] == shape.value_size,
                "it attends in a way that has no kernel");
        return replace(node, &Graph::attend, call);
    }
    default:
        if (!by_rows(node->op) || node->type != GGML_TYPE_F32 || ggml_nelements(node) < 2 * least_floats_per_task) return;
        call.original = &originals.emplace_back(*node);
        return replace(node, &Graph::spread, call);
    }
}

// layer_of_cache reads a name such as cache_k_l12.
int Graph::layer_of_cache(const ggml_tensor *view) const {
    const char *name = view->view_src ? view->view_src->name : "", *suffix = strrchr(name, '_');
    int layer;
    require(strncmp(name, "cache_", 6) == 0 && sscanf(suffix, "_l%d", &layer) == 1, "it attends to something other than its cache");
    require(layer >= first && layer < end, "a layer uses the cache of another stage's layer");
    return layer - first;
}

void Graph::replace(ggml_tensor *node, void (Graph::*method)(ggml_tensor *, const Call &), Call call) {
    struct Parameters {
        ggml_custom_op_params custom;
        Call call;
    };
    static_assert(sizeof(Parameters) <= GGML_MAX_OP_PARAMS);
    auto compute = [](ggml_tensor *node, int, int, void *self) {
        auto &graph = *static_cast<Graph *>(self);
        Parameters p;
        memcpy(&p, node->op_params, sizeof p);
        try {
            if (!graph.failure && !ggml_is_empty(node)) (graph.*p.call.method)(node, p.call);
        } catch (...) {
            graph.failure = std::current_exception();
        }
    };
    call.method = method;
    Parameters p{{compute, 1, this}, call};
    node->op = GGML_OP_CUSTOM, ggml_set_op_params(node, &p, sizeof p);
}

void Graph::feed(ggml_tensor *node, const Call &) {
    size_t row = 0;
    for (auto &span : *spans)
        for (int i = 0; i < span.count; i++) memcpy(row_of<float>(node, row++), span.in + i * span.stride, model.width * sizeof(float));
}

void Graph::multiply(ggml_tensor *node, const Call &call) { call.matrix->multiply(node, scratch, pool); }

void Graph::spread(ggml_tensor *node, const Call &call) {
    const int tasks = std::min<int64_t>(ggml_nelements(node) / least_floats_per_task, pool.threads());
    row_scratch.resize(std::max<size_t>(row_scratch.size(), (node->ne[0] + CACHE_LINE_SIZE_F32) * tasks));
    pool.run(tasks, [&](int task) {
        ggml_compute_params params{task, tasks, row_scratch.size() * sizeof(float), row_scratch.data(), nullptr, false};
        by_rows(call.original->op)(&params, call.original);
    });
}

void Graph::remember(ggml_tensor *node, const Call &call) {
    // A task is what one span has in one page, so that no two write to the same memory.
    struct Task {
        Cache *cache;
        int position, end, row;
    };
    std::vector<Task> tasks;
    int row = 0;
    for (auto &span : *spans) {
        for (int at = span.position, stop; at < span.position + span.count; row += stop - at, at = stop) {
            stop = std::min(padded(at + 1), span.position + span.count);
            tasks.push_back({span.cache, at, stop, row});
        }
    }
    pool.run(tasks.size(), [&](int i) {
        for (Task t = tasks[i]; t.position < t.end; t.position++, t.row++)
            (t.cache->*(call.values ? &Cache::put_values : &Cache::put_keys))(call.layer, t.position, row_of<float>(node->src[0], t.row));
    });
}

void Graph::attend(ggml_tensor *node, const Call &call) {
    const ggml_tensor *q = node->src[0], *sinks = node->src[4];
    const LayerShape shape = layout.layers[call.layer];
    const int group = q->ne[2] / shape.heads;  // heads of queries for each head of keys
    // A task is some of the queries that one span has for one head of keys, by position and then by head.
    struct Task {
        const Span *span;
        int row, head, from, count;
    };
    std::vector<Task> tasks;
    int row = 0;
    for (auto &span : *spans) {
        for (int head = 0; head < shape.heads; head++)
            for (int from = 0; from < span.count * group; from += max_queries)
                tasks.push_back({&span, row, head, from, std::min(max_queries, span.count * group - from)});
        row += span.count;
    }
    require(row == q->ne[1], "a layer attends for only some positions");
    pool.run(tasks.size(), [&](int number) {
        const Task &t = tasks[number];
        Query queries[max_queries];
        for (int i = 0; i < t.count; i++) {
            int offset = (t.from + i) / group, head = t.head * group + (t.from + i) % group, end = t.span->position + offset + 1;
            queries[i] = {row_of<float>(q, t.row + offset, head), row_of<float>(node, head, t.row + offset), shape.window ? std::max(end - shape.window, 0) : 0,
                          end, sinks ? static_cast<const float *>(sinks->data)[head] : -INFINITY};
        }
        thread_local std::vector<float> memory;
        memory.resize(std::max(memory.size(), size_t(t.count) * (padded(queries[t.count - 1].end) + padded(shape.value_size))));
        kernels.attend({t.span->cache->pages(), layout.head_offset(call.layer, t.head), shape.key_size, shape.value_size, call.scale, call.soft_cap,
                        queries, t.count, memory.data()});
    });
}
