"""How the last answer opens strips: a draw opens a whole strip, and a tie only the chunk with its weight.

The cells are sent as residuals from an interpolation between the starting weights and the submitted ones.
"""

from collections.abc import Sequence

import numpy as np

from coframe.audit import _native
from coframe.audit.base_plan import OpeningChoice
from coframe.audit.delta_claim import DeltaPath
from coframe.audit.hashing import DIGEST_WORDS, BoolArray, Words, hash_rows
from coframe.audit.layout import MatmulLayout, get_steps
from coframe.audit.leaves import hash_strips
from coframe.audit.plan import CheckPlan
from coframe.audit.transcript import AnswerReader, AuditError, encode_row_parts
from coframe.model.formats import INT16_LIMIT, Int16Array, Int64Array
from coframe.model.rounding import Codes

PROGRESS_BITS = 8


class OpenedStrips:
    """The opened strips of one matmul, in the order of their `keys`."""

    def __init__(self, matmul: MatmulLayout, plan: CheckPlan, choice: OpeningChoice) -> None:
        self.matmul, self.keys = matmul, choice.strip_keys[matmul.name]
        chunks = np.full(len(self.keys), -1)  # The only opened chunk of each strip, or -1 for all.
        if matmul.chunk_count > 1:
            tie_rows, tie_chunks = self.keys.searchsorted(plan.tie_keys[matmul.name]), plan.tie_chunks[matmul.name]
            chunks[tie_rows] = tie_chunks
            chunks[tie_rows[chunks[tie_rows] != tie_chunks]] = -1
            checks = plan.unit_checks[plan.layout.tensors[matmul.name].group]
            drawn_keys = matmul.build_keys(checks.steps, checks.units)[choice.is_draw_opened[checks.draws]]
            chunks[self.keys.searchsorted(drawn_keys)] = -1
        self.is_chunk_opened: BoolArray = (chunks[:, None] < 0) | (chunks[:, None] == np.arange(matmul.chunk_count))
        self.ranges = np.empty((len(chunks), 3), np.int64)  # strip_range_t of `native/kernels.h`
        self.ranges[:, 0], self.ranges[:, 1] = matmul.get_units(self.keys), np.maximum(chunks, 0) * matmul.chunk_length
        self.ranges[:, 2] = np.minimum((chunks % matmul.chunk_count + 1) * matmul.chunk_length, matmul.strip_length)

    def _gather_cells(self, matrix: Codes | None, factor: int = 1) -> Int16Array:
        """Return the opened cells of `factor` times a layer's `matrix`, in Q12. The other cells are undefined."""
        if matrix is None:
            return np.zeros((len(self.keys), self.matmul.strip_length), np.int16)
        cells = np.empty((len(self.keys), self.matmul.strip_length), np.int16)
        _native.gather_ranges(np.ascontiguousarray(matrix), self.matmul.has_bias, factor, self.ranges, cells)
        return cells

    def _gather_endpoints(self, path: DeltaPath) -> tuple[Int16Array, Int16Array, Int64Array]:
        """Return the starting weights, the delta, and each strip's elapsed share of the step sizes."""
        if (layer := self.matmul.layer) is None:
            return self._gather_cells(None), self._gather_cells(None), np.zeros(len(self.keys), np.int64)
        limits, delta = path.displacement_limits[layer], path.delta_layers[layer]
        progress = (limits[get_steps(self.keys)] << PROGRESS_BITS) // max(1, limits[-1])
        return self._gather_cells(path.start_layers[layer]), self._gather_cells(delta.codes, delta.step), progress

    def _hash_chunks(self, context: bytes, strips: Int16Array, is_selected: BoolArray) -> Words:
        """Return [strip, chunk, word]. The digests of the chunks that are not selected are undefined."""
        digests, length = np.empty((*is_selected.shape, DIGEST_WORDS), np.uint32), self.matmul.chunk_length
        if whole_count := self.matmul.strip_length // length:
            chunks, selection = strips[:, : whole_count * length], is_selected[:, :whole_count]
            rows = chunks.reshape(len(strips), whole_count, length)[selection]
            digests[:, :whole_count][selection] = hash_rows(context, rows)
        if whole_count < self.matmul.chunk_count:
            digests[is_selected[:, -1], -1] = hash_strips(context, strips[is_selected[:, -1], whole_count * length :])
        return digests

    def encode_strips(self, path: DeltaPath, context: bytes, strips: Int16Array) -> Sequence[bytes | Words]:
        """Return the residuals of the opened chunks, and the digests of the others."""
        start, delta, progress = self._gather_endpoints(path)
        predicted = progress.astype(np.int32)[:, None] * delta + (1 << PROGRESS_BITS - 1) >> PROGRESS_BITS
        residuals = strips - predicted - start
        rows = [row[first:end] for row, (_, first, end) in zip(residuals, self.ranges.tolist(), strict=True)]
        is_closed = ~self.is_chunk_opened
        return encode_row_parts(rows), self._hash_chunks(context, strips, is_closed)[is_closed]

    def read_strips(
        self, path: DeltaPath, context: bytes, reader: AnswerReader
    ) -> tuple[Int16Array, Words, list[AuditError]]:
        """Return the strips, whose closed chunks are undefined, their digests, and the errors of the range check."""
        (strips, delta, progress), distances = self._gather_endpoints(path), np.empty((len(self.keys), 2), np.int64)
        reader.read_rows(lambda data: _native.restore_strips(data, self.ranges, delta, progress, strips, distances))
        if self.matmul.layer is None and (largest := distances.max(initial=0)) > INT16_LIMIT:
            raise AuditError("format", f"a strip cell has the magnitude {largest}, expected at most {INT16_LIMIT}")
        digests, is_closed = self._hash_chunks(context, strips, self.is_chunk_opened), ~self.is_chunk_opened
        digests[is_closed] = reader.read_words(int(np.count_nonzero(is_closed)), DIGEST_WORDS)
        return (
            strips,
            digests.reshape(len(strips), self.matmul.chunk_count * DIGEST_WORDS),
            path.check_distances(self.matmul, self.keys, *distances.T),
        )
