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
#ifdef HAS_WINOGRAD
    if (target.pair_counts[0] < 0) compute_row_terms(target, inputs->row_count);
#endif
}

static inline const int8_t *get_delta_address(const struct matrix *delta, ptrdiff_t row, ptrdiff_t panel) {
    return (const int8_t *)delta->data + (row * delta->stride + panel * PANEL_WIDTH) * delta->item_size;
}

/* The state of quantize_codes. Each lane of the sums takes at most 256 products between two calls of take_product. */
struct code_pass {
    int32_t high_factor, low_factor; /* Splitting step * scale keeps both products within 32 bits. */
    lanes wrapped_sums, high_sums;   /* Of code * weight modulo 2^32, and of code * (weight >> 16). */
};

/* Returns the sum of code * weight. The products with the weights' low 16 bits sum to less than 2^31 in each lane. */
TARGET static inline int64_t take_product(struct code_pass *pass) {
    lanes low_sums = pass->wrapped_sums - pass->high_sums * 65536;
    int64_t product = 0;
    for (int lane = 0; lane < LANE_COUNT; lane++) product += (int64_t)pass->high_sums[lane] * 65536 + low_sums[lane];
    pass->wrapped_sums = pass->high_sums = (lanes){0};
    return product;
}

/* Returns round_weight, without the clamp, of weight + round(code * step * scale / 2^16). */
TARGET static inline __attribute__((always_inline)) lanes quantize_codes(struct code_pass *pass, const int32_t *weight_row,
                                                                         const int8_t *code_row, int measures_product) {
    const int32_t both_halves = (1 << (DELTA_SCALE_BITS - 1)) + (1 << (DELTA_SCALE_BITS + FORWARD_SHIFT - 1));
    lanes weights = *(const lanes *)weight_row, codes = load_codes(code_row);
    if (measures_product) {
        pass->wrapped_sums += codes * weights;
        pass->high_sums += codes * (weights >> 16);
    }
    return (weights + codes * pass->high_factor + ((codes * pass->low_factor + both_halves) >> DELTA_SCALE_BITS)) >> FORWARD_SHIFT;
}

/* quantize_pairs for an int8 delta. */
TARGET static inline __attribute__((always_inline)) int64_t quantize_code_pairs(int16_t *target, const struct instruction *instruction,
                                                                                ptrdiff_t first_row, ptrdiff_t row_count,
                                                                                ptrdiff_t panel, int measures_product) {
    static const int32_t zero_row[PANEL_WIDTH];
    const struct matrix weights = instruction->operands[3], delta = instruction->operands[4];
    int64_t factor = (int64_t)instruction->parameters[3] * instruction->parameters[1], product = 0;
    struct code_pass pass = {factor >> DELTA_SCALE_BITS, factor & ((1 << DELTA_SCALE_BITS) - 1), {0}, {0}};
    for (ptrdiff_t index = 0; index < row_count; index += 2, target += PAIR_ROW_LENGTH) {
        const int32_t *even = get_row32(&weights, first_row + index) + panel * PANEL_WIDTH;
        const int8_t *even_codes = get_delta_address(&delta, first_row + index, panel);
        const int32_t *odd = index + 1 < row_count ? even + weights.stride : zero_row;
        const int8_t *odd_codes = index + 1 < row_count ? even_codes + delta.stride : (const int8_t *)zero_row;
#pragma GCC unroll 2
        for (int column = 0; column < PANEL_WIDTH; column += LANE_COUNT) {
            lanes even_weights = quantize_codes(&pass, even + column, even_codes + column, measures_product);
            lanes odd_weights = quantize_codes(&pass, odd + column, odd_codes + column, measures_product);
            *(lanes *)(target + 2 * column) = pack_pairs(even_weights, odd_weights);
        }
        if (measures_product && (index + 2) % (256 * LANE_COUNT / PANEL_WIDTH) == 0) product += take_product(&pass);
    }
    return product + take_product(&pass);
}

