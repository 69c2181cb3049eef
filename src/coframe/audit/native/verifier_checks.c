/* Reads the answers and checks them, in the order of BaseVerifier.verify_transcript. The answers are untrusted: only
 * the read_* functions touch them, and no value from them is an index. */
#include "model/native/arithmetic.h"
#include "verifier.h"

enum { WIRES_DIGEST, SETUP_DIGEST, MESSAGES_DIGEST, DIGEST_KIND_COUNT };
enum { HISTORY_LIMIT = (1 << (31 - HISTORY_SHIFT)) - 1, MIN_ACCUMULATOR_BITS = 17, MAX_ACCUMULATOR_BITS = 30, MAX_LEVEL_COUNT = 32 };
#define FIRST_PRODUCT_LABEL (1u << 31)

typedef struct {
    share_key_t key;
    bytes_t answers[EXCHANGE_COUNT]; /* The bytes that are still unread. */

    int32_t *momenta;      /* [cell / LANE_COUNT, step, cell % LANE_COUNT]: after the step. */
    int16_t *cell_weights; /* The same, before the step. */
    int64_t *distinct_steps, distinct_step_count;
    const uint32_t *mixture_roots, *term_digests, *product_terms, *commitments, *proof_digests;

    /* OpeningChoice. A column key is `leaf << 32 | step` here, which is their order in the answer. */
    bool *is_draw_opened, *is_step_opened;
    int64_t *draws, opened_count;
    int64_t *column_keys, column_count, *column_trees, tree_count, *hidden_shares;
    int32_t *tree_rows; /* For each tree, its row among the opened ones. */
    strips_t *strips;
    int64_t *strip_leaves, *leaf_positions, leaf_count; /* The leaves are the columns, and then the closed strip columns. */

    const uint32_t *closed_step_roots, *salts;
    int64_t *code_keys;
    uint64_t *proofs, *code_columns;
    uint32_t *seeds, *tree_digests, *tags, *leaves;
    const uint32_t **masked_columns;
} transcript_t;

#define REQUIRE_CHECK(check, condition) \
    if (!(condition)) refuse_transcript(verifier, check)

static void defer_refusal(verifier_t *verifier, const char *check) {
    if (!verifier->deferred_check) verifier->deferred_check = check;
}

static const void *read_bytes(verifier_t *verifier, bytes_t *answer, size_t size) {
    REQUIRE_CHECK("format", size <= answer->size);
    answer->data += size, answer->size -= size;
    return answer->data - size;
}

static const uint32_t *read_words(verifier_t *verifier, bytes_t *answer, size_t count) { return read_bytes(verifier, answer, 4 * count); }

static uint64_t *read_elements(verifier_t *verifier, bytes_t *answer, size_t count) {
    return memcpy(ALLOCATE(uint64_t, count), read_words(verifier, answer, 2 * count), 8 * count);
}

static void read_rice_row(verifier_t *verifier, bytes_t *answer, int32_t *values, size_t count) {
    size_t size;
    decode_rice_row(answer->data, answer->size, values, count, &size);
    REQUIRE_CHECK("format", size > 0);
    read_bytes(verifier, answer, size);
}

static void read_padding(verifier_t *verifier, bytes_t *answer) {
    while ((uintptr_t)answer->data % 4) REQUIRE_CHECK("format", *(const uint8_t *)read_bytes(verifier, answer, 1) == 0);
}

static inline bool are_digests_equal(const uint32_t *left, const uint32_t *right) { return !memcmp(left, right, DIGEST_SIZE); }
static inline int64_t swap_halves(int64_t key) { return get_leaf(key) << 32 | get_step(key); }

static inline uint32_t *append_words(uint32_t *cursor, const uint32_t *words, size_t count) {
    return (uint32_t *)memcpy(cursor, words, 4 * count) + count;
}

static uint32_t *hash_messages(verifier_t *verifier, const void *rows, size_t row_count, size_t word_count) {
    return hash_word_rows(verifier, verifier->statement.context, rows, row_count, word_count);
}

static int64_t locate_column(const transcript_t *transcript, int64_t key) {
    return search_keys(transcript->column_keys, transcript->column_count, swap_halves(key));
}

static int64_t locate_history_entry(const verifier_t *verifier, int64_t cell, int64_t step) {
    return (cell / LANE_COUNT * verifier->tables.settings->step_count + step) * LANE_COUNT + cell % LANE_COUNT;
}

/* DeltaClaim.check_histories, with `round_cells` for the comparison. */
static void check_histories(verifier_t *verifier, transcript_t *transcript) {
    const tables_t *tables = &verifier->tables;
    const statement_t *statement = &verifier->statement;
    int64_t step_count = tables->settings->step_count, size = (verifier->cell_count + LANE_COUNT - 1) / LANE_COUNT * LANE_COUNT * step_count;
    transcript->momenta = ALLOCATE_ZEROS(int32_t, size), transcript->cell_weights = ALLOCATE(int16_t, size);
    int32_t *size_rows = ALLOCATE(int32_t, LANE_COUNT * step_count), *step_sizes = ALLOCATE_ZEROS(int32_t, LANE_COUNT * step_count);
    for (int64_t first = 0; first < verifier->cell_count; first += LANE_COUNT) {
        const cell_t *cells = verifier->cells + first;
        int64_t count = MIN(LANE_COUNT, verifier->cell_count - first);
        int32_t starts[LANE_COUNT] = {0}, weights[LANE_COUNT], *momenta = transcript->momenta + first * step_count;
        FOR(lane, count) {
            const tensor_t *matrix = statement->start_layers + cells[lane].layer;
            starts[lane] = ((const int32_t *)matrix->data)[cells[lane].row * matrix->width + cells[lane].column];
            memcpy(size_rows + lane * step_count, tables->step_sizes + cells[lane].layer * step_count, 4 * step_count);
        }
        load_lanes((const uint32_t *)size_rows, count, step_count, (lanes_t *)step_sizes);
        load_lanes((const uint32_t *)verifier->histories + first * step_count, count, step_count, (lanes_t *)momenta);
        replay_histories(step_sizes, step_count, momenta, memcpy(weights, starts, sizeof starts), transcript->cell_weights + first * step_count);
        FOR(lane, count) {
            const layer_spec_t *layer = tables->layers + cells[lane].layer;
            int64_t index = layer->parameter_offset + cells[lane].row * layer->width + cells[lane].column;
            int64_t expected = (int64_t)weights[lane] - starts[lane], step = layer->rounding_step;
            if (tables->settings->has_compact_delta) {
                int64_t sum = (int32_t)(expected + step / 2), code = sum / step - (sum % step < 0);
                expected = (int32_t)(MAX(-layer->code_limit, MIN(code, layer->code_limit)) * step);
            }
            int64_t actual = statement->delta_item_size == 1 ? ((const int8_t *)statement->delta)[index] * step
                                                             : ((const int32_t *)statement->delta)[index];
            REQUIRE_CHECK("delta", actual == expected);
        }
    }
}

