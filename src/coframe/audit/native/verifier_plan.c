/* What the second seed selects: plan.py and base_plan.py. */
#include <stdio.h>
#include <stdlib.h>

#include "verifier.h"

enum { ATTEMPT_COUNT = 16, EXCLUSIVE_TREE = -2, MOMENTS_PER_STRIP = 3, OUTLIER_TIE_DIVISOR = 3, MAX_LABEL_SIZE = 64 };
enum { OUTLIER_ENTRY_RATIO = 16 * UNIT_RATIO, WRAPPING_MAGNITUDE = 1 << (28 - HISTORY_SHIFT) };

/* Each check covers `size` consecutive cells: one, or a block. */
typedef struct {
    const char *label;
    int64_t size, count, *first_cells;
} cell_set_t;

static const char *format_label(verifier_t *verifier, const char *format, const char *label) {
    char *text = ALLOCATE(char, MAX_LABEL_SIZE);
    snprintf(text, MAX_LABEL_SIZE, format, label);
    return text;
}

static inline int64_t scale_word(uint32_t word, int64_t limit) { return word * limit >> 32; }

/* One check of _add_gradient_checks. Return whether its trees are available in `step`. */
static bool add_gradient_check(verifier_t *verifier, int64_t first_cell, int64_t size, int64_t step) {
    int64_t trees[2 * BLOCK_SIDE], tree_count = 0, attempt;
    for (int64_t cell = first_cell; cell < first_cell + size; cell += BLOCK_SIDE + 1) FOR(side, 2) {
        const int64_t *leaves = verifier->cells[cell].leaves;
        trees[tree_count++] = locate_column_tree(&verifier->tables, step << 32 | leaves[side || leaves[0] == BIAS_KEY]);
    }
    reserve_trees(trees, &step, 1, 1, tree_count, verifier->tree_owners, &attempt);
    FOR(index, attempt < 0 ? 0 : size) verifier->entries[verifier->entry_count++] = (first_cell + index) << 32 | step;
    return attempt >= 0;
}

/* _draw_uniform_steps */
static void add_uniform_checks(verifier_t *verifier, const cell_set_t *set) {
    int64_t step_count = verifier->tables.settings->step_count;
    const uint32_t *words = draw_words(verifier, 1, format_label(verifier, "%s steps", set->label), set->count * ATTEMPT_COUNT);
    const int64_t *quantiles = draw_evenly(verifier, 1, format_label(verifier, "%s steps order", set->label), set->count, set->count);
    FOR(check, set->count) FOR(attempt, ATTEMPT_COUNT) {
        int64_t step = scale_word(words[check * ATTEMPT_COUNT + attempt], step_count);
        if (attempt == 0) step = (quantiles[check] * step_count + step) / set->count;
        if (add_gradient_check(verifier, set->first_cells[check], set->size, step)) break;
    }
}

/* One check of _draw_weighted_steps, with its ATTEMPT_COUNT `integers`. Some weight is positive. */
static void add_weighted_check(verifier_t *verifier, int64_t first_cell, int64_t size, int64_t *weights, const int64_t *integers) {
    int64_t step_count = verifier->tables.settings->step_count;
    FOR(step, step_count - 1) weights[step + 1] += weights[step];
    FOR(attempt, ATTEMPT_COUNT) {
        int64_t step = search_keys(weights, step_count, integers[attempt] % weights[step_count - 1] + 1);
        if (add_gradient_check(verifier, first_cell, size, step)) break;
    }
}

static void check_outlier_entries(verifier_t *verifier) {
    int64_t step_count = verifier->tables.settings->step_count, check_count = verifier->tables.settings->outlier_check_count;
    int64_t *keys = ALLOCATE(int64_t, verifier->cell_count), *cells = ALLOCATE(int64_t, verifier->cell_count), count = 0;
    int64_t *weights = ALLOCATE(int64_t, step_count);
    FOR(cell, verifier->cell_count)
        if (verifier->peak_ratios[cell] >= OUTLIER_ENTRY_RATIO) keys[count] = INT64_MAX - verifier->peak_ratios[cell], cells[count++] = cell;
    sort_keys(verifier, keys, cells, count);
    FOR(index, MIN(count, check_count)) {
        int64_t step = 0;
        compute_ratios(verifier, cells[index], weights);
        while (weights[step] != verifier->peak_ratios[cells[index]]) step++;
        add_gradient_check(verifier, cells[index], 1, step);
    }
    count = 0;
    FOR(cell, verifier->cell_count) if (verifier->peak_magnitudes[cell] >= WRAPPING_MAGNITUDE) cells[count++] = cell;
    if (!count) return;
    const int64_t *indices = draw_evenly(verifier, 1, "wrapping", 2 * check_count, count);
    const int64_t *integers = draw_integers(verifier, 1, "wrapping steps", 2 * check_count * ATTEMPT_COUNT);
    FOR(check, 2 * check_count) {
        int64_t cell = cells[indices[check]];
        FOR(step, step_count) weights[step] = abs(verifier->histories[cell * step_count + step]) >= WRAPPING_MAGNITUDE;
        add_weighted_check(verifier, cell, 1, weights, integers + check * ATTEMPT_COUNT);
    }
}

