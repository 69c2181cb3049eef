#include "passes.h"

#include <string.h>

#include "alignment/native/dispatch.h"

enum { PREFETCH_LENGTH = 4 * BLOCK_LENGTH, FRACTION_BITS = 23, TERM_PREFETCH_DISTANCE = 48 };

static inline size_t get_block_length(size_t start, size_t count) {
    return count - start < BLOCK_LENGTH ? count - start : BLOCK_LENGTH;
}

static inline uint32_t get_magnitude(int32_t value) { return value < 0 ? -(uint32_t)value : (uint32_t)value; }

static inline int32_t clamp_int32(int32_t value, int32_t minimum, int32_t maximum) {
    value = value < minimum ? minimum : value;
    return value > maximum ? maximum : value;
}

/* The low 32 bits of shift_right, for a shift below 63 and a magnitude below 2**62. AVX2 shifts only unsigned int64. */
static inline int32_t shift_to_int32(int64_t value, int shift) {
    uint64_t bias = (uint64_t)1 << 63;
    return (uint32_t)((value + (bias + ((uint64_t)1 << shift >> 1))) >> shift) - (uint32_t)(bias >> shift);
}

static inline uint32_t find_max_magnitude(const int32_t *values, size_t count) {
    uint32_t maximum = 0;
    for (size_t index = 0; index < count; index++) {
        uint32_t magnitude = get_magnitude(values[index]);
        maximum = magnitude > maximum ? magnitude : maximum;
    }
    return maximum;
}

/* 256 squares of values below 2**28 sum to less than 2**64, and their products with weights to less than 2**63. */
static inline int64_t multiply_blocks(const int32_t *left, const int32_t *right, size_t count) {
    int64_t sum = 0;
    for (size_t index = 0; index < count; index++) sum += (int64_t)left[index] * right[index];
    return sum;
}

/* The hardware prefetcher stops at each page, and cannot follow a loop that alternates with others on one block. */
static inline __attribute__((always_inline)) void prefetch_later_block(const int32_t *block) {
    for (int index = 0; index < BLOCK_LENGTH; index += 16) __builtin_prefetch(block + PREFETCH_LENGTH + index, 0, 2);
}

/* Returns the values of one block, which are in buffer if they had to be decoded. */
static inline __attribute__((always_inline)) const int32_t *read_block(Delta delta, size_t start, size_t length, int32_t *restrict buffer) {
    const int8_t *block = (const int8_t *)delta.data + start * delta.item_size;
    for (int index = 0; index < BLOCK_LENGTH * delta.item_size; index += 64)
        __builtin_prefetch(block + PREFETCH_LENGTH * delta.item_size + index, 0, 2);
    if (delta.item_size == 4) return (const int32_t *)block;
    for (size_t index = 0; index < length; index++) buffer[index] = block[index] * delta.step;
    return buffer;
}

/* The multiplier is odd, so a change of any single value changes the checksum. */
static inline uint32_t get_checksum_multiplier(uint32_t index, uint32_t key) {
    uint32_t mixed = (index ^ key) * 0x9E3779B1u;
    return (mixed ^ (mixed >> 15)) * 0x85EBCA6Bu | 1;
}

CPU_CLONES Extent measure_values(Delta delta, const int32_t *weights, size_t count) {
    Extent extent = {0, 0, 0};
    for (size_t start = 0; start < count; start += BLOCK_LENGTH) {
        size_t length = get_block_length(start, count);
        uint32_t maximum = 0;
        int64_t squared_norm = 0, dot_product = 0;
        int32_t buffer[BLOCK_LENGTH];
        const int32_t *values = read_block(delta, start, length, buffer);
        prefetch_later_block(weights + start);
        for (size_t index = 0; index < length; index++) {
            uint32_t magnitude = get_magnitude(values[index]);
            maximum = magnitude > maximum ? magnitude : maximum;
            squared_norm += (int64_t)values[index] * values[index];
            dot_product += (int64_t)values[index] * weights[start + index];
        }
        if (maximum > extent.max_magnitude) extent.max_magnitude = maximum;
        extent.squared_norm += (uint64_t)squared_norm;
        extent.dot_product += dot_product;
    }
    return extent;
}

