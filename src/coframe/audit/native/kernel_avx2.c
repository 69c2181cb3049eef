/* The vector kernels for AVX2. */
#if defined(__x86_64__)
#pragma GCC target("avx2")
#include <immintrin.h>

#define VECTOR_SIZE 32
#include "vector_kernels.h"

/* One statement for both instructions keeps the compiler from spilling sums. */
ALWAYS_INLINE int32s_t add_pair_products(int32s_t sums, int32s_t left, int32s_t right) {
    int32s_t products;
    __asm__("vpmaddwd %3, %2, %1\n\tvpaddd %1, %0, %0" : "+x"(sums), "=&x"(products) : "x"(left), "x"(right));
    return sums;
}

ALWAYS_INLINE uint64s_t multiply_low_words(uint64s_t left, uint64s_t right) {
    return (uint64s_t)_mm256_mul_epu32((__m256i)left, (__m256i)right);
}

ALWAYS_INLINE int64s_t multiply_signed_words(int64s_t left, int64s_t right) {
    return (int64s_t)_mm256_mul_epi32((__m256i)left, (__m256i)right);
}

#include "field.h"
#include "packed_trace.h"
#include "parities.h"
#include "transform.h"

DEFINE_VECTOR_KERNELS(avx2_kernels)
#endif
