/* The module, and the bindings of the commitment, the codes and the masks. */
#include "binding.h"
#include "model/native/arithmetic.h"

int audit_simd_level, audit_aes_level;
static int supported_simd_level;

/* A level below the supported one also excludes VAES, as on most processors of that level. */
static void set_simd_level(int level) {
    audit_simd_level = Py_MAX(SIMD_PORTABLE, Py_MIN(level, supported_simd_level)), audit_aes_level = AES_PORTABLE;
#if defined(__x86_64__)
    if (audit_simd_level >= SIMD_AVX2 && __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul"))
        audit_aes_level = audit_simd_level == supported_simd_level && __builtin_cpu_supports("vaes") ? AES_VAES : AES_NI;
    if (audit_aes_level == AES_VAES && audit_simd_level == SIMD_AVX512 && __builtin_cpu_supports("vpclmulqdq")) audit_aes_level = AES_VAES512;
#endif
}

const vector_kernels_t *get_vector_kernels(void) {
#if defined(__x86_64__)
    if (audit_simd_level == SIMD_AVX512 && __builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512dq"))
        return &avx512_vnni_kernels;
    if (audit_simd_level >= SIMD_AVX2) return &avx2_kernels;
#endif
    return &portable_kernels;
}

static PyObject *bind_hash_rows(PyObject *module, PyObject *arguments) {
    PyObject *key_object, *rows_object, *output_object;
    BEGIN_CALL("OOO", &key_object, &rows_object, &output_object)
    READ_KEY(key) READ(rows, 4, ANY, ANY) WRITE(output, 4, rows->shape[0], ANY)
    REQUIRE(rows->ndim == 2 && output->ndim == 2)
    ALLOCATE_SCRATCH((rows->shape[1] + output->shape[1]) * sizeof(lanes_t))
    Py_BEGIN_ALLOW_THREADS
    hash_rows(key->buf, rows->buf, rows->shape[0], rows->shape[1], output->buf, output->shape[1], call.scratch);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_commit_step(PyObject *module, PyObject *arguments) {
    PyObject *secret_object, *context_object, *jobs_object, *operand_leaves_object, *tensor_tuple, *strip_tuple;
    PyObject *positions_object, *is_leaf_needed_object, *mask_tuple, *leaves_object, *blinding_object;
    unsigned int step, thread_index, thread_count;
    BEGIN_CALL("OOIOOOOO!O!O!OOII", &secret_object, &context_object, &step, &jobs_object, &operand_leaves_object,
               &positions_object, &is_leaf_needed_object, &PyTuple_Type, &tensor_tuple, &PyTuple_Type, &strip_tuple,
               &PyTuple_Type, &mask_tuple, &leaves_object, &blinding_object, &thread_index, &thread_count)
    READ_KEY(secret) READ_KEY(context) READ_TABLE(jobs, commit_job_t) READ(operand_leaves, 4, ANY, 1)
    READ(positions, 4, ANY, 1) READ(is_leaf_needed, 1, positions->shape[0], 1)
    WRITE(leaves, 4, ANY, DIGEST_WORDS) WRITE(blinding, 4, ANY, 1)
    uint32_t last_position = 0;
    for (Py_ssize_t leaf = 0; leaf < positions->shape[0]; leaf++)
        last_position = Py_MAX(last_position, ((const uint32_t *)positions->buf)[leaf]);
    REQUIRE(last_position < leaves->shape[0])
    tensor_t tensors[MAX_BUFFER_COUNT], strips[MAX_BUFFER_COUNT], masks[MAX_BUFFER_COUNT];
    Py_ssize_t tensor_count = acquire_tensors(&call, tensor_tuple, ANY, tensors);
    Py_ssize_t strip_count = acquire_tensors(&call, strip_tuple, 2, strips);
    Py_ssize_t mask_count = acquire_tensors(&call, mask_tuple, 4, masks);
    REQUIRE(tensor_count >= 0 && strip_count >= 0 && thread_index < thread_count)
    REQUIRE(mask_count == tensor_count)

    const commit_job_t *first_job = jobs->buf, *end_job = first_job + jobs->shape[0];
    size_t scratch_count = 0;
    for (const commit_job_t *job = first_job; job < end_job; job++) {
        REQUIRE(is_within(job->tensor_index, 1, tensor_count))
        const tensor_t *tensor = tensors + job->tensor_index;
        REQUIRE(tensor->row_count <= MAX_ROW_COUNT && tensor->width % LANE_COUNT == 0)
        REQUIRE(tensor->item_size == 2 || tensor->item_size == 4)
        REQUIRE(is_within(job->leaf_offset, tensor->width, Py_MIN(positions->shape[0], blinding->shape[0])))
        size_t mask_width = (DIGEST_WORDS + tensor->row_count + BLINDING_ROW_COUNT) * LANE_COUNT;
        REQUIRE(masks[job->tensor_index].width == mask_width)
        scratch_count = Py_MAX(scratch_count, get_commit_scratch_count(&(commit_job_t){.strip_index = -1}));
        if (job->strip_index < 0) continue;
        REQUIRE(job->strip_index < strip_count && job->chunk_word_count > 0)
        REQUIRE(strips[job->strip_index].row_count * PANEL_WIDTH == tensor->width)
        REQUIRE(strips[job->strip_index].width == (size_t)job->strip_word_count * PANEL_WIDTH * 2)
        REQUIRE(is_within(job->mixture_offset, job->operand_width, operand_leaves->shape[0]))
        REQUIRE(job->operand_width % LANE_COUNT == 0 && job->operand_width / 2 <= job->strip_word_count)
        REQUIRE(is_within(job->blinding_index, 1, BLINDING_ROW_COUNT))
        scratch_count = Py_MAX(scratch_count, get_commit_scratch_count(job));
    }
    ALLOCATE_SCRATCH(scratch_count * sizeof(lanes_t))
    commit_state_t state = {secret->buf,         context->buf, step,          operand_leaves->buf, positions->buf,
                            is_leaf_needed->buf, leaves->buf,  blinding->buf, thread_index,        thread_count};
    Py_BEGIN_ALLOW_THREADS
    for (const commit_job_t *job = first_job; job < end_job; job++) {
        const uint32_t *strip_data = job->strip_index < 0 ? NULL : strips[job->strip_index].data;
        commit_tensor(&state, job, tensors + job->tensor_index, masks + job->tensor_index, strip_data, call.scratch);
    }
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_build_tree(PyObject *module, PyObject *arguments) {
    PyObject *context_object, *nodes_object;
    unsigned int leaf_count;
    BEGIN_CALL("OOI", &context_object, &nodes_object, &leaf_count)
    Py_ssize_t node_count = 1;
    for (size_t count = leaf_count; count > 1; count = (count + 1) / 2) node_count += count + count % 2;
    READ_KEY(context) WRITE(nodes, 4, node_count, DIGEST_WORDS)
    Py_BEGIN_ALLOW_THREADS
    build_tree(context->buf, nodes->buf, leaf_count);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_summarize_step(PyObject *module, PyObject *arguments) {
    PyObject *tensor_tuple, *mixture_jobs_object, *coefficients_object, *mixture_object, *product_jobs_object;
    PyObject *products_object;
    unsigned int bias_input;
    BEGIN_CALL("O!OOOOIO", &PyTuple_Type, &tensor_tuple, &mixture_jobs_object, &coefficients_object, &mixture_object,
               &product_jobs_object, &bias_input, &products_object)
    READ_TABLE(mixture_jobs, mixture_job_t) READ(coefficients, 4, MAX_ROW_COUNT, 1) WRITE(mixture, 4, ANY, 1)
    READ_TABLE(product_jobs, product_job_t) WRITE(products, 4, product_jobs->shape[0], 1)
    tensor_t tensors[MAX_BUFFER_COUNT];
    Py_ssize_t tensor_count = acquire_tensors(&call, tensor_tuple, 2, tensors);
    REQUIRE(tensor_count >= 0)

    const mixture_job_t *first_mixture = mixture_jobs->buf, *end_mixture = first_mixture + mixture_jobs->shape[0];
    for (const mixture_job_t *job = first_mixture; job < end_mixture; job++) {
        REQUIRE(is_within(job->tensor_index, 1, tensor_count))
        REQUIRE(is_within(0, job->row_count, Py_MIN(tensors[job->tensor_index].row_count, MAX_ROW_COUNT)))
        REQUIRE(is_within(job->mixture_offset, tensors[job->tensor_index].width, mixture->shape[0]))
    }
    const product_job_t *first_product = product_jobs->buf, *end_product = first_product + product_jobs->shape[0];
    for (const product_job_t *job = first_product; job < end_product; job++) {
        REQUIRE(is_within(job->right_index, 1, tensor_count) && job->left_index < tensor_count)
        REQUIRE(is_within(job->right_unit, 1, tensors[job->right_index].width))
        if (job->left_index < 0) continue;
        REQUIRE(is_within(job->left_unit, 1, tensors[job->left_index].width))
        REQUIRE(tensors[job->left_index].row_count >= tensors[job->right_index].row_count)
    }
    Py_BEGIN_ALLOW_THREADS
    for (const mixture_job_t *job = first_mixture; job < end_mixture; job++)
        mix_rows(tensors + job->tensor_index, job->row_count, coefficients->buf,
                 (uint32_t *)mixture->buf + job->mixture_offset);
    for (const product_job_t *job = first_product; job < end_product; job++)
        ((uint32_t *)products->buf)[job - first_product] = multiply_columns(tensors, job, bias_input);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_copy_items(PyObject *module, PyObject *arguments) {
    PyObject *source_tuple, *jobs_object, *output_object;
    BEGIN_CALL("O!OO", &PyTuple_Type, &source_tuple, &jobs_object, &output_object)
    READ_TABLE(jobs, copy_job_t) WRITE(output, 4, ANY, 1)
    tensor_t sources[MAX_BUFFER_COUNT];
    Py_ssize_t source_count = acquire_tensors(&call, source_tuple, ANY, sources);
    REQUIRE(source_count >= 0)
    const copy_job_t *first_job = jobs->buf, *end_job = first_job + jobs->shape[0];
    for (const copy_job_t *job = first_job; job < end_job; job++) {
        REQUIRE(is_within(job->source_index, 1, source_count) && (job->item_size == 2 || job->item_size == 4))
        REQUIRE(is_within(job->output_offset, job->count, output->shape[0]) && job->count > 0 && job->stride > 0)
        const tensor_t *source = sources + job->source_index;
        int64_t item_count = source->row_count * source->width * source->item_size / job->item_size;
        int64_t span = (int64_t)(job->count - 1) * job->stride + 1;
        REQUIRE(item_count == 0 || is_within(job->source_offset, span, item_count))
    }
    Py_BEGIN_ALLOW_THREADS
    for (const copy_job_t *job = first_job; job < end_job; job++) {
        const tensor_t *source = sources + job->source_index;
        if (source->width * source->item_size >= (size_t)job->item_size) copy_items(source->data, job, output->buf);
    }
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_gather_strips(PyObject *module, PyObject *arguments) {
    PyObject *matrix_object, *units_object, *output_object;
    int are_columns;
    BEGIN_CALL("OpOO", &matrix_object, &are_columns, &units_object, &output_object)
    READ(matrix, 4, ANY, ANY) READ(units, 8, ANY, 1)
    REQUIRE(matrix->ndim == 2)
    WRITE(output, ANY, units->shape[0], matrix->shape[!are_columns])
    REQUIRE(output->itemsize == 2 || output->itemsize == 4)
    const int64_t *unit_list = units->buf;
    for (Py_ssize_t index = 0; index < units->shape[0]; index++) {
        REQUIRE(unit_list[index] >= 0 && unit_list[index] < matrix->shape[are_columns])
    }
    tensor_t tensor = {matrix->buf, matrix->shape[0], matrix->shape[1], 4};
    Py_BEGIN_ALLOW_THREADS
    gather_strips(&tensor, are_columns, unit_list, units->shape[0], output->buf, output->itemsize == 2);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_transpose_bits(PyObject *module, PyObject *arguments) {
    PyObject *cells_object, *planes_object;
    BEGIN_CALL("OO", &cells_object, &planes_object)
    READ(cells, 4, ANY, ANY) WRITE(planes, 8, ANY, ANY)
    REQUIRE(cells->len == planes->len && cells->len % 256 == 0)
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t block = 0; block < cells->len / 256; block++)
        transpose_bits((const uint32_t *)cells->buf + 64 * block, (uint64_t *)planes->buf + 32 * block);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_propagate_wires(PyObject *module, PyObject *arguments) {
    PyObject *gates_object, *output_wires_object, *free_wires_object, *left_object, *right_object, *outputs_object;
    int has_constants, is_evaluating;
    BEGIN_CALL("OOppOOOO", &gates_object, &output_wires_object, &has_constants, &is_evaluating, &free_wires_object,
               &left_object, &right_object, &outputs_object)
    READ_TABLE(gates, gate_t) READ(output_wires, 4, ANY, 1) WRITE(free_wires, 8, ANY, ANY)
    REQUIRE(free_wires->ndim == 2)
    const gate_t *gate_list = gates->buf;
    const int32_t *output_list = output_wires->buf;
    Py_ssize_t gate_count = gates->shape[0], output_count = output_wires->shape[0], and_count = 0;
    for (Py_ssize_t index = 0; index < gate_count; index++) and_count += gate_list[index].is_and != 0;
    Py_ssize_t instance_count = free_wires->shape[0], input_count = free_wires->shape[1] - and_count;
    REQUIRE(input_count >= 0)
    for (Py_ssize_t index = 0; index < gate_count; index++) {
        REQUIRE(is_within(gate_list[index].left, 1, 2 + input_count + index))
        REQUIRE(is_within(gate_list[index].right, 1, 2 + input_count + index))
    }
    for (Py_ssize_t index = 0; index < output_count; index++) {
        REQUIRE(is_within(output_list[index], 1, 2 + input_count + gate_count))
    }
    WRITE(left, 8, instance_count, and_count) WRITE(right, 8, instance_count, and_count)
    WRITE(outputs, 8, instance_count, output_count)
    ALLOCATE_SCRATCH((2 + input_count + gate_count) * sizeof(uint64_t))
    uint64_t *wires = call.scratch, *output = outputs->buf;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t instance = 0; instance < instance_count; instance++) {
        propagate_wires(gate_list, gate_count, input_count, has_constants ? UINT64_MAX : 0, is_evaluating,
                        (uint64_t *)free_wires->buf + instance * free_wires->shape[1],
                        (uint64_t *)left->buf + instance * and_count, (uint64_t *)right->buf + instance * and_count,
                        wires);
        for (Py_ssize_t index = 0; index < output_count; index++) *output++ = wires[output_list[index]];
    }
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_unpack_rows(PyObject *module, PyObject *arguments) {
    PyObject *data_object, *rows_object;
    BEGIN_CALL("OO", &data_object, &rows_object)
    READ(data, 1, ANY, 1) WRITE(rows, 2, ANY, ANY)
    REQUIRE(rows->ndim == 2)
    Py_ssize_t size = 0;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t row = 0; row < rows->shape[0] && size >= 0; row++) {
        size_t row_size = unpack_row((const uint8_t *)data->buf + size, data->len - size,
                                     (int16_t *)rows->buf + row * rows->shape[1], rows->shape[1]);
        size = row_size ? size + (Py_ssize_t)row_size : -1;
    }
    Py_END_ALLOW_THREADS
    return finish_call(&call, PyLong_FromSsize_t(size));
}

static PyObject *bind_multiply_strips(PyObject *module, PyObject *arguments) {
    PyObject *operand_object, *strips_object, *columns_object;
    BEGIN_CALL("OOO", &operand_object, &strips_object, &columns_object)
    READ(operand, 2, ANY, ANY)
    REQUIRE(operand->ndim == 2)
    READ(strips, 2, ANY, operand->shape[1]) WRITE(columns, 4, strips->shape[0], operand->shape[0])
    tensor_t left = {operand->buf, operand->shape[0], operand->shape[1], 2};
    Py_BEGIN_ALLOW_THREADS
    multiply_strips(&left, &(tensor_t){strips->buf, strips->shape[0], left.width, 2}, columns->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_sum_shares(PyObject *module, PyObject *arguments) {
    int version;
    PyObject *context_object, *seeds_object, *labels_object, *sums_object, *weighted_sums_object;
    BEGIN_CALL("(Oi)OOOO", &context_object, &version, &seeds_object, &labels_object, &sums_object, &weighted_sums_object)
    READ_SHARE_KEY() READ(seeds, 4, ANY, SHARE_COUNT * SEED_WORDS) READ(labels, 4, seeds->shape[0], 1)
    WRITE(sums, 4, (seeds->shape[0] + LANE_COUNT - 1) / LANE_COUNT, ANY)
    REQUIRE(sums->ndim == 3 && sums->shape[1] <= MAX_MASK_WORDS && sums->shape[2] == LANE_COUNT)
    WRITE(weighted_sums, 4, sums->shape[0], sums->shape[1] * LANE_COUNT)
    Py_BEGIN_ALLOW_THREADS
    sum_shares(&key, seeds->buf, labels->buf, seeds->shape[0], sums->shape[1], sums->buf, weighted_sums->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_advance_momenta(PyObject *module, PyObject *arguments) {
    PyObject *gradients_object, *momenta_object;
    BEGIN_CALL("OO", &gradients_object, &momenta_object)
    READ(gradients, 4, ANY, ANY)
    REQUIRE(gradients->ndim == 2)
    WRITE(momenta, 4, gradients->shape[0] + 1, gradients->shape[1])
    for (Py_ssize_t step = 0, width = gradients->shape[1]; step < gradients->shape[0]; step++) {
        const int32_t *restrict before = (int32_t *)momenta->buf + step * width;
        int32_t *restrict after = (int32_t *)momenta->buf + (step + 1) * width;
        for (Py_ssize_t cell = 0; cell < width; cell++)
            after[cell] = advance_momentum(before[cell], ((const int32_t *)gradients->buf)[step * width + cell]);
    }
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_advance_weights(PyObject *module, PyObject *arguments) {
    PyObject *momenta_object, *step_sizes_object, *weights_object, *history_object;
    BEGIN_CALL("OOOO", &momenta_object, &step_sizes_object, &weights_object, &history_object)
    WRITE(weights, 4, ANY, 1)
    Py_ssize_t count = weights->shape[0];
    READ(momenta, 4, ANY, count) READ(step_sizes, 4, momenta->shape[0], count) WRITE(history, 2, momenta->shape[0], count)
    for (Py_ssize_t first = 0; first < momenta->shape[0] * count; first += count)
        advance_weights((const int32_t *)momenta->buf + first, (const int32_t *)step_sizes->buf + first, count,
                        weights->buf, (int16_t *)history->buf + first);
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_encode_rice_rows(PyObject *module, PyObject *arguments) {
    PyObject *rows_object;
    BEGIN_CALL("O", &rows_object)
    READ(rows, 4, ANY, ANY)
    REQUIRE(rows->ndim == 2 && rows->shape[1] > 0)
    size_t row_count = rows->shape[0], width = rows->shape[1], size = 0;
    ALLOCATE_SCRATCH(row_count * (5 * width + 9))
    Py_BEGIN_ALLOW_THREADS
    for (size_t row = 0; row < row_count; row++)
        size += encode_rice_row((const int32_t *)rows->buf + row * width, width, (uint8_t *)call.scratch + size);
    Py_END_ALLOW_THREADS
    return finish_call(&call, PyBytes_FromStringAndSize(call.scratch, size));
}

static PyObject *bind_decode_rice_rows(PyObject *module, PyObject *arguments) {
    PyObject *data_object, *rows_object;
    BEGIN_CALL("OO", &data_object, &rows_object)
    READ(data, 1, ANY, 1) WRITE(rows, 4, ANY, ANY)
    REQUIRE(rows->ndim == 2 && rows->shape[1] > 0)
    Py_ssize_t size = 0, width = rows->shape[1];
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t row = 0; row < rows->shape[0] && size >= 0; row++) {
        const uint8_t *input = (const uint8_t *)data->buf + size;
        size_t row_size;
        decode_rice_row(input, data->len - size, (int32_t *)rows->buf + row * width, width, &row_size);
        size = row_size ? size + (Py_ssize_t)row_size : -1;
    }
    Py_END_ALLOW_THREADS
    return finish_call(&call, PyLong_FromSsize_t(size));
}

#define REQUIRE_WHOLE_TILES(cells) \
    REQUIRE(cells->ndim == 2 && cells->shape[0] % TILE_ROW_COUNT == 0 && cells->shape[1] % LANE_COUNT == 0)

static PyObject *bind_pack_tensor(PyObject *module, PyObject *arguments) {
    PyObject *cells_object;
    BEGIN_CALL("O", &cells_object)
    READ(cells, 2, ANY, ANY) REQUIRE_WHOLE_TILES(cells)
    ALLOCATE_SCRATCH(cells->len + cells->len / (2 * TILE_ROW_COUNT * LANE_COUNT) * TILE_HEADER_SIZE)
    size_t size;
    Py_BEGIN_ALLOW_THREADS
    pack_tensor(&(tensor_t){cells->buf, cells->shape[0], cells->shape[1], 2}, call.scratch, &size);
    Py_END_ALLOW_THREADS
    return finish_call(&call, PyBytes_FromStringAndSize(call.scratch, size));
}

static PyObject *bind_unpack_tensor(PyObject *module, PyObject *arguments) {
    PyObject *data_object, *cells_object;
    BEGIN_CALL("OO", &data_object, &cells_object)
    READ(data, 1, ANY, 1) WRITE(cells, 2, ANY, ANY) REQUIRE_WHOLE_TILES(cells)
    size_t size;
    Py_BEGIN_ALLOW_THREADS
    unpack_tensor(data->buf, data->len, &(tensor_t){cells->buf, cells->shape[0], cells->shape[1], 2}, &size);
    Py_END_ALLOW_THREADS
    return finish_call(&call, PyLong_FromSize_t(size));
}

static PyObject *bind_limit_simd_level(PyObject *module, PyObject *arguments) {
    int level;
    if (!PyArg_ParseTuple(arguments, "i", &level)) return NULL;
    set_simd_level(level);
    return PyLong_FromLong(audit_simd_level);
}

static PyMethodDef methods[] = {
    METHOD(hash_rows),      METHOD(commit_step),     METHOD(build_tree),       METHOD(summarize_step),
    METHOD(transpose_bits), METHOD(propagate_wires), METHOD(unpack_rows),      METHOD(limit_simd_level),
    METHOD(gather_strips),  METHOD(copy_items),      METHOD(sum_shares),       METHOD(pack_tensor),
    METHOD(unpack_tensor),  METHOD(advance_momenta), METHOD(encode_rice_rows), METHOD(decode_rice_rows),
    METHOD(multiply_strips), METHOD(advance_weights), {NULL},
};
static PyModuleDef module_definition = {PyModuleDef_HEAD_INIT, "coframe.audit._native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
#if defined(__x86_64__)
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) supported_simd_level = SIMD_AVX2;
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) supported_simd_level = SIMD_AVX512;
#endif
    set_simd_level(supported_simd_level);
    PyObject *module = PyModule_Create(&module_definition);
    if (module && (PyModule_AddFunctions(module, trace_methods) < 0 || PyModule_AddFunctions(module, field_methods) < 0 ||
                   PyModule_AddFunctions(module, opening_methods) < 0 || PyModule_AddFunctions(module, verifier_methods) < 0))
        Py_CLEAR(module);
    return module;
}
