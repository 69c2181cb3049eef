/* Python bindings: compiles instructions against their buffers once, then runs them without the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "instruction.h"
#include "resize.h"

#define CAPSULE_NAME "coframe.model.program"

struct kernel {
    const char *name;
    execute_function *execute;
};

static struct kernel kernels[3];
static int kernel_count;

struct program {
    Py_ssize_t instruction_count, view_count;
    struct instruction *instructions;
    Py_buffer *views;
};

static void free_program(PyObject *capsule) {
    struct program *program = PyCapsule_GetPointer(capsule, CAPSULE_NAME);
    while (program->view_count) PyBuffer_Release(&program->views[--program->view_count]);
    PyMem_Free(program->views);
    PyMem_Free(program->instructions);
    PyMem_Free(program);
}

static int parse_matrix(struct program *program, PyObject *object, int is_output, int allows_int8, struct matrix *matrix) {
    Py_buffer *view = &program->views[program->view_count];
    if (object == Py_None) return 1;
    if (PyObject_GetBuffer(object, view, is_output ? PyBUF_RECORDS : PyBUF_RECORDS_RO)) return 0;
    program->view_count++;
    const char *format = view->format + (view->format[0] == '<' || view->format[0] == '=');
    int is_integer = !strcmp(format, "h") || !strcmp(format, "i") || (allows_int8 && !strcmp(format, "b"));
    if (view->ndim != 2 || !is_integer || view->strides[0] % view->itemsize ||
        (view->shape[1] > 1 && view->strides[1] != view->itemsize)) {
        PyErr_Format(PyExc_ValueError, "operand has %d dimensions and format %s, expected an int16 or int32 matrix "
                     "with contiguous rows", view->ndim, view->format);
        return 0;
    }
    *matrix = (struct matrix){view->buf, view->shape[0], view->shape[1], view->strides[0] / view->itemsize,
                              (int)view->itemsize};
    return 1;
}

/* Returns a bit for each operand that the opcode writes. */
static int get_output_mask(int opcode) {
    switch (opcode) {
    case QUANTIZE: return 0x06;
    case UPDATE: return 0x63;
    case APPLY_GRADIENTS: return 0x03;
    case APPLY_LAYER: return 0xe5;
    default: return 0x01;
    }
}

static int parse_instruction(struct program *program, PyObject *item, struct instruction *instruction) {
    PyObject *operands, *parameters;
    if (!PyArg_ParseTuple(item, "iO!O!", &instruction->opcode, &PyTuple_Type, &operands, &PyTuple_Type, &parameters))
        return 0;
    if (PyTuple_GET_SIZE(operands) > MAXIMUM_OPERAND_COUNT || PyTuple_GET_SIZE(parameters) > MAXIMUM_PARAMETER_COUNT) {
        PyErr_Format(PyExc_ValueError, "instruction has %zd operands and %zd parameters, expected at most %d and %d",
                     PyTuple_GET_SIZE(operands), PyTuple_GET_SIZE(parameters), MAXIMUM_OPERAND_COUNT,
                     MAXIMUM_PARAMETER_COUNT);
        return 0;
    }
    instruction->operand_count = (int)PyTuple_GET_SIZE(operands);
    instruction->parameter_count = (int)PyTuple_GET_SIZE(parameters);
    for (int index = 0; index < instruction->operand_count; index++)
        if (!parse_matrix(program, PyTuple_GET_ITEM(operands, index), get_output_mask(instruction->opcode) >> index & 1,
                          instruction->opcode == APPLY_LAYER, &instruction->operands[index]))
            return 0;
    for (int index = 0; index < instruction->parameter_count; index++)
        if (!PyArg_Parse(PyTuple_GET_ITEM(parameters, index), "i", &instruction->parameters[index])) return 0;
    if (validate_instruction(instruction)) return 1;
    PyErr_Format(PyExc_ValueError, "operand shapes, operand types or parameters %R do not fit opcode %d", parameters,
                 instruction->opcode);
    return 0;
}

