// Products with the common types of weights. See kernels.h.
//
// Quantized weights keep their codes and scales, in another order. Inputs are rounded to 8 bits in
// blocks of 32, as ggml does for Q8_0. A block's sum is an integer, and so has no rounding.
#define GGML_COMMON_DECL_CPP
#define GGML_COMMON_IMPL_CPP
#include <ggml-common.h>

#include "kernel_vectors.h"

namespace {

constexpr int block = 32;

INLINE void store_outputs(float *out, const Floats (&sums)[2], int count) {
    if (count == width) {
        store(out, sums[0]), store(out + lanes, sums[1]);
    } else {
        Floats copy[2] = {sums[0], sums[1]};  // keeps the sums themselves in registers
        memcpy(out, copy, count * sizeof(float));
    }
}

// A group is what one block of a GGUF tensor says, spelt out. A weight is
// scale * scales[part] * (values(code) - offset) - min_scale * mins[part].
struct Group {
    Half scale, min_scale;
    int8_t scales[16], mins[8];
    uint8_t codes[256];
};

// A layout has the bits of a code, the weights in a group and in each of its parts, and what is subtracted.
template <class B, int bits_, int group_, int part_, int offset_, bool has_mins_ = false>
struct Layout {
    using Block = B;
    static constexpr int bits = bits_, group = group_, part = part_, offset = offset_, parts = group / part;
    static constexpr bool has_mins = has_mins_, has_scales = parts > 1;
    static constexpr int value_bits = bits;
    INLINE Ints values(Ints codes) { return codes; }
    INLINE Floats load_scales(const uint8_t *p) { return load_halves(p); }
    // In a stripe, a group is these arrays, each with an entry for every row.
    static constexpr size_t min_scale_at = 2 * width, scales_at = min_scale_at + has_mins * 2 * width,
                            mins_at = scales_at + has_scales * parts * width, codes_at = mins_at + has_scales * has_mins * parts * width,
                            bytes = codes_at + group * bits / 8 * width;
};

void read_nibbles(const uint8_t *bytes, uint8_t *codes) {
    for (int i = 0; i < 16; i++) codes[i] = bytes[i] & 15, codes[16 + i] = bytes[i] >> 4;
}

void read_fifth_bits(const uint8_t *bytes, uint8_t *codes) {
    for (int i = 0; i < 32; i++) codes[i] |= (bytes[i / 8] >> i % 8 & 1) << 4;
}

// A block with mins begins with two scales. In Q4_1 and Q5_1 the second is added, and so changes its sign here.
void read_two_scales(const void *b, Group &g, Half sign) {
    g.scale = load<Half>(b), g.min_scale = load<Half>(static_cast<const char *>(b) + 2) ^ sign;
}

struct Q4_0 : Layout<block_q4_0, 4, 32, 32, 8> {
    static void read(const Block &b, Group &g) { g.scale = b.d, read_nibbles(b.qs, g.codes); }
};

struct Q4_1 : Layout<block_q4_1, 4, 32, 32, 0, true> {
    static void read(const Block &b, Group &g) { read_two_scales(&b, g, 0x8000), read_nibbles(b.qs, g.codes); }
};

struct Q5_0 : Layout<block_q5_0, 5, 32, 32, 16> {
    static void read(const Block &b, Group &g) { g.scale = b.d, read_nibbles(b.qs, g.codes), read_fifth_bits(b.qh, g.codes); }
};

struct Q5_1 : Layout<block_q5_1, 5, 32, 32, 0, true> {
    static void read(const Block &b, Group &g) { read_two_scales(&b, g, 0x8000), read_nibbles(b.qs, g.codes), read_fifth_bits(b.qh, g.codes); }
};

// A code of these types stands for one of 16 signed bytes.
template <class Block, int group, const int8_t *table>
struct Tabled : Layout<Block, 4, group, 32, byte_offset> {
    static constexpr int value_bits = 8;
    INLINE Ints values(Ints codes) { return look_up(_mm_add_epi8(load<__m128i>(table), _mm_set1_epi8(char(byte_offset))), codes); }
};

struct IQ4_NL : Tabled<block_iq4_nl, 32, kvalues_iq4nl> {
    static void read(const Block &b, Group &g) { g.scale = b.d, read_nibbles(b.qs, g.codes); }
};

struct IQ4_XS : Tabled<block_iq4_xs, 256, kvalues_iq4nl> {
    static void read(const Block &b, Group &g) {
        g.scale = b.d;
        for (int part = 0; part < 8; part++) {
            g.scales[part] = ((b.scales_l[part / 2] >> part % 2 * 4 & 15) | (b.scales_h >> 2 * part & 3) << 4) - 32;
            read_nibbles(b.qs + 16 * part, g.codes + 32 * part);
        }
    }
};

// Its scale is 2 to the power of e - 128, which is kept as the top half of a float.
struct MXFP4 : Tabled<block_mxfp4, 32, kvalues_mxfp4> {
    static void read(const Block &b, Group &g) { g.scale = most(b.e - 1, 0) << 7, read_nibbles(b.qs, g.codes); }
    INLINE Floats load_scales(const uint8_t *p) { return Floats(load_shorts(p) << 16); }
};

struct Q3_K : Layout<block_q3_K, 3, 256, 16, 4> {
    static void read(const Block &b, Group &g) {
        g.scale = b.d;
        for (int part = 0; part < 16; part++)
            g.scales[part] = ((b.scales[part % 8] >> part / 8 * 4 & 15) | (b.scales[8 + part % 4] >> part / 4 * 2 & 3) << 4) - 32;
        for (int eighth = 0; eighth < 8; eighth++)
            for (int i = 0; i < 32; i++) g.codes[32 * eighth + i] = (b.qs[eighth / 4 * 32 + i] >> eighth % 4 * 2 & 3) | (b.hmask[i] >> eighth & 1) << 2;
    }
};

struct Q8_0 : Layout<block_q8_0, 8, 32, 32, byte_offset> {
    static void read(const Block &b, Group &g) {
        g.scale = b.d;
        for (int i = 0; i < 32; i++) g.codes[i] = b.qs[i] + offset;
    }
};

// Q4_K and Q5_K pack eight scales and eight mins into 12 bytes.
template <class Block>
void read_nibbles_and_scales(const Block &b, Group &g) {
    read_two_scales(&b, g, 0);
    for (int i = 0; i < 4; i++) {
        g.scales[i] = b.scales[i] & 63, g.scales[4 + i] = (b.scales[8 + i] & 15) | b.scales[i] >> 6 << 4;
        g.mins[i] = b.scales[4 + i] & 63, g.mins[4 + i] = b.scales[8 + i] >> 4 | b.scales[4 + i] >> 6 << 4;
    }
    for (int part = 0; part < 8; part++)
        for (int i = 0; i < 32; i++) g.codes[32 * part + i] = b.qs[part / 2 * 32 + i] >> part % 2 * 4 & 15;
}

struct Q4_K : Layout<block_q4_K, 4, 256, 32, 0, true> {
    static void read(const Block &b, Group &g) { read_nibbles_and_scales(b, g); }
};

struct Q5_K : Layout<block_q5_K, 5, 256, 32, 0, true> {
    static void read(const Block &b, Group &g) {
        read_nibbles_and_scales(b, g);
        for (int part = 0; part < 8; part++)
            for (int i = 0; i < 32; i++) g.codes[32 * part + i] |= (b.qh[i] >> part & 1) << 4;
    }
};

struct Q6_K : Layout<block_q6_K, 6, 256, 16, 32> {
    static void read(const Block &b, Group &g) {
        g.scale = b.d;
        memcpy(g.scales, b.scales, 16);
        for (int half = 0; half < 2; half++)
            for (int quarter = 0; quarter < 4; quarter++)
                for (int i = 0; i < 32; i++)
                    g.codes[128 * half + 32 * quarter + i] =
                        (b.ql[64 * half + quarter % 2 * 32 + i] >> quarter / 2 * 4 & 15) | (b.qh[32 * half + i] >> 2 * quarter & 3) << 4;
    }
};

// A quad is four codes of a row, one in each byte of a word. A block's eight quads take as many words
// as a code has bits: first those with the codes' low 8, 4 or 2 bits, and then those with the rest.
template <int bits>
struct Quads {
    static constexpr int low = bits == 8 ? 8 : bits >= 4 ? 4 : 2, high = bits - low;
    static constexpr uint32_t mask(int count) { return 0x01010101u * ((1 << count) - 1); }

