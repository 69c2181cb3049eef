/* Argument validation for the Python bindings; _native.pyi documents them. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "vector_kernels.h"

enum { MAX_BUFFER_COUNT = 320, ANY = -1 };

/* The buffers and the scratch memory of one call. */
typedef struct {
    Py_buffer views[MAX_BUFFER_COUNT];
    int view_count;
    void *scratch;
} call_t;

static inline PyObject *finish_call(call_t *call, PyObject *result) {
    while (call->view_count > 0) PyBuffer_Release(&call->views[--call->view_count]);
    free(call->scratch);
    return result;
}

#define BEGIN_CALL(format, ...)                                         \
    if (!PyArg_ParseTuple(arguments, format, __VA_ARGS__)) return NULL; \
    call_t call;                                                        \
    call.view_count = 0, call.scratch = NULL;
#define REQUIRE(condition)                                                                             \
    if (!(condition)) {                                                                                \
        if (!PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, "invalid argument, expected " #condition); \
        return finish_call(&call, NULL);                                                               \
    }
#define ALLOCATE_SCRATCH(size)                                       \
    if (!(call.scratch = aligned_alloc(64, ((size) / 64 + 1) * 64))) \
        return finish_call(&call, PyErr_NoMemory());

/* Return the C-contiguous buffer of `object`, or NULL with an exception set. Does nothing after an earlier error. */
static inline Py_buffer *acquire_buffer(call_t *call, PyObject *object, const char *name, int flags, Py_ssize_t item_size,
                                 Py_ssize_t row_count, Py_ssize_t width) {
    if (PyErr_Occurred()) return NULL;
    if (call->view_count == MAX_BUFFER_COUNT) {
        PyErr_Format(PyExc_ValueError, "%s exceeds the limit of %d buffers", name, MAX_BUFFER_COUNT);
        return NULL;
    }
    Py_buffer *view = &call->views[call->view_count];
    if (PyObject_GetBuffer(object, view, PyBUF_C_CONTIGUOUS | flags) < 0) return NULL;
    call->view_count++;
    Py_ssize_t actual_row_count = view->ndim ? view->shape[0] : 1, actual_width = 1;
    for (int axis = 1; axis < view->ndim; axis++) actual_width *= view->shape[axis];
    if (view->ndim == 0 || (item_size != ANY && view->itemsize != item_size) ||
        (row_count != ANY && actual_row_count != row_count) || (width != ANY && actual_width != width)) {
        PyErr_Format(PyExc_ValueError, "%s has %zd x %zd items of %zd bytes, expected %zd x %zd of %zd (-1 is any)",
                     name, actual_row_count, actual_width, view->itemsize, row_count, width, item_size);
        return NULL;
    }
    return view;
}

#define READ(name, ...) Py_buffer *name = acquire_buffer(&call, name##_object, #name, 0, __VA_ARGS__); REQUIRE(name)
#define WRITE(name, ...) \
    Py_buffer *name = acquire_buffer(&call, name##_object, #name, PyBUF_WRITABLE, __VA_ARGS__); REQUIRE(name)
#define READ_KEY(name) READ(name, 1, 4 * KEY_WORDS, 1)
/* A ShareKey is parsed with the format "(Oi)". */
#define READ_SHARE_KEY() READ_KEY(context) share_key_t key = create_share_key(context->buf, version);
#define READ_TABLE(name, type) READ(name, 4, ANY, sizeof(type) / 4)

/* Acquire a tuple of matrices. Return their count, or -1 with an exception set. */
static inline Py_ssize_t acquire_tensors(call_t *call, PyObject *tuple, Py_ssize_t item_size, tensor_t *tensors) {
    for (Py_ssize_t index = 0; index < PyTuple_GET_SIZE(tuple); index++) {
        Py_buffer *view = acquire_buffer(call, PyTuple_GET_ITEM(tuple, index), "tensor", 0, item_size, ANY, ANY);
        if (!view) return -1;
        size_t row_count = view->shape[0], width = row_count ? view->len / view->itemsize / row_count : 0;
        tensors[index] = (tensor_t){view->buf, row_count, width, view->itemsize};
    }
    return PyTuple_GET_SIZE(tuple);
}

static inline bool is_within(int64_t offset, int64_t count, int64_t limit) {
    return offset >= 0 && count >= 0 && offset <= limit - count;
}

/* Require that every stride-th of `count` int64 values, from `first` on, is an index below `limit`. */
#define REQUIRE_INDICES(first, count, stride, limit)                                  \
    for (Py_ssize_t index = 0; index < (Py_ssize_t)(count); index++) {                \
        REQUIRE(is_within(((const int64_t *)(first))[index * (stride)], 1, limit))    \
    }

/* Count the AND gates into secret_count. Return whether each gate reads earlier wires, and each index is a wire. */
static inline bool validate_circuit(circuit_t *circuit) {
    int64_t wire_count = 2 + 2 * circuit->cell_count;
    bool is_valid = circuit->cell_count % 64 == 0;
    for (size_t cell = 0; cell < circuit->cell_count; cell++) is_valid &= circuit->bit_counts[cell] < 32;
    for (size_t index = 0; index < circuit->secret_input_count; index++)
        is_valid &= is_within(circuit->secret_inputs[index], 1, wire_count - 2);
    circuit->secret_count = circuit->secret_input_count;
    for (const gate_t *gate = circuit->gates; gate < circuit->gates + circuit->gate_count; gate++, wire_count++) {
        is_valid &= is_within(gate->left, 1, wire_count) && is_within(gate->right, 1, wire_count);
        circuit->secret_count += gate->is_and != 0;
    }
    for (size_t index = 0; index < 3 * circuit->constraint_count; index++)
        is_valid &= is_within(circuit->constraints[index], 1, wire_count);
    return is_valid;
}

#define CIRCUIT_OBJECTS(prefix) \
    prefix gates_object, prefix constraints_object, prefix secret_inputs_object, prefix addends_object, prefix bit_counts_object
/* Declare `circuit`, without its matrix. */
#define READ_CIRCUIT()                                                                                             \
    READ_TABLE(gates, gate_t) READ(constraints, 4, 3, ANY) READ(secret_inputs, 8, ANY, 1) READ(addends, 4, ANY, 1) \
    READ(bit_counts, 4, addends->shape[0], 1)                                                                      \
    circuit_t circuit = {gates->buf, constraints->buf, secret_inputs->buf,    addends->buf,            bit_counts->buf, \
                         NULL,       gates->shape[0],  constraints->len / 12, secret_inputs->shape[0], addends->shape[0]}; \
    REQUIRE(validate_circuit(&circuit))

#define METHOD(name) {#name, bind_##name, METH_VARARGS, NULL}
__attribute__((visibility("hidden"))) extern PyMethodDef trace_methods[], field_methods[], opening_methods[], verifier_methods[];
