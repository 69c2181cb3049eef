/* Arithmetic modulo FIELD_PRIME = 2^64 - 2^32 + 1, in which 2^64 = 2^32 - 1 and 2^96 = -1. Operands and results are
 * below FIELD_PRIME. Each kernel_*.c includes this file. */

#include <string.h>

#define LOW_WORD 0xFFFFFFFFull
enum { ELEMENT_COUNT = VECTOR_SIZE / 8 };

/* `right` may also equal FIELD_PRIME, and `left` may be any 64-bit value, in which case the result may be too. */
ALWAYS_INLINE uint64s_t subtract_elements(uint64s_t left, uint64s_t right) {
    return left - right + ((uint64s_t)(left < right) & FIELD_PRIME);
}

ALWAYS_INLINE uint64s_t add_elements(uint64s_t left, uint64s_t right) { return subtract_elements(left, FIELD_PRIME - right); }

/* The addend is at most FIELD_PRIME - 2^32, so the sum is below FIELD_PRIME even if the difference is not. */
ALWAYS_INLINE uint64s_t reduce_elements(uint64s_t low, uint64s_t high) {
    return add_elements(subtract_elements(low, high >> 32), (high << 32) - (high & LOW_WORD));
}

ALWAYS_INLINE uint64s_t multiply_elements(uint64s_t left, uint64s_t right) {
    uint64s_t lowest = multiply_low_words(left, right), first = multiply_low_words(left >> 32, right) + (lowest >> 32);
    uint64s_t second = multiply_low_words(left, right >> 32) + (first & LOW_WORD);
    uint64s_t high = multiply_low_words(left >> 32, right >> 32) + (first >> 32) + (second >> 32);
    return reduce_elements(second << 32 | (lowest & LOW_WORD), high);
}

/* Set the int32 `words` such that words[0] + 2^32 * words[1] is congruent to `element`. */
ALWAYS_INLINE void split_element(uint64_t element, int64_t *words) {
    int64_t value = element - (element >= FIELD_PRIME / 2 ? FIELD_PRIME : 0);
    words[0] = (int32_t)value, words[1] = (value - words[0]) >> 32;
}

/* The 32-bit parts of the products are summed apart, and reduced once. `width` is below 2^28. */
static void multiply_field_rows(const uint64_t *left, const uint64_t *right, size_t right_stride, size_t row_count,
                                size_t width, uint64_t *products) {
    for (size_t row = 0; row < row_count; row++, left += width, right += right_stride) {
        uint64s_t sums[4] = {0};
        for (size_t index = 0; index < width; index += ELEMENT_COUNT) {
            uint64s_t first = *(const uint64s_t *)(left + index), second = *(const uint64s_t *)(right + index);
            uint64s_t lowest = multiply_low_words(first, second), highest = multiply_low_words(first >> 32, second >> 32);
            uint64s_t middle = multiply_low_words(first >> 32, second) + (lowest >> 32);
            uint64s_t other = multiply_low_words(first, second >> 32) + (middle & LOW_WORD);
            highest += (middle >> 32) + (other >> 32);
            sums[0] += lowest & LOW_WORD, sums[1] += other & LOW_WORD;
            sums[2] += highest & LOW_WORD, sums[3] += highest >> 32;
        }
        /* The sum is lower + upper * 2^32. */
        int64_t lower = 0;
        uint64_t upper = 0;
        for (int lane = 0; lane < ELEMENT_COUNT; lane++)
            lower += sums[0][lane] - sums[2][lane] - sums[3][lane], upper += sums[1][lane] + sums[2][lane];
        unsigned __int128 total = ((unsigned __int128)upper << 32) + FIELD_PRIME + lower;
        total = (uint64_t)total + (unsigned __int128)(uint64_t)(total >> 64) * LOW_WORD;
        products[row] = total >= FIELD_PRIME ? total - FIELD_PRIME : total;
    }
}

