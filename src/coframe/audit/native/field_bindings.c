/* The bindings of field.h and transform.h. */
#include "binding.h"

enum { MAX_FIELD_ROW_LENGTH = 1 << 24, MAX_WEIGHED_ROW_COUNT = 1 << 16 };

static bool is_power_of_two(Py_ssize_t count) { return count > 0 && !(count & (count - 1)); }

static PyObject *bind_evaluate_polynomials(PyObject *module, PyObject *arguments) {
    PyObject *coefficients_object, *roots_object, *values_object;
    BEGIN_CALL("OOO", &coefficients_object, &roots_object, &values_object)
    READ(coefficients, 8, ANY, ANY) READ(roots, 8, ANY, 1)
    REQUIRE(coefficients->ndim == 2 && coefficients->shape[1] % FIELD_BATCH_SIZE == 0)
    Py_ssize_t length = coefficients->shape[0], count = coefficients->shape[1], point_count = roots->shape[0];
    REQUIRE(length <= MAX_COEFFICIENT_COUNT && is_power_of_two(point_count) && point_count >= TRANSFORM_SIZE)
    WRITE(values, 8, point_count, count)
    Py_ssize_t generator_index = 0;
    while (generator_index < point_count && ((const uint64_t *)roots->buf)[generator_index] != 8) generator_index++;
    REQUIRE(generator_index < point_count)
    Py_BEGIN_ALLOW_THREADS
    get_vector_kernels()->evaluate_polynomials(coefficients->buf, length, count, roots->buf, point_count, generator_index,
                                               values->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_multiply_field_rows(PyObject *module, PyObject *arguments) {
    PyObject *left_object, *right_object, *products_object;
    BEGIN_CALL("OOO", &left_object, &right_object, &products_object)
    READ(left, 8, ANY, ANY)
    REQUIRE(left->ndim == 2 && left->shape[1] % FIELD_BATCH_SIZE == 0 && left->shape[1] <= MAX_FIELD_ROW_LENGTH)
    READ(right, 8, ANY, left->shape[1]) WRITE(products, 8, left->shape[0], 1)
    REQUIRE(right->shape[0] == 1 || right->shape[0] == left->shape[0])
    Py_BEGIN_ALLOW_THREADS
    get_vector_kernels()->multiply_field_rows(left->buf, right->buf, right->shape[0] == 1 ? 0 : left->shape[1],
                                              left->shape[0], left->shape[1], products->buf);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_correlate_cells(PyObject *module, PyObject *arguments) {
    PyObject *cells_object, *values_object, *bounds_object, *sums_object;
    BEGIN_CALL("OOOO", &cells_object, &values_object, &bounds_object, &sums_object)
    READ(cells, 2, ANY, 1) READ(values, 8, cells->shape[0], 1) WRITE(sums, 8, ANY, ANY) READ(bounds, 8, sums->shape[0] + 1, 1)
    REQUIRE(sums->ndim == 2 && is_power_of_two(sums->shape[1]) && sums->shape[1] >= 2 * FIELD_BATCH_SIZE)
    Py_ssize_t width = sums->shape[1] / 2;
    REQUIRE(cells->shape[0] % width == 0)
    const int64_t *bound_list = bounds->buf;
    for (Py_ssize_t index = 0; index < bounds->shape[0]; index++) {
        REQUIRE(is_within(0, bound_list[index], cells->shape[0]) && bound_list[index] % FIELD_BATCH_SIZE == 0)
    }
    ALLOCATE_SCRATCH(2 * (width + FIELD_BATCH_SIZE) * sizeof(lanes_t))
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t index = 0; index < sums->shape[0]; index++)
        get_vector_kernels()->correlate_cells(cells->buf, values->buf, width, bound_list[index], bound_list[index + 1],
                                              (int64_t *)sums->buf + 2 * index * width, call.scratch);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_multiply_field_elements(PyObject *module, PyObject *arguments) {
    PyObject *left_object, *right_object, *products_object;
    BEGIN_CALL("OOO", &left_object, &right_object, &products_object)
    READ(left, 8, ANY, 1) READ(right, 8, left->shape[0], 1) WRITE(products, 8, left->shape[0], 1)
    REQUIRE(left->shape[0] % FIELD_BATCH_SIZE == 0)
    get_vector_kernels()->multiply_field_elements(left->buf, right->buf, left->shape[0], products->buf);
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_combine_rows(PyObject *module, PyObject *arguments) {
    PyObject *rows_object, *factors_object, *sums_object;
    BEGIN_CALL("OOO", &rows_object, &factors_object, &sums_object)
    READ(factors, 8, ANY, 1) WRITE(sums, 8, ANY, 1) READ(rows, 8, factors->shape[0], sums->shape[0])
    REQUIRE(sums->shape[0] % FIELD_BATCH_SIZE == 0)
    get_vector_kernels()->combine_rows(rows->buf, factors->buf, factors->shape[0], sums->shape[0], sums->buf);
    return finish_call(&call, Py_NewRef(Py_None));
}

static PyObject *bind_weigh_cells(PyObject *module, PyObject *arguments) {
    PyObject *cells_object, *bounds_object, *weights_object, *sums_object;
    BEGIN_CALL("OOOO", &cells_object, &bounds_object, &weights_object, &sums_object)
    READ(cells, 2, ANY, ANY) READ(bounds, 8, ANY, 1) READ(weights, 8, cells->shape[0], ANY) WRITE(sums, 8, cells->shape[0], ANY)
    REQUIRE(cells->ndim == 2 && weights->ndim == 3 && sums->ndim == 4 && weights->shape[2] == bounds->shape[0] - 1)
    Py_ssize_t point_count = weights->shape[1], segment_count = weights->shape[2], width = sums->shape[3];
    REQUIRE(sums->shape[1] == point_count && sums->shape[2] == 2 && is_power_of_two(width) && width >= FIELD_BATCH_SIZE)
    REQUIRE(cells->shape[1] / width < MAX_WEIGHED_ROW_COUNT)
    const int64_t *bound_list = bounds->buf;
    for (Py_ssize_t index = 0; index <= segment_count; index++) {
        REQUIRE(is_within(0, bound_list[index], cells->shape[1]) && bound_list[index] % FIELD_BATCH_SIZE == 0)
    }
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t index = 0; index < cells->shape[0] * point_count; index++)
        get_vector_kernels()->weigh_cells((const int16_t *)cells->buf + index / point_count * cells->shape[1], width,
                                          bound_list, segment_count, (const uint64_t *)weights->buf + index * segment_count,
                                          (int64_t *)sums->buf + 2 * index * width);
    Py_END_ALLOW_THREADS
    return finish_call(&call, Py_NewRef(Py_None));
}

PyMethodDef field_methods[] = {
    METHOD(evaluate_polynomials), METHOD(multiply_field_rows), METHOD(correlate_cells), METHOD(multiply_field_elements),
    METHOD(weigh_cells),          METHOD(combine_rows),        {NULL},
};
