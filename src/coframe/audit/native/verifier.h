/* The verifier of format version 3, in one call without the GIL. verifier.py defines it: each function here names its
 * counterpart, and tests/audit/conftest.py compares the two on every transcript of the audit's tests. */
#ifndef COFRAME_AUDIT_VERIFIER_H
#define COFRAME_AUDIT_VERIFIER_H

#include <setjmp.h>
#include <string.h>

#include "vector_kernels.h"

#pragma GCC visibility push(hidden)

enum { EXCHANGE_COUNT = 3, HEADER_SIZE = 8, BLOCK_SIDE = 4, BLOCK_CELL_COUNT = 16, BIAS_KEY = -1, QUERY_COUNT = 3 };
enum { TREE_WORDS = SHARE_COUNT * SEED_WORDS, DIGEST_SIZE = 4 * DIGEST_WORDS };
enum { UNIT_RATIO = 256, EXCESS_RATIO = 3 * UNIT_RATIO, EXPANSION_FACTOR = 8 };

#define FOR(index, count) for (int64_t index = 0, index##_end = (count); index < index##_end; index++)
#define MIN(left, right) ((left) < (right) ? (left) : (right))
#define MAX(left, right) ((left) > (right) ? (left) : (right))

/* native_verifier.py builds these tables from the pool's configuration. A label is an index into `labels`. */
typedef struct {
    int64_t step_count, max_step_count, step_draw_count, outlier_draw_count, strip_tie_count, min_gradient_checks_per_layer;
    int64_t block_check_count, outlier_check_count, position_count, code_row_length, code_row_count;
    int64_t bias_input, moment_shift, moment_target, has_compact_delta;
} settings_t;

typedef struct {
    int64_t row_count, width, parameter_offset, scattered_count, forward_matmul, gradient_tensor;
    int64_t rounding_step, code_limit, rounding_error;
} layer_spec_t;

typedef struct {
    int64_t leaf_offset, width, row_count, group;
} tensor_spec_t;

typedef struct {
    int64_t width, tree_start, tree_count, tree_stride, label;
} group_spec_t;

/* `layer` is -1 for the matmul of the moments. Its operands are those of operand_count slots from first_slot on. */
typedef struct {
    int64_t tensor, layer, has_bias, row_count, operand_width, mixture_offset, blinding_index, chunk_length;
    int64_t first_slot, operand_count, label;
} matmul_spec_t;

/* `offset` is -1 for an output. A slot with the label -1 checks the unit of its group's unit check. */
typedef struct {
    int64_t matmul, tensor, offset, label;
} slot_spec_t;

typedef struct {
    const settings_t *settings;
    const layer_spec_t *layers;
    const tensor_spec_t *tensors;
    const group_spec_t *groups;
    const matmul_spec_t *matmuls;
    const slot_spec_t *slots; /* The first are the outputs, one for each matmul. */
    int64_t layer_count, tensor_count, group_count, matmul_count, slot_count, tree_count, segment_count;
    const int32_t *step_sizes, *tree_positions;
    const int64_t *displacement_limits, *segment_bounds;
    const uint64_t *code_roots;
    const char *const *labels;
} tables_t;

typedef struct {
    const uint8_t *data;
    size_t size;
} bytes_t;

/* The arguments of `verify_transcript`. Each answer is aligned for words. */
typedef struct {
    const tensor_t *start_layers;
    const void *delta;
    size_t delta_item_size;
    const uint32_t *context;
    bytes_t trace_root, seeds[EXCHANGE_COUNT], answers[EXCHANGE_COUNT];
    circuit_t *circuits;        /* Of each group, for the bit counts in the second answer. */
    const int64_t *mask_counts; /* The length of each circuit's mask_wires. */
} statement_t;

typedef struct {
    int64_t layer, row, column;
    int64_t leaves[2]; /* TraceLayout.locate_factors */
} cell_t;

typedef struct {
    int64_t keys[2]; /* The left and the right column. */
    int64_t cell;    /* Of a gradient check, or the position of a moment in the strip of its right column. */
} product_check_t;

typedef struct {
    int64_t count, *keys, *chunks; /* A key is `step << 32 | unit`. The chunk -1 stands for the whole strip. */
    int16_t *cells;
} strips_t;

typedef struct allocation allocation_t;

