/* The linear hash of a circuit's constraints. Each kernel_*.c includes this file. */

static void add_parities(const uint32_t *matrix, const lanes_t *values, size_t width, lanes_t *parities) {
    enum { SUM_COUNT = 8, BATCH_SIZE = SUM_COUNT / PART_COUNT };
    for (size_t first = 0; first < 32 * PARITY_WORDS; first += BATCH_SIZE, matrix += BATCH_SIZE * width) {
        int32s_t sums[SUM_COUNT] = {0};
        for (size_t word = 0; word < width; word++)
#pragma GCC unroll 8
            for (size_t index = 0; index < SUM_COUNT; index++)
                sums[index] ^= ((const int32s_t *)(values + word))[index % PART_COUNT] &
                               ((int32s_t){0} + (int32_t)matrix[index / PART_COUNT * width + word]);
#pragma GCC unroll 8
        for (size_t index = 0; index < SUM_COUNT; index++) {
            size_t bit = first + index / PART_COUNT;
            for (int shift = 16; shift; shift /= 2) sums[index] ^= sums[index] >> shift;
            ((int32s_t *)(parities + bit / 32))[index % PART_COUNT] ^= (sums[index] & 1) << (int)(bit % 32);
        }
    }
}
