/* aes.c includes this file once for each instruction set. A vector_t holds consecutive blocks of one seed.
 * Without RUN_ROUND, the rounds are those of aes_bitsliced.h. */

#define VECTOR_WORDS (sizeof(vector_t) / 4)
#define BATCH_SIZE 8 /* Independent encryptions hide the latency of a round. */

/* Set `shares` to the words from `first_word` on of BATCH_SIZE `seeds`. */
VARIANT_TARGET ALWAYS_INLINE void VARIANT(expand_batch)(const share_key_t *key, const uint32_t *seeds, uint32_t label,
                                                        size_t first_word, vector_t *shares) {
    static const uint32_t COUNTERS[16] = {0, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0};
    block_t first_tweak = {first_word / 4, 0, label, 0};
    vector_t tweak = BROADCAST_BLOCK((const uint32_t *)&first_tweak) + *(const vector_t *)COUNTERS;
    vector_t whitening = tweak ^ BROADCAST_BLOCK(key->round_keys);
#pragma GCC unroll 8
    for (int index = 0; index < BATCH_SIZE; index++) shares[index] = BROADCAST_BLOCK(seeds + index * SEED_WORDS) ^ whitening;
    vector_t last_key = tweak ^ BROADCAST_BLOCK(key->round_keys + 4 * AES_ROUND_COUNT);
#ifdef RUN_ROUND
#pragma GCC unroll 9
    for (int round = 1; round < AES_ROUND_COUNT; round++) {
        vector_t round_key = BROADCAST_BLOCK(key->round_keys + 4 * round);
#pragma GCC unroll 8
        for (int index = 0; index < BATCH_SIZE; index++) shares[index] = RUN_ROUND(shares[index], round_key, false);
    }
#pragma GCC unroll 8
    for (int index = 0; index < BATCH_SIZE; index++)
        shares[index] = RUN_ROUND(shares[index], last_key, true) ^ BROADCAST_BLOCK(seeds + index * SEED_WORDS);
#else
    run_bitsliced_rounds(key, shares);
    for (int index = 0; index < BATCH_SIZE; index++) shares[index] ^= last_key ^ BROADCAST_BLOCK(seeds + index * SEED_WORDS);
#endif
}

VARIANT_TARGET static void VARIANT(sum_aes_shares)(const share_key_t *key, const uint32_t *seeds, uint32_t label,
                                                   size_t first_word, size_t word_count, uint32_t *sums, uint32_t *weighted_sums) {
    for (size_t word = 0; word < word_count; word += VECTOR_WORDS) {
        vector_t sum = {0}, weighted_sum = {0}, shares[BATCH_SIZE];
        /* In descending order, share k enters the sum of the partial sums k times. */
#pragma GCC unroll 1
        for (int first = SHARE_COUNT - BATCH_SIZE; first >= 0; first -= BATCH_SIZE) {
            VARIANT(expand_batch)(key, seeds + first * SEED_WORDS, label, first_word + word, shares);
#pragma GCC unroll 8
            for (int index = BATCH_SIZE - 1; index >= 0; index--) weighted_sum += sum, sum += shares[index];
        }
        *(vector_t *)(sums + word) = sum, *(vector_t *)(weighted_sums + word) = weighted_sum;
    }
}

VARIANT_TARGET static void VARIANT(xor_aes_tapes)(const share_key_t *key, const uint32_t *seeds, uint32_t label,
                                                  size_t first_word, size_t word_count, uint32_t *sums, size_t sum_stride) {
    for (size_t word = 0; word < word_count; word += VECTOR_WORDS) {
        vector_t results[SHARE_BITS + 1] = {0}, tapes[BATCH_SIZE];
#pragma GCC unroll 1
        for (int first = 0; first < SHARE_COUNT; first += BATCH_SIZE) {
            VARIANT(expand_batch)(key, seeds + first * SEED_WORDS, label, first_word + word, tapes);
#pragma GCC unroll 3
            for (int bit = 2, half = BATCH_SIZE / 2; bit >= 0; bit--, half /= 2)
#pragma GCC unroll 4
                for (int index = 0; index < half; index++) results[1 + bit] ^= tapes[index + half], tapes[index] ^= tapes[index + half];
            results[0] ^= tapes[0], results[SHARE_BITS] = tapes[0];
        }
#pragma GCC unroll 5
        for (int index = 0; index <= SHARE_BITS; index++) *(vector_t *)(sums + index * sum_stride + word) = results[index];
    }
}

#undef VECTOR_WORDS
#undef BATCH_SIZE
#undef VARIANT
#undef VARIANT_TARGET
#undef vector_t
#undef BROADCAST_BLOCK
#undef RUN_ROUND
