/* Keyed BLAKE3 on LANE_COUNT messages of equal length at once, one message in each SIMD lane, and key derivation. */
#include <string.h>
#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "kernels.h"

enum { BLOCK_WORDS = 16, CHUNK_WORDS = 256, MAX_TREE_DEPTH = 32 };
enum { CHUNK_START = 1, CHUNK_END = 2, PARENT = 4, ROOT = 8, KEYED_HASH = 16, DERIVE_KEY_CONTEXT = 32, DERIVE_KEY_MATERIAL = 64 };

static const uint32_t IV[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};
static const lanes_t LANE_INDICES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

/* The message permutation, applied 0 to 6 times. */
static const uint8_t SCHEDULE[7][BLOCK_WORDS] = {
    {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}, {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8},
    {3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1}, {10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6},
    {12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4}, {9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7},
    {11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13},
};

#define ROTATE(value, count) ((value) >> (count) | (value) << (32 - (count)))

/* A round mixes the four columns of the 4 x 4 state, then its four diagonals. The four mixes are independent, and
 * advance together so that the processor overlaps them. */
#define FOR_EACH_MIX(statement)                                                                  \
    _Pragma("GCC unroll 4") for (int a = 0; a < 4; a++) {                                        \
        __attribute__((unused)) const int b = 4 + (a + shift) % 4, c = 8 + (a + 2 * shift) % 4,  \
                                          d = 12 + (a + 3 * shift) % 4;                          \
        statement;                                                                               \
    }
#define GET_PART(lanes, index) ((part_t *)((lanes) + (index)))[part]

/* Define a function that writes 16 output words. `output` may be `chaining_value`, whose successor is its first 8 words.
 * `parameters` are the last 4 words of the state, and then a mask: all ones adds each lane's index to its counter.
 * It compresses one register of `part_lane_count` lanes at a time, because a wider state would spill to the stack. */
#define DEFINE_COMPRESSION(name, lane_count, part_lane_count, rotate)                                                \
    static void name(const lanes_t *chaining_value, const lanes_t *block, const uint32_t *parameters,                \
                     lanes_t *output) {                                                                              \
        typedef uint32_t part_t __attribute__((vector_size(4 * part_lane_count), aligned(4), may_alias));            \
        _Pragma("GCC unroll 1") for (int part = 0; part < lane_count / part_lane_count; part++) {                    \
            part_t state[16];                                                                                        \
            _Pragma("GCC unroll 8") for (int index = 0; index < 8; index++) {                                        \
                state[index] = GET_PART(chaining_value, index);                                                      \
                state[8 + index] = (part_t){0} + (index < 4 ? IV[index] : parameters[index - 4]);                    \
            }                                                                                                        \
            state[12] += GET_PART(&LANE_INDICES, 0) & parameters[4];                                                 \
            _Pragma("GCC unroll 28") for (int stage = 0; stage < 28; stage++) {                                      \
                const int round = stage / 4, shift = stage / 2 % 2, half = stage % 2;                                \
                FOR_EACH_MIX(state[a] += GET_PART(block, SCHEDULE[round][8 * shift + 2 * a + half]) + state[b])      \
                FOR_EACH_MIX(state[d] = rotate(state[d] ^ state[a], half ? 8 : 16))                                  \
                FOR_EACH_MIX(state[c] += state[d]; state[b] = rotate(state[b] ^ state[c], half ? 7 : 12))            \
            }                                                                                                        \
            _Pragma("GCC unroll 8") for (int index = 0; index < 8; index++) {                                        \
                GET_PART(output, 8 + index) = state[8 + index] ^ GET_PART(chaining_value, index);                    \
                GET_PART(output, index) = state[index] ^ state[8 + index];                                           \
            }                                                                                                        \
        }                                                                                                            \
    }

DEFINE_COMPRESSION(compress_portable, LANE_COUNT, 4, ROTATE)
DEFINE_COMPRESSION(compress_first_lane, 1, 1, ROTATE)

#if defined(__x86_64__)
typedef uint32_t avx2_words_t __attribute__((vector_size(32)));

/* AVX2 has no rotation, but one byte shuffle rotates by 8 or 16 bits. */
__attribute__((target("avx2"))) ALWAYS_INLINE avx2_words_t rotate_avx2(avx2_words_t value, int count) {
    if (count % 8) return ROTATE(value, count);
    const avx2_words_t identity = {0x03020100, 0x07060504, 0x0b0a0908, 0x0f0e0d0c,
                                   0x03020100, 0x07060504, 0x0b0a0908, 0x0f0e0d0c};
    return (avx2_words_t)_mm256_shuffle_epi8((__m256i)value, (__m256i)ROTATE(identity, count));
}

