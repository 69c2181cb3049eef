/* Bit-sliced boolean circuits, and the bit packing of strips. */
#include <string.h>

#include "kernels.h"

/* Turn 64 cells into 32 bit planes: bit r of planes[b] is bit b of cells[r]. */
void transpose_bits(const uint32_t *cells, uint64_t *planes) {
    static const uint64_t MASKS[5] = {0x5555555555555555, 0x3333333333333333, 0x0F0F0F0F0F0F0F0F, 0x00FF00FF00FF00FF,
                                      0x0000FFFF0000FFFF};
    for (int row = 0; row < 32; row++) planes[row] = cells[row] | (uint64_t)cells[32 + row] << 32;
    for (int level = 0; level < 5; level++) {
        int distance = 1 << level;
        for (int first_row = 0; first_row < 32; first_row += 2 * distance)
            for (int row = first_row; row < first_row + distance; row++) {
                uint64_t difference = (planes[row] >> distance ^ planes[row + distance]) & MASKS[level];
                planes[row] ^= difference << distance;
                planes[row + distance] ^= difference;
            }
    }
}

/* Compute `wires` (zero, one, the inputs, the gates) from `free_wires` (the inputs, then the AND gates).
 * If is_evaluating, compute the AND gates' entries of `free_wires` instead of reading them. */
void propagate_wires(const gate_t *gates, size_t gate_count, size_t input_count, uint64_t one, bool is_evaluating,
                     uint64_t *free_wires, uint64_t *left, uint64_t *right, uint64_t *wires) {
    uint64_t *and_outputs = free_wires + input_count, *gate_outputs = wires + 2 + input_count;
    wires[0] = 0;
    wires[1] = one;
    memcpy(wires + 2, free_wires, input_count * sizeof(uint64_t));
    for (size_t index = 0; index < gate_count; index++) {
        uint64_t left_value = wires[gates[index].left], right_value = wires[gates[index].right];
        if (!gates[index].is_and) {
            gate_outputs[index] = left_value ^ right_value;
            continue;
        }
        if (is_evaluating) *and_outputs = left_value & right_value;
        gate_outputs[index] = *and_outputs++;
        *left++ = left_value;
        *right++ = right_value;
    }
}

static inline unsigned get_bit_length(uint32_t value) { return value ? 32 - __builtin_clz(value) : 0; }

/* A row is one byte with the smallest sufficient bit width, then its zigzag codes, least significant bit first. */
size_t unpack_row(const uint8_t *input, size_t input_size, int16_t *values, size_t count) {
    if (input_size == 0 || input[0] > 16) return 0;
    size_t bit_width = *input++, bit_count = count * bit_width, byte_count = (bit_count + 7) / 8;
    if (byte_count >= input_size || (bit_count % 8 && input[byte_count - 1] >> bit_count % 8)) return 0;
    uint32_t used_bits = 0, mask = (1u << bit_width) - 1;
    for (size_t index = 0; index < count; index++) {
        size_t offset = index * bit_width / 8;
        uint32_t window = 0;
        if (offset + 4 <= byte_count) memcpy(&window, input + offset, 4);
        else
            for (size_t byte = offset; byte < byte_count; byte++)
                window |= (uint32_t)input[byte] << 8 * (byte - offset);
        uint32_t code = window >> index * bit_width % 8 & mask;
        used_bits |= code;
        values[index] = (int16_t)(code >> 1 ^ -(code & 1));
    }
    return get_bit_length(used_bits) == bit_width ? 1 + byte_count : 0;
}
