/* Shape checks that keep every kernel within its buffers. */
#include "arithmetic.h"
#include "instruction.h"

/* Touching one weight in memory takes about as long as this many multiply-accumulates. */
#define ELEMENT_COST 64

/* Makes one item of each part, or several of short_length if the parts are too few to occupy the threads. */
static void split_items(struct instruction *instruction, ptrdiff_t part_count, ptrdiff_t length, ptrdiff_t short_length) {
    instruction->item_length = part_count < 16 || length < short_length ? short_length : length;
    instruction->item_count = part_count * divide_up(length, instruction->item_length);
}

static int has_shape(const struct matrix *matrix, int item_size, ptrdiff_t row_count, ptrdiff_t column_count) {
    return matrix->item_size == item_size && matrix->row_count == row_count && matrix->column_count == column_count;
}

static int is_like(const struct matrix *matrix, int item_size, const struct matrix *other) {
    return has_shape(matrix, item_size, other->row_count, other->column_count);
}

static int is_packed(const struct matrix *matrix, ptrdiff_t row_count, ptrdiff_t column_count) {
    return has_shape(matrix, 2, divide_up(column_count, PANEL_WIDTH), divide_up(row_count, 2) * PAIR_ROW_LENGTH);
}

/* left and right hold [n, rows of output] and [n, columns of output]. */
static int are_factors(const struct matrix *output, const struct matrix *left, const struct matrix *right) {
    ptrdiff_t length = 2 * get_pair_count(left);
    return output->item_size == 4 && is_packed(left, length, output->row_count) &&
           is_packed(right, length, output->column_count);
}

static int are_strips(const struct matrix *weights, const struct matrix *forward, const struct matrix *backward) {
    if (!forward->data) return !backward->data;
    ptrdiff_t unit_count = backward->row_count * PANEL_WIDTH;
    return weights->column_count % PANEL_WIDTH == 0 && is_packed(forward, weights->row_count, weights->column_count) &&
           (!backward->data ||
            (unit_count <= weights->row_count && is_packed(backward, weights->column_count, unit_count)));
}

static int is_delta_scale(int32_t scale) { return scale >= 0 && scale <= 1 << DELTA_SCALE_BITS; }

static int is_layer(const struct instruction *instruction) {
    const struct matrix *output = instruction->operands, *inputs = output + 1, *scratch = output + 2;
    const struct matrix *weights = output + 3, *delta = output + 4, *packed = output + 5, *products = output + 6;
    const struct matrix *accumulators = output + 7;
    ptrdiff_t batch_size = output->row_count, unit_count = output->column_count, input_count = inputs->column_count;
    return output->item_size == 2 && batch_size > 0 && batch_size <= MAXIMUM_BATCH_SIZE && unit_count % PANEL_WIDTH == 0 &&
           input_count > 0 && has_shape(inputs, 2, batch_size, input_count) && is_delta_scale(instruction->parameters[1]) &&
           (uint32_t)instruction->parameters[2] < 32 && scratch->item_size == 2 && scratch->row_count >= instruction->setup_count &&
           scratch->column_count >= batch_size * (2 * BLOCK_LENGTH + 1) && scratch->stride >= scratch->column_count &&
           (weights->data ? has_shape(weights, 4, input_count, unit_count) : packed->data != NULL) &&
           (!delta->data || is_like(delta, 4, weights) || is_like(delta, 1, weights)) &&
           (!packed->data || is_packed(packed, input_count, unit_count)) &&
           (!accumulators->data || is_like(accumulators, 4, output)) &&
           (!products->data || (weights->data && delta->item_size == 1 && has_shape(products, 4, 1, 2 * unit_count / PANEL_WIDTH)));
}