static void read_claims(verifier_t *verifier, transcript_t *transcript) {
    bytes_t *answer = transcript->answers;
    int64_t step_count = verifier->tables.settings->step_count;
    draw_cells(verifier);
    int32_t *histories = verifier->histories = ALLOCATE(int32_t, verifier->cell_count * step_count), is_outside = 0;
    FOR(cell, verifier->cell_count) read_rice_row(verifier, answer, histories + cell * step_count, step_count);
    read_padding(verifier, answer);
    FOR(index, verifier->cell_count * step_count) is_outside |= (histories[index] < -HISTORY_LIMIT) | (histories[index] > HISTORY_LIMIT);
    REQUIRE_CHECK("format", !is_outside);
    check_histories(verifier, transcript);
    draw_steps(verifier);
    draw_checks(verifier);
    transcript->distinct_steps = memcpy(ALLOCATE(int64_t, verifier->draw_count), verifier->drawn_steps, 8 * verifier->draw_count);
    transcript->distinct_step_count = sort_distinct(verifier, transcript->distinct_steps, verifier->draw_count);
    transcript->mixture_roots = read_words(verifier, answer, transcript->distinct_step_count * DIGEST_WORDS);
    REQUIRE_CHECK("format", answer->size == 0);
}

static void read_announcements(verifier_t *verifier, transcript_t *transcript) {
    bytes_t *answer = transcript->answers + 1;
    const uint32_t *bit_counts = read_words(verifier, answer, verifier->tables.matmul_count);
    FOR(index, verifier->tables.matmul_count)
        REQUIRE_CHECK("format", bit_counts[index] >= MIN_ACCUMULATOR_BITS && bit_counts[index] <= MAX_ACCUMULATOR_BITS);
    transcript->term_digests = read_words(verifier, answer, verifier->draw_count * 2 * DIGEST_WORDS);
    transcript->product_terms = read_words(verifier, answer, 4 * verifier->product_count);
    transcript->commitments = read_words(verifier, answer, verifier->draw_count * DIGEST_KIND_COUNT * DIGEST_WORDS);
    transcript->proof_digests = read_words(verifier, answer, verifier->draw_count * DIGEST_WORDS);
    REQUIRE_CHECK("format", answer->size == 0);
}

/* BasePlan.select_columns, ColumnSet and OpeningChoice.get_hidden_shares */
static void select_columns(verifier_t *verifier, transcript_t *transcript) {
    const tables_t *tables = &verifier->tables;
    int64_t count = 0, *keys = ALLOCATE(int64_t, 2 * verifier->product_count + transcript->opened_count * (tables->slot_count + tables->tensor_count));
    FOR(check, verifier->product_count) FOR(side, 2)
        if (verifier->products[check].keys[side] != BIAS_KEY) keys[count++] = swap_halves(verifier->products[check].keys[side]);
    FOR(index, transcript->opened_count) {
        int64_t draw = transcript->draws[index], step = verifier->drawn_steps[draw], unit;
        FOR(slot, tables->slot_count)
            if ((unit = verifier->slot_units[slot * verifier->draw_count + draw]) >= 0)
                keys[count++] = (tables->tensors[tables->slots[slot].tensor].leaf_offset + unit) << 32 | step;
        FOR(tensor, tables->tensor_count)
            if ((unit = verifier->group_units[tables->tensors[tensor].group * verifier->draw_count + draw]) >= 0)
                keys[count++] = (tables->tensors[tensor].leaf_offset + unit) << 32 | step;
    }
    transcript->column_keys = keys, transcript->column_count = count = sort_distinct(verifier, keys, count);

    int64_t *column_trees = transcript->column_trees = ALLOCATE(int64_t, count), *trees = ALLOCATE(int64_t, count);
    FOR(column, count) trees[column] = column_trees[column] = locate_column_tree(tables, swap_halves(keys[column]));
    transcript->tree_count = sort_distinct(verifier, trees, count);
    transcript->tree_rows = ALLOCATE(int32_t, tables->tree_count);
    FOR(row, transcript->tree_count) transcript->tree_rows[trees[row]] = row;
    FOR(column, count) column_trees[column] = transcript->tree_rows[column_trees[column]];
    const uint32_t *key = derive_bytes(verifier, "audit hidden shares", verifier->statement.seeds + 2, 1, 4 * KEY_WORDS);
    const uint32_t *digests = hash_word_rows(verifier, key, trees, transcript->tree_count, 2);
    transcript->hidden_shares = trees;
    FOR(row, transcript->tree_count) transcript->hidden_shares[row] = digests[row * DIGEST_WORDS] % SHARE_COUNT;
}

/* BasePlan.select_strips, and the chunks of OpenedStrips. */
static strips_t select_strips(verifier_t *verifier, const transcript_t *transcript, int64_t matmul) {
    const strips_t *ties = verifier->ties + matmul;
    int64_t count = ties->count, capacity = count + transcript->opened_count;
    strips_t strips = {0, memcpy(ALLOCATE(int64_t, capacity), ties->keys, 8 * count), memcpy(ALLOCATE(int64_t, capacity), ties->chunks, 8 * count)};
    FOR(index, transcript->opened_count) {
        int64_t draw = transcript->draws[index], unit = verifier->slot_units[matmul * verifier->draw_count + draw];
        if (unit >= 0) strips.keys[count] = verifier->drawn_steps[draw] << 32 | unit, strips.chunks[count++] = -1;
    }
    sort_keys(verifier, strips.keys, strips.chunks, count);
    FOR(index, count) {
        if (!index || strips.keys[index] != strips.keys[strips.count - 1])
            strips.keys[strips.count] = strips.keys[index], strips.chunks[strips.count++] = strips.chunks[index];
        else if (strips.chunks[index] != strips.chunks[strips.count - 1]) strips.chunks[strips.count - 1] = -1;
    }
    return strips;
}

