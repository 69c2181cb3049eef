/* The bindings of packed_trace.h. */
#include "binding.h"

/* Acquire `lines` and `groups` as `trace`, and require that each group with MAX_ROW_COUNT rows lies within `lines`. */
#define READ_TRACE()                                                                                     \
    READ(lines, 4, ANY, LANE_COUNT) READ(groups, sizeof(group_t), ANY, ANY)                              \
    REQUIRE(groups->ndim == 2)                                                                           \
    packed_trace_t trace = {lines->buf, groups->buf, groups->shape[0], groups->shape[1]};                \
    REQUIRE(are_groups_within(&trace, lines->shape[0]))
#define IS_ROW_COUNT(count) ((count) > 0 && (count) <= MAX_ROW_COUNT && (count) % BLOCK_ROW_COUNT == 0)

ALWAYS_INLINE void find_extent_body(const uint64_t *groups, size_t count, uint32_t *last_line, uint32_t *bit_count) {
    uint32_t line = 0, bits = 0, shift = 0;
    for (size_t index = 0; index < count; index++) {
        line = Py_MAX(line, (uint32_t)groups[index]), shift |= groups[index] >> 57;
        bits = Py_MAX(bits, (uint32_t)(groups[index] >> 48) & 0xFF);
    }
    *last_line = line, *bit_count = shift ? UINT32_MAX : bits;
}

__attribute__((visibility("hidden"))) void find_extent(const uint64_t *, size_t, uint32_t *, uint32_t *);
DEFINE_KERNEL(find_extent, (const uint64_t *groups, size_t count, uint32_t *last_line, uint32_t *bit_count),
              (groups, count, last_line, bit_count))

enum { MAX_GROUP_LINE_COUNT = MAX_ROW_COUNT / BLOCK_ROW_COUNT * MAX_CODE_BITS };

static bool are_groups_within(const packed_trace_t *trace, size_t line_count) {
    uint32_t last_line, bit_count;
    find_extent((const uint64_t *)trace->groups, trace->step_count * trace->group_count, &last_line, &bit_count);
    return bit_count <= MAX_CODE_BITS && is_within(last_line, MAX_GROUP_LINE_COUNT, line_count);
}

static PyObject *bind_pack_groups(PyObject *module, PyObject *arguments) {
    PyObject *tensor_tuple, *lines_object, *groups_object;
    Py_ssize_t first_line;
    BEGIN_CALL("O!OnO", &PyTuple_Type, &tensor_tuple, &lines_object, &first_line, &groups_object)
    tensor_t tensors[MAX_BUFFER_COUNT];
    Py_ssize_t tensor_count = acquire_tensors(&call, tensor_tuple, 2, tensors), group_count = 0, line_count = 0;
    REQUIRE(tensor_count >= 0)
    for (const tensor_t *tensor = tensors; tensor < tensors + tensor_count; tensor++) {
        REQUIRE(IS_ROW_COUNT(tensor->row_count) && tensor->width % LANE_COUNT == 0)
        group_count += tensor->width / LANE_COUNT, line_count += 2 * tensor->row_count * tensor->width / sizeof(lanes_t);
    }
    WRITE(lines, 4, ANY, LANE_COUNT) WRITE(groups, sizeof(group_t), group_count, 1)
    REQUIRE(is_within(first_line, line_count, Py_MIN(lines->shape[0], (Py_ssize_t)UINT32_MAX)))
    group_t *group = groups->buf;
    Py_BEGIN_ALLOW_THREADS
    for (const tensor_t *tensor = tensors; tensor < tensors + tensor_count; group += tensor++->width / LANE_COUNT)
        first_line = get_vector_kernels()->pack_groups(tensor, lines->buf, first_line, group);
    Py_END_ALLOW_THREADS
    return finish_call(&call, PyLong_FromSsize_t(first_line));
}

