/* Runs a list of calls with one release of the GIL. Beside other threads, each release ends in a wait for the GIL, and
 * each call that keeps it delays them all (journal/checking-node-gil.md). Needs Python.h. */
#pragma once

#include "dispatch.h"

enum { MAX_CALL_BUFFER_COUNT = 3 };

/* The state of a call has call_size bytes, starts as zeros, and begins with Py_buffer[MAX_CALL_BUFFER_COUNT]. */
typedef struct {
    size_t call_size;
    Py_ssize_t max_short_cost; /* A batch with at most this total cost keeps the GIL. */
    Py_ssize_t (*parse_arguments)(void *call, PyObject *arguments); /* Returns the cost, or -1 with an exception. */
    void (*run_call)(void *call);
    PyObject *(*build_result)(const void *call); /* If it is NULL, each result is None. */
} CallType;

#define REQUIRE_ARGUMENTS(condition) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "%s requires %s", __func__, #condition), -1

/* Runs a call for each tuple in the sequence argument_tuples, in order. Returns the list of their results. */
static PyObject *run_batch(const CallType *type, PyObject *argument_tuples) {
    PyObject *items = PySequence_Tuple(argument_tuples), *results = NULL;
    if (!items) return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(items), total_cost = 0, cost = 0;
    char *calls = PyMem_Calloc(count, type->call_size);
    if (!calls) {
        Py_DECREF(items);
        return PyErr_NoMemory();
    }
    for (Py_ssize_t index = 0; index < count && cost >= 0; index++)
        total_cost += cost = type->parse_arguments(calls + index * type->call_size, PyTuple_GET_ITEM(items, index));
    if (cost >= 0) {
        WITHOUT_GIL_IF(total_cost > type->max_short_cost,
                       for (Py_ssize_t index = 0; index < count; index++) type->run_call(calls + index * type->call_size));
        results = PyList_New(count);
    }
    for (Py_ssize_t index = 0; index < count; index++) {
        Py_buffer *call = (Py_buffer *)(calls + index * type->call_size);
        if (results) {
            PyObject *result = type->build_result ? type->build_result(call) : Py_NewRef(Py_None);
            if (result) PyList_SET_ITEM(results, index, result);
            else Py_CLEAR(results);
        }
        for (int buffer_index = 0; buffer_index < MAX_CALL_BUFFER_COUNT; buffer_index++) PyBuffer_Release(call + buffer_index);
    }
    PyMem_Free(calls);
    Py_DECREF(items);
    return results;
}
