/* Kernels on bit-packed groups (vector_kernels.h). Each kernel_*.c includes this file.
 *
 * An unpacked group is [row pair, LANE_COUNT] words, each with the cells of two rows. It stays in the L1 cache. */
#include <string.h>

#include "model/native/arithmetic.h"

enum { PREFETCH_DISTANCE = 3 };

#define FOR_EACH_BIT_COUNT(X) X(0) X(1) X(2) X(3) X(4) X(5) X(6) X(7) X(8) X(9) X(10) X(11) X(12) X(13) X(14) X(15) X(16)

ALWAYS_INLINE void pack_block(const uint16s_t *pairs, group_t group, const int bit_count, uint16s_t *lines) {
    uint16s_t pending = {0};
#pragma GCC unroll 16
    for (int pair = 0; pair < BLOCK_PAIR_COUNT; pair++) {
        const int line = pair * bit_count / 16, offset = pair * bit_count % 16;
        uint16s_t codes = (pairs[pair * PART_COUNT] - (uint16_t)group.minimum) >> group.shift;
        pending |= codes << offset;
        if (offset + bit_count >= 16) lines[line * PART_COUNT] = pending, pending = codes >> 1 >> (15 - offset);
    }
}

ALWAYS_INLINE void unpack_block(const uint16s_t *lines, group_t group, const int bit_count, uint16s_t *pairs) {
#pragma GCC unroll 16
    for (int pair = 0; pair < BLOCK_PAIR_COUNT; pair++) {
        const int line = pair * bit_count / 16, offset = pair * bit_count % 16;
        uint16s_t codes = bit_count ? lines[line * PART_COUNT] >> offset : (uint16s_t){0};
        if (offset + bit_count > 16) codes |= lines[(line + 1) * PART_COUNT] << (16 - offset);
        codes &= (uint16_t)((1 << bit_count) - 1);
        pairs[pair * PART_COUNT] = codes * (uint16_t)(1 << group.shift) + (uint16_t)group.minimum;
    }
}

#define FOR_EACH_BLOCK_PART(bit_count)                                                                  \
    case bit_count:                                                                                     \
        for (size_t block = 0; block < row_count / BLOCK_ROW_COUNT; block++)                            \
            for (size_t part = 0; part < PART_COUNT; part++)                                            \
                CONVERT_BLOCK((uint16s_t *)(lines + group.first_line + block * bit_count) + part,       \
                              (uint16s_t *)(pairs + block * BLOCK_PAIR_COUNT) + part, bit_count);       \
        break;

static void pack_group(const lanes_t *pairs, size_t row_count, group_t group, lanes_t *lines) {
#define CONVERT_BLOCK(packed, unpacked, bit_count) pack_block(unpacked, group, bit_count, packed)
    switch (group.bit_count) { FOR_EACH_BIT_COUNT(FOR_EACH_BLOCK_PART) }
#undef CONVERT_BLOCK
}

static void unpack_group(const lanes_t *lines, size_t row_count, group_t group, lanes_t *pairs) {
#define CONVERT_BLOCK(packed, unpacked, bit_count) unpack_block(packed, group, bit_count, unpacked)
    switch (group.bit_count) { FOR_EACH_BIT_COUNT(FOR_EACH_BLOCK_PART) }
#undef CONVERT_BLOCK
}

