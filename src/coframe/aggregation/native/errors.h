/* The sums of validation.py. Factors are below 2**17.5, and a sample has at most 2**28 values, so each sum fits int64. */
#pragma once

#include <stddef.h>
#include <stdint.h>

#include "alignment/native/dispatch.h"

CPU_CLONES static int64_t sum_products(const int32_t *left, const int32_t *right, size_t count) {
    int64_t sum = 0;
    for (size_t index = 0; index < count; index++) sum += (int64_t)left[index] * right[index];
    return sum;
}

/* `blocks` are the estimates at the start and at the end, and then the targets. Set `errors` to the estimated change minus
 * the target's change, and return the squared norm of the latter. */
CPU_CLONES static int64_t subtract_changes(const int16_t *const blocks[4], size_t count, int32_t *restrict errors) {
    const int16_t *first_estimates = blocks[0], *last_estimates = blocks[1], *first_targets = blocks[2], *last_targets = blocks[3];
    int64_t sum = 0;
    for (size_t index = 0; index < count; index++) {
        int32_t change = last_targets[index] - first_targets[index];
        errors[index] = last_estimates[index] - first_estimates[index] - change;
        sum += (uint32_t)change * (uint32_t)change;
    }
    return sum;
}
