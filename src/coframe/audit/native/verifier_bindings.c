/* The binding of the verifier. It validates the tables, so that the verifier can index with them. */
#include "binding.h"
#include "verifier.h"

enum { MAX_GROUP_COUNT = 64, MAX_LABEL_COUNT = 1024, MAX_COUNT = 1 << 24 };

static bool is_count(int64_t value) { return value > 0 && value <= MAX_COUNT; }

static bool validate_settings(const settings_t *settings) {
    bool is_valid = is_within(settings->moment_shift, 1, 32);
    FOR(index, offsetof(settings_t, bias_input) / 8) is_valid &= is_count(((const int64_t *)settings)[index]);
    return is_valid && settings->step_count <= settings->max_step_count && settings->max_step_count < 1 << 14 &&
           settings->code_row_length % FIELD_BATCH_SIZE == 0 && !(settings->code_row_length & (settings->code_row_length - 1)) &&
           settings->code_row_count % FIELD_BATCH_SIZE == 0;
}

/* Also set tree_count. The trees of the groups, and the leaves of the tensors, are consecutive. */
static bool validate_tensors(tables_t *tables, int64_t leaf_count, int64_t label_count) {
    int64_t leaf_offset = 0;
    for (const group_spec_t *group = tables->groups; group < tables->groups + tables->group_count; group++) {
        if (!is_count(group->width) || !is_count(group->tree_count) || !is_count(group->tree_stride)) return false;
        if (group->tree_start != tables->tree_count || !is_within(group->label, 1, label_count)) return false;
        tables->tree_count += group->tree_count;
    }
    for (const tensor_spec_t *tensor = tables->tensors; tensor < tables->tensors + tables->tensor_count; tensor++) {
        if (!is_within(tensor->group, 1, tables->group_count) || tensor->width != tables->groups[tensor->group].width) return false;
        if (tensor->leaf_offset != leaf_offset || !is_within(tensor->row_count - 1, 1, MAX_ROW_COUNT)) return false;
        leaf_offset += tensor->width;
    }
    return leaf_offset <= leaf_count;
}

static bool validate_matmuls(const tables_t *tables, int64_t label_count) {
    int64_t mixture_length = tables->settings->code_row_count * tables->settings->code_row_length, moment_matmul_count = 0;
    FOR(index, tables->slot_count) {
        const slot_spec_t *slot = tables->slots + index;
        if (!is_within(slot->matmul, 1, tables->matmul_count) || !is_within(slot->tensor, 1, tables->tensor_count)) return false;
        const matmul_spec_t *matmul = tables->matmuls + slot->matmul;
        bool is_output = slot->matmul == index && slot->tensor == matmul->tensor && slot->offset < 0;
        bool is_input = is_within(slot->offset, tables->tensors[slot->tensor].width, matmul->operand_width);
        if (!(index < tables->matmul_count ? is_output : is_input) || slot->label >= label_count) return false;
    }
    for (const matmul_spec_t *matmul = tables->matmuls; matmul < tables->matmuls + tables->matmul_count; matmul++) {
        if (!is_count(matmul->operand_width) || !is_count(matmul->chunk_length) || !is_count(matmul->operand_count)) return false;
        if (!is_within(matmul->has_bias, 1, 2) || !is_within(matmul->blinding_index, 1, BLINDING_ROW_COUNT)) return false;
        if (!is_within(0, matmul->row_count, MAX_ROW_COUNT) || !is_within(matmul->label, 1, label_count)) return false;
        if (!is_within(matmul->mixture_offset, matmul->operand_width, mixture_length)) return false;
        if (!is_within(matmul->first_slot, matmul->operand_count, tables->slot_count) || matmul->layer >= tables->layer_count) return false;
        int64_t width = tables->tensors[matmul->tensor].width, length = count_strip_cells(matmul);
        if (matmul->layer < 0) {
            if (moment_matmul_count++ || tables->tensors[tables->slots[matmul->first_slot].tensor].width >= length) return false;
            continue;
        }
        const layer_spec_t *layer = tables->layers + matmul->layer;
        if (matmul->has_bias ? length != layer->row_count || width != layer->width : length != layer->width || width > layer->row_count) return false;
    }
    FOR(index, tables->segment_count + 1) {
        int64_t bound = tables->segment_bounds[index];
        if (bound % FIELD_BATCH_SIZE || !is_within(0, bound, mixture_length - (index < tables->segment_count))) return false;
    }
    return true;
}

static bool validate_layers(const tables_t *tables, const tensor_t *matrices, int64_t parameter_count) {
    FOR(index, tables->layer_count) {
        const layer_spec_t *layer = tables->layers + index;
        if (layer->row_count != (int64_t)matrices[index].row_count || layer->width != (int64_t)matrices[index].width) return false;
        if (layer->row_count <= BLOCK_SIDE || layer->width < BLOCK_SIDE || !is_count(layer->scattered_count) || layer->rounding_step <= 0) return false;
        if (!is_within(layer->parameter_offset, layer->row_count * layer->width, parameter_count)) return false;
        if (!is_within(layer->forward_matmul, 1, tables->matmul_count) || !is_within(layer->gradient_tensor, 1, tables->tensor_count)) return false;
        if (tables->tensors[layer->gradient_tensor].width != layer->width) return false;
    }
    return true;
}