__attribute__((target("avx2"))) DEFINE_COMPRESSION(compress_avx2, LANE_COUNT, 8, rotate_avx2)
__attribute__((target("avx512f,avx512vl"))) DEFINE_COMPRESSION(compress_avx512, LANE_COUNT, 16, ROTATE)
#endif

ALWAYS_INLINE void compress_lanes(const lanes_t *chaining_value, const lanes_t *block, const uint32_t *parameters, lanes_t *output) {
#if defined(__x86_64__)
    if (audit_simd_level == SIMD_AVX512) compress_avx512(chaining_value, block, parameters, output);
    else if (audit_simd_level == SIMD_AVX2) compress_avx2(chaining_value, block, parameters, output);
    else
#endif
        compress_portable(chaining_value, block, parameters, output);
}

ALWAYS_INLINE void compress_block(const lanes_t *chaining_value, const lanes_t *block, uint32_t counter,
                                  uint32_t word_count, uint32_t flags, lanes_t *output) {
    compress_lanes(chaining_value, block, (const uint32_t[]){counter, 0, 4 * word_count, flags | KEYED_HASH, 0}, output);
}

ALWAYS_INLINE void load_key(const uint32_t *key, lanes_t *chaining_value) {
    for (int index = 0; index < KEY_WORDS; index++) fill_lanes(chaining_value + index, key[index]);
}

/* Copy at most one block. The fixed trip count keeps the compiler from calling memcpy. */
ALWAYS_INLINE void copy_lanes(lanes_t *destination, const lanes_t *source, size_t count) {
#pragma GCC unroll 16
    for (size_t index = 0; index < BLOCK_WORDS; index++)
        if (index < count) destination[index] = source[index];
}

ALWAYS_INLINE void hash_lanes_body(const uint32_t *key, const lanes_t *message, size_t word_count, lanes_t *output,
                                   size_t output_count) {
    /* Adjacent stack entries form the block of their parent node. */
    lanes_t stack[(MAX_TREE_DEPTH + 1) * KEY_WORDS] ALIGNED, chaining_value[16] ALIGNED, block[BLOCK_WORDS] ALIGNED;
    size_t depth = 0, offset = 0;
    load_key(key, chaining_value);
    for (; offset + BLOCK_WORDS < word_count; offset += BLOCK_WORDS) {
        bool is_chunk_end = (offset + BLOCK_WORDS) % CHUNK_WORDS == 0;
        uint32_t flags = (offset % CHUNK_WORDS ? 0 : CHUNK_START) | (is_chunk_end ? CHUNK_END : 0);
        compress_block(chaining_value, message + offset, offset / CHUNK_WORDS, BLOCK_WORDS, flags, chaining_value);
        if (!is_chunk_end) continue;
        copy_lanes(stack + depth++ * KEY_WORDS, chaining_value, KEY_WORDS);
        for (size_t chunk_count = offset / CHUNK_WORDS + 1; chunk_count % 2 == 0; chunk_count /= 2, depth--) {
            load_key(key, chaining_value);
            compress_block(chaining_value, stack + (depth - 2) * KEY_WORDS, 0, BLOCK_WORDS, PARENT, chaining_value);
            copy_lanes(stack + (depth - 2) * KEY_WORDS, chaining_value, KEY_WORDS);
        }
        load_key(key, chaining_value);
    }

    uint32_t block_word_count = word_count - offset, counter = offset / CHUNK_WORDS;
    uint32_t flags = (offset % CHUNK_WORDS ? 0 : CHUNK_START) | CHUNK_END;
#pragma GCC unroll 16
    for (size_t index = 0; index < BLOCK_WORDS; index++) {
        block[index] = (lanes_t){0};
        if (index < block_word_count) block[index] = message[offset + index];
    }
    for (; depth > 0; depth--) {
        compress_block(chaining_value, block, counter, block_word_count, flags, chaining_value);
        copy_lanes(block, stack + (depth - 1) * KEY_WORDS, KEY_WORDS);
        copy_lanes(block + KEY_WORDS, chaining_value, KEY_WORDS);
        load_key(key, chaining_value);
        block_word_count = BLOCK_WORDS, counter = 0, flags = PARENT;
    }

    for (offset = 0; offset + BLOCK_WORDS <= output_count; offset += BLOCK_WORDS)
        compress_block(chaining_value, block, offset / BLOCK_WORDS, block_word_count, flags | ROOT, output + offset);
    if (offset < output_count) {
        compress_block(chaining_value, block, offset / BLOCK_WORDS, block_word_count, flags | ROOT, chaining_value);
        copy_lanes(output + offset, chaining_value, output_count - offset);
    }
}

