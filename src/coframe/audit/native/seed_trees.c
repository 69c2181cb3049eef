/* SeedTrees of seed_trees.py, with one tree in each SIMD lane. */
#include <string.h>

#include "kernels.h"

enum { CHILDREN_LABEL = 1 << 30, DIGEST_LABEL = CHILDREN_LABEL + 1 };

ALWAYS_INLINE void expand_seed(const uint32_t *context, const lanes_t *seed, uint32_t label, lanes_t *output, size_t word_count) {
    lanes_t message[SEED_WORDS + 1] ALIGNED;
    memcpy(message, seed, SEED_WORDS * sizeof(lanes_t));
    fill_lanes(message + SEED_WORDS, label);
    hash_lanes(context, message, SEED_WORDS + 1, output, word_count);
}

ALWAYS_INLINE void set_lane(lanes_t *lanes, size_t lane, const uint32_t *words, size_t word_count) {
    for (size_t word = 0; word < word_count; word++) lanes[word][lane] = words[word];
}

ALWAYS_INLINE void expand_trees_body(const uint32_t *context, const uint32_t *inputs, const int64_t *hidden_shares, size_t count,
                                     uint32_t *seeds, uint32_t *digests) {
    for (size_t first = 0; first < count; first += LANE_COUNT) {
        size_t lane_count = count - first < LANE_COUNT ? count - first : LANE_COUNT, opening_count = hidden_shares ? lane_count : 0;
        lanes_t nodes[SHARE_COUNT * SEED_WORDS] ALIGNED = {0}, seed_digests[SHARE_COUNT * DIGEST_WORDS] ALIGNED;
        if (!hidden_shares) load_lanes(inputs + first * SEED_WORDS, lane_count, SEED_WORDS, nodes);
        for (size_t depth = 0; depth < SHARE_BITS; depth++) {
            for (size_t node = 1 << depth; node-- > 0;)
                expand_seed(context, nodes + node * SEED_WORDS, CHILDREN_LABEL, nodes + 2 * node * SEED_WORDS, 2 * SEED_WORDS);
            for (size_t lane = 0; lane < opening_count; lane++)
                set_lane(nodes + (hidden_shares[first + lane] >> (SHARE_BITS - 1 - depth) ^ 1) * SEED_WORDS, lane,
                         inputs + (first + lane) * OPENING_WORDS + depth * SEED_WORDS, SEED_WORDS);
        }
        for (size_t share = 0; share < SHARE_COUNT; share++)
            expand_seed(context, nodes + share * SEED_WORDS, DIGEST_LABEL, seed_digests + share * DIGEST_WORDS, DIGEST_WORDS);
        for (size_t lane = 0; lane < opening_count; lane++)
            set_lane(seed_digests + hidden_shares[first + lane] * DIGEST_WORDS, lane,
                     inputs + (first + lane) * OPENING_WORDS + SHARE_BITS * SEED_WORDS, DIGEST_WORDS);
        store_lanes(nodes, lane_count, SHARE_COUNT * SEED_WORDS, seeds + first * SHARE_COUNT * SEED_WORDS);
        hash_lanes(context, seed_digests, SHARE_COUNT * DIGEST_WORDS, nodes, DIGEST_WORDS);
        store_lanes(nodes, lane_count, DIGEST_WORDS, digests + first * DIGEST_WORDS);
    }
}

DEFINE_KERNEL(expand_trees,
              (const uint32_t *context, const uint32_t *inputs, const int64_t *hidden_shares, size_t count, uint32_t *seeds,
               uint32_t *digests),
              (context, inputs, hidden_shares, count, seeds, digests))