CPU_CLONES Extent measure_codes(const int8_t *codes, size_t count) {
    enum { RUN_LENGTH = 1 << 16 }; /* This many squares fit an int32. */
    Extent extent = {0, 0, 0};
    for (size_t start = 0; start < count; start += RUN_LENGTH) {
        int8_t minimum = 0, maximum = 0;
        int32_t squared_norm = 0;
        for (size_t index = start, end = count - start < RUN_LENGTH ? count : start + RUN_LENGTH; index < end; index++) {
            minimum = codes[index] < minimum ? codes[index] : minimum;
            maximum = codes[index] > maximum ? codes[index] : maximum;
            squared_norm += (int16_t)codes[index] * (int16_t)codes[index];
        }
        if (-minimum > extent.max_magnitude) extent.max_magnitude = -minimum;
        if (maximum > extent.max_magnitude) extent.max_magnitude = maximum;
        extent.squared_norm += squared_norm;
    }
    return extent;
}

static inline int32_t read_value(Delta delta, size_t index) {
    return (delta.item_size == 1 ? ((const int8_t *)delta.data)[index] : ((const int32_t *)delta.data)[index]) * delta.step;
}

CPU_CLONES void add_values(const int32_t *restrict base, Delta delta, size_t count, int32_t limit, int32_t *restrict output) {
    for (size_t index = 0; index < count; index++) output[index] = clamp_int32(base[index] + read_value(delta, index), -limit, limit);
}

int add_terms(int64_t *sums, size_t sum_count, size_t first_term, Delta delta, size_t count, const int64_t *indices,
              const int64_t *factors, size_t term_count) {
    for (size_t term = 0, target = first_term % sum_count; term < term_count; term++) {
        if ((uint64_t)indices[term] >= count) return 0;
        if (term + TERM_PREFETCH_DISTANCE < term_count) /* Each term of a large delta misses the cache. */
            __builtin_prefetch((const void *)((uintptr_t)delta.data + indices[term + TERM_PREFETCH_DISTANCE] * delta.item_size), 0, 2);
        sums[target] += read_value(delta, indices[term]) * factors[term];
        if (++target == sum_count) target = 0;
    }
    return 1;
}

CPU_CLONES uint32_t compute_checksum(const int32_t *values, size_t count, uint32_t offset, uint32_t key) {
    uint32_t checksum = 0;
    for (size_t index = 0; index < count; index++) checksum += (uint32_t)values[index] * get_checksum_multiplier(offset++, key);
    return checksum;
}

CPU_CLONES uint64_t compute_bilinear_form(const uint64_t *row_factors, const int32_t *sums, size_t block_count, const uint64_t *column_factors) {
    uint64_t columns[BLOCK_LENGTH] = {0}, result = 0;
    for (size_t block = 0; block < block_count; block++, sums += BLOCK_LENGTH) {
        prefetch_later_block(sums);
        for (int index = 0; index < BLOCK_LENGTH; index++) columns[index] += row_factors[block] * (int64_t)sums[index];
    }
    for (int index = 0; index < BLOCK_LENGTH; index++) result += columns[index] * column_factors[index];
    return result;
}

/* The contribution of one int8 code, as a fixed-point product that needs no 64-bit lane. */
typedef struct {
    int32_t whole, fraction;
} CodeFactor;

static inline int32_t scale_code(int32_t code, CodeFactor factor) {
    int32_t value = code * factor.whole + ((code * factor.fraction + (1 << (FRACTION_BITS - 1))) >> FRACTION_BITS);
    return clamp_int32(value, -CONTRIBUTION_LIMIT, CONTRIBUTION_LIMIT);
}

/* Return whether the factor gives the exact contribution of every code. About one in a thousand does not. */
static int find_code_factor(int32_t step, int32_t factor, int shift, CodeFactor *result) {
    __int128 product = (int64_t)step * factor, fixed_point = (product << FRACTION_BITS) >> shift;
    if (step < 0 || fixed_point >> FRACTION_BITS > CONTRIBUTION_LIMIT) return 0;
    *result = (CodeFactor){fixed_point >> FRACTION_BITS, fixed_point & ((1 << FRACTION_BITS) - 1)};
    for (int code = INT8_MIN; code <= INT8_MAX; code++)
        if (scale_code(code, *result) != clamp_magnitude(shift_right(code * (int64_t)product, shift), CONTRIBUTION_LIMIT)) return 0;
    return 1;
}

