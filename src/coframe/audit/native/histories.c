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

ALWAYS_INLINE void replay_histories_body(const int32_t *step_sizes, size_t step_count, int32_t *restrict entries,
                                         int32_t *restrict weights, int16_t *restrict forward_weights) {
    int32_t momenta[LANE_COUNT] = {0};
    for (size_t first = 0; first < step_count * LANE_COUNT; first += LANE_COUNT) {
        FOR_EACH_LANE entries[first + lane] = momenta[lane] = advance_momentum(momenta[lane], entries[first + lane] * (1 << HISTORY_SHIFT));
        advance_weights_body(momenta, step_sizes + first, LANE_COUNT, weights, forward_weights + first);
    }
}

DEFINE_KERNEL(replay_histories,
              (const int32_t *step_sizes, size_t step_count, int32_t *restrict entries, int32_t *restrict weights,
               int16_t *restrict forward_weights),
              (step_sizes, step_count, entries, weights, forward_weights))
