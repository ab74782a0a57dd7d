// Cache is one generation's keys and values at one stage.
//
// llama.cpp's own cache is a fixed pool for 256 sequences, in which a position's place changes the
// order of attention's sums. This one is in the order of the positions, and grows by pages. Full pages may be shared.
#pragma once
#include <cstdint>
#include <memory>
#include <vector>

#include "kernels.h"
#include "pool.h"

// LayerShape is how a layer attends.
struct LayerShape {
    int heads, key_size, value_size;  // of keys and values
    int window;                       // how many positions a query sees, or 0 for all

    size_t exported_bytes() const { return size_t(heads) * (key_size + value_size) * sizeof(Half); }
    size_t head_halves() const { return size_t(key_size + padded(value_size)) * page_positions; }
};

// PageLayout says where a stage's layers, counted from its first, are in a page and in an export.
struct PageLayout {
    explicit PageLayout(std::vector<LayerShape> layers);
    size_t head_offset(int layer, int head) const { return offsets[layer] + head * layers[layer].head_halves(); }

    std::vector<LayerShape> layers;
    std::vector<size_t> offsets, export_offsets;  // each has one more, for the end
};

class Cache {
public:
    explicit Cache(const PageLayout &layout) : layout(layout) {}
    Cache(const Cache &) = delete;

    // resize makes room for some positions, and frees the pages beyond them.
    void resize(int positions);
    // share gives an empty cache the first pages of another. Neither may write to them any more.
    void share(const Cache &source, int pages);
    Half *const *pages() const { return held.data(); }

    // Each takes all the heads of a layer.
    void put_keys(int layer, int position, const float *keys);
    void put_values(int layer, int position, const float *values);

    // A position takes stride bytes outside. It has each layer's heads, and each head's key and then its value.
    void export_to(uint8_t *dst, size_t stride, int from, int count, Pool &pool) const;
    void import_from(const uint8_t *src, size_t stride, int from, int count, Pool &pool);

private:
    Half *key(int layer, int head, int position) const;
    Half *value(int layer, int head, int position) const;
    template <class F>
    void each_head(size_t stride, int from, int count, Pool &pool, const F &f) const;

    const PageLayout &layout;
    std::vector<std::shared_ptr<Half>> owned;
    std::vector<Half *> held;  // the same pages, as the kernels take them
};
