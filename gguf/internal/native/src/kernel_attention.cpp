// Attention over a generation's pages. See kernels.h.
//
// Queries that are computed together walk the positions that any of them sees. A position that one
// does not see has a weight of exactly zero there, and adding that changes no bit.
#include "kernel_vectors.h"

namespace {

constexpr float minus_infinity = -__builtin_inff();
constexpr int page_vectors = page_positions / lanes;

// exponential is for x up to 0. It is zero below -60, which keeps products clear of subnormal numbers.
INLINE Floats exponential(Floats x) {
    const Floats round = splat(0x1.8p23f);  // adding it leaves the nearest integer in the low bits
    Floats shifted = fma(x, splat(1.44269504f), round), n = shifted - round;
    Floats r = fma(n, splat(-1.42860677e-6f), fma(n, splat(-0.693145752f), x));  // x - n ln 2
    constexpr float taylor[] = {1.0f / 120, 1.0f / 24, 1.0f / 6, 0.5f, 1, 1};
    Floats series = splat(1.0f / 720);
    UNROLLED for (float coefficient : taylor) series = fma(series, r, splat(coefficient));
    return x < -60 ? splat(0) : series * Floats((Ints(shifted) + 127) << 23);
}

INLINE Floats hyperbolic_tangent(Floats x) {
    Floats e = exponential((x < 0 ? x : -x) * 2), size = (1 - e) / (1 + e);
    return x < 0 ? -size : size;
}

// weigh turns a query's scores for the positions from begin up to end into weights, and returns their sum.
float weigh(const Attention &a, const Query &query, float *scores, int begin, int end) {
    for (int at = begin; a.soft_cap != 0 && at < end; at += lanes)
        store(scores + at, hyperbolic_tangent(load<Floats>(scores + at) / a.soft_cap) * a.soft_cap);
    for (int at = begin; at < query.first; at++) scores[at] = minus_infinity;
    for (int at = query.end; at < end; at++) scores[at] = minus_infinity;

    Floats tops = splat(query.sink);
    for (int at = begin; at < end; at += lanes) {
        Floats v = load<Floats>(scores + at);
        tops = v > tops ? v : tops;
    }
    float top = tops[0];
    for (int lane = 1; lane < lanes; lane++) top = tops[lane] > top ? tops[lane] : top;

    Floats sums[page_vectors] = {};  // one for each place in a page, however wide a vector is
    for (int at = begin; at < end; at += page_positions) {
        UNROLLED for (int v = 0; v < page_vectors; v++) {
            Floats weight = exponential(load<Floats>(scores + at + v * lanes) - top);
            store(scores + at + v * lanes, weight), sums[v] += weight;
        }
    }
    float tree[page_positions];
    memcpy(tree, sums, sizeof tree);
    UNROLLED for (int half = page_positions / 2; half > 0; half /= 2)
        for (int i = 0; i < half; i++) tree[i] += tree[half + i];
    return tree[0] + exponential(splat(query.sink - top))[0];
}

INLINE void prefetch(const Half *from, int count) {
    for (int i = 0; i < count; i += 32) __builtin_prefetch(from + i);
}

template <int n>
void attend_tile(const Attention &a, const Query *queries) {
    int first = queries[0].first, end = 0;
    for (int i = 0; i < n; i++) first = least(first, queries[i].first), end = most(end, queries[i].end);
    const int begin = first / page_positions * page_positions, value_stride = padded(a.value_size);
    const int key_halves = a.key_size * page_positions, value_halves = value_stride * page_positions;
    auto keys = [&](int at) { return a.pages[at / page_positions] + a.head_offset; };
    auto scores = [&](int i) { return a.scratch + size_t(i) * (padded(end) + value_stride); };
    auto mixture = [&](int i) { return scores(i) + padded(end); };

    const float *x[n];
    UNROLLED for (int i = 0; i < n; i++) x[i] = queries[i].in;
    for (int at = begin; at < end; at += width) {
        if (n < 5 && at % page_positions == 0 && at + page_positions < end) prefetch(keys(at + page_positions), key_halves);
        Floats sums[n][2] = {};
        add_products<F16>(sums, keys(at) + at % page_positions, page_positions, x, a.key_size);
        UNROLLED for (int i = 0; i < n; i++) store(scores(i) + at, sums[i][0] * a.scale), store(scores(i) + at + lanes, sums[i][1] * a.scale);
    }

    float totals[n];
    for (int i = 0; i < n; i++) {
        totals[i] = weigh(a, queries[i], scores(i), begin, padded(end));
        memset(mixture(i), 0, value_stride * sizeof(float));
    }

    for (int at = begin; at < end; at += page_positions) {
        if (n < 5 && at + page_positions < end) prefetch(keys(at + page_positions) + key_halves, value_halves);
        UNROLLED for (int i = 0; i < n; i++) x[i] = scores(i) + at;
        for (int d = 0; d < a.value_size; d += width) {
            Floats sums[n][2];
            UNROLLED for (int i = 0; i < n; i++) sums[i][0] = load<Floats>(mixture(i) + d), sums[i][1] = load<Floats>(mixture(i) + d + lanes);
            add_products<F16>(sums, keys(at) + key_halves + d, value_stride, x, least(page_positions, end - at));
            UNROLLED for (int i = 0; i < n; i++) store(mixture(i) + d, sums[i][0]), store(mixture(i) + d + lanes, sums[i][1]);
        }
    }
    for (int i = 0; i < n; i++) {
        const float *sums = mixture(i), factor = 1 / totals[i];
        for (int d = 0; d < a.value_size; d++) queries[i].out[d] = sums[d] * factor;
    }
}

}  // namespace

void ISA::attend(const Attention &a) {
    in_tiles<float_tile>(a.count, [&](auto size, int at) { attend_tile<size.value>(a, a.queries + at); });
}