static void add_leaf(const verifier_t *verifier, transcript_t *transcript, int64_t step, int64_t leaf) {
    transcript->leaf_positions[transcript->leaf_count++] = step << 32 | verifier->tables.tree_positions[leaf];
    transcript->is_step_opened[step] = true;
}

/* OpeningChoice */
static void read_step_roots(verifier_t *verifier, transcript_t *transcript) {
    const tables_t *tables = &verifier->tables;
    int64_t draw_count = verifier->draw_count, strip_count = 0, closed_count = 0;
    const int64_t *order = draw_evenly(verifier, 2, "opened draws", draw_count, draw_count + draw_count % 2);
    transcript->is_draw_opened = ALLOCATE(bool, draw_count), transcript->draws = ALLOCATE(int64_t, draw_count);
    FOR(draw, draw_count) if ((transcript->is_draw_opened[draw] = order[draw] % 2 == 0)) transcript->draws[transcript->opened_count++] = draw;
    select_columns(verifier, transcript);
    transcript->strips = ALLOCATE(strips_t, tables->matmul_count);
    FOR(matmul, tables->matmul_count) strip_count += (transcript->strips[matmul] = select_strips(verifier, transcript, matmul)).count;

    int64_t *strip_leaves = transcript->strip_leaves = ALLOCATE(int64_t, strip_count);
    transcript->leaf_positions = ALLOCATE(int64_t, transcript->column_count + strip_count);
    transcript->is_step_opened = ALLOCATE_ZEROS(bool, tables->settings->step_count);
    FOR(column, transcript->column_count) {
        int64_t key = swap_halves(transcript->column_keys[column]);
        add_leaf(verifier, transcript, get_step(key), get_leaf(key));
    }
    FOR(matmul, tables->matmul_count) FOR(row, transcript->strips[matmul].count) {
        int64_t key = transcript->strips[matmul].keys[row] + tables->tensors[tables->matmuls[matmul].tensor].leaf_offset;
        int64_t column = locate_column(transcript, key);
        bool is_opened = column < transcript->column_count && transcript->column_keys[column] == swap_halves(key);
        *strip_leaves++ = is_opened ? column : transcript->leaf_count;
        if (!is_opened) add_leaf(verifier, transcript, get_step(key), get_leaf(key));
    }
    FOR(step, tables->settings->step_count) closed_count += !transcript->is_step_opened[step];
    transcript->closed_step_roots = read_words(verifier, transcript->answers + 2, closed_count * DIGEST_WORDS);
}

/* compute_step_roots for distinct `keys` in any order, which it overwrites. */
static const uint32_t *read_merkle_roots(verifier_t *verifier, bytes_t *answer, int64_t *keys, const uint32_t *leaves, int64_t count,
                                         int64_t tree_size) {
    int64_t *order = ALLOCATE(int64_t, count), node_counts[MAX_LEVEL_COUNT], level_count = 0, node_count = 0;
    uint32_t *digests = ALLOCATE(uint32_t, count * DIGEST_WORDS);
    FOR(index, count) order[index] = index;
    sort_keys(verifier, keys, order, count);
    FOR(index, count) append_words(digests + index * DIGEST_WORDS, leaves + order[index] * DIGEST_WORDS, DIGEST_WORDS);
    while (1ll << level_count < tree_size) level_count++;
    count_proof_nodes(memcpy(order, keys, 8 * count), count, level_count, node_counts);
    FOR(level, level_count) node_count += node_counts[level];
    const uint32_t *nodes = read_words(verifier, answer, node_count * DIGEST_WORDS);
    hash_paths(verifier->statement.context, keys, digests, count, level_count, nodes, ALLOCATE(uint32_t, 2 * count * DIGEST_WORDS));
    return digests;
}

static int64_t count_proof_elements(const tables_t *tables) { return tables->slot_count + 3 * tables->settings->code_row_length; }

/* MixtureOpening.__init__ */
static void read_mixtures(verifier_t *verifier, transcript_t *transcript) {
    const settings_t *settings = verifier->tables.settings;
    int64_t count = QUERY_COUNT * transcript->opened_count, proof_length = count_proof_elements(&verifier->tables);
    int64_t point_count = EXPANSION_FACTOR * settings->code_row_length;
    int64_t *keys = transcript->code_keys = draw_integers(verifier, 2, "code points", count);
    FOR(query, count) keys[query] = verifier->drawn_steps[transcript->draws[query / QUERY_COUNT]] << 32 | keys[query] % point_count;
    transcript->proofs = read_elements(verifier, transcript->answers + 2, transcript->opened_count * proof_length);
    transcript->code_columns = read_elements(verifier, transcript->answers + 2, count * settings->code_row_count);
    const uint32_t *digests = hash_messages(verifier, transcript->code_columns, count, 2 * settings->code_row_count);

    int64_t *distinct_keys = memcpy(ALLOCATE(int64_t, count), keys, 8 * count), distinct_count = sort_distinct(verifier, distinct_keys, count);
    uint32_t *leaves = ALLOCATE(uint32_t, distinct_count * DIGEST_WORDS);
    bool is_valid = true;
    FOR(pass, 2) FOR(query, count) { /* Two queries of one point must get the same column. */
        uint32_t *leaf = leaves + search_keys(distinct_keys, distinct_count, keys[query]) * DIGEST_WORDS;
        if (pass == 0) append_words(leaf, digests + query * DIGEST_WORDS, DIGEST_WORDS);
        else is_valid &= are_digests_equal(leaf, digests + query * DIGEST_WORDS);
    }
    const uint32_t *roots = read_merkle_roots(verifier, transcript->answers + 2, distinct_keys, leaves, distinct_count, point_count);
    int64_t *steps = ALLOCATE(int64_t, count);
    FOR(query, count) steps[query] = get_step(keys[query]);
    FOR(index, sort_distinct(verifier, steps, count)) {
        int64_t row = search_keys(transcript->distinct_steps, transcript->distinct_step_count, steps[index]);
        is_valid &= are_digests_equal(roots + index * DIGEST_WORDS, transcript->mixture_roots + row * DIGEST_WORDS);
    }
    digests = hash_messages(verifier, transcript->proofs, transcript->opened_count, 2 * proof_length);
    FOR(index, transcript->opened_count)
        is_valid &= are_digests_equal(digests + index * DIGEST_WORDS, transcript->proof_digests + transcript->draws[index] * DIGEST_WORDS);
    REQUIRE_CHECK("merkle", is_valid);
}

