/* Lossless codes: Rice codes for the answers, and bit planes for the stored tensors. */
#include <string.h>

#include "kernels.h"

static inline uint32_t encode_zigzag(int32_t value) { return (uint32_t)value << 1 ^ value >> 31; }

/* The quotients then sum to less than 2 * count, so a value takes at most shift + 3 bits on average. */
static inline unsigned choose_rice_shift(uint64_t sum, size_t count) { return 63 - __builtin_clzll(sum / count | 1); }

size_t encode_rice_row(const int32_t *values, size_t count, uint8_t *output) {
    uint64_t sum = 0, pending = 0;
    for (size_t index = 0; index < count; index++) sum += encode_zigzag(values[index]);
    unsigned shift = choose_rice_shift(sum, count);
    uint8_t *cursor = output;
    size_t pending_count = 0;
    *cursor++ = shift;
    for (size_t index = 0; index < count; index++) {
        uint64_t code = encode_zigzag(values[index]);
        for (pending_count += code >> shift; pending_count >= 24; pending_count -= 8, pending >>= 8) *cursor++ = pending;
        pending |= ((code & ((1ull << shift) - 1)) << 1 | 1) << pending_count;
        pending_count += shift + 1;
        memcpy(cursor, &pending, 8);
        cursor += pending_count / 8, pending >>= pending_count / 8 * 8, pending_count %= 8;
    }
    return cursor - output + (pending_count > 0);
}

/* Return at least 57 bits from `position` on. Bits past the input are zero. */
static inline uint64_t peek_bits(const uint8_t *input, size_t input_size, size_t position) {
    uint64_t window = 0;
    if (position / 8 + 8 <= input_size) memcpy(&window, input + position / 8, 8);
    else
        for (size_t byte = position / 8; byte < input_size; byte++)
            window |= (uint64_t)input[byte] << 8 * (byte - position / 8);
    return window >> position % 8;
}

ALWAYS_INLINE size_t decode_rice_codes(const uint8_t *input, size_t input_size, int32_t *values, size_t count) {
    if (input_size == 0 || input[0] > 31) return 0;
    size_t shift = input[0], position = 8;
    uint64_t sum = 0, low_mask = (1ull << shift) - 1, used_bits = 0;
    uint32_t *codes = (uint32_t *)values;
    for (size_t index = 0; index < count;) {
        /* Nearly always, one window holds a batch of codes. It is taken only if it does. */
        size_t batch_size = shift < 4 ? 8 : shift < 11 ? 4 : 1, length = 0;
        uint64_t window = peek_bits(input, input_size, position);
        if (batch_size > 1 && index + batch_size <= count) {
#pragma GCC unroll 8
            for (size_t item = 0; item < 8; item++) {
                if (item == 4 && batch_size == 4) break;
                size_t zero_count = __builtin_ctzll(window | 1ull << 63), size = zero_count + 1 + shift;
                codes[index + item] = zero_count << shift | (window >> zero_count >> 1 & low_mask);
                window >>= size & 63, length += size;
            }
            if (length <= 57) {
                position += length, index += batch_size;
                continue;
            }
        }
        uint64_t quotient = 0;
        for (; !((window = peek_bits(input, input_size, position)) & 0xffffff); quotient += 24, position += 24)
            if (position / 8 >= input_size || quotient > 2 * count) return 0;
        unsigned zero_count = __builtin_ctzll(window);
        uint64_t code = (quotient + zero_count) << shift | (window >> (zero_count + 1) & low_mask);
        position += zero_count + 1 + shift, used_bits |= code, codes[index++] = code;
    }
    if (used_bits >> 32) return 0;
    for (size_t index = 0; index < count; index++) sum += codes[index], codes[index] = codes[index] >> 1 ^ -(codes[index] & 1);
    size_t size = (position + 7) / 8;
    if (size > input_size || (position % 8 && input[size - 1] >> position % 8)) return 0;
    return choose_rice_shift(sum, count) == shift ? size : 0;
}

ALWAYS_INLINE void decode_rice_row_body(const uint8_t *input, size_t input_size, int32_t *values, size_t count, size_t *size) {
    *size = decode_rice_codes(input, input_size, values, count);
}

DEFINE_KERNEL(decode_rice_row, (const uint8_t *input, size_t input_size, int32_t *values, size_t count, size_t *size),
              (input, input_size, values, count, size))

#define FOR_EACH_UNIT for (size_t lane = 0; lane < LANE_COUNT; lane++)

/* A tile is TILE_ROW_COUNT rows of LANE_COUNT units. Word [j][lane] holds the rows j, j + 16, j + 32 and j + 48. This
 * exchanges j with the bit index within each 16-bit field, so that word j becomes bit plane j, and back. */
ALWAYS_INLINE void transpose_tile(uint64_t words[16][LANE_COUNT]) {
    static const uint64_t MASKS[4] = {0x5555555555555555, 0x3333333333333333, 0x0F0F0F0F0F0F0F0F, 0x00FF00FF00FF00FF};
#pragma GCC unroll 4
    for (int level = 0; level < 4; level++)
#pragma GCC unroll 16
        for (int row = 0; row < 16; row++) {
            int distance = 1 << level;
            if (row & distance) continue;
#pragma GCC unroll 1
            FOR_EACH_UNIT {
                uint64_t difference = (words[row][lane] >> distance ^ words[row + distance][lane]) & MASKS[level];
                words[row][lane] ^= difference << distance;
                words[row + distance][lane] ^= difference;
            }
        }
}