static inline __attribute__((always_inline)) uint32_t add_codes(int32_t *restrict sums, const int8_t *restrict codes, size_t count,
                                                                uint32_t offset, CodeFactor factor, uint32_t key, int32_t sign) {
    uint32_t checksum = 0;
    int32_t negation = sign < 0 ? -1 : 0;
    for (size_t start = 0; start < count; start += BLOCK_LENGTH) {
        for (int index = 0; index < BLOCK_LENGTH; index += 64) __builtin_prefetch(codes + start + 2 * PREFETCH_LENGTH + index, 0, 2);
        if (sums) prefetch_later_block(sums + start);
        for (size_t index = start, end = start + get_block_length(start, count); index < end; index++) {
            int32_t contribution = scale_code(codes[index], factor);
            checksum += (uint32_t)contribution * get_checksum_multiplier(offset++, key);
            if (sums) sums[index] += (contribution ^ negation) - negation;
        }
    }
    return checksum;
}

CPU_CLONES uint32_t add_contribution(int32_t *restrict sums, Delta delta, size_t count, uint32_t offset,
                                     int32_t factor, int shift, uint32_t key, int32_t sign) {
    CodeFactor code_factor;
    const int8_t *codes = (const int8_t *)delta.data;
    if (delta.item_size == 1 && find_code_factor(delta.step, factor, shift, &code_factor)) /* Each call is specialized. */
        return sums ? add_codes(sums, codes, count, offset, code_factor, key, sign) : add_codes(NULL, codes, count, offset, code_factor, key, sign);
    /* Any larger magnitude gives the same clamped contribution, so every quotient fits 32 bits. */
    int64_t saturating_value = factor ? ((int64_t)(CONTRIBUTION_LIMIT + 1) << shift) / factor + 1 : 0;
    int32_t maximum = saturating_value > INT32_MAX ? INT32_MAX : saturating_value;
    uint32_t checksum = 0;
    for (size_t start = 0; start < count; start += BLOCK_LENGTH) {
        size_t length = get_block_length(start, count);
        int32_t buffer[BLOCK_LENGTH], contribution[BLOCK_LENGTH];
        const int32_t *values = read_block(delta, start, length, buffer);
        if (sums) prefetch_later_block(sums + start);
        for (size_t index = 0; index < length; index++) {
            int32_t value = clamp_int32(values[index], -maximum - 1, maximum);
            contribution[index] = clamp_int32(shift_to_int32((int64_t)value * factor, shift), -CONTRIBUTION_LIMIT, CONTRIBUTION_LIMIT);
        }
        for (size_t index = 0; index < length; index++) checksum += (uint32_t)contribution[index] * get_checksum_multiplier(offset++, key);
        if (sums)
            for (size_t index = 0; index < length; index++) sums[start + index] += sign * contribution[index];
    }
    return checksum;
}

/* A packed block is its width in bytes, then that many byte planes, least significant first. */
CPU_CLONES size_t pack_sums(const int32_t *restrict sums, size_t block_count, uint8_t *restrict output) {
    size_t size = 0;
    for (size_t block = 0; block < block_count; block++, sums += BLOCK_LENGTH) {
        uint32_t maximum = find_max_magnitude(sums, BLOCK_LENGTH);
        int width = (maximum > 0) + (maximum >= 1u << 7) + (maximum >= 1u << 15) + (maximum >= 1u << 23);
        output[size++] = width;
        for (int plane = 0; plane < width; plane++, size += BLOCK_LENGTH)
            for (int index = 0; index < BLOCK_LENGTH; index++) output[size + index] = (uint32_t)sums[index] >> 8 * plane;
    }
    return size;
}

ptrdiff_t measure_packed_sums(size_t block_count, const uint8_t *input, size_t size) {
    size_t offset = 0;
    for (size_t block = 0; block < block_count; block++) {
        if (offset == size) return -1;
        size_t width = input[offset++];
        if (width > 4 || size - offset < width * BLOCK_LENGTH) return -1;
        offset += width * BLOCK_LENGTH;
    }
    return offset;
}

CPU_CLONES ptrdiff_t add_packed_sums(int32_t *restrict sums, size_t block_count, const uint8_t *restrict input, size_t size) {
    size_t offset = 0;
    for (size_t block = 0; block < block_count; block++, sums += BLOCK_LENGTH) {
        ptrdiff_t block_size = measure_packed_sums(1, input + offset, size - offset);
        if (block_size < 0) return -1;
        size_t width = block_size / BLOCK_LENGTH;
        offset++;
        for (size_t plane = 0; plane < width; plane++, offset += BLOCK_LENGTH) {
            int32_t sign_bit = plane + 1 == width ? 0x80 : 0;
            for (int index = 0; index < BLOCK_LENGTH; index++)
                sums[index] += (uint32_t)((input[offset + index] ^ sign_bit) - sign_bit) << 8 * plane;
        }
    }
    return offset;
}

