"""A trace in memory, from which a site answers without training again.

It holds the bit-packed int16 tensors, every Merkle leaf and the upper tree levels of each step, and a few checkpoints
of the optimizer. The opened strips and accumulator columns are replayed from the last checkpoint before their step.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from coframe.audit import _native
from coframe.audit.hashing import DIGEST_TYPE, DIGEST_WORDS, Words, hash_rows, sort_distinct
from coframe.audit.layout import BIAS_KEY, LEAF_MASK, MatmulLayout, TraceLayout, build_trace_layout, get_steps
from coframe.audit.masks import LANE_COUNT
from coframe.audit.merkle import SUBTREE_LEVEL, get_level_offsets
from coframe.audit.openings import Openings
from coframe.audit.summaries import StepSummaries
from coframe.audit.tasks import TaskRunner
from coframe.model.formats import BIAS_INPUT, Int16Array, Int32Array, Int64Array
from coframe.model.kernels import allocate_aligned, multiply_matrices
from coframe.model.layout import get_layer_shapes, split_layers
from coframe.model.optimizer import get_step_sizes
from coframe.model.rounding import Codes
from coframe.model.trainer import Trainer
from coframe.protocol.model_config import ModelConfig, Recipe

MAX_CHECKPOINT_COUNT = 3  # A checkpoint takes 8 bytes a parameter, and is optional.
MIN_CHECKPOINT_INTERVAL = 14  # Steps.
# A layer with this ratio of its sides has strips as long as a square one, in a fraction of the memory.
_NARROW_LAYER_RATIO, _NARROW_INTERVAL_DIVISOR = 16, 4
_EXPECTED_BITS_PER_CELL = 10  # Of 16. `full` needs 9.4, and `small` 11.4.
_LINE_SIZE = 4 * LANE_COUNT
_PADDING_LINE_COUNT = 64  # The bindings require room for a group of the largest size at every offset.
_BIAS_GROUP = BIAS_INPUT << 32  # A group_t of `native/vector_kernels.h` with this minimum and no bits.


def _count_step_lines(model: ModelConfig) -> int:
    """Return the lines that one step takes at 16 bits a cell."""
    layout = build_trace_layout(model)
    tensors = [layout.tensors[name] for name in layout.activation_names]
    return sum(2 * tensor.row_count * tensor.width for tensor in tensors) // _LINE_SIZE


def _get_fixed_step_size(model: ModelConfig) -> int:
    """Return the bytes of one step's leaves, upper nodes, blinding words and group table."""
    layout = build_trace_layout(model)
    offsets = get_level_offsets(layout.position_count)
    node_count = layout.position_count + offsets[-1] + 1 - offsets[SUBTREE_LEVEL]
    return 4 * DIGEST_WORDS * node_count + 5 * layout.column_count


