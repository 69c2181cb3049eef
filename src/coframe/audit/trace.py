"""Writes a trace while the site trains, and reads it again for each of the first two answers.

A prover trains again, but without the *stored layers*. For those, each step stores the int16 tensors that they produce
and the Merkle leaves of their accumulators. The few strips that an audit opens are replayed from the tensors.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cached_property, partial
from typing import BinaryIO, Protocol

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.committed_run import CommittedRun, TrainerFactory
from coframe.audit.hashing import DIGEST_TYPE, DIGEST_WORDS, Words
from coframe.audit.layout import TensorLayout, build_trace_layout
from coframe.audit.masks import assign_tree_ranges, expand_masks
from coframe.audit.memory_trace import MemoryTrace
from coframe.audit.merkle import count_subtrees
from coframe.audit.openings import Openings
from coframe.audit.ranges import RangeMonitor
from coframe.audit.step_commitment import StepCommitter
from coframe.audit.strip_replay import StripReplayer
from coframe.audit.summaries import StepSummaries
from coframe.audit.tasks import TaskRunner
from coframe.audit.trace_directory import TraceDirectory, TraceManifest
from coframe.model.data import Transitions
from coframe.model.formats import Int64Array
from coframe.model.layout import get_layer_shapes, get_parameter_count
from coframe.model.optimizer import get_step_sizes
from coframe.model.partial_trainer import PartialTrainer, list_given_tensors
from coframe.model.trainer import Observer, Trainer
from coframe.protocol.errors import IntegrityError
from coframe.protocol.model_config import ModelConfig, Recipe

# Storing every layer makes the answers several times faster. Above this bound on the records, disk wear matters more.
MAX_COMPLETE_RECORDS_SIZE = 800_000_000
_LARGE_LAYER_DIVISOR = 8  # A layer is large if it has at least this fraction of the parameters.
_MAX_MAPPED_SIZE = 1 << 30  # The pages of a file that have been read count as resident until it is unmapped.
_LEAF_RECORD_WORDS = DIGEST_WORDS + 1  # The leaf and the column's first blinding word.


def _is_complete(model: ModelConfig, stored_layers: frozenset[int]) -> bool:
    """A trace of every layer trades disk space for quick answers: it has every leaf, and unpacked tensors."""
    return len(stored_layers) == len(get_layer_shapes(model))


def _list_stored_tensors(model: ModelConfig, stored_layers: frozenset[int]) -> list[TensorLayout]:
    """Return the tensors whose leaves are stored."""
    layout = build_trace_layout(model)
    if _is_complete(model, stored_layers):
        return list(layout.tensors.values())
    return [layout.tensors[name] for name, matmul in layout.matmuls.items() if matmul.layer in stored_layers]


def _list_stored_leaves(model: ModelConfig, stored_layers: frozenset[int]) -> Int64Array:
    tensors = _list_stored_tensors(model, stored_layers)
    return np.concatenate([np.arange(0), *(tensor.leaf_offset + np.arange(tensor.width) for tensor in tensors)])


def get_records_size(model: ModelConfig, recipe: Recipe, stored_layers: frozenset[int]) -> int:
    """Return an upper bound on the bytes of the stored tensors, leaves and subtree roots."""
    layout = build_trace_layout(model)
    tensors = [layout.tensors[name] for name in list_given_tensors(model, stored_layers)]
    tensor_size = sum(tensor.row_count * tensor.width // 64 * (2 * 64 + 3) for tensor in tensors)
    word_count = _LEAF_RECORD_WORDS * len(_list_stored_leaves(model, stored_layers))
    return recipe.local_steps * (tensor_size + 4 * (word_count + DIGEST_WORDS * count_subtrees(layout.position_count)))


def select_stored_layers(model: ModelConfig, recipe: Recipe, is_fallback: bool = False) -> tuple[int, ...]:
    """A fallback serves only after a restart, so it stores as little as the time to answer allows."""
    sizes = [rows * columns for rows, columns in get_layer_shapes(model)]
    if not is_fallback and get_records_size(model, recipe, frozenset(range(len(sizes)))) <= MAX_COMPLETE_RECORDS_SIZE:
        return tuple(range(len(sizes)))
    minimum = min(max(sizes), get_parameter_count(model) // _LARGE_LAYER_DIVISOR)
    return tuple(layer for layer, size in enumerate(sizes) if size >= minimum)


def create_committer(
    manifest: TraceManifest, runner: TaskRunner, omitted_tensors: Sequence[TensorLayout] = ()
) -> StepCommitter:
    secret, context = bytes.fromhex(manifest.secret), bytes.fromhex(manifest.context)
    layout = build_trace_layout(manifest.model, manifest.policy.version)
    ranges = assign_tree_ranges(manifest.model, manifest.recipe.local_steps, manifest.policy)
    tensors = [tensor for tensor in layout.tensors.values() if tensor not in omitted_tensors]
    masks = expand_masks(ranges, tensors, secret, layout.get_share_key(context), runner)
    return StepCommitter(layout, secret, context, masks, runner)


class _TraceWriter:
    """With several threads, a step's tree and its writes overlap with the training of the next step."""

    def __init__(
        self,
        manifest: TraceManifest,
        thread_count: int,
        files: tuple[BinaryIO, ...],
        executor: ThreadPoolExecutor,
        memory_trace: MemoryTrace | None,
    ) -> None:
        (self._subtree_file, self._tensor_file, self._leaf_file), self._executor = files, executor
        self.committer = create_committer(manifest, TaskRunner(thread_count))
        self._tensor_names = list_given_tensors(manifest.model, manifest.get_stored_layers())
        self._leaves = _list_stored_leaves(manifest.model, manifest.get_stored_layers())
        self._encode_tensor = (
            np.ndarray.tobytes if _is_complete(manifest.model, manifest.get_stored_layers()) else _native.pack_tensor
        )
        self._pending: Future[None] | None = None
        self._memory_trace = memory_trace
        self.step_roots = np.empty((manifest.recipe.local_steps, DIGEST_WORDS), np.uint32)

    def commit_step(self, trainer: Trainer) -> None:
        committer = self.committer
        tasks: list[Callable[[], bytes | None]] = [*committer.list_leaf_tasks(trainer)]
        tasks += [partial(self._encode_tensor, trainer.tensors[name]) for name in self._tensor_names]
        if self._memory_trace:
            tasks.insert(0, partial(self._memory_trace.record_tensors, trainer))
        tensors = [result for result in committer.runner.run_tasks(tasks) if result]
        if committer.runner.thread_count == 1:
            self._finish_step(trainer.step, committer.nodes, committer.blinding, tensors)
            return
        self.wait_for_writes()
        arguments = trainer.step, committer.nodes.copy(), committer.blinding.copy(), tensors
        self._pending = self._executor.submit(self._finish_step, *arguments)

    def wait_for_writes(self) -> None:
        if self._pending is not None:
            self._pending.result()

    def _finish_step(self, step: int, nodes: Words, blinding: Words, tensors: list[bytes]) -> None:
        layout = self.committer.layout
        _native.build_tree(self.committer.context, nodes, layout.position_count)
        self.step_roots[step] = nodes[-1]
        if self._memory_trace:
            self._memory_trace.record_tree(step, nodes, blinding)
        self._subtree_file.write(nodes[self.committer.subtree_slice].data)
        if tensors:
            self._tensor_file.writelines(tensors)
            leaves = nodes.take(layout.tree_positions[self._leaves], axis=0)
            self._leaf_file.write(np.column_stack([leaves, blinding[self._leaves]]).data)


