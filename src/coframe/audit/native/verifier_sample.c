/* What the first seed selects: challenge.py and step_sample.py. */
#include <stdlib.h>

#include "verifier.h"

enum { SPIKE_RATIO = 13 * UNIT_RATIO / 4, LARGE_STEP_RATIO = 7 * UNIT_RATIO };
enum { BASELINE_STEP_COUNT = 15, MEAN_LEVEL = 1 << 16 };

static void add_cell(verifier_t *verifier, int64_t layer, int64_t row, int64_t column) {
    const tables_t *tables = &verifier->tables;
    const matmul_spec_t *matmul = tables->matmuls + tables->layers[layer].forward_matmul;
    cell_t cell = {layer, row, column, {BIAS_KEY, tables->tensors[tables->layers[layer].gradient_tensor].leaf_offset + column}};
    FOR(index, matmul->operand_count) {
        const slot_spec_t *slot = tables->slots + matmul->first_slot + index;
        const tensor_spec_t *tensor = tables->tensors + slot->tensor;
        if (row >= slot->offset && row < slot->offset + tensor->width) cell.leaves[0] = tensor->leaf_offset + row - slot->offset;
    }
    verifier->cells[verifier->cell_count++] = cell;
}

/* Challenge.cells */
void draw_cells(verifier_t *verifier) {
    const layer_spec_t *layers = verifier->tables.layers;
    int64_t layer_count = verifier->tables.layer_count, scattered_count = 0;
    FOR(layer, layer_count) scattered_count += layers[layer].scattered_count;
    verifier->single_cell_count = scattered_count + layer_count;
    verifier->cells = ALLOCATE(cell_t, verifier->single_cell_count + BLOCK_CELL_COUNT * layer_count);
    const int64_t *offsets = draw_integers(verifier, 0, "cells", scattered_count);
    FOR(layer, layer_count) FOR(interval, layers[layer].scattered_count) {
        int64_t width = layers[layer].width, size = layers[layer].row_count * width;
        int64_t index = (interval * size + *offsets++ % size) / layers[layer].scattered_count;
        add_cell(verifier, layer, index / width, index % width);
    }
    const int64_t *biases = draw_integers(verifier, 0, "biases", layer_count);
    FOR(layer, layer_count) add_cell(verifier, layer, layers[layer].row_count - 1, biases[layer] % layers[layer].width);
    const int64_t *rows = draw_integers(verifier, 0, "block rows", layer_count);
    const int64_t *columns = draw_integers(verifier, 0, "block columns", layer_count);
    FOR(layer, layer_count) FOR(index, BLOCK_CELL_COUNT)
        add_cell(verifier, layer, rows[layer] % ((layers[layer].row_count - 1) / BLOCK_SIDE) * BLOCK_SIDE + index / BLOCK_SIDE,
                 columns[layer] % (layers[layer].width / BLOCK_SIDE) * BLOCK_SIDE + index % BLOCK_SIDE);
}

/* One row of StepSample.ratios. */
void compute_ratios(const verifier_t *verifier, int64_t cell, int64_t *restrict ratios) {
    int64_t step_count = verifier->tables.settings->step_count, scale = verifier->scales[cell];
    const int32_t *history = verifier->histories + cell * step_count;
    const int64_t *factors = verifier->ratio_factors + verifier->cells[cell].layer * step_count;
    FOR(step, step_count) ratios[step] = (abs(history[step]) * scale >> 24) * factors[step] >> 24;
}

/* Return [layer, step]: the mean of the layer's history entries, relative to the mean magnitude of each. */
static int64_t *compute_levels(verifier_t *verifier) {
    int64_t step_count = verifier->tables.settings->step_count;
    int64_t *levels = ALLOCATE_ZEROS(int64_t, verifier->tables.layer_count * step_count);
    verifier->scales = ALLOCATE(int64_t, verifier->cell_count), verifier->peak_magnitudes = ALLOCATE(int64_t, verifier->cell_count);
    FOR(cell, verifier->cell_count) {
        const int32_t *history = verifier->histories + cell * step_count;
        int64_t sum = 0, *restrict layer_levels = levels + verifier->cells[cell].layer * step_count;
        int32_t peak = 0;
        FOR(step, step_count) sum += abs(history[step]), peak = MAX(peak, abs(history[step]));
        int64_t scale = verifier->scales[cell] = ((int64_t)MEAN_LEVEL << 24) / (sum / step_count + 1);
        verifier->peak_magnitudes[cell] = peak;
        FOR(step, step_count) layer_levels[step] += abs(history[step]) * scale >> 24;
    }
    FOR(layer, verifier->tables.layer_count) FOR(step, step_count)
        levels[layer * step_count + step] /= verifier->tables.layers[layer].scattered_count + 1 + BLOCK_CELL_COUNT;
    return levels;
}

