// The inner loops: products of matrices, and attention.
//
// llama.cpp chooses its kernels by the size of a batch and by the processor, and each adds in its
// own order. Here a vector's lanes are different outputs, and never parts of one sum. So each output
// is computed by the same operations in the same order, whatever the batch, the threads or the width
// of the vectors. journal/llama-cpp-exactness.md has the alternatives.
#pragma once
#include <ggml.h>

#include <cstddef>
#include <cstdint>

using Half = uint16_t;

// Product multiplies by weights of one type. They are kept in stripes of stripe_rows rows.
struct Product {
    int stripe_rows;
    // Products with the same kind of input can share what prepare makes.
    int input_kind;
    size_t (*stripe_bytes)(int columns);
    size_t (*input_bytes)(int columns);
    // pack turns up to stripe_rows rows of a GGUF tensor into a stripe.
    void (*pack)(const uint8_t *rows, size_t row_bytes, int count, int columns, uint8_t *stripe);
    void (*prepare)(const float *x, int columns, void *input);
    // multiply writes outputs[i][row], and the next count - 1 values, for each of n inputs.
    void (*multiply)(const uint8_t *stripe, int columns, const void *const *inputs, float *const *outputs, int n, int row, int count);
};

// A page has the keys and values of this many positions. For each head, the keys come first, as
// [dimension][position]. The values follow, as [position][dimension], padded to whole pages' widths.
constexpr int page_positions = 32;
constexpr int padded(int n) { return (n + page_positions - 1) / page_positions * page_positions; }

constexpr int max_queries = 12;

struct Query {
    const float *in;
    float *out;
    int first, end;  // the positions that it sees
    float sink;      // a score that takes weight but has no value, or -infinity
};

// Attention is up to max_queries queries against one head of one generation's keys and values.
struct Attention {
    Half *const *pages;
    size_t head_offset;  // in each page
    int key_size, value_size;
    float scale, soft_cap;
    const Query *queries;
    int count;
    float *scratch;  // count * (padded(the largest end) + padded(value_size)) floats
};

struct Kernels {
    const Product *(*product)(ggml_type type);  // null for a type that has no kernel here
    void (*attend)(const Attention &attention);
};

namespace avx2 {
const Product *product(ggml_type type);
void attend(const Attention &attention);
}  // namespace avx2

namespace avx512 {
const Product *product(ggml_type type);
void attend(const Attention &attention);
}  // namespace avx512
