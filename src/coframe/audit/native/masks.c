/* The pseudorandom shares of the masks, and the linear hash of the circuit proofs. */
#include <string.h>

#include "kernels.h"

ALWAYS_INLINE void sum_shares_body(const uint32_t *key, const uint32_t *seeds, const uint32_t *labels,
                                   size_t mask_count, size_t word_count, lanes_t *sums, lanes_t *weighted_sums) {
    lanes_t message[SEED_WORDS + 1] = {0}, share[MAX_MASK_WORDS] __attribute__((aligned(64)));
    for (size_t first = 0; first < mask_count; first += LANE_COUNT, sums += word_count, weighted_sums += word_count) {
        uint32_t *restrict sum = (uint32_t *)sums, *restrict weighted_sum = (uint32_t *)weighted_sums;
        memset(sum, 0, word_count * sizeof(lanes_t));
        memset(weighted_sum, 0, word_count * sizeof(lanes_t));
        /* In descending order, share k enters the sum of the partial sums k times. */
        for (size_t index = SHARE_COUNT; index-- > 0;) {
            for (size_t lane = 0; lane < LANE_COUNT && first + lane < mask_count; lane++) {
                for (size_t word = 0; word < SEED_WORDS; word++)
                    message[word][lane] = seeds[((first + lane) * SHARE_COUNT + index) * SEED_WORDS + word];
                message[SEED_WORDS][lane] = labels[first + lane];
            }
            hash_lanes(key, message, SEED_WORDS + 1, share, (word_count + 15) / 16 * 16);
            for (size_t word = 0; word < word_count * LANE_COUNT; word++) {
                weighted_sum[word] += sum[word];
                sum[word] += ((const uint32_t *)share)[word];
            }
        }
    }
}

DEFINE_KERNEL(sum_shares,
              (const uint32_t *key, const uint32_t *seeds, const uint32_t *labels, size_t mask_count, size_t word_count,
               lanes_t *sums, lanes_t *weighted_sums),
              (key, seeds, labels, mask_count, word_count, sums, weighted_sums))

ALWAYS_INLINE void compute_parities_body(const uint64_t *matrix, size_t parity_count, const uint64_t *rows,
                                         size_t row_count, size_t width, uint32_t *parities) {
    memset(parities, 0, row_count * parity_count / 8);
    /* Four rows of the matrix stay in the L1 cache while all of `rows` pass. */
    for (size_t first = 0; first < parity_count; first += 4, matrix += 4 * width)
        for (size_t row = 0; row < row_count; row++) {
            const uint64_t *words = rows + row * width;
            uint64_t sums[4] = {0};
            for (size_t word = 0; word < width; word++)
                for (size_t index = 0; index < 4; index++) sums[index] ^= words[word] & matrix[index * width + word];
            for (size_t index = 0, bit = row * parity_count + first; index < 4; index++, bit++)
                parities[bit / 32] |= (uint32_t)__builtin_parityll(sums[index]) << bit % 32;
        }
}

DEFINE_KERNEL(compute_parities,
              (const uint64_t *matrix, size_t parity_count, const uint64_t *rows, size_t row_count, size_t width,
               uint32_t *parities),
              (matrix, parity_count, rows, row_count, width, parities))