/* Set medians[first] for each window of `length` levels. The sorted window exchanges one level at a time. */
static void compute_medians(const int64_t *levels, int64_t count, int64_t length, int64_t *medians) {
    int64_t window[BASELINE_STEP_COUNT];
    FOR(end, count) {
        int64_t index = MIN(end, length - 1);
        if (end >= length)
            FOR(lower, length - 1) window[lower] = window[lower + (window[lower] >= levels[end - length])];
        for (; index > 0 && window[index - 1] > levels[end]; index--) window[index] = window[index - 1];
        window[index] = levels[end];
        if (end + 1 >= length) medians[end + 1 - length] = window[length / 2];
    }
}

/* Append draw_proportionally(first seed, label, outlier_draw_count, weights) to the drawn steps. */
static void draw_outlier_steps(verifier_t *verifier, const char *label, int64_t *weights) {
    int64_t step_count = verifier->tables.settings->step_count, count = verifier->tables.settings->outlier_draw_count;
    FOR(step, step_count - 1) weights[step + 1] += weights[step];
    int64_t total = weights[step_count - 1];
    if (total == 0) return;
    int64_t offset = *draw_integers(verifier, 0, label, 1) % total;
    FOR(index, count)
        verifier->drawn_steps[verifier->draw_count++] = search_keys(weights, step_count, ((__int128)index * total + offset) / count + 1);
}

/* StepSample. The histories are within HISTORY_LIMIT. */
void draw_steps(verifier_t *verifier) {
    const settings_t *settings = verifier->tables.settings;
    int64_t step_count = settings->step_count, length = MIN(BASELINE_STEP_COUNT, step_count), outlier_count = 0;
    int64_t *levels = compute_levels(verifier), *medians = ALLOCATE(int64_t, step_count);
    int64_t *step_weights = ALLOCATE_ZEROS(int64_t, step_count), *spike_weights = ALLOCATE_ZEROS(int64_t, step_count);
    bool *is_outlier = ALLOCATE_ZEROS(bool, step_count);
    int64_t *factors = verifier->ratio_factors = ALLOCATE(int64_t, verifier->tables.layer_count * step_count);
    for (int64_t layer = 0; layer < verifier->tables.layer_count; layer++, levels += step_count, factors += step_count) {
        compute_medians(levels, step_count, length, medians);
        FOR(step, step_count) {
            int64_t local_level = MAX(medians[MIN(step + 1, step_count - length)], 1), baseline = MIN(local_level, MEAN_LEVEL);
            int64_t level = levels[step] * UNIT_RATIO;
            factors[step] = ((int64_t)UNIT_RATIO << 24) / baseline;
            if (level >= SPIKE_RATIO * local_level) spike_weights[step] = step_count - step;
            is_outlier[step] |= spike_weights[step] || level >= LARGE_STEP_RATIO * MEAN_LEVEL;
            step_weights[step] = MAX(step_weights[step], level / baseline);
        }
    }
    FOR(step, step_count) {
        int64_t ratio = MIN(step_weights[step] * is_outlier[step], UNIT_RATIO * settings->max_step_count) >> 6;
        step_weights[step] = ratio * ratio * ratio, outlier_count += is_outlier[step];
    }
    verifier->draw_count = settings->step_draw_count;
    verifier->drawn_steps = ALLOCATE(int64_t, settings->step_draw_count + 2 * settings->outlier_draw_count);
    memcpy(verifier->drawn_steps, draw_evenly(verifier, 0, "steps", verifier->draw_count, step_count), 8 * verifier->draw_count);
    draw_outlier_steps(verifier, "outlier steps", step_weights);
    if (outlier_count > 1) draw_outlier_steps(verifier, "spikes", spike_weights);

    int64_t *ratios = ALLOCATE(int64_t, step_count);
    verifier->peak_ratios = ALLOCATE(int64_t, verifier->cell_count), verifier->excess_sums = ALLOCATE(int64_t, verifier->cell_count);
    FOR(cell, verifier->cell_count) {
        int64_t peak = 0, sum = -EXCESS_RATIO * step_count;
        compute_ratios(verifier, cell, ratios);
        FOR(step, step_count) peak = MAX(peak, ratios[step]), sum += MAX(ratios[step], EXCESS_RATIO);
        verifier->peak_ratios[cell] = peak, verifier->excess_sums[cell] = sum;
    }
}
