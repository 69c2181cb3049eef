/* Python bindings of the headers below. Each one checks its buffer sizes and releases the GIL unless the call is short. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "alignment/native/batch.h"
#include "coded_update.h"
#include "errors.h"
#include "huffman.h"
#include "passes.h"

#define BUFFER(name) Py_buffer name __attribute__((cleanup(PyBuffer_Release))) = {0}
#define REQUIRE(condition) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "%s requires %s", __func__, #condition)
#define WITHOUT_GIL(statement) WITHOUT_GIL_IF(1, statement)
#define LOCK_CAPSULE_NAME "coframe.aggregation.lock"

/* A pass over this many values, or a gather of this many terms, takes about 0.1 ms. */
enum { MAX_SHORT_PASS_LENGTH = 1 << 18, MAX_SHORT_TERM_COUNT = 1 << 14 };

static PyObject *build_integer(__int128 value) {
    unsigned __int128 magnitude = value < 0 ? -value : value;
    char digits[34];
    snprintf(digits, sizeof digits, "%c%016llx%016llx", value < 0 ? '-' : '+', (unsigned long long)(magnitude >> 64),
             (unsigned long long)magnitude);
    return PyLong_FromString(digits, NULL, 16);
}

static int is_delta(const Py_buffer *codes, int step) { return codes->itemsize == 1 || (codes->itemsize == 4 && step == 1); }

/* One pass over a delta, in a batch. */
typedef struct {
    Py_buffer delta, operand, output;
    int step, limit;
    Extent extent;
} DeltaCall;

static Delta get_delta(const Py_buffer *codes, int step) { return (Delta){codes->buf, codes->itemsize, step}; }

static Py_ssize_t count_items(const Py_buffer *buffer) { return buffer->len / buffer->itemsize; }

static Py_ssize_t parse_measurement(void *state, PyObject *arguments) {
    DeltaCall *call = state;
    if (!PyArg_ParseTuple(arguments, "(y*i)z*", &call->delta, &call->step, &call->operand)) return -1;
    REQUIRE_ARGUMENTS(is_delta(&call->delta, call->step));
    REQUIRE_ARGUMENTS(call->operand.obj ? call->operand.len == 4 * count_items(&call->delta) : call->delta.itemsize == 1);
    return count_items(&call->delta) / (call->operand.obj ? 1 : 4);
}

static void run_measurement(void *state) {
    DeltaCall *call = state;
    if (call->operand.obj) {
        call->extent = measure_values(get_delta(&call->delta, call->step), call->operand.buf, count_items(&call->delta));
    } else {
        call->extent = measure_codes(call->delta.buf, call->delta.len);
        call->extent.max_magnitude *= llabs(call->step);
        call->extent.squared_norm *= (int64_t)call->step * call->step;
    }
}

static PyObject *build_extent(const void *state) {
    const DeltaCall *call = state;
    return Py_BuildValue("LNN", (long long)call->extent.max_magnitude, build_integer(call->extent.squared_norm),
                         call->operand.obj ? build_integer(call->extent.dot_product) : Py_NewRef(Py_None));
}

static PyObject *call_measure_values(PyObject *module, PyObject *calls) {
    return run_batch(&(CallType){sizeof(DeltaCall), MAX_SHORT_PASS_LENGTH, parse_measurement, run_measurement, build_extent}, calls);
}

static Py_ssize_t parse_value_addition(void *state, PyObject *arguments) {
    DeltaCall *call = state;
    if (!PyArg_ParseTuple(arguments, "y*(y*i)iw*", &call->operand, &call->delta, &call->step, &call->limit, &call->output)) return -1;
    REQUIRE_ARGUMENTS(is_delta(&call->delta, 1) && call->operand.len == 4 * count_items(&call->delta) && call->output.len == call->operand.len);
    return count_items(&call->delta);
}

static void run_value_addition(void *state) {
    DeltaCall *call = state;
    add_values(call->operand.buf, get_delta(&call->delta, call->step), count_items(&call->delta), call->limit, call->output.buf);
}