static size_t pack_groups(const tensor_t *tensor, lanes_t *lines, size_t first_line, group_t *groups) {
    enum { LINE_CELL_COUNT = 2 * LANE_COUNT };
    for (size_t unit = 0; unit < tensor->width; unit += LANE_COUNT) {
        lanes_t pairs[MAX_PAIR_COUNT] ALIGNED;
        for (size_t pair = 0; pair < tensor->row_count / 2; pair++) {
            const uint16_t *restrict even = (const uint16_t *)tensor->data + 2 * pair * tensor->width + unit;
            const uint16_t *restrict odd = even + tensor->width;
            uint32_t *restrict words = (uint32_t *)(pairs + pair);
            FOR_EACH_LANE words[lane] = even[lane] | (uint32_t)odd[lane] << 16;
        }
        typedef int16_t cell_t __attribute__((may_alias));
        const cell_t *cells = (const cell_t *)pairs;
        int16_t minimum = INT16_MAX, maximum = INT16_MIN, common_bits = -1;
        for (size_t index = 0; index < tensor->row_count / 2 * LINE_CELL_COUNT; index++) {
            minimum = cells[index] < minimum ? cells[index] : minimum;
            maximum = cells[index] > maximum ? cells[index] : maximum;
            common_bits &= cells[index];
        }
        int shift = common_bits & 1; /* The gradients of a leaky activation are odd. */
        group_t group = {first_line, minimum, 31 - __builtin_clz(2 * ((maximum - minimum) >> shift) + 1), shift};
        pack_group(pairs, tensor->row_count, *groups++ = group, lines);
        first_line += tensor->row_count / BLOCK_ROW_COUNT * group.bit_count;
    }
    return first_line;
}

ALWAYS_INLINE group_t get_group(const packed_trace_t *trace, size_t step, size_t index) {
    return trace->groups[step * trace->group_count + index];
}

ALWAYS_INLINE void prefetch_group(const packed_trace_t *trace, size_t step, size_t index, size_t row_count) {
    group_t group = get_group(trace, step, index);
    for (size_t line = 0; line < row_count / BLOCK_ROW_COUNT * group.bit_count; line++)
        __builtin_prefetch(trace->lines + group.first_line + line, 0, 2);
}

ALWAYS_INLINE void read_column(const packed_trace_t *trace, size_t step, size_t column, size_t row_count, uint32_t *pairs) {
    lanes_t group[MAX_PAIR_COUNT] ALIGNED;
    unpack_group(trace->lines, row_count, get_group(trace, step, column / LANE_COUNT), group);
    for (size_t pair = 0; pair < row_count / 2; pair++) pairs[pair] = group[pair][column % LANE_COUNT];
}

static void gather_columns(const packed_trace_t *trace, const int64_t *steps, const int64_t *columns, size_t count,
                           size_t row_count, uint32_t *pairs) {
    for (size_t index = 0; index < count; index++) {
        size_t next = index + PREFETCH_DISTANCE;
        if (next < count) prefetch_group(trace, steps[next], columns[next] / LANE_COUNT, row_count);
        read_column(trace, steps[index], columns[index], row_count, pairs + index * row_count / 2);
    }
}

static void multiply_packed_columns(const packed_trace_t *trace, const int64_t *jobs, size_t count, int32_t *products) {
    for (size_t step = 0; step < trace->step_count; step++) {
        lanes_t groups[2][MAX_PAIR_COUNT + 1] ALIGNED = {0};
        for (size_t index = 0; index < count; index++) {
            const int64_t *job = jobs + 3 * index, *next = job + 3 * PREFETCH_DISTANCE;
            for (int side = 0; side < 2; side++) {
                if (index + PREFETCH_DISTANCE < count && next[side] / LANE_COUNT != next[side - 3] / LANE_COUNT)
                    prefetch_group(trace, step, next[side] / LANE_COUNT, next[2]);
                if (!index || job[side] / LANE_COUNT != job[side - 3] / LANE_COUNT || job[2] != job[-1])
                    unpack_group(trace->lines, job[2], get_group(trace, step, job[side] / LANE_COUNT), groups[side]);
            }
            /* The right side is read at an offset that moves its column to the lane of the left one. */
            size_t left_lane = job[0] % LANE_COUNT, right_lane = job[1] % LANE_COUNT;
            size_t lane = left_lane < right_lane ? left_lane : right_lane;
            lane = lane < VECTOR_SIZE / 4 ? lane : VECTOR_SIZE / 4 - 1;
            const uint32_t *left = (const uint32_t *)groups[0] + left_lane - lane;
            const uint32_t *right = (const uint32_t *)groups[1] + right_lane - lane;
            int32s_t sums[2] = {0};
            for (int64_t word = 0; word < job[2] / 2 * LANE_COUNT; word += 2 * LANE_COUNT)
                for (int half = 0; half < 2; half++)
                    sums[half] = add_pair_products(sums[half], *(const int32s_t *)(left + word + half * LANE_COUNT),
                                                   *(const int32s_t *)(right + word + half * LANE_COUNT));
            *products++ = (sums[0] + sums[1])[lane];
        }
    }
}

