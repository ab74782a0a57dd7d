// What the kernels need of an instruction set. Every function gives the same bits in each lane on both.
//
// The kernels use no template of the standard library: the linker would keep one copy of it, perhaps
// the one with AVX-512.
#pragma once
// GCC 12 warns about its own AVX-512 headers.
#pragma GCC diagnostic ignored "-Wuninitialized"
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#include <immintrin.h>

#include <cstring>

#include "kernels.h"

#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 16")

namespace {

#ifdef __AVX512VNNI__
constexpr int lanes = 16;
#else
constexpr int lanes = 8;
#endif

using Floats = float __attribute__((vector_size(4 * lanes)));
using Ints = int32_t __attribute__((vector_size(4 * lanes)));

template <class T>
INLINE T load(const void *p) {
    T value;
    memcpy(&value, p, sizeof value);
    return value;
}
INLINE void store(float *p, Floats v) { memcpy(p, &v, sizeof v); }
INLINE Floats to_floats(Ints v) { return __builtin_convertvector(v, Floats); }
constexpr int least(int a, int b) { return a < b ? a : b; }
constexpr int most(int a, int b) { return a > b ? a : b; }

#ifdef __AVX512VNNI__
constexpr int float_tile = 12, integer_tile = 6;  // inputs at a time, as the registers allow
INLINE Floats splat(float x) { return _mm512_set1_ps(x); }
INLINE Ints splat_int(int32_t x) { return Ints(_mm512_set1_epi32(x)); }
INLINE Floats fma(Floats a, Floats b, Floats c) { return _mm512_fmadd_ps(a, b, c); }
INLINE Floats load_halves(const void *p) { return _mm512_cvtph_ps(load<__m256i>(p)); }
INLINE Ints load_shorts(const void *p) { return Ints(_mm512_cvtepu16_epi32(load<__m256i>(p))); }
INLINE Ints load_bytes(const void *p) { return Ints(_mm512_cvtepi8_epi32(load<__m128i>(p))); }
INLINE Ints look_up(__m128i table, Ints bytes) { return Ints(_mm512_shuffle_epi8(_mm512_broadcast_i32x4(table), __m512i(bytes))); }
// dot adds to each lane the products of its four unsigned codes with its four signed inputs. After
// most_dots of those, widen must turn the sum into an integer.
constexpr int most_dots(int) { return 8; }
INLINE Ints widen(Ints sum) { return sum; }
template <int bits>
INLINE Ints dot(Ints sum, Ints codes, Ints inputs) {
    return Ints(_mm512_dpbusd_epi32(__m512i(sum), __m512i(codes), __m512i(inputs)));
}
constexpr int byte_offset = 128;  // what is added to a signed 8-bit weight to make its code
#else
constexpr int float_tile = 6, integer_tile = 4;
INLINE Floats splat(float x) { return _mm256_set1_ps(x); }
INLINE Ints splat_int(int32_t x) { return Ints(_mm256_set1_epi32(x)); }
INLINE Floats fma(Floats a, Floats b, Floats c) { return _mm256_fmadd_ps(a, b, c); }
INLINE Floats load_halves(const void *p) { return _mm256_cvtph_ps(load<__m128i>(p)); }
INLINE Ints load_shorts(const void *p) { return Ints(_mm256_cvtepu16_epi32(load<__m128i>(p))); }
INLINE Ints load_bytes(const void *p) { return Ints(_mm256_cvtepi8_epi32(_mm_cvtsi64_si128(load<int64_t>(p)))); }
INLINE Ints look_up(__m128i table, Ints bytes) { return Ints(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(table), __m256i(bytes))); }
// Here a sum is two halves of 16 bits.
constexpr int most_dots(int bits) { return bits > 6 ? 1 : 128 >> bits; }
INLINE Ints widen(Ints sum) { return Ints(_mm256_madd_epi16(__m256i(sum), _mm256_set1_epi16(1))); }
// Unsigned codes of 8 bits would overflow those, so those stay signed and lend their sign to the inputs.
template <int bits>
INLINE Ints dot(Ints sum, Ints codes, Ints inputs) {
    __m256i c = __m256i(codes), x = __m256i(inputs);
    __m256i pairs = bits == 8 ? _mm256_maddubs_epi16(_mm256_abs_epi8(c), _mm256_sign_epi8(x, c)) : _mm256_maddubs_epi16(c, x);
    sum = Ints(_mm256_add_epi16(__m256i(sum), pairs));
    asm("" : "+x"(sum));  // or GCC computes all the products first, and runs out of registers
    return sum;
}
constexpr int byte_offset = 0;
#endif

// Every kernel computes two vectors of outputs for each input.
constexpr int width = 2 * lanes;

struct F16 {
    using Element = Half;
    INLINE Floats load(const Element *p) { return load_halves(p); }
};

// add_products adds weights[k * stride + lane] * x[i][k] to sums[i], for k from 0 up to depth.
template <class Format, int n>
INLINE void add_products(Floats (&sums)[n][2], const typename Format::Element *weights, size_t stride, const float *const *x, int depth) {
    for (int k = 0; k < depth; k++, weights += stride) {
        Floats low = Format::load(weights), high = Format::load(weights + lanes);
        UNROLLED for (int i = 0; i < n; i++) {
            Floats factor = splat(x[i][k]);
            sums[i][0] = fma(low, factor, sums[i][0]);
            sums[i][1] = fma(high, factor, sums[i][1]);
        }
    }
}

template <int n>
struct Count {
    static constexpr int value = n;
};

// with_count calls f with a Count for n, which is from 1 to limit.
template <int limit, class F>
INLINE void with_count(int n, const F &f) {
    if (n == limit) {
        f(Count<limit>());
    } else if constexpr (limit > 1) {
        with_count<limit - 1>(n, f);
    }
}

// in_tiles cuts n things into even tiles of up to limit, and calls f with each one's Count and start.
template <int limit, class F>
INLINE void in_tiles(int n, const F &f) {
    for (int at = 0, tiles = (n + limit - 1) / limit; tiles > 0; tiles--) {
        int size = (n - at + tiles - 1) / tiles;
        with_count<limit>(size, [&](auto count) { f(count, at); });
        at += size;
    }
}

}  // namespace
