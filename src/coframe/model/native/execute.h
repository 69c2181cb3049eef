/* The instruction bodies, compiled once for each instruction set. The including file defines:
 *   TARGET           the function attribute that selects the instruction set
 *   EXECUTE          the name of the entry point
 *   multiply_tile    (const struct tile *, row_count) for the constant row counts 1, 2, 4 and 6
 *   transpose_pairs  (source, source_stride, target, target_stride) for 8 x 8 pairs
 *   LANE_COUNT       the int32 values of the vector type lanes
 *   load_codes       (const int8_t *) returns lanes
 *   pack_pairs       (even, odd) returns lanes of int16 pairs, each value clamped to INT16_LIMIT in magnitude
 *   FETCHES_LISTED_LINES  optionally 1, if multiply_tile prefetches the tile's listed_lines
 *   SKIPS_ZEROS      optionally, if it defines the functions of sparse_avx2.h
 *   HAS_WINOGRAD     optionally, if it defines those of winograd_avx2.h */
#include <string.h>

#include "arithmetic.h"

#define TILE_ROW_COUNT 6
#ifndef FETCHES_LISTED_LINES
#define FETCHES_LISTED_LINES 0
#endif

static const int16_t ZERO_ROW[PANEL_WIDTH];

/* Multiplies up to TILE_ROW_COUNT rows and returns how many. */
TARGET static ptrdiff_t multiply_rows(const struct tile *tile, ptrdiff_t remaining_count) {
    if (remaining_count >= 6 && remaining_count != 8) return multiply_tile(tile, 6), 6;
    if (remaining_count >= 4) return multiply_tile(tile, 4), 4;
    if (remaining_count >= 2) return multiply_tile(tile, 2), 2;
    return multiply_tile(tile, 1), 1;
}

TARGET static inline void interleave_rows(int16_t *restrict target, const int16_t *restrict even,
                                          const int16_t *restrict odd, ptrdiff_t count) {
    for (ptrdiff_t column = 0; column < count; column++) {
        target[2 * column] = even[column];
        target[2 * column + 1] = odd[column];
    }
}

TARGET static void pack_panel(const struct matrix *packed, const struct matrix *source, ptrdiff_t panel) {
    ptrdiff_t start = panel * PANEL_WIDTH, count = get_minimum(PANEL_WIDTH, source->column_count - start);
    for (ptrdiff_t row = 0; row < source->row_count; row += 2) {
        int16_t *target = get_row16(packed, panel) + row * PANEL_WIDTH;
        const int16_t *even = get_row16(source, row) + start;
        const int16_t *odd = row + 1 < source->row_count ? even + source->stride : ZERO_ROW;
        if (count == PANEL_WIDTH) interleave_rows(target, even, odd, PANEL_WIDTH);
        else interleave_rows(target, even, odd, count);
    }
}

TARGET static void multiply_panel(const struct matrix *output, ptrdiff_t item, ptrdiff_t item_length) {
    const struct matrix *left = output + 1, *right = output + 2;
    ptrdiff_t items_per_panel = divide_up(output->row_count, item_length), panel = item / items_per_panel;
    ptrdiff_t row = item % items_per_panel * item_length, end_row = get_minimum(row + item_length, output->row_count);
    ptrdiff_t start = panel * PANEL_WIDTH, count = get_minimum(PANEL_WIDTH, output->column_count - start);
    int32_t sums[TILE_ROW_COUNT][PANEL_WIDTH] ALIGNED;
    struct tile tile = {NULL, left->stride / 2, 1, get_pair_count(right), get_row16(right, panel), NULL, sums[0]};
    /* The first four tiles each prefetch a quarter of the next panel. */
    ptrdiff_t quarter = panel + 1 < right->row_count ? row / TILE_ROW_COUNT : 4;
    for (; row < end_row; quarter++) {
        tile.left = (const pair *)get_row16(left, row);
        tile.prefetch = quarter < 4 ? (const char *)get_row16(right, panel + 1) + quarter * tile.pair_count * CACHE_LINE_SIZE
                                    : (const char *)tile.panel;
        ptrdiff_t row_count = multiply_rows(&tile, end_row - row);
        for (ptrdiff_t index = 0; index < row_count; index++, row++) {
            if (count == PANEL_WIDTH) memcpy(get_row32(output, row) + start, sums[index], sizeof sums[index]);
            else memcpy(get_row32(output, row) + start, sums[index], count * sizeof(int32_t));
        }
    }
}