    static void pack(const uint8_t *codes, uint32_t (&words)[8]) {
        for (int q = 0; q < 8; q++) {
            uint32_t quad = load<uint32_t>(codes + 4 * q);
            words[q * low / 8] |= (quad & mask(low)) << q * low % 8;
            if constexpr (high > 0) words[low + q * high / 8] |= (quad >> low & mask(high)) << q * high % 8;
        }
    }

    INLINE Ints unpack(const uint8_t *words, int q) {
        auto word = [words](int i) { return load<Ints>(words + i * 4 * width); };
        Ints codes = word(q * low / 8) >> q * low % 8 & int32_t(mask(low));
        if constexpr (high == 0) return codes;
        const int from = q * high % 8;
        Ints rest = word(low + q * high / 8);
        return codes | ((from < low ? rest << (low - from) : rest >> (from - low)) & int32_t(mask(high) << low));
    }
};

struct Input {
    int8_t codes[block];
    float scale, minus_sum;
    int32_t starts[2];  // for each part, what cancels the weights' offset
};

INLINE int32_t total(__m256i v) {
    __m128i x = _mm_add_epi32(_mm256_castsi256_si128(v), _mm256_extracti128_si256(v, 1));
    x = _mm_add_epi32(x, _mm_shuffle_epi32(x, 0x4e));
    return _mm_cvtsi128_si32(_mm_add_epi32(x, _mm_shuffle_epi32(x, 0xb1)));
}

template <class L>
struct Quantized {
    static size_t stripe_bytes(int columns) { return columns / L::group * L::bytes; }
    static size_t input_bytes(int columns) { return columns / block * sizeof(Input); }