/* A block stores its 256 codes in 8 lanes of 32 bits each. Code i is in lane i % 8, at bit (i / 8) * bits of the lane's stream. */
enum { LANE_COUNT = 8, CODES_PER_LANE = BLOCK_LENGTH / LANE_COUNT };

typedef uint32_t Lanes __attribute__((vector_size(4 * LANE_COUNT), aligned(1), may_alias));

static inline void pack_codes(const uint32_t *codes, int bits, uint8_t *output) {
    Lanes word = {0};
    for (int row = 0, bit = 0; row < CODES_PER_LANE; row++) {
        Lanes code = ((const Lanes *)codes)[row];
        word |= code << bit;
        if ((bit += bits) >= 32) {
            *(Lanes *)output = word;
            output += sizeof word;
            bit -= 32;
            word = code >> (bits - bit);
        }
    }
}

static inline __attribute__((always_inline)) void unpack_codes(const uint8_t *input, int bits, uint32_t *codes) {
    const Lanes *words = (const Lanes *)input;
#pragma GCC unroll 32
    for (int row = 0; row < CODES_PER_LANE; row++) {
        int word = row * bits / 32, bit = row * bits % 32;
        Lanes code = words[word] >> bit;
        if (bit + bits > 32) code |= words[word + 1] << (32 - bit);
        ((Lanes *)codes)[row] = code & ((1u << bits) - 1);
    }
}

CPU_CLONES void encode_update(const int32_t *restrict sums, const int32_t *restrict base, size_t count, OuterStep step,
                              uint8_t *restrict output) {
    int32_t code_limit = (1 << (step.bits - 1)) - 1;
    for (size_t start = 0; start < count; start += BLOCK_LENGTH, output += get_update_block_size(step.bits)) {
        size_t length = get_block_length(start, count);
        int32_t values[BLOCK_LENGTH] = {0};
        uint32_t codes[BLOCK_LENGTH];
        for (size_t index = 0; index < length; index++) {
            int64_t value = sums[start + index] * step.sum_factor - base[start + index] * step.decay_factor;
            values[index] = clamp_magnitude(shift_right(value, 24), 1 << 27);
        }
        int32_t scale = (find_max_magnitude(values, BLOCK_LENGTH) + code_limit - 1) / code_limit;
        int64_t reciprocal = ((int64_t)1 << 44) / (scale ? scale : 1); /* Each product is at most code_limit * 2**44. */
        for (int index = 0; index < BLOCK_LENGTH; index++) codes[index] = shift_to_int32(values[index] * reciprocal, 44) + code_limit;
        memcpy(output, &scale, 4);
        pack_codes(codes, step.bits, output + 4);
    }
}

static inline __attribute__((always_inline)) unsigned __int128 apply_blocks(const int32_t *base, const uint8_t *update, int32_t *weights,
                                                                            size_t count, int bits, int32_t limit) {
    int32_t code_limit = (1 << (bits - 1)) - 1;
    unsigned __int128 squared_norm = 0;
    for (size_t start = 0; start < count; start += BLOCK_LENGTH, update += get_update_block_size(bits)) {
        size_t length = get_block_length(start, count);
        int32_t scale, values[BLOCK_LENGTH], code_norm = 0;
        uint32_t codes[BLOCK_LENGTH];
        prefetch_later_block(base + start);
        memcpy(&scale, update, 4);
        unpack_codes(update + 4, bits, codes);
        for (size_t index = 0; index < length; index++) {
            int32_t code = codes[index] - code_limit;
            values[index] = code * scale;
            code_norm += code * code;
        }
        /* With few bits, code_norm fits 32 bits; and with a small scale, no value wraps. */
        if (bits <= 8 && get_magnitude(scale) < 1u << (28 - bits)) squared_norm += (uint64_t)((int64_t)scale * scale * code_norm);
        else squared_norm += (uint64_t)multiply_blocks(values, values, length);
#pragma GCC ivdep /* weights is either base or disjoint from it. */
        for (size_t index = 0; index < length; index++)
            weights[start + index] = clamp_int32(base[start + index] + values[index], -limit, limit);
    }
    return squared_norm;
}

CPU_CLONES unsigned __int128 apply_update(const int32_t *base, const uint8_t *update, int32_t *weights, size_t count, int bits,
                                          int32_t limit) {
    /* The default width gets a copy with constant shifts. */
    return bits == 4 ? apply_blocks(base, update, weights, count, 4, limit) : apply_blocks(base, update, weights, count, bits, limit);
}
