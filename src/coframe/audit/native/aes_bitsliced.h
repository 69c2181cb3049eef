/* AES for processors without AES instructions. No branch and no address depends on the data, which are secret seeds.
 * It encrypts 8 blocks at once: bit j of byte i of planes[k] is bit k of byte i of block j. */

typedef uint32_t block_t __attribute__((vector_size(16), aligned(4), may_alias));

static inline block_t load_block(const uint32_t *words) { return *(const block_t *)words; }
ALWAYS_INLINE block_t rotate_right(block_t words, int count) { return words >> count | words << (32 - count); }

/* Convert 8 blocks to 8 planes, or back. */
ALWAYS_INLINE void transpose_planes(block_t *planes) {
    static const uint32_t MASKS[3] = {0x55555555, 0x33333333, 0x0F0F0F0F};
#pragma GCC unroll 3
    for (int level = 0; level < 3; level++)
#pragma GCC unroll 8
        for (int low = 0; low < 8; low++) {
            int distance = 1 << level, high = low | distance;
            if (low == high) continue;
            block_t swapped = (planes[low] >> distance ^ planes[high]) & MASKS[level];
            planes[high] ^= swapped, planes[low] ^= swapped << distance;
        }
}

/* Add the image of `input` under a square matrix over GF(2), whose column k is the image of bit k, to `output`. */
ALWAYS_INLINE void add_linear_map(const uint8_t *columns, int size, const block_t *input, block_t *output) {
#pragma GCC unroll 8
    for (int row = 0; row < size; row++)
#pragma GCC unroll 8
        for (int column = 0; column < size; column++)
            if (columns[column] >> row & 1) output[row] ^= input[column];
}

/* In GF(16) = GF(2)[y] / (y^4 + y + 1). `product` may be one of the factors. */
ALWAYS_INLINE void multiply_nibbles(const block_t *left, const block_t *right, block_t *product) {
    block_t terms[7] = {0};
#pragma GCC unroll 16
    for (int index = 0; index < 16; index++) terms[index / 4 + index % 4] ^= left[index / 4] & right[index % 4];
    product[0] = terms[0] ^ terms[4], product[1] = terms[1] ^ terms[4] ^ terms[5];
    product[2] = terms[2] ^ terms[5] ^ terms[6], product[3] = terms[3] ^ terms[6];
}

/* FIPS 197, section 5.1.1. A byte is high * z + low over GF(16), with y = 0x5D, z = 0x1F and z^2 = z + c, for
 * c = y^3 + y^2 + y. Its inverse is (high * z + high + low) / norm, with norm = c * high^2 + low * (high + low). */
ALWAYS_INLINE void substitute_bytes(block_t *planes) {
    static const uint8_t TO_NIBBLES[8] = {0x01, 0x39, 0x5E, 0x52, 0x24, 0xB0, 0x2B, 0x9E};
    static const uint8_t TO_AFFINE_IMAGE[8] = {0x1F, 0xAD, 0xB4, 0x30, 0x54, 0x45, 0x01, 0xF2};
    static const uint8_t SQUARE[4] = {1, 4, 3, 12}, SQUARE_TIMES_C[4] = {14, 13, 1, 4};
    block_t nibbles[8] = {0}, *low = nibbles, *high = nibbles + 4, sum[4], norm[4], inverse[4], powers[3][4] = {0};
    add_linear_map(TO_NIBBLES, 8, planes, nibbles);
#pragma GCC unroll 4
    for (int bit = 0; bit < 4; bit++) sum[bit] = high[bit] ^ low[bit];
    multiply_nibbles(low, sum, norm);
    add_linear_map(SQUARE_TIMES_C, 4, high, norm);
    /* 1 / norm = norm^2 * norm^4 * norm^8, which also maps 0 to 0. */
    add_linear_map(SQUARE, 4, norm, powers[0]);
    add_linear_map(SQUARE, 4, powers[0], powers[1]);
    add_linear_map(SQUARE, 4, powers[1], powers[2]);
    multiply_nibbles(powers[0], powers[1], inverse);
    multiply_nibbles(inverse, powers[2], inverse);
    multiply_nibbles(sum, inverse, low);
    multiply_nibbles(high, inverse, high);
#pragma GCC unroll 8
    for (int bit = 0; bit < 8; bit++) planes[bit] = (block_t){0} - (0x63u >> bit & 1);
    add_linear_map(TO_AFFINE_IMAGE, 8, nibbles, planes);
}

/* A word is a column of the state, and its byte r is in row r. */
ALWAYS_INLINE block_t shift_rows(block_t state) {
    state ^= (state ^ (block_t){state[1], state[2], state[3], state[0]}) & 0xFF00FF00;
    return state ^ ((state ^ (block_t){state[2], state[3], state[0], state[1]}) & 0xFFFF0000);
}

/* Row r becomes 2 * (row r + row r+1) + row r+1 + (row r+2 + row r+3). */
ALWAYS_INLINE void mix_columns(block_t *planes) {
    static const uint8_t DOUBLE[8] = {0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1B};
    block_t sums[8];
#pragma GCC unroll 8
    for (int bit = 0; bit < 8; bit++) {
        block_t next = rotate_right(planes[bit], 8);
        sums[bit] = planes[bit] ^ next, planes[bit] = next ^ rotate_right(sums[bit], 16);
    }
    add_linear_map(DOUBLE, 8, sums, planes);
}

/* Apply all rounds to 8 `blocks`, without the first and the last round key. */
__attribute__((noinline)) static void run_bitsliced_rounds(const share_key_t *key, block_t *blocks) {
    block_t planes[8];
    memcpy(planes, blocks, sizeof(planes));
    transpose_planes(planes);
    for (int round = 1;; round++) {
        substitute_bytes(planes);
#pragma GCC unroll 8
        for (int bit = 0; bit < 8; bit++) planes[bit] = shift_rows(planes[bit]);
        if (round == AES_ROUND_COUNT) break;
        mix_columns(planes);
        block_t round_key = load_block(key->round_keys + 4 * round);
#pragma GCC unroll 8
        for (int bit = 0; bit < 8; bit++) planes[bit] ^= (round_key >> bit & 0x01010101) * 0xFF;
    }
    transpose_planes(planes);
    memcpy(blocks, planes, sizeof(planes));
}

static uint32_t substitute_word(uint32_t word) {
    block_t planes[8] = {{word}};
    transpose_planes(planes);
    substitute_bytes(planes);
    transpose_planes(planes);
    return planes[0][0];
}