def estimate_memory_trace_size(model: ModelConfig, recipe: Recipe, bits_per_cell: int = _EXPECTED_BITS_PER_CELL) -> int:
    """Return the bytes of a trace without checkpoints."""
    tensor_size = _count_step_lines(model) * _LINE_SIZE
    return recipe.local_steps * (_get_fixed_step_size(model) + tensor_size * bits_per_cell // 16) + tensor_size


def _list_checkpoint_steps(model: ModelConfig, recipe: Recipe) -> list[range]:
    """Return the steps of each layer."""
    interval = max(MIN_CHECKPOINT_INTERVAL, -(-recipe.local_steps // (MAX_CHECKPOINT_COUNT + 1)))
    intervals = [
        -(-interval // _NARROW_INTERVAL_DIVISOR) if max(shape) >= _NARROW_LAYER_RATIO * min(shape) else interval
        for shape in get_layer_shapes(model)
    ]
    return [range(item, recipe.local_steps, item) for item in intervals]


def estimate_complete_memory_trace_size(model: ModelConfig, recipe: Recipe) -> int:
    layers = zip(get_layer_shapes(model), _list_checkpoint_steps(model, recipe), strict=True)
    checkpoint_size = sum(8 * row_count * width * len(steps) for (row_count, width), steps in layers)
    return estimate_memory_trace_size(model, recipe, 12) + checkpoint_size


class MemoryTrace:
    """Uses at most `budget` bytes. It drops its checkpoints if they do not fit, and then everything."""

    def __init__(
        self,
        model: ModelConfig,
        recipe: Recipe,
        layout: TraceLayout,
        start_weights: Int32Array,
        context: bytes,
        budget: int,
        runner: TaskRunner,
    ) -> None:
        self._model, self._context, self._budget, self._runner = model, context, budget, runner
        self._layout, self._step_sizes, step_count = layout, get_step_sizes(model, recipe), recipe.local_steps
        self._start_layers, self._offsets = split_layers(model, start_weights), get_level_offsets(layout.position_count)
        # The column of each leaf of an int16 tensor. The last entry is that of BIAS_KEY.
        self._columns, column_count = np.zeros(layout.column_count + 1, np.int64), 0
        for tensor in map(layout.tensors.__getitem__, layout.activation_names):
            self._columns[tensor.leaf_offset :][: tensor.width] = column_count + np.arange(tensor.width)
            column_count += tensor.width
        self._columns[BIAS_KEY] = column_count
        self._fixed_size, self._step_line_count = step_count * _get_fixed_step_size(model), _count_step_lines(model)
        line_count = min(step_count * self._step_line_count, max(0, budget - self._fixed_size) // _LINE_SIZE)
        self._lines = allocate_aligned((line_count + _PADDING_LINE_COUNT, LANE_COUNT), np.uint32)
        self._groups = np.full((step_count, column_count // LANE_COUNT + 1), _BIAS_GROUP, np.uint64)
        self._leaves = np.empty((step_count, layout.position_count), DIGEST_TYPE)
        self._upper_nodes = np.empty((step_count, self._offsets[-1] + 1 - self._offsets[SUBTREE_LEVEL]), DIGEST_TYPE)
        self._blinding = np.empty((step_count, layout.column_count), np.uint32)
        # The weights and the momenta before a step, by layer and step.
        self._checkpoints: dict[tuple[int, int], tuple[Int32Array, Int32Array]] = {}
        self._checkpoint_steps = _list_checkpoint_steps(model, recipe)
        # Mapping these two from the directory costs the last answer more in page faults than all of its other work.
        self.start_weights = start_weights
        self.delta: Codes | None = None
        self._moment_strips: list[Int16Array] = []
        self._used_line_count, self.is_complete = 0, True

    @property
    def size(self) -> int:
        checkpoint_size = sum(2 * weights.nbytes for weights, _ in self._checkpoints.values())
        delta_size = 0 if self.delta is None else self.delta.nbytes
        return self._fixed_size + self._used_line_count * _LINE_SIZE + checkpoint_size + delta_size

    def record_tensors(self, trainer: Trainer) -> None:
        step = trainer.step
        self.is_complete &= self._used_line_count + self._step_line_count + _PADDING_LINE_COUNT <= len(self._lines)
        if not self.is_complete:
            return
        for layer in [layer for layer, steps in enumerate(self._checkpoint_steps) if step in steps]:
            weights, momenta = (split_layers(self._model, flat)[layer] for flat in (trainer.weights, trainer.momentum))
            if self.size + 2 * weights.nbytes <= self._budget:
                self._checkpoints[layer, step] = weights.copy(), momenta.copy()
        while self._checkpoints and self.size + self._step_line_count * _LINE_SIZE > self._budget:
            self._checkpoints.popitem()
        tensors = tuple([trainer.tensors[name] for name in self._layout.activation_names])
        self._used_line_count = _native.pack_groups(
            tensors, self._lines, self._used_line_count, self._groups[step, :-1]
        )
        if matmul := self._layout.moment_matmul:
            self._moment_strips.append(trainer.strips[matmul.name].unpack())

    def record_tree(self, step: int, nodes: Words, blinding: Words) -> None:
        if self.is_complete:
            digests = nodes.view(DIGEST_TYPE)[:, 0]
            self._leaves[step], self._blinding[step] = digests[: self._layout.position_count], blinding
            self._upper_nodes[step] = digests[self._offsets[SUBTREE_LEVEL] :]

    def record_delta(self, delta: Codes) -> None:
        if self.size + delta.nbytes <= self._budget:
            self.delta = delta

    def summarize_steps(self, summaries: StepSummaries) -> None:
        layout = self._layout
        row_counts = np.array([layout.tensors[f"gradient{layer}"].row_count for layer in range(len(self._step_sizes))])
        left, right = layout.locate_factors(summaries.cells)
        jobs = np.stack([self._columns[left], self._columns[right], row_counts[summaries.cells.layers]], axis=1)
        count, multiply = self._runner.thread_count, partial(_native.multiply_packed_columns, self._lines)
        parts = zip(np.array_split(self._groups, count), np.array_split(summaries.gradients, count), strict=True)
        self._runner.run_tasks([partial(multiply, groups, jobs, gradients) for groups, gradients in parts])

    def get_mixtures(self, summaries: StepSummaries, steps: Int64Array) -> Words:
        matmuls = self._layout.matmuls.values()
        groups = self._columns[self._layout.list_operand_leaves()[::LANE_COUNT]] // LANE_COUNT
        row_counts = np.repeat(
            [item.row_count for item in matmuls], [item.operand_width // LANE_COUNT for item in matmuls]
        )
        jobs, mixtures = (
            np.stack([groups, row_counts], axis=1),
            np.empty((len(steps), len(groups) * LANE_COUNT), np.uint32),
        )
        for step, mixture in zip(steps.tolist(), mixtures, strict=True):
            _native.mix_groups(self._lines, self._groups[step, None], jobs, summaries.coefficients[step], mixture)
        return mixtures

    def get_blinding_rows(self) -> Words:
        return self._blinding

    def _gather_columns(self, steps: Int64Array, leaves: Int64Array, row_count: int) -> Int16Array:
        cells = np.empty((len(steps), row_count), np.int16)
        _native.gather_columns(self._lines, self._groups, steps, self._columns[leaves], cells)
        return cells

    def fill_openings(self, openings: Openings) -> None:
        tasks: list[Callable[[], None]] = [partial(self._fill_nodes, openings.node_keys, openings.nodes)]
        for name, tensor in self._layout.tensors.items():
            keys, output = openings.column_keys[name], openings.columns[name]
            steps, leaves = get_steps(keys), keys & LEAF_MASK
            output[:, tensor.row_count] = self._blinding[steps, leaves].view(np.int32)
            if tensor.is_accumulator:
                tasks.append(partial(self._fill_matmul, self._layout.matmuls[name], openings))
            else:
                output[:, : tensor.row_count] = self._gather_columns(steps, leaves, tensor.row_count)
        self._runner.run_tasks(tasks)

    def _fill_matmul(self, matmul: MatmulLayout, openings: Openings) -> None:
        """Every opened strip has its accumulator column among the openings."""
        keys = openings.column_keys[matmul.name]
        steps, units = get_steps(keys), self._layout.tensors[matmul.name].get_units(keys)
        if matmul.layer is None:
            strips, columns = self._multiply_moment_strips(matmul, steps, units)
        else:
            strips, columns = self._replay_strips(matmul, matmul.layer, steps[::-1].copy(), units[::-1].copy())
            strips, columns = strips[::-1], columns[::-1]
        openings.columns[matmul.name][:, : matmul.row_count] = columns
        rows = matmul.build_keys(steps, units).searchsorted(openings.strip_keys[matmul.name])
        openings.strips[matmul.name][:] = strips[rows]

    def _multiply_moment_strips(
        self, matmul: MatmulLayout, steps: Int64Array, units: Int64Array
    ) -> tuple[Int16Array, Int32Array]:
        leaves = np.append(self._layout.list_operand_leaves()[matmul.mixture_slice], BIAS_KEY)
        strips = np.empty((len(steps), matmul.strip_length), np.int16)
        columns = np.empty((len(steps), matmul.row_count), np.int32)
        for index, (step, unit) in enumerate(zip(steps.tolist(), units.tolist(), strict=True)):
            strips[index] = self._moment_strips[step][:, unit]
            operand = self._gather_columns(np.full(len(leaves), step), leaves, matmul.row_count)
            columns[index] = multiply_matrices(strips[index, None], operand)[0]
        return strips, columns

    def _replay_strips(
        self, matmul: MatmulLayout, layer: int, steps: Int64Array, units: Int64Array
    ) -> tuple[Int16Array, Int32Array]:
        """Return the strips and the accumulator columns of `units` in `steps`, which are in descending order."""
        layout = self._layout
        leaves = np.append(
            layout.list_operand_leaves()[matmul.mixture_slice][::LANE_COUNT], [BIAS_KEY][: matmul.has_bias]
        )
        groups = self._columns[leaves.astype(np.int64)] // LANE_COUNT
        # A strip's gradient is the column of its own unit times the whole tensor on the layer's other side.
        own_side = (
            layout.tensors[f"gradient{layer}"] if matmul.has_bias else layout.matmuls[f"forward{layer}"].operands[0][0]
        )
        factors = self._columns[own_side.leaf_offset + units]
        strips = np.empty((len(steps), matmul.strip_length), np.int16)
        columns, start = np.empty((len(steps), matmul.row_count), np.int32), 0
        for first_step in [*(step for index, step in reversed(self._checkpoints) if index == layer), 0]:
            part = slice(start, start := int(np.count_nonzero(steps >= first_step)))
            if part.start == part.stop:
                continue
            if first_step:
                matrices = self._checkpoints[layer, first_step]
                weights, momenta = (matmul.select_strips(matrix, units[part], np.int32) for matrix in matrices)
            else:
                weights = matmul.select_strips(self._start_layers[layer], units[part], np.int32)
                momenta = np.zeros_like(weights)
            period = slice(first_step, steps[part.start] + 1)
            trace = self._lines, self._groups[period], self._step_sizes[layer, period]
            jobs = groups, steps[part] - first_step, factors[part], weights, momenta
            _native.replay_strips(*trace, *jobs, strips[part], columns[part])
        return strips, columns

    def _fill_nodes(self, keys: Int64Array, output: Words) -> None:
        """The nodes below SUBTREE_LEVEL are hashed again. Their subtrees are those of the leaves among `keys`."""
        steps, offsets, digests = get_steps(keys), np.array(self._offsets), output.view(DIGEST_TYPE)[:, 0]
        levels = offsets.searchsorted(keys & LEAF_MASK, side="right") - 1
        level_keys, is_upper = keys - offsets[levels], levels >= SUBTREE_LEVEL
        digests[is_upper] = self._upper_nodes[steps[is_upper], (keys[is_upper] & LEAF_MASK) - offsets[SUBTREE_LEVEL]]
        subtrees = sort_distinct(keys[levels == 0] >> SUBTREE_LEVEL << SUBTREE_LEVEL)
        known_keys = (subtrees[:, None] + np.arange(1 << SUBTREE_LEVEL)).ravel()
        # Every width is a multiple of a subtree's leaf count, so only the upper levels have padding.
        nodes = self._leaves[get_steps(known_keys), known_keys & LEAF_MASK]
        for level in range(SUBTREE_LEVEL):
            digests[levels == level] = nodes[known_keys.searchsorted(level_keys[levels == level])]
            nodes = hash_rows(self._context, nodes.view(np.uint32).reshape(-1, 2 * DIGEST_WORDS)).view(DIGEST_TYPE)[
                :, 0
            ]
            known_keys = known_keys[::2] & ~LEAF_MASK | (known_keys[::2] & LEAF_MASK) >> 1