static const tensor_spec_t *get_column_tensor(const verifier_t *verifier, const transcript_t *transcript, int64_t column) {
    return find_tensor(&verifier->tables, transcript->column_keys[column] >> 32);
}

/* Hash the masked columns that have `row_count` rows to their leaves. */
static void hash_columns(verifier_t *verifier, transcript_t *transcript, const int64_t *row_counts, int64_t row_count) {
    enum { BATCH_SIZE = 4 * LANE_COUNT };
    int64_t length = SEED_WORDS + row_count + BLINDING_ROW_COUNT + DIGEST_WORDS, columns[BATCH_SIZE];
    for (int64_t column = 0; column < transcript->column_count;) {
        allocation_t *mark = verifier->allocations;
        uint32_t *messages = ALLOCATE(uint32_t, BATCH_SIZE * length), *cursor = messages;
        int64_t count = 0;
        for (; column < transcript->column_count && count < BATCH_SIZE; column++) {
            if (row_counts[column] != row_count) continue;
            int64_t tree = transcript->column_trees[columns[count++] = column];
            cursor = append_words(cursor, transcript->salts + tree * SEED_WORDS, SEED_WORDS);
            cursor = append_words(cursor, transcript->masked_columns[column], row_count + BLINDING_ROW_COUNT);
            cursor = append_words(cursor, transcript->tree_digests + tree * DIGEST_WORDS, DIGEST_WORDS);
        }
        const uint32_t *digests = hash_messages(verifier, messages, count, length);
        FOR(index, count) append_words(transcript->leaves + columns[index] * DIGEST_WORDS, digests + index * DIGEST_WORDS, DIGEST_WORDS);
        free_allocations(verifier, mark);
    }
}

static void read_columns(verifier_t *verifier, transcript_t *transcript) {
    bytes_t *answer = transcript->answers + 2;
    int64_t tree_count = transcript->tree_count, *row_counts = ALLOCATE(int64_t, transcript->column_count);
    const uint32_t *openings = read_words(verifier, answer, tree_count * OPENING_WORDS);
    transcript->salts = read_words(verifier, answer, tree_count * SEED_WORDS);
    transcript->masked_columns = ALLOCATE(const uint32_t *, transcript->column_count);
    bool is_row_count_used[MAX_ROW_COUNT + 1] = {0};
    FOR(column, transcript->column_count) {
        is_row_count_used[row_counts[column] = get_column_tensor(verifier, transcript, column)->row_count] = true;
        transcript->masked_columns[column] = read_words(verifier, answer, row_counts[column] + BLINDING_ROW_COUNT);
    }
    transcript->seeds = ALLOCATE(uint32_t, tree_count * TREE_WORDS), transcript->tree_digests = ALLOCATE(uint32_t, tree_count * DIGEST_WORDS);
    expand_trees(verifier->statement.context, openings, transcript->hidden_shares, tree_count, transcript->seeds, transcript->tree_digests);
    transcript->leaves = ALLOCATE(uint32_t, transcript->leaf_count * DIGEST_WORDS);
    FOR(row_count, MAX_ROW_COUNT + 1) if (is_row_count_used[row_count]) hash_columns(verifier, transcript, row_counts, row_count);
    transcript->tags = ALLOCATE(uint32_t, transcript->column_count * COLUMN_WORDS);
}

/* Hash `count` messages, and store each digest as that of `kind` for its draw. `parts` is [draw, kind, group, word]. */
static void store_view_digests(verifier_t *verifier, const uint32_t *messages, int64_t count, int64_t length, const int64_t *draws,
                               int kind, uint32_t *parts) {
    const uint32_t *digests = hash_messages(verifier, messages, count, length);
    FOR(index, count)
        append_words(parts + (draws[index] * DIGEST_KIND_COUNT + kind) * verifier->tables.group_count * DIGEST_WORDS,
                     digests + index * DIGEST_WORDS, DIGEST_WORDS);
}

/* Set `draws` to those of the group's unit checks that are opened, or closed. Return their count. */
static int64_t list_unit_checks(const verifier_t *verifier, const transcript_t *transcript, int64_t group, bool is_opened, int64_t *draws) {
    int64_t count = 0;
    FOR(draw, verifier->draw_count)
        if (verifier->group_units[group * verifier->draw_count + draw] >= 0 && transcript->is_draw_opened[draw] == is_opened) draws[count++] = draw;
    return count;
}

/* compute_opened_commitments */
static void read_opened_views(verifier_t *verifier, transcript_t *transcript, int64_t group, lanes_t *scratch, uint32_t *parts) {
    enum { PARITY_COUNT = (SHARE_BITS + 1) * PARITY_WORDS, MESSAGE_WORDS = SHARE_BITS * PARITY_WORDS };
    const tables_t *tables = &verifier->tables;
    const circuit_t *circuit = verifier->statement.circuits + group;
    int64_t *draws = ALLOCATE(int64_t, verifier->draw_count), count = list_unit_checks(verifier, transcript, group, true, draws);
    int64_t wire_words = 2 * circuit->secret_count, mask_words = 2 * verifier->statement.mask_counts[group];
    const uint32_t *corrections = read_words(verifier, transcript->answers + 2, count * PARITY_WORDS);
    const uint32_t *padded_wires = read_words(verifier, transcript->answers + 2, count * wire_words);
    int64_t *trees = ALLOCATE(int64_t, count), *hidden_shares = ALLOCATE(int64_t, count);
    uint32_t *seeds = ALLOCATE(uint32_t, count * TREE_WORDS), *cells = ALLOCATE(uint32_t, count * circuit->cell_count), *cursor = cells;
    FOR(index, count) {
        int64_t step = verifier->drawn_steps[draws[index]], unit = verifier->group_units[group * verifier->draw_count + draws[index]];
        trees[index] = transcript->tree_rows[locate_tree(tables->groups + group, step, unit)];
        hidden_shares[index] = transcript->hidden_shares[trees[index]];
        append_words(seeds + index * TREE_WORDS, transcript->seeds + trees[index] * TREE_WORDS, TREE_WORDS);
        for (const tensor_spec_t *tensor = tables->tensors; tensor < tables->tensors + tables->tensor_count; tensor++)
            if (tensor->group == group)
                cursor = append_words(cursor, transcript->masked_columns[locate_column(transcript, step << 32 | (tensor->leaf_offset + unit))],
                                      tensor->row_count);
    }
    uint32_t *parities = ALLOCATE(uint32_t, count * PARITY_COUNT);
    compute_messages(&transcript->key, circuit, &(view_batch_t){seeds, cells, padded_wires, hidden_shares, count}, parities, scratch);

    uint32_t *messages = cursor = ALLOCATE(uint32_t, count * (DIGEST_WORDS + wire_words + MESSAGE_WORDS));
    FOR(index, count) {
        cursor = append_words(cursor, transcript->salts + trees[index] * SEED_WORDS, SEED_WORDS);
        cursor = append_words(cursor, padded_wires + index * wire_words, wire_words);
    }
    store_view_digests(verifier, cursor = messages, count, SEED_WORDS + wire_words, draws, WIRES_DIGEST, parts);
    FOR(index, count) {
        cursor = append_words(cursor, transcript->tree_digests + trees[index] * DIGEST_WORDS, DIGEST_WORDS);
        cursor = append_words(cursor, padded_wires + index * wire_words, mask_words);
        cursor = append_words(cursor, corrections + index * PARITY_WORDS, PARITY_WORDS);
    }
    store_view_digests(verifier, cursor = messages, count, DIGEST_WORDS + mask_words + PARITY_WORDS, draws, SETUP_DIGEST, parts);
    FOR(index, count) {
        const uint32_t *known = parities + index * PARITY_COUNT, *total = known + MESSAGE_WORDS;
        cursor = append_words(cursor, transcript->salts + trees[index] * SEED_WORDS, SEED_WORDS);
        FOR(bit, SHARE_BITS) FOR(word, PARITY_WORDS)
            *cursor++ = *known++ ^ (total[word] ^ corrections[index * PARITY_WORDS + word]) * (hidden_shares[index] >> bit & 1);
    }
    store_view_digests(verifier, messages, count, SEED_WORDS + MESSAGE_WORDS, draws, MESSAGES_DIGEST, parts);
}

