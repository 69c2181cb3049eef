/* 6 x 64 sums in 24 of the 32 vector registers; one vpdpwssd does 32 multiply-accumulates. */
#include "instruction.h"

#ifdef __x86_64__
#define TARGET __attribute__((target("avx2,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")))
#define EXECUTE execute_avx512_vnni
#define FETCHES_LISTED_LINES 1
#include "transpose_avx2.h"

TARGET static inline __attribute__((always_inline)) void multiply_tile(const struct tile *tile, const int row_count) {
    __m512i sums[6][4];
    const pair *left = tile->left;
    const int16_t *panel = tile->panel;
    const uintptr_t *listed_lines = tile->listed_lines;
    int32_t *output = tile->output;
#pragma GCC unroll 24
    for (int index = 0; index < 4 * row_count; index++)
        sums[index / 4][index % 4] = _mm512_maskz_loadu_epi32(tile->is_accumulating ? 0xffff : 0, output + 16 * index);
    for (ptrdiff_t index = 0; index < tile->pair_count; index++, left += tile->pair_stride, panel += PAIR_ROW_LENGTH) {
        __m512i columns[4];
        __builtin_prefetch(listed_lines ? (const char *)listed_lines[index] : tile->prefetch + CACHE_LINE_SIZE * index, 0, 2);
#pragma GCC unroll 4
        for (int part = 0; part < 4; part++) columns[part] = _mm512_loadu_si512(panel + 32 * part);
#pragma GCC unroll 6
        for (int row = 0; row < row_count; row++) {
            __m512i factor = _mm512_set1_epi32(left[row * tile->row_stride]);
            /* With the intrinsic, GCC 12 copies each sum to another register and back. */
#pragma GCC unroll 4
            for (int part = 0; part < 4; part++)
                __asm__("vpdpwssd %2, %1, %0" : "+v"(sums[row][part]) : "v"(factor), "v"(columns[part]));
        }
    }
#pragma GCC unroll 24
    for (int index = 0; index < 4 * row_count; index++)
        _mm512_storeu_si512(output + 16 * index, sums[index / 4][index % 4]);
}

#define LANE_COUNT 16
typedef int32_t lanes __attribute__((vector_size(4 * LANE_COUNT), aligned(2), may_alias));

TARGET static inline lanes load_codes(const int8_t *codes) { return (lanes)_mm512_cvtepi8_epi32(_mm_loadu_si128((const __m128i *)codes)); }

TARGET static inline lanes pack_pairs(lanes even, lanes odd) {
    __m512i order = _mm512_broadcast_i32x4(_mm_setr_epi8(0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15));
    __m512i pairs = _mm512_shuffle_epi8(_mm512_packs_epi32((__m512i)even, (__m512i)odd), order);
    return (lanes)_mm512_max_epi16(pairs, _mm512_set1_epi16(-INT16_MAX));
}

#include "execute.h"
#endif
