#include "huffman.h"

#include <string.h>

#include "alignment/native/dispatch.h"

/* A 64-bit load yields at least 57 bits, which are enough for LOOKUP_COUNT table indices. */
enum { TABLE_SIZE = 1 << MAX_CODEWORD_LENGTH, ENTRY_SYMBOL_COUNT = 6, LOOKUP_COUNT = 5 };
enum { INPUT_PREFETCH_DISTANCE = 256 };

/* The whole codewords that a table index starts with. */
typedef struct {
    uint8_t symbols[ENTRY_SYMBOL_COUNT], symbol_count, bit_count;
} Entry;

static int is_complete_code(const uint8_t *lengths) {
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

/* The table for w bits is at tables + 2**w. An entry is its first symbol, followed by the entry for its other bits in a
 * smaller table. A site builds one table for each chunk of an update. */
static const Entry *build_tables(const uint8_t *lengths, Entry tables[2 * TABLE_SIZE]) {
    enum { COUNT_SHIFT = 8 * offsetof(Entry, symbol_count), BIT_COUNT_SHIFT = 8 * offsetof(Entry, bit_count) };
    typedef uint64_t __attribute__((may_alias, aligned(1))) Word;
    const uint64_t symbol_mask = ((uint64_t)1 << COUNT_SHIFT) - 1;
    uint16_t codewords[SYMBOL_COUNT];
    assign_codewords(lengths, codewords);
    memset(tables, 0, TABLE_SIZE * sizeof *tables);
    for (int width = 1; width <= MAX_CODEWORD_LENGTH; width++)
        for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
            int length = lengths[symbol];
            if (length == 0 || length > width) continue;
            const Entry *tails = tables + (1 << (width - length));
            Word *entries = (Word *)tables + (1 << width) + codewords[symbol];
            uint64_t head = symbol | (uint64_t)1 << COUNT_SHIFT | (uint64_t)length << BIT_COUNT_SHIFT;
            for (int index = 0; index < 1 << (width - length); index++) {
                uint64_t tail = ((const Word *)tails)[index], counts = tail & ~symbol_mask;
                if (tails[index].symbol_count == ENTRY_SYMBOL_COUNT) /* Its last symbol does not fit. */
                    counts -= (uint64_t)1 << COUNT_SHIFT | (uint64_t)lengths[tails[index].symbols[ENTRY_SYMBOL_COUNT - 1]] << BIT_COUNT_SHIFT;
                entries[index << length] = head + (tail << 8 & symbol_mask) + counts;
            }
        }
    return tables + TABLE_SIZE;
}

/* Huffman's algorithm. Of two subtrees with equal counts, the one whose first leaf is the lower symbol is smaller. */
static void compute_lengths(const int64_t *counts, int64_t min_count, uint8_t *lengths) {
    struct {
        int64_t count;
        int first_symbol;
    } trees[SYMBOL_COUNT];
    int symbols[SYMBOL_COUNT], owners[SYMBOL_COUNT], symbol_count = 0, is_too_long = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++)
        if (counts[symbol]) symbols[symbol_count++] = symbol;
    if (symbol_count == 1) symbols[symbol_count++] = counts[0] ? 1 : 0; /* A complete code has at least two codewords. */
    for (int index = 0; index < symbol_count; index++) {
        trees[index].count = counts[symbols[index]] > min_count ? counts[symbols[index]] : min_count;
        trees[index].first_symbol = owners[index] = symbols[index];
    }
    memset(lengths, 0, SYMBOL_COUNT);
    for (int tree_count = symbol_count; tree_count > 1; tree_count--) {
        for (int last = tree_count - 1; last >= tree_count - 2; last--) /* Move the two smallest to the end. */
            for (int index = 0; index < last; index++)
                if (trees[index].count < trees[last].count ||
                    (trees[index].count == trees[last].count && trees[index].first_symbol < trees[last].first_symbol)) {
                    __auto_type smaller = trees[index];
                    trees[index] = trees[last];
                    trees[last] = smaller;
                }
        int left = trees[tree_count - 1].first_symbol, right = trees[tree_count - 2].first_symbol;
        for (int index = 0; index < symbol_count; index++)
            if (owners[index] == left || owners[index] == right) {
                owners[index] = left;
                is_too_long |= ++lengths[symbols[index]] > MAX_CODEWORD_LENGTH;
            }
        trees[tree_count - 2].count += trees[tree_count - 1].count;
        trees[tree_count - 2].first_symbol = left;
    }
    if (is_too_long) compute_lengths(counts, 2 * min_count, lengths);
}

static void count_symbols(const uint8_t *symbols, size_t count, int64_t *counts) {
    int64_t tables[STREAM_COUNT][SYMBOL_COUNT] = {{0}}; /* With one table, equal symbols wait for each other's stores. */
    for (size_t index = 0; index < count; index += STREAM_COUNT)
        for (int table = 0; table < STREAM_COUNT; table++) tables[table][symbols[index + table]]++;
    memset(counts, 0, SYMBOL_COUNT * sizeof *counts);
    for (int table = 0; table < STREAM_COUNT; table++)
        for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) counts[symbol] += tables[table][symbol];
}

