/* The vector kernels for AVX-512 with VNNI. */
#if defined(__x86_64__)
#pragma GCC target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,prefer-vector-width=512")
#include <immintrin.h>

#define VECTOR_SIZE 64
#include "vector_kernels.h"

/* With the intrinsic, GCC 12 copies each sum to another register and back. */
ALWAYS_INLINE int32s_t add_pair_products(int32s_t sums, int32s_t left, int32s_t right) {
    __asm__("vpdpwssd %2, %1, %0" : "+v"(sums) : "v"(left), "v"(right));
    return sums;
}

ALWAYS_INLINE uint64s_t multiply_low_words(uint64s_t left, uint64s_t right) {
    return (uint64s_t)_mm512_mul_epu32((__m512i)left, (__m512i)right);
}

ALWAYS_INLINE int64s_t multiply_signed_words(int64s_t left, int64s_t right) {
    return (int64s_t)_mm512_mul_epi32((__m512i)left, (__m512i)right);
}

#include "field.h"
#include "packed_trace.h"
#include "parities.h"
#include "transform.h"

DEFINE_VECTOR_KERNELS(avx512_vnni_kernels)
#endif
