/* 6 x 16 sums in 12 of the 16 vector registers; vpmaddwd and vpaddd do 16 multiply-accumulates. */
#include "instruction.h"

#ifdef __x86_64__
#define TARGET __attribute__((target("avx2")))
#define EXECUTE execute_avx2
#define SKIPS_ZEROS
#define HAS_WINOGRAD
#include "sparse_avx2.h"
#include "transpose_avx2.h"
#include "winograd_avx2.h"

/* This many pair rows of a panel stay in the L1 cache while the four column groups read them. */
#define CHUNK_PAIR_COUNT 48

TARGET static inline __attribute__((always_inline)) void multiply_chunk(const struct tile *tile, const int row_count,
                                                                        ptrdiff_t first_pair, int group) {
    __m256i sums[6][2], *output = (__m256i *)tile->output + 2 * group;
    const pair *left = tile->left + first_pair * tile->pair_stride;
    const __m256i *panel = (const __m256i *)(tile->panel + first_pair * PAIR_ROW_LENGTH) + 2 * group;
    const __m256i *end = panel + 8 * get_minimum(CHUNK_PAIR_COUNT, tile->pair_count - first_pair);
#pragma GCC unroll 12
    for (int index = 0; index < 2 * row_count; index++)
        sums[index / 2][index % 2] = first_pair || tile->is_accumulating
                                         ? _mm256_loadu_si256(output + index / 2 * 8 + index % 2)
                                         : _mm256_setzero_si256();
    for (; panel < end; left += tile->pair_stride, panel += 8) {
        __m256i columns[2] = {_mm256_loadu_si256(panel), _mm256_loadu_si256(panel + 1)};
        __builtin_prefetch(panel + 8 * CHUNK_PAIR_COUNT);
#pragma GCC unroll 6
        for (int row = 0; row < row_count; row++) {
            __m256i factor = _mm256_set1_epi32(left[row * tile->row_stride]), product;
            /* One statement for both instructions keeps the compiler from spilling sums. */
#pragma GCC unroll 2
            for (int part = 0; part < 2; part++)
                __asm__("vpmaddwd %3, %2, %1\n\tvpaddd %1, %0, %0"
                        : "+x"(sums[row][part]), "=&x"(product)
                        : "x"(factor), "x"(columns[part]));
        }
    }
#pragma GCC unroll 12
    for (int index = 0; index < 2 * row_count; index++)
        _mm256_storeu_si256(output + index / 2 * 8 + index % 2, sums[index / 2][index % 2]);
}

TARGET static inline __attribute__((always_inline)) void multiply_tile(const struct tile *tile, const int row_count) {
    ptrdiff_t first_pair = 0;
    do {
        for (int group = 0; group < 4; group++) multiply_chunk(tile, row_count, first_pair, group);
        first_pair += CHUNK_PAIR_COUNT;
    } while (first_pair < tile->pair_count);
}

#define LANE_COUNT 8
typedef int32_t lanes __attribute__((vector_size(4 * LANE_COUNT), aligned(2), may_alias));

TARGET static inline lanes load_codes(const int8_t *codes) { return (lanes)_mm256_cvtepi8_epi32(_mm_loadl_epi64((const __m128i *)codes)); }

TARGET static inline lanes pack_pairs(lanes even, lanes odd) {
    __m256i order = _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15));
    __m256i pairs = _mm256_shuffle_epi8(_mm256_packs_epi32((__m256i)even, (__m256i)odd), order);
    return (lanes)_mm256_max_epi16(pairs, _mm256_set1_epi16(-INT16_MAX));
}

#include "execute.h"
#endif