/* Returns the tile for rows of left' @ right within the given panels of left and right. */
static inline struct tile get_transposed_tile(const struct matrix *left, const struct matrix *right, ptrdiff_t block,
                                              ptrdiff_t panel, int32_t *output) {
    const int16_t *data = get_row16(right, panel);
    return (struct tile){(const pair *)get_row16(left, block), 1, PANEL_WIDTH, get_pair_count(left), data,
                         (const char *)data, output};
}

TARGET static void multiply_transposed_block(const struct matrix *output, ptrdiff_t block) {
    ptrdiff_t end_row = get_minimum((block + 1) * PANEL_WIDTH, output->row_count);
    int32_t sums[TILE_ROW_COUNT][PANEL_WIDTH] ALIGNED;
    for (ptrdiff_t start = 0; start < output->column_count; start += PANEL_WIDTH) {
        struct tile tile = get_transposed_tile(output + 1, output + 2, block, start / PANEL_WIDTH, sums[0]);
        ptrdiff_t count = get_minimum(PANEL_WIDTH, output->column_count - start);
        for (ptrdiff_t row = block * PANEL_WIDTH; row < end_row;) {
            ptrdiff_t row_count = multiply_rows(&tile, end_row - row);
            for (ptrdiff_t index = 0; index < row_count; index++, row++, tile.left++)
                memcpy(get_row32(output, row) + start, sums[index], count * sizeof(int32_t));
        }
    }
}

/* Writes one block of forward weights into the forward strips and, transposed, into the backward strips. */
TARGET static void store_strips(const int16_t weights[][PANEL_WIDTH], ptrdiff_t row_count, const struct matrix *forward,
                                const struct matrix *backward, ptrdiff_t block, ptrdiff_t panel) {
    int16_t *target = get_row16(forward, panel) + block * PANEL_WIDTH * PANEL_WIDTH;
    for (ptrdiff_t row = 0; row < row_count; row += 2)
        interleave_rows(target + row * PANEL_WIDTH, weights[row], row + 1 < row_count ? weights[row + 1] : ZERO_ROW,
                        PANEL_WIDTH);
    if (block >= backward->row_count) return;
    pair *transposed = (pair *)(get_row16(backward, block) + panel * PANEL_WIDTH * PANEL_WIDTH);
    for (int column = 0; column < PANEL_WIDTH / 2; column += 8)
        for (int row = 0; row < PANEL_WIDTH; row += 8)
            transpose_pairs((const pair *)weights[row] + column, PANEL_WIDTH / 2,
                            transposed + column * PANEL_WIDTH + row, PANEL_WIDTH);
}

/* The rows of a block are a page or more apart, which defeats the hardware prefetcher. */
static inline void prefetch_next_panel(const int32_t *row) {
    for (int column = 0; column < PANEL_WIDTH; column += CACHE_LINE_SIZE / sizeof(int32_t))
        __builtin_prefetch(row + PANEL_WIDTH + column, 0, 2);
}

/* Fetches one row's share of the lines that store_strips is about to write. */
static inline __attribute__((always_inline)) void prefetch_strips(const struct matrix *strips, ptrdiff_t panel,
                                                                  ptrdiff_t block, ptrdiff_t row) {
    for (int column = 0; panel < strips->row_count && column < PANEL_WIDTH; column += CACHE_LINE_SIZE / sizeof(int16_t))
        __builtin_prefetch(get_row16(strips, panel) + (block * PANEL_WIDTH + row) * PANEL_WIDTH + column, 1, 2);
}

TARGET static inline void quantize_row(int16_t *restrict target, const int32_t *restrict weights) {
    for (int column = 0; column < PANEL_WIDTH; column++) target[column] = quantize_weight(weights[column]);
}

TARGET static void quantize_block(const struct matrix *weights, ptrdiff_t block) {
    ptrdiff_t first_row = block * PANEL_WIDTH, row_count = get_minimum(PANEL_WIDTH, weights->row_count - first_row);
    int16_t values[PANEL_WIDTH][PANEL_WIDTH] ALIGNED;
    for (ptrdiff_t start = 0; start < weights->column_count; start += PANEL_WIDTH) {
        for (ptrdiff_t row = 0; row < row_count; row++) quantize_row(values[row], get_row32(weights, first_row + row) + start);
        store_strips(values, row_count, weights + 1, weights + 2, block, start / PANEL_WIDTH);
    }
}