/* A coefficient is a signed low half plus 2^16 times a high half, so that both are int16 factors. */
static void mix_groups(const packed_trace_t *trace, const int64_t *jobs, size_t count,
                       const uint32_t *coefficients, lanes_t *mixture) {
    int32_t halves[MAX_PAIR_COUNT][2];
    for (size_t pair = 0; pair < MAX_PAIR_COUNT; pair++) {
        uint32_t even = coefficients[2 * pair], odd = coefficients[2 * pair + 1];
        halves[pair][0] = (even & 0xFFFF) | odd << 16, halves[pair][1] = (even + 0x8000) >> 16 | ((odd + 0x8000) & 0xFFFF0000);
    }
    for (const int64_t *job = jobs; job < jobs + 2 * count; job += 2, mixture++) {
        lanes_t group[MAX_PAIR_COUNT] ALIGNED;
        unpack_group(trace->lines, job[1], get_group(trace, 0, job[0]), group);
        for (size_t part = 0; part < PART_COUNT; part++) {
            int32s_t sums[2][2] = {0};
            for (int64_t first = 0; first < job[1] / 2; first += 2)
#pragma GCC unroll 4
                for (int index = 0; index < 4; index++)
                    sums[index / 2][index % 2] =
                        add_pair_products(sums[index / 2][index % 2], ((int32s_t *)(group + first + index / 2))[part],
                                          (int32s_t){0} + halves[first + index / 2][index % 2]);
            ((int32s_t *)mixture)[part] = sums[0][0] + sums[1][0] + ((sums[0][1] + sums[1][1]) << 16);
        }
    }
}

/* Take one optimizer step on one group of tile_size strips. `state` has the weights and the momenta of each. */
ALWAYS_INLINE void update_tile(const lanes_t *group, size_t pair_count, const int32_t *factors, const int tile_size,
                               size_t active_count, int32_t step_size, lanes_t *state) {
    int32s_t sums[REPLAY_TILE_STRIP_COUNT] = {0};
    for (size_t pair = 0; pair < pair_count; pair++)
#pragma GCC unroll 8
        for (int index = 0; index < tile_size * PART_COUNT; index++)
            sums[index] = add_pair_products(sums[index], ((const int32s_t *)(group + pair))[index % PART_COUNT],
                                            (int32s_t){0} + factors[index / PART_COUNT * MAX_PAIR_COUNT + pair]);
    int32_t gradients[REPLAY_TILE_STRIP_COUNT * LANE_COUNT] ALIGNED;
#pragma GCC unroll 8
    for (int index = 0; index < tile_size * PART_COUNT; index++) ((int32s_t *)gradients)[index] = sums[index];
    for (size_t strip = 0; strip < (size_t)tile_size && strip < active_count; strip++) {
        int32_t *restrict weights = (int32_t *)(state + 2 * strip), *restrict momenta = weights + LANE_COUNT;
        FOR_EACH_LANE {
            momenta[lane] = advance_momentum(momenta[lane], gradients[strip * LANE_COUNT + lane]);
            weights[lane] = advance_weight(weights[lane], momenta[lane], step_size);
        }
    }
}

/* Quantize the first cell_count `weights` into `strip`, and add their products with each row to `sums` [row]. */
ALWAYS_INLINE void open_group(const lanes_t *group, size_t pair_count, const lanes_t *weights, size_t cell_count,
                              int16_t *strip, int32s_t *sums) {
    uint32_t factors[LANE_COUNT] ALIGNED;
    int16_t cells[LANE_COUNT];
    FOR_EACH_LANE cells[lane] = quantize_weight(((const int32_t *)weights)[lane]), factors[lane] = (uint16_t)cells[lane];
    if (cell_count == LANE_COUNT) memcpy(strip, cells, sizeof cells);
    else memcpy(strip, cells, 2 * cell_count), memset(factors + cell_count, 0, 4 * (LANE_COUNT - cell_count));
    for (size_t pair = 0; pair < pair_count; pair++) {
        int32s_t even_sums = sums[2 * pair], odd_sums = sums[2 * pair + 1];
#pragma GCC unroll 4
        for (size_t part = 0; part < PART_COUNT; part++) {
            int32s_t pairs = ((const int32s_t *)(group + pair))[part], even = ((int32s_t *)factors)[part];
            even_sums = add_pair_products(even_sums, pairs, even), odd_sums = add_pair_products(odd_sums, pairs, even << 16);
        }
        sums[2 * pair] = even_sums, sums[2 * pair + 1] = odd_sums;
    }
}