static PyObject *bind_gather_columns(PyObject *module, PyObject *arguments) {
    PyObject *lines_object, *groups_object, *steps_object, *columns_object, *cells_object;
    BEGIN_CALL("OOOOO", &lines_object, &groups_object, &steps_object, &columns_object, &cells_object)
    READ_TRACE() READ(steps, 8, ANY, 1) READ(columns, 8, steps->shape[0], 1) WRITE(cells, 2, steps->shape[0], ANY)
    REQUIRE(cells->ndim == 2 && IS_ROW_COUNT(cells->shape[1]))
    REQUIRE_INDICES(steps->buf, steps->shape[0], 1, trace.step_count)
    REQUIRE_INDICES(columns->buf, steps->shape[0], 1, trace.group_count * LANE_COUNT)
    Py_BEGIN_ALLOW_THREADS
    get_vector_kernels()->gather_columns(&trace, steps->buf, columns->buf, steps->shape[0], cells->shape[1], cells->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_multiply_packed_columns(PyObject *module, PyObject *arguments) {
    PyObject *lines_object, *groups_object, *jobs_object, *products_object;
    BEGIN_CALL("OOOO", &lines_object, &groups_object, &jobs_object, &products_object)
    READ_TRACE() READ(jobs, 8, ANY, 3) WRITE(products, 4, trace.step_count, jobs->shape[0])
    for (const int64_t *job = jobs->buf; job < (const int64_t *)jobs->buf + 3 * jobs->shape[0]; job += 3) {
        REQUIRE_INDICES(job, 2, 1, trace.group_count * LANE_COUNT)
        REQUIRE(IS_ROW_COUNT(job[2]))
    }
    Py_BEGIN_ALLOW_THREADS
    get_vector_kernels()->multiply_packed_columns(&trace, jobs->buf, jobs->shape[0], products->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_mix_groups(PyObject *module, PyObject *arguments) {
    PyObject *lines_object, *groups_object, *jobs_object, *coefficients_object, *mixture_object;
    BEGIN_CALL("OOOOO", &lines_object, &groups_object, &jobs_object, &coefficients_object, &mixture_object)
    READ_TRACE() READ(jobs, 8, ANY, 2) READ(coefficients, 4, MAX_ROW_COUNT, 1)
    WRITE(mixture, 4, jobs->shape[0] * LANE_COUNT, 1)
    REQUIRE(trace.step_count == 1)
    for (const int64_t *job = jobs->buf; job < (const int64_t *)jobs->buf + 2 * jobs->shape[0]; job += 2) {
        REQUIRE(is_within(job[0], 1, trace.group_count) && IS_ROW_COUNT(job[1]))
    }
    Py_BEGIN_ALLOW_THREADS
    get_vector_kernels()->mix_groups(&trace, jobs->buf, jobs->shape[0], coefficients->buf, mixture->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_replay_strips(PyObject *module, PyObject *arguments) {
    PyObject *lines_object, *groups_object, *step_sizes_object, *operand_groups_object, *steps_object;
    PyObject *factor_columns_object, *weights_object, *momenta_object, *strips_object, *products_object;
    BEGIN_CALL("OOOOOOOOOO", &lines_object, &groups_object, &step_sizes_object, &operand_groups_object, &steps_object,
               &factor_columns_object, &weights_object, &momenta_object, &strips_object, &products_object)
    READ_TRACE() READ(step_sizes, 4, trace.step_count, 1) READ(steps, 8, ANY, 1)
    Py_ssize_t count = steps->shape[0];
    READ(factor_columns, 8, count, 1) READ(weights, 4, count, ANY) WRITE(products, 4, count, ANY)
    REQUIRE(weights->ndim == 2 && products->ndim == 2 && IS_ROW_COUNT(products->shape[1]))
    Py_ssize_t length = weights->shape[1];
    READ(momenta, 4, count, length) WRITE(strips, 2, count, length) READ(operand_groups, 8, count_strip_groups(length), 1)
    REQUIRE_INDICES(operand_groups->buf, operand_groups->shape[0], 1, trace.group_count)
    REQUIRE_INDICES(factor_columns->buf, count, 1, trace.group_count * LANE_COUNT)
    const int64_t *step_list = steps->buf;
    for (Py_ssize_t index = 0; index < count; index++) {
        REQUIRE(is_within(step_list[index], 1, index ? step_list[index - 1] + 1 : (int64_t)trace.step_count))
    }
    replay_job_t job = {count, length, products->shape[1], operand_groups->buf, step_list, factor_columns->buf,
                        step_sizes->buf, weights->buf, momenta->buf, strips->buf, products->buf};
    ALLOCATE_SCRATCH(get_replay_scratch_count(&job) * sizeof(lanes_t))
    Py_BEGIN_ALLOW_THREADS
    get_vector_kernels()->replay_strips(&trace, &job, call.scratch);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

PyMethodDef trace_methods[] = {
    METHOD(pack_groups), METHOD(gather_columns), METHOD(multiply_packed_columns), METHOD(mix_groups), METHOD(replay_strips),
    {NULL},
};
