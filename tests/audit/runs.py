"""A small committed training run, and its audits."""

from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import numpy as np
from blake3 import blake3

from coframe.audit.commitment import TrainedDelta, train_and_commit
from coframe.audit.prover import Prover
from coframe.audit.scheme import AuditScheme
from coframe.formats import get_round_format
from coframe.model.data import Transitions
from coframe.model.formats import Int32Array
from coframe.model.layout import initialize_weights, split_layers
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.audit_policy import EXCHANGE_COUNT, AuditPolicy, CheckCounts
from coframe.protocol.model_config import Architecture, DeltaEncoding, ModelConfig, Recipe
from coframe.testbed.forgers.detection import round_delta
from tests.audit.version2_responder import create_prover

MODEL = ModelConfig(feature_width=64, action_feature_width=16, hidden_width=128, architecture=Architecture())
VERSION_1_MODEL = ModelConfig(feature_width=32, action_feature_width=16, hidden_width=128)
CONTEXT = bytes(range(32))
SECRET = bytes(range(32, 64))


def derive_seeds(label: object) -> list[bytes]:
    return [blake3(f"{label} {index}".encode()).digest() for index in range(EXCHANGE_COUNT)]


def generate_transitions(model: ModelConfig, step_count: int) -> Transitions:
    """Return features in [-1024, 1024) from BLAKE3, so that pinned vectors do not depend on NumPy's generator."""
    count, width = step_count * BATCH_SIZE, model.feature_width
    stream = blake3(b"transitions").digest(2 * count * (2 * width + model.action_feature_width))
    features = np.frombuffer(stream, np.int16).reshape(count, -1) >> 5
    current, following, actions = (part.copy() for part in np.hsplit(features, [width, 2 * width]))
    return Transitions(current, following, actions, np.arange(count, dtype=np.uint64))


@dataclass
class Run:
    directory: Path
    step_count: int = 8
    model: ModelConfig = MODEL
    policy: CheckCounts = field(default_factory=AuditPolicy)
    context: bytes = CONTEXT
    secret: bytes = SECRET
    has_step_records: bool = False
    thread_count: int = 1
    delta_encoding: DeltaEncoding = "compact"
    memory_budget: int = 0

    @property
    def scheme(self) -> AuditScheme:
        return get_round_format(self.policy.version).audit

    @property
    def recipe(self) -> Recipe:
        return Recipe(self.step_count, delta_encoding=self.delta_encoding, warmup_steps=self.scheme.warmup_steps)

    @cached_property
    def start_weights(self) -> Int32Array:
        return initialize_weights(self.model, 1)

    @cached_property
    def transitions(self) -> Transitions:
        return generate_transitions(self.model, self.step_count)

    @property
    def arguments(self) -> tuple:
        training = (self.model, self.recipe, self.policy, self.start_weights, self.transitions)
        return (*training, self.secret, self.context, self.directory, self.thread_count)

    @cached_property
    def trained(self) -> TrainedDelta:
        return train_and_commit(
            *self.arguments, has_step_records=self.has_step_records, memory_budget=self.memory_budget
        )

    def create_prover(self) -> Prover:
        memory_trace = self.trained.memory_trace
        return create_prover(self.directory, self.thread_count, memory_trace)

    def answer_all(self, seeds: list[bytes]) -> list[bytes]:
        prover = self.create_prover()
        return [prover.answer(index, seed) for index, seed in enumerate(seeds)]

    def verify(self, seeds: list[bytes], answers: list[bytes], **overrides: object) -> None:
        arguments = {
            "start_layers": split_layers(self.model, self.start_weights),
            "delta": round_delta(self.model, self.recipe, self.trained.delta),
            "trace_root": self.trained.trace_root,
            "context": self.context,
        }
        self.scheme.verify_transcript(
            self.model, self.recipe, self.policy, seeds=seeds, answers=answers, **arguments | overrides
        )