#include "layer.h"

TARGET static inline void apply_row(int32_t *restrict weights, int32_t *restrict momentum,
                                    const int32_t *restrict gradients, ptrdiff_t count, int32_t step_size) {
    for (ptrdiff_t column = 0; column < count; column++) {
        momentum[column] = advance_momentum(momentum[column], gradients[column]);
        weights[column] = advance_weight(weights[column], momentum[column], step_size);
    }
}

/* The weight gradient never leaves the L1 cache: each tile goes straight through the optimizer into the strips. */
TARGET static void update_block(const struct matrix *weights, ptrdiff_t step, ptrdiff_t item, ptrdiff_t item_length) {
    const struct matrix *momentum = weights + 1, *forward = weights + 5;
    ptrdiff_t items_per_block = divide_up(weights->column_count, item_length), block = item / items_per_block;
    ptrdiff_t start = item % items_per_block * item_length, end = get_minimum(start + item_length, weights->column_count);
    int32_t step_size = get_row32(weights + 4, 0)[step], sums[TILE_ROW_COUNT][PANEL_WIDTH] ALIGNED;
    ptrdiff_t first_row = block * PANEL_WIDTH, row_count = get_minimum(PANEL_WIDTH, weights->row_count - first_row);
    int16_t values[PANEL_WIDTH][PANEL_WIDTH] ALIGNED;
    for (; start < end; start += PANEL_WIDTH) {
        ptrdiff_t panel = start / PANEL_WIDTH, count = get_minimum(PANEL_WIDTH, weights->column_count - start);
        struct tile tile = get_transposed_tile(weights + 2, weights + 3, block, panel, sums[0]);
        for (ptrdiff_t row = 0; row < row_count;) {
            ptrdiff_t tile_row_count = multiply_rows(&tile, row_count - row);
            for (ptrdiff_t index = 0; index < tile_row_count; index++, row++, tile.left++) {
                int32_t *weight_row = get_row32(weights, first_row + row) + start;
                int32_t *momentum_row = get_row32(momentum, first_row + row) + start;
                if (count < PANEL_WIDTH) {
                    apply_row(weight_row, momentum_row, sums[index], count, step_size);
                    continue;
                }
                prefetch_next_panel(weight_row);
                prefetch_next_panel(momentum_row);
                prefetch_strips(forward, panel, block, row);
                prefetch_strips(forward + 1, block, panel, row);
                apply_row(weight_row, momentum_row, sums[index], PANEL_WIDTH, step_size);
                quantize_row(values[row], weight_row);
            }
        }
        if (forward->data) store_strips(values, row_count, forward, forward + 1, block, panel);
    }
}

TARGET static void evaluate_chunk(const struct instruction *instruction, ptrdiff_t chunk) {
    const struct matrix *output = &instruction->operands[0];
    ptrdiff_t start = chunk * EXPRESSION_CHUNK_LENGTH;
    ptrdiff_t count = get_minimum(EXPRESSION_CHUNK_LENGTH, output->column_count - start);
    int32_t stack[EXPRESSION_STACK_DEPTH][EXPRESSION_CHUNK_LENGTH] ALIGNED;
    int depth = 0;
#define FOR_EACH for (ptrdiff_t i = 0; i < count; i++)
    for (int index = 0; index < instruction->parameter_count; index += 3) {
        int32_t token = instruction->parameters[index], argument = instruction->parameters[index + 1];
        int32_t minimum = instruction->parameters[index + 2];
        depth += token == CELL ? 1 : token == REQUANTIZE || token == LEAKY_RELU ? 0 : -1;
        int32_t *restrict top = stack[depth - 1];
        const int32_t *restrict right = top + EXPRESSION_CHUNK_LENGTH;
        if (token == CELL && output[argument].item_size == 4) {
            const int32_t *restrict source = get_row32(output + argument, 0) + start;
            FOR_EACH top[i] = source[i];
        } else if (token == CELL) {
            const int16_t *restrict source = get_row16(output + argument, 0) + start;
            FOR_EACH top[i] = source[i];
        } else if (token == REQUANTIZE && argument) {
            FOR_EACH top[i] = requantize(top[i], argument, minimum);
        } else if (token == REQUANTIZE) {
            FOR_EACH top[i] = clamp_value(top[i], minimum, INT16_LIMIT);
        } else if (token == ADD) {
            FOR_EACH top[i] += right[i];
        } else if (token == SUBTRACT) {
            FOR_EACH top[i] -= right[i];
        } else if (token == LEAKY_RELU) {
            FOR_EACH top[i] = apply_leaky_relu(top[i], LEAK_SHIFT);
        } else if (token == LEAKY_MASK) {
            FOR_EACH top[i] = apply_leaky_mask(top[i], right[i]);
        } else {
            FOR_EACH top[i] &= -(right[i] > 0);
        }
    }
    if (output->item_size == 4) {
        memcpy(get_row32(output, 0) + start, stack[0], count * sizeof(int32_t));
    } else {
        int16_t *restrict target = get_row16(output, 0) + start;
        FOR_EACH target[i] = (int16_t)stack[0][i];
    }
#undef FOR_EACH
}

