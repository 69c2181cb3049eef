"""Where each column and strip of a training step lies in the step's Merkle tree.

A key names one leaf of one step: `step << 32 | leaf`. Its 8 bytes are also the input that derives the leaf's secrets.
"""

import math
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.histories import WeightCells
from coframe.audit.seed_trees import ShareKey
from coframe.model.formats import Int32Array, Int64Array
from coframe.model.step_table import BATCH_SIZE, build_step_table
from coframe.protocol.audit_policy import count_narrow_input_checks
from coframe.protocol.model_config import ModelConfig

BLINDING_ROW_COUNT = 2  # One for each matmul that reads a tensor; `latent` feeds two.
MAX_ROW_COUNT = 2 * BATCH_SIZE
LEAF_MASK = (1 << 32) - 1
BIAS_KEY = -1  # In place of a column: the constant bias input. It has all bits set.

_Weight = TypeVar("_Weight", np.int16, np.int32)


class _TreeShape(NamedTuple):
    chunk_length: int  # Each run of this many cells of a strip has a digest, so that a tie opens only one.
    separate_section_ratio: (
        float  # From this ratio of inputs to outputs, a matmul's operand leaves its group's section.
    )


_TREE_SHAPES = {2: _TreeShape(1 << 20, 8), 3: _TreeShape(512, math.inf)}
"""By format version."""


def get_steps(keys: Int64Array) -> Int64Array:
    return keys >> 32


@dataclass(frozen=True)
class LeafRange:
    """One leaf for each unit, from `leaf_offset`."""

    name: str
    width: int
    leaf_offset: int

    def build_keys(self, steps: Int64Array, units: Int64Array) -> Int64Array:
        return steps << 32 | units + self.leaf_offset

    def get_units(self, keys: Int64Array) -> Int64Array:
        return (keys & LEAF_MASK) - self.leaf_offset


@dataclass(frozen=True)
class TensorLayout(LeafRange):
    """The columns of a tensor. A committed column is its example rows, then its blinding rows."""

    row_count: int
    is_accumulator: bool
    group: str  # In each step, all columns of one unit of a group are opened with the same choice of shares.

    @property
    def column_length(self) -> int:
        return self.row_count + BLINDING_ROW_COUNT


