/* APPLY_LAYER, a part of execute.h. It quantizes each block of weights just before the block's products, and fetches
 * the next block during them, so the products hide the time to read the weights and the delta from memory. */

static inline struct input_block get_input_block(const struct matrix *scratch, ptrdiff_t block, ptrdiff_t batch_size) {
    int16_t *values = get_row16(scratch, block), *offsets = values + batch_size * BLOCK_LENGTH;
    return (struct input_block){values, (uint16_t *)offsets, offsets + batch_size * BLOCK_LENGTH};
}

/* Every panel then reads the block sequentially. */
TARGET static void copy_input_block(const struct matrix *output, ptrdiff_t block) {
    const struct matrix *inputs = output + 1;
    struct input_block target = get_input_block(output + 2, block, inputs->row_count);
    ptrdiff_t start = block * BLOCK_LENGTH, length = get_minimum(BLOCK_LENGTH, inputs->column_count - start);
    if (length < BLOCK_LENGTH) memset(target.values, 0, inputs->row_count * BLOCK_LENGTH * sizeof(int16_t));
    for (ptrdiff_t row = 0; row < inputs->row_count; row++) {
        int16_t *values = target.values + row * BLOCK_LENGTH;
        if (length == BLOCK_LENGTH) memcpy(values, get_row16(inputs, row) + start, BLOCK_LENGTH * sizeof(int16_t));
        else memcpy(values, get_row16(inputs, row) + start, length * sizeof(int16_t));
    }
    target.pair_counts[0] = -1;
#ifdef SKIPS_ZEROS
    if (output->column_count > PANEL_WIDTH) compress_inputs(target, inputs->row_count); /* One panel does not repay it. */
#endif
}

static inline const int8_t *get_delta_address(const struct matrix *delta, ptrdiff_t row, ptrdiff_t panel) {
    return (const int8_t *)delta->data + (row * delta->stride + panel * PANEL_WIDTH) * delta->item_size;
}

/* Writes one row of a panel: the weights plus the scaled delta. */
TARGET static inline __attribute__((always_inline)) void add_delta_row(int32_t *restrict target, const struct instruction *instruction,
                                                                       ptrdiff_t row, ptrdiff_t panel) {
    const struct matrix *delta = &instruction->operands[4];
    const int32_t *weights = get_row32(&instruction->operands[3], row) + panel * PANEL_WIDTH;
    int32_t scale = instruction->parameters[1];
    if (!delta->data) memcpy(target, weights, PANEL_WIDTH * sizeof *target);
    else if (delta->item_size == 4) {
        const int32_t *values = get_row32(delta, row) + panel * PANEL_WIDTH;
        for (int column = 0; column < PANEL_WIDTH; column++) target[column] = add_scaled_delta(weights[column], values[column], scale);
    } else {
        /* Equal to add_scaled_delta of code * step. Splitting step * scale keeps both products within 32 bits. */
        const int8_t *codes = get_delta_address(delta, row, panel);
        int64_t factor = (int64_t)instruction->parameters[3] * scale;
        int32_t high = factor >> DELTA_SCALE_BITS, low = factor - ((int64_t)high << DELTA_SCALE_BITS);
        for (int column = 0; column < PANEL_WIDTH; column++)
            target[column] = weights[column] + codes[column] * high + ((codes[column] * low + (1 << (DELTA_SCALE_BITS - 1))) >> DELTA_SCALE_BITS);
    }
}

/* Writes row_count weight rows of a panel, from first_row on, in the packed order. */
TARGET static void quantize_pairs(int16_t *target, const struct instruction *instruction, ptrdiff_t first_row,
                                  ptrdiff_t row_count, ptrdiff_t panel) {
    for (ptrdiff_t index = 0; index < row_count; index += 2, target += PAIR_ROW_LENGTH) {
        int32_t even[PANEL_WIDTH] ALIGNED, odd[PANEL_WIDTH] ALIGNED;
        add_delta_row(even, instruction, first_row + index, panel);
        if (index + 1 < row_count) add_delta_row(odd, instruction, first_row + index + 1, panel);
        else memset(odd, 0, sizeof odd);
        /* Building each pair in an int32 lane needs no shuffle. */
        for (int column = 0; column < PANEL_WIDTH; column++)
            ((pair *)target)[column] = (round_weight(even[column]) & 0xffff) | (uint32_t)round_weight(odd[column]) << 16;
    }
}

