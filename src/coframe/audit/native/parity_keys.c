/* The hash of a circuit's constraints in format version 3: coefficients 64 to 159 of the sum of each constraint's value
 * times its key, as polynomials over GF(2). circuit_reference.py defines it. `keys` is [PARITY_KEY_LENGTH, constraint]. */
#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "kernels.h"

void expand_parity_keys(const uint64_t *keys, size_t count, uint64_t *matrix) {
    for (size_t index = 0; index < count; index++) {
        uint64_t window = 0;
        for (size_t bit = 0; bit < 64 + 32 * PARITY_WORDS; bit++) {
            window = window << 1 | (keys[bit / 64 * count + index] >> bit % 64 & 1);
            if (bit >= 64) matrix[(bit - 64) * count + index] = window;
        }
    }
}

#if defined(__x86_64__)
__attribute__((target("avx2,pclmul"))) void add_key_products(const uint64_t *keys, const lanes_t *values, size_t count,
                                                             size_t lane_count, lanes_t *parities) {
    for (size_t first = 0; first < lane_count; first += 2) {
        __m128i sums[2][PARITY_KEY_LENGTH] = {0};
        for (size_t index = 0; index < count; index++) {
            const uint32_t *words = (const uint32_t *)(values + 2 * index) + first;
            __m128i wires = _mm_unpacklo_epi32(_mm_loadl_epi64((const __m128i *)words), _mm_loadl_epi64((const __m128i *)(words + LANE_COUNT)));
#pragma GCC unroll 3
            for (size_t part = 0; part < PARITY_KEY_LENGTH; part++) {
                __m128i key = _mm_cvtsi64_si128(keys[part * count + index]);
                sums[0][part] ^= _mm_clmulepi64_si128(wires, key, 0), sums[1][part] ^= _mm_clmulepi64_si128(wires, key, 1);
            }
        }
        for (size_t lane = 0; lane < 2; lane++) {
            uint64_t low = sums[lane][0][1] ^ sums[lane][1][0], high = sums[lane][1][1] ^ sums[lane][2][0];
            parities[0][first + lane] ^= low, parities[1][first + lane] ^= low >> 32, parities[2][first + lane] ^= high;
        }
    }
}
#endif
