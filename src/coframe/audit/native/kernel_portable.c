/* The vector kernels in generic C, for every processor. */
#define VECTOR_SIZE 16
#include "vector_kernels.h"

/* Add the products of both int16 halves of each word. */
ALWAYS_INLINE int32s_t add_pair_products(int32s_t sums, int32s_t left, int32s_t right) {
    return sums + (left << 16 >> 16) * (right << 16 >> 16) + (left >> 16) * (right >> 16);
}

ALWAYS_INLINE uint64s_t multiply_low_words(uint64s_t left, uint64s_t right) {
    return (uint64s_t){(uint32_t)left[0] * (uint64_t)(uint32_t)right[0], (uint32_t)left[1] * (uint64_t)(uint32_t)right[1]};
}

ALWAYS_INLINE int64s_t multiply_signed_words(int64s_t left, int64s_t right) {
    return (int64s_t){(int32_t)left[0] * (int64_t)(int32_t)right[0], (int32_t)left[1] * (int64_t)(int32_t)right[1]};
}

#include "field.h"
#include "packed_trace.h"
#include "parities.h"
#include "transform.h"

DEFINE_VECTOR_KERNELS(portable_kernels)