/* compute_setup_digests */
static void read_closed_views(verifier_t *verifier, transcript_t *transcript, int64_t group, lanes_t *scratch, uint32_t *parts) {
    const tables_t *tables = &verifier->tables;
    int64_t *draws = ALLOCATE(int64_t, verifier->draw_count), count = list_unit_checks(verifier, transcript, group, false, draws);
    int64_t mask_count = verifier->statement.mask_counts[group], length = DIGEST_WORDS + 2 * mask_count + PARITY_WORDS;
    uint32_t *seeds = ALLOCATE(uint32_t, count * TREE_WORDS), *tree_digests = ALLOCATE(uint32_t, count * DIGEST_WORDS);
    expand_trees(verifier->statement.context, read_words(verifier, transcript->answers + 2, count * SEED_WORDS), NULL, count, seeds, tree_digests);
    int64_t *tensors = ALLOCATE(int64_t, 2 * tables->tensor_count), *field = tensors;
    for (const tensor_spec_t *tensor = tables->tensors; tensor < tables->tensors + tables->tensor_count; tensor++)
        if (tensor->group == group) *field++ = tensor->leaf_offset, *field++ = tensor->row_count;
    setup_batch_t setups = {seeds, tensors, ALLOCATE(uint32_t, count * 2 * mask_count), ALLOCATE(uint32_t, count * PARITY_WORDS), count, mask_count};
    compute_setups(&transcript->key, verifier->statement.circuits + group, &setups, scratch);
    uint32_t *messages = ALLOCATE(uint32_t, count * length), *cursor = messages;
    FOR(index, count) {
        cursor = append_words(cursor, tree_digests + index * DIGEST_WORDS, DIGEST_WORDS);
        cursor = append_words(cursor, setups.padded_masks + index * 2 * mask_count, 2 * mask_count);
        cursor = append_words(cursor, setups.corrections + index * PARITY_WORDS, PARITY_WORDS);
    }
    store_view_digests(verifier, messages, count, length, draws, SETUP_DIGEST, parts);
}

static void read_circuit_views(verifier_t *verifier, transcript_t *transcript) {
    int64_t draw_count = verifier->draw_count, group_count = verifier->tables.group_count;
    uint32_t *parts = ALLOCATE_ZEROS(uint32_t, draw_count * DIGEST_KIND_COUNT * group_count * DIGEST_WORDS);
    uint32_t *wire_digests = ALLOCATE(uint32_t, draw_count * DIGEST_WORDS);
    FOR(draw, draw_count)
        append_words(wire_digests + draw * DIGEST_WORDS, transcript->commitments + draw * DIGEST_KIND_COUNT * DIGEST_WORDS, DIGEST_WORDS);
    FOR(group, group_count) {
        allocation_t *mark = verifier->allocations;
        circuit_t *circuit = verifier->statement.circuits + group;
        bytes_t inputs[] = {{(const uint8_t *)verifier->statement.context, 4 * KEY_WORDS},
                            {(const uint8_t *)circuit->bit_counts, 4 * circuit->cell_count},
                            {(const uint8_t *)wire_digests, draw_count * DIGEST_SIZE}};
        circuit->matrix = derive_bytes(verifier, "audit parities", inputs, 3, 8 * PARITY_KEY_LENGTH * circuit->constraint_count);
        lanes_t *scratch = ALLOCATE(lanes_t, get_view_scratch_count(circuit));
        read_opened_views(verifier, transcript, group, scratch, parts + group * DIGEST_WORDS);
        read_closed_views(verifier, transcript, group, scratch, parts + group * DIGEST_WORDS);
        free_allocations(verifier, mark);
    }
    const uint32_t *digests = hash_messages(verifier, parts, draw_count * DIGEST_KIND_COUNT, group_count * DIGEST_WORDS);
    FOR(draw, draw_count) FOR(kind, DIGEST_KIND_COUNT) {
        int64_t offset = (draw * DIGEST_KIND_COUNT + kind) * DIGEST_WORDS;
        bool is_checked = transcript->is_draw_opened[draw] || kind == SETUP_DIGEST;
        if (is_checked && !are_digests_equal(digests + offset, transcript->commitments + offset)) defer_refusal(verifier, "circuit");
    }
}

static inline bool is_chunk_opened(const strips_t *strips, int64_t row, int64_t chunk) {
    return strips->chunks[row] < 0 || strips->chunks[row] == chunk;
}