static int is_expression(const struct instruction *instruction) {
    const struct matrix *operands = instruction->operands;
    for (int index = 0; index < instruction->operand_count; index++)
        if (!operands[index].data || operands[index].row_count != 1 ||
            operands[index].column_count != operands[0].column_count)
            return 0;
    int depth = 0;
    for (int index = 0; index + 3 <= instruction->parameter_count; index += 3) {
        int32_t token = instruction->parameters[index], argument = instruction->parameters[index + 1];
        if (token == CELL) {
            if (argument < 1 || argument >= instruction->operand_count || ++depth > EXPRESSION_STACK_DEPTH) return 0;
        } else if (token == REQUANTIZE) {
            if (depth < 1 || argument < 0 || argument > 31) return 0;
        } else if (token == LEAKY_RELU) {
            if (depth < 1) return 0;
        } else if (token < ADD || token > LEAKY_MASK || --depth < 1) {
            return 0;
        }
    }
    return depth == 1 && instruction->parameter_count % 3 == 0;
}

int validate_instruction(struct instruction *instruction) {
    const struct matrix *operands = instruction->operands, *output = &operands[0];
    ptrdiff_t row_count = output->row_count, column_count = output->column_count;
    int64_t size = (int64_t)row_count * column_count;
    instruction->step_limit = PTRDIFF_MAX;
    instruction->item_count = divide_up(row_count, PANEL_WIDTH);
    instruction->cost = size * ELEMENT_COST;
    if (!output->data) return 0;
    switch (instruction->opcode) {
    case COPY:
        instruction->item_count = row_count;
        instruction->cost /= 2;
        return output->item_size == 2 && is_like(&operands[1], 2, output);
    case GATHER:
        instruction->item_count = row_count;
        instruction->cost = 0;
        instruction->step_limit = operands[2].row_count;
        return output->item_size == 2 && operands[1].row_count > 0 &&
               has_shape(&operands[1], 2, operands[1].row_count, column_count) &&
               has_shape(&operands[2], 4, instruction->step_limit, row_count);
    case PACK:
        instruction->item_count = row_count;
        return operands[1].item_size == 2 && is_packed(output, operands[1].row_count, operands[1].column_count);
    case MULTIPLY:
        split_items(instruction, operands[2].row_count, row_count, 12);
        instruction->cost = size * operands[1].column_count;
        return output->item_size == 4 && has_shape(&operands[1], 2, row_count, 2 * get_pair_count(&operands[2])) &&
               operands[1].stride % 2 == 0 && is_packed(&operands[2], operands[1].column_count, column_count);
    case APPLY_LAYER:
        instruction->setup_count = divide_up(operands[1].column_count, BLOCK_LENGTH);
        instruction->item_count = instruction->setup_count + column_count / PANEL_WIDTH;
        instruction->cost = size * operands[1].column_count;
        return is_layer(instruction);
    case COMBINE_ROWS:
        instruction->item_count = divide_up(column_count, EXPRESSION_CHUNK_LENGTH);
        instruction->cost = operands[2].row_count * column_count * ELEMENT_COST;
        return output->item_size == 4 && has_shape(&operands[1], 4, row_count - 1, operands[2].row_count) && operands[2].data &&
               operands[2].column_count == column_count;
    case MULTIPLY_TRANSPOSED:
        return are_factors(output, &operands[1], &operands[2]);
    case EVALUATE:
        instruction->item_count = divide_up(column_count, EXPRESSION_CHUNK_LENGTH);
        instruction->cost *= 2;
        return is_expression(instruction);
    case QUANTIZE:
        return output->item_size == 4 && operands[1].data && are_strips(output, &operands[1], &operands[2]);
    case UPDATE:
        split_items(instruction, instruction->item_count, column_count, 4 * PANEL_WIDTH);
        instruction->step_limit = operands[4].column_count;
        instruction->cost += size * 2 * get_pair_count(&operands[2]);
        return is_like(&operands[1], 4, output) && are_factors(output, &operands[2], &operands[3]) &&
               has_shape(&operands[4], 4, 1, instruction->step_limit) && are_strips(output, &operands[5], &operands[6]);
    case APPLY_GRADIENTS:
        instruction->item_count = row_count;
        return output->item_size == 4 && is_like(&operands[1], 4, output) && is_like(&operands[2], 4, output);
    case REPLAY:
        instruction->item_count = row_count;
        return output->item_size == 4 && has_shape(&operands[1], 4, row_count, column_count - 1) &&
               is_like(&operands[2], 4, &operands[1]);
    default:
        return 0;
    }
}