DEFINE_KERNEL(hash_lanes,
              (const uint32_t *key, const lanes_t *message, size_t word_count, lanes_t *output, size_t output_count),
              (key, message, word_count, output, output_count))

#if defined(__x86_64__)
/* Four perfect shuffles transpose a 16 x 16 matrix. */
__attribute__((target("avx512f"), always_inline)) static inline void transpose_block(__m512i *block) {
    const __m512i low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    const __m512i high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
#pragma GCC unroll 4
    for (int pass = 0; pass < 4; pass++) {
        __m512i shuffled[16];
#pragma GCC unroll 8
        for (int index = 0; index < 8; index++) {
            shuffled[2 * index] = _mm512_permutex2var_epi32(block[index], low, block[index + 8]);
            shuffled[2 * index + 1] = _mm512_permutex2var_epi32(block[index], high, block[index + 8]);
        }
#pragma GCC unroll 16
        for (int index = 0; index < 16; index++) block[index] = shuffled[index];
    }
}

/* Transpose at most 16 x 16 words. */
__attribute__((target("avx512f"))) static void transpose_words_avx512(const uint32_t *input, size_t input_stride,
                                                                      size_t row_count, size_t column_count,
                                                                      uint32_t *output, size_t output_stride) {
    __m512i block[16];
    __mmask16 column_mask = (1u << column_count) - 1, row_mask = (1u << row_count) - 1;
#pragma GCC unroll 16
    for (size_t row = 0; row < 16; row++)
        block[row] = row < row_count ? _mm512_maskz_loadu_epi32(column_mask, input + row * input_stride)
                                     : _mm512_setzero_si512();
    transpose_block(block);
#pragma GCC unroll 16
    for (size_t column = 0; column < 16; column++)
        if (column < column_count) _mm512_mask_storeu_epi32(output + column * output_stride, row_mask, block[column]);
}

#define TARGET __attribute__((target("avx2")))
typedef uint32_t pair;
#include "model/native/transpose_avx2.h"

/* Both counts are multiples of 8. */
TARGET static void transpose_blocks_avx2(const uint32_t *input, size_t input_stride, size_t row_count,
                                         size_t column_count, uint32_t *output, size_t output_stride) {
    for (size_t row = 0; row < row_count; row += 8)
        for (size_t column = 0; column < column_count; column += 8)
            transpose_pairs(input + row * input_stride + column, input_stride, output + column * output_stride + row,
                            output_stride);
}
#endif

static inline void transpose_words(const uint32_t *input, size_t input_stride, size_t row_count, size_t column_count,
                                   uint32_t *output, size_t output_stride) {
    size_t block_row_count = 0, block_column_count = 0;
#if defined(__x86_64__)
    if (audit_simd_level == SIMD_AVX512) {
        transpose_words_avx512(input, input_stride, row_count, column_count, output, output_stride);
        return;
    }
    if (audit_simd_level == SIMD_AVX2) {
        block_row_count = row_count / 8 * 8, block_column_count = column_count / 8 * 8;
        transpose_blocks_avx2(input, input_stride, block_row_count, block_column_count, output, output_stride);
    }
#endif
    for (size_t row = 0; row < row_count; row++)
        for (size_t column = row < block_row_count ? block_column_count : 0; column < column_count; column++)
            output[column * output_stride + row] = input[row * input_stride + column];
}

static inline size_t get_part_size(size_t total, size_t offset) {
    return total - offset < LANE_COUNT ? total - offset : LANE_COUNT;
}

void load_lanes(const uint32_t *rows, size_t row_count, size_t word_count, lanes_t *lanes) {
    for (size_t word = 0; word < word_count; word += LANE_COUNT)
        transpose_words(rows + word, word_count, row_count, get_part_size(word_count, word), (uint32_t *)(lanes + word),
                        LANE_COUNT);
}