ALWAYS_INLINE int64s_t load_cells(const int16_t *cells) {
    typedef int16_t cells_t __attribute__((vector_size(2 * ELEMENT_COUNT), aligned(2), may_alias));
    typedef int32_t words_t __attribute__((vector_size(4 * ELEMENT_COUNT)));
    return __builtin_convertvector(__builtin_convertvector(*(const cells_t *)cells, words_t), int64s_t);
}

static void multiply_field_elements(const uint64_t *left, const uint64_t *right, size_t count, uint64_t *products) {
    for (size_t index = 0; index < count; index += ELEMENT_COUNT)
        *(uint64s_t *)(products + index) = multiply_elements(*(const uint64s_t *)(left + index), *(const uint64s_t *)(right + index));
}

static void combine_rows(const int64_t *rows, const uint64_t *factors, size_t row_count, size_t width, uint64_t *restrict sums) {
    memset(sums, 0, width * sizeof(uint64_t));
    for (size_t row = 0; row < row_count; row++)
        for (size_t index = 0; index < width; index += ELEMENT_COUNT) {
            int64s_t values = *(const int64s_t *)(rows + row * width + index);
            uint64s_t elements = (uint64s_t)values + ((uint64s_t)(values < 0) & FIELD_PRIME), *sum = (uint64s_t *)(sums + index);
            *sum = add_elements(*sum, multiply_elements(elements, (uint64s_t){0} + factors[row]));
        }
}

/* Each weight is split into two signed words, so a row adds at most 2^46 to a sum. */
static void weigh_cells(const int16_t *cells, size_t width, const int64_t *bounds, size_t segment_count,
                        const uint64_t *weights, int64_t *restrict sums) {
    memset(sums, 0, 2 * width * sizeof(int64_t));
    for (size_t segment = 0; segment < segment_count; segment++) {
        int64_t words[2];
        split_element(weights[segment], words);
        int64s_t low = (int64s_t){0} + words[0], high = (int64s_t){0} + words[1];
        for (int64_t index = bounds[segment]; index < bounds[segment + 1]; index += ELEMENT_COUNT) {
            int64s_t values = load_cells(cells + index), *sum = (int64s_t *)(sums + (index & (width - 1)));
            sum[0] += multiply_signed_words(values, low), sum[width / ELEMENT_COUNT] += multiply_signed_words(values, high);
        }
    }
}

/* Lane l of a vector multiplies the values from l * stride on, so that every load is aligned. */
static void correlate_cells(const int16_t *cells, const int64_t *values, size_t width, size_t start, size_t end,
                            int64_t *restrict sums, lanes_t *scratch) {
    enum { PADDING = FIELD_BATCH_SIZE - 1 };
    size_t stride = width / ELEMENT_COUNT;
    int64s_t *restrict totals = (int64s_t *)scratch, *restrict row = totals + width + stride;
    memset(scratch, 0, (width + 2 * stride + 2 * PADDING) * sizeof(int64s_t));
    for (size_t first = start; first < end; first += FIELD_BATCH_SIZE) {
        size_t position = first & (width - 1);
        if (first == start || position == 0)
            for (size_t lane = 0; lane < ELEMENT_COUNT; lane++)
                for (size_t index = 0; index < stride; index++)
                    row[PADDING + index][lane] = values[first - position + lane * stride + index];
        int64s_t factors[FIELD_BATCH_SIZE], *output = totals + width - FIELD_BATCH_SIZE - position;
#pragma GCC unroll 8
        for (size_t term = 0; term < FIELD_BATCH_SIZE; term++) factors[term] = (int64s_t){0} + cells[first + term];
        for (size_t index = 0; index < stride + PADDING; index++) {
            int64s_t sum = output[index];
#pragma GCC unroll 8
            for (size_t term = 0; term < FIELD_BATCH_SIZE; term++) sum += multiply_signed_words(factors[term], row[index + term]);
            output[index] = sum;
        }
    }
    memset(sums, 0, 2 * width * sizeof(int64_t));
    for (size_t lane = 0; lane < ELEMENT_COUNT; lane++)
        for (size_t index = 0; index < width + stride; index++) sums[lane * stride + index] += totals[index][lane];
}
