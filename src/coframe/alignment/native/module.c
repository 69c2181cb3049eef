/* Exact products with 64-column matrices, and the Newton-Schulz polar iteration. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "dispatch.h"

enum { WIDTH = 64, CELL_COUNT = WIDTH * WIDTH, ROTATION_BITS = 24 };

typedef void RowProduct(const int32_t *left, const int32_t *right, int64_t *product, size_t row_count, size_t inner_count);

static void multiply_rows_portable(const int32_t *restrict left, const int32_t *restrict right, int64_t *restrict product,
                                   size_t row_count, size_t inner_count) {
    for (size_t row = 0; row < row_count; row++) {
        int64_t sums[WIDTH] = {0};
        for (size_t inner = 0; inner < inner_count; inner++) {
            int32_t factor = left[row * inner_count + inner];
            for (int column = 0; column < WIDTH; column++) sums[column] += (int64_t)factor * right[inner * WIDTH + column];
        }
        memcpy(product + row * WIDTH, sums, sizeof sums);
    }
}

static RowProduct *multiply_rows = multiply_rows_portable;

#ifdef __x86_64__
#include <immintrin.h>

#define MULTIPLY_TILES multiply_tiles_avx2
#define TARGET "avx2"
#define VECTOR __m256i
#define INTRINSIC(name) _mm256_##name
#define WIDEN(values) _mm256_cvtepi32_epi64(_mm_loadu_si128((const __m128i *)(values)))
#include "product_tiles.h"

#define MULTIPLY_TILES multiply_tiles_avx512
#define TARGET "avx512f"
#define VECTOR __m512i
#define INTRINSIC(name) _mm512_##name
#define WIDEN(values) _mm512_cvtepi32_epi64(_mm256_loadu_si256((const __m256i *)(values)))
#include "product_tiles.h"
#endif

/* Rotate vectors of WIDTH values, rounding half up and clamping to limit. Value k of vector i is at i * WIDTH + k, or
 * if is_transposed at k * count + i. */
CPU_CLONES static void rotate_values(const int32_t *restrict values, const int32_t *restrict rotation, int32_t *restrict rotated,
                                     size_t count, int is_transposed, int32_t limit) {
    for (size_t start = 0; start < count; start += WIDTH) {
        size_t length = count - start < WIDTH ? count - start : WIDTH;
        int32_t tile[CELL_COUNT];
        int64_t product[CELL_COUNT];
        for (size_t index = 0; is_transposed && index < WIDTH; index++)
            for (size_t vector = 0; vector < length; vector++) tile[vector * WIDTH + index] = values[index * count + start + vector];
        multiply_rows(is_transposed ? tile : values + start * WIDTH, rotation, product, length, WIDTH);
        int32_t *target = is_transposed ? tile : rotated + start * WIDTH;
        for (size_t index = 0; index < length * WIDTH; index++) target[index] = clamp_magnitude(shift_right(product[index], ROTATION_BITS), limit);
        for (size_t index = 0; is_transposed && index < WIDTH; index++)
            for (size_t vector = 0; vector < length; vector++) rotated[index * count + start + vector] = tile[vector * WIDTH + index];
    }
}

/* X += X (I - X^T X) / 2**damping_shift. With a spectral norm below 2, every sum is below 2**52. */
CPU_CLONES static void apply_newton_schulz_step(int32_t *estimate, int damping_shift) {
    int32_t operand[CELL_COUNT];
    int64_t product[CELL_COUNT];
    for (int row = 0; row < WIDTH; row++)
        for (int column = 0; column < WIDTH; column++) operand[row * WIDTH + column] = estimate[column * WIDTH + row];
    multiply_rows(operand, estimate, product, WIDTH, WIDTH);
    for (int index = 0; index < WIDTH; index++) product[index * (WIDTH + 1)] -= (int64_t)1 << 2 * ROTATION_BITS;
    for (int index = 0; index < CELL_COUNT; index++) operand[index] = shift_right(-product[index], ROTATION_BITS + damping_shift);
    multiply_rows(estimate, operand, product, WIDTH, WIDTH);
    for (int index = 0; index < CELL_COUNT; index++) estimate[index] += shift_right(product[index], ROTATION_BITS);
}

