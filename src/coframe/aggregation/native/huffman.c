#include "huffman.h"

#include <string.h>

#include "alignment/native/dispatch.h"

/* A 64-bit load yields at least 57 bits, which are enough for LOOKUP_COUNT table indices. */
enum { TABLE_SIZE = 1 << MAX_CODEWORD_LENGTH, ENTRY_SYMBOL_COUNT = 6, LOOKUP_COUNT = 5 };

/* The whole codewords that a table index starts with. */
typedef struct {
    uint8_t symbols[ENTRY_SYMBOL_COUNT], symbol_count, bit_count;
} Entry;

int is_complete_code(const uint8_t *lengths) {
    int kraft_sum = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
        if (lengths[symbol] > MAX_CODEWORD_LENGTH) return 0;
        if (lengths[symbol]) kraft_sum += TABLE_SIZE >> lengths[symbol];
    }
    return kraft_sum == TABLE_SIZE;
}

/* The canonical codewords, each with its first bit in the least significant position. */
static void assign_codewords(const uint8_t *lengths, uint16_t *codewords) {
    memset(codewords, 0, SYMBOL_COUNT * sizeof *codewords);
    for (int length = 1, next = 0; length <= MAX_CODEWORD_LENGTH; length++, next *= 2)
        for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
            if (lengths[symbol] != length) continue;
            for (int bit = 0; bit < length; bit++) codewords[symbol] |= (next >> bit & 1) << (length - 1 - bit);
            next++;
        }
}

static void build_table(const uint8_t *lengths, Entry *table) {
    uint16_t codewords[SYMBOL_COUNT];
    uint8_t first_symbols[TABLE_SIZE];
    assign_codewords(lengths, codewords);
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++)
        for (int index = codewords[symbol]; lengths[symbol] && index < TABLE_SIZE; index += 1 << lengths[symbol]) first_symbols[index] = symbol;
    for (int index = 0; index < TABLE_SIZE; index++) {
        Entry entry = {{0}, 0, 0};
        while (entry.symbol_count < ENTRY_SYMBOL_COUNT) {
            uint8_t symbol = first_symbols[index >> entry.bit_count];
            if (entry.bit_count + lengths[symbol] > MAX_CODEWORD_LENGTH) break;
            entry.symbols[entry.symbol_count++] = symbol;
            entry.bit_count += lengths[symbol];
        }
        table[index] = entry;
    }
}

void count_symbols(const uint8_t *symbols, size_t count, int64_t *counts) {
    int64_t tables[STREAM_COUNT][SYMBOL_COUNT] = {{0}}; /* With one table, equal symbols wait for each other's stores. */
    for (size_t index = 0; index < count; index += STREAM_COUNT)
        for (int table = 0; table < STREAM_COUNT; table++) tables[table][symbols[index + table]]++;
    memset(counts, 0, SYMBOL_COUNT * sizeof *counts);
    for (int table = 0; table < STREAM_COUNT; table++)
        for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) counts[symbol] += tables[table][symbol];
}

CPU_CLONES size_t encode_stream(const uint8_t *lengths, const uint8_t *symbols, size_t count, uint8_t *restrict output) {
    uint16_t codewords[SYMBOL_COUNT];
    assign_codewords(lengths, codewords);
    uint64_t bits = 0, bit_count = 0, size = 0;
    for (size_t index = 0; index < count;) {
        /* LOOKUP_COUNT codewords and 7 pending bits fit 64 bits. */
#pragma GCC unroll 5
        for (int lookup = 0; lookup < LOOKUP_COUNT; lookup++) {
            if (index == count) break;
            bits |= (uint64_t)codewords[symbols[index]] << bit_count;
            bit_count += lengths[symbols[index++]];
        }
        memcpy(output + size, &bits, sizeof bits);
        size += bit_count / 8;
        bits >>= bit_count & ~7;
        bit_count %= 8;
    }
    return size + (bit_count > 0);
}

static inline uint64_t read_bits(const uint8_t *input, size_t position, size_t byte_count) {
    uint64_t bits = 0;
    memcpy(&bits, input + position / 8, byte_count < sizeof bits ? byte_count : sizeof bits);
    return bits >> position % 8;
}

CPU_CLONES int decode_streams(const uint8_t *lengths, const uint8_t *input, const uint32_t *sizes, size_t count, uint8_t *restrict symbols) {
    Entry table[TABLE_SIZE];
    build_table(lengths, table);
    size_t positions[STREAM_COUNT], input_ends[STREAM_COUNT], offsets[STREAM_COUNT]; /* In bits, bytes and symbols. */
    for (size_t stream = 0, start = 0; stream < STREAM_COUNT; stream++) {
        positions[stream] = 8 * start;
        input_ends[stream] = start += sizes[stream];
        offsets[stream] = stream * count;
    }
    /* Each lookup waits for the stream's previous one, so the streams alternate. */
    for (int has_advanced = 1; has_advanced;) {
        has_advanced = 0;
#pragma GCC unroll 4
        for (size_t stream = 0; stream < STREAM_COUNT; stream++) {
            if (positions[stream] / 8 + 8 > input_ends[stream] || offsets[stream] + LOOKUP_COUNT * sizeof(Entry) > (stream + 1) * count) continue;
            uint64_t bits = read_bits(input, positions[stream], 8);
#pragma GCC unroll 5
            for (int lookup = 0; lookup < LOOKUP_COUNT; lookup++) {
                const Entry *entry = &table[bits % TABLE_SIZE];
                memcpy(symbols + offsets[stream], entry, sizeof *entry);
                offsets[stream] += entry->symbol_count;
                positions[stream] += entry->bit_count;
                bits >>= entry->bit_count;
            }
            has_advanced = 1;
        }
    }
    for (size_t stream = 0; stream < STREAM_COUNT; stream++) {
        size_t position = positions[stream], end = input_ends[stream];
        for (size_t offset = offsets[stream]; offset < (stream + 1) * count; offset++) {
            if (position / 8 >= end) return 0;
            symbols[offset] = table[read_bits(input, position, end - position / 8) % TABLE_SIZE].symbols[0];
            position += lengths[symbols[offset]];
        }
        if ((position + 7) / 8 != end) return 0;
    }
    return 1;
}
