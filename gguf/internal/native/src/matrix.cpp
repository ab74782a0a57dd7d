#include "matrix.h"

#include <ggml-cpu.h>

#include <algorithm>

#include "result.h"

namespace {

// A task should outweigh handing it to another core, and threads need several each to end together.
constexpr int least_prepared_per_task = 16 << 10, tasks_per_thread = 8;

const ggml_type_traits_cpu *traits(ggml_type type) { return ggml_get_type_traits_cpu(type); }

}  // namespace

Matrix::Matrix(const ggml_tensor *w, const Kernels &kernels, Pool &pool)
    : weights(w), product(kernels.product(w->type)), columns(w->ne[0]), rows(w->ne[1]), experts(w->ne[2]),
      stripe_rows(product ? product->stripe_rows : 16), stripes((rows + stripe_rows - 1) / stripe_rows) {
    if (!product) {
        require(traits(w->type)->vec_dot, "the weights are of a type that cannot be multiplied");
        return;
    }
    stripe_bytes = product->stripe_bytes(columns);
    packed = map_memory(stripe_bytes * stripes * experts);
    pool.run(stripes * experts, [&](int task) {
        int row = task % stripes * stripe_rows;
        auto *from = static_cast<const uint8_t *>(w->data) + task / stripes * w->nb[2] + row * w->nb[1];
        product->pack(from, w->nb[1], std::min(stripe_rows, rows - row), columns, &packed[task * stripe_bytes]);
    });
    release_file_pages(w->data, ggml_nbytes(w));
}

size_t Matrix::input_bytes() const {
    return product ? product->input_bytes(columns) : ggml_row_size(traits(weights->type)->vec_dot_type, columns);
}

void Matrix::prepare(const ggml_tensor *in, Scratch &scratch, Pool &pool) const {
    ggml_type dot_type = traits(weights->type)->vec_dot_type;
    int kind = product ? product->input_kind : -1 - dot_type;
    if (scratch.source == in && scratch.kind == kind) return;
    scratch.source = in, scratch.kind = kind;

    const size_t size = input_bytes();
    const int count = ggml_nrows(in), each = std::max(least_prepared_per_task / columns, 1);
    if (scratch.prepared.size() < count * size) scratch.prepared.resize(count * size);
    pool.run((count + each - 1) / each, [&](int task) {
        for (int i = task * each; i < std::min((task + 1) * each, count); i++) {
            auto *x = reinterpret_cast<const float *>(static_cast<const char *>(in->data) + i % in->ne[1] * in->nb[1] + i / in->ne[1] * in->nb[2]);
            if (product) {
                product->prepare(x, columns, &scratch.prepared[i * size]);
            } else {
                traits(dot_type)->from_float(x, &scratch.prepared[i * size], columns);
            }
        }
    });
}

// route gives each row of the output to its expert, which is the only one unless the node names them.
void Matrix::route(ggml_tensor *node, Scratch &scratch) const {
    const ggml_tensor *in = node->src[1], *choices = node->src[2];
    const size_t size = input_bytes();
    if (int(scratch.rows.size()) < experts) scratch.rows.resize(experts);
    for (int expert : scratch.busy_experts) scratch.rows[expert].inputs.clear(), scratch.rows[expert].outputs.clear();
    scratch.busy_experts.clear();
    for (int j = 0; j < node->ne[2]; j++) {
        for (int i = 0; i < node->ne[1]; i++) {
            auto *out = reinterpret_cast<float *>(static_cast<char *>(node->data) + i * node->nb[1] + j * node->nb[2]);
            int expert = choices ? *reinterpret_cast<const int32_t *>(static_cast<const char *>(choices->data) + i * choices->nb[0] + j * choices->nb[1]) : 0;
            if (expert < 0 || expert >= experts) {
                std::fill_n(out, rows, 0);
                continue;
            }
            auto &to = scratch.rows[expert];
            if (to.inputs.empty()) scratch.busy_experts.push_back(expert);
            to.inputs.push_back(&scratch.prepared[(j * in->ne[1] + i % in->ne[1]) * size]), to.outputs.push_back(out);
        }
    }
}

void Matrix::multiply_stripe(int expert, int stripe, const Scratch::Rows &to) const {
    const int first = stripe * stripe_rows, count = std::min(stripe_rows, rows - first), n = to.inputs.size();
    if (product) {
        product->multiply(&packed[(size_t(expert) * stripes + stripe) * stripe_bytes], columns, to.inputs.data(), to.outputs.data(), n, first, count);
        return;
    }
    auto dot = traits(weights->type)->vec_dot;
    auto *matrix = static_cast<const char *>(weights->data) + expert * weights->nb[2];
    for (int i = 0; i < n; i++)
        for (int row = first; row < first + count; row++) dot(columns, to.outputs[i] + row, 0, matrix + row * weights->nb[1], 0, to.inputs[i], 0, 1);
}

void Matrix::multiply(ggml_tensor *node, Scratch &scratch, Pool &pool) const {
    prepare(node->src[1], scratch, pool);
    route(node, scratch);
    const int64_t total = int64_t(stripes) * scratch.busy_experts.size(), tasks = std::min<int64_t>(total, pool.threads() * tasks_per_thread);
    pool.run(tasks, [&](int task) {
        for (int at = total * task / tasks; at < total * (task + 1) / tasks; at++) {
            int expert = scratch.busy_experts[at / stripes];
            multiply_stripe(expert, at % stripes, scratch.rows[expert]);
        }
    });
}
