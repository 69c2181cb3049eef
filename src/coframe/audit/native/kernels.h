/* The audit's kernels. They take plain pointers; the bindings validate every size and index first. */
#ifndef COFRAME_AUDIT_KERNELS_H
#define COFRAME_AUDIT_KERNELS_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "the audit's formats are little-endian"
#endif

#pragma GCC visibility push(hidden)

/* layout.py, hashing.py and seed_trees.py mirror these constants. Sizes are in 32-bit words. */
enum {
    LANE_COUNT = 16,
    KEY_WORDS = 8,
    DIGEST_WORDS = 5,
    SEED_WORDS = 4,
    BLINDING_ROW_COUNT = 2,
    MAX_ROW_COUNT = 128,
    PANEL_WIDTH = 64,
    SHARE_BITS = 4,
    SHARE_COUNT = 1 << SHARE_BITS,
    COLUMN_WORDS = MAX_ROW_COUNT + BLINDING_ROW_COUNT,
    OPENING_WORDS = SHARE_BITS * SEED_WORDS + DIGEST_WORDS,
    HISTORY_SHIFT = 9,
    PARITY_WORDS = 3,
    PARITY_KEY_LENGTH = 3, /* In uint64. */
    PROGRESS_BITS = 8,
    AES_ROUND_COUNT = 10,
    FREE_TREE = -1,
    MAX_MASK_WORDS = 144, /* A column with its blinding rows, rounded up to whole BLAKE3 blocks. */
    TILE_ROW_COUNT = 64,
    TILE_HEADER_SIZE = 3 * LANE_COUNT, /* In bytes. */
};

/* One word of each of LANE_COUNT independent messages. */
typedef uint32_t lanes_t __attribute__((vector_size(4 * LANE_COUNT), aligned(4), may_alias));

enum { SIMD_PORTABLE, SIMD_AVX2, SIMD_AVX512 };
enum { AES_PORTABLE, AES_NI, AES_VAES, AES_VAES512 };
extern int audit_simd_level, audit_aes_level; /* From AES_NI on, the processor also has PCLMULQDQ, and at AES_VAES512 VPCLMULQDQ. */

#define ALWAYS_INLINE static inline __attribute__((always_inline))
#define ALIGNED __attribute__((aligned(sizeof(lanes_t))))

/* This loop vectorizes at any register width, whereas GCC 12 splits a vector wider than a register through the stack. */
#define FOR_EACH_LANE _Pragma("GCC unroll 2") for (size_t lane = 0; lane < LANE_COUNT; lane++)

/* GCC 12 turns this loop into one broadcast, but `vector + scalar` in an inlined function into 16 insertions. */
ALWAYS_INLINE void fill_lanes(lanes_t *lanes, uint32_t word) {
#pragma GCC unroll 1
    for (int lane = 0; lane < LANE_COUNT; lane++) ((uint32_t *)lanes)[lane] = word;
}

/* Define `name` from the inline function `name##_body`, compiled once for each instruction set. */
#if defined(__x86_64__)
#define DEFINE_KERNEL(name, parameters, arguments)                                              \
    __attribute__((target("avx512f,avx512bw,avx512vl,bmi,bmi2,prefer-vector-width=512")))       \
    static void name##_avx512 parameters { name##_body arguments; }                             \
    __attribute__((target("avx2,bmi,bmi2")))                                                    \
    static void name##_avx2 parameters { name##_body arguments; }                               \
    void name parameters {                                                                      \
        if (audit_simd_level == SIMD_AVX512) name##_avx512 arguments;                           \
        else if (audit_simd_level == SIMD_AVX2) name##_avx2 arguments;                          \
        else name##_body arguments;                                                             \
    }
#else
#define DEFINE_KERNEL(name, parameters, arguments) void name parameters { name##_body arguments; }
#endif

/* The ShareKey of seed_trees.py. */
typedef struct {
    const uint32_t *context;
    int version;
    uint32_t round_keys[4 * (AES_ROUND_COUNT + 1)];
} share_key_t;

/* A row-major int16 or int32 tensor. */
typedef struct {
    const void *data;
    size_t row_count, width, item_size;
} tensor_t;

/* One committed tensor. An accumulator also commits the strips that produced it; otherwise strip_index is -1. */
typedef struct {
    int32_t tensor_index, leaf_offset, salt_leaf_offset;
    int32_t strip_index, strip_word_count, chunk_word_count; /* Each chunk of a strip has its own digest. */
    int32_t mixture_offset, operand_width, blinding_index;
    int32_t mask_stride; /* Unit u of step t uses mask (t * mask_stride + u) modulo the mask count. */
} commit_job_t;

