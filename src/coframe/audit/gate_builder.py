"""Compiles the step table's expressions to XOR and AND gates. A wire carries one bit of 64 example rows."""

from functools import reduce

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.hashing import Words
from coframe.model.expressions import Add, Cell, Expression, LeakyMask, LeakyRelu, MaskPositive, Requantize, Subtract
from coframe.model.formats import INT16_LIMIT, LEAK_SHIFT, WEIGHT_BITS

ZERO, ONE = 0, 1  # The constant wires.
CELL_BITS = 32

# A Freivalds check modulo 2**32 misses an error of 2**k with probability 2**(k - 32), so accumulators must stay
# within +-2**29. Requantization saturates at a quarter of that.
ACCUMULATOR_BITS = 30

Number = list[int]  # The wires of a two's complement integer, least significant first.
Wires = NDArray[np.uint64]


def slice_bits(cells: Words) -> Wires:
    """Turn each run of 64 cells in a row into 32 wires, least significant first."""
    planes = np.empty((len(cells), cells.shape[1] // 2), np.uint64)
    _native.transpose_bits(np.ascontiguousarray(cells), planes)
    return planes


def sign_extend(number: Number, bit_count: int) -> Number:
    return number + number[-1:] * (bit_count - len(number))


class GateBuilder:
    """Wires are numbered: ZERO, ONE, `input_count` inputs, then the gates."""

    def __init__(self, cells: list[Cell], input_count: int) -> None:
        self.input_count = input_count
        self.gate_wires: dict[tuple[bool, int, int], int] = {}  # By (is AND rather than XOR, left wire, right wire).
        self.values: dict[Expression, Number] = {}
        self.roundings = dict.fromkeys(cells, 0)  # The constant that the caller must add to each cell beforehand.
        self.accumulators: set[Cell] = set()  # Each is read with one shift only, so it can be rounded in advance.

    def _add_gate(self, is_and: bool, left: int, right: int) -> int:
        next_wire = 2 + self.input_count + len(self.gate_wires)
        return self.gate_wires.setdefault((is_and, left, right), next_wire)

    def xor_bits(self, left: int, right: int) -> int:
        left, right = sorted((left, right))
        return ZERO if left == right else right if left == ZERO else self._add_gate(False, left, right)

    def and_bits(self, left: int, right: int) -> int:
        left, right = sorted((left, right))
        return ZERO if left == ZERO else right if left in (ONE, right) else self._add_gate(True, left, right)

    def invert_bit(self, bit: int) -> int:
        return self.xor_bits(bit, ONE)

    def compare_to_zero(self, bits: list[int]) -> int:
        return reduce(self.and_bits, map(self.invert_bit, bits), ONE)

    def test_positive(self, number: Number) -> int:
        return self.and_bits(self.invert_bit(number[-1]), self.invert_bit(self.compare_to_zero(number[:-1])))

    def select_number(self, condition: int, if_true: Number, if_false: Number) -> Number:
        bit_count = max(len(if_true), len(if_false))
        pairs = zip(sign_extend(if_true, bit_count), sign_extend(if_false, bit_count), strict=True)
        return [self.xor_bits(right, self.and_bits(condition, self.xor_bits(left, right))) for left, right in pairs]

    def add_wrapped(self, left: Number, right: Number, carry: int = ZERO) -> Number:
        total: Number = []
        for left_bit, right_bit in zip(left, right, strict=True):
            left_difference = self.xor_bits(left_bit, carry)
            total.append(self.xor_bits(left_difference, right_bit))
            if len(total) < len(left):
                carry = self.xor_bits(carry, self.and_bits(left_difference, self.xor_bits(right_bit, carry)))
        return total

    def add_exactly(self, left: Number, right: Number, carry: int = ZERO) -> Number:
        bit_count = max(len(left), len(right)) + 1
        return self.add_wrapped(sign_extend(left, bit_count), sign_extend(right, bit_count), carry)

    def subtract_exactly(self, left: Number, right: Number) -> Number:
        return self.add_exactly(left, [self.invert_bit(bit) for bit in right], ONE)

    def saturate_number(self, number: Number, minimum: int) -> Number:
        """Clamp to [minimum, INT16_LIMIT], where `minimum` is 0 or -INT16_LIMIT."""
        if minimum not in (0, -INT16_LIMIT):
            raise ValueError(f"minimum is {minimum}, expected 0 or {-INT16_LIMIT}")
        if len(number) < 16:
            return (
                number if minimum else [*(self.and_bits(bit, self.invert_bit(number[-1])) for bit in number[:-1]), ZERO]
            )
        number = sign_extend(number, 16)
        sign, is_nonnegative = number[-1], self.invert_bit(number[-1])
        is_int16 = self.compare_to_zero([self.xor_bits(bit, sign) for bit in number[15:-1]])
        is_above = self.and_bits(self.invert_bit(is_int16), is_nonnegative)
        is_kept = is_int16 if minimum else self.and_bits(is_int16, is_nonnegative)
        bits = [self.xor_bits(self.and_bits(bit, is_kept), is_above) for bit in number[:15]]
        if minimum == 0:
            return [*bits, ZERO]
        # -32768 becomes -32767.
        return [self.xor_bits(bits[0], self.and_bits(sign, self.compare_to_zero(bits))), *bits[1:], sign]

    def compile_expression(self, expression: Expression) -> Number:
        match expression:
            case Requantize(Cell() as cell, shift, minimum) if cell in self.accumulators:
                if self.roundings[cell] not in (0, 1 << shift >> 1):
                    raise ValueError(f"{cell} is read with the shift {shift} and with another, expected one shift")
                self.roundings[cell] = 1 << shift >> 1
                return self.saturate_number(self.values[cell][shift:], minimum)
            case Requantize(value, shift, minimum):
                number = self.compile_expression(value)
                rounded = self.add_exactly(number[shift:], [ZERO], number[shift - 1]) if shift else number
                return self.saturate_number(rounded, minimum)
            case Add(left, right):
                return self.add_exactly(self.compile_expression(left), self.compile_expression(right))
            case Subtract(left, right):
                return self.subtract_exactly(self.compile_expression(left), self.compile_expression(right))
            case MaskPositive(value, gate):
                is_positive = self.test_positive(self.compile_expression(gate))
                return [self.and_bits(bit, is_positive) for bit in self.compile_expression(value)]
            case LeakyRelu(value):
                number = self.compile_expression(value)
                return self.select_number(number[-1], number[LEAK_SHIFT:], number)
            case LeakyMask(value, gate):
                number, is_positive = self.compile_expression(value), self.test_positive(self.compile_expression(gate))
                # The result's lowest bit is always set, so it needs no gate.
                shifted = self.select_number(
                    is_positive, number[WEIGHT_BITS + 1 :], number[WEIGHT_BITS + LEAK_SHIFT + 1 :]
                )
                return [ONE, *self.saturate_number([ONE, *shifted], -INT16_LIMIT)[1:]]
        return self.values[expression]
