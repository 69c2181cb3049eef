"""Where each column and strip of a training step lies in the step's Merkle tree.

A key names one leaf of one step: `step << 32 | leaf`. Its 8 bytes are also the input that derives the leaf's secrets.
"""

from dataclasses import dataclass
from functools import cache
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.model.formats import Int32Array, Int64Array
from coframe.model.step_table import BATCH_SIZE, build_step_table
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, ModelConfig

BLINDING_ROW_COUNT = 2  # One for each matmul that reads a tensor; `latent` feeds two.
MAX_ROW_COUNT = 2 * BATCH_SIZE
LEAF_MASK = (1 << 32) - 1

# The audit cannot check the product of a column with itself, so the moments use a second sharing of `latent`.
LATENT_COPY = "latent_copy"

_Weight = TypeVar("_Weight", np.int16, np.int32)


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

    @property
    def strip_length(self) -> int:
        return self.operand_width + self.has_bias

    @property
    def mixture_slice(self) -> slice:
        return slice(self.mixture_offset, self.mixture_offset + self.operand_width)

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
    leaf_count: int
    mixture_length: int
    tree_positions: Int32Array  # The position of each leaf in the tree.

    def locate_leaves(self, keys: Int64Array) -> Int64Array:
        """Replace the leaf in each key by its position in the tree."""
        located: Int64Array = keys & ~LEAF_MASK | self.tree_positions[keys & LEAF_MASK]
        return located


def _arrange_leaves(tensors: dict[str, TensorLayout], matmuls: dict[str, MatmulLayout]) -> Int32Array:
    """Order the tree by group, then unit, then leaf. The operands of narrowing matmuls follow in separate sections."""
    narrowing = [item for item in matmuls.values() if item.layer is not None and item.width == DEFAULT_LATENT_WIDTH]
    separate_names = [matmul.operands[0][0].name for matmul in narrowing]
    group_names = list(dict.fromkeys(tensor.group for tensor in tensors.values()))
    sections: list[int] = []
    units: list[int] = []
    for name in (*tensors, *matmuls):
        is_separate = name in separate_names
        section = (
            len(group_names) + separate_names.index(name) if is_separate else group_names.index(tensors[name].group)
        )
        sections += [section] * tensors[name].width
        units += range(tensors[name].width)
    return np.argsort(np.lexsort((units, sections))).astype(np.int32)


@cache
def build_trace_layout(model: ModelConfig) -> TraceLayout:
    """Number the leaves: the columns of the step table, those of LATENT_COPY, then the strips."""
    table = build_step_table(model)
    tensors: dict[str, TensorLayout] = {}
    groups: dict[str, TensorLayout] = {}
    leaf_count = 0
    for name in (*table.tensors, LATENT_COPY):
        source = "latent" if name == LATENT_COPY else name
        spec = table.tensors[source]
        group = name if name == LATENT_COPY else spec.group
        tensors[name] = TensorLayout(name, spec.width, leaf_count, spec.row_count, group)
        groups.setdefault(group, tensors[name])
        leaf_count += spec.width

    matmuls: dict[str, MatmulLayout] = {}
    mixture_length = 0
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
        )
        leaf_count += tensors[name].width
        mixture_length += sum(widths)
    return TraceLayout(tensors, matmuls, groups, leaf_count, mixture_length, _arrange_leaves(tensors, matmuls))
