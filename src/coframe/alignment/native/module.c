/* Exact products with matrices of a latent's width, and the Newton-Schulz polar iteration. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "batch.h"

/* A width is a multiple of BLOCK_WIDTH. */
enum { BLOCK_WIDTH = 64, MAX_WIDTH = 256, ROTATION_BITS = 24, SHORT_PRODUCT_COUNT = 1 << 19 };

typedef void RowProduct(const int32_t *left, const int32_t *right, int64_t *product, size_t row_count, size_t inner_count, size_t width);

static void multiply_rows_portable(const int32_t *restrict left, const int32_t *restrict right, int64_t *restrict product,
                                   size_t row_count, size_t inner_count, size_t width) {
    for (size_t row = 0; row < row_count; row++) {
        int64_t sums[MAX_WIDTH] = {0};
        for (size_t inner = 0; inner < inner_count; inner++) {
            int32_t factor = left[row * inner_count + inner];
            for (size_t column = 0; column < width; column++) sums[column] += (int64_t)factor * right[inner * width + column];
        }
        memcpy(product + row * width, sums, width * sizeof *sums);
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

/* An operand and a product, each of width * width cells. They are too large for a thread's stack. */
typedef struct {
    size_t width;
    int64_t *product;
    int32_t *operand;
} Workspace;

/* Rotate vectors of width values, rounding half up and clamping to limit. Value k of vector i is at i * width + k, or
 * if is_transposed at k * count + i. */
CPU_CLONES static void rotate_values(const int32_t *restrict values, const int32_t *restrict rotation, int32_t *restrict rotated,
                                     size_t count, int is_transposed, int32_t limit, Workspace space) {
    size_t width = space.width;
    int32_t *tile = space.operand;
    for (size_t start = 0; start < count; start += BLOCK_WIDTH) {
        size_t length = count - start < BLOCK_WIDTH ? count - start : BLOCK_WIDTH;
        for (size_t index = 0; is_transposed && index < width; index++)
            for (size_t vector = 0; vector < length; vector++) tile[vector * width + index] = values[index * count + start + vector];
        multiply_rows(is_transposed ? tile : values + start * width, rotation, space.product, length, width, width);
        int32_t *target = is_transposed ? tile : rotated + start * width;
        for (size_t index = 0; index < length * width; index++) target[index] = clamp_magnitude(shift_right(space.product[index], ROTATION_BITS), limit);
        for (size_t index = 0; is_transposed && index < width; index++)
            for (size_t vector = 0; vector < length; vector++) rotated[index * count + start + vector] = tile[vector * width + index];
    }
}

/* Set the product to M^T M - I in Q48. */
static inline __attribute__((always_inline)) void subtract_identity_from_gram(const int32_t *matrix, Workspace space) {
    size_t width = space.width;
    for (size_t row = 0; row < width; row++)
        for (size_t column = 0; column < width; column++) space.operand[row * width + column] = matrix[column * width + row];
    multiply_rows(space.operand, matrix, space.product, width, width, width);
    for (size_t index = 0; index < width; index++) space.product[index * (width + 1)] -= (int64_t)1 << 2 * ROTATION_BITS;
}

/* X += X (I - X^T X) / 2**damping_shift. With a spectral norm below 2, every sum is below 2**52. */
CPU_CLONES static void apply_newton_schulz_step(int32_t *estimate, int damping_shift, Workspace space) {
    size_t width = space.width;
    subtract_identity_from_gram(estimate, space);
    for (size_t index = 0; index < width * width; index++) space.operand[index] = shift_right(-space.product[index], ROTATION_BITS + damping_shift);
    multiply_rows(estimate, space.operand, space.product, width, width, width);
    for (size_t index = 0; index < width * width; index++) estimate[index] += shift_right(space.product[index], ROTATION_BITS);
}

static int check_width(Py_ssize_t width) {
    if (width > 0 && width <= MAX_WIDTH && width % BLOCK_WIDTH == 0) return 1;
    PyErr_Format(PyExc_ValueError, "width is %zd, expected a multiple of %d up to %d", width, BLOCK_WIDTH, MAX_WIDTH);
    return 0;
}

/* Needs no GIL. The product is NULL if there is no memory. */
static Workspace create_workspace(size_t width) {
    int64_t *product = malloc(12 * width * width);
    return (Workspace){width, product, product ? (int32_t *)(product + width * width) : NULL};
}

/* The product is NULL, with an exception, unless matrix is square. The caller frees the product, which frees both. */
static Workspace allocate_workspace(const Py_buffer *matrix, Py_ssize_t width) {
    Workspace space = {width, NULL, NULL};
    if (!check_width(width)) return space;
    if (matrix->len != 4 * width * width)
        PyErr_Format(PyExc_ValueError, "matrix has %zd bytes, expected %zd", matrix->len, 4 * width * width);
    else if (!(space = create_workspace(width)).product) PyErr_NoMemory();
    return space;
}

static PyObject *multiply_matrices(PyObject *module, PyObject *arguments) {
    Py_buffer left, right, product;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(arguments, "y*y*w*n", &left, &right, &product, &width)) return NULL;
    if (check_width(width)) {
        size_t inner_count = right.len / (4 * width), row_count = product.len / (8 * width);
        if (right.len % (4 * width) || product.len % (8 * width) || (size_t)left.len != 4 * row_count * inner_count)
            PyErr_Format(PyExc_ValueError, "buffers of %zd, %zd and %zd bytes do not form a %zd-column product", left.len, right.len, product.len, width);
        else
            WITHOUT_GIL_IF(row_count * inner_count * width > SHORT_PRODUCT_COUNT, multiply_rows(left.buf, right.buf, product.buf, row_count, inner_count, width));
    }
    PyBuffer_Release(&left);
    PyBuffer_Release(&right);
    PyBuffer_Release(&product);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *measure_orthogonality_error(PyObject *module, PyObject *arguments) {
    Py_buffer matrix;
    Py_ssize_t width;
    int64_t maximum = 0;
    if (!PyArg_ParseTuple(arguments, "y*n", &matrix, &width)) return NULL;
    Workspace space = allocate_workspace(&matrix, width);
    if (space.product) {
        WITHOUT_GIL_IF(width * width * width > SHORT_PRODUCT_COUNT, subtract_identity_from_gram(matrix.buf, space));
        for (Py_ssize_t index = 0; index < width * width; index++) {
            int64_t error = llabs(shift_right(space.product[index], ROTATION_BITS));
            maximum = error > maximum ? error : maximum;
        }
    }
    free(space.product);
    PyBuffer_Release(&matrix);
    return PyErr_Occurred() ? NULL : PyLong_FromLongLong(maximum);
}

typedef struct {
    Py_buffer values, rotation, rotated;
    Py_ssize_t width;
    int is_transposed, limit, has_run;
} RotationCall;

static Py_ssize_t parse_rotation(void *state, PyObject *arguments) {
    RotationCall *call = state;
    if (!PyArg_ParseTuple(arguments, "y*y*npiw*", &call->values, &call->rotation, &call->width, &call->is_transposed, &call->limit,
                          &call->rotated) || !check_width(call->width))
        return -1;
    REQUIRE_ARGUMENTS(call->rotation.len == 4 * call->width * call->width);
    REQUIRE_ARGUMENTS(call->values.len % (4 * call->width) == 0 && call->rotated.len == call->values.len);
    return call->values.len / 4 * call->width;
}

static void run_rotation(void *state) {
    RotationCall *call = state;
    Workspace space = create_workspace(call->width);
    if ((call->has_run = space.product != NULL))
        rotate_values(call->values.buf, call->rotation.buf, call->rotated.buf, call->values.len / (4 * call->width), call->is_transposed, call->limit, space);
    free(space.product);
}

static PyObject *check_rotation(const void *state) { return ((const RotationCall *)state)->has_run ? Py_NewRef(Py_None) : PyErr_NoMemory(); }

static PyObject *rotate_vectors(PyObject *module, PyObject *calls) {
    return run_batch(&(CallType){sizeof(RotationCall), SHORT_PRODUCT_COUNT, parse_rotation, run_rotation, check_rotation}, calls);
}

static PyObject *iterate_newton_schulz(PyObject *module, PyObject *arguments) {
    Py_buffer estimate;
    Py_ssize_t width;
    int doubling_count, refinement_count;
    if (!PyArg_ParseTuple(arguments, "w*nii", &estimate, &width, &doubling_count, &refinement_count)) return NULL;
    Workspace space = allocate_workspace(&estimate, width);
    if (space.product) {
        Py_BEGIN_ALLOW_THREADS
        for (int step = 0; step < doubling_count + refinement_count; step++) apply_newton_schulz_step(estimate.buf, step >= doubling_count, space);
        Py_END_ALLOW_THREADS
    }
    free(space.product);
    PyBuffer_Release(&estimate);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {
    {"multiply_matrices", multiply_matrices, METH_VARARGS, NULL},
    {"measure_orthogonality_error", measure_orthogonality_error, METH_VARARGS, NULL},
    {"rotate_vectors", rotate_vectors, METH_O, NULL},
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