void store_lanes(const lanes_t *lanes, size_t row_count, size_t word_count, uint32_t *rows) {
    for (size_t word = 0; word < word_count; word += LANE_COUNT)
        transpose_words((const uint32_t *)(lanes + word), LANE_COUNT, get_part_size(word_count, word), row_count,
                        rows + word, word_count);
}

void hash_rows(const uint32_t *key, const uint32_t *rows, size_t row_count, size_t word_count, uint32_t *output,
               size_t output_count, lanes_t *scratch) {
    lanes_t *message = scratch, *result = scratch + word_count;
    if (row_count < LANE_COUNT) memset(message, 0, word_count * sizeof(lanes_t)); /* Surplus lanes are hashed too. */
    for (size_t row = 0; row < row_count; row += LANE_COUNT) {
        load_lanes(rows + row * word_count, get_part_size(row_count, row), word_count, message);
        hash_lanes(key, message, word_count, result, output_count);
        store_lanes(result, get_part_size(row_count, row), output_count, output + row * output_count);
    }
}

/* The inputs of the last compression of a chunk or of a parent. */
typedef struct {
    uint32_t chaining_value[KEY_WORDS], block[BLOCK_WORDS], parameters[5];
} node_t;

static void compress_node(const node_t *node, uint32_t *output, size_t word_count) {
    lanes_t words[BLOCK_WORDS], block[BLOCK_WORDS];
    for (size_t index = 0; index < BLOCK_WORDS; index++)
        words[index][0] = node->chaining_value[index % KEY_WORDS], block[index][0] = node->block[index];
    compress_first_lane(words, block, node->parameters, words);
    for (size_t index = 0; index < word_count; index++) output[index] = words[index][0];
}

static node_t build_node(const uint32_t *key, uint32_t flags, const uint8_t *input, size_t size, uint32_t chunk_index) {
    enum { BLOCK_SIZE = 4 * BLOCK_WORDS, CHUNK_SIZE = 4 * CHUNK_WORDS };
    node_t node = {.parameters = {chunk_index, 0, BLOCK_SIZE, flags | CHUNK_START}};
    memcpy(node.chaining_value, key, sizeof node.chaining_value);
    if (size > CHUNK_SIZE) {
        size_t left_size = CHUNK_SIZE;
        while (2 * left_size < size) left_size *= 2;
        node_t left = build_node(key, flags, input, left_size, chunk_index);
        node_t right = build_node(key, flags, input + left_size, size - left_size, chunk_index + left_size / CHUNK_SIZE);
        compress_node(&left, node.block, KEY_WORDS), compress_node(&right, node.block + KEY_WORDS, KEY_WORDS);
        node.parameters[0] = 0, node.parameters[3] = flags | PARENT;
        return node;
    }
    for (; size > BLOCK_SIZE; input += BLOCK_SIZE, size -= BLOCK_SIZE, node.parameters[3] = flags) {
        memcpy(node.block, input, BLOCK_SIZE);
        compress_node(&node, node.chaining_value, KEY_WORDS);
    }
    memcpy(memset(node.block, 0, BLOCK_SIZE), input, size);
    node.parameters[2] = size, node.parameters[3] |= CHUNK_END;
    return node;
}

void derive_key(const char *context, size_t context_size, const uint8_t *input, size_t input_size, uint8_t *output, size_t output_size) {
    uint32_t words[LANE_COUNT * BLOCK_WORDS] ALIGNED;
    node_t node = build_node(IV, DERIVE_KEY_CONTEXT, (const uint8_t *)context, context_size, 0);
    node.parameters[3] |= ROOT;
    compress_node(&node, words, KEY_WORDS);
    node = build_node(words, DERIVE_KEY_MATERIAL, input, input_size, 0);
    node.parameters[3] |= ROOT, node.parameters[4] = UINT32_MAX;
    lanes_t chaining_value[KEY_WORDS] ALIGNED, block[BLOCK_WORDS] ALIGNED, results[BLOCK_WORDS] ALIGNED;
    load_key(node.chaining_value, chaining_value);
    for (size_t index = 0; index < BLOCK_WORDS; index++) fill_lanes(block + index, node.block[index]);
    for (size_t offset = 0; offset < output_size; offset += sizeof words, node.parameters[0] += LANE_COUNT) {
        compress_lanes(chaining_value, block, node.parameters, results);
        store_lanes(results, LANE_COUNT, BLOCK_WORDS, words);
        memcpy(output + offset, words, output_size - offset < sizeof words ? output_size - offset : sizeof words);
    }
}
