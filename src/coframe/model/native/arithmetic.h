/* The model's scalar arithmetic. Qn denotes n fractional bits. Compile with -fwrapv.
 *
 * Matmul accumulators are int32 and wrap modulo 2^32. An honest forward accumulator is a Q22 pre-activation,
 * so it wraps only past +-512, and the activation itself saturates at +-32. */
#ifndef COFRAME_MODEL_ARITHMETIC_H
#define COFRAME_MODEL_ARITHMETIC_H

#include <stdint.h>

#define INT16_LIMIT 32767
#define WEIGHT_BITS 12
#define FORWARD_SHIFT 12 /* Q24 master weight to Q12 forward weight */
#define MASTER_LIMIT (INT16_LIMIT << FORWARD_SHIFT)
#define WEIGHT_GRADIENT_SHIFT 6
#define DELTA_SCALE_BITS 16
#define LEAK_SHIFT 3

static inline int32_t clamp_value(int32_t value, int32_t minimum, int32_t maximum) {
    value = value < minimum ? minimum : value;
    return value > maximum ? maximum : value;
}

/* Divides by 2^shift for shift >= 1, rounding half up. Exact for every int32. */
static inline int32_t shift_right(int32_t value, int shift) {
    return (value >> shift) + ((value >> (shift - 1)) & 1);
}

static inline int32_t requantize(int32_t value, int shift, int32_t minimum) {
    return clamp_value(shift_right(value, shift), minimum, INT16_LIMIT);
}

/* A shift of 0 is the identity. */
static inline int32_t apply_leaky_relu(int32_t value, int shift) { return value > 0 ? value : value >> shift; }

/* Requantizes a backward accumulator to the nearest odd integer. */
static inline int32_t apply_leaky_mask(int32_t value, int32_t gate) {
    return clamp_value((gate > 0 ? value : value >> LEAK_SHIFT) >> WEIGHT_BITS, -INT16_LIMIT, INT16_LIMIT) | 1;
}

static inline int32_t round_weight(int32_t weight) {
    return (clamp_value(weight, -MASTER_LIMIT, MASTER_LIMIT) + (1 << (FORWARD_SHIFT - 1))) >> FORWARD_SHIFT;
}

static inline int16_t quantize_weight(int32_t weight) { return (int16_t)round_weight(weight); }

/* |momentum| <= 2^25, so the sum is at most 2^28. Rounding toward zero lets the momentum decay to 0. */
static inline int32_t advance_momentum(int32_t momentum, int32_t gradient) {
    return (7 * momentum + shift_right(gradient, WEIGHT_GRADIENT_SHIFT)) / 8;
}

static inline int32_t advance_weight(int32_t weight, int32_t momentum, int32_t step_size) {
    int32_t step = momentum > 0 ? step_size : 0;
    step = momentum < 0 ? -step_size : step;
    return clamp_value(weight - step, -MASTER_LIMIT, MASTER_LIMIT);
}

#endif
