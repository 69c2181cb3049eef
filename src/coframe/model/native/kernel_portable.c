/* Plain C for every processor. The compiler vectorizes it for the baseline instruction set. */
#include "instruction.h"

#define TARGET
#define EXECUTE execute_portable

static inline void multiply_tile(const struct tile *tile, const int row_count) {
    for (int row = 0; row < row_count; row++) {
        int32_t sums[PANEL_WIDTH] = {0};
        for (ptrdiff_t index = 0; index < tile->pair_count; index++) {
            const int16_t *factors = (const int16_t *)(tile->left + row * tile->row_stride + index * tile->pair_stride);
            const int16_t *columns = tile->panel + index * PAIR_ROW_LENGTH;
            for (int column = 0; column < PANEL_WIDTH; column++)
                sums[column] += factors[0] * columns[2 * column] + factors[1] * columns[2 * column + 1];
        }
        int32_t *output = tile->output + row * PANEL_WIDTH;
        for (int column = 0; column < PANEL_WIDTH; column++)
            output[column] = sums[column] + (tile->is_accumulating ? output[column] : 0);
    }
}

static inline void transpose_pairs(const pair *source, ptrdiff_t source_stride, pair *target, ptrdiff_t target_stride) {
    for (int row = 0; row < 8; row++)
        for (int column = 0; column < 8; column++)
            target[column * target_stride + row] = source[row * source_stride + column];
}

#define LANE_COUNT 4
typedef int32_t lanes __attribute__((vector_size(4 * LANE_COUNT), aligned(2), may_alias));

static inline lanes load_codes(const int8_t *codes) { return (lanes){codes[0], codes[1], codes[2], codes[3]}; }

static inline lanes clamp_lanes(lanes values) {
    lanes is_low = values < -INT16_MAX, is_high = values > INT16_MAX;
    return (values & ~(is_low | is_high)) | (is_low & -INT16_MAX) | (is_high & INT16_MAX);
}

static inline lanes pack_pairs(lanes even, lanes odd) { return (clamp_lanes(even) & 0xffff) | clamp_lanes(odd) * 65536; }

#include "execute.h"
