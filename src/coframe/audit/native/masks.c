/* The pseudorandom shares of the masks. */
#include <string.h>

#include "kernels.h"

/* Set the lanes of at most LANE_COUNT masks. */
static void sum_aes_lanes(const share_key_t *key, const uint32_t *seeds, const uint32_t *labels, size_t lane_count,
                          size_t word_count, lanes_t *sums, lanes_t *weighted_sums) {
    uint32_t rows[2][LANE_COUNT * MAX_MASK_WORDS + 8]; /* The next row overwrites the surplus words of each. */
    for (size_t lane = 0; lane < lane_count; lane++)
        sum_aes_shares(key, seeds + lane * SHARE_COUNT * SEED_WORDS, labels[lane], word_count, rows[0] + lane * word_count,
                       rows[1] + lane * word_count);
    load_lanes(rows[0], lane_count, word_count, sums);
    load_lanes(rows[1], lane_count, word_count, weighted_sums);
}

ALWAYS_INLINE void sum_shares_body(const share_key_t *key, const uint32_t *seeds, const uint32_t *labels,
                                   size_t mask_count, size_t word_count, lanes_t *sums, lanes_t *weighted_sums) {
    lanes_t parties[SHARE_COUNT * SEED_WORDS] ALIGNED = {0}, message[SEED_WORDS + 1] = {0}, share[MAX_MASK_WORDS] ALIGNED;
    for (size_t first = 0; first < mask_count; first += LANE_COUNT, sums += word_count, weighted_sums += word_count) {
        uint32_t *restrict sum = (uint32_t *)sums, *restrict weighted_sum = (uint32_t *)weighted_sums;
        memset(sum, 0, word_count * sizeof(lanes_t));
        memset(weighted_sum, 0, word_count * sizeof(lanes_t));
        size_t lane_count = mask_count - first < LANE_COUNT ? mask_count - first : LANE_COUNT;
        if (key->version >= 3) {
            sum_aes_lanes(key, seeds + first * SHARE_COUNT * SEED_WORDS, labels + first, lane_count, word_count, sums, weighted_sums);
            continue;
        }
        load_lanes(seeds + first * SHARE_COUNT * SEED_WORDS, lane_count, SHARE_COUNT * SEED_WORDS, parties);
        memcpy(message + SEED_WORDS, labels + first, lane_count * sizeof(uint32_t));
        /* In descending order, share k enters the sum of the partial sums k times. */
        for (size_t index = SHARE_COUNT; index-- > 0;) {
            memcpy(message, parties + index * SEED_WORDS, SEED_WORDS * sizeof(lanes_t));
            hash_lanes(key->context, message, SEED_WORDS + 1, share, (word_count + 15) / 16 * 16);
            for (size_t word = 0; word < word_count * LANE_COUNT; word++) {
                weighted_sum[word] += sum[word];
                sum[word] += ((const uint32_t *)share)[word];
            }
        }
    }
}

DEFINE_KERNEL(sum_shares,
              (const share_key_t *key, const uint32_t *seeds, const uint32_t *labels, size_t mask_count, size_t word_count,
               lanes_t *sums, lanes_t *weighted_sums),
              (key, seeds, labels, mask_count, word_count, sums, weighted_sums))