/* Returns round_weight, without the clamp, of LANE_COUNT weights plus their scaled int32 delta, if there is one. */
TARGET static inline __attribute__((always_inline)) lanes quantize_values(const struct matrix *weights, const struct matrix *delta,
                                                                          int32_t scale, ptrdiff_t row, ptrdiff_t column) {
    lanes values = *(const lanes *)(get_row32(weights, row) + column);
    if (delta->data) {
        /* Splitting the delta into halves keeps both products within 32 bits, for 0 <= scale <= 2^16. */
        lanes changes = *(const lanes *)(get_row32(delta, row) + column);
        lanes low = (changes & 0xffff) * scale + (1 << (DELTA_SCALE_BITS - 1));
        values += (changes >> DELTA_SCALE_BITS) * scale + (low >> DELTA_SCALE_BITS & 0xffff);
    }
    return ((values >> (FORWARD_SHIFT - 1)) + 1) >> 1;
}

/* Writes row_count weight rows of a panel, from first_row on, in the packed order. Returns the sum of code * weight if
 * the instruction has an operand for it. */
TARGET static int64_t quantize_pairs(int16_t *target, const struct instruction *instruction, ptrdiff_t first_row,
                                     ptrdiff_t row_count, ptrdiff_t panel) {
    const struct matrix weights = instruction->operands[3], delta = instruction->operands[4];
    if (instruction->operands[6].data) return quantize_code_pairs(target, instruction, first_row, row_count, panel, 1);
    if (delta.item_size == 1) return quantize_code_pairs(target, instruction, first_row, row_count, panel, 0);
    int32_t scale = instruction->parameters[1];
    for (ptrdiff_t row = first_row, end_row = first_row + row_count; row < end_row; row += 2)
        for (ptrdiff_t column = panel * PANEL_WIDTH; column < (panel + 1) * PANEL_WIDTH; column += LANE_COUNT, target += 2 * LANE_COUNT) {
            lanes odd = row + 1 < end_row ? quantize_values(&weights, &delta, scale, row + 1, column) : (lanes){0};
            *(lanes *)target = pack_pairs(quantize_values(&weights, &delta, scale, row, column), odd);
        }
    return 0;
}

/* The cache lines of the next block, which the tiles of this block fetch into the L2 cache in equal shares. */
struct prefetch_list {
    ptrdiff_t line_count, share;
    const uintptr_t *next;
    /* A row has at most 5 lines of weights, 5 of the delta and 3 of packed weights. The rest is padding. */
    uintptr_t lines[13 * BLOCK_LENGTH + MAXIMUM_BATCH_SIZE + BLOCK_LENGTH];
};

typedef uintptr_t four_lines __attribute__((vector_size(4 * sizeof(uintptr_t)), aligned(sizeof(uintptr_t)), may_alias));

/* A row has at most 4 lines' worth of bytes. Each row overwrites the surplus addresses of the previous one. */
TARGET static inline void append_rows(struct prefetch_list *list, const void *start, ptrdiff_t row_count, ptrdiff_t row_size, ptrdiff_t stride) {
    ptrdiff_t lines_per_row = divide_up(row_size + (uintptr_t)start % CACHE_LINE_SIZE, CACHE_LINE_SIZE);
    four_lines addresses = (uintptr_t)start + (four_lines){0, 1, 2, 3} * CACHE_LINE_SIZE;
    uintptr_t *target = list->lines + list->line_count;
    for (ptrdiff_t row = 0; row < row_count; row++, addresses += stride, target += lines_per_row) {
        *(four_lines *)target = addresses;
        if (lines_per_row > 4) target[4] = addresses[0] + 4 * CACHE_LINE_SIZE;
    }
    list->line_count += row_count * lines_per_row;
}