static PyObject *multiply_matrices(PyObject *module, PyObject *arguments) {
    Py_buffer left, right, product;
    if (!PyArg_ParseTuple(arguments, "y*y*w*", &left, &right, &product)) return NULL;
    size_t inner_count = right.len / (4 * WIDTH), row_count = product.len / (8 * WIDTH);
    int is_valid = right.len % (4 * WIDTH) == 0 && product.len % (8 * WIDTH) == 0 && (size_t)left.len == 4 * row_count * inner_count;
    if (is_valid) {
        WITHOUT_GIL_IF(row_count * inner_count > 2 * CELL_COUNT, multiply_rows(left.buf, right.buf, product.buf, row_count, inner_count));
    } else {
        PyErr_Format(PyExc_ValueError, "buffers of %zd, %zd and %zd bytes do not form a 64-column product", left.len, right.len, product.len);
    }
    PyBuffer_Release(&left);
    PyBuffer_Release(&right);
    PyBuffer_Release(&product);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *measure_orthogonality_error(PyObject *module, PyObject *arguments) {
    Py_buffer buffer;
    if (!PyArg_ParseTuple(arguments, "y*", &buffer)) return NULL;
    int32_t matrix[CELL_COUNT], transposed[CELL_COUNT];
    int64_t product[CELL_COUNT], maximum = 0;
    Py_ssize_t size = buffer.len;
    if (size == sizeof matrix) memcpy(matrix, buffer.buf, size);
    PyBuffer_Release(&buffer);
    if (size != sizeof matrix) return PyErr_Format(PyExc_ValueError, "matrix has %zd bytes, expected %zu", size, sizeof matrix);
    for (int index = 0; index < CELL_COUNT; index++) transposed[index] = matrix[index % WIDTH * WIDTH + index / WIDTH];
    multiply_rows(transposed, matrix, product, WIDTH, WIDTH);
    for (int index = 0; index < CELL_COUNT; index++) {
        int64_t error = llabs(shift_right(product[index], ROTATION_BITS) - (index % (WIDTH + 1) ? 0 : 1 << ROTATION_BITS));
        maximum = error > maximum ? error : maximum;
    }
    return PyLong_FromLongLong(maximum);
}

static PyObject *rotate_vectors(PyObject *module, PyObject *arguments) {
    Py_buffer values, rotation, rotated;
    int is_transposed, limit;
    if (!PyArg_ParseTuple(arguments, "y*y*piw*", &values, &rotation, &is_transposed, &limit, &rotated)) return NULL;
    int is_valid = values.len % (4 * WIDTH) == 0 && rotation.len == 4 * CELL_COUNT && rotated.len == values.len;
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        rotate_values(values.buf, rotation.buf, rotated.buf, values.len / (4 * WIDTH), is_transposed, limit);
        Py_END_ALLOW_THREADS
    } else {
        PyErr_Format(PyExc_ValueError, "buffers of %zd, %zd and %zd bytes do not form a rotation of 64-vectors", values.len, rotation.len, rotated.len);
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&rotation);
    PyBuffer_Release(&rotated);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *iterate_newton_schulz(PyObject *module, PyObject *arguments) {
    Py_buffer estimate;
    int doubling_count, refinement_count;
    if (!PyArg_ParseTuple(arguments, "w*ii", &estimate, &doubling_count, &refinement_count)) return NULL;
    int is_valid = estimate.len == 4 * CELL_COUNT;
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        for (int step = 0; step < doubling_count + refinement_count; step++) apply_newton_schulz_step(estimate.buf, step >= doubling_count);
        Py_END_ALLOW_THREADS
    } else {
        PyErr_Format(PyExc_ValueError, "estimate has %zd bytes, expected %d", estimate.len, 4 * CELL_COUNT);
    }
    PyBuffer_Release(&estimate);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef methods[] = {
    {"multiply_matrices", multiply_matrices, METH_VARARGS, NULL},
    {"measure_orthogonality_error", measure_orthogonality_error, METH_VARARGS, NULL},
    {"rotate_vectors", rotate_vectors, METH_VARARGS, NULL},
    {"iterate_newton_schulz", iterate_newton_schulz, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "coframe.alignment._native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2")) multiply_rows = multiply_tiles_avx2;
    if (__builtin_cpu_supports("avx512f")) multiply_rows = multiply_tiles_avx512;
#endif
    return PyModule_Create(&definition);
}
