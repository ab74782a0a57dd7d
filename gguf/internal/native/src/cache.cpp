#include "cache.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>
#include <new>

namespace {

constexpr std::align_val_t line{64};

// to_halves converts eight floats. It stops at the largest half, since a value that a query does not
// see is multiplied by zero, which an infinity would not survive.
__m128i to_halves(const float *x) {
    __m256 largest = _mm256_set1_ps(65504);
    return _mm256_cvtps_ph(_mm256_max_ps(-largest, _mm256_min_ps(largest, _mm256_loadu_ps(x))), _MM_FROUND_TO_NEAREST_INT);
}

}  // namespace

PageLayout::PageLayout(std::vector<LayerShape> shapes) : layers(std::move(shapes)), offsets{0}, export_offsets{0} {
    for (auto &layer : layers) {
        offsets.push_back(offsets.back() + layer.heads * layer.head_halves());
        export_offsets.push_back(export_offsets.back() + layer.exported_bytes());
    }
}

void Cache::resize(int positions) {
    const size_t pages = padded(positions) / page_positions, bytes = layout.offsets.back() * sizeof(Half);
    for (; held.size() > pages; held.pop_back()) owned.pop_back();
    while (held.size() < pages) {
        std::shared_ptr<Half> page(static_cast<Half *>(memset(operator new(bytes, line), 0, bytes)), [](Half *p) { operator delete(p, line); });
        owned.push_back(page), held.push_back(page.get());
    }
}

void Cache::share(const Cache &source, int pages) {
    owned.assign(source.owned.begin(), source.owned.begin() + pages);
    held.assign(source.held.begin(), source.held.begin() + pages);
}

Half *Cache::key(int layer, int head, int position) const {
    return held[position / page_positions] + layout.head_offset(layer, head) + position % page_positions;
}

Half *Cache::value(int layer, int head, int position) const {
    auto &shape = layout.layers[layer];
    return held[position / page_positions] + layout.head_offset(layer, head) + shape.key_size * page_positions +
           position % page_positions * padded(shape.value_size);
}

void Cache::put_keys(int layer, int position, const float *keys) {
    const LayerShape shape = layout.layers[layer];
    for (int head = 0; head < shape.heads; head++) {
        Half *to = key(layer, head, position), eight[8];
        for (int d = 0; d < shape.key_size; d += 8, keys += 8) {
            _mm_storeu_si128(reinterpret_cast<__m128i *>(eight), to_halves(keys));
            for (int i = 0; i < 8; i++) to[(d + i) * page_positions] = eight[i];
        }
    }
}

void Cache::put_values(int layer, int position, const float *values) {
    const LayerShape shape = layout.layers[layer];
    for (int head = 0; head < shape.heads; head++) {
        Half *to = value(layer, head, position);
        for (int d = 0; d < shape.value_size; d += 8, values += 8) _mm_storeu_si128(reinterpret_cast<__m128i *>(to + d), to_halves(values));
    }
}

// each_head calls f with a layer's shape, a key, its value, and their offset outside. It finishes one
// head's part of a page before the next, while that is in the processor's cache.
template <class F>
void Cache::each_head(size_t stride, int from, int count, Pool &pool, const F &f) const {
    pool.run(layout.layers.size(), [&](int layer) {
        const LayerShape shape = layout.layers[layer];
        for (int begin = from, end; begin < from + count; begin = end) {
            end = std::min(padded(begin + 1), from + count);
            for (int head = 0; head < shape.heads; head++) {
                size_t offset = layout.export_offsets[layer] + head * (shape.key_size + shape.value_size) * sizeof(Half);
                for (int at = begin; at < end; at++) f(shape, key(layer, head, at), value(layer, head, at), (at - from) * stride + offset);
            }
        }
    });
}

void Cache::export_to(uint8_t *dst, size_t stride, int from, int count, Pool &pool) const {
    each_head(stride, from, count, pool, [dst](LayerShape shape, const Half *key, const Half *value, size_t offset) {
        uint8_t *to = dst + offset;
#pragma GCC unroll 8
        for (int d = 0; d < shape.key_size; d++) memcpy(to + d * sizeof(Half), key + d * page_positions, sizeof(Half));
        memcpy(to + shape.key_size * sizeof(Half), value, shape.value_size * sizeof(Half));
    });
}

void Cache::import_from(const uint8_t *src, size_t stride, int from, int count, Pool &pool) {
    each_head(stride, from, count, pool, [src](LayerShape shape, Half *key, Half *value, size_t offset) {
        const uint8_t *at = src + offset;
#pragma GCC unroll 8
        for (int d = 0; d < shape.key_size; d++) memcpy(key + d * page_positions, at + d * sizeof(Half), sizeof(Half));
        memcpy(value, at + shape.key_size * sizeof(Half), shape.value_size * sizeof(Half));
    });
}