/* The cells of OpenedStrips.read_strips, and DeltaPath.check_distances. */
static void read_strip_cells(verifier_t *verifier, bytes_t *answer, const matmul_spec_t *matmul, const strips_t *strips) {
    const tables_t *tables = &verifier->tables;
    const statement_t *statement = &verifier->statement;
    int64_t length = count_strip_cells(matmul), step_count = tables->settings->step_count, largest_distance = 0;
    strip_range_t *ranges = ALLOCATE(strip_range_t, strips->count);
    int16_t *delta = ALLOCATE(int16_t, strips->count * length);
    int32_t *residuals = ALLOCATE(int32_t, length);
    FOR(row, strips->count) {
        int64_t chunk = strips->chunks[row], start = MAX(chunk, 0) * matmul->chunk_length;
        ranges[row] = (strip_range_t){get_leaf(strips->keys[row]), start, chunk < 0 ? length : MIN(start + matmul->chunk_length, length)};
    }
    const layer_spec_t *layer = matmul->layer < 0 ? NULL : tables->layers + matmul->layer;
    if (layer) {
        size_t item_size = statement->delta_item_size;
        tensor_t codes = {(const char *)statement->delta + layer->parameter_offset * item_size, layer->row_count, layer->width, item_size};
        gather_ranges(statement->start_layers + matmul->layer, matmul->has_bias, 1, ranges, strips->count, strips->cells);
        gather_ranges(&codes, matmul->has_bias, item_size == 1 ? layer->rounding_step : 1, ranges, strips->count, delta);
    } else {
        memset(strips->cells, 0, 2 * strips->count * length), memset(delta, 0, 2 * strips->count * length);
    }
    const int64_t *limits = layer ? tables->displacement_limits + matmul->layer * (step_count + 1) : NULL;
    FOR(row, strips->count) {
        int64_t offset = row * length + ranges[row].start, count = ranges[row].end - ranges[row].start, distances[2];
        int64_t elapsed = layer ? limits[get_step(strips->keys[row])] : 0, total = layer ? limits[step_count] : 0;
        read_rice_row(verifier, answer, residuals, count);
        restore_strip(residuals, delta + offset, count, (elapsed << PROGRESS_BITS) / MAX(1, total), strips->cells + offset, distances);
        largest_distance = MAX(largest_distance, MAX(distances[0], distances[1]));
        if (layer && (distances[0] > (elapsed >> FORWARD_SHIFT) + 1 || distances[1] > ((total - elapsed + layer->rounding_error) >> FORWARD_SHIFT) + 2))
            defer_refusal(verifier, "strip range");
    }
    read_padding(verifier, answer);
    REQUIRE_CHECK("format", layer || largest_distance <= INT16_LIMIT);
}

/* Replace the digest of each strip's column in `leaves` by its Merkle leaf. */
static void hash_strips(verifier_t *verifier, transcript_t *transcript, const matmul_spec_t *matmul, const strips_t *strips,
                        const int64_t *leaf_rows) {
    int64_t length = count_strip_cells(matmul), chunk_count = count_chunks(matmul), whole_count = length / matmul->chunk_length;
    int64_t leaf_words = (1 + chunk_count) * DIGEST_WORDS;
    uint32_t *leaves = ALLOCATE(uint32_t, strips->count * leaf_words);
    FOR(row, strips->count) {
        append_words(leaves + row * leaf_words, transcript->leaves + leaf_rows[row] * DIGEST_WORDS, DIGEST_WORDS);
        FOR(chunk, chunk_count) if (!is_chunk_opened(strips, row, chunk))
            append_words(leaves + row * leaf_words + (1 + chunk) * DIGEST_WORDS, read_words(verifier, transcript->answers + 2, DIGEST_WORDS), DIGEST_WORDS);
    }
    /* The whole chunks, and then the shorter last ones. */
    for (int64_t first = 0, end; first < chunk_count; first = end) {
        end = first < whole_count ? whole_count : chunk_count;
        int64_t cell_count = MIN(matmul->chunk_length, length - first * matmul->chunk_length), word_count = (cell_count + 1) / 2, count = 0;
        uint32_t *messages = ALLOCATE(uint32_t, strips->count * (end - first) * word_count);
        uint32_t **targets = ALLOCATE(uint32_t *, strips->count * (end - first));
        FOR(row, strips->count) for (int64_t chunk = first; chunk < end; chunk++) {
            if (!is_chunk_opened(strips, row, chunk)) continue;
            messages[(count + 1) * word_count - 1] = 0;
            memcpy(messages + count * word_count, strips->cells + row * length + chunk * matmul->chunk_length, 2 * cell_count);
            targets[count++] = leaves + row * leaf_words + (1 + chunk) * DIGEST_WORDS;
        }
        const uint32_t *digests = hash_messages(verifier, messages, count, word_count);
        FOR(index, count) append_words(targets[index], digests + index * DIGEST_WORDS, DIGEST_WORDS);
    }
    const uint32_t *digests = hash_messages(verifier, leaves, strips->count, leaf_words);
    FOR(row, strips->count) append_words(transcript->leaves + leaf_rows[row] * DIGEST_WORDS, digests + row * DIGEST_WORDS, DIGEST_WORDS);
}

static void read_strips(verifier_t *verifier, transcript_t *transcript) {
    int64_t word_count = (transcript->leaf_count - transcript->column_count) * DIGEST_WORDS;
    append_words(transcript->leaves + transcript->column_count * DIGEST_WORDS, read_words(verifier, transcript->answers + 2, word_count), word_count);
    const int64_t *leaf_rows = transcript->strip_leaves;
    FOR(index, verifier->tables.matmul_count) {
        const matmul_spec_t *matmul = verifier->tables.matmuls + index;
        strips_t *strips = transcript->strips + index;
        strips->cells = ALLOCATE(int16_t, strips->count * count_strip_cells(matmul));
        allocation_t *mark = verifier->allocations;
        read_strip_cells(verifier, transcript->answers + 2, matmul, strips);
        hash_strips(verifier, transcript, matmul, strips, leaf_rows);
        leaf_rows += strips->count;
        free_allocations(verifier, mark);
    }
}