/* Lists the block after the one from row start on, which may be in the next panel. */
TARGET static void list_next_block(struct prefetch_list *list, const struct matrix *output, ptrdiff_t start, ptrdiff_t panel,
                                   ptrdiff_t tile_count) {
    const struct matrix *weights = output + 3, *delta = output + 4, *packed = output + 5;
    ptrdiff_t input_count = output[1].column_count;
    /* A block with only the bias row is too short for a fetch, so its predecessor makes that fetch. */
    int is_bias_row = start + 1 == input_count;
    if ((start += BLOCK_LENGTH) + 1 >= input_count) start = 0, panel++;
    ptrdiff_t row_count = is_bias_row || panel * PANEL_WIDTH == output->column_count ? 0 : get_minimum(BLOCK_LENGTH, input_count - start);
    list->line_count = 0;
    if (weights->data)
        append_rows(list, get_row32(weights, start) + panel * PANEL_WIDTH, row_count, PANEL_WIDTH * sizeof(int32_t),
                    weights->stride * sizeof(int32_t));
    if (delta->data)
        append_rows(list, get_delta_address(delta, start, panel), row_count, PANEL_WIDTH * delta->item_size, delta->stride * delta->item_size);
    if (packed->data)
        append_rows(list, get_row16(packed, panel) + start * PANEL_WIDTH, divide_up(row_count, 2), PAIR_ROW_LENGTH * sizeof(int16_t),
                    PAIR_ROW_LENGTH * sizeof(int16_t));
    list->share = divide_up(list->line_count, tile_count);
    list->next = list->lines;
    for (ptrdiff_t index = list->line_count; index < list->share * tile_count + BLOCK_LENGTH / 2; index++) list->lines[index] = (uintptr_t)list;
}

/* Returns the next share, after fetching all but its first deferred_count lines. A burst stalls the products once the
 * processor's miss buffers are full. Without always_inline, GCC drops the fetches as having no effect. */
static inline __attribute__((always_inline)) const uintptr_t *fetch_share(struct prefetch_list *list, ptrdiff_t deferred_count) {
    const uintptr_t *lines = list->next;
    for (ptrdiff_t index = deferred_count; index < list->share; index++) __builtin_prefetch((const void *)lines[index], 0, 2);
    list->next += list->share;
    return lines;
}

/* Adds the products of one block of inputs and its packed weights to sums. */
TARGET static void add_block_products(int32_t sums[][PANEL_WIDTH], const struct matrix *output, const int16_t *weights,
                                      ptrdiff_t start, ptrdiff_t length, ptrdiff_t panel) {
    ptrdiff_t batch_size = output->row_count;
    struct prefetch_list list;
    list_next_block(&list, output, start, panel, divide_up(batch_size, TILE_ROW_COUNT));
    struct input_block inputs = get_input_block(output + 2, start / BLOCK_LENGTH, batch_size);
    struct tile tile = {NULL, BLOCK_LENGTH / 2, 1, divide_up(length, 2), weights, NULL, NULL, 1};
#ifdef SKIPS_ZEROS
    int is_sparse = inputs.pair_counts[0] >= 0;
    int16_t weight_rows[BLOCK_LENGTH * PANEL_WIDTH] ALIGNED;
    if (is_sparse) split_pairs(weight_rows, weights, tile.pair_count);
#endif
    for (ptrdiff_t row = 0, row_count; row < batch_size; row += row_count) {
        tile.listed_lines = fetch_share(&list, FETCHES_LISTED_LINES ? tile.pair_count : 0);
#ifdef SKIPS_ZEROS
        if (is_sparse) {
            row_count = get_minimum(TILE_ROW_COUNT, batch_size - row);
            add_sparse_rows(sums[row], weight_rows, &inputs, row_count);
            continue;
        }
#endif
        tile.left = (const pair *)(inputs.values + row * BLOCK_LENGTH);
        tile.output = sums[row];
        /* The kernel reads a tile's rows in turns, which defeats the hardware prefetcher. */
        for (int index = 0; index < TILE_ROW_COUNT * BLOCK_LENGTH; index += CACHE_LINE_SIZE / sizeof(int16_t))
            __builtin_prefetch(inputs.values + (row + TILE_ROW_COUNT) * BLOCK_LENGTH + index);
        /* Inlined, the kernel has constant strides, and so enough registers. */
        if (FETCHES_LISTED_LINES && batch_size - row >= TILE_ROW_COUNT && length == BLOCK_LENGTH) {
            struct tile full_tile = {tile.left, BLOCK_LENGTH / 2, 1, BLOCK_LENGTH / 2, weights, NULL, tile.output, 1, tile.listed_lines};
            multiply_tile(&full_tile, row_count = TILE_ROW_COUNT);
        } else {
            row_count = multiply_rows(&tile, batch_size - row);
        }
    }
}

