// Graph computes some layers of a model, within the graph that llama.cpp builds for all of them.
//
// llama.cpp shows each node to a callback before it computes any. There, the nodes of other layers are
// switched off, and the residual stream from the stage before takes the place of the one that they would
// have made. So a layer is the same computation in every slicing, whatever depends on its number.
// Products, attention and writes to the cache become calls of our own kernels.
#pragma once
#include <deque>
#include <unordered_map>

#include "matrix.h"
#include "model.h"

// Span is some positions of one generation in a call.
struct Span {
    Cache *cache;
    int position, count;
    const llama_token *tokens;
    int first_logits;  // the first position whose logits are wanted
    // Each holds a residual stream for each position, stride bytes apart, if the stage has a neighbour on that side.
    const uint8_t *in;
    uint8_t *out;
    size_t stride;
};

class Graph {
public:
    Graph(const bg_model &model, int first, int end, const Kernels &kernels, Pool &pool);

    // run computes spans whose caches have room. Rows are their positions, counted across all.
    void run(const std::vector<Span> &spans);
    float *logits(int row) { return llama_get_logits_ith(context.get(), row); }

    const int first, end;
    const bool is_first, is_last;
    const PageLayout layout;

private:
    void visit(ggml_tensor *node);
    void keep(ggml_tensor *node);
    void revive(ggml_tensor *node);
    int layer_of_cache(const ggml_tensor *view) const;

    // These take the place of nodes.
    struct Call;
    void replace(ggml_tensor *node, void (Graph::*method)(ggml_tensor *, const Call &), Call call);
    void feed(ggml_tensor *node, const Call &call);
    void multiply(ggml_tensor *node, const Call &call);
    void spread(ggml_tensor *node, const Call &call);
    void remember(ggml_tensor *node, const Call &call);
    void attend(ggml_tensor *node, const Call &call);

    const bg_model &model;
    const Kernels kernels;
    Pool &pool;
    llama_context_ptr context;
    llama_batch_ext_ptr batch;
    std::unordered_map<const ggml_tensor *, Matrix> matrices;
    Matrix::Scratch scratch;
    std::vector<float> row_scratch;

    // Of the present graph, which llama.cpp keeps while calls have the same shape.
    enum class Phase { start, before, within, after, reused } phase = Phase::start;
    std::string input_name, output_name;
    ggml_tensor *output = nullptr;
    std::deque<ggml_tensor> originals;  // of the nodes that are spread over threads

    // Of the present call.
    const std::vector<Span> *spans = nullptr;
    std::exception_ptr failure;  // it cannot be thrown through ggml, which is C
};