/* Read `item`, a circuit's description and the length of its mask_wires. */
#define READ_GROUP_CIRCUIT(item, group)                                                                              \
    PyObject CIRCUIT_OBJECTS(*);                                                                                     \
    long long mask_count;                                                                                            \
    REQUIRE(PyArg_Parse(item, "((OOOOO)L)", CIRCUIT_OBJECTS(&), &mask_count))                                        \
    READ_CIRCUIT()                                                                                                   \
    size_t cell_count = 0;                                                                                           \
    FOR(tensor, tables.tensor_count) cell_count += tables.tensors[tensor].group == group ? tables.tensors[tensor].row_count : 0; \
    REQUIRE(cell_count == circuit.cell_count && is_within(0, mask_count, circuit.secret_input_count))                \
    circuits[group] = circuit, mask_counts[group] = mask_count;

#define READ_SPECS(name, type) READ(name, 8, ANY, sizeof(type) / 8)

static PyObject *bind_find_failed_check(PyObject *module, PyObject *arguments) {
    PyObject *settings_object, *layers_object, *tensors_object, *groups_object, *matmuls_object, *slots_object, *label_tuple;
    PyObject *step_sizes_object, *limits_object, *positions_object, *bounds_object, *roots_object;
    PyObject *circuit_tuple, *layer_tuple, *delta_object, *context_object, *byte_tuple;
    BEGIN_CALL("(OOOOOOO!OOOOO)O!O!OOO!", &settings_object, &layers_object, &tensors_object, &groups_object, &matmuls_object,
               &slots_object, &PyTuple_Type, &label_tuple, &step_sizes_object, &limits_object, &positions_object, &bounds_object,
               &roots_object, &PyTuple_Type, &circuit_tuple, &PyTuple_Type, &layer_tuple, &delta_object, &context_object,
               &PyTuple_Type, &byte_tuple)
    READ(settings, 8, sizeof(settings_t) / 8, 1) READ_SPECS(layers, layer_spec_t) READ_SPECS(tensors, tensor_spec_t)
    READ_SPECS(groups, group_spec_t) READ_SPECS(matmuls, matmul_spec_t) READ_SPECS(slots, slot_spec_t)
    const settings_t *values = settings->buf;
    REQUIRE(validate_settings(values))
    READ(step_sizes, 4, layers->shape[0], values->step_count) READ(limits, 8, layers->shape[0], values->step_count + 1)
    READ(positions, 4, ANY, 1) READ(bounds, 8, ANY, 1) READ(roots, 8, EXPANSION_FACTOR * values->code_row_length, 1)
    READ(delta, ANY, ANY, 1) READ_KEY(context)
    const char *labels[MAX_LABEL_COUNT];
    Py_ssize_t label_count = PyTuple_GET_SIZE(label_tuple);
    REQUIRE(label_count <= MAX_LABEL_COUNT && (delta->itemsize == 1 || delta->itemsize == 4))
    FOR(index, label_count) REQUIRE(labels[index] = PyBytes_AsString(PyTuple_GET_ITEM(label_tuple, index)))
    tables_t tables = {values,           layers->buf,       tensors->buf,      groups->buf,       matmuls->buf,    slots->buf,
                       layers->shape[0], tensors->shape[0], groups->shape[0],  matmuls->shape[0], slots->shape[0], 0,
                       bounds->shape[0] - 1, step_sizes->buf, positions->buf,  limits->buf,       bounds->buf,     roots->buf,
                       labels};
    tensor_t start_layers[MAX_BUFFER_COUNT];
    REQUIRE(acquire_tensors(&call, layer_tuple, 4, start_layers) == tables.layer_count && tables.layer_count > 0)
    REQUIRE(tables.slot_count > tables.matmul_count && tables.segment_count > 0)
    REQUIRE(validate_tensors(&tables, positions->shape[0], label_count) && validate_matmuls(&tables, label_count))
    REQUIRE(validate_layers(&tables, start_layers, delta->shape[0]))

    circuit_t circuits[MAX_GROUP_COUNT];
    int64_t mask_counts[MAX_GROUP_COUNT];
    REQUIRE(PyTuple_GET_SIZE(circuit_tuple) == tables.group_count && tables.group_count <= MAX_GROUP_COUNT)
    FOR(group, tables.group_count) { READ_GROUP_CIRCUIT(PyTuple_GET_ITEM(circuit_tuple, group), group) }

    bytes_t strings[1 + 2 * EXCHANGE_COUNT]; /* The trace root, the seeds and the answers. */
    REQUIRE(PyTuple_GET_SIZE(byte_tuple) == 1 + 2 * EXCHANGE_COUNT)
    FOR(index, 1 + 2 * EXCHANGE_COUNT) {
        PyObject *string_object = PyTuple_GET_ITEM(byte_tuple, index);
        READ(string, 1, ANY, 1)
        REQUIRE(index <= EXCHANGE_COUNT || string->len == 0 || (uintptr_t)string->buf % 4 == 0)
        strings[index] = (bytes_t){string->buf, string->len};
    }
    statement_t statement = {start_layers, delta->buf, delta->itemsize, context->buf, strings[0], {strings[1], strings[2], strings[3]},
                             {strings[4], strings[5], strings[6]}, circuits, mask_counts};
    const char *check;
    Py_BEGIN_ALLOW_THREADS
    check = run_verifier(&tables, &statement);
    Py_END_ALLOW_THREADS
    return finish_call(&call, check == OUT_OF_MEMORY ? PyErr_NoMemory() : Py_BuildValue("z", check));
}

PyMethodDef verifier_methods[] = {METHOD(find_failed_check), {NULL}};
