/* The opened columns and strips of an answer, and the choice of seed trees for a plan. */
#include <stdlib.h>
#include <string.h>

#include "kernels.h"
#include "model/native/arithmetic.h"

ALWAYS_INLINE void store_column(const uint32_t *words, size_t row_count, uint32_t *row) {
    memcpy(row, words, 4 * row_count);
    memset(row + row_count, 0, 4 * (MAX_ROW_COUNT - row_count));
    memcpy(row + MAX_ROW_COUNT, words + row_count, 4 * BLINDING_ROW_COUNT);
}

ALWAYS_INLINE void open_columns_body(const share_key_t *key, const opened_trees_t *trees, const uint32_t *words,
                                     const column_job_t *jobs, size_t count, size_t row_count, uint32_t *masked,
                                     uint32_t *tags, uint32_t *digests) {
    enum { TREE_WORDS = SHARE_COUNT * SEED_WORDS, MAX_MESSAGE_WORDS = SEED_WORDS + COLUMN_WORDS + DIGEST_WORDS };
    size_t length = row_count + BLINDING_ROW_COUNT, message_length = SEED_WORDS + length + DIGEST_WORDS;
    for (; count; jobs += LANE_COUNT, count -= count < LANE_COUNT ? count : LANE_COUNT) {
        size_t lane_count = count < LANE_COUNT ? count : LANE_COUNT;
        uint32_t seeds[LANE_COUNT * TREE_WORDS], labels[LANE_COUNT], hidden_shares[LANE_COUNT] = {0};
        uint32_t rows[LANE_COUNT * MAX_MESSAGE_WORDS];
        lanes_t message[MAX_MESSAGE_WORDS] ALIGNED, sums[2][MAX_MASK_WORDS] ALIGNED, results[16] ALIGNED;
        for (size_t lane = 0; lane < lane_count; lane++) {
            const column_job_t *job = jobs + lane;
            uint32_t *row = rows + lane * message_length;
            memcpy(seeds + lane * TREE_WORDS, trees->seeds + job->tree * TREE_WORDS, 4 * TREE_WORDS);
            memcpy(row, trees->salts + job->tree * SEED_WORDS, 4 * SEED_WORDS);
            memcpy(row + SEED_WORDS, words + job->word_offset, 4 * length);
            memcpy(row + SEED_WORDS + length, trees->digests + job->tree * DIGEST_WORDS, 4 * DIGEST_WORDS);
            store_column(row + SEED_WORDS, row_count, masked + job->row * COLUMN_WORDS);
            labels[lane] = job->label, hidden_shares[lane] = trees->hidden_shares[job->tree];
        }
        if (lane_count < LANE_COUNT) memset(message, 0, sizeof message);
        load_lanes(rows, lane_count, message_length, message);
        hash_lanes(key->context, message, message_length, results, 16);
        sum_shares(key, seeds, labels, lane_count, length, sums[0], sums[1]);
        for (size_t word = 0; word < length; word++) {
            uint32_t *restrict tag = (uint32_t *)(sums[0] + word);
            const uint32_t *restrict cells = (const uint32_t *)(message + SEED_WORDS + word);
            const uint32_t *restrict weighted_sum = (const uint32_t *)(sums[1] + word);
            FOR_EACH_LANE tag[lane] = hidden_shares[lane] * (cells[lane] + tag[lane]) - weighted_sum[lane];
        }
        store_lanes(sums[0], lane_count, length, rows);
        for (size_t lane = 0; lane < lane_count; lane++) {
            store_column(rows + lane * length, row_count, tags + jobs[lane].row * COLUMN_WORDS);
            for (size_t word = 0; word < DIGEST_WORDS; word++) digests[jobs[lane].row * DIGEST_WORDS + word] = results[word][lane];
        }
    }
}

DEFINE_KERNEL(open_columns,
              (const share_key_t *key, const opened_trees_t *trees, const uint32_t *words, const column_job_t *jobs,
               size_t count, size_t row_count, uint32_t *masked, uint32_t *tags, uint32_t *digests),
              (key, trees, words, jobs, count, row_count, masked, tags, digests))

