/* The chunks of a version 3 update. docs/formats/aggregation.md specifies the bytes and the arithmetic. */
#pragma once

#include "huffman.h"

enum { CHUNK_LENGTH = 1 << 17, GROUP_LENGTH = 1 << 14, GROUP_COUNT = CHUNK_LENGTH / GROUP_LENGTH };

typedef struct {
    const uint8_t *data;
    size_t size;
} Chunks;

typedef struct {
    int64_t sum, decay, momentum; /* Q24 */
    int step_shift;               /* A step is the RMS of its group, divided by 2 to this power. */
} UpdateFactors;

static inline size_t get_chunks_capacity(size_t count) {
    return (count + CHUNK_LENGTH - 1) / CHUNK_LENGTH * (4 + 4 * GROUP_COUNT + get_section_capacity(CHUNK_LENGTH));
}

/* Write the chunks for count weights. previous has no bytes, or starts with the same chunks of the previous update.
 * Return the size of the output, or -1 if previous is malformed. */
ptrdiff_t encode_chunks(const int32_t *sums, const int32_t *base, size_t count, UpdateFactors factors, Chunks previous, uint8_t *output);
/* As add_contribution of passes.h, for the values of update. Return -1 unless it is exactly the chunks for count weights. */
int64_t add_chunks(int32_t *sums, Chunks update, size_t count, uint32_t offset, int32_t factor, int shift, uint32_t key, int32_t sign);
/* Return the squared norm of the update, or -1 unless update is exactly the chunks for count weights. weights may be base. */
__int128 apply_chunks(const int32_t *base, Chunks update, int32_t *weights, size_t count, int32_t limit);
