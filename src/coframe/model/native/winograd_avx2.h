/* Winograd's inner product: x0 w0 + x1 w1 = (x0 + w1)(x1 + w0) - x0 x1 - w0 w1, where the last two terms belong to a row
 * and to a column. It takes as many instructions as the direct product, but only one in four multiplies, so they spread
 * evenly over the vector pipes. It is exact modulo 2^32 if no sum x + w overflows an int16. */
#include <immintrin.h>

#define WINOGRAD_ROW_COUNT 4

/* What the blocks of a panel have added to its sums, beyond their products. */
struct winograd_terms {
    int32_t columns[PANEL_WIDTH] ALIGNED, rows[MAXIMUM_BATCH_SIZE];
};

/* A dense block has no offsets, and keeps there the term of each row, and then the largest magnitude of its values. */
static inline pair *get_row_terms(struct input_block block) { return (pair *)block.offsets; }

TARGET static inline int32_t find_largest_magnitude(__m256i magnitudes) {
    __m128i halves = _mm_max_epu16(_mm256_castsi256_si128(magnitudes), _mm256_extracti128_si256(magnitudes, 1));
    return (uint16_t)~_mm_cvtsi128_si32(_mm_minpos_epu16(~halves));
}

TARGET static void compute_row_terms(struct input_block block, ptrdiff_t row_count) {
    const __m256i *values = (const __m256i *)block.values;
    __m256i magnitudes = _mm256_setzero_si256();
    for (ptrdiff_t row = 0; row < row_count; row++) {
        __v8si products = {0};
        for (int index = 0; index < BLOCK_LENGTH / 16; index++) {
            __m256i pairs = _mm256_loadu_si256(values++);
            magnitudes = _mm256_max_epu16(magnitudes, _mm256_abs_epi16(pairs));
            products += (__v8si)_mm256_madd_epi16(pairs, _mm256_srli_epi64(pairs, 32));
        }
        get_row_terms(block)[row] = products[0] + products[2] + products[4] + products[6];
    }
    get_row_terms(block)[row_count] = find_largest_magnitude(magnitudes);
}

/* Returns whether the method is exact for a dense block and BLOCK_LENGTH rows of packed weights. If so, adds their terms. */
TARGET static int add_winograd_terms(struct winograd_terms *terms, struct input_block block, ptrdiff_t row_count, const int16_t *weights) {
    __m256i columns[8] = {0}, magnitudes = _mm256_setzero_si256();
    for (const __m256i *pairs = (const __m256i *)weights, *end = pairs + 8 * BLOCK_LENGTH / 2; pairs < end; pairs += 16)
#pragma GCC unroll 8
        for (int part = 0; part < 8; part++) {
            __m256i even = _mm256_loadu_si256(pairs + part), odd = _mm256_loadu_si256(pairs + 8 + part);
            magnitudes |= _mm256_abs_epi16(even) | _mm256_abs_epi16(odd); /* Less than twice the largest. */
            columns[part] = _mm256_add_epi32(columns[part], _mm256_madd_epi16(even, odd));
        }
    const pair *row_terms = get_row_terms(block);
    if (find_largest_magnitude(magnitudes) + row_terms[row_count] > INT16_MAX) return 0;
    for (int part = 0; part < 8; part++) ((__v8si *)terms->columns)[part] += (__v8si)columns[part];
    for (ptrdiff_t row = 0; row < row_count; row++) terms->rows[row] += row_terms[row];
    return 1;
}

/* Adds the products and the terms of WINOGRAD_ROW_COUNT rows of a dense block to output. */
TARGET __attribute__((noinline)) static void add_winograd_rows(int32_t *output, const int16_t *inputs, const int16_t *weights) {
    for (int group = 0; group < 4; group++) {
        __m256i sums[WINOGRAD_ROW_COUNT][2], *target = (__m256i *)output + 2 * group;
        const __m256i *panel = (const __m256i *)weights + 2 * group;
#pragma GCC unroll 8
        for (int index = 0; index < 2 * WINOGRAD_ROW_COUNT; index++) sums[index / 2][index % 2] = _mm256_load_si256(target + index / 2 * 8 + index % 2);
#pragma GCC unroll 2
        for (const pair *left = (const pair *)inputs, *end = left + BLOCK_LENGTH / 2; left < end; left += 2, panel += 16) {
            __m256i even[2] = {_mm256_loadu_si256(panel), _mm256_loadu_si256(panel + 1)};
            __m256i odd[2] = {_mm256_loadu_si256(panel + 8), _mm256_loadu_si256(panel + 9)};
#pragma GCC unroll 4
            for (int row = 0; row < WINOGRAD_ROW_COUNT; row++) {
                __m256i first = _mm256_set1_epi32(left[row * BLOCK_LENGTH / 2]), second = _mm256_set1_epi32(left[row * BLOCK_LENGTH / 2 + 1]);
                __m256i product, factor;
                /* All 16 registers are in use, so the compiler must not reorder these. */
#pragma GCC unroll 2
                for (int part = 0; part < 2; part++)
                    __asm__ volatile("vpaddw %3, %5, %1\n\tvpaddw %4, %6, %2\n\tvpmaddwd %2, %1, %1\n\tvpaddd %1, %0, %0"
                                     : "+x"(sums[row][part]), "=&x"(product), "=&x"(factor)
                                     : "x"(first), "x"(second), "x"(odd[part]), "x"(even[part]));
            }
        }
#pragma GCC unroll 8
        for (int index = 0; index < 2 * WINOGRAD_ROW_COUNT; index++) _mm256_store_si256(target + index / 2 * 8 + index % 2, sums[index / 2][index % 2]);
    }
}

/* The last row_count % WINOGRAD_ROW_COUNT rows take the direct product, and have no terms. */
TARGET static void subtract_winograd_terms(int32_t sums[][PANEL_WIDTH], const struct winograd_terms *terms, ptrdiff_t row_count) {
    for (ptrdiff_t row = 0; row < row_count - row_count % WINOGRAD_ROW_COUNT; row++)
        for (int column = 0; column < PANEL_WIDTH; column++) sums[row][column] -= terms->rows[row] + terms->columns[column];
}