ALWAYS_INLINE void gather_range(const tensor_t *matrix, size_t offset, size_t stride, size_t count, int32_t factor,
                                int16_t *restrict output) {
    if (matrix->item_size == 1)
        for (size_t index = 0; index < count; index++)
            output[index] = quantize_weight(factor * ((const int8_t *)matrix->data)[offset + index * stride]);
    else
        for (size_t index = 0; index < count; index++)
            output[index] = quantize_weight(factor * ((const int32_t *)matrix->data)[offset + index * stride]);
}

ALWAYS_INLINE void gather_ranges_body(const tensor_t *matrix, bool are_columns, int32_t factor, const strip_range_t *ranges,
                                      size_t count, int16_t *output) {
    enum { BLOCK_LENGTH = 32 };
    size_t width = matrix->width, length = matrix->row_count;
    for (const strip_range_t *range = ranges; !are_columns && range < ranges + count; range++, output += width)
        gather_range(matrix, range->unit * width + range->start, 1, range->end - range->start, factor, output + range->start);
    /* Each load misses the cache. A block of rows keeps the misses independent, and within a few pages. */
    for (int64_t first = 0; are_columns && first < (int64_t)length; first += BLOCK_LENGTH)
        for (size_t index = 0; index < count; index++) {
            const strip_range_t *range = ranges + index;
            int64_t start = range->start > first ? range->start : first;
            int64_t end = range->end < first + BLOCK_LENGTH ? range->end : first + BLOCK_LENGTH;
            int32_t cells[BLOCK_LENGTH];
            for (int64_t row = start; row < end; row++) {
                const char *cell = (const char *)matrix->data + (row * width + range->unit) * matrix->item_size;
                __builtin_prefetch(cell + BLOCK_LENGTH * width * matrix->item_size, 0, 2);
                cells[row - start] = matrix->item_size == 1 ? *(const int8_t *)cell : *(const int32_t *)cell;
            }
            if (start < end) gather_range(&(tensor_t){cells, 1, BLOCK_LENGTH, 4}, 0, 1, end - start, factor, output + index * length + start);
        }
}

DEFINE_KERNEL(gather_ranges,
              (const tensor_t *matrix, bool are_columns, int32_t factor, const strip_range_t *ranges, size_t count, int16_t *output),
              (matrix, are_columns, factor, ranges, count, output))

ALWAYS_INLINE void restore_strip_body(const int32_t *residuals, const int16_t *final_cells, size_t count, int32_t progress,
                                      int16_t *restrict cells, int64_t *distances) {
    uint32_t from_start = 0, from_end = 0;
    for (size_t index = 0; index < count; index++) {
        int32_t predicted = (progress * final_cells[index] + (1 << PROGRESS_BITS >> 1)) >> PROGRESS_BITS;
        int32_t displacement = residuals[index] + predicted, remaining = final_cells[index] - displacement;
        uint32_t elapsed_size = displacement < 0 ? -displacement : displacement;
        uint32_t remaining_size = remaining < 0 ? -remaining : remaining;
        from_start = elapsed_size > from_start ? elapsed_size : from_start;
        from_end = remaining_size > from_end ? remaining_size : from_end;
        cells[index] += displacement;
    }
    distances[0] = from_start, distances[1] = from_end;
}

DEFINE_KERNEL(restore_strip,
              (const int32_t *residuals, const int16_t *final_cells, size_t count, int32_t progress, int16_t *restrict cells,
               int64_t *distances),
              (residuals, final_cells, count, progress, cells, distances))

void reserve_trees(const int64_t *trees, const int64_t *owners, size_t check_count, size_t attempt_count, size_t tree_count,
                   int64_t *tree_owners, int64_t *attempts) {
    for (size_t check = 0; check < check_count; check++) {
        attempts[check] = -1;
        for (size_t attempt = 0; attempt < attempt_count && attempts[check] < 0; attempt++) {
            const int64_t *first = trees + (check * attempt_count + attempt) * tree_count, *tree = first;
            int64_t owner = owners[check * attempt_count + attempt];
            while (tree < first + tree_count && (tree_owners[*tree] == FREE_TREE || (tree_owners[*tree] == owner && owner >= 0))) tree++;
            if (tree < first + tree_count) continue;
            while (tree-- > first) tree_owners[*tree] = owner;
            attempts[check] = attempt;
        }
    }
}