static PyObject *call_add_values(PyObject *module, PyObject *calls) {
    return run_batch(&(CallType){sizeof(DeltaCall), MAX_SHORT_PASS_LENGTH, parse_value_addition, run_value_addition, NULL}, calls);
}

static PyObject *call_add_terms(PyObject *module, PyObject *arguments) {
    BUFFER(sums);
    BUFFER(delta);
    BUFFER(indices);
    BUFFER(factors);
    Py_ssize_t first_term;
    int step, are_indices_valid;
    if (!PyArg_ParseTuple(arguments, "w*n(y*i)y*y*", &sums, &first_term, &delta, &step, &indices, &factors)) return NULL;
    REQUIRE(is_delta(&delta, step) && sums.len >= 8 && factors.len == indices.len);
    Delta source = {delta.buf, delta.itemsize, step};
    WITHOUT_GIL_IF(indices.len / 8 > MAX_SHORT_TERM_COUNT,
                   are_indices_valid = add_terms(sums.buf, sums.len / 8, first_term, source, delta.len / delta.itemsize, indices.buf,
                                                 factors.buf, indices.len / 8));
    REQUIRE(are_indices_valid);
    Py_RETURN_NONE;
}

/* A pass takes and releases such a lock without the GIL, so no thread waits for the GIL while it holds one. */
static void free_lock(PyObject *capsule) { PyThread_free_lock(PyCapsule_GetPointer(capsule, LOCK_CAPSULE_NAME)); }

static PyObject *call_create_lock(PyObject *module, PyObject *unused) {
    PyThread_type_lock lock = PyThread_allocate_lock();
    if (!lock) return PyErr_NoMemory();
    PyObject *capsule = PyCapsule_New(lock, LOCK_CAPSULE_NAME, free_lock);
    if (!capsule) PyThread_free_lock(lock);
    return capsule;
}

/* A converter for PyArg_ParseTuple. None gives NULL. */
static int parse_lock(PyObject *object, PyThread_type_lock *lock) {
    *lock = object == Py_None ? NULL : PyCapsule_GetPointer(object, LOCK_CAPSULE_NAME);
    return object == Py_None || *lock;
}

#define WITH_LOCK(lock, statement) \
    do { \
        if (lock) PyThread_acquire_lock(lock, WAIT_LOCK); \
        statement; \
        if (lock) PyThread_release_lock(lock); \
    } while (0)

typedef struct {
    Py_buffer sums, delta, unused;
    PyThread_type_lock lock;
    unsigned int offset, key, checksum;
    int step, factor, shift, sign;
} ContributionCall;

static Py_ssize_t parse_contribution(void *state, PyObject *arguments) {
    ContributionCall *call = state;
    if (!PyArg_ParseTuple(arguments, "w*O&(y*i)IiiIi", &call->sums, parse_lock, &call->lock, &call->delta, &call->step, &call->offset,
                          &call->factor, &call->shift, &call->key, &call->sign))
        return -1;
    REQUIRE_ARGUMENTS(is_delta(&call->delta, call->step) && (call->sums.len == 0 || call->sums.len == 4 * count_items(&call->delta)));
    REQUIRE_ARGUMENTS(call->factor >= 0 && call->factor <= 1 << 24 && call->shift >= 0 && call->shift <= 40);
    return count_items(&call->delta);
}

static void run_contribution(void *state) {
    ContributionCall *call = state;
    WITH_LOCK(call->lock, call->checksum = add_contribution(call->sums.len ? call->sums.buf : NULL, get_delta(&call->delta, call->step),
                                                            count_items(&call->delta), call->offset, call->factor, call->shift,
                                                            call->key, call->sign));
}

static PyObject *build_checksum(const void *state) { return PyLong_FromUnsignedLong(((const ContributionCall *)state)->checksum); }

static PyObject *call_add_contributions(PyObject *module, PyObject *calls) {
    return run_batch(&(CallType){sizeof(ContributionCall), MAX_SHORT_PASS_LENGTH, parse_contribution, run_contribution, build_checksum}, calls);
}

