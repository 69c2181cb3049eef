/* The joint Merkle proof of merkle.py. */
#include <string.h>

#include "kernels.h"

static inline int64_t get_parent_key(int64_t key) { return (key & ~0xFFFFFFFFll) | (key & 0xFFFFFFFF) >> 1; }

static inline bool has_sibling(const int64_t *keys, size_t index, size_t count) {
    return index + 1 < count && keys[index] >> 1 == keys[index + 1] >> 1;
}

void count_proof_nodes(int64_t *keys, size_t key_count, size_t level_count, int64_t *node_counts) {
    for (size_t level = 0, parent_count; level < level_count; level++, key_count = parent_count) {
        parent_count = 0;
        for (size_t index = 0; index < key_count; index++) {
            index += has_sibling(keys, index, key_count);
            keys[parent_count++] = get_parent_key(keys[index]);
        }
        node_counts[level] = 2 * parent_count - key_count;
    }
}

size_t hash_paths(const uint32_t *context, int64_t *keys, uint32_t *digests, size_t key_count, size_t level_count,
                  const uint32_t *nodes, uint32_t *children) {
    lanes_t scratch[3 * DIGEST_WORDS];
    for (size_t level = 0, parent_count; level < level_count; level++, key_count = parent_count) {
        parent_count = 0;
        for (size_t index = 0; index < key_count; index++) {
            bool is_paired = has_sibling(keys, index, key_count);
            uint32_t *pair = children + 2 * parent_count * DIGEST_WORDS, side = keys[index] & 1;
            const uint32_t *digest = digests + index * DIGEST_WORDS;
            memcpy(pair + side * DIGEST_WORDS, digest, 4 * DIGEST_WORDS);
            memcpy(pair + !side * DIGEST_WORDS, is_paired ? digest + DIGEST_WORDS : nodes, 4 * DIGEST_WORDS);
            nodes += !is_paired * DIGEST_WORDS, index += is_paired;
            keys[parent_count++] = get_parent_key(keys[index]);
        }
        hash_rows(context, children, parent_count, 2 * DIGEST_WORDS, digests, DIGEST_WORDS, scratch);
    }
    return key_count;
}
