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
/* All lanes at once. Lane 4 * i + j is the 128-bit element i of sums[j]. */
__attribute__((target("avx512f,vpclmulqdq"))) static void add_key_products_avx512(const uint64_t *keys, const lanes_t *values,
                                                                                  size_t count, size_t lane_count, lanes_t *parities) {
    __m512i sums[4][PARITY_KEY_LENGTH] = {0};
    for (size_t index = 0; index < count; index++) {
        __m512i low = _mm512_loadu_si512(values + 2 * index), high = _mm512_loadu_si512(values + 2 * index + 1);
        __m512i wires[2] = {_mm512_unpacklo_epi32(low, high), _mm512_unpackhi_epi32(low, high)};
#pragma GCC unroll 6
        for (size_t item = 0; item < 2 * PARITY_KEY_LENGTH; item++) {
            size_t part = item / 2, half = item % 2;
            __m512i key = _mm512_set1_epi64(keys[part * count + index]);
            sums[2 * half][part] ^= _mm512_clmulepi64_epi128(wires[half], key, 0);
            sums[2 * half + 1][part] ^= _mm512_clmulepi64_epi128(wires[half], key, 1);
        }
    }
    uint64_t words[4][PARITY_KEY_LENGTH][8];
    for (size_t item = 0; item < 4 * PARITY_KEY_LENGTH; item++)
        _mm512_storeu_si512(words[item % 4][item / 4], sums[item % 4][item / 4]);
    for (size_t lane = 0; lane < lane_count; lane++) {
        uint64_t(*parts)[8] = words[lane % 4];
        size_t word = lane / 4 * 2;
        uint64_t low = parts[0][word + 1] ^ parts[1][word], high = parts[1][word + 1] ^ parts[2][word];
        parities[0][lane] ^= low, parities[1][lane] ^= low >> 32, parities[2][lane] ^= high;
    }
}

__attribute__((target("avx2,pclmul"))) void add_key_products(const uint64_t *keys, const lanes_t *values, size_t count,
                                                             size_t lane_count, lanes_t *parities) {
    if (audit_aes_level == AES_VAES512) return add_key_products_avx512(keys, values, count, lane_count, parities);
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