static void check_large_entries(verifier_t *verifier, const cell_set_t *set) {
    int64_t step_count = verifier->tables.settings->step_count, *cells = ALLOCATE(int64_t, set->count), count = 0;
    const uint32_t *words = draw_words(verifier, 1, format_label(verifier, "%s repeats", set->label), set->count);
    FOR(check, set->count) {
        int64_t sum = 0;
        FOR(index, set->size) sum += verifier->excess_sums[set->first_cells[check] + index];
        if (scale_word(words[check], UNIT_RATIO * step_count) < sum / set->size) cells[count++] = set->first_cells[check];
    }
    const int64_t *integers = draw_integers(verifier, 1, format_label(verifier, "large %s steps", set->label), count * ATTEMPT_COUNT);
    int64_t *weights = ALLOCATE(int64_t, step_count), *ratios = ALLOCATE(int64_t, step_count);
    FOR(check, count) {
        memset(weights, 0, 8 * step_count);
        FOR(index, set->size) {
            compute_ratios(verifier, cells[check] + index, ratios);
            FOR(step, step_count) weights[step] += MAX(ratios[step] - EXCESS_RATIO, 0);
        }
        add_weighted_check(verifier, cells[check], set->size, weights, integers + check * ATTEMPT_COUNT);
    }
}

static void draw_free_units(verifier_t *verifier, const char *label, int64_t group_index, const int64_t *steps, int64_t count,
                            int64_t *units) {
    const group_spec_t *group = verifier->tables.groups + group_index;
    const uint32_t *words = draw_words(verifier, 1, label, count * ATTEMPT_COUNT);
    FOR(check, count) {
        units[check] = -1;
        for (int64_t attempt = 0; attempt < ATTEMPT_COUNT && units[check] < 0; attempt++) {
            int64_t unit = scale_word(words[check * ATTEMPT_COUNT + attempt], group->width);
            int64_t *owner = verifier->tree_owners + locate_tree(group, steps[check], unit);
            if (*owner == FREE_TREE) *owner = EXCLUSIVE_TREE, units[check] = unit;
        }
    }
}

/* Append to `moments`, and to the ties of the matmul of the moments. */
static void draw_moment_checks(verifier_t *verifier, const char *label, const int64_t *steps, int64_t count, product_check_t *moments) {
    const tables_t *tables = &verifier->tables;
    FOR(index, tables->matmul_count) {
        const matmul_spec_t *matmul = tables->matmuls + index;
        if (matmul->layer >= 0) continue;
        const tensor_spec_t *operand = tables->tensors + tables->slots[matmul->first_slot].tensor;
        int64_t *units = ALLOCATE(int64_t, 3 * count), *other_units = units + count, *kept_steps = units + 2 * count, kept_count = 0;
        draw_free_units(verifier, format_label(verifier, "%s units", label), operand->group, steps, count, units);
        FOR(check, count) if (units[check] >= 0) kept_steps[kept_count] = steps[check], units[kept_count++] = units[check];
        draw_free_units(verifier, format_label(verifier, "other %s units", label), operand->group, kept_steps, kept_count, other_units);
        strips_t *ties = verifier->ties + index;
        FOR(check, kept_count) FOR(moment, other_units[check] < 0 ? 0 : MOMENTS_PER_STRIP) {
            int64_t position = (int64_t[]){units[check], other_units[check], operand->width}[moment];
            int64_t first_key = kept_steps[check] << 32 | operand->leaf_offset;
            ties->keys[ties->count] = kept_steps[check] << 32 | units[check], ties->chunks[ties->count++] = position / matmul->chunk_length;
            moments[verifier->product_count++] =
                (product_check_t){{position < operand->width ? first_key + position : BIAS_KEY, first_key + units[check]}, position};
        }
    }
}

static void draw_strip_ties(verifier_t *verifier, const matmul_spec_t *matmul, const int64_t *steps, int64_t count, strips_t *ties) {
    int64_t *chunks = ALLOCATE(int64_t, verifier->cell_count), candidate_count = 0, chunk_count = count_chunks(matmul), position;
    FOR(cell, verifier->cell_count) {
        int64_t unit = locate_cell(&verifier->tables, matmul, verifier->cells + cell, &position);
        if (unit >= 0) chunks[candidate_count++] = unit * chunk_count + position / matmul->chunk_length;
    }
    if (!(candidate_count = sort_distinct(verifier, chunks, candidate_count))) return;
    const int64_t *indices = draw_evenly(verifier, 1, verifier->tables.labels[matmul->label], count, candidate_count);
    FOR(tie, ties->count = count) {
        int64_t chunk = chunks[indices[tie]];
        ties->keys[tie] = steps[tie] << 32 | chunk / chunk_count, ties->chunks[tie] = chunk % chunk_count;
    }
}