static void check_merkle_proof(verifier_t *verifier, transcript_t *transcript) {
    const statement_t *statement = &verifier->statement;
    int64_t step_count = verifier->tables.settings->step_count;
    const uint32_t *sources[2] = {transcript->closed_step_roots};
    sources[1] = read_merkle_roots(verifier, transcript->answers + 2, transcript->leaf_positions, transcript->leaves, transcript->leaf_count,
                                   verifier->tables.settings->position_count);
    REQUIRE_CHECK("format", transcript->answers[2].size == 0);
    uint32_t *roots = ALLOCATE(uint32_t, step_count * DIGEST_WORDS);
    FOR(step, step_count) {
        append_words(roots + step * DIGEST_WORDS, sources[transcript->is_step_opened[step]], DIGEST_WORDS);
        sources[transcript->is_step_opened[step]] += DIGEST_WORDS;
    }
    bytes_t parts[] = {{(const uint8_t *)statement->context, 4 * KEY_WORDS}, {(const uint8_t *)roots, step_count * DIGEST_SIZE}};
    const uint8_t *root = derive_bytes(verifier, "trace root", parts, 2, 32);
    char text[64];
    FOR(index, 64) text[index] = "0123456789abcdef"[root[index / 2] >> (index % 2 ? 0 : 4) & 15];
    REQUIRE_CHECK("merkle", statement->trace_root.size == sizeof text && !memcmp(text, statement->trace_root.data, sizeof text));
    REQUIRE_CHECK(verifier->deferred_check, !verifier->deferred_check);
}

static const int16_t *get_strip(const verifier_t *verifier, const transcript_t *transcript, int64_t matmul, int64_t step, int64_t unit) {
    const strips_t *strips = transcript->strips + matmul;
    return strips->cells + search_keys(strips->keys, strips->count, step << 32 | unit) * count_strip_cells(verifier->tables.matmuls + matmul);
}

static void check_moments(verifier_t *verifier, const transcript_t *transcript, int64_t matmul) {
    const settings_t *settings = verifier->tables.settings;
    for (int64_t index = verifier->gradient_count; index < verifier->product_count; index++) {
        int64_t key = verifier->products[index].keys[1], position = verifier->products[index].cell;
        int64_t unit = get_leaf(key) - find_tensor(&verifier->tables, get_leaf(key))->leaf_offset;
        int64_t deviation = (int32_t)transcript->product_terms[index] - settings->moment_target * (position == unit);
        int64_t expected = (deviation + (1ll << settings->moment_shift >> 1)) >> settings->moment_shift;
        REQUIRE_CHECK("moment", get_strip(verifier, transcript, matmul, get_step(key), unit)[position] == expected);
    }
}

static void check_strips(verifier_t *verifier, const transcript_t *transcript) {
    FOR(index, verifier->tables.matmul_count) {
        const matmul_spec_t *matmul = verifier->tables.matmuls + index;
        const strips_t *strips = transcript->strips + index;
        if (matmul->layer < 0) check_moments(verifier, transcript, index);
        FOR(cell, verifier->cell_count) {
            int64_t position, unit = locate_cell(&verifier->tables, matmul, verifier->cells + cell, &position);
            FOR(row, unit < 0 ? 0 : strips->count) {
                if (get_leaf(strips->keys[row]) != unit || !is_chunk_opened(strips, row, position / matmul->chunk_length)) continue;
                int16_t expected = transcript->cell_weights[locate_history_entry(verifier, cell, get_step(strips->keys[row]))];
                REQUIRE_CHECK("weight", strips->cells[row * count_strip_cells(matmul) + position] == expected);
            }
        }
    }
}

/* Return the tag of a column, in the layout of a row of columns.py. */
static const uint32_t *compute_tag(const verifier_t *verifier, transcript_t *transcript, int64_t column) {
    uint32_t *tag = transcript->tags + column * COLUMN_WORDS, sums[2][MAX_MASK_WORDS] ALIGNED;
    const uint32_t *masked = transcript->masked_columns[column];
    if (!masked) return tag;
    const tensor_spec_t *tensor = get_column_tensor(verifier, transcript, column);
    int64_t tree = transcript->column_trees[column], row_count = tensor->row_count;
    uint32_t share = transcript->hidden_shares[tree];
    sum_aes_shares(&transcript->key, transcript->seeds + tree * TREE_WORDS, tensor->leaf_offset, row_count + BLINDING_ROW_COUNT, sums[0], sums[1]);
    FOR(word, row_count + BLINDING_ROW_COUNT) tag[word] = share * (masked[word] + sums[0][word]) - sums[1][word];
    memmove(tag + MAX_ROW_COUNT, tag + row_count, 4 * BLINDING_ROW_COUNT);
    memset(tag + row_count, 0, 4 * (MAX_ROW_COUNT - row_count));
    transcript->masked_columns[column] = NULL; /* Its other uses are past. */
    return tag;
}

static uint32_t get_column_share(const transcript_t *transcript, int64_t column) {
    return transcript->hidden_shares[transcript->column_trees[column]];
}

/* build_queries and MixtureOpening.verify_claims */
static void check_mixture_proofs(verifier_t *verifier, const transcript_t *transcript) {
    const tables_t *tables = &verifier->tables;
    int64_t row_count = tables->settings->code_row_count;
    FOR(index, transcript->opened_count) {
        allocation_t *mark = verifier->allocations;
        int64_t draw = transcript->draws[index], *entries = ALLOCATE(int64_t, tables->slot_count);
        int16_t *strips = ALLOCATE_ZEROS(int16_t, row_count * tables->settings->code_row_length);
        FOR(slot, tables->slot_count) {
            const matmul_spec_t *matmul = tables->matmuls + tables->slots[slot].matmul;
            int64_t unit = verifier->slot_units[slot * verifier->draw_count + draw];
            entries[slot] = unit < 0 ? -1 : matmul->mixture_offset + tables->slots[slot].offset + unit;
            if (slot < tables->matmul_count && unit >= 0)
                memcpy(strips + matmul->mixture_offset, get_strip(verifier, transcript, slot, verifier->drawn_steps[draw], unit), 2 * matmul->operand_width);
        }
        REQUIRE_CHECK("mixture", verify_mixture_proof(verifier, draw, strips, entries + tables->matmul_count,
                                                      transcript->proofs + index * count_proof_elements(tables),
                                                      transcript->code_keys + index * QUERY_COUNT,
                                                      transcript->code_columns + index * QUERY_COUNT * row_count));
        free_allocations(verifier, mark);
    }
}

