/* The verifier's memory, sorting and random draws. */
#include <stdio.h>
#include <stdlib.h>

#include "verifier.h"

const char OUT_OF_MEMORY[] = "memory";

struct allocation {
    allocation_t *previous;
};

void refuse_transcript(verifier_t *verifier, const char *check) {
    verifier->failed_check = check;
    longjmp(verifier->exit, 1);
}

/* One malloc for each array lets AddressSanitizer find an overrun. */
void *allocate_bytes(verifier_t *verifier, size_t size) {
    size_t alignment = size < 4096 ? sizeof(allocation_t) : sizeof(lanes_t);
    allocation_t *allocation = malloc(size + alignment);
    if (!allocation) refuse_transcript(verifier, OUT_OF_MEMORY);
    allocation->previous = verifier->allocations, verifier->allocations = allocation;
    return (char *)allocation + alignment - (uintptr_t)allocation % alignment;
}

void free_allocations(verifier_t *verifier, allocation_t *mark) {
    while (verifier->allocations != mark) {
        allocation_t *allocation = verifier->allocations;
        verifier->allocations = allocation->previous;
        free(allocation);
    }
}

static void sort_by_insertion(int64_t *keys, int64_t *values, int64_t count) {
    for (int64_t end = 1; end < count; end++) {
        int64_t key = keys[end], value = values ? values[end] : 0, index = end;
        for (; index > 0 && keys[index - 1] > key; index--) {
            keys[index] = keys[index - 1];
            if (values) values[index] = values[index - 1];
        }
        keys[index] = key;
        if (values) values[index] = value;
    }
}

/* One stable pass of a radix sort, on the 8 bits from `shift` on. */
static void sort_by_byte(verifier_t *verifier, int64_t *keys, int64_t *values, int64_t count, int shift) {
    allocation_t *mark = verifier->allocations;
    int64_t starts[257] = {0}, *copies = memcpy(ALLOCATE(int64_t, 2 * count), keys, 8 * count);
    if (values) memcpy(copies + count, values, 8 * count);
    FOR(index, count) starts[(keys[index] >> shift & 255) + 1]++;
    FOR(digit, 256) starts[digit + 1] += starts[digit];
    FOR(index, count) {
        int64_t target = starts[copies[index] >> shift & 255]++;
        keys[target] = copies[index];
        if (values) values[target] = copies[count + index];
    }
    free_allocations(verifier, mark);
}

void sort_keys(verifier_t *verifier, int64_t *keys, int64_t *values, int64_t count) {
    int64_t used_bits = 0;
    FOR(index, count) used_bits |= keys[index];
    if (count < 32) sort_by_insertion(keys, values, count);
    else
        for (int shift = 0; shift < 64; shift += 8)
            if (used_bits >> shift & 255) sort_by_byte(verifier, keys, values, count, shift);
}

int64_t sort_distinct(verifier_t *verifier, int64_t *keys, int64_t count) {
    int64_t distinct_count = 0;
    sort_keys(verifier, keys, NULL, count);
    FOR(index, count) if (!index || keys[index] != keys[index - 1]) keys[distinct_count++] = keys[index];
    return distinct_count;
}

int64_t search_keys(const int64_t *keys, int64_t count, int64_t key) {
    int64_t first = 0;
    for (; count > 1; count -= count / 2) first += keys[first + count / 2 - 1] < key ? count / 2 : 0;
    return first + (count && keys[first] < key);
}

/* coframe.protocol.encoding.derive_bytes */
void *derive_bytes(verifier_t *verifier, const char *domain, const bytes_t *parts, size_t part_count, size_t size) {
    void *output = ALLOCATE(uint8_t, size);
    allocation_t *mark = verifier->allocations;
    char context[64];
    size_t input_size = 0, context_size = snprintf(context, sizeof context, "coframe v1 %s", domain);
    FOR(index, part_count) input_size += 8 + parts[index].size;
    uint8_t *input = ALLOCATE(uint8_t, input_size), *cursor = input;
    FOR(index, part_count) {
        uint64_t part_size = parts[index].size;
        memcpy(cursor, &part_size, 8), memcpy(cursor + 8, parts[index].data, part_size), cursor += 8 + part_size;
    }
    derive_key(context, context_size, input, input_size, output, size);
    free_allocations(verifier, mark);
    return output;
}

uint32_t *hash_word_rows(verifier_t *verifier, const uint32_t *key, const void *rows, size_t row_count, size_t word_count) {
    uint32_t *digests = ALLOCATE(uint32_t, row_count * DIGEST_WORDS);
    allocation_t *mark = verifier->allocations;
    hash_rows(key, rows, row_count, word_count, digests, DIGEST_WORDS, ALLOCATE(lanes_t, word_count + DIGEST_WORDS));
    free_allocations(verifier, mark);
    return digests;
}

uint32_t *draw_words(verifier_t *verifier, int exchange, const char *label, int64_t count) {
    bytes_t parts[] = {verifier->statement.seeds[exchange], {(const uint8_t *)label, strlen(label)}};
    return derive_bytes(verifier, "audit draw", parts, 2, 4 * count);
}

int64_t *draw_integers(verifier_t *verifier, int exchange, const char *label, int64_t count) {
    uint64_t *integers = (uint64_t *)draw_words(verifier, exchange, label, 2 * count);
    FOR(index, count) integers[index] >>= 1;
    return (int64_t *)integers;
}

int64_t *draw_evenly(verifier_t *verifier, int exchange, const char *label, int64_t count, int64_t limit) {
    int64_t *results = ALLOCATE(int64_t, count);
    allocation_t *mark = verifier->allocations;
    int64_t *keys = draw_integers(verifier, exchange, label, limit), *order = ALLOCATE(int64_t, limit);
    FOR(index, limit) keys[index] &= (1ll << 62) - 1, order[index] = index;
    /* The keys are uniform, so their top 16 bits leave few to insert. */
    for (int shift = 46; shift < 62 && limit >= 32; shift += 8) sort_by_byte(verifier, keys, order, limit, shift);
    sort_by_insertion(keys, order, limit);
    FOR(index, count) results[index] = order[index % limit];
    free_allocations(verifier, mark);
    return results;
}

const tensor_spec_t *find_tensor(const tables_t *tables, int64_t leaf) {
    const tensor_spec_t *tensor = tables->tensors;
    for (int64_t count = tables->tensor_count; count > 1; count -= count / 2)
        tensor += tensor[count / 2].leaf_offset <= leaf ? count / 2 : 0;
    return tensor;
}

int64_t locate_column_tree(const tables_t *tables, int64_t key) {
    const tensor_spec_t *tensor = find_tensor(tables, get_leaf(key));
    return locate_tree(tables->groups + tensor->group, get_step(key), get_leaf(key) - tensor->leaf_offset);
}
