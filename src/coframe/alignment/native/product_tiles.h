/* A RowProduct for one x86 vector width. GCC does not choose vpmuldq for the portable loop without shuffling every
 * operand. The including file defines the five macros that this file undefines. */
__attribute__((target(TARGET))) static void MULTIPLY_TILES(const int32_t *left, const int32_t *right, int64_t *product,
                                                           size_t row_count, size_t inner_count, size_t width) {
    enum { LANE_COUNT = sizeof(VECTOR) / sizeof(int64_t), TILE_HEIGHT = 4, TILE_WIDTH = LANE_COUNT / 2 /* In vectors. */ };
    size_t row = 0;
    for (; row + TILE_HEIGHT <= row_count; row += TILE_HEIGHT)
        for (size_t column = 0; column < width; column += TILE_WIDTH * LANE_COUNT) {
            VECTOR sums[TILE_HEIGHT][TILE_WIDTH] = {0};
            for (size_t inner = 0; inner < inner_count; inner++)
#pragma GCC unroll 16
                for (int index = 0; index < TILE_HEIGHT * TILE_WIDTH; index++) {
                    VECTOR factor = INTRINSIC(set1_epi32)(left[(row + index / TILE_WIDTH) * inner_count + inner]);
                    VECTOR values = WIDEN(right + inner * width + column + index % TILE_WIDTH * LANE_COUNT);
                    sums[index / TILE_WIDTH][index % TILE_WIDTH] += INTRINSIC(mul_epi32)(factor, values);
                }
#pragma GCC unroll 16
            for (int index = 0; index < TILE_HEIGHT * TILE_WIDTH; index++) {
                VECTOR sum = sums[index / TILE_WIDTH][index % TILE_WIDTH];
                memcpy(product + (row + index / TILE_WIDTH) * width + column + index % TILE_WIDTH * LANE_COUNT, &sum, sizeof sum);
            }
        }
    multiply_rows_portable(left + row * inner_count, right, product + row * width, row_count - row, inner_count, width);
}

#undef MULTIPLY_TILES
#undef TARGET
#undef VECTOR
#undef INTRINSIC
#undef WIDEN
