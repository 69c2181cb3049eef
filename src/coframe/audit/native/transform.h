/* The values of polynomials with int32 coefficients modulo FIELD_PRIME. Each kernel_*.c includes this file after field.h.
 *
 * 8 is a root of unity of order TRANSFORM_SIZE, so a transform of that size needs only shifts and additions. Its elements
 * are real + 2^48 * imaginary, in which 2^96 = -1. The parts have enough spare bits to need no reduction until the end. */

enum { PART_BITS = 48 };

typedef struct {
    int64s_t real, imaginary;
} complex_t;

ALWAYS_INLINE complex_t add_complex(complex_t left, complex_t right) {
    return (complex_t){left.real + right.real, left.imaginary + right.imaginary};
}

ALWAYS_INLINE complex_t subtract_complex(complex_t left, complex_t right) {
    return (complex_t){left.real - right.real, left.imaginary - right.imaginary};
}

ALWAYS_INLINE int64s_t shift_part(int64s_t part, const int shift) { return part << shift & ((1ll << PART_BITS) - 1); }

/* Multiply by 2^exponent, for an exponent below 3 * PART_BITS. A part grows by at most 2^PART_BITS. */
ALWAYS_INLINE complex_t shift_complex(complex_t value, const int exponent) {
    const int shift = exponent % PART_BITS, carry_shift = PART_BITS - shift;
    if (shift)
        value = (complex_t){shift_part(value.real, shift) - (value.imaginary >> carry_shift),
                            shift_part(value.imaginary, shift) + (value.real >> carry_shift)};
    if (exponent >= 2 * PART_BITS) return (complex_t){-value.real, -value.imaginary};
    return exponent >= PART_BITS ? (complex_t){-value.imaginary, value.real} : value;
}

/* One radix-4 level of a decimation in frequency, on blocks of 4 * quarter elements. */
ALWAYS_INLINE void transform_level(complex_t *work, const int quarter) {
    for (complex_t *block = work; block < work + TRANSFORM_SIZE; block += 4 * quarter)
#pragma GCC unroll 16
        for (int index = 0; index < quarter; index++) {
            complex_t *item = block + index;
            const int exponent = PART_BITS / quarter * index;
            complex_t even_sum = add_complex(item[0], item[2 * quarter]), odd_sum = add_complex(item[quarter], item[3 * quarter]);
            complex_t even_difference = subtract_complex(item[0], item[2 * quarter]);
            complex_t odd_difference = shift_complex(subtract_complex(item[quarter], item[3 * quarter]), PART_BITS);
            item[0] = add_complex(even_sum, odd_sum);
            item[quarter] = shift_complex(add_complex(even_difference, odd_difference), exponent);
            item[2 * quarter] = shift_complex(subtract_complex(even_sum, odd_sum), 2 * exponent);
            item[3 * quarter] = shift_complex(subtract_complex(even_difference, odd_difference), 3 * exponent);
        }
}

/* Return low + 2^32 * high, with parts below 2^49 in magnitude. */
ALWAYS_INLINE complex_t join_products(int64s_t low, int64s_t high) {
    return (complex_t){shift_part(low, 0) + shift_part(high, 32), (low >> PART_BITS) + (high >> (PART_BITS - 32))};
}

/* Each coset of the powers of 8 takes one transform, of the coefficients times the powers of its first point. */
static void evaluate_polynomials(const int64_t *coefficients, size_t coefficient_count, size_t polynomial_count,
                                 const uint64_t *roots, size_t point_count, size_t generator_index, uint64_t *values) {
    for (size_t coset = 0; coset < point_count / TRANSFORM_SIZE; coset++) {
        int64_t powers[MAX_COEFFICIENT_COUNT][2];
        for (size_t index = 0; index < coefficient_count; index++)
            split_element(roots[coset * index & (point_count - 1)], powers[index]);
        for (size_t first = 0; first < polynomial_count; first += ELEMENT_COUNT) {
            complex_t work[TRANSFORM_SIZE] ALIGNED;
            for (size_t index = 0; index < TRANSFORM_SIZE; index++) {
                complex_t sum = {0};
                /* Two products fit in int64, because no word of a root is -2^31. */
                for (size_t term = index; term < coefficient_count; term += 2 * TRANSFORM_SIZE) {
                    int64s_t products[2] = {0};
#pragma GCC unroll 2
                    for (int half = 0; half < 2; half++) {
                        size_t row = term + half * TRANSFORM_SIZE;
                        if (row >= coefficient_count) break;
                        int64s_t coefficient = *(const int64s_t *)(coefficients + row * polynomial_count + first);
                        products[0] += multiply_signed_words(coefficient, (int64s_t){0} + powers[row][0]);
                        products[1] += multiply_signed_words(coefficient, (int64s_t){0} + powers[row][1]);
                    }
                    sum = add_complex(sum, join_products(products[0], products[1]));
                }
                work[index] = sum;
            }
            /* The parts stay below 2^60 in magnitude. This multiple of FIELD_PRIME makes all outputs' parts positive. */
            work[0].real += (1ll << 61) + (1 << 13), work[0].imaginary += (1ll << 61) - (1 << 13);
            transform_level(work, 16), transform_level(work, 4), transform_level(work, 1);
            for (size_t index = 0; index < TRANSFORM_SIZE; index++) {
                size_t exponent = index >> 4 | (index & 12) | (index & 3) << 4;
                size_t point = (coset + exponent * generator_index) & (point_count - 1);
                uint64s_t real = (uint64s_t)work[index].real, upper = (uint64s_t)work[index].imaginary + (real >> PART_BITS);
                uint64s_t low = (uint64s_t)shift_part(work[index].real, 0) | upper << PART_BITS;
                *(uint64s_t *)(values + point * polynomial_count + first) = reduce_elements(low, upper >> (64 - PART_BITS));
            }
        }
    }
}