    static void pack(const uint8_t *rows, size_t row_bytes, int count, int columns, uint8_t *stripe) {
        for (int at = 0; at < columns / L::group; at++, stripe += L::bytes) {
            for (int row = 0; row < width; row++) {
                Group g;
                L::read(reinterpret_cast<const typename L::Block *>(rows + least(row, count - 1) * row_bytes)[at], g);
                memcpy(stripe + 2 * row, &g.scale, 2);
                if (L::has_mins) memcpy(stripe + L::min_scale_at + 2 * row, &g.min_scale, 2);
                for (int part = 0; L::has_scales && part < L::parts; part++) {
                    stripe[L::scales_at + part * width + row] = g.scales[part];
                    if (L::has_mins) stripe[L::mins_at + part * width + row] = g.mins[part];
                }
                for (int b = 0; b < L::group / block; b++) {
                    uint32_t words[8] = {};
                    Quads<L::bits>::pack(g.codes + b * block, words);
                    for (int i = 0; i < L::bits; i++) memcpy(stripe + L::codes_at + 4 * ((b * L::bits + i) * width + row), &words[i], 4);
                }
            }
        }
    }

    static void prepare(const float *x, int columns, void *input) {
        for (Input *in = static_cast<Input *>(input), *end = in + columns / block; in < end; in++, x += block) {
            // As integers, the sizes of floats keep their order, and a NaN is the largest, so that it spreads.
            __m256i sizes = _mm256_setzero_si256();
            for (int i = 0; i < 4; i++) sizes = _mm256_max_epi32(sizes, _mm256_and_si256(load<__m256i>(x + 8 * i), _mm256_set1_epi32(INT32_MAX)));
            __m128i top = _mm_max_epi32(_mm256_castsi256_si128(sizes), _mm256_extracti128_si256(sizes, 1));
            top = _mm_max_epi32(top, _mm_shuffle_epi32(top, 0x4e));
            float largest = _mm_cvtss_f32(_mm_castsi128_ps(_mm_max_epi32(top, _mm_shuffle_epi32(top, 0xb1))));
            __m256 factor = _mm256_set1_ps(largest > 1e-30f ? 127 / largest : 0);

            __m256i c[4];
            for (int i = 0; i < 4; i++) c[i] = _mm256_cvtps_epi32(_mm256_mul_ps(_mm256_loadu_ps(x + 8 * i), factor));
            __m256i bytes = _mm256_packs_epi16(_mm256_packs_epi32(c[0], c[1]), _mm256_packs_epi32(c[2], c[3]));
            _mm256_storeu_si256(reinterpret_cast<__m256i *>(in->codes), _mm256_permutevar8x32_epi32(bytes, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7)));
            uint32_t low = total(_mm256_add_epi32(c[0], c[1])), high = total(_mm256_add_epi32(c[2], c[3]));
            in->scale = largest * (1.0f / 127), in->minus_sum = int32_t(-(low + high));
            in->starts[0] = -L::offset * (L::part == block ? low + high : low), in->starts[1] = -L::offset * high;
        }
    }

