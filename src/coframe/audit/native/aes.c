/* The expansion of seeds in format version 3: block i is AES(x) ^ x, for x = seed ^ (i, 0, label, 0) and a public key.
 * seed_trees.py defines it. */
#include <string.h>
#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "kernels.h"

#include "aes_bitsliced.h"

static inline uint32_t rotate_left(uint32_t word, int count) { return word << count | word >> (-count & 31); }
static inline uint8_t double_byte(uint8_t byte) { return byte << 1 ^ (byte >> 7) * 0x1B; }

share_key_t create_share_key(const uint32_t *context, int version) {
    share_key_t key = {context, version};
    memcpy(key.round_keys, context, 16);
    for (uint32_t index = 4, constant = 1; index < 4 * (AES_ROUND_COUNT + 1); index++) {
        uint32_t word = key.round_keys[index - 1];
        if (index % 4 == 0) word = rotate_left(substitute_word(word), 24) ^ constant, constant = double_byte(constant);
        key.round_keys[index] = key.round_keys[index - 4] ^ word;
    }
    return key;
}

#define VARIANT(name) name##_portable
#define VARIANT_TARGET
#define vector_t block_t
#define BROADCAST_BLOCK load_block
#include "aes_shares.h"

#if defined(__x86_64__)
#define VARIANT(name) name##_aesni
#define VARIANT_TARGET __attribute__((target("avx2,aes")))
#define vector_t block_t
#define BROADCAST_BLOCK load_block
#define RUN_ROUND(state, key, is_last) \
    (block_t)(is_last ? _mm_aesenclast_si128((__m128i)state, (__m128i)key) : _mm_aesenc_si128((__m128i)state, (__m128i)key))
#include "aes_shares.h"

typedef uint32_t block_pair_t __attribute__((vector_size(32), aligned(4), may_alias));

#define VARIANT(name) name##_vaes
#define VARIANT_TARGET __attribute__((target("avx2,aes,vaes")))
#define vector_t block_pair_t
#define BROADCAST_BLOCK(words) (block_pair_t) _mm256_broadcastsi128_si256((__m128i)load_block(words))
#define RUN_ROUND(state, key, is_last)                                              \
    (block_pair_t)(is_last ? _mm256_aesenclast_epi128((__m256i)state, (__m256i)key) \
                           : _mm256_aesenc_epi128((__m256i)state, (__m256i)key))
#include "aes_shares.h"

typedef uint32_t block_quad_t __attribute__((vector_size(64), aligned(4), may_alias));

#define VARIANT(name) name##_vaes512
#define VARIANT_TARGET __attribute__((target("avx512f,aes,vaes")))
#define vector_t block_quad_t
#define BROADCAST_BLOCK(words) (block_quad_t) _mm512_broadcast_i32x4((__m128i)load_block(words))
#define RUN_ROUND(state, key, is_last)                                              \
    (block_quad_t)(is_last ? _mm512_aesenclast_epi128((__m512i)state, (__m512i)key) \
                           : _mm512_aesenc_epi128((__m512i)state, (__m512i)key))
#include "aes_shares.h"

#define SELECT_WIDE_VARIANT(name) name##_vaes512
#define SELECT_VARIANT(name) \
    (audit_aes_level >= AES_VAES ? name##_vaes : audit_aes_level == AES_NI ? name##_aesni : name##_portable)
#else
#define SELECT_VARIANT(name) name##_portable
#define SELECT_WIDE_VARIANT SELECT_VARIANT
#endif

/* The words for the 512-bit variant. The outputs have room only for a multiple of 8, so a narrower one does the rest. */
static inline size_t count_wide_words(size_t word_count) { return audit_aes_level == AES_VAES512 ? word_count / 16 * 16 : 0; }

void sum_aes_shares(const share_key_t *key, const uint32_t *seeds, uint32_t label, size_t word_count, uint32_t *sums,
                    uint32_t *weighted_sums) {
    size_t count = count_wide_words(word_count);
    if (count) SELECT_WIDE_VARIANT(sum_aes_shares)(key, seeds, label, 0, count, sums, weighted_sums);
    SELECT_VARIANT(sum_aes_shares)(key, seeds, label, count, word_count - count, sums + count, weighted_sums + count);
}

void xor_aes_tapes(const share_key_t *key, const uint32_t *seeds, uint32_t label, size_t first_word, size_t word_count,
                   uint32_t *sums, size_t sum_stride) {
    size_t count = count_wide_words(word_count);
    if (count) SELECT_WIDE_VARIANT(xor_aes_tapes)(key, seeds, label, first_word, count, sums, sum_stride);
    SELECT_VARIANT(xor_aes_tapes)(key, seeds, label, first_word + count, word_count - count, sums + count, sum_stride);
}