typedef struct {
    tables_t tables;
    statement_t statement;
    jmp_buf exit;
    allocation_t *allocations;
    const char *failed_check, *deferred_check;

    /* Challenge and StepSample */
    cell_t *cells;
    int64_t cell_count, single_cell_count, draw_count, *drawn_steps;
    int32_t *histories; /* [cell, step] */
    int64_t *scales, *ratio_factors, *peak_ratios, *peak_magnitudes, *excess_sums;

    /* CheckPlan. A check that found no free tree has the unit -1. */
    int64_t *tree_owners, *entries, entry_count;
    int64_t *group_units, *slot_units; /* [group or slot, draw] */
    product_check_t *products;         /* The gradient checks, and then the moments. */
    int64_t product_count, gradient_count;
    strips_t *ties; /* For each matmul. */
} verifier_t;

static inline int64_t get_step(int64_t key) { return key >> 32; }
static inline int64_t get_leaf(int64_t key) { return key & 0xFFFFFFFF; }

static inline int64_t count_strip_cells(const matmul_spec_t *matmul) { return matmul->operand_width + matmul->has_bias; }

static inline int64_t count_chunks(const matmul_spec_t *matmul) {
    return (count_strip_cells(matmul) + matmul->chunk_length - 1) / matmul->chunk_length;
}

static inline int64_t locate_tree(const group_spec_t *group, int64_t step, int64_t unit) {
    return group->tree_start + (step * group->tree_stride + unit) % group->tree_count;
}

/* MatmulLayout.locate_cells. Return the unit, or -1. */
static inline int64_t locate_cell(const tables_t *tables, const matmul_spec_t *matmul, const cell_t *cell, int64_t *position) {
    int64_t unit = matmul->has_bias ? cell->column : cell->row;
    *position = matmul->has_bias ? cell->row : cell->column;
    return cell->layer == matmul->layer && unit < tables->tensors[matmul->tensor].width ? unit : -1;
}

/* verifier_support.c. `run_verifier` frees every allocation. */
extern const char OUT_OF_MEMORY[];
_Noreturn void refuse_transcript(verifier_t *verifier, const char *check);
void *allocate_bytes(verifier_t *verifier, size_t size);
/* Free the allocations that were made since `verifier->allocations` was `mark`. */
void free_allocations(verifier_t *verifier, allocation_t *mark);
#define ALLOCATE(type, count) ((type *)allocate_bytes(verifier, sizeof(type) * (count)))
#define ALLOCATE_ZEROS(type, count) ((type *)memset(ALLOCATE(type, count), 0, sizeof(type) * (count)))

/* Sort non-negative `keys` stably, and `values` with them unless it is NULL. */
void sort_keys(verifier_t *verifier, int64_t *keys, int64_t *values, int64_t count);
int64_t sort_distinct(verifier_t *verifier, int64_t *keys, int64_t count);
/* Return the number of sorted `keys` below `key`. */
int64_t search_keys(const int64_t *keys, int64_t count, int64_t key);
void *derive_bytes(verifier_t *verifier, const char *domain, const bytes_t *parts, size_t part_count, size_t size);
uint32_t *hash_word_rows(verifier_t *verifier, const uint32_t *key, const void *rows, size_t row_count, size_t word_count);
/* hashing.py, with the seed of `exchange`. The integers of `draw_integers` are not yet reduced. */
uint32_t *draw_words(verifier_t *verifier, int exchange, const char *label, int64_t count);
int64_t *draw_integers(verifier_t *verifier, int exchange, const char *label, int64_t count);
int64_t *draw_evenly(verifier_t *verifier, int exchange, const char *label, int64_t count, int64_t limit);
const tensor_spec_t *find_tensor(const tables_t *tables, int64_t leaf);
int64_t locate_column_tree(const tables_t *tables, int64_t key);

/* verifier_sample.c and verifier_plan.c */
void draw_cells(verifier_t *verifier);
void draw_steps(verifier_t *verifier);
void compute_ratios(const verifier_t *verifier, int64_t cell, int64_t *restrict ratios);
void draw_checks(verifier_t *verifier);

/* verifier_mixtures.c. `strips` is [mixture entry], and `entries` has one for each input slot. */
bool verify_mixture_proof(verifier_t *verifier, int64_t draw, const int16_t *strips, const int64_t *entries,
                          const uint64_t *proof, const int64_t *points, const uint64_t *columns);

/* verifier_checks.c. Return the name of the first check that fails, OUT_OF_MEMORY, or NULL. */
const char *run_verifier(const tables_t *tables, const statement_t *statement);

#pragma GCC visibility pop

#endif
