/* Passes over the gradient histories of an answer. */
#include "kernels.h"
#include "model/native/arithmetic.h"

ALWAYS_INLINE void advance_weights_body(const int32_t *momenta, const int32_t *step_sizes, size_t count,
                                        int32_t *restrict weights, int16_t *restrict forward_weights) {
    for (size_t cell = 0; cell < count; cell++) {
        forward_weights[cell] = quantize_weight(weights[cell]);
        weights[cell] = advance_weight(weights[cell], momenta[cell], step_sizes[cell]);
    }
}

DEFINE_KERNEL(advance_weights,
              (const int32_t *momenta, const int32_t *step_sizes, size_t count, int32_t *restrict weights,
               int16_t *restrict forward_weights),
              (momenta, step_sizes, count, weights, forward_weights))
