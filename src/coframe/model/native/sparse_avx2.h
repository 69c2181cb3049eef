/* Products that skip zero inputs, which are half or more of the outputs of a ReLU. Any two nonzero inputs form a
 * pair, and their weight rows are interleaved in registers: 3 instructions for 16 multiply-accumulates, not 2. */
#include <immintrin.h>

/* A block with a larger share of nonzero inputs is faster in the dense kernel. */
#define MAXIMUM_DENSITY_PERCENT 58
#define WEIGHT_ROW_SIZE (PANEL_WIDTH * sizeof(int16_t))

/* For each mask of 8 int16 values, the byte shuffle that moves the selected ones to the front. */
static uint16_t compress_shuffles[256][8] ALIGNED;

__attribute__((constructor)) static void build_compress_shuffles(void) {
    for (int mask = 0; mask < 256; mask++)
        for (int index = 0, count = 0; index < 8; index++)
            if (mask >> index & 1) compress_shuffles[mask][count++] = 0x0100 + 0x0202 * index;
}

/* Converts a dense block in place, unless it has too few zeros. No store passes the end of the last load. */
TARGET static void compress_inputs(struct input_block block, ptrdiff_t row_count) {
    int32_t nonzero_count = 0;
    for (ptrdiff_t index = 0; index < row_count * BLOCK_LENGTH; index++) nonzero_count += block.values[index] != 0;
    if (100 * nonzero_count > MAXIMUM_DENSITY_PERCENT * row_count * BLOCK_LENGTH) return;
    const __m128i *source = (const __m128i *)block.values;
    for (ptrdiff_t row = 0, count = 0; row < row_count; row++) {
        ptrdiff_t start = count;
        __m128i offsets = _mm_mullo_epi16(_mm_setr_epi16(0, 1, 2, 3, 4, 5, 6, 7), _mm_set1_epi16(WEIGHT_ROW_SIZE));
        for (int index = 0; index < BLOCK_LENGTH; index += 8) {
            __m128i values = _mm_loadu_si128(source++), zeros = _mm_cmpeq_epi16(values, _mm_setzero_si128());
            uint8_t mask = ~_mm_movemask_epi8(_mm_packs_epi16(zeros, zeros));
            __m128i shuffle = _mm_load_si128((const __m128i *)compress_shuffles[mask]);
            _mm_storeu_si128((__m128i *)(block.values + count), _mm_shuffle_epi8(values, shuffle));
            _mm_storeu_si128((__m128i *)(block.offsets + count), _mm_shuffle_epi8(offsets, shuffle));
            offsets = _mm_add_epi16(offsets, _mm_set1_epi16(8 * WEIGHT_ROW_SIZE));
            count += __builtin_popcount(mask);
        }
        if (count % 2) {
            block.values[count] = block.offsets[count] = 0;
            count++;
        }
        block.pair_counts[row] = (count - start) / 2;
    }
}

/* Splits packed pairs of weight rows into single rows, in the column order that vpunpcklwd and vpunpckhwd undo. */
TARGET static void split_pairs(int16_t *rows, const int16_t *packed, ptrdiff_t pair_count) {
    const __m256i *source = (const __m256i *)packed, low_half = _mm256_set1_epi32(0xffff);
    for (__m256i *target = (__m256i *)rows; pair_count--; target += 8, source += 8)
        for (int part = 0; part < 4; part++) {
            __m256i low = _mm256_loadu_si256(source + 2 * part), high = _mm256_loadu_si256(source + 2 * part + 1);
            target[part] = _mm256_packus_epi32(_mm256_and_si256(low, low_half), _mm256_and_si256(high, low_half));
            target[4 + part] = _mm256_packus_epi32(_mm256_srli_epi32(low, 16), _mm256_srli_epi32(high, 16));
        }
}

/* Adds the products of the next row_count rows of a compressed block to output, and advances the block past them. */
TARGET __attribute__((noinline)) static void add_sparse_rows(int32_t *output, const int16_t *rows,
                                                             struct input_block *block, ptrdiff_t row_count) {
    const pair *values = (const pair *)block->values;
    const uint16_t *offsets = block->offsets;
    for (ptrdiff_t row = 0; row < row_count; row++, output += PANEL_WIDTH) {
        __m256i sums[8];
#pragma GCC unroll 8
        for (int index = 0; index < 8; index++) sums[index] = _mm256_load_si256((__m256i *)output + index);
        ptrdiff_t pair_count = block->pair_counts[row];
        values += pair_count;
        offsets += 2 * pair_count;
        for (ptrdiff_t index = -pair_count; index < 0; index++) {
            const __m256i *even = (const __m256i *)((const char *)rows + offsets[2 * index]);
            const __m256i *odd = (const __m256i *)((const char *)rows + offsets[2 * index + 1]);
            __m256i factor = _mm256_set1_epi32(values[index]);
#pragma GCC unroll 4
            for (int part = 0; part < 4; part++) {
                __m256i first = even[part], low;
                __asm__("vpunpcklwd %4, %3, %2\n\tvpunpckhwd %4, %3, %3\n\t"
                        "vpmaddwd %5, %2, %2\n\tvpmaddwd %5, %3, %3\n\t"
                        "vpaddd %2, %0, %0\n\tvpaddd %3, %1, %1"
                        : "+x"(sums[2 * part]), "+x"(sums[2 * part + 1]), "=&x"(low), "+&x"(first)
                        : "x"(odd[part]), "x"(factor));
            }
        }
#pragma GCC unroll 8
        for (int index = 0; index < 8; index++) _mm256_store_si256((__m256i *)output + index, sums[index]);
    }
    *block = (struct input_block){(int16_t *)values, (uint16_t *)offsets, block->pair_counts + row_count};
}
