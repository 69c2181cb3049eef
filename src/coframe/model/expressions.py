"""Elementwise arithmetic as expression trees, with exact integer semantics.

Sums in the step table take only int16 operands, so the native int32 evaluation never wraps.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from coframe.model.formats import INT16_LIMIT, LEAK_SHIFT, WEIGHT_BITS, Int64Array, flatten_to_row, shift_right
from coframe.model.program import Instruction, Opcode


@dataclass(frozen=True)
class Cell:
    """The entry of `tensor` in the same unit, `offset` rows below the example's index."""

    tensor: str
    offset: int = 0


@dataclass(frozen=True)
class Requantize:
    """clip((value + 2**shift // 2) >> shift, minimum, 32767). A minimum of 0 is a ReLU."""

    value: "Expression"
    shift: int
    minimum: int = -INT16_LIMIT


@dataclass(frozen=True)
class Add:
    left: "Expression"
    right: "Expression"


@dataclass(frozen=True)
class Subtract:
    left: "Expression"
    right: "Expression"


@dataclass(frozen=True)
class MaskPositive:
    """`value` where `gate` > 0, else 0."""

    value: "Expression"
    gate: "Expression"


@dataclass(frozen=True)
class LeakyRelu:
    """max(value, value >> LEAK_SHIFT)."""

    value: "Expression"


@dataclass(frozen=True)
class LeakyMask:
    """The gradient of LeakyRelu, from the accumulator `value`: clip(value >> shift, -32767, 32767) | 1.

    The shift is WEIGHT_BITS where `gate` > 0, else LEAK_SHIFT more. Setting the last bit rounds to the nearest odd
    integer, which is unbiased and never 0. If the gradients of all examples but one rounded to 0, the gradients of the
    unit's weights would disclose the exact inputs of that example.
    """

    value: "Expression"
    gate: "Expression"


Expression = Cell | Requantize | Add | Subtract | MaskPositive | LeakyMask | LeakyRelu

# The order of `enum token` in native/instruction.h.
_TOKENS = (Cell, Requantize, Add, Subtract, MaskPositive, LeakyMask, LeakyRelu)


def list_nodes(expression: Expression) -> list[Expression]:
    """Return the nodes in postfix order."""
    children = [child for child in vars(expression).values() if isinstance(child, _TOKENS)]
    return [node for child in children for node in list_nodes(child)] + [expression]


def list_cells(expression: Expression) -> tuple[Cell, ...]:
    """Return the distinct cells in the order of first use."""
    return tuple(dict.fromkeys(node for node in list_nodes(expression) if isinstance(node, Cell)))


def evaluate_expression(expression: Expression, values: Mapping[Cell, NDArray[np.integer]]) -> Int64Array:
    match expression:
        case Cell():
            return values[expression].astype(np.int64)
        case Requantize(value, shift, minimum):
            return np.clip(shift_right(evaluate_expression(value, values), shift), minimum, INT16_LIMIT)
        case Add(left, right):
            return evaluate_expression(left, values) + evaluate_expression(right, values)
        case Subtract(left, right):
            return evaluate_expression(left, values) - evaluate_expression(right, values)
        case MaskPositive(value, gate):
            return np.where(evaluate_expression(gate, values) > 0, evaluate_expression(value, values), 0)
        case LeakyRelu(value):
            operand = evaluate_expression(value, values)
            return np.where(operand > 0, operand, operand >> LEAK_SHIFT)
        case LeakyMask(value, gate):
            shifts = np.where(evaluate_expression(gate, values) > 0, WEIGHT_BITS, WEIGHT_BITS + LEAK_SHIFT)
            shifted: Int64Array = np.clip(evaluate_expression(value, values) >> shifts, -INT16_LIMIT, INT16_LIMIT)
            return shifted | 1


def compile_expression(
    output: NDArray[np.integer], expression: Expression, values: Mapping[Cell, NDArray[np.integer]]
) -> Instruction:
    """Return the instruction that evaluates `expression` into `output`. All arrays must be contiguous."""
    cells, code = _encode_expression(expression)
    arrays = (output, *(values[cell] for cell in cells))
    return Instruction(Opcode.EVALUATE, tuple(flatten_to_row(array) for array in arrays), code)


@lru_cache(maxsize=256)
def _encode_expression(expression: Expression) -> tuple[tuple[Cell, ...], tuple[int, ...]]:
    cells = list_cells(expression)
    code: list[int] = []
    for node in list_nodes(expression):
        code.append(_TOKENS.index(type(node)))
        if isinstance(node, Requantize):
            code += node.shift, node.minimum
        else:
            code += cells.index(node) + 1 if isinstance(node, Cell) else 0, 0
    return cells, tuple(code)