#ifdef HAS_WINOGRAD
/* As add_block_products, for a block of BLOCK_LENGTH inputs. Returns 0, and adds nothing, if it cannot be exact. */
TARGET static int add_winograd_products(int32_t sums[][PANEL_WIDTH], struct winograd_terms *terms, const struct matrix *output,
                                        const int16_t *weights, ptrdiff_t start, ptrdiff_t panel) {
    ptrdiff_t batch_size = output->row_count, row = 0;
    struct input_block inputs = get_input_block(output + 2, start / BLOCK_LENGTH, batch_size);
    if (batch_size < 2 * WINOGRAD_ROW_COUNT || inputs.pair_counts[0] >= 0 || !add_winograd_terms(terms, inputs, batch_size, weights)) return 0;
    struct prefetch_list list;
    list_next_block(&list, output, start, panel, batch_size / WINOGRAD_ROW_COUNT);
    for (; row + WINOGRAD_ROW_COUNT <= batch_size; row += WINOGRAD_ROW_COUNT) {
        fetch_share(&list, 0);
        add_winograd_rows(sums[row], inputs.values + row * BLOCK_LENGTH, weights);
    }
    while (row < batch_size) {
        struct tile tile = {(const pair *)(inputs.values + row * BLOCK_LENGTH), BLOCK_LENGTH / 2, 1, BLOCK_LENGTH / 2, weights, NULL, sums[row], 1};
        row += multiply_rows(&tile, batch_size - row);
    }
    return 1;
}
#endif

TARGET static void apply_layer_panel(const struct instruction *instruction, ptrdiff_t panel) {
    const struct matrix *output = instruction->operands, *weights = output + 3, *packed = output + 5, *products = output + 6;
    int32_t sums[MAXIMUM_BATCH_SIZE][PANEL_WIDTH] ALIGNED;
    int16_t buffer[BLOCK_LENGTH * PANEL_WIDTH] ALIGNED;
    int64_t code_product = 0; /* A row adds at most 2^44. */
    memset(sums, 0, output->row_count * sizeof sums[0]);
#ifdef HAS_WINOGRAD
    struct winograd_terms terms = {{0}, {0}};
#endif
    for (ptrdiff_t start = 0; start < output[1].column_count; start += BLOCK_LENGTH) {
        ptrdiff_t length = get_minimum(BLOCK_LENGTH, output[1].column_count - start);
        int16_t *block = packed->data ? get_row16(packed, panel) + start * PANEL_WIDTH : buffer;
        if (weights->data) code_product += quantize_pairs(block, instruction, start, length, panel);
#ifdef HAS_WINOGRAD
        if (length == BLOCK_LENGTH && add_winograd_products(sums, &terms, output, block, start, panel)) continue;
#endif
        add_block_products(sums, output, block, start, length, panel);
    }
#ifdef HAS_WINOGRAD
    subtract_winograd_terms(sums, &terms, output->row_count);
#endif
    if (products->data) memcpy(get_row32(products, 0) + 2 * panel, &code_product, sizeof code_product);
    for (ptrdiff_t row = 0; output[7].data && row < output->row_count; row++)
        memcpy(get_row32(output + 7, row) + panel * PANEL_WIDTH, sums[row], sizeof sums[row]);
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
