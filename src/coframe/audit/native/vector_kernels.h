/* The kernels that are compiled once for each register width. The headers that kernel_avx2.c includes define them. */
#ifndef COFRAME_AUDIT_VECTOR_KERNELS_H
#define COFRAME_AUDIT_VECTOR_KERNELS_H

#include "kernels.h"

#pragma GCC visibility push(hidden)

/* A *group* is LANE_COUNT units of an int16 tensor in one step. Each 16-bit field of a line belongs to one unit and to
 * the even or the odd rows. Each block of BLOCK_ROW_COUNT rows takes bit_count lines, which hold the codes
 * (cell - minimum) >> shift, least significant bit first. */
enum { BLOCK_PAIR_COUNT = 16, BLOCK_ROW_COUNT = 2 * BLOCK_PAIR_COUNT, MAX_PAIR_COUNT = MAX_ROW_COUNT / 2 };
enum { MAX_CODE_BITS = 16, REPLAY_TILE_STRIP_COUNT = 8 };

typedef struct {
    uint32_t first_line;
    int16_t minimum;
    uint8_t bit_count, shift;
} group_t;

/* Column c is unit c % LANE_COUNT of group c / LANE_COUNT. */
typedef struct {
    const lanes_t *lines;
    const group_t *groups; /* [step, group] */
    size_t step_count, group_count;
} packed_trace_t;

/* Strip i starts from row i of `weights` and `momenta` at step 0, and is replayed up to steps[i]. */
typedef struct {
    size_t strip_count, strip_length, row_count;
    const int64_t *operand_groups; /* The groups that the strips multiply, one for each LANE_COUNT cells. */
    const int64_t *steps;          /* In descending order. */
    const int64_t *factor_columns; /* A strip's gradient is this column times the operand. */
    const int32_t *step_sizes, *weights, *momenta;
    int16_t *strips;   /* [strip, strip_length]: the forward weights at steps[i]. */
    int32_t *products; /* [strip, row_count]: the operand times that strip. */
} replay_job_t;

static inline size_t count_strip_groups(size_t strip_length) { return (strip_length + LANE_COUNT - 1) / LANE_COUNT; }

static inline size_t get_replay_scratch_count(const replay_job_t *job) {
    size_t padded_count = job->strip_count + REPLAY_TILE_STRIP_COUNT;
    return padded_count * (2 * count_strip_groups(job->strip_length) + MAX_PAIR_COUNT / LANE_COUNT + MAX_ROW_COUNT);
}

#define FIELD_PRIME 0xFFFFFFFF00000001ull
enum { FIELD_BATCH_SIZE = 8 }; /* Every count of field elements that a kernel vectorizes over is a multiple of this. */
enum { TRANSFORM_SIZE = 64, MAX_COEFFICIENT_COUNT = 2048 };

typedef struct {
    /* Return the next free line. `lines` has room for MAX_CODE_BITS bits of every cell. */
    size_t (*pack_groups)(const tensor_t *tensor, lanes_t *lines, size_t first_line, group_t *groups);
    void (*gather_columns)(const packed_trace_t *trace, const int64_t *steps, const int64_t *columns, size_t count,
                           size_t row_count, uint32_t *pairs);
    /* A row of `jobs` is (left column, right column, row count). `products` is [step, job]. */
    void (*multiply_packed_columns)(const packed_trace_t *trace, const int64_t *jobs, size_t count, int32_t *products);
    /* A row of `jobs` is (group, row count), in step 0. */
    void (*mix_groups)(const packed_trace_t *trace, const int64_t *jobs, size_t count,
                       const uint32_t *coefficients, lanes_t *mixture);
    void (*replay_strips)(const packed_trace_t *trace, const replay_job_t *job, lanes_t *scratch);

    /* The coefficients are within int32. roots[generator_index] is 8. */
    void (*evaluate_polynomials)(const int64_t *coefficients, size_t coefficient_count, size_t polynomial_count,
                                 const uint64_t *roots, size_t point_count, size_t generator_index, uint64_t *values);
    void (*multiply_field_rows)(const uint64_t *left, const uint64_t *right, size_t right_stride, size_t row_count,
                                size_t width, uint64_t *products);
    /* `cells` and `values` have rows of `width`. Set the 2 * width `sums` to the sum over the rows of the polynomial product
     * of the reversed cells from `start` to `end` with the int32 values. `scratch` holds 2 * (width + 8) lanes. */
    void (*correlate_cells)(const int16_t *cells, const int64_t *values, size_t width, size_t start, size_t end,
                            int64_t *restrict sums, lanes_t *scratch);
    void (*multiply_field_elements)(const uint64_t *left, const uint64_t *right, size_t count, uint64_t *products);
    void (*combine_rows)(const int64_t *rows, const uint64_t *factors, size_t row_count, size_t width, uint64_t *restrict sums);
    /* Multiply the cells between each two `bounds` by their weight, and sum the rows of `width` cells. Column j of the
     * result is sums[j] + 2^32 * sums[width + j]. */
    void (*weigh_cells)(const int16_t *cells, size_t width, const int64_t *bounds, size_t segment_count,
                        const uint64_t *weights, int64_t *restrict sums);

    /* `matrix` is [32 * PARITY_WORDS, width]. */
    void (*add_parities)(const uint32_t *matrix, const lanes_t *values, size_t width, lanes_t *parities);
} vector_kernels_t;

extern const vector_kernels_t portable_kernels, avx2_kernels, avx512_vnni_kernels;
const vector_kernels_t *get_vector_kernels(void);

#define DEFINE_VECTOR_KERNELS(name)                                                                                  \
    const vector_kernels_t name = {pack_groups,          gather_columns,      multiply_packed_columns, mix_groups,   \
                                   replay_strips,        evaluate_polynomials, multiply_field_rows, correlate_cells, \
                                   multiply_field_elements, combine_rows, weigh_cells, add_parities};

#ifdef VECTOR_SIZE
enum { PART_COUNT = sizeof(lanes_t) / VECTOR_SIZE };
typedef int16_t int16s_t __attribute__((vector_size(VECTOR_SIZE), aligned(2), may_alias));
typedef uint16_t uint16s_t __attribute__((vector_size(VECTOR_SIZE), aligned(2), may_alias));
typedef int32_t int32s_t __attribute__((vector_size(VECTOR_SIZE), aligned(4), may_alias));
typedef int64_t int64s_t __attribute__((vector_size(VECTOR_SIZE), aligned(8), may_alias));
typedef uint64_t uint64s_t __attribute__((vector_size(VECTOR_SIZE), aligned(8), may_alias));
#endif

#pragma GCC visibility pop

#endif