static uint32_t compute_slot_term(verifier_t *verifier, transcript_t *transcript, int64_t draw, int64_t slot_index, uint32_t claim,
                                  const uint32_t *coefficients) {
    const tables_t *tables = &verifier->tables;
    const slot_spec_t *slot = tables->slots + slot_index;
    const matmul_spec_t *matmul = tables->matmuls + slot->matmul;
    int64_t step = verifier->drawn_steps[draw], unit = verifier->slot_units[slot_index * verifier->draw_count + draw];
    if (unit < 0) return 0;
    int64_t column = locate_column(transcript, step << 32 | (tables->tensors[slot->tensor].leaf_offset + unit));
    const uint32_t *tag = compute_tag(verifier, transcript, column);
    uint32_t product = tag[MAX_ROW_COUNT + (slot->offset < 0 ? 0 : matmul->blinding_index)], coefficient_sum = 0;
    FOR(row, matmul->row_count) product += tag[row] * coefficients[row], coefficient_sum += coefficients[row];
    if (slot->offset < 0 && matmul->has_bias)
        claim += get_strip(verifier, transcript, slot->matmul, step, unit)[matmul->operand_width] * coefficient_sum * tables->settings->bias_input;
    return product - claim * get_column_share(transcript, column);
}

static void check_mixtures(verifier_t *verifier, transcript_t *transcript) {
    const tables_t *tables = &verifier->tables;
    check_mixture_proofs(verifier, transcript);
    const uint32_t *coefficients = draw_words(verifier, 0, "coefficients", tables->settings->step_count * MAX_ROW_COUNT);
    FOR(is_output, 2) {
        int64_t first_slot = is_output ? 0 : tables->matmul_count, count = is_output ? tables->matmul_count : tables->slot_count - first_slot;
        uint32_t *terms = ALLOCATE(uint32_t, transcript->opened_count * count);
        FOR(index, transcript->opened_count) FOR(slot, count) {
            int64_t draw = transcript->draws[index];
            uint32_t claim = transcript->proofs[index * count_proof_elements(tables) + first_slot + slot];
            terms[index * count + slot] = compute_slot_term(verifier, transcript, draw, first_slot + slot, claim,
                                                            coefficients + verifier->drawn_steps[draw] * MAX_ROW_COUNT);
        }
        const uint32_t *digests = hash_messages(verifier, terms, transcript->opened_count, count);
        FOR(index, transcript->opened_count)
            REQUIRE_CHECK(is_output ? "output" : "input",
                          are_digests_equal(digests + index * DIGEST_WORDS, transcript->term_digests + (2 * transcript->draws[index] + is_output) * DIGEST_WORDS));
    }
}

static bool is_product_tag_valid(const verifier_t *verifier, transcript_t *transcript, int64_t index) {
    const int64_t *keys = verifier->products[index].keys, count = verifier->product_count;
    const uint32_t *terms = transcript->product_terms + index;
    int64_t columns[2] = {-1, locate_column(transcript, keys[1])};
    const uint32_t *right = compute_tag(verifier, transcript, columns[1]);
    uint32_t actual = 0, right_share = get_column_share(transcript, columns[1]);
    if (keys[0] == BIAS_KEY) { /* The bias input is its own tag, and has no term in the right share alone. */
        FOR(row, MAX_ROW_COUNT) actual += right[row];
        return actual * (uint32_t)verifier->tables.settings->bias_input == terms[0] * right_share + terms[count] + terms[3 * count];
    }
    const uint32_t *left = compute_tag(verifier, transcript, columns[0] = locate_column(transcript, keys[0]));
    FOR(row, MAX_ROW_COUNT) actual += left[row] * right[row];
    FOR(side, 2) {
        uint32_t sums[2][8];
        sum_aes_shares(&transcript->key, transcript->seeds + transcript->column_trees[columns[side]] * TREE_WORDS,
                       FIRST_PRODUCT_LABEL + side + 2 * index, 1, sums[0], sums[1]);
        actual += get_column_share(transcript, columns[side]) * sums[0][0] - sums[1][0];
    }
    uint32_t left_share = get_column_share(transcript, columns[0]);
    return actual == (terms[0] * right_share + terms[count]) * left_share + terms[2 * count] * right_share + terms[3 * count];
}

static void check_products(verifier_t *verifier, transcript_t *transcript) {
    const tables_t *tables = &verifier->tables;
    FOR(index, verifier->gradient_count) {
        int64_t step = get_step(verifier->products[index].keys[1]), entry = locate_history_entry(verifier, verifier->products[index].cell, step);
        int32_t before = step ? transcript->momenta[entry - LANE_COUNT] : 0;
        REQUIRE_CHECK("gradient", advance_momentum(before, transcript->product_terms[index]) == transcript->momenta[entry]);
    }
    FOR(index, verifier->product_count)
        REQUIRE_CHECK(index < verifier->gradient_count ? "gradient" : "moment", is_product_tag_valid(verifier, transcript, index));
    /* Verifier.check_products: the tags of two columns in one tree miss an error of 2^31. */
    FOR(index, verifier->product_count) {
        const int64_t *keys = verifier->products[index].keys;
        if (keys[0] == BIAS_KEY || locate_column_tree(tables, keys[0]) != locate_column_tree(tables, keys[1])) continue;
        int64_t product = (int32_t)transcript->product_terms[index], minimum = keys[0] == keys[1] ? 0 : -(1 << 30);
        REQUIRE_CHECK(keys[0] == keys[1] ? "moment" : "gradient", (product - minimum) >> 31 == 0);
    }
}

__attribute__((noinline)) static void check_transcript(verifier_t *verifier) {
    if (setjmp(verifier->exit)) return;
    transcript_t transcript = {create_share_key(verifier->statement.context, 3)};
    FOR(exchange, EXCHANGE_COUNT) {
        const uint8_t header[HEADER_SIZE] = {'C', 'F', 'A', 'U', 'D', 'T', 3, exchange};
        transcript.answers[exchange] = verifier->statement.answers[exchange];
        REQUIRE_CHECK("format", !memcmp(read_bytes(verifier, transcript.answers + exchange, HEADER_SIZE), header, HEADER_SIZE));
    }
    read_claims(verifier, &transcript);
    read_announcements(verifier, &transcript);
    read_step_roots(verifier, &transcript);
    read_mixtures(verifier, &transcript);
    read_columns(verifier, &transcript);
    read_circuit_views(verifier, &transcript);
    read_strips(verifier, &transcript);
    check_merkle_proof(verifier, &transcript);
    check_strips(verifier, &transcript);
    check_mixtures(verifier, &transcript);
    check_products(verifier, &transcript);
}

const char *run_verifier(const tables_t *tables, const statement_t *statement) {
    verifier_t verifier = {*tables, *statement};
    check_transcript(&verifier);
    free_allocations(&verifier, NULL);
    return verifier.failed_check;
}