/* Rows past the last one continue in the next panel. Without always_inline, GCC drops the call as having no effect. */
static inline __attribute__((always_inline)) void prefetch_weight_row(const struct matrix *output, ptrdiff_t row,
                                                                      ptrdiff_t panel) {
    const struct matrix *weights = output + 3, *delta = output + 4, *packed = output + 5;
    ptrdiff_t input_count = output[1].column_count;
    if (row >= input_count) row -= input_count, panel++;
    if (row >= input_count || panel * PANEL_WIDTH >= output->column_count) return;
    /* A row that does not start on a cache line touches one more. */
    for (int index = 0; weights->data && index <= PANEL_WIDTH; index += CACHE_LINE_SIZE / sizeof(int32_t))
        __builtin_prefetch(get_row32(weights, row) + panel * PANEL_WIDTH + index, 0, 2);
    for (int index = 0; delta->data && index <= PANEL_WIDTH * delta->item_size; index += CACHE_LINE_SIZE)
        __builtin_prefetch(get_delta_address(delta, row, panel) + index, 0, 2);
    for (int index = 0; packed->data && index < PANEL_WIDTH; index += CACHE_LINE_SIZE / sizeof(int16_t))
        __builtin_prefetch(get_row16(packed, panel) + row * PANEL_WIDTH + index, 0, 2);
}

/* Adds the products of one block of inputs and its packed weights to sums. */
TARGET static void add_block_products(int32_t sums[][PANEL_WIDTH], const struct matrix *output, const int16_t *weights,
                                      ptrdiff_t start, ptrdiff_t length, ptrdiff_t panel) {
    ptrdiff_t batch_size = output->row_count, prefetched_count = 0;
    struct input_block inputs = get_input_block(output + 2, start / BLOCK_LENGTH, batch_size);
    struct tile tile = {NULL, BLOCK_LENGTH / 2, 1, divide_up(length, 2), weights, NULL, NULL, 1};
#ifdef SKIPS_ZEROS
    int is_sparse = inputs.pair_counts[0] >= 0;
    int16_t weight_rows[BLOCK_LENGTH * PANEL_WIDTH] ALIGNED;
    if (is_sparse) split_pairs(weight_rows, weights, tile.pair_count);
#endif
    for (ptrdiff_t row = 0, row_count; row < batch_size; row += row_count) {
        for (; prefetched_count * batch_size < get_minimum(row + TILE_ROW_COUNT, batch_size) * length; prefetched_count++)
            prefetch_weight_row(output, start + BLOCK_LENGTH + prefetched_count, panel);
#ifdef SKIPS_ZEROS
        if (is_sparse) {
            row_count = get_minimum(TILE_ROW_COUNT, batch_size - row);
            add_sparse_rows(sums[row], weight_rows, &inputs, row_count);
            continue;
        }
#endif
        tile.left = (const pair *)(inputs.values + row * BLOCK_LENGTH);
        tile.prefetch = (const char *)tile.left;
        tile.output = sums[row];
        /* The kernel reads a tile's rows in turns, which defeats the hardware prefetcher. */
        for (int index = 0; index < TILE_ROW_COUNT * BLOCK_LENGTH; index += CACHE_LINE_SIZE / sizeof(int16_t))
            __builtin_prefetch(inputs.values + (row + TILE_ROW_COUNT) * BLOCK_LENGTH + index);
        row_count = multiply_rows(&tile, batch_size - row);
    }
}

TARGET static void apply_layer_panel(const struct instruction *instruction, ptrdiff_t panel) {
    const struct matrix *output = instruction->operands, *weights = output + 3, *packed = output + 5;
    int32_t sums[MAXIMUM_BATCH_SIZE][PANEL_WIDTH] ALIGNED;
    int16_t buffer[BLOCK_LENGTH * PANEL_WIDTH] ALIGNED;
    memset(sums, 0, output->row_count * sizeof sums[0]);
    for (ptrdiff_t start = 0; start < output[1].column_count; start += BLOCK_LENGTH) {
        ptrdiff_t length = get_minimum(BLOCK_LENGTH, output[1].column_count - start);
        int16_t *block = packed->data ? get_row16(packed, panel) + start * PANEL_WIDTH : buffer;
        if (weights->data) quantize_pairs(block, instruction, start, length, panel);
        add_block_products(sums, output, block, start, length, panel);
    }
    int32_t minimum = instruction->parameters[0], leak_shift = instruction->parameters[2];
    for (ptrdiff_t row = 0; row < output->row_count; row++) {
        int16_t *target = get_row16(output, row) + panel * PANEL_WIDTH;
        for (int column = 0; column < PANEL_WIDTH; column++)
            target[column] = (int16_t)apply_leaky_relu(requantize(sums[row][column], WEIGHT_BITS, minimum), leak_shift);
    }
}

TARGET static void run_layer_item(const struct instruction *instruction, ptrdiff_t item) {
    if (item < instruction->setup_count) copy_input_block(instruction->operands, item);
    else apply_layer_panel(instruction, item - instruction->setup_count);
}
