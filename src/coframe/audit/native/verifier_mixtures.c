/* MixtureCode.verify_proofs, for one draw. */
#include <stdlib.h>

#include "verifier.h"

static inline uint64_t convert_integer(int64_t value) { return value + (value < 0 ? FIELD_PRIME : 0); }

/* 2^64 = 2^32 - 1 modulo FIELD_PRIME. Each fold shortens `value` by 32 bits, down to a carry. */
static inline uint64_t reduce_product(unsigned __int128 value) {
    FOR(fold, 3) value = (uint64_t)value + (unsigned __int128)(uint64_t)(value >> 64) * 0xFFFFFFFF;
    return value >= FIELD_PRIME ? value - FIELD_PRIME : value;
}

static inline uint64_t multiply_add(uint64_t left, uint64_t right, uint64_t addend) {
    return reduce_product((unsigned __int128)left * right + addend);
}

/* `count` is a multiple of FIELD_BATCH_SIZE. */
static uint64_t multiply_vectors(const uint64_t *left, const uint64_t *right, int64_t count) {
    uint64_t product;
    get_vector_kernels()->multiply_field_rows(left, right, 0, 1, count, &product);
    return product;
}

static uint64_t *derive_elements(verifier_t *verifier, const char *domain, const bytes_t *parts, size_t part_count, int64_t count) {
    uint64_t *elements = derive_bytes(verifier, domain, parts, part_count, 8 * count);
    FOR(index, count) elements[index] %= FIELD_PRIME;
    return elements;
}

static bool are_elements(const uint64_t *values, int64_t count) {
    bool is_valid = true;
    FOR(index, count) is_valid &= values[index] < FIELD_PRIME;
    return is_valid;
}

static bool are_claims_bounded(const tables_t *tables, const int16_t *strips, const int64_t *entries, const int64_t *claims) {
    FOR(slot, tables->slot_count) {
        uint32_t norm = 0;
        if (slot >= tables->matmul_count) norm = entries[slot - tables->matmul_count] >= 0;
        else FOR(index, tables->matmuls[slot].operand_width) norm += abs(strips[tables->matmuls[slot].mixture_offset + index]);
        if (claims[slot] > (int64_t)norm << 31 || claims[slot] < -((int64_t)norm << 31)) return false;
    }
    return true;
}

/* _evaluate_products. `powers` are the ascending powers of the point. */
static uint64_t evaluate_product(verifier_t *verifier, const int16_t *strips, const int64_t *entries, const uint64_t *factors,
                                 const uint64_t *powers, const uint64_t *column) {
    const tables_t *tables = &verifier->tables;
    int64_t length = tables->settings->code_row_length, owner = 0, *sums = ALLOCATE(int64_t, 2 * length);
    uint64_t *weights = ALLOCATE(uint64_t, tables->segment_count), *elements = ALLOCATE(uint64_t, 2 * length);
    FOR(segment, tables->segment_count) {
        int64_t start = tables->segment_bounds[segment];
        while (owner + 1 < tables->matmul_count && tables->matmuls[owner + 1].mixture_offset <= start) owner++;
        weights[segment] = multiply_add(factors[owner], column[start / length], 0);
    }
    get_vector_kernels()->weigh_cells(strips, length, tables->segment_bounds, tables->segment_count, weights, sums);
    FOR(index, 2 * length) elements[index ^ (length - 1)] = convert_integer(sums[index]);
    uint64_t total = multiply_add(multiply_vectors(elements + length, powers, length), 1ull << 32, multiply_vectors(elements, powers, length));
    FOR(index, tables->slot_count - tables->matmul_count) {
        if (entries[index] < 0) continue;
        uint64_t term = multiply_add(column[entries[index] / length], powers[length - 1 - entries[index] % length], 0);
        total = multiply_add(term, factors[tables->matmul_count + index], total);
    }
    return total;
}

bool verify_mixture_proof(verifier_t *verifier, int64_t draw, const int16_t *strips, const int64_t *entries,
                          const uint64_t *proof, const int64_t *points, const uint64_t *columns) {
    const tables_t *tables = &verifier->tables;
    int64_t length = tables->settings->code_row_length, row_count = tables->settings->code_row_count;
    const int64_t *claims = (const int64_t *)proof;
    const uint64_t *combination = proof + tables->slot_count, *product = combination + length;
    if (!are_claims_bounded(tables, strips, entries, claims)) return false;
    if (!are_elements(combination, 3 * length) || !are_elements(columns, QUERY_COUNT * row_count)) return false;

    bytes_t second_seed = verifier->statement.seeds[1];
    uint8_t *seed = memcpy(ALLOCATE(uint8_t, second_seed.size + 4), second_seed.data, second_seed.size);
    memcpy(seed + second_seed.size, &(uint32_t){draw}, 4);
    bytes_t parts[] = {{seed, second_seed.size + 4}, {(const uint8_t *)claims, 8 * tables->slot_count}};
    const uint64_t *factors = derive_elements(verifier, "audit claim factors", parts, 2, tables->slot_count);
    const uint64_t *row_factors = derive_elements(verifier, "audit row factors", parts, 1, row_count);
    uint64_t total = 0, *powers = ALLOCATE(uint64_t, 2 * length);
    FOR(slot, tables->slot_count) total = multiply_add(factors[slot], convert_integer(claims[slot]), total);
    if (total != product[length - 1]) return false;

    FOR(query, QUERY_COUNT) {
        const uint64_t *column = columns + query * row_count;
        FOR(index, 2 * length) powers[index] = tables->code_roots[get_leaf(points[query]) * index & (EXPANSION_FACTOR * length - 1)];
        if (multiply_vectors(combination, powers, length) != multiply_vectors(column, row_factors, row_count)) return false;
        if (multiply_vectors(product, powers, 2 * length) != evaluate_product(verifier, strips, entries, factors, powers, column)) return false;
    }
    return true;
}