@dataclass(frozen=True)
class MatmulLayout(LeafRange):
    """The strips of a matmul. `name` is also that of its output tensor."""

    layer: int | None
    has_bias: bool
    row_count: int
    operands: tuple[tuple[TensorLayout, int], ...]  # Each with the position of its first unit in a strip.
    operand_width: int
    mixture_offset: int
    blinding_index: int
    chunk_length: int

    @property
    def strip_length(self) -> int:
        return self.operand_width + self.has_bias

    @property
    def strip_word_count(self) -> int:
        return (self.strip_length + 1) // 2

    @property
    def chunk_count(self) -> int:
        return -(-self.strip_length // self.chunk_length)

    @property
    def mixture_slice(self) -> slice:
        return slice(self.mixture_offset, self.mixture_offset + self.operand_width)

    def list_repeated_operands(self) -> list[tuple[TensorLayout, int]]:
        """Return one entry of `operands` for each further input check that a draw of format version 3 makes."""
        count = count_narrow_input_checks(self.operand_width, self.width)
        return [item for item in self.operands for _ in range(-(-count * item[0].width // self.operand_width) - 1)]

    def locate_cells(self, cells: WeightCells) -> tuple[Int64Array, Int64Array]:
        """Return the unit of each cell's strip, or -1 if no strip has the cell, and the cell's position in it."""
        units, positions = (cells.columns, cells.rows) if self.has_bias else (cells.rows, cells.columns)
        return np.where((cells.layers == self.layer) & (units < self.width), units, -1), positions

    def select_strips(self, matrix: Int32Array, units: Int64Array, dtype: type[_Weight]) -> NDArray[_Weight]:
        """Return [unit, position] from a layer's `matrix`: its columns going forward, its rows going backward.

        `dtype` selects int32 master weights or int16 forward weights.
        """
        strips = np.empty((len(units), self.strip_length), dtype)
        _native.gather_strips(np.ascontiguousarray(matrix), self.has_bias, units, strips)
        return strips


@dataclass(frozen=True)
class TraceLayout:
    tensors: dict[str, TensorLayout]
    matmuls: dict[str, MatmulLayout]
    groups: dict[str, TensorLayout]  # The first tensor of each group.
    activation_names: tuple[str, ...]  # The trainer's int16 tensors.
    column_count: int
    leaf_count: int
    mixture_length: int
    tree_positions: Int32Array  # The position of each leaf in the tree.
    position_count: int
    version: int

    def get_share_key(self, context: bytes) -> ShareKey:
        return ShareKey(context, self.version)

    def locate_leaves(self, keys: Int64Array) -> Int64Array:
        """Replace the leaf in each key by its position in the tree."""
        located: Int64Array = keys & ~LEAF_MASK | self.tree_positions[keys & LEAF_MASK]
        return located

    @property
    def moment_matmul(self) -> MatmulLayout | None:
        """The matmul whose strips a `Moment` operation computes, if the loss has one."""
        return next((matmul for matmul in self.matmuls.values() if matmul.layer is None), None)

    def find_tensor(self, key: int) -> TensorLayout:
        return next(tensor for tensor in reversed(self.tensors.values()) if tensor.leaf_offset <= key & LEAF_MASK)

    def get_strip_columns(self, strip_keys: dict[str, Int64Array]) -> dict[str, Int64Array]:
        """Return the keys of the accumulator columns that the strips of each matmul produce."""
        offsets = {name: self.tensors[name].leaf_offset - self.matmuls[name].leaf_offset for name in strip_keys}
        return {name: keys + offsets[name] for name, keys in strip_keys.items()}

    def list_group_tensors(self, group: str) -> list[TensorLayout]:
        return [tensor for tensor in self.tensors.values() if tensor.group == group]

    def describe_group_masks(self, group: str) -> Int64Array:
        """Return [tensor, (label of its shares, row count)]."""
        return np.array([(tensor.leaf_offset, tensor.row_count) for tensor in self.list_group_tensors(group)])

    def locate_factors(self, cells: WeightCells) -> tuple[Int64Array, Int64Array]:
        """Return the leaves of the two columns whose product is each cell's gradient. The bias input is BIAS_KEY."""
        left, right = np.full(len(cells.layers), BIAS_KEY), cells.columns.copy()
        for matmul in self.matmuls.values():
            if matmul.has_bias and matmul.layer is not None:
                is_in_layer = cells.layers == matmul.layer
                right[is_in_layer] += self.tensors[f"gradient{matmul.layer}"].leaf_offset
                for tensor, offset in matmul.operands:
                    selection = is_in_layer & (cells.rows >= offset) & (cells.rows < offset + tensor.width)
                    left[selection] = cells.rows[selection] + (tensor.leaf_offset - offset)
        return left, right

    def list_operand_leaves(self) -> Int32Array:
        """Return the leaf of the column behind each mixture entry."""
        operands = [tensor for matmul in self.matmuls.values() for tensor, _ in matmul.operands]
        return np.concatenate([tensor.leaf_offset + np.arange(tensor.width, dtype=np.int32) for tensor in operands])


def _arrange_leaves(
    tensors: dict[str, TensorLayout], matmuls: dict[str, MatmulLayout], shape: _TreeShape
) -> Int32Array:
    """Order the tree by group, then unit, then leaf, because leaves that are opened together then share a path.

    An operand that gets many input checks of its own is a separate section after the groups.
    A strip has the position of its accumulator column, because one digest covers both.
    """
    narrowing = [item for item in matmuls.values() if item.operand_width >= shape.separate_section_ratio * item.width]
    separate_names = [matmul.operands[0][0].name for matmul in narrowing]
    group_names = list(dict.fromkeys(tensor.group for tensor in tensors.values()))
    sections: list[int] = []
    units: list[int] = []
    for name in tensors:
        is_separate = name in separate_names
        section = (
            len(group_names) + separate_names.index(name) if is_separate else group_names.index(tensors[name].group)
        )
        sections += [section] * tensors[name].width
        units += range(tensors[name].width)
    positions = np.argsort(np.lexsort((units, sections))).astype(np.int32)
    shared = [positions[tensors[name].leaf_offset :][: tensors[name].width] for name in matmuls]
    return np.concatenate([positions, *shared])


@cache
def build_trace_layout(model: ModelConfig, version: int = 3) -> TraceLayout:
    """Number the leaves: the columns of the step table, then the strips."""
    table, shape = build_step_table(model), _TREE_SHAPES[version]
    tensors: dict[str, TensorLayout] = {}
    groups: dict[str, TensorLayout] = {}
    leaf_count = 0
    for name, spec in table.tensors.items():
        tensors[name] = TensorLayout(name, spec.width, leaf_count, spec.row_count, name in table.matmuls, spec.group)
        groups.setdefault(spec.group, tensors[name])
        leaf_count += spec.width

    matmuls: dict[str, MatmulLayout] = {}
    column_count, mixture_length = leaf_count, 0
    for name, matmul in table.matmuls.items():
        widths = [tensors[operand].width for operand in matmul.operands]
        matmuls[name] = MatmulLayout(
            name=name,
            width=tensors[name].width,
            leaf_offset=leaf_count,
            layer=matmul.layer,
            has_bias=matmul.has_bias,
            row_count=tensors[name].row_count,
            operands=tuple((tensors[operand], sum(widths[:index])) for index, operand in enumerate(matmul.operands)),
            operand_width=sum(widths),
            mixture_offset=mixture_length,
            # Two mixtures with one blinding row would disclose their difference.
            blinding_index=sum(earlier.operands[0][0].name == matmul.operands[0] for earlier in matmuls.values()),
            chunk_length=shape.chunk_length,
        )
        leaf_count += tensors[name].width
        mixture_length += sum(widths)
    activation_names = tuple(name for name in table.tensors if name not in table.matmuls)
    if readers := [name for name, matmul in matmuls.items() if matmul.blinding_index >= BLINDING_ROW_COUNT]:
        raise ValueError(f"the operand of {readers[0]} feeds more than {BLINDING_ROW_COUNT} matmuls")
    positions = _arrange_leaves(tensors, matmuls, shape)
    return TraceLayout(
        tensors,
        matmuls,
        groups,
        activation_names,
        column_count,
        leaf_count,
        mixture_length,
        positions,
        int(positions.max()) + 1,
        version,
    )