    template <int n>
    static void tile(const uint8_t *group, int columns, const void *const *inputs, float *const *outputs, int row, int count) {
        constexpr int quads = L::part / 4, run = least(quads, most_dots(L::value_bits));
        Floats sums[n][2] = {};
        for (int at = 0; at < columns / block; group += L::bytes) {
            for (int b = 0; b < L::group / block; b++, at++) {
                const uint8_t *words = group + L::codes_at + b * L::bits * 4 * width;
                // Few inputs wait for memory, which the processor stops fetching ahead at the end of each page.
                UNROLLED for (int line = 0; line < L::bits * 4 * width + 64; line += 64) __builtin_prefetch(words + 2048 + line);
                auto input = [&](int i) -> const Input & { return static_cast<const Input *>(inputs[i])[at]; };
                UNROLLED for (int p = 0; p < block / L::part; p++) {
                    Ints dots[n][2];
                    UNROLLED for (int i = 0; i < n; i++) dots[i][0] = dots[i][1] = splat_int(L::offset ? input(i).starts[p] : 0);
                    UNROLLED for (int first = p * quads; first < (p + 1) * quads; first += run) {
                        Ints some[n][2] = {};
                        UNROLLED for (int q = first; q < first + run; q++) {
                            Ints low = L::values(Quads<L::bits>::unpack(words, q)), high = L::values(Quads<L::bits>::unpack(words + 4 * lanes, q));
                            UNROLLED for (int i = 0; i < n; i++) {
                                Ints x = splat_int(load<int32_t>(input(i).codes + 4 * q));
                                some[i][0] = dot<L::value_bits>(some[i][0], low, x), some[i][1] = dot<L::value_bits>(some[i][1], high, x);
                            }
                        }
                        UNROLLED for (int i = 0; i < n; i++) dots[i][0] += widen(some[i][0]), dots[i][1] += widen(some[i][1]);
                    }
                    UNROLLED for (int v = 0; v < 2; v++) {
                        size_t part = (b * (block / L::part) + p) * width + v * lanes;
                        Floats scale = L::load_scales(group + 2 * v * lanes), min = {};
                        if (L::has_scales) scale *= to_floats(load_bytes(group + L::scales_at + part));
                        if (L::has_mins) min = load_halves(group + L::min_scale_at + 2 * v * lanes);
                        if (L::has_mins && L::has_scales) min *= to_floats(load_bytes(group + L::mins_at + part));
                        UNROLLED for (int i = 0; i < n; i++) {
                            Floats term = to_floats(dots[i][v]) * scale;
                            if (L::has_mins) term = fma(min, splat(input(i).minus_sum), term);
                            sums[i][v] = fma(term, splat(input(i).scale), sums[i][v]);
                        }
                    }
                }
            }
        }
        UNROLLED for (int i = 0; i < n; i++) store_outputs(outputs[i] + row, sums[i], count);
    }

