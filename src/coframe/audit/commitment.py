"""Trains a delta and commits to the trace of its computation."""

from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from coframe.audit.committed_run import MAX_REPLAYED_PARAMETER_COUNT, TrainerFactory
from coframe.audit.disclosure import DisclosureError
from coframe.audit.hashing import DIGEST_WORDS
from coframe.audit.merkle import compute_trace_root
from coframe.audit.trace import get_records_size, select_stored_layers, write_trace
from coframe.audit.trace_directory import TraceDirectory, TraceManifest
from coframe.model.data import Transitions
from coframe.model.formats import Int32Array
from coframe.model.layout import get_parameter_count
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import Trainer
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import ModelConfig, Recipe

_SMALL_FILES_SIZE = 1 << 16


@dataclass(frozen=True)
class TrainedDelta:
    delta: Int32Array  # Exact. `build_payload` rounds it.
    trace_root: str


def get_trace_size(model: ModelConfig, recipe: Recipe, policy: AuditPolicy) -> int:
    """Return an upper bound on the bytes that `train_and_commit` and `Prover` write."""
    has_step_records = get_parameter_count(model) > MAX_REPLAYED_PARAMETER_COUNT
    stored_layers = select_stored_layers(model, recipe) if has_step_records else ()
    records_size = get_records_size(model, recipe, frozenset(stored_layers))
    step_size = BATCH_SIZE * (4 * model.feature_width + 2 * model.action_feature_width + 16) + 4 * DIGEST_WORDS
    return _SMALL_FILES_SIZE + 4 * get_parameter_count(model) + recipe.local_steps * step_size + records_size


def train_and_commit(
    model: ModelConfig,
    recipe: Recipe,
    policy: AuditPolicy,
    start_weights: Int32Array,
    transitions: Transitions,
    secret: bytes,
    context: bytes,
    directory: Path,
    thread_count: int = 1,
    *,
    create_trainer: TrainerFactory = Trainer,
    has_step_records: bool | None = None,
) -> TrainedDelta:
    """Train, and durably store in `directory` what `Prover` needs.

    `secret` must be unpredictable and fresh for each call: two audits under one secret can open every share.
    `has_step_records` overrides the choice between storing the steps and training again.
    """
    files = TraceDirectory(directory)
    if files.list_seeds():
        raise DisclosureError(f"{directory} holds a trace whose audit has begun, expected a new directory")
    directory.mkdir(parents=True, exist_ok=True)
    files.remove_manifest()
    if has_step_records is None:
        has_step_records = get_parameter_count(model) > MAX_REPLAYED_PARAMETER_COUNT
    secret = derive_bytes("trace secret", secret, context)
    manifest = TraceManifest(model, recipe, policy, secret.hex(), context.hex(), has_step_records)
    trainer = create_trainer(model, recipe, start_weights, thread_count)
    stored_layers = select_stored_layers(model, recipe) if has_step_records else ()
    manifest = replace(manifest, stored_layers=stored_layers, version=2)
    step_roots = write_trace(files, manifest, trainer, transitions)
    files.save_array("start_weights", start_weights)
    files.save_array("step_roots", step_roots)
    files.save_manifest(manifest)
    trainer.weights -= start_weights
    return TrainedDelta(trainer.weights, compute_trace_root(context, step_roots))