/* A tile is each unit's int16 minimum, each unit's byte 2 * plane count + first plane, then each unit's planes of
 * value - minimum. The first plane is 1 if plane 0 is zero, as in the odd gradients of a leaky activation. */
ALWAYS_INLINE void pack_tensor_body(const tensor_t *tensor, uint8_t *output, size_t *size) {
    uint8_t *cursor = output;
    size_t width = tensor->width;
    for (size_t first_row = 0; first_row < tensor->row_count; first_row += TILE_ROW_COUNT)
        for (size_t unit = 0; unit < width; unit += LANE_COUNT) {
            int16_t cells[TILE_ROW_COUNT][LANE_COUNT], minima[LANE_COUNT], maxima[LANE_COUNT];
            uint64_t words[16][LANE_COUNT];
            FOR_EACH_UNIT minima[lane] = INT16_MAX, maxima[lane] = INT16_MIN;
            for (size_t row = 0; row < TILE_ROW_COUNT; row++) {
                memcpy(cells[row], (const int16_t *)tensor->data + (first_row + row) * width + unit, sizeof cells[0]);
#pragma GCC unroll 1
                FOR_EACH_UNIT {
                    minima[lane] = cells[row][lane] < minima[lane] ? cells[row][lane] : minima[lane];
                    maxima[lane] = cells[row][lane] > maxima[lane] ? cells[row][lane] : maxima[lane];
                }
            }
            for (size_t row = 0; row < 16; row++)
#pragma GCC unroll 1
                FOR_EACH_UNIT {
                    uint64_t word = 0;
#pragma GCC unroll 4
                    for (size_t part = 0; part < 4; part++)
                        word |= (uint64_t)(uint16_t)(cells[row + 16 * part][lane] - minima[lane]) << 16 * part;
                    words[row][lane] = word;
                }
            transpose_tile(words);
            memcpy(cursor, minima, sizeof minima);
            uint8_t *plane_counts = cursor + sizeof minima;
            cursor += TILE_HEADER_SIZE;
            FOR_EACH_UNIT {
                size_t first_plane = words[0][lane] == 0;
                size_t plane_count = 31 - __builtin_clz(2 * ((maxima[lane] - minima[lane]) >> first_plane) + 1);
                plane_counts[lane] = 2 * plane_count + first_plane;
                memcpy(cursor, &words[0][lane], 8);
                for (size_t plane = 1; plane < 16; plane++)
                    memcpy(cursor + 8 * (plane - first_plane), &words[plane][lane], 8);
                cursor += 8 * plane_count;
            }
        }
    *size = cursor - output;
}

DEFINE_KERNEL(pack_tensor, (const tensor_t *tensor, uint8_t *output, size_t *size), (tensor, output, size))

ALWAYS_INLINE void unpack_tensor_body(const uint8_t *input, size_t input_size, const tensor_t *tensor, size_t *size) {
    size_t offset = 0, width = tensor->width;
    *size = 0;
    for (size_t first_row = 0; first_row < tensor->row_count; first_row += TILE_ROW_COUNT)
        for (size_t unit = 0; unit < width; unit += LANE_COUNT) {
            int16_t cells[LANE_COUNT], minima[LANE_COUNT], value_masks[LANE_COUNT];
            uint64_t words[16][LANE_COUNT], planes[16];
            if (offset + TILE_HEADER_SIZE > input_size) return;
            memcpy(minima, input + offset, sizeof minima);
            const uint8_t *plane_counts = input + offset + sizeof minima;
            offset += TILE_HEADER_SIZE;
            FOR_EACH_UNIT {
                size_t plane_count = plane_counts[lane] / 2, first_plane = plane_counts[lane] % 2;
                if (first_plane + plane_count > 16 || offset + 8 * plane_count > input_size) return;
                /* A loop over plane_count would mispredict its end for most units. */
                if (offset + sizeof planes <= input_size) memcpy(planes, input + offset, sizeof planes);
                else memcpy(memset(planes, 0, sizeof planes), input + offset, 8 * plane_count);
                words[0][lane] = planes[0];
                for (size_t plane = 1; plane < 16; plane++) words[plane][lane] = planes[plane - first_plane];
                value_masks[lane] = ((1u << plane_count) - 1) << first_plane;
                offset += 8 * plane_count;
            }
            transpose_tile(words);
            for (size_t row = 0; row < TILE_ROW_COUNT; row++) {
#pragma GCC unroll 1
                FOR_EACH_UNIT
                    cells[lane] = ((int16_t)(words[row % 16][lane] >> row / 16 * 16) & value_masks[lane]) + minima[lane];
                memcpy((int16_t *)tensor->data + (first_row + row) * width + unit, cells, sizeof cells);
            }
        }
    *size = offset;
}

DEFINE_KERNEL(unpack_tensor, (const uint8_t *input, size_t input_size, const tensor_t *tensor, size_t *size),
              (input, input_size, tensor, size))
