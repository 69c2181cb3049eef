/* Passes over the tensors of one training step. One SIMD lane serves one unit, so nothing is transposed. */
#include <string.h>

#include "kernels.h"
#include "model/native/arithmetic.h"

/* A leaf's secrets are four unused words, the salt, and the blinding rows. */
enum { SALT_OFFSET = SEED_WORDS, BLINDING_OFFSET = 2 * SEED_WORDS, SECRET_WORDS = 16 };
enum { STRIP_PREFETCH_DISTANCE = 32 }; /* In words of a strip, each of which is in another cache line. */

static const lanes_t LANE_INDICES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

ALWAYS_INLINE void derive_secrets(const commit_state_t *state, uint32_t first_leaf, lanes_t *secrets) {
    lanes_t message[2];
    fill_lanes(message, first_leaf);
    fill_lanes(message + 1, state->step);
    message[0] += LANE_INDICES;
    hash_lanes(state->secret, message, 2, secrets, SECRET_WORDS);
}

ALWAYS_INLINE void store_leaves(const commit_state_t *state, size_t first_leaf, const lanes_t *digests) {
    for (size_t lane = 0; lane < LANE_COUNT; lane++)
        for (size_t word = 0; word < DIGEST_WORDS; word++)
            state->leaves[(size_t)state->positions[first_leaf + lane] * DIGEST_WORDS + word] = digests[word][lane];
}

/* Hash each chunk of LANE_COUNT strips, and set `product` to each strip's dot product with the operand's blinding row. */
ALWAYS_INLINE void hash_strips(const commit_state_t *state, const commit_job_t *job, const uint32_t *strips, size_t unit,
                               const uint32_t *operand_blinding, lanes_t *message, lanes_t *product, lanes_t *digests) {
    uint32_t sums[LANE_COUNT] = {0};
    const uint32_t *pairs = strips + unit / PANEL_WIDTH * job->strip_word_count * PANEL_WIDTH + unit % PANEL_WIDTH;
    for (int32_t first = 0; first < job->strip_word_count; first += job->chunk_word_count, digests += DIGEST_WORDS) {
        int32_t count = job->strip_word_count - first;
        count = count < job->chunk_word_count ? count : job->chunk_word_count;
        for (int32_t word = first; word < first + count; word++) {
            const uint32_t *restrict source = pairs + (size_t)word * PANEL_WIDTH;
            uint32_t *restrict target = (uint32_t *)(message + word - first);
            __builtin_prefetch(source + STRIP_PREFETCH_DISTANCE * PANEL_WIDTH);
            uint32_t low = operand_blinding[2 * word], high = operand_blinding[2 * word + 1];
            FOR_EACH_LANE {
                uint32_t pair = target[lane] = source[lane];
                sums[lane] += (uint32_t)((int32_t)(pair << 16) >> 16) * low + (uint32_t)((int32_t)pair >> 16) * high;
            }
        }
        hash_lanes(state->context, message, count, digests, 16);
    }
    memcpy(product, sums, sizeof sums);
}

/* Hash LANE_COUNT columns minus their masks. `first_blinding`, if not NULL, replaces the first blinding row. */
ALWAYS_INLINE void hash_columns(const commit_state_t *state, const commit_job_t *job, const tensor_t *tensor,
                                const tensor_t *masks, size_t unit, const lanes_t *first_blinding, lanes_t *digests) {
    lanes_t secrets[SECRET_WORDS], message[SEED_WORDS + COLUMN_WORDS + DIGEST_WORDS] ALIGNED, *masked = message + SEED_WORDS;
    size_t row_count = tensor->row_count, word_count = row_count + BLINDING_ROW_COUNT;
    size_t mask_row = ((size_t)state->step * job->mask_stride + unit) / LANE_COUNT % masks->row_count;
    const lanes_t *tree_digests = (const lanes_t *)masks->data + mask_row * (DIGEST_WORDS + word_count);
    const lanes_t *mask = tree_digests + DIGEST_WORDS;
    derive_secrets(state, job->salt_leaf_offset + unit, secrets);
    for (size_t word = 0; word < SEED_WORDS; word++) message[word] = secrets[SALT_OFFSET + word];
    for (size_t row = 0, cell = unit; row < row_count; row++, cell += tensor->width) {
        const uint32_t *restrict first = (const uint32_t *)(mask + row);
        uint32_t *restrict second = (uint32_t *)(masked + row);
        if (tensor->item_size == 4) {
            FOR_EACH_LANE second[lane] = ((const uint32_t *)tensor->data)[cell + lane] - first[lane];
        } else {
            FOR_EACH_LANE second[lane] = (uint32_t)((const int16_t *)tensor->data)[cell + lane] - first[lane];
        }
    }
    if (job->leaf_offset != job->salt_leaf_offset) derive_secrets(state, job->leaf_offset + unit, secrets);
    if (first_blinding) secrets[BLINDING_OFFSET] = *first_blinding;
    *(lanes_t *)(state->blinding + job->leaf_offset + unit) = secrets[BLINDING_OFFSET];
    for (size_t index = 0; index < BLINDING_ROW_COUNT; index++)
        masked[row_count + index] = secrets[BLINDING_OFFSET + index] - mask[row_count + index];
    for (size_t word = 0; word < DIGEST_WORDS; word++) masked[word_count + word] = tree_digests[word];
    hash_lanes(state->context, message, SEED_WORDS + word_count + DIGEST_WORDS, digests, 16);
}