def write_trace(
    files: TraceDirectory,
    manifest: TraceManifest,
    trainer: Trainer,
    transitions: Transitions,
    memory_trace: MemoryTrace | None,
    ranges: RangeMonitor,
) -> Words:
    """Run `trainer`, and return the root of each step."""
    with (
        files.create_file(files.get_array_path("subtree_roots")) as subtree_file,
        files.create_file(files.get_array_path("tensors")) as tensor_file,
        files.create_file(files.get_array_path("leaves")) as leaf_file,
        ThreadPoolExecutor(1, "trace") as executor,
    ):
        writer = _TraceWriter(
            manifest, trainer.thread_count, (subtree_file, tensor_file, leaf_file), executor, memory_trace
        )

        def observe_step(trainer: Trainer) -> None:
            writer.commit_step(trainer)
            ranges.observe_step(trainer)

        trainer.run(transitions, observe_step)
        writer.wait_for_writes()
    files.save_transitions(transitions)
    return writer.step_roots


class Trace(Protocol):
    """A committed training run."""

    def summarize_steps(self, summaries: StepSummaries) -> None:
        """Set `summaries.gradients`."""

    def get_mixtures(self, summaries: StepSummaries, steps: Int64Array) -> Words:
        """Return the unblinded mixtures of `steps`. Call it after `summarize_steps`."""

    def get_blinding_rows(self) -> Words | None:
        """Return the first blinding row [step, leaf] of every column, or None if the trace does not hold them."""

    def fill_openings(self, openings: Openings) -> None: ...