static PyObject *call_add_chunks(PyObject *module, PyObject *arguments) {
    BUFFER(sums);
    BUFFER(update);
    PyThread_type_lock lock;
    Py_ssize_t count;
    unsigned int offset, key;
    int factor, shift, sign;
    if (!PyArg_ParseTuple(arguments, "w*O&y*nIiiIi", &sums, parse_lock, &lock, &update, &count, &offset, &factor, &shift, &key, &sign)) return NULL;
    REQUIRE(count >= 0 && (sums.len == 0 || sums.len == 4 * count) && factor >= 0 && factor <= 1 << 24 && shift >= 0 && shift <= 40);
    int64_t checksum;
    WITHOUT_GIL(WITH_LOCK(lock, checksum = add_chunks(sums.len ? sums.buf : NULL, (Chunks){update.buf, update.len}, count, offset, factor, shift, key, sign)));
    return PyLong_FromLongLong(checksum);
}

static PyObject *call_compute_bilinear_form(PyObject *module, PyObject *arguments) {
    BUFFER(row_factors);
    BUFFER(sums);
    BUFFER(column_factors);
    if (!PyArg_ParseTuple(arguments, "y*y*y*", &row_factors, &sums, &column_factors)) return NULL;
    REQUIRE(sums.len == row_factors.len / 8 * 4 * BLOCK_LENGTH && column_factors.len == 8 * BLOCK_LENGTH);
    uint64_t result;
    WITHOUT_GIL(result = compute_bilinear_form(row_factors.buf, sums.buf, row_factors.len / 8, column_factors.buf));
    return PyLong_FromUnsignedLongLong(result);
}

static PyObject *call_sum_squares(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    if (!PyArg_ParseTuple(arguments, "y*", &values)) return NULL;
    REQUIRE(values.itemsize == 8);
    const int64_t *items = values.buf;
    __int128 sum = 0;
    for (Py_ssize_t index = 0; index < values.len / 8; index++) sum += (__int128)items[index] * items[index];
    return build_integer(sum);
}

static PyObject *call_compute_checksum(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    unsigned int offset, key, checksum;
    if (!PyArg_ParseTuple(arguments, "y*II", &values, &offset, &key)) return NULL;
    WITHOUT_GIL(checksum = compute_checksum(values.buf, values.len / 4, offset, key));
    return PyLong_FromUnsignedLong(checksum);
}

static PyObject *call_pack_sums(PyObject *module, PyObject *arguments) {
    BUFFER(sums);
    BUFFER(output);
    if (!PyArg_ParseTuple(arguments, "y*w*", &sums, &output)) return NULL;
    Py_ssize_t block_count = sums.len / (4 * BLOCK_LENGTH), size;
    REQUIRE(sums.len % (4 * BLOCK_LENGTH) == 0 && output.len >= sums.len + block_count);
    WITHOUT_GIL(size = pack_sums(sums.buf, block_count, output.buf));
    return PyLong_FromSsize_t(size);
}

static PyObject *call_measure_packed_sums(PyObject *module, PyObject *arguments) {
    BUFFER(input);
    Py_ssize_t block_count;
    if (!PyArg_ParseTuple(arguments, "ny*", &block_count, &input)) return NULL;
    return PyLong_FromSsize_t(measure_packed_sums(block_count, input.buf, input.len));
}

static PyObject *call_add_packed_sums(PyObject *module, PyObject *arguments) {
    BUFFER(sums);
    BUFFER(input);
    if (!PyArg_ParseTuple(arguments, "w*y*", &sums, &input)) return NULL;
    REQUIRE(sums.len % (4 * BLOCK_LENGTH) == 0);
    Py_ssize_t size;
    WITHOUT_GIL(size = add_packed_sums(sums.buf, sums.len / (4 * BLOCK_LENGTH), input.buf, input.len));
    return PyLong_FromSsize_t(size);
}