static void replay_strips(const packed_trace_t *trace, const replay_job_t *job, lanes_t *scratch) {
    enum { TILE_SIZE = REPLAY_TILE_STRIP_COUNT / PART_COUNT };
    size_t strip_count = job->strip_count, length = job->strip_length, group_count = count_strip_groups(length);
    size_t pair_count = job->row_count / 2;
    lanes_t *state = scratch;                                             /* [group, strip, 2] */
    int32s_t *sums = (int32s_t *)(state + 2 * group_count * strip_count); /* [strip, row] */
    uint32_t *factors = (uint32_t *)(sums + strip_count * MAX_ROW_COUNT); /* [strip, MAX_PAIR_COUNT] */
    memset(scratch, 0, get_replay_scratch_count(job) * sizeof(lanes_t));
    for (size_t strip = 0; strip < strip_count; strip++)
        for (size_t first = 0; first < length; first += LANE_COUNT) {
            lanes_t *target = state + 2 * (first / LANE_COUNT * strip_count + strip);
            size_t size = 4 * (length - first < LANE_COUNT ? length - first : LANE_COUNT);
            memcpy(target, job->weights + strip * length + first, size);
            memcpy(target + 1, job->momenta + strip * length + first, size);
        }
    for (size_t step = 0, count = strip_count; count; step++) {
        size_t active_count = count; /* The strips from active_count to count end at this step. */
        while (active_count && (size_t)job->steps[active_count - 1] == step) active_count--;
        for (size_t strip = 0; strip < active_count; strip++) {
            prefetch_group(trace, step + 1, job->factor_columns[strip] / LANE_COUNT, job->row_count);
            read_column(trace, step, job->factor_columns[strip], job->row_count, factors + strip * MAX_PAIR_COUNT);
        }
        for (size_t index = 0, first = 0; index < group_count; index++, first += LANE_COUNT) {
            lanes_t group[MAX_PAIR_COUNT] ALIGNED, *group_state = state + 2 * index * strip_count;
            if (index + PREFETCH_DISTANCE < group_count)
                prefetch_group(trace, step, job->operand_groups[index + PREFETCH_DISTANCE], job->row_count);
            unpack_group(trace->lines, job->row_count, get_group(trace, step, job->operand_groups[index]), group);
            for (size_t strip = 0; strip < active_count; strip += TILE_SIZE) {
                const int32_t *tile_factors = (const int32_t *)factors + strip * MAX_PAIR_COUNT;
                size_t rest = active_count - strip;
                if (2 * rest > TILE_SIZE) update_tile(group, pair_count, tile_factors, TILE_SIZE, rest, job->step_sizes[step], group_state + 2 * strip);
                else update_tile(group, pair_count, tile_factors, TILE_SIZE / 2, rest, job->step_sizes[step], group_state + 2 * strip);
            }
            for (size_t strip = active_count; strip < count; strip++)
                open_group(group, pair_count, group_state + 2 * strip, length - first < LANE_COUNT ? length - first : LANE_COUNT,
                           job->strips + strip * length + first, sums + strip * MAX_ROW_COUNT);
        }
        count = active_count;
    }
    for (size_t strip = 0; strip < strip_count; strip++)
        for (size_t row = 0; row < job->row_count; row++) {
            uint32_t sum = 0;
            for (size_t lane = 0; lane < VECTOR_SIZE / 4; lane++) sum += sums[strip * MAX_ROW_COUNT + row][lane];
            job->products[strip * job->row_count + row] = sum;
        }
}