static void replay_history(int32_t *weights, const int32_t *gradients, const int32_t *step_sizes, ptrdiff_t step_count) {
    int32_t momentum = 0;
    for (ptrdiff_t step = 0; step < step_count; step++) {
        momentum = advance_momentum(momentum, gradients[step]);
        weights[step + 1] = advance_weight(weights[step], momentum, step_sizes[step]);
    }
}

static inline void copy_row(const struct matrix *target, ptrdiff_t target_row, ptrdiff_t source_row) {
    memmove(get_row16(target, target_row), get_row16(target + 1, source_row), target->column_count * sizeof(int16_t));
}

TARGET static void combine_rows(const struct matrix *output, ptrdiff_t chunk) {
    const struct matrix *factors = output + 1, *source = output + 2;
    ptrdiff_t start = chunk * EXPRESSION_CHUNK_LENGTH, length = get_minimum(EXPRESSION_CHUNK_LENGTH, output->column_count - start);
    int32_t widened[EXPRESSION_CHUNK_LENGTH] ALIGNED, *restrict bits = get_row32(output, factors->row_count) + start;
    for (ptrdiff_t row = 0; row < source->row_count; row++) {
        const int32_t *values = source->item_size == 4 ? get_row32(source, row) + start : widened;
        if (source->item_size == 2)
            for (ptrdiff_t column = 0; column < length; column++) widened[column] = get_row16(source, row)[start + column];
        for (ptrdiff_t column = 0; column < length; column++) bits[column] |= values[column] ^ values[column] >> 31;
        for (ptrdiff_t index = 0; index < factors->row_count; index++) {
            int32_t factor = get_row32(factors, index)[row], *restrict sums = get_row32(output, index) + start;
            for (ptrdiff_t column = 0; column < length; column++) sums[column] += factor * values[column];
        }
    }
}

TARGET void EXECUTE(const struct instruction *instruction, ptrdiff_t step, ptrdiff_t first_item, ptrdiff_t end_item) {
    const struct matrix *output = &instruction->operands[0];
    int32_t parameter = instruction->parameters[0];
    for (ptrdiff_t item = first_item; item < end_item; item++) {
        switch (instruction->opcode) {
        case COPY: copy_row(output, item, item); break;
        case GATHER: copy_row(output, item, (uint32_t)get_row32(output + 2, step)[item] % output[1].row_count); break;
        case PACK: pack_panel(output, output + 1, item); break;
        case MULTIPLY: multiply_panel(output, item, instruction->item_length); break;
        case MULTIPLY_TRANSPOSED: multiply_transposed_block(output, item); break;
        case APPLY_LAYER: run_layer_item(instruction, item); break;
        case COMBINE_ROWS: combine_rows(output, item); break;
        case EVALUATE: evaluate_chunk(instruction, item); break;
        case QUANTIZE: quantize_block(output, item); break;
        case UPDATE: update_block(output, step, item, instruction->item_length); break;
        case APPLY_GRADIENTS:
            apply_row(get_row32(output, item), get_row32(output + 1, item), get_row32(output + 2, item),
                      output->column_count, parameter);
            break;
        case REPLAY:
            replay_history(get_row32(output, item), get_row32(output + 1, item), get_row32(output + 2, item),
                           output->column_count - 1);
            break;
        }
    }
}
