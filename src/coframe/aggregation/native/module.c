/* Python bindings of the headers below. Each one checks its buffer sizes and releases the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "coded_update.h"
#include "huffman.h"
#include "passes.h"

#define BUFFER(name) Py_buffer name __attribute__((cleanup(PyBuffer_Release))) = {0}
#define REQUIRE(condition) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "%s requires %s", __func__, #condition)
#define WITHOUT_GIL(statement) \
    Py_BEGIN_ALLOW_THREADS statement; \
    Py_END_ALLOW_THREADS

static PyObject *build_integer(__int128 value) {
    unsigned __int128 magnitude = value < 0 ? -value : value;
    char digits[34];
    snprintf(digits, sizeof digits, "%c%016llx%016llx", value < 0 ? '-' : '+', (unsigned long long)(magnitude >> 64),
             (unsigned long long)magnitude);
    return PyLong_FromString(digits, NULL, 16);
}

static int is_delta(const Py_buffer *codes, int step) { return codes->itemsize == 1 || (codes->itemsize == 4 && step == 1); }

static PyObject *call_measure_values(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(weights);
    int step;
    if (!PyArg_ParseTuple(arguments, "(y*i)y*", &values, &step, &weights)) return NULL;
    REQUIRE(is_delta(&values, step) && weights.len == values.len / values.itemsize * 4);
    Extent extent;
    WITHOUT_GIL(extent = measure_values((Delta){values.buf, values.itemsize, step}, weights.buf, weights.len / 4));
    return Py_BuildValue("LNN", (long long)extent.max_magnitude, build_integer(extent.squared_norm),
                         build_integer(extent.dot_product));
}

static PyObject *call_add_contribution(PyObject *module, PyObject *arguments) {
    BUFFER(sums);
    BUFFER(delta);
    unsigned int offset, key, checksum;
    int step, factor, shift, sign;
    if (!PyArg_ParseTuple(arguments, "w*(y*i)IiiIi", &sums, &delta, &step, &offset, &factor, &shift, &key, &sign)) return NULL;
    REQUIRE(is_delta(&delta, step));
    Py_ssize_t count = delta.len / delta.itemsize;
    Delta source = {delta.buf, delta.itemsize, step};
    REQUIRE((sums.len == 0 || sums.len == 4 * count) && factor >= 0 && factor <= 1 << 24 && shift >= 0 && shift <= 40);
    WITHOUT_GIL(checksum = add_contribution(sums.len ? sums.buf : NULL, source, count, offset, factor, shift, key, sign));
    return PyLong_FromUnsignedLong(checksum);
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

static int is_coded_update(const Py_buffer *codes, const Py_buffer *steps, Py_ssize_t count) {
    if (codes->len < count || (size_t)steps->len != 4 * get_group_count(count)) return 0;
    for (Py_ssize_t index = 0; index < steps->len / 4; index++)
        if (((const uint32_t *)steps->buf)[index] > MAX_UPDATE_STEP) return 0;
    return 1;
}

static PyObject *call_quantize_update(PyObject *module, PyObject *arguments) {
    BUFFER(sums);
    BUFFER(base);
    BUFFER(codes);
    BUFFER(steps);
    long long sum_factor, decay_factor, momentum;
    if (!PyArg_ParseTuple(arguments, "y*y*LLL(w*w*)", &sums, &base, &sum_factor, &decay_factor, &momentum, &codes, &steps)) return NULL;
    REQUIRE(sums.len >= base.len && is_coded_update(&codes, &steps, base.len / 4));
    UpdateFactors factors = {sum_factor, decay_factor, momentum};
    WITHOUT_GIL(quantize_update(sums.buf, base.buf, base.len / 4, factors, (CodedUpdate){codes.buf, steps.buf}));
    Py_RETURN_NONE;
}

static PyObject *call_apply_codes(PyObject *module, PyObject *arguments) {
    BUFFER(base);
    BUFFER(codes);
    BUFFER(steps);
    BUFFER(weights);
    int limit;
    if (!PyArg_ParseTuple(arguments, "y*(y*y*)iw*", &base, &codes, &steps, &limit, &weights)) return NULL;
    REQUIRE(weights.len == base.len && is_coded_update(&codes, &steps, base.len / 4));
    unsigned __int128 squared_norm;
    WITHOUT_GIL(squared_norm = apply_codes(base.buf, (CodedUpdate){codes.buf, steps.buf}, weights.buf, base.len / 4, limit));
    return build_integer(squared_norm);
}

static PyObject *call_count_symbols(PyObject *module, PyObject *arguments) {
    BUFFER(symbols);
    BUFFER(counts);
    if (!PyArg_ParseTuple(arguments, "y*w*", &symbols, &counts)) return NULL;
    REQUIRE(symbols.len % STREAM_COUNT == 0 && counts.len == SYMBOL_COUNT * sizeof(int64_t));
    WITHOUT_GIL(count_symbols(symbols.buf, symbols.len, counts.buf));
    Py_RETURN_NONE;
}

static PyObject *call_encode_stream(PyObject *module, PyObject *arguments) {
    BUFFER(lengths);
    BUFFER(symbols);
    BUFFER(output);
    if (!PyArg_ParseTuple(arguments, "y*y*w*", &lengths, &symbols, &output)) return NULL;
    REQUIRE(lengths.len == SYMBOL_COUNT && is_complete_code(lengths.buf) && output.len >= symbols.len * MAX_CODEWORD_LENGTH / 8 + 8);
    size_t size;
    WITHOUT_GIL(size = encode_stream(lengths.buf, symbols.buf, symbols.len, output.buf));
    return PyLong_FromSize_t(size);
}

static PyObject *call_decode_streams(PyObject *module, PyObject *arguments) {
    BUFFER(lengths);
    BUFFER(input);
    BUFFER(symbols);
    uint32_t sizes[STREAM_COUNT];
    if (!PyArg_ParseTuple(arguments, "y*y*(IIII)w*", &lengths, &input, sizes, sizes + 1, sizes + 2, sizes + 3, &symbols)) return NULL;
    REQUIRE(lengths.len == SYMBOL_COUNT && symbols.len % STREAM_COUNT == 0);
    REQUIRE(input.len == (int64_t)sizes[0] + sizes[1] + sizes[2] + sizes[3]);
    if (!is_complete_code(lengths.buf)) Py_RETURN_FALSE;
    int is_valid;
    WITHOUT_GIL(is_valid = decode_streams(lengths.buf, input.buf, sizes, symbols.len / STREAM_COUNT, symbols.buf));
    return PyBool_FromLong(is_valid);
}

static PyMethodDef methods[] = {
    {"quantize_update", call_quantize_update, METH_VARARGS, NULL},
    {"apply_codes", call_apply_codes, METH_VARARGS, NULL},
    {"count_symbols", call_count_symbols, METH_VARARGS, NULL},
    {"encode_stream", call_encode_stream, METH_VARARGS, NULL},
    {"decode_streams", call_decode_streams, METH_VARARGS, NULL},
    {"measure_values", call_measure_values, METH_VARARGS, NULL},
    {"add_contribution", call_add_contribution, METH_VARARGS, NULL},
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
