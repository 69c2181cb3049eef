#include "coded_update.h"

#include <string.h>

#include "alignment/native/dispatch.h"
#include "passes.h"

enum { MAX_CODE = 127, MAX_STEP = 1 << 23 };

/* Value i is codes[i] * steps[i / GROUP_LENGTH]. */
typedef struct {
    int8_t codes[CHUNK_LENGTH] __attribute__((aligned(64)));
    int32_t steps[GROUP_COUNT];
} Chunk;

static inline size_t get_length(size_t start, size_t count, size_t limit) { return count - start < limit ? count - start : limit; }
static inline size_t get_prefix_size(size_t length) { return 4 + 4 * ((length + GROUP_LENGTH - 1) / GROUP_LENGTH); }
static inline size_t get_padded_length(size_t length) { return (length + STREAM_COUNT - 1) / STREAM_COUNT * STREAM_COUNT; }

static uint32_t compute_square_root(uint64_t value) {
    uint64_t root = 0;
    for (uint64_t bit = 1u << 31; bit; bit >>= 1)
        if ((root | bit) * (root | bit) <= value) root |= bit;
    return root;
}

/* Remove the first chunk from input. Return whether it is valid for length weights. */
static int read_chunk(Chunks *input, size_t length, Chunk *chunk) {
    size_t prefix_size = get_prefix_size(length);
    uint32_t size;
    if (input->size < prefix_size) return 0;
    memcpy(&size, input->data, 4);
    memcpy(chunk->steps, input->data + 4, prefix_size - 4);
    for (size_t group = 0; group < prefix_size / 4 - 1; group++)
        if ((uint32_t)chunk->steps[group] > MAX_STEP) return 0;
    if (size < prefix_size || size > input->size) return 0;
    const uint8_t *section = input->data + prefix_size;
    *input = (Chunks){input->data + size, input->size - size};
    return decode_section(section, size - prefix_size, get_padded_length(length), (uint8_t *)chunk->codes);
}

static size_t write_chunk(Chunk *chunk, size_t length, uint8_t *output) {
    size_t prefix_size = get_prefix_size(length);
    memset(chunk->codes + length, 0, get_padded_length(length) - length);
    uint32_t size = prefix_size + encode_section((uint8_t *)chunk->codes, get_padded_length(length), output + prefix_size);
    memcpy(output, &size, 4);
    memcpy(output + 4, chunk->steps, prefix_size - 4);
    return size;
}

/* Replace the previous update's codes, whose step is given, by the new ones. Return their step. */
CPU_CLONES static int32_t quantize_group(const int32_t *restrict sums, const int32_t *restrict base, size_t length, UpdateFactors factors,
                                         int8_t *restrict codes, int32_t step) {
    int32_t values[GROUP_LENGTH];
    int64_t previous_factor = step * factors.momentum, squared_norm = 0; /* At most 2**14 * 2**46. */
    for (size_t index = 0; index < length; index++) {
        int64_t value = sums[index] * factors.sum - base[index] * factors.decay + codes[index] * previous_factor;
        values[index] = clamp_magnitude(shift_right(value, 24), MAX_STEP);
    }
    for (size_t index = 0; index < length; index++) squared_norm += (int64_t)values[index] * values[index];
    step = compute_square_root(squared_norm / length) >> factors.step_shift;
    step += step == 0;
    int64_t reciprocal = ((int64_t)1 << 36) / step;
    for (size_t index = 0; index < length; index++) {
        int32_t code = (uint64_t)(values[index] * reciprocal + ((int64_t)1 << 35)) >> 32; /* Its magnitude is below 2**16. */
        code >>= 4;
        code = code < -MAX_CODE ? -MAX_CODE : code;
        codes[index] = code > MAX_CODE ? MAX_CODE : code;
    }
    return step;
}

/* Return the sum of the squared codes, at most 2**14 * 2**14. */
CPU_CLONES static int32_t apply_group(const int32_t *base, const int8_t *codes, int32_t step, int32_t *weights, size_t length, int32_t limit) {
    int32_t code_norm = 0;
    for (size_t index = 0; index < length; index++) code_norm += (int16_t)codes[index] * (int16_t)codes[index];
#pragma GCC ivdep /* weights is either base or disjoint from it. */
    for (size_t index = 0; index < length; index++) {
        int32_t weight = base[index] + codes[index] * step; /* At most 2**27 + 2**30. */
        weight = weight < -limit ? -limit : weight;
        weights[index] = weight > limit ? limit : weight;
    }
    return code_norm;
}

ptrdiff_t encode_chunks(const int32_t *sums, const int32_t *base, size_t count, UpdateFactors factors, Chunks previous, uint8_t *output) {
    Chunk chunk = {{0}, {0}};
    size_t size = 0;
    int has_previous = previous.size > 0;
    if (!has_previous) factors.momentum = 0;
    for (size_t start = 0; start < count; start += CHUNK_LENGTH) {
        size_t length = get_length(start, count, CHUNK_LENGTH);
        if (has_previous && !read_chunk(&previous, length, &chunk)) return -1;
        for (size_t group = 0, offset = 0; offset < length; group++, offset += GROUP_LENGTH)
            chunk.steps[group] = quantize_group(sums + start + offset, base + start + offset, get_length(offset, length, GROUP_LENGTH),
                                                factors, chunk.codes + offset, chunk.steps[group]);
        size += write_chunk(&chunk, length, output + size);
    }
    return size;
}

int64_t add_chunks(int32_t *sums, Chunks update, size_t count, uint32_t offset, int32_t factor, int shift, uint32_t key, int32_t sign) {
    Chunk chunk;
    uint32_t checksum = 0;
    for (size_t start = 0; start < count; start += GROUP_LENGTH) {
        if (start % CHUNK_LENGTH == 0 && !read_chunk(&update, get_length(start, count, CHUNK_LENGTH), &chunk)) return -1;
        Delta group = {(const char *)chunk.codes + start % CHUNK_LENGTH, 1, chunk.steps[start % CHUNK_LENGTH / GROUP_LENGTH]};
        checksum += add_contribution(sums ? sums + start : NULL, group, get_length(start, count, GROUP_LENGTH), offset + start, factor, shift, key, sign);
    }
    return update.size ? -1 : (int64_t)checksum;
}

__int128 apply_chunks(const int32_t *base, Chunks update, int32_t *weights, size_t count, int32_t limit) {
    Chunk chunk;
    __int128 squared_norm = 0;
    for (size_t start = 0; start < count; start += CHUNK_LENGTH) {
        size_t length = get_length(start, count, CHUNK_LENGTH);
        if (!read_chunk(&update, length, &chunk)) return -1;
        for (size_t group = 0, offset = 0; offset < length; group++, offset += GROUP_LENGTH) {
            int64_t step = chunk.steps[group];
            squared_norm += (__int128)(step * step) * apply_group(base + start + offset, chunk.codes + offset, step, weights + start + offset,
                                                                  get_length(offset, length, GROUP_LENGTH), limit);
        }
    }
    return update.size ? -1 : squared_norm;
}