static cell_set_t list_checked_cells(verifier_t *verifier) {
    const tables_t *tables = &verifier->tables;
    int64_t minimum = tables->settings->min_gradient_checks_per_layer, first_cell = 0;
    cell_set_t set = {"cell", 1, 0, ALLOCATE(int64_t, verifier->single_cell_count + tables->layer_count * minimum)};
    FOR(layer, tables->layer_count) {
        int64_t count = tables->layers[layer].scattered_count, bias_cell = verifier->single_cell_count - tables->layer_count + layer;
        FOR(check, MAX(count + 1, minimum)) {
            int64_t index = check % (count + 1);
            set.first_cells[set.count++] = index < count ? first_cell + index : bias_cell;
        }
        first_cell += count;
    }
    return set;
}

static void draw_unit_checks(verifier_t *verifier) {
    const tables_t *tables = &verifier->tables;
    int64_t count = verifier->draw_count;
    verifier->group_units = ALLOCATE(int64_t, tables->group_count * count);
    FOR(group, tables->group_count)
        draw_free_units(verifier, tables->labels[tables->groups[group].label], group, verifier->drawn_steps, count,
                        verifier->group_units + group * count);
}

static void draw_slot_units(verifier_t *verifier) {
    const tables_t *tables = &verifier->tables;
    int64_t count = verifier->draw_count;
    verifier->slot_units = ALLOCATE(int64_t, tables->slot_count * count);
    FOR(index, tables->slot_count) {
        const slot_spec_t *slot = tables->slots + index;
        int64_t group = tables->tensors[slot->tensor].group, *units = verifier->slot_units + index * count;
        if (slot->label < 0) memcpy(units, verifier->group_units + group * count, 8 * count);
        else draw_free_units(verifier, tables->labels[slot->label], group, verifier->drawn_steps, count, units);
    }
}

static void set_product_checks(verifier_t *verifier, const product_check_t *moments) {
    int64_t count = verifier->gradient_count = sort_distinct(verifier, verifier->entries, verifier->entry_count);
    verifier->products = ALLOCATE(product_check_t, count + verifier->product_count);
    memcpy(verifier->products + count, moments, sizeof *moments * verifier->product_count);
    verifier->product_count += count;
    FOR(check, count) {
        int64_t cell = verifier->entries[check] >> 32, step = verifier->entries[check] & 0xFFFFFFFF;
        const int64_t *leaves = verifier->cells[cell].leaves;
        verifier->products[check] = (product_check_t){{step << 32 | leaves[0], step << 32 | leaves[1]}, cell};
    }
}

/* CheckPlan */
void draw_checks(verifier_t *verifier) {
    const tables_t *tables = &verifier->tables;
    const settings_t *settings = tables->settings;
    verifier->tree_owners = ALLOCATE(int64_t, tables->tree_count);
    FOR(tree, tables->tree_count) verifier->tree_owners[tree] = FREE_TREE;

    int64_t uniform_tie_count = settings->strip_tie_count, tie_count = uniform_tie_count;
    int64_t *tie_steps = ALLOCATE(int64_t, tie_count + verifier->draw_count);
    memcpy(tie_steps, draw_evenly(verifier, 1, "tie steps", tie_count, settings->step_count), 8 * tie_count);
    for (int64_t draw = settings->step_draw_count; draw < verifier->draw_count; draw += OUTLIER_TIE_DIVISOR)
        tie_steps[tie_count++] = verifier->drawn_steps[draw];
    verifier->ties = ALLOCATE(strips_t, tables->matmul_count);
    FOR(matmul, tables->matmul_count)
        verifier->ties[matmul] = (strips_t){0, ALLOCATE(int64_t, MOMENTS_PER_STRIP * tie_count), ALLOCATE(int64_t, MOMENTS_PER_STRIP * tie_count)};

    cell_set_t sets[2] = {list_checked_cells(verifier), {"block", BLOCK_CELL_COUNT, settings->block_check_count}};
    sets[1].first_cells = draw_evenly(verifier, 1, "blocks", sets[1].count, tables->layer_count);
    FOR(check, sets[1].count) sets[1].first_cells[check] = verifier->single_cell_count + BLOCK_CELL_COUNT * sets[1].first_cells[check];
    verifier->entries = ALLOCATE(int64_t, 2 * (sets[0].count + BLOCK_CELL_COUNT * sets[1].count) + 3 * settings->outlier_check_count);
    product_check_t *moments = ALLOCATE(product_check_t, MOMENTS_PER_STRIP * tie_count);

    FOR(index, 2) add_uniform_checks(verifier, sets + index);
    draw_moment_checks(verifier, "moment", tie_steps, uniform_tie_count, moments);
    draw_unit_checks(verifier);
    draw_moment_checks(verifier, "outlier moment", tie_steps + uniform_tie_count, tie_count - uniform_tie_count, moments);
    check_outlier_entries(verifier);
    FOR(index, 2) check_large_entries(verifier, sets + index);
    draw_slot_units(verifier);
    set_product_checks(verifier, moments);
    FOR(index, tables->matmul_count)
        if (tables->matmuls[index].layer >= 0) draw_strip_ties(verifier, tables->matmuls + index, tie_steps, tie_count, verifier->ties + index);
}
