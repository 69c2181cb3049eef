"""A trace on disk, for models that take too long to train again for each answer.

A step's record holds the int16 tensors, the covariance strips and the Merkle leaves: 7 MB on the `full` preset, where
the weight strips and accumulators would add 85 MB. The few strips that an audit opens are replayed from the stored
tensors, and each opened accumulator column is recomputed from its strip.
"""

from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.hashing import DIGEST_WORDS
from coframe.audit.layout import MatmulLayout, TraceLayout, build_trace_layout
from coframe.audit.merkle import allocate_tree
from coframe.audit.openings import Openings
from coframe.audit.step_commitment import StepCommitter
from coframe.audit.strip_replay import StripReplayer
from coframe.audit.tasks import TaskRunner
from coframe.model.formats import Int16Array, Int32Array
from coframe.model.optimizer import get_step_sizes
from coframe.model.trainer import Trainer
from coframe.protocol.errors import IntegrityError
from coframe.protocol.model_config import ModelConfig, Recipe

ActivationVisitor = Callable[[int, tuple[Int16Array, ...]], None]


def build_record_type(layout: TraceLayout) -> np.dtype[np.void]:
    covariance = layout.matmuls["covariance"]
    tensors = [layout.tensors[name] for name in layout.activation_names]
    return np.dtype(
        [
            *((tensor.name, np.int16, (tensor.row_count, tensor.width)) for tensor in tensors),
            ("covariance_strips", np.int16, (covariance.strip_length, covariance.width)),
            ("leaves", np.uint32, (layout.leaf_count, DIGEST_WORDS)),
            ("blinding", np.uint32, (layout.column_count,)),
        ]
    )


def write_step_record(file: BinaryIO, trainer: Trainer, committer: StepCommitter) -> None:
    layout = committer.layout
    fields: list[NDArray[Any]] = [trainer.tensors[name] for name in layout.activation_names]
    fields += [trainer.strips["covariance"].unpack(), committer.nodes[: layout.leaf_count], committer.blinding]
    for field in fields:
        file.write(np.ascontiguousarray(field).data)


class StoredTrace:
    def __init__(
        self,
        model: ModelConfig,
        recipe: Recipe,
        context: bytes,
        start_layers: Sequence[Int32Array],
        path: Path,
        thread_count: int,
    ) -> None:
        self._layout, self._context, self._start_layers = build_trace_layout(model, 1), context, start_layers
        self._step_sizes, self._thread_count = get_step_sizes(model, recipe), thread_count
        record_type = build_record_type(self._layout)
        actual_size, expected_size = path.stat().st_size, recipe.local_steps * record_type.itemsize
        if actual_size != expected_size:
            raise IntegrityError(f"{path} has {actual_size} bytes, expected {expected_size}")
        records = np.asarray(np.memmap(path, record_type, "r"))
        fields = {name: records[name] for name in record_type.names or ()}
        self._records = [{name: field[step] for name, field in fields.items()} for step in range(len(records))]

    def visit_activations(self, visitor: ActivationVisitor) -> None:
        for step, record in enumerate(self._records):
            visitor(step, tuple([record[name] for name in self._layout.activation_names]))

    def fill_openings(self, openings: Openings) -> None:
        # One matmul at a time, so that its replayed strips stay in the cache from step to step.
        replays = [partial(self._replay_strips, matmul, openings) for matmul in self._layout.matmuls.values()]
        TaskRunner(self._thread_count).run_tasks([partial(self._copy_steps, openings), *replays])

    def _copy_steps(self, openings: Openings) -> None:
        leaf_count, nodes = self._layout.leaf_count, allocate_tree(self._layout.leaf_count)
        for step, record in enumerate(self._records):
            if openings.is_step_needed(step):
                nodes[:leaf_count] = record["leaves"]
                _native.build_tree(self._context, nodes, leaf_count)
                openings.copy_step(step, nodes, record["blinding"], record, {})

    def _replay_strips(self, matmul: MatmulLayout, openings: Openings) -> None:
        replayer = StripReplayer(matmul, openings, self._start_layers, self._step_sizes)
        for step, record in enumerate(self._records):
            replayer.replay_step(step, record)
