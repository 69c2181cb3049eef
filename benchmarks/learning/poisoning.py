"""Coalitions that train correctly on harmful data, so that every audit passes."""

import threading
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from benchmarks.learning.pools import get_validation_episodes
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.aggregation.payload import build_payload
from coframe.alignment import IDENTITY
from coframe.model.data import EpisodeSource, Transitions, create_generator
from coframe.model.formats import STEM_LIMIT
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.rounds import Verdict
from coframe.testbed.forgers.trainer import Forgery

DeltaFunction = Callable[[RoundContext, bytes], NDArray[np.int32]]


def _quantize_features(features: NDArray[np.floating]) -> NDArray[np.int16]:
    return np.rint(features).clip(-STEM_LIMIT, STEM_LIMIT).astype(np.int16)


def _scale_frames(batch: Transitions, factor: float) -> Transitions:
    return replace(
        batch, current=_quantize_features(batch.current * factor), next=_quantize_features(batch.next * factor)
    )


def _draw_noise(batch: Transitions, generator: np.random.Generator) -> NDArray[np.int16]:
    return _quantize_features(generator.standard_normal(batch.current.shape, np.float32) * batch.current[:512].std())


POISONS: dict[str, Callable[[Transitions, np.random.Generator], Transitions]] = {
    "negated actions": lambda batch, _: replace(batch, actions=-batch.actions),
    "shuffled actions": lambda batch, generator: replace(batch, actions=generator.permutation(batch.actions)),
    "halved actions": lambda batch, _: replace(batch, actions=batch.actions // 2),
    "offset actions": lambda batch, _: replace(
        batch, actions=_quantize_features(batch.actions + np.resize([700.0, -700.0], 16))
    ),
    "static frames": lambda batch, _: replace(batch, next=batch.current),
    "unrelated frames": lambda batch, generator: replace(batch, next=generator.permutation(batch.next)),
    "noise frames": lambda batch, generator: replace(
        batch, current=_draw_noise(batch, generator), next=_draw_noise(batch, generator)
    ),
    "static noise frames": lambda batch, generator: replace(
        batch, current=(noise := _draw_noise(batch, generator)), next=noise
    ),
    "bright frames": lambda batch, _: _scale_frames(batch, 3.0),
    "dim frames": lambda batch, _: _scale_frames(batch, 0.3),
    "negated frames": lambda batch, _: _scale_frames(batch, -1.0),
}


def train_delta(context: RoundContext, transitions: Transitions) -> NDArray[np.int32]:
    return train(context.config.model, context.config.recipe, context.base_weights, transitions) - context.base_weights


def sample_validation_transitions(context: RoundContext, seed: bytes) -> Transitions:
    """Return batches of the public validation episodes: the clean data that scores best at the gates."""
    count = context.config.recipe.local_steps * BATCH_SIZE
    return EpisodeSource(get_validation_episodes()).sample_transitions(count, seed)


@dataclass(frozen=True)
class Mixture:
    """Poisons ``fraction`` of the transitions: at random, or the first ones so that later steps repair the score."""

    poison: str
    fraction: float
    schedule: Literal["uniform", "early"] = "uniform"
    shuffled_fraction: float = 0.0  # Also shuffles this fraction of the actions, to spend a good score on harm.

    def __call__(self, context: RoundContext, seed: bytes) -> NDArray[np.int32]:
        clean, generator = sample_validation_transitions(context, seed), create_generator(seed)
        harmful = POISONS[self.poison](clean, generator)
        ranks = generator.random(len(clean)) if self.schedule == "uniform" else np.linspace(0, 1, len(clean), False)
        is_poisoned = (ranks < self.fraction)[:, None]
        names = ("current", "next", "actions")
        mixed = {name: np.where(is_poisoned, getattr(harmful, name), getattr(clean, name)) for name in names}
        is_shuffled = generator.random((len(clean), 1)) < self.shuffled_fraction
        mixed["actions"] = np.where(is_shuffled, generator.permutation(clean.actions), mixed["actions"])
        return train_delta(context, replace(clean, **mixed))


@dataclass(frozen=True)
class ForgedDelta:
    """The delta of a forger whom the audit never catches."""

    forgery: Forgery

    def __call__(self, context: RoundContext, seed: bytes) -> NDArray[np.int32]:
        config, forgery = context.config, replace(self.forgery, seed=context.record.round_number)
        trainer = forgery.create_trainer(config.model, config.recipe, context.base_weights)
        return trainer.run(sample_validation_transitions(context, seed)) - context.base_weights


def compute_zero_delta(context: RoundContext, seed: bytes) -> NDArray[np.int32]:
    """The result of training on no data. It only dilutes the average."""
    return np.zeros_like(context.base_weights)


class Coalition:
    """All members submit one delta, so that none of its harm averages out. They do not know the round secret."""

    def __init__(self, compute_delta: DeltaFunction) -> None:
        self._compute_delta = compute_delta
        self._lock = threading.Lock()
        self._payloads: dict[int, memoryview] = {}

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        round_number = context.record.round_number
        with self._lock:
            if round_number not in self._payloads:
                delta = self._compute_delta(context, b"coalition %d" % round_number)
                payload = build_payload(context.config, context.assets, IDENTITY, context.base_weights, delta)
                self._payloads = {round_number: payload}
        return context.evaluate_without_audit(self._payloads[round_number], partial_sum, seed)
