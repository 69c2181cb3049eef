"""Trains a delta and commits to the trace of its computation."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from coframe.audit.committed_run import MAX_REPLAYED_PARAMETER_COUNT, TrainerFactory
from coframe.audit.hashing import DIGEST_WORDS
from coframe.audit.layout import build_trace_layout
from coframe.audit.memory_trace import MemoryTrace, estimate_memory_trace_size
from coframe.audit.merkle import compute_trace_root
from coframe.audit.ranges import RangeMonitor
from coframe.audit.tasks import TaskRunner
from coframe.audit.trace import get_records_size, select_stored_layers, write_trace
from coframe.audit.trace_directory import TraceDirectory, TraceManifest
from coframe.model.data import Transitions
from coframe.model.formats import Int32Array
from coframe.model.layout import get_parameter_count, split_layers
from coframe.model.rounding import Codes, compute_codes, get_rounding_grid
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import Trainer
from coframe.protocol.audit_policy import CheckCounts
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import ModelConfig, Recipe

_SMALL_FILES_SIZE = 1 << 16
_TRAINING_BYTES_PER_PARAMETER = 20  # Starting weights, weights, momentum, both kinds of strips, and the payload.
_TRAINING_BASE_SIZE = 200 << 20  # The batches, the masks, and what the answers need.
_BLOCK_ROW_COUNT = 64  # Keeps the temporary arrays of the rounding in the cache.


@dataclass(frozen=True)
class TrainedDelta:
    delta: Int32Array  # Exact. `build_payload` rounds it.
    trace_root: str
    memory_trace: MemoryTrace | None = None  # Pass it to `Prover`, which otherwise reads the directory.
    range_excess: str | None = None  # Why an audit could refuse the trace, although it is correct.


def get_trace_size(model: ModelConfig, recipe: Recipe, policy: CheckCounts) -> int:
    """Return an upper bound on the bytes that `train_and_commit` and `Prover` write."""
    has_step_records = get_parameter_count(model) > MAX_REPLAYED_PARAMETER_COUNT
    stored_layers = select_stored_layers(model, recipe) if has_step_records else ()
    records_size = get_records_size(model, recipe, frozenset(stored_layers))
    step_size = BATCH_SIZE * (4 * model.feature_width + 2 * model.action_feature_width + 16) + 4 * DIGEST_WORDS
    weights_size = (5 if recipe.has_compact_delta else 8) * get_parameter_count(model)  # With the delta.
    return _SMALL_FILES_SIZE + weights_size + recipe.local_steps * step_size + records_size


def estimate_training_memory(model: ModelConfig) -> int:
    """Return the bytes that training, committing and building the payload need besides a trace in memory."""
    return _TRAINING_BYTES_PER_PARAMETER * get_parameter_count(model) + _TRAINING_BASE_SIZE


def encode_delta(model: ModelConfig, recipe: Recipe, delta: Int32Array) -> Codes:
    """Return the codes that a node decodes from the payload of the exact `delta`."""
    if not recipe.has_compact_delta:
        return delta
    codes = np.empty(len(delta), np.int8)
    layers = split_layers(model, codes), split_layers(model, delta)
    for output, values, step, code_limit in zip(*layers, *get_rounding_grid(model, recipe), strict=True):
        for first in range(0, len(values), _BLOCK_ROW_COUNT):
            output[first : first + _BLOCK_ROW_COUNT] = compute_codes(
                values[first : first + _BLOCK_ROW_COUNT], step, code_limit
            )
    return codes


def train_and_commit(
    model: ModelConfig,
    recipe: Recipe,
    policy: CheckCounts,
    start_weights: Int32Array,
    transitions: Transitions,
    secret: bytes,
    context: bytes,
    directory: Path,
    thread_count: int = 1,
    *,
    memory_budget: int = 0,
    create_trainer: TrainerFactory = Trainer,
    has_step_records: bool | None = None,
) -> TrainedDelta:
    """Train, and durably store in `directory` what `Prover` needs.

    `secret` must be unpredictable and fresh for each call: two audits under one secret can open every share.
    If the trace fits in `memory_budget` bytes, it is also kept in memory, which makes the answers several times faster.
    `has_step_records` overrides the choice between storing the steps and training again.
    """
    files = TraceDirectory(directory)
    directory.mkdir(parents=True, exist_ok=True)
    files.remove_manifest()
    if has_step_records is None:
        has_step_records = get_parameter_count(model) > MAX_REPLAYED_PARAMETER_COUNT
    secret, memory_trace = derive_bytes("trace secret", secret, context), None
    if estimate_memory_trace_size(model, recipe) <= memory_budget:
        layout, runner = build_trace_layout(model, policy.version), TaskRunner(thread_count)
        memory_trace = MemoryTrace(model, recipe, layout, start_weights, context, memory_budget, runner)
    stored_layers = select_stored_layers(model, recipe, memory_trace is not None) if has_step_records else ()
    manifest = TraceManifest(
        model, recipe, policy, secret.hex(), context.hex(), has_step_records, stored_layers, policy.version
    )
    trainer = create_trainer(model, recipe, start_weights, thread_count)
    ranges = RangeMonitor(model, policy.version)
    step_roots = write_trace(files, manifest, trainer, transitions, memory_trace, ranges)
    trainer.weights -= start_weights
    files.save_array("start_weights", start_weights)
    files.save_array("step_roots", step_roots)
    files.save_array("delta", codes := encode_delta(model, recipe, trainer.weights))
    files.save_manifest(manifest)
    memory_trace = memory_trace if memory_trace and memory_trace.is_complete else None
    if memory_trace and recipe.has_compact_delta:  # Exact codes are the array that the caller gets, and may change.
        memory_trace.record_delta(codes)
    return TrainedDelta(
        trainer.weights, compute_trace_root(context, step_roots), memory_trace, ranges.describe_excess()
    )
