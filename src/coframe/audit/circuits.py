"""Compiles the elementwise operations of a group of tensors to constraints `left AND right = result` on wires.

All constraints hold exactly if the masked columns of one unit, plus their masks, are valid. Every tensor must get a
value here, which is both its range check and its tie to its inputs:

- A stem feature lies within +-STEM_LIMIT.
- An accumulator has at most the bit count that the prover declares. The mixture checks tie it to its operands.
- Any other tensor equals the expression of its `Elementwise` operation.

Few declared bits give short numbers throughout, and a number of under 16 bits needs no gates for its saturation.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from coframe.audit.gate_builder import ACCUMULATOR_BITS, CELL_BITS, ZERO, GateBuilder, Number
from coframe.audit.hashing import Words
from coframe.model.expressions import Cell
from coframe.model.formats import STEM_LIMIT, WEIGHT_BITS, Int32Array, Int64Array
from coframe.model.step_table import BATCH_SIZE, STEM_NAMES, Elementwise, StepTable, build_step_table
from coframe.protocol.model_config import ModelConfig

MIN_ACCUMULATOR_BITS = WEIGHT_BITS + 5  # The shifts of a leaky activation's gradient leave one bit.

# The sections of the input wires. Each has CELL_BITS wires for every 64 rows of every tensor.
MASKED, BORROW, MASK, VALUE = _SECTIONS = range(4)
"""MASKED is the committed cell plus `Circuit.addends`, and BORROW a function of it: both are public. MASK is the cell's
mask. VALUE is the cell itself plus its addend, and is used for stem features and accumulators only."""


@dataclass(frozen=True)
class Circuit:
    """The *free wires* are the inputs and then the AND gates. Every other wire is an XOR of those."""

    cell_bit_count: int  # The size of one section.
    addends: Words  # For each cell: its rounding constant, plus an offset that makes it non-negative.
    bit_counts: Words  # For each cell, the bits of its value.
    gates: Int32Array  # [gate, (is AND rather than XOR, left wire, right wire)]
    and_count: int
    constraints: Int32Array  # [(left, right, result), constraint]
    mask_wires: Int64Array  # The free wires of MASK below a cell's bit count. Those above occur in results only.
    secret_wires: Int64Array  # `mask_wires`, the used wires of VALUE, and the AND gates.

    @property
    def free_wire_count(self) -> int:
        return len(_SECTIONS) * self.cell_bit_count + self.and_count

    def get_section(self, section: int) -> slice:
        return slice(section * self.cell_bit_count, (section + 1) * self.cell_bit_count)


def count_accumulator_bits(cells: Int32Array) -> int:
    """Return the bit count to declare for `cells`. Cells that exceed the largest one fail their circuit check."""
    magnitude = max(int(cells.max(initial=0)) + (1 << WEIGHT_BITS), -int(cells.min(initial=0)) - 1)
    return min(max(magnitude.bit_length() + 1, MIN_ACCUMULATOR_BITS), ACCUMULATOR_BITS)


class _ConstraintBuilder(GateBuilder):
    def __init__(self, cells: list[Cell]) -> None:
        super().__init__(cells, len(_SECTIONS) * CELL_BITS * len(cells))
        self.cells = cells
        self.constraints: list[tuple[int, int, int]] = []
        self.mask_wires: list[int] = []
        self.value_wires: list[int] = []

    def get_inputs(self, section: int, cell: Cell) -> Number:
        first_wire = 2 + CELL_BITS * (section * len(self.cells) + self.cells.index(cell))
        return list(range(first_wire, first_wire + CELL_BITS))

    def declare_value(self, cell: Cell, bit_count: int) -> None:
        *bits, top_bit = self.get_inputs(VALUE, cell)[:bit_count]
        self.value_wires += [*bits, top_bit]
        self.values[cell] = [*bits, self.invert_bit(top_bit)]

    def declare_stem_feature(self, cell: Cell) -> None:
        """STEM_LIMIT is a power of two, so it is the only valid value whose two top bits differ."""
        self.declare_value(cell, STEM_LIMIT.bit_length() + 1)
        *bits, limit_bit, sign = self.values[cell]
        self.constraints += [(self.xor_bits(limit_bit, sign), bit, ZERO) for bit in (*bits, sign)]

    def tie_to_commitment(self, cell: Cell) -> None:
        """Require masked + mask = value modulo 2**32. With the sum known, each carry is an XOR and costs no wire."""
        masked, borrow, mask = (self.get_inputs(section, cell) for section in (MASKED, BORROW, MASK))
        total = [*self.values[cell][:-1], self.invert_bit(self.values[cell][-1])]
        self.mask_wires += mask[: len(total)]
        lefts, rights = list(map(self.xor_bits, total, masked)), list(map(self.xor_bits, total, mask))
        carries = list(map(self.xor_bits, lefts, mask))
        self.constraints.append((ZERO, ZERO, carries[0]))
        self.constraints += zip(lefts, rights, map(self.xor_bits, carries, carries[1:]), strict=False)
        # The upper bits of the sum are zero: those of the mask are ~masked after a carry, and otherwise -masked.
        has_no_carry = self.invert_bit(self.xor_bits(carries[-1], self.and_bits(lefts[-1], rights[-1])))
        for index in range(len(total), CELL_BITS):
            difference = self.invert_bit(self.xor_bits(mask[index], masked[index]))
            self.constraints.append((has_no_carry, borrow[index], difference))


def build_circuit(table: StepTable, group: str, accumulator_bits: tuple[int, ...]) -> Circuit:
    """`accumulator_bits` has the declared bit count of each accumulator of `group`."""
    names = [name for name, spec in table.tensors.items() if spec.group == group]
    declared = dict(zip([name for name in names if name in table.matmuls], accumulator_bits, strict=True))
    cells = [Cell(name, offset) for name in names for offset in range(0, table.tensors[name].row_count, BATCH_SIZE)]
    builder = _ConstraintBuilder(cells)
    for cell in cells:
        if cell.tensor in STEM_NAMES:
            builder.declare_stem_feature(cell)
        elif cell.tensor in declared:
            builder.declare_value(cell, declared[cell.tensor])
            builder.accumulators.add(cell)
    for operation in table.operations:
        if isinstance(operation, Elementwise) and operation.output in names:
            builder.values[Cell(operation.output, operation.offset)] = builder.compile_expression(operation.expression)
    for cell in cells:
        if cell not in builder.values:
            raise ValueError(f"{cell} has no definition, expected a stem feature or the output of an operation")
        builder.tie_to_commitment(cell)

    and_gates = [(left, right, wire) for (is_and, left, right), wire in builder.gate_wires.items() if is_and]
    bit_counts = np.array([len(builder.values[cell]) for cell in cells], np.uint32)
    addends = np.array(list(builder.roundings.values()), np.uint32) + (1 << bit_counts - 1)
    inputs = np.array(builder.mask_wires + builder.value_wires) - 2
    return Circuit(
        cell_bit_count=CELL_BITS * len(cells),
        addends=addends.repeat(BATCH_SIZE),
        bit_counts=bit_counts.repeat(BATCH_SIZE),
        gates=np.array(list(builder.gate_wires), np.int32),
        and_count=len(and_gates),
        constraints=np.array(builder.constraints + and_gates, np.int32).T.copy(),
        mask_wires=inputs[: len(builder.mask_wires)],
        secret_wires=np.concatenate([inputs, builder.input_count + np.arange(len(and_gates))]),
    )


@lru_cache(maxsize=512)
def _compile_circuit(model: ModelConfig, group: str, accumulator_bits: tuple[int, ...]) -> Circuit:
    return build_circuit(build_step_table(model), group, accumulator_bits)


def compile_circuits(model: ModelConfig, accumulator_bits: dict[str, int]) -> dict[str, Circuit]:
    """Return the circuit of each group, for the declared bit count of each matmul."""
    groups: dict[str, list[int]] = {}
    for name, spec in build_step_table(model).tensors.items():
        groups.setdefault(spec.group, []).extend([accumulator_bits[name]] if spec.is_accumulator else [])
    return {group: _compile_circuit(model, group, tuple(bits)) for group, bits in groups.items()}