static PyObject *call_encode_update(PyObject *module, PyObject *arguments) {
    BUFFER(sums);
    BUFFER(base);
    BUFFER(output);
    long long sum_factor, decay_factor;
    int bits;
    if (!PyArg_ParseTuple(arguments, "y*y*LLiw*", &sums, &base, &sum_factor, &decay_factor, &bits, &output)) return NULL;
    REQUIRE(bits >= 2 && bits <= 16 && sums.len >= base.len);
    REQUIRE((size_t)output.len == get_block_count(base.len / 4) * get_update_block_size(bits));
    OuterStep step = {sum_factor, decay_factor, bits};
    WITHOUT_GIL(encode_update(sums.buf, base.buf, base.len / 4, step, output.buf));
    Py_RETURN_NONE;
}

static PyObject *call_apply_update(PyObject *module, PyObject *arguments) {
    BUFFER(base);
    BUFFER(update);
    BUFFER(weights);
    int bits, limit;
    if (!PyArg_ParseTuple(arguments, "y*y*iiw*", &base, &update, &bits, &limit, &weights)) return NULL;
    REQUIRE(bits >= 2 && bits <= 16 && weights.len == base.len);
    REQUIRE((size_t)update.len == get_block_count(base.len / 4) * get_update_block_size(bits));
    unsigned __int128 squared_norm;
    WITHOUT_GIL(squared_norm = apply_update(base.buf, update.buf, weights.buf, base.len / 4, bits, limit));
    return build_integer(squared_norm);
}

/* Return the first size bytes of output, or None for a negative size. This consumes the reference to output. */
static PyObject *truncate_bytes(PyObject *output, Py_ssize_t size) {
    PyObject *result = size < 0 ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize(PyBytes_AS_STRING(output), size);
    Py_DECREF(output);
    return result;
}

static PyObject *call_encode_chunks(PyObject *module, PyObject *arguments) {
    BUFFER(sums);
    BUFFER(base);
    BUFFER(previous);
    long long sum_factor, decay_factor, momentum;
    int bits;
    if (!PyArg_ParseTuple(arguments, "y*y*(LLiL)y*", &sums, &base, &sum_factor, &decay_factor, &bits, &momentum, &previous)) return NULL;
    REQUIRE(sums.len >= base.len && bits >= 2 && bits <= 5);
    PyObject *output = PyBytes_FromStringAndSize(NULL, get_chunks_capacity(base.len / 4));
    if (!output) return NULL;
    UpdateFactors factors = {sum_factor, decay_factor, momentum, bits - 2};
    uint8_t *data = (uint8_t *)PyBytes_AS_STRING(output);
    Py_ssize_t size;
    WITHOUT_GIL(size = encode_chunks(sums.buf, base.buf, base.len / 4, factors, (Chunks){previous.buf, previous.len}, data));
    return truncate_bytes(output, size);
}

static PyObject *call_apply_chunks(PyObject *module, PyObject *arguments) {
    BUFFER(base);
    BUFFER(update);
    BUFFER(weights);
    int limit;
    if (!PyArg_ParseTuple(arguments, "y*y*iw*", &base, &update, &limit, &weights)) return NULL;
    REQUIRE(weights.len == base.len);
    __int128 squared_norm;
    WITHOUT_GIL(squared_norm = apply_chunks(base.buf, (Chunks){update.buf, update.len}, weights.buf, base.len / 4, limit));
    return build_integer(squared_norm);
}

static PyObject *call_encode_section(PyObject *module, PyObject *arguments) {
    BUFFER(symbols);
    if (!PyArg_ParseTuple(arguments, "y*", &symbols)) return NULL;
    REQUIRE(symbols.len > 0 && symbols.len % STREAM_COUNT == 0);
    PyObject *output = PyBytes_FromStringAndSize(NULL, get_section_capacity(symbols.len));
    if (!output) return NULL;
    uint8_t *data = (uint8_t *)PyBytes_AS_STRING(output);
    Py_ssize_t size;
    WITHOUT_GIL(size = encode_section(symbols.buf, symbols.len, data));
    return truncate_bytes(output, size);
}

typedef struct {
    Py_buffer input, symbols, unused;
    int is_valid;
} SectionCall;

