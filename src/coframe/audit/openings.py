"""The columns, strips and Merkle nodes that a check plan needs, copied from a trace one step at a time."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.hashing import DIGEST_WORDS, Words
from coframe.audit.layout import LEAF_MASK, TraceLayout, get_steps
from coframe.model.formats import Int16Array, Int32Array, Int64Array
from coframe.model.kernels import PANEL_WIDTH, PackedMatrix
from coframe.protocol.errors import IntegrityError

_NODE_SOURCE, _BLINDING_SOURCE, _FIRST_TENSOR_SOURCE = range(3)
_ABSENT = np.empty(0, np.int32)


class Openings:
    """Rows follow the sorted keys. A column has its example rows and its first blinding row, in the clear."""

    def __init__(
        self,
        layout: TraceLayout,
        column_keys: Mapping[str, Int64Array],
        strip_keys: Mapping[str, Int64Array],
        node_keys: Int64Array,
        step_roots: Words,
    ) -> None:
        self.layout, self.column_keys, self.strip_keys, self._step_roots = layout, column_keys, strip_keys, step_roots
        self.node_keys, tensors, matmuls = node_keys, layout.tensors.values(), layout.matmuls.values()
        word_count = len(node_keys) * DIGEST_WORDS
        word_count += sum(len(column_keys[tensor.name]) * tensor.column_length for tensor in tensors)
        word_count += sum(len(strip_keys[matmul.name]) * matmul.strip_word_count for matmul in matmuls)
        self._words, self._used_word_count = np.empty(word_count, np.int32), 0
        self._job_parts: list[tuple[Int64Array, Int32Array]] = []

        nodes, outputs = self._allocate_rows(len(node_keys), DIGEST_WORDS)
        self.nodes: Words = nodes.view(np.uint32)
        self._add_jobs(node_keys, (_NODE_SOURCE, 4, 1, DIGEST_WORDS), (node_keys & LEAF_MASK) * DIGEST_WORDS, outputs)
        self.columns: dict[str, Int32Array] = {}
        for source, tensor in enumerate(tensors, _FIRST_TENSOR_SOURCE):
            keys, item_size = column_keys[tensor.name], 4 if tensor.is_accumulator else 2
            self.columns[tensor.name], outputs = self._allocate_rows(len(keys), tensor.column_length)
            self._add_jobs(keys, (source, item_size, tensor.width, tensor.row_count), tensor.get_units(keys), outputs)
            self._add_jobs(keys, (_BLINDING_SOURCE, 4, 1, 1), keys & LEAF_MASK, outputs + tensor.row_count)
        self.strips: dict[str, Int16Array] = {}
        for source, matmul in enumerate(matmuls, _FIRST_TENSOR_SOURCE + len(tensors)):
            keys, pair_count = strip_keys[matmul.name], matmul.strip_word_count
            pairs, outputs = self._allocate_rows(len(keys), pair_count)
            self.strips[matmul.name] = pairs.view(np.int16)[:, : matmul.strip_length]
            panels, lanes = np.divmod(matmul.get_units(keys), PANEL_WIDTH)
            self._add_jobs(
                keys, (source, 4, PANEL_WIDTH, pair_count), panels * pair_count * PANEL_WIDTH + lanes, outputs
            )

        steps = np.concatenate([part_steps for part_steps, _ in self._job_parts])
        self._jobs = np.concatenate([jobs for _, jobs in self._job_parts]).take(steps.argsort(kind="stable"), axis=0)
        self._job_bounds: list[int] = [0, *np.bincount(steps, minlength=len(step_roots)).cumsum().tolist()]
        self._job_parts.clear()

    def _allocate_rows(self, row_count: int, word_count: int) -> tuple[Int32Array, Int64Array]:
        """Return the rows, and the offset of each."""
        start, self._used_word_count = self._used_word_count, self._used_word_count + row_count * word_count
        rows = self._words[start : self._used_word_count].reshape(row_count, word_count)
        return rows, np.arange(start, self._used_word_count, word_count)

    def _add_jobs(
        self,
        keys: Int64Array,
        fields: tuple[int, int, int, int],
        source_offsets: Int64Array,
        output_offsets: Int64Array,
    ) -> None:
        """Add one copy_job_t of `native/kernels.h` for each key. `fields` are its first four."""
        jobs = np.empty((len(keys), len(fields) + 2), np.int32)
        jobs[:, :-2], jobs[:, -2], jobs[:, -1] = fields, source_offsets, output_offsets
        self._job_parts.append((get_steps(keys), jobs))

    def is_step_needed(self, step: int) -> bool:
        return self._job_bounds[step] < self._job_bounds[step + 1]

    def copy_step(
        self,
        step: int,
        nodes: Words,
        blinding: Words,
        tensors: Mapping[str, NDArray[Any]],
        strips: Mapping[str, PackedMatrix],
    ) -> None:
        """The caller fills the rows of any tensor or matmul that it leaves out."""
        actual, expected = nodes[-1].tobytes(), self._step_roots[step].tobytes()
        if actual != expected:
            raise IntegrityError(f"step {step} of the trace has the root {actual.hex()}, expected {expected.hex()}")
        sources = [tensors.get(tensor.name, _ABSENT) for tensor in self.layout.tensors.values()]
        sources += [strips[name].data if name in strips else _ABSENT for name in self.layout.matmuls]
        jobs = self._jobs[self._job_bounds[step] : self._job_bounds[step + 1]]
        _native.copy_items((nodes, blinding, *sources), jobs, self._words)