static PyObject *compile_program(PyObject *module, PyObject *arguments) {
    PyObject *items;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &items)) return NULL;
    struct program *program = PyMem_Calloc(1, sizeof *program);
    if (!program) return PyErr_NoMemory();
    PyObject *capsule = PyCapsule_New(program, CAPSULE_NAME, free_program);
    if (!capsule) return PyMem_Free(program), NULL;
    program->instruction_count = PyTuple_GET_SIZE(items);
    program->instructions = PyMem_Calloc(program->instruction_count, sizeof(struct instruction));
    program->views = PyMem_Calloc(program->instruction_count * MAXIMUM_OPERAND_COUNT, sizeof(Py_buffer));
    int is_valid = program->instructions && program->views;
    if (!is_valid) PyErr_NoMemory();
    for (Py_ssize_t index = 0; is_valid && index < program->instruction_count; index++)
        is_valid = parse_instruction(program, PyTuple_GET_ITEM(items, index), &program->instructions[index]);
    if (!is_valid) Py_CLEAR(capsule);
    return capsule;
}

static PyObject *run_program(PyObject *module, PyObject *arguments) {
    PyObject *capsule;
    int kernel_index;
    Py_ssize_t first_step, end_step, thread_count;
    if (!PyArg_ParseTuple(arguments, "Oinnn", &capsule, &kernel_index, &first_step, &end_step, &thread_count)) return NULL;
    const struct program *program = PyCapsule_GetPointer(capsule, CAPSULE_NAME);
    if (!program) return NULL;
    if (kernel_index < 0 || kernel_index >= kernel_count)
        return PyErr_Format(PyExc_ValueError, "kernel index is %d, expected 0 to %d", kernel_index, kernel_count - 1);
    for (Py_ssize_t index = 0; index < program->instruction_count; index++)
        if (first_step < 0 || end_step > program->instructions[index].step_limit)
            return PyErr_Format(PyExc_ValueError, "steps are %zd to %zd, expected 0 to %zd", first_step, end_step,
                                (Py_ssize_t)program->instructions[index].step_limit);
    int has_run;
    Py_BEGIN_ALLOW_THREADS
    has_run = run_instructions(kernels[kernel_index].execute, program->instructions, program->instruction_count,
                               first_step, end_step, thread_count);
    Py_END_ALLOW_THREADS
    if (!has_run) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *list_kernels(PyObject *module, PyObject *unused) {
    PyObject *names = PyList_New(kernel_count);
    for (int index = 0; names && index < kernel_count; index++) {
        PyObject *name = PyUnicode_FromString(kernels[index].name);
        if (name) PyList_SET_ITEM(names, index, name);
        else Py_CLEAR(names);
    }
    return names;
}

static int is_frame_array(const Py_buffer *view) {
    return view->ndim == 4 && view->itemsize == 1 && view->shape[1] && view->shape[2] && view->shape[3] == 3;
}

static PyObject *resize_frame_array(PyObject *module, PyObject *arguments) {
    PyObject *frames_object, *resized_object, *result = NULL;
    Py_buffer frames, resized;
    if (!PyArg_ParseTuple(arguments, "OO", &frames_object, &resized_object)) return NULL;
    if (PyObject_GetBuffer(frames_object, &frames, PyBUF_CONTIG_RO)) return NULL;
    if (PyObject_GetBuffer(resized_object, &resized, PyBUF_CONTIG)) return PyBuffer_Release(&frames), NULL;
    if (is_frame_array(&frames) && is_frame_array(&resized) && frames.shape[0] == resized.shape[0]) {
        int has_run;
        Py_BEGIN_ALLOW_THREADS
        has_run = resize_frames(frames.buf, frames.shape[0], frames.shape[1], frames.shape[2], resized.buf,
                                resized.shape[1], resized.shape[2]);
        Py_END_ALLOW_THREADS
        result = has_run ? Py_NewRef(Py_None) : PyErr_NoMemory();
    } else {
        PyErr_SetString(PyExc_ValueError, "expected two uint8 arrays [frame, row, column, 3] with equal frame counts");
    }
    PyBuffer_Release(&frames);
    PyBuffer_Release(&resized);
    return result;
}

static PyMethodDef methods[] = {
    {"resize_frames", resize_frame_array, METH_VARARGS, NULL},
    {"compile_program", compile_program, METH_VARARGS, NULL},
    {"run_program", run_program, METH_VARARGS, NULL},
    {"list_kernels", list_kernels, METH_NOARGS, NULL},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "coframe.model._native", NULL, -1, methods};

PyMODINIT_FUNC PyInit__native(void) {
    kernel_count = 0;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl"))
        kernels[kernel_count++] = (struct kernel){"avx512_vnni", execute_avx512_vnni};
    if (__builtin_cpu_supports("avx2")) kernels[kernel_count++] = (struct kernel){"avx2", execute_avx2};
#endif
    kernels[kernel_count++] = (struct kernel){"portable", execute_portable};
    return PyModule_Create(&definition);
}