    static void multiply(const uint8_t *stripe, int columns, const void *const *inputs, float *const *outputs, int n, int row, int count) {
        in_tiles<integer_tile>(n, [&](auto size, int at) { tile<size.value>(stripe, columns, inputs + at, outputs + at, row, count); });
    }

    static constexpr Product product{width, L::offset * 64 + L::part, stripe_bytes, input_bytes, pack, prepare, multiply};
};

struct F32 {
    using Element = float;
    INLINE Floats load(const Element *p) { return ::load<Floats>(p); }
};

struct BF16 {
    using Element = uint16_t;
    INLINE Floats load(const Element *p) { return Floats(load_shorts(p) << 16); }
};

template <class Format>
struct Plain {
    using Element = typename Format::Element;
    static size_t stripe_bytes(int columns) { return size_t(columns) * width * sizeof(Element); }
    static size_t input_bytes(int columns) { return columns * sizeof(float); }

    static void pack(const uint8_t *rows, size_t row_bytes, int count, int columns, uint8_t *stripe) {
        for (int k = 0; k < columns; k++)
            for (int row = 0; row < width; row++, stripe += sizeof(Element))
                memcpy(stripe, rows + least(row, count - 1) * row_bytes + k * sizeof(Element), sizeof(Element));
    }

    static void prepare(const float *x, int columns, void *input) { memcpy(input, x, input_bytes(columns)); }

    template <int n>
    static void tile(const uint8_t *stripe, int columns, const void *const *inputs, float *const *outputs, int row, int count) {
        const float *x[n];
        UNROLLED for (int i = 0; i < n; i++) x[i] = static_cast<const float *>(inputs[i]);
        Floats sums[n][2] = {};
        add_products<Format>(sums, reinterpret_cast<const Element *>(stripe), width, x, columns);
        UNROLLED for (int i = 0; i < n; i++) store_outputs(outputs[i] + row, sums[i], count);
    }

    static void multiply(const uint8_t *stripe, int columns, const void *const *inputs, float *const *outputs, int n, int row, int count) {
        in_tiles<float_tile>(n, [&](auto size, int at) { tile<size.value>(stripe, columns, inputs + at, outputs + at, row, count); });
    }

    static constexpr Product product{width, 0, stripe_bytes, input_bytes, pack, prepare, multiply};
};

}  // namespace

const Product *ISA::product(ggml_type type) {
    switch (type) {
    case GGML_TYPE_F32: return &Plain<F32>::product;
    case GGML_TYPE_F16: return &Plain<F16>::product;
    case GGML_TYPE_BF16: return &Plain<BF16>::product;
    case GGML_TYPE_Q4_0: return &Quantized<Q4_0>::product;
    case GGML_TYPE_Q5_0: return &Quantized<Q5_0>::product;
    case GGML_TYPE_Q8_0: return &Quantized<Q8_0>::product;
    case GGML_TYPE_Q4_1: return &Quantized<Q4_1>::product;
    case GGML_TYPE_Q5_1: return &Quantized<Q5_1>::product;
    case GGML_TYPE_IQ4_NL: return &Quantized<IQ4_NL>::product;
    case GGML_TYPE_IQ4_XS: return &Quantized<IQ4_XS>::product;
    case GGML_TYPE_MXFP4: return &Quantized<MXFP4>::product;
    case GGML_TYPE_Q3_K: return &Quantized<Q3_K>::product;
    case GGML_TYPE_Q4_K: return &Quantized<Q4_K>::product;
    case GGML_TYPE_Q5_K: return &Quantized<Q5_K>::product;
    case GGML_TYPE_Q6_K: return &Quantized<Q6_K>::product;
    default: return nullptr;
    }
}
