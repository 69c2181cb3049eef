"""Compiles the elementwise operations of each group of tensors to one boolean circuit over the two shares.

A wire carries one bit of 64 example rows. All outputs of a circuit are zero exactly if one unit's columns are valid.
"""

from dataclasses import dataclass
from functools import cache

import numpy as np

from coframe.audit.gate_builder import ACCUMULATOR_BITS, CELL_BITS, ZERO, GateBuilder, Number, sign_extend
from coframe.audit.hashing import Words
from coframe.model.expressions import Cell
from coframe.model.formats import STEM_LIMIT, Int32Array
from coframe.model.step_table import BATCH_SIZE, STEM_NAMES, Elementwise, build_step_table
from coframe.protocol.model_config import ModelConfig


@dataclass(frozen=True)
class Circuit:
    """Wires are numbered: ZERO, ONE, the bits of share A, the bits of share B, then the gates."""

    tensors: tuple[str, ...]  # A share's bits are ordered by tensor, then block of 64 rows, then significance.
    share_bit_count: int
    roundings: Words  # For each cell, a constant that party A adds to its share first. That costs no gate.
    gates: Int32Array  # [gate, (is AND rather than XOR, left wire, right wire)]
    and_count: int
    output_wires: Int32Array


def _encode_constant(value: int) -> Number:
    return [value >> index & 1 for index in range(value.bit_length() + 1)]


class _CircuitBuilder(GateBuilder):
    def __init__(self, cells: list[Cell]) -> None:
        self.share_bit_count = CELL_BITS * len(cells)
        super().__init__(cells, 2 * self.share_bit_count)
        self.output_wires: list[int] = []
        for index, cell in enumerate(cells):
            share_a = list(range(2 + CELL_BITS * index, 2 + CELL_BITS * (index + 1)))
            self.values[cell] = self.add_wrapped(share_a, [wire + self.share_bit_count for wire in share_a])

    def require_equal(self, cell: Cell, expected: Number) -> None:
        """Assert the value of `cell`. Later expressions read the shorter `expected` instead."""
        self.output_wires += map(self.xor_bits, self.values[cell], sign_extend(expected, CELL_BITS))
        self.values[cell] = expected

    def require_bit_count(self, cell: Cell, bit_count: int) -> None:
        self.require_equal(cell, self.values[cell][:bit_count])

    def require_magnitude(self, cell: Cell, limit: int) -> None:
        bound = _encode_constant(limit)
        self.require_bit_count(cell, len(bound))
        number = self.values[cell]
        self.output_wires += [self.subtract_exactly(bound, number)[-1], self.add_exactly(bound, number)[-1]]


@cache
def compile_circuits(model: ModelConfig) -> dict[str, Circuit]:
    """Return the circuit of each group of the step table."""
    table, circuits = build_step_table(model), {}
    for group in dict.fromkeys(spec.group for spec in table.tensors.values()):
        names = tuple(name for name, spec in table.tensors.items() if spec.group == group)
        cells = [Cell(name, offset) for name in names for offset in range(0, table.tensors[name].row_count, BATCH_SIZE)]
        builder = _CircuitBuilder(cells)
        for cell in cells:
            if cell.tensor in STEM_NAMES:
                builder.require_magnitude(cell, STEM_LIMIT)
            elif cell.tensor in table.matmuls:
                builder.require_bit_count(cell, ACCUMULATOR_BITS)
                builder.accumulators.add(cell)
        for operation in table.operations:
            if isinstance(operation, Elementwise) and operation.output in names:
                result = builder.compile_expression(operation.expression)
                builder.require_equal(Cell(operation.output, operation.offset), result)
        gates = np.array(list(builder.gate_wires), np.int32)
        output_wires = np.array([wire for wire in builder.output_wires if wire != ZERO], np.int32)
        roundings = np.array(list(builder.roundings.values()), np.uint32).repeat(BATCH_SIZE)
        circuits[group] = Circuit(
            names, builder.share_bit_count, roundings, gates, int(gates[:, 0].sum()), output_wires
        )
    return circuits
