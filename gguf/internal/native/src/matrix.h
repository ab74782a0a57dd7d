// Matrix is a tensor of weights, ready to multiply by. A tensor of experts has several matrices.
#pragma once
#include <vector>

#include "kernels.h"
#include "mapping.h"
#include "pool.h"

class Matrix {
public:
    Matrix(const ggml_tensor *weights, const Kernels &kernels, Pool &pool);

    // Scratch is memory that a stage's products share.
    struct Scratch {
        // What is in prepared. Several products in a row often have the same input.
        const ggml_tensor *source = nullptr;
        int kind = 0;
        std::vector<uint8_t> prepared;

        // Rows are those that go to one expert.
        struct Rows {
            std::vector<const void *> inputs;
            std::vector<float *> outputs;
        };
        std::vector<Rows> rows;
        std::vector<int> busy_experts;
    };

    // multiply computes a node that ggml_mul_mat or ggml_mul_mat_id has made.
    void multiply(ggml_tensor *node, Scratch &scratch, Pool &pool) const;

private:
    size_t input_bytes() const;
    void prepare(const ggml_tensor *in, Scratch &scratch, Pool &pool) const;
    void route(ggml_tensor *node, Scratch &scratch) const;
    void multiply_stripe(int expert, int stripe, const Scratch::Rows &rows) const;

    const ggml_tensor *weights;
    // With no product, the weights stay in the file's order, and ggml computes each output by itself.
    const Product *product;
    int columns, rows, experts, stripe_rows, stripes;
    size_t stripe_bytes = 0;
    Mapping packed;
};
