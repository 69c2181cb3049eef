#include "coded_update.h"

#include "alignment/native/dispatch.h"

static inline size_t get_group_length(size_t start, size_t count) { return count - start < GROUP_LENGTH ? count - start : GROUP_LENGTH; }

static uint32_t compute_square_root(uint64_t value) {
    uint64_t root = 0;
    for (uint64_t bit = 1u << 31; bit; bit >>= 1)
        if ((root | bit) * (root | bit) <= value) root |= bit;
    return root;
}

CPU_CLONES void quantize_update(const int32_t *restrict sums, const int32_t *restrict base, size_t count, UpdateFactors factors,
                                CodedUpdate update) {
    for (size_t start = 0; start < count; start += GROUP_LENGTH) {
        size_t length = get_group_length(start, count);
        int8_t *restrict codes = update.codes + start;
        int32_t *step = update.steps + start / GROUP_LENGTH, values[GROUP_LENGTH];
        int64_t previous_factor = *step * factors.momentum, squared_norm = 0; /* At most 2**14 * 2**46. */
        for (size_t index = 0; index < length; index++) {
            int64_t value = sums[start + index] * factors.sum - base[start + index] * factors.decay + codes[index] * previous_factor;
            values[index] = clamp_magnitude(shift_right(value, 24), MAX_UPDATE_STEP);
            squared_norm += (int64_t)values[index] * values[index];
        }
        uint32_t rms = compute_square_root(squared_norm / length);
        *step = rms ? rms : 1;
        int64_t reciprocal = ((int64_t)1 << 36) / *step;
        for (size_t index = 0; index < length; index++)
            codes[index] = clamp_magnitude(shift_right(values[index] * reciprocal, 36), MAX_UPDATE_CODE);
    }
}

CPU_CLONES unsigned __int128 apply_codes(const int32_t *base, CodedUpdate update, int32_t *weights, size_t count, int32_t limit) {
    unsigned __int128 squared_norm = 0;
    for (size_t start = 0; start < count; start += GROUP_LENGTH) {
        size_t length = get_group_length(start, count);
        const int8_t *codes = update.codes + start;
        int32_t step = update.steps[start / GROUP_LENGTH], code_norm = 0; /* At most 2**14 * 2**14. */
        for (size_t index = 0; index < length; index++) code_norm += (int16_t)codes[index] * (int16_t)codes[index];
#pragma GCC ivdep /* weights is either base or disjoint from it. */
        for (size_t index = 0; index < length; index++) {
            int32_t weight = base[start + index] + codes[index] * step; /* At most 2**27 + 2**30. */
            weight = weight < -limit ? -limit : weight;
            weights[start + index] = weight > limit ? limit : weight;
        }
        squared_norm += (unsigned __int128)((int64_t)step * step) * code_norm;
    }
    return squared_norm;
}