typedef struct {
    const uint32_t *secret, *context;
    uint32_t step;
    const uint32_t *operand_leaves; /* The leaf of the column behind each mixture entry. */
    const uint32_t *positions;      /* The position of each leaf in the tree. */
    const uint8_t *is_leaf_needed;  /* Other leaves may keep their previous content. */
    uint32_t *leaves;               /* [position, DIGEST_WORDS] */
    uint32_t *blinding;             /* [leaf]: the first blinding row of each column. */
    size_t thread_index, thread_count;
} commit_state_t;

typedef struct {
    int32_t tensor_index, row_count, mixture_offset;
} mixture_job_t;

/* A left_index of -1 selects the constant bias input. */
typedef struct {
    int32_t left_index, left_unit, right_index, right_unit;
} product_job_t;

/* Copies `count` items of `item_size` bytes to consecutive words. Offsets and the stride count items. */
typedef struct {
    int32_t source_index, item_size, stride, count, source_offset, output_offset;
} copy_job_t;

typedef struct {
    int32_t is_and, left, right;
} gate_t;

/* The Circuit of circuits.py, and the linear map that hashes its constraints. */
typedef struct {
    const gate_t *gates;
    const int32_t *constraints; /* [(left, right, result), constraint] */
    const int64_t *secret_inputs;
    const uint32_t *addends, *bit_counts;
    const uint64_t *matrix; /* From derive_parity_matrix. */
    size_t gate_count, constraint_count, secret_input_count, cell_count;
    size_t secret_count; /* The secret inputs and the AND gates. */
} circuit_t;

typedef struct {
    const uint32_t *seeds, *masked_cells, *padded_wires;
    const int64_t *hidden_shares;
    size_t count;
} view_batch_t;

typedef struct {
    const uint32_t *seeds;
    const int64_t *tensors; /* [tensor, (label, row count)] */
    uint32_t *padded_masks, *corrections;
    size_t count, mask_count;
} setup_batch_t;

/* Each array has one row for each tree. */
typedef struct {
    const uint32_t *seeds, *salts, *digests;
    const int64_t *hidden_shares;
} opened_trees_t;

typedef struct {
    int64_t row, word_offset, tree, label;
} column_job_t;

/* The cells from `start` to `end` of one strip. */
typedef struct {
    int64_t unit, start, end;
} strip_range_t;

/* blake3.c: keyed BLAKE3 with extended output, on messages of whole words. */
void hash_lanes(const uint32_t *key, const lanes_t *message, size_t word_count, lanes_t *output, size_t output_count);
/* Transpose at most LANE_COUNT `rows` of word_count words to `lanes`, and back. */
void load_lanes(const uint32_t *rows, size_t row_count, size_t word_count, lanes_t *lanes);
void store_lanes(const lanes_t *lanes, size_t row_count, size_t word_count, uint32_t *rows);
/* `scratch` holds word_count + output_count lanes. */
void hash_rows(const uint32_t *key, const uint32_t *rows, size_t row_count, size_t word_count, uint32_t *output,
               size_t output_count, lanes_t *scratch);
/* BLAKE3 in key-derivation mode, on one message. */
void derive_key(const char *context, size_t context_size, const uint8_t *input, size_t input_size, uint8_t *output, size_t output_size);

/* seed_trees.c. `inputs` are openings, or roots if hidden_shares is NULL. */
void expand_trees(const uint32_t *context, const uint32_t *inputs, const int64_t *hidden_shares, size_t count, uint32_t *seeds,
                  uint32_t *digests);

/* trace.c. `scratch` holds get_commit_scratch_count lanes. A row of `masks` holds, for LANE_COUNT masks, the lanes of
 * the seed tree's digest and of the mask. */
size_t get_commit_scratch_count(const commit_job_t *job);
void commit_tensor(const commit_state_t *state, const commit_job_t *job, const tensor_t *tensor,
                   const tensor_t *masks, const uint32_t *strips, lanes_t *scratch);
void build_tree(const uint32_t *context, uint32_t *nodes, size_t leaf_count);
void mix_rows(const tensor_t *tensor, size_t row_count, const uint32_t *coefficients, uint32_t *mixture);
uint32_t multiply_columns(const tensor_t *tensors, const product_job_t *job, uint32_t bias_input);

void multiply_strips(const tensor_t *operand, const tensor_t *strips, int32_t *columns);
void copy_items(const void *source, const copy_job_t *job, int32_t *output);
/* Copy the rows `units` of a matrix, or its columns, to the rows of `output`: int32, or quantized to int16. */
void gather_strips(const tensor_t *matrix, bool are_columns, const int64_t *units, size_t unit_count, void *output,
                   bool is_quantized);