static Py_ssize_t parse_section(void *state, PyObject *arguments) {
    SectionCall *call = state;
    if (!PyArg_ParseTuple(arguments, "y*w*", &call->input, &call->symbols)) return -1;
    REQUIRE_ARGUMENTS(call->symbols.len % STREAM_COUNT == 0);
    return call->symbols.len;
}

static void run_section(void *state) {
    SectionCall *call = state;
    call->is_valid = decode_section(call->input.buf, call->input.len, call->symbols.len, call->symbols.buf);
}

static PyObject *build_validity(const void *state) { return PyBool_FromLong(((const SectionCall *)state)->is_valid); }

static PyObject *call_decode_sections(PyObject *module, PyObject *calls) {
    return run_batch(&(CallType){sizeof(SectionCall), MAX_SHORT_PASS_LENGTH, parse_section, run_section, build_validity}, calls);
}

static PyObject *call_sum_products(PyObject *module, PyObject *arguments) {
    BUFFER(left);
    BUFFER(right);
    if (!PyArg_ParseTuple(arguments, "y*y*", &left, &right)) return NULL;
    REQUIRE(left.itemsize == 4 && right.itemsize == 4 && left.len == right.len);
    int64_t sum;
    WITHOUT_GIL_IF(left.len / 4 > 2 * MAX_SHORT_PASS_LENGTH, sum = sum_products(left.buf, right.buf, left.len / 4));
    return PyLong_FromLongLong(sum);
}

static PyObject *call_subtract_changes(PyObject *module, PyObject *arguments) {
    BUFFER(first_estimates);
    BUFFER(last_estimates);
    BUFFER(first_targets);
    BUFFER(last_targets);
    BUFFER(errors);
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*w*", &first_estimates, &last_estimates, &first_targets, &last_targets, &errors)) return NULL;
    const Py_buffer *buffers[] = {&first_estimates, &last_estimates, &first_targets, &last_targets};
    const int16_t *blocks[4];
    for (int index = 0; index < 4; index++) {
        REQUIRE(buffers[index]->itemsize == 2 && errors.itemsize == 4 && 2 * buffers[index]->len >= errors.len);
        blocks[index] = buffers[index]->buf;
    }
    int64_t sum;
    WITHOUT_GIL_IF(errors.len / 4 > 2 * MAX_SHORT_PASS_LENGTH, sum = subtract_changes(blocks, errors.len / 4, errors.buf));
    return PyLong_FromLongLong(sum);
}

static PyMethodDef methods[] = {
    {"sum_products", call_sum_products, METH_VARARGS, NULL},
    {"subtract_changes", call_subtract_changes, METH_VARARGS, NULL},
    {"encode_chunks", call_encode_chunks, METH_VARARGS, NULL},
    {"apply_chunks", call_apply_chunks, METH_VARARGS, NULL},
    {"encode_section", call_encode_section, METH_VARARGS, NULL},
    {"decode_sections", call_decode_sections, METH_O, NULL},
    {"measure_values", call_measure_values, METH_O, NULL},
    {"add_values", call_add_values, METH_O, NULL},
    {"add_terms", call_add_terms, METH_VARARGS, NULL},
    {"create_lock", call_create_lock, METH_NOARGS, NULL},
    {"add_contributions", call_add_contributions, METH_O, NULL},
    {"add_chunks", call_add_chunks, METH_VARARGS, NULL},
    {"compute_bilinear_form", call_compute_bilinear_form, METH_VARARGS, NULL},
    {"sum_squares", call_sum_squares, METH_VARARGS, NULL},
    {"compute_checksum", call_compute_checksum, METH_VARARGS, NULL},
    {"pack_sums", call_pack_sums, METH_VARARGS, NULL},
    {"measure_packed_sums", call_measure_packed_sums, METH_VARARGS, NULL},
    {"add_packed_sums", call_add_packed_sums, METH_VARARGS, NULL},
    {"encode_update", call_encode_update, METH_VARARGS, NULL},
    {"apply_update", call_apply_update, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "coframe.aggregation._native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