static size_t count_leaf_words(const commit_job_t *job) {
    if (job->strip_index < 0) return DIGEST_WORDS;
    return DIGEST_WORDS * (1 + ((size_t)job->strip_word_count + job->chunk_word_count - 1) / job->chunk_word_count);
}

/* The leaf's digests with room for one block of output, one chunk, and the operand's blinding row. */
size_t get_commit_scratch_count(const commit_job_t *job) {
    size_t word_count = job->strip_index < 0 ? 0 : job->strip_word_count;
    return count_leaf_words(job) + 16 + word_count + 2 * word_count / LANE_COUNT + 1;
}

ALWAYS_INLINE void derive_operand_blinding(const commit_state_t *state, const commit_job_t *job, uint32_t *blinding) {
    /* The bias input and the padding have a blinding value of zero. */
    memset(blinding, 0, 2 * job->strip_word_count * sizeof(uint32_t));
    for (int32_t position = 0; position < job->operand_width; position += LANE_COUNT) {
        lanes_t secrets[SECRET_WORDS];
        derive_secrets(state, state->operand_leaves[job->mixture_offset + position], secrets);
        *(lanes_t *)(blinding + position) = secrets[BLINDING_OFFSET + job->blinding_index];
    }
}

ALWAYS_INLINE bool is_any_leaf_needed(const commit_state_t *state, size_t first_leaf) {
    for (size_t lane = 0; lane < LANE_COUNT; lane++)
        if (state->is_leaf_needed[first_leaf + lane]) return true;
    return false;
}

ALWAYS_INLINE void commit_tensor_body(const commit_state_t *state, const commit_job_t *job, const tensor_t *tensor,
                                      const tensor_t *masks, const uint32_t *strips, lanes_t *scratch) {
    size_t block_count = tensor->width / LANE_COUNT;
    size_t first_block = block_count * state->thread_index / state->thread_count;
    size_t end_block = block_count * (state->thread_index + 1) / state->thread_count;
    size_t leaf_word_count = count_leaf_words(job);
    lanes_t *leaf = scratch, *message = leaf + leaf_word_count + 16;
    uint32_t *operand_blinding = NULL;
    for (size_t unit = first_block * LANE_COUNT; unit < end_block * LANE_COUNT; unit += LANE_COUNT) {
        if (!is_any_leaf_needed(state, job->leaf_offset + unit)) continue;
        lanes_t product, digests[16];
        if (strips && !operand_blinding)
            derive_operand_blinding(state, job, operand_blinding = (uint32_t *)(message + job->strip_word_count));
        if (strips) hash_strips(state, job, strips, unit, operand_blinding, message, &product, leaf + DIGEST_WORDS);
        hash_columns(state, job, tensor, masks, unit, strips ? &product : NULL, digests);
        if (strips) { /* An accumulator column and its strip share one leaf, which the column's salt hides. */
            memcpy(leaf, digests, DIGEST_WORDS * sizeof(lanes_t));
            hash_lanes(state->context, leaf, leaf_word_count, digests, 16);
        }
        store_leaves(state, job->leaf_offset + unit, digests);
    }
}

DEFINE_KERNEL(commit_tensor,
              (const commit_state_t *state, const commit_job_t *job, const tensor_t *tensor, const tensor_t *masks,
               const uint32_t *strips, lanes_t *scratch),
              (state, job, tensor, masks, strips, scratch))

/* `nodes` holds the levels one after the other. A level of odd size ends with a zero digest. */
void build_tree(const uint32_t *context, uint32_t *nodes, size_t leaf_count) {
    lanes_t scratch[3 * DIGEST_WORDS];
    for (size_t count = leaf_count; count > 1; count /= 2) {
        if (count % 2) memset(nodes + count++ * DIGEST_WORDS, 0, DIGEST_WORDS * sizeof(uint32_t));
        hash_rows(context, nodes, count / 2, 2 * DIGEST_WORDS, nodes + count * DIGEST_WORDS, DIGEST_WORDS, scratch);
        nodes += count * DIGEST_WORDS;
    }
}