class ReplayedTrace(ABC):
    """A trace that is read by running its steps again."""

    @abstractmethod
    def visit_steps(self, observer: Observer) -> None:
        """Call `observer` for each step in order. Its trainer has at least the int16 tensors."""

    def summarize_steps(self, summaries: StepSummaries) -> None:
        self.visit_steps(summaries.add_step)

    def get_mixtures(self, summaries: StepSummaries, steps: Int64Array) -> Words:
        return summaries.mixtures[steps]

    def get_blinding_rows(self) -> Words | None:
        return None


class DirectoryTrace(ReplayedTrace):
    """The trace that `write_trace` stored. `create_trainer` repeats the run if no layer is stored."""

    def __init__(
        self,
        files: TraceDirectory,
        manifest: TraceManifest,
        run: CommittedRun,
        create_trainer: TrainerFactory,
        thread_count: int,
    ) -> None:
        self._files, self._manifest, self._run, self._create_trainer = files, manifest, run, create_trainer
        self._runner, self._stored_layers = TaskRunner(thread_count), manifest.get_stored_layers()

    @cached_property
    def _tensor_data(self) -> NDArray[np.uint8]:
        """Both passes share one mapping, so that each page faults once."""
        return self._files.map_array("tensors", np.uint8, (-1,))

    def visit_steps(self, observer: Observer) -> None:
        run, transitions = self._run, self._files.load_transitions(self._run.model)
        arguments = run.model, run.recipe, run.start_weights, self._runner.thread_count
        if not self._stored_layers:
            self._create_trainer(*arguments).run(transitions, observer)
            return
        data, offset, first_mapped_offset = self._tensor_data, 0, 0
        names, is_complete = (
            list_given_tensors(run.model, self._stored_layers),
            _is_complete(run.model, self._stored_layers),
        )

        def load_tensor(trainer: Trainer, name: str) -> int:
            """Return the bytes consumed, or 0 if they are invalid."""
            tensor = trainer.tensors[name]
            if not is_complete:
                return _native.unpack_tensor(data, tensor)
            if len(data) < tensor.nbytes:
                return 0
            cells = data[: tensor.nbytes].view(np.int16).reshape(tensor.shape)
            if trainer.table.operations:  # They are bound to the trainer's own buffers.
                tensor[:] = cells
            else:
                trainer.tensors[name] = cells
            return tensor.nbytes

        def load_tensors(trainer: Trainer) -> None:
            nonlocal data, offset, first_mapped_offset
            if offset - first_mapped_offset > _MAX_MAPPED_SIZE:
                del self._tensor_data
                data, first_mapped_offset = self._tensor_data[offset:], offset
            for name in names:
                if not (size := load_tensor(trainer, name)):
                    raise IntegrityError(
                        f"tensors.bin in {self._files.path} has no valid {name} of step {trainer.step}"
                    )
                data, offset = data[size:], offset + size

        PartialTrainer(*arguments, self._stored_layers).replay(transitions, load_tensors, observer)

    def fill_openings(self, openings: Openings) -> None:
        run, layout = self._run, openings.layout
        committer = create_committer(self._manifest, self._runner, _list_stored_tensors(run.model, self._stored_layers))
        leaves, step_sizes = _list_stored_leaves(run.model, self._stored_layers), get_step_sizes(run.model, run.recipe)
        records, positions = np.empty((len(leaves), _LEAF_RECORD_WORDS), np.uint32), layout.tree_positions[leaves]
        replayers = [
            StripReplayer(matmul, openings, run.start_layers, step_sizes)
            for matmul in layout.matmuls.values()
            if matmul.layer in self._stored_layers
        ]
        subtree_shape = (run.recipe.local_steps, *committer.subtree_roots.shape)
        open_step = committer.create_opener(openings, self._files.map_array("subtree_roots", np.uint32, subtree_shape))

        def observe_step(trainer: Trainer) -> None:
            if openings.is_step_needed(step := trainer.step):
                self._files.read_record("leaves", step, records)
                committer.nodes.view(DIGEST_TYPE)[positions, 0] = records[:, :-1].view(DIGEST_TYPE)[:, 0]
                committer.blinding[leaves] = records[:, -1]
                open_step(trainer)
            self._runner.run_tasks([partial(replayer.replay_step, step, trainer.tensors) for replayer in replayers])

        self.visit_steps(observe_step)
