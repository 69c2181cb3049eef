/* Single passes over a delta, a partial sum or an update. docs/formats/aggregation.md specifies the arithmetic. */
#pragma once

#include <stddef.h>
#include <stdint.h>

enum { BLOCK_LENGTH = 256, CONTRIBUTION_LIMIT = (1 << 18) - 1 };

/* int32 values, or int8 codes that are multiplied by step. */
typedef struct {
    const char *data;
    int item_size;
    int32_t step;
} Delta;

typedef struct {
    int64_t max_magnitude;
    unsigned __int128 squared_norm; /* Both sums are exact if max_magnitude is below 2**28. */
    __int128 dot_product;
} Extent;

typedef struct {
    int64_t sum_factor;   /* Q24 */
    int64_t decay_factor; /* Q24 */
    int bits;
} OuterStep;

static inline size_t get_block_count(size_t count) { return (count + BLOCK_LENGTH - 1) / BLOCK_LENGTH; }
static inline size_t get_update_block_size(int bits) { return 4 + BLOCK_LENGTH / 8 * bits; }

/* The dot product is with weights, which are below 2**27 in magnitude. */
Extent measure_values(Delta delta, const int32_t *weights, size_t count);
/* The extent of the codes themselves, without a dot product. */
Extent measure_codes(const int8_t *codes, size_t count);
/* Write base + delta, clamped to limit in magnitude. */
void add_values(const int32_t *base, Delta delta, size_t count, int32_t limit, int32_t *output);
/* Add delta[indices[i]] * factors[i] to sum (first_term + i) % sum_count. Return whether every index is below count. */
int add_terms(int64_t *sums, size_t sum_count, size_t first_term, Delta delta, size_t count, const int64_t *indices,
              const int64_t *factors, size_t term_count);
/* Add sign times the contribution of delta to sums, unless sums is NULL, and return its checksum.
 * factor is 0 to 2**24, and shift is 0 to 40. */
uint32_t add_contribution(int32_t *sums, Delta delta, size_t count, uint32_t offset, int32_t factor, int shift, uint32_t key,
                          int32_t sign);
uint32_t compute_checksum(const int32_t *values, size_t count, uint32_t offset, uint32_t key);
/* Return row_factors' M column_factors modulo 2**64, where M has the blocks of sums as its rows. */
uint64_t compute_bilinear_form(const uint64_t *row_factors, const int32_t *sums, size_t block_count, const uint64_t *column_factors);
/* Return the size of the output, at most 1 + 4 * BLOCK_LENGTH bytes a block. */
size_t pack_sums(const int32_t *sums, size_t block_count, uint8_t *output);
/* Both return the size of the first block_count blocks of input, or -1 if they are malformed. */
ptrdiff_t measure_packed_sums(size_t block_count, const uint8_t *input, size_t size);
ptrdiff_t add_packed_sums(int32_t *sums, size_t block_count, const uint8_t *input, size_t size);
void encode_update(const int32_t *sums, const int32_t *base, size_t count, OuterStep step, uint8_t *output);
/* Return the squared norm of the update. weights may be base. */
unsigned __int128 apply_update(const int32_t *base, const uint8_t *update, int32_t *weights, size_t count, int bits, int32_t limit);
