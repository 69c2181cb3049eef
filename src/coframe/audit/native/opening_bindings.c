/* The bindings of views.c, openings.c and merkle.c. */
#include "binding.h"

#define READ_CIRCUIT_WITH_MATRIX()                                                    \
    READ_CIRCUIT() READ(matrix, 8, version < 3 ? 32 * PARITY_WORDS : PARITY_KEY_LENGTH, circuit.constraint_count) \
    circuit.matrix = matrix->buf;                                                     \
    ALLOCATE_SCRATCH(get_view_scratch_count(&circuit) * sizeof(lanes_t))

static PyObject *bind_compute_pads(PyObject *module, PyObject *arguments) {
    int version;
    PyObject *context_object, *seeds_object, *pads_object;
    BEGIN_CALL("(Oi)OO", &context_object, &version, &seeds_object, &pads_object)
    READ_SHARE_KEY() READ(seeds, 4, ANY, SHARE_COUNT * SEED_WORDS) WRITE(pads, 8, seeds->shape[0], ANY)
    REQUIRE(version >= 3 && pads->ndim == 2)
    Py_BEGIN_ALLOW_THREADS
    compute_pads(&key, seeds->buf, seeds->shape[0], 2 * pads->shape[1], pads->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_compute_messages(PyObject *module, PyObject *arguments) {
    int version;
    PyObject *context_object, CIRCUIT_OBJECTS(*), *matrix_object, *seeds_object, *hidden_shares_object, *masked_cells_object;
    PyObject *padded_wires_object, *messages_object;
    BEGIN_CALL("(Oi)(OOOOO)OOOOOO", &context_object, &version, CIRCUIT_OBJECTS(&), &matrix_object, &seeds_object, &hidden_shares_object,
               &masked_cells_object, &padded_wires_object, &messages_object)
    READ_SHARE_KEY() READ_CIRCUIT_WITH_MATRIX() READ(seeds, 4, ANY, SHARE_COUNT * SEED_WORDS)
    Py_ssize_t count = seeds->shape[0];
    READ(hidden_shares, 8, count, 1) READ(masked_cells, 4, count, circuit.cell_count)
    READ(padded_wires, 8, count, circuit.secret_count) WRITE(messages, 4, count, (SHARE_BITS + 1) * PARITY_WORDS)
    view_batch_t views = {seeds->buf, masked_cells->buf, padded_wires->buf, hidden_shares->buf, count};
    Py_BEGIN_ALLOW_THREADS
    compute_messages(&key, &circuit, &views, messages->buf, call.scratch);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_compute_setups(PyObject *module, PyObject *arguments) {
    int version;
    PyObject *context_object, CIRCUIT_OBJECTS(*), *matrix_object, *seeds_object, *tensors_object, *padded_masks_object, *corrections_object;
    BEGIN_CALL("(Oi)(OOOOO)OOOOO", &context_object, &version, CIRCUIT_OBJECTS(&), &matrix_object, &seeds_object, &tensors_object, &padded_masks_object,
               &corrections_object)
    READ_SHARE_KEY() READ_CIRCUIT_WITH_MATRIX() READ(seeds, 4, ANY, SHARE_COUNT * SEED_WORDS) READ(tensors, 8, ANY, 2)
    WRITE(padded_masks, 8, seeds->shape[0], ANY) WRITE(corrections, 4, seeds->shape[0], PARITY_WORDS)
    REQUIRE(padded_masks->ndim == 2 && (size_t)padded_masks->shape[1] <= circuit.secret_input_count)
    size_t cell_count = 0;
    for (const int64_t *tensor = tensors->buf; tensor < (const int64_t *)tensors->buf + 2 * tensors->shape[0]; tensor += 2) {
        REQUIRE(is_within(0, tensor[1], MAX_ROW_COUNT))
        cell_count += tensor[1];
    }
    REQUIRE(cell_count == circuit.cell_count)
    setup_batch_t setups = {seeds->buf, tensors->buf, padded_masks->buf, corrections->buf, seeds->shape[0], padded_masks->shape[1]};
    Py_BEGIN_ALLOW_THREADS
    compute_setups(&key, &circuit, &setups, call.scratch);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_open_columns(PyObject *module, PyObject *arguments) {
    int version;
    PyObject *context_object, *seeds_object, *salts_object, *tree_digests_object, *hidden_shares_object, *words_object;
    PyObject *jobs_object, *masked_object, *tags_object, *digests_object;
    Py_ssize_t row_count;
    BEGIN_CALL("(Oi)OOOOOOnOOO", &context_object, &version, &seeds_object, &salts_object, &tree_digests_object, &hidden_shares_object,
               &words_object, &jobs_object, &row_count, &masked_object, &tags_object, &digests_object)
    READ_SHARE_KEY() READ(seeds, 4, ANY, SHARE_COUNT * SEED_WORDS) READ(salts, 4, seeds->shape[0], SEED_WORDS)
    READ(tree_digests, 4, seeds->shape[0], DIGEST_WORDS) READ(hidden_shares, 8, seeds->shape[0], 1)
    READ(words, 4, ANY, 1) READ(jobs, 8, ANY, sizeof(column_job_t) / 8) WRITE(masked, 4, ANY, COLUMN_WORDS)
    WRITE(tags, 4, masked->shape[0], COLUMN_WORDS) WRITE(digests, 4, masked->shape[0], DIGEST_WORDS)
    REQUIRE(is_within(0, row_count, MAX_ROW_COUNT))
    const column_job_t *first_job = jobs->buf;
    for (const column_job_t *job = first_job; job < first_job + jobs->shape[0]; job++) {
        REQUIRE(is_within(job->row, 1, masked->shape[0]) && is_within(job->tree, 1, seeds->shape[0]))
        REQUIRE(is_within(job->word_offset, row_count + BLINDING_ROW_COUNT, words->shape[0]))
    }
    opened_trees_t trees = {seeds->buf, salts->buf, tree_digests->buf, hidden_shares->buf};
    Py_BEGIN_ALLOW_THREADS
    open_columns(&key, &trees, words->buf, first_job, jobs->shape[0], row_count, masked->buf, tags->buf, digests->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

#define READ_RANGES(unit_count, length)                                                                   \
    READ(ranges, 8, ANY, sizeof(strip_range_t) / 8)                                                       \
    const strip_range_t *range_list = ranges->buf;                                                        \
    for (const strip_range_t *range = range_list; range < range_list + ranges->shape[0]; range++) {       \
        REQUIRE(is_within(range->unit, 1, unit_count))                                                    \
        REQUIRE(range->start >= 0 && range->start < range->end && range->end <= (length))                 \
    }

static PyObject *bind_gather_ranges(PyObject *module, PyObject *arguments) {
    PyObject *matrix_object, *ranges_object, *output_object;
    int are_columns, factor;
    BEGIN_CALL("OpiOO", &matrix_object, &are_columns, &factor, &ranges_object, &output_object)
    READ(matrix, ANY, ANY, ANY)
    REQUIRE(matrix->ndim == 2 && (matrix->itemsize == 1 || matrix->itemsize == 4))
    READ_RANGES(matrix->shape[are_columns], matrix->shape[!are_columns])
    WRITE(output, 2, ranges->shape[0], matrix->shape[!are_columns])
    tensor_t tensor = {matrix->buf, matrix->shape[0], matrix->shape[1], matrix->itemsize};
    Py_BEGIN_ALLOW_THREADS
    gather_ranges(&tensor, are_columns, factor, range_list, ranges->shape[0], output->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_restore_strips(PyObject *module, PyObject *arguments) {
    PyObject *data_object, *ranges_object, *final_cells_object, *progress_object, *cells_object, *distances_object;
    BEGIN_CALL("OOOOOO", &data_object, &ranges_object, &final_cells_object, &progress_object, &cells_object,
               &distances_object)
    READ(data, 1, ANY, 1) WRITE(cells, 2, ANY, ANY)
    REQUIRE(cells->ndim == 2)
    Py_ssize_t count = cells->shape[0], length = cells->shape[1], size = 0;
    READ_RANGES(INT64_MAX, length)
    READ(final_cells, 2, count, length) READ(progress, 8, count, 1) WRITE(distances, 8, count, 2)
    REQUIRE(ranges->shape[0] == count)
    ALLOCATE_SCRATCH(length * sizeof(int32_t))
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t row = 0; row < count && size >= 0; row++) {
        size_t offset = row * length + range_list[row].start, cell_count = range_list[row].end - range_list[row].start;
        size_t row_size;
        decode_rice_row((const uint8_t *)data->buf + size, data->len - size, call.scratch, cell_count, &row_size);
        if (row_size)
            restore_strip(call.scratch, (const int16_t *)final_cells->buf + offset, cell_count,
                          ((const int64_t *)progress->buf)[row], (int16_t *)cells->buf + offset,
                          (int64_t *)distances->buf + 2 * row);
        size = row_size ? size + (Py_ssize_t)row_size : -1;
    }
    Py_END_ALLOW_THREADS
    return finish_call(&call, PyLong_FromSsize_t(size));
}

static PyObject *bind_reserve_trees(PyObject *module, PyObject *arguments) {
    PyObject *trees_object, *owners_object, *tree_owners_object, *attempts_object;
    BEGIN_CALL("OOOO", &trees_object, &owners_object, &tree_owners_object, &attempts_object)
    READ(trees, 8, ANY, ANY)
    REQUIRE(trees->ndim == 3)
    READ(owners, 8, trees->shape[0], trees->shape[1]) WRITE(tree_owners, 8, ANY, 1) WRITE(attempts, 8, trees->shape[0], 1)
    REQUIRE_INDICES(trees->buf, trees->len / 8, 1, tree_owners->shape[0])
    reserve_trees(trees->buf, owners->buf, trees->shape[0], trees->shape[1], trees->shape[2], tree_owners->buf, attempts->buf);
    return finish_call(&call, Py_NewRef(Py_None));
}

/* Acquire `keys`, and copy them to the scratch memory, before room for `extra_size` bytes for each. */
#define COPY_KEYS(extra_size)                                                                       \
    READ(keys, 8, ANY, 1)                                                                           \
    REQUIRE(is_within(0, level_count, MAX_LEVEL_COUNT))                                             \
    size_t key_count = keys->shape[0];                                                              \
    ALLOCATE_SCRATCH(key_count * (8 + (extra_size)))                                                \
    int64_t node_counts[MAX_LEVEL_COUNT], *key_list = memcpy(call.scratch, keys->buf, keys->len);   \
    count_proof_nodes(key_list, key_count, level_count, node_counts);

enum { MAX_LEVEL_COUNT = 32 };

static PyObject *bind_count_proof_nodes(PyObject *module, PyObject *arguments) {
    PyObject *keys_object, *counts_object;
    BEGIN_CALL("OO", &keys_object, &counts_object)
    WRITE(counts, 8, ANY, 1)
    Py_ssize_t level_count = counts->shape[0];
    COPY_KEYS(0)
    memcpy(counts->buf, node_counts, counts->len);
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_hash_paths(PyObject *module, PyObject *arguments) {
    PyObject *context_object, *keys_object, *nodes_object, *digests_object;
    Py_ssize_t level_count, node_count = 0;
    BEGIN_CALL("OOnOO", &context_object, &keys_object, &level_count, &nodes_object, &digests_object)
    READ_KEY(context) COPY_KEYS(2 * 4 * DIGEST_WORDS)
    for (Py_ssize_t level = 0; level < level_count; level++) node_count += node_counts[level];
    READ(nodes, 4, node_count, DIGEST_WORDS) WRITE(digests, 4, key_count, DIGEST_WORDS)
    memcpy(key_list, keys->buf, keys->len);
    Py_BEGIN_ALLOW_THREADS
    key_count = hash_paths(context->buf, key_list, digests->buf, key_count, level_count, nodes->buf,
                           (uint32_t *)(key_list + key_count));
    Py_END_ALLOW_THREADS
    return finish_call(&call, PyLong_FromSize_t(key_count));
}

PyMethodDef opening_methods[] = {
    METHOD(compute_messages), METHOD(compute_setups), METHOD(open_columns), METHOD(gather_ranges),
    METHOD(restore_strips),   METHOD(reserve_trees),  METHOD(hash_paths),   METHOD(count_proof_nodes),
    METHOD(compute_pads),     {NULL},
};