ALWAYS_INLINE void mix_rows_body(const tensor_t *tensor, size_t row_count, const uint32_t *coefficients,
                                 uint32_t *restrict mixture) {
    const int16_t *cells = tensor->data;
    size_t width = tensor->width;
    memset(mixture, 0, width * sizeof(uint32_t));
    for (size_t row = 0; row < row_count; row++, cells += width)
        for (size_t unit = 0; unit < width; unit++) mixture[unit] += coefficients[row] * (uint32_t)cells[unit];
}

DEFINE_KERNEL(mix_rows, (const tensor_t *tensor, size_t row_count, const uint32_t *coefficients, uint32_t *mixture),
              (tensor, row_count, coefficients, mixture))

uint32_t multiply_columns(const tensor_t *tensors, const product_job_t *job, uint32_t bias_input) {
    const tensor_t *right = tensors + job->right_index, *left = job->left_index < 0 ? NULL : tensors + job->left_index;
    uint32_t sum = 0;
    for (size_t row = 0; row < right->row_count; row++) {
        uint32_t input = bias_input;
        if (left) input = ((const int16_t *)left->data)[row * left->width + job->left_unit];
        sum += input * (uint32_t)((const int16_t *)right->data)[row * right->width + job->right_unit];
    }
    return sum;
}

ALWAYS_INLINE void multiply_strips_body(const tensor_t *operand, const tensor_t *strips, int32_t *columns) {
    size_t width = operand->width;
    for (size_t row = 0; row < operand->row_count; row++)
        for (size_t index = 0; index < strips->row_count; index++) {
            const int16_t *cells = (const int16_t *)operand->data + row * width;
            const int16_t *strip = (const int16_t *)strips->data + index * width;
            int32_t sum = 0;
            for (size_t position = 0; position < width; position++) sum += cells[position] * strip[position];
            columns[index * operand->row_count + row] = sum;
        }
}

DEFINE_KERNEL(multiply_strips, (const tensor_t *operand, const tensor_t *strips, int32_t *columns),
              (operand, strips, columns))

void copy_items(const void *source, const copy_job_t *job, int32_t *output) {
    size_t offset = job->source_offset;
    for (int32_t index = 0; index < job->count; index++, offset += job->stride)
        output[job->output_offset + index] =
            job->item_size == 2 ? ((const int16_t *)source)[offset] : ((const int32_t *)source)[offset];
}

enum { GATHER_ROW_COUNT = 32 }; /* One cache line of int16 output. */

ALWAYS_INLINE void store_weights(const int32_t *weights, size_t count, void *output, size_t offset, bool is_quantized) {
    if (!is_quantized) memcpy((int32_t *)output + offset, weights, count * sizeof(int32_t));
    else
        for (size_t index = 0; index < count; index++)
            ((int16_t *)output)[offset + index] = quantize_weight(weights[index]);
}

ALWAYS_INLINE void gather_strips_body(const tensor_t *matrix, bool are_columns, const int64_t *units, size_t unit_count,
                                      void *output, bool is_quantized) {
    const int32_t *weights = matrix->data;
    size_t row_count = matrix->row_count, width = matrix->width;
    for (size_t index = 0; !are_columns && index < unit_count; index++)
        store_weights(weights + units[index] * width, width, output, index * width, is_quantized);
    /* Each load misses the cache. A block of rows keeps the misses independent, and within a few pages. */
    for (size_t first_row = 0; are_columns && first_row < row_count; first_row += GATHER_ROW_COUNT) {
        size_t count = row_count - first_row < GATHER_ROW_COUNT ? row_count - first_row : GATHER_ROW_COUNT;
        for (size_t index = 0; index < unit_count; index++) {
            int32_t cells[GATHER_ROW_COUNT];
            const int32_t *column = weights + first_row * width + units[index];
            size_t next_index = index + 2 < unit_count ? index + 2 : index;
            const int32_t *next_column = weights + first_row * width + units[next_index];
            for (size_t row = 0; row < count; row++) {
                __builtin_prefetch(next_column + row * width, 0, 2);
                cells[row] = column[row * width];
            }
            store_weights(cells, count, output, index * row_count + first_row, is_quantized);
        }
    }
}

DEFINE_KERNEL(gather_strips,
              (const tensor_t *matrix, bool are_columns, const int64_t *units, size_t unit_count, void *output,
               bool is_quantized),
              (matrix, are_columns, units, unit_count, output, is_quantized))
