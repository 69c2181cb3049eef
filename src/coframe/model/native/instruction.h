/* The instructions of a native program. model/program.py documents their operands. */
#ifndef COFRAME_MODEL_INSTRUCTION_H
#define COFRAME_MODEL_INSTRUCTION_H

#include <stddef.h>
#include <stdint.h>

/* A packed matrix has one row for each panel of PANEL_WIDTH columns. A panel stores, for each pair of matrix rows,
 * PANEL_WIDTH pairs of int16 values: the operand order of the x86 pairwise multiply-add instructions. */
#define PANEL_WIDTH 64
#define PAIR_ROW_LENGTH (2 * PANEL_WIDTH)
#define CACHE_LINE_SIZE 64
#define ALIGNED __attribute__((aligned(CACHE_LINE_SIZE)))
#define MAXIMUM_OPERAND_COUNT 12
#define MAXIMUM_PARAMETER_COUNT 96
#define EXPRESSION_CHUNK_LENGTH 512
#define EXPRESSION_STACK_DEPTH 6

/* APPLY_LAYER works on blocks of this many rows of one panel, which stay in the L1 cache. */
#define BLOCK_LENGTH 128
#define MAXIMUM_BATCH_SIZE 640

enum opcode {
    COPY, PACK, MULTIPLY, MULTIPLY_TRANSPOSED, EVALUATE, QUANTIZE, UPDATE, APPLY_GRADIENTS, REPLAY, GATHER, APPLY_LAYER,
    COMBINE_ROWS
};

/* An expression is a postfix sequence of (token, argument, argument) triples. */
enum token { CELL, REQUANTIZE, ADD, SUBTRACT, MASK_POSITIVE, LEAKY_MASK, LEAKY_RELU };

struct matrix {
    void *data; /* NULL for an absent operand */
    ptrdiff_t row_count, column_count, stride; /* stride counts elements */
    int item_size;
};

struct instruction {
    int opcode, operand_count, parameter_count;
    struct matrix operands[MAXIMUM_OPERAND_COUNT];
    int32_t parameters[MAXIMUM_PARAMETER_COUNT];
    ptrdiff_t item_count; /* Items write disjoint outputs, so threads can split them. */
    ptrdiff_t setup_count; /* This many of the items come first, and finish before any other starts. */
    ptrdiff_t item_length; /* The rows of a panel in one item of MULTIPLY, or the columns of a block in one of UPDATE. */
    ptrdiff_t step_limit; /* Steps from this one on would read past an operand. */
    int64_t cost;         /* In multiply-accumulates, or their equivalent in time. */
};

typedef void execute_function(const struct instruction *instruction, ptrdiff_t step, ptrdiff_t first_item,
                              ptrdiff_t end_item);

execute_function execute_portable, execute_avx2, execute_avx512_vnni;

/* Checks the operand shapes and fills in the derived fields. Returns 0 if the instruction is invalid. */
int validate_instruction(struct instruction *instruction);

/* Runs all instructions once for each step. Returns 0 if it is out of memory. */
int run_instructions(execute_function *execute, const struct instruction *instructions, ptrdiff_t instruction_count,
                     ptrdiff_t first_step, ptrdiff_t end_step, ptrdiff_t thread_count);

static inline ptrdiff_t divide_up(ptrdiff_t value, ptrdiff_t divisor) { return (value + divisor - 1) / divisor; }

static inline ptrdiff_t get_minimum(ptrdiff_t left, ptrdiff_t right) { return left < right ? left : right; }

static inline int16_t *get_row16(const struct matrix *matrix, ptrdiff_t row) {
    return (int16_t *)matrix->data + row * matrix->stride;
}

static inline int32_t *get_row32(const struct matrix *matrix, ptrdiff_t row) {
    return (int32_t *)matrix->data + row * matrix->stride;
}

static inline ptrdiff_t get_pair_count(const struct matrix *packed) { return packed->column_count / PAIR_ROW_LENGTH; }

/* Two adjacent int16 values. */
typedef int32_t __attribute__((may_alias, aligned(2))) pair;

/* One block of an APPLY_LAYER's inputs, within its scratch operand. */
struct input_block {
    int16_t *values;      /* [row][BLOCK_LENGTH], or each row's nonzero values padded with a zero to an even count */
    uint16_t *offsets;    /* For each of those values, the byte offset of its row of weights. */
    int16_t *pair_counts; /* For each row, half its count of those values. The first is negative in a dense block. */
};

/* One product of a few rows with one panel. Pair k of row i is left[i * row_stride + k * pair_stride]. */
struct tile {
    const pair *left;
    ptrdiff_t row_stride, pair_stride, pair_count;
    const int16_t *panel;
    const char *prefetch; /* The kernel may prefetch pair_count cache lines from here. */
    int32_t *output;      /* [row][PANEL_WIDTH] */
    int is_accumulating;  /* Whether the product is added to the output. */
    const uintptr_t *listed_lines; /* If set, pair_count addresses that replace those from prefetch on. */
};

#endif