CPU_CLONES static size_t encode_stream(const uint8_t *lengths, const uint8_t *symbols, size_t count, uint8_t *restrict output) {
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

size_t encode_section(const uint8_t *symbols, size_t count, uint8_t *output) {
    SectionHeader header;
    int64_t counts[SYMBOL_COUNT];
    size_t size = sizeof header, stream_length = count / STREAM_COUNT;
    count_symbols(symbols, count, counts);
    compute_lengths(counts, 1, header.lengths);
    for (int stream = 0; stream < STREAM_COUNT; stream++)
        size += header.stream_sizes[stream] = encode_stream(header.lengths, symbols + stream * stream_length, stream_length, output + size);
    memcpy(output, &header, sizeof header);
    return size;
}

static inline uint64_t read_bits(const uint8_t *input, size_t position, size_t byte_count) {
    uint64_t bits = 0;
    memcpy(&bits, input + position / 8, byte_count < sizeof bits ? byte_count : sizeof bits);
    return bits >> position % 8;
}

CPU_CLONES static int decode_streams(const uint8_t *lengths, const uint8_t *input, const uint32_t *sizes, size_t count, uint8_t *restrict symbols) {
    Entry tables[2 * TABLE_SIZE] __attribute__((aligned(64)));
    const Entry *table = build_tables(lengths, tables);
    size_t positions[STREAM_COUNT], input_ends[STREAM_COUNT], offsets[STREAM_COUNT]; /* In bits, bytes and symbols. */
    for (size_t stream = 0, start = 0; stream < STREAM_COUNT; stream++) {
        positions[stream] = 8 * start;
        input_ends[stream] = start += sizes[stream];
        offsets[stream] = stream * count;
    }
    /* Each lookup waits for the stream's previous one, so the streams alternate. One iteration consumes at most 7 bytes
     * of a stream, so the bounds are checked once for as many iterations as every stream allows. */
    for (;;) {
        ptrdiff_t iteration_count = PTRDIFF_MAX;
        for (size_t stream = 0; stream < STREAM_COUNT; stream++) {
            ptrdiff_t input_count = ((ptrdiff_t)(input_ends[stream] - positions[stream] / 8) - 1) / 8;
            ptrdiff_t output_count = ((stream + 1) * count - offsets[stream]) / (LOOKUP_COUNT * sizeof(Entry));
            iteration_count = input_count < iteration_count ? input_count : iteration_count;
            iteration_count = output_count < iteration_count ? output_count : iteration_count;
        }
        if (iteration_count <= 0) break;
        uint8_t *outputs[STREAM_COUNT];
        for (size_t stream = 0; stream < STREAM_COUNT; stream++) outputs[stream] = symbols + offsets[stream];
        while (iteration_count--) {
            uint64_t bits[STREAM_COUNT]; /* The leading 1 counts the consumed bits. */
#pragma GCC unroll 4
            for (size_t stream = 0; stream < STREAM_COUNT; stream++) bits[stream] = read_bits(input, positions[stream], 8) | (uint64_t)1 << 63;
#pragma GCC unroll 20
            for (int lookup = 0; lookup < LOOKUP_COUNT * STREAM_COUNT; lookup++) {
                const Entry *entry = &table[bits[lookup % STREAM_COUNT] % TABLE_SIZE];
                int symbol_count = entry->symbol_count;
                bits[lookup % STREAM_COUNT] >>= entry->bit_count;
                memcpy(outputs[lookup % STREAM_COUNT], entry, sizeof *entry);
                outputs[lookup % STREAM_COUNT] += symbol_count;
            }
#pragma GCC unroll 4
            for (size_t stream = 0; stream < STREAM_COUNT; stream++) {
                positions[stream] += __builtin_clzll(bits[stream]);
                __builtin_prefetch(input + positions[stream] / 8 + INPUT_PREFETCH_DISTANCE);
            }
        }
        for (size_t stream = 0; stream < STREAM_COUNT; stream++) offsets[stream] = outputs[stream] - symbols;
    }
    /* The streams that remain when the first has nearly ended. */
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

int decode_section(const uint8_t *input, size_t size, size_t count, uint8_t *symbols) {
    SectionHeader header;
    if (size < sizeof header) return 0;
    memcpy(&header, input, sizeof header);
    uint64_t expected_size = sizeof header;
    for (int stream = 0; stream < STREAM_COUNT; stream++) expected_size += header.stream_sizes[stream];
    return size == expected_size && is_complete_code(header.lengths) &&
           decode_streams(header.lengths, input + sizeof header, header.stream_sizes, count / STREAM_COUNT, symbols);
}