/* aes.c. `seeds` are those of one tree. Each output has room for word_count rounded up to a multiple of 8. */
share_key_t create_share_key(const uint32_t *context, int version);
void sum_aes_shares(const share_key_t *key, const uint32_t *seeds, uint32_t label, size_t word_count, uint32_t *sums,
                    uint32_t *weighted_sums);
/* Row 0 of `sums` is the XOR of all tapes, and row 1 + b that over the parties with bit b set. */
void xor_aes_tapes(const share_key_t *key, const uint32_t *seeds, uint32_t label, size_t first_word, size_t word_count,
                   uint32_t *sums, size_t sum_stride);

/* masks.c. `seeds` is [mask, share, word]. Each output has word_count lanes for every LANE_COUNT masks. */
void sum_shares(const share_key_t *key, const uint32_t *seeds, const uint32_t *labels, size_t mask_count, size_t word_count,
                lanes_t *sums, lanes_t *weighted_sums);

/* codes.c. `output` holds 5 * count + 9 bytes. A decoder consumes 0 bytes if `input` is truncated or not canonical. */
size_t encode_rice_row(const int32_t *values, size_t count, uint8_t *output);
void decode_rice_row(const uint8_t *input, size_t input_size, int32_t *values, size_t count, size_t *size);
/* `output` holds the size of the tensor, plus TILE_HEADER_SIZE for each tile. */
void pack_tensor(const tensor_t *tensor, uint8_t *output, size_t *size);
void unpack_tensor(const uint8_t *input, size_t input_size, const tensor_t *tensor, size_t *size);

/* histories.c */
void advance_weights(const int32_t *momenta, const int32_t *step_sizes, size_t count, int32_t *restrict weights,
                     int16_t *restrict forward_weights);
/* Replace the entries of LANE_COUNT histories by the momenta after each step, and advance `weights`. Arrays are [step, lane]. */
void replay_histories(const int32_t *step_sizes, size_t step_count, int32_t *restrict entries, int32_t *restrict weights,
                      int16_t *restrict forward_weights);

/* merkle.c. `keys` are sorted, distinct leaves `step << 32 | position`, and both functions overwrite them. */
void count_proof_nodes(int64_t *keys, size_t key_count, size_t level_count, int64_t *node_counts);
/* Replace `digests` by the root of each step, and return their count. `children` holds 2 * key_count digests. */
size_t hash_paths(const uint32_t *context, int64_t *keys, uint32_t *digests, size_t key_count, size_t level_count,
                  const uint32_t *nodes, uint32_t *children);

/* parity_keys.c. `add_key_products` equals `add_parities` with the expanded matrix, in the first lane_count lanes. */
void expand_parity_keys(const uint64_t *keys, size_t count, uint64_t *matrix);
void add_key_products(const uint64_t *keys, const lanes_t *values, size_t count, size_t lane_count, lanes_t *parities);

/* views.c. `scratch` holds get_view_scratch_count lanes. */
size_t get_view_scratch_count(const circuit_t *circuit);
/* Set each of `count` rows of `pads` to the XOR of a tree's tapes, in format version 3. */
void compute_pads(const share_key_t *key, const uint32_t *seeds, size_t count, size_t word_count, uint32_t *pads);
void compute_messages(const share_key_t *key, const circuit_t *circuit, const view_batch_t *views, uint32_t *messages,
                      lanes_t *scratch);
void compute_setups(const share_key_t *key, const circuit_t *circuit, const setup_batch_t *setups, lanes_t *scratch);

/* openings.c */
void open_columns(const share_key_t *key, const opened_trees_t *trees, const uint32_t *words, const column_job_t *jobs,
                  size_t count, size_t row_count, uint32_t *masked, uint32_t *tags, uint32_t *digests);
void gather_ranges(const tensor_t *matrix, bool are_columns, int32_t factor, const strip_range_t *ranges, size_t count,
                   int16_t *output);
void restore_strip(const int32_t *residuals, const int16_t *final_cells, size_t count, int32_t progress,
                   int16_t *restrict cells, int64_t *distances);
void reserve_trees(const int64_t *trees, const int64_t *owners, size_t check_count, size_t attempt_count, size_t tree_count,
                   int64_t *tree_owners, int64_t *attempts);

/* bits.c */
void transpose_bits(const uint32_t *cells, uint64_t *planes);
void propagate_wires(const gate_t *gates, size_t gate_count, size_t input_count, uint64_t one, bool is_evaluating,
                     uint64_t *free_wires, uint64_t *left, uint64_t *right, uint64_t *wires);
/* Return the number of bytes consumed, or 0 if `input` is truncated or not canonical. */
size_t unpack_row(const uint8_t *input, size_t input_size, int16_t *values, size_t count);

#pragma GCC visibility pop

#endif
