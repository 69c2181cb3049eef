"""Coalitions that train correctly on harmful data, so that every audit passes."""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from benchmarks.learning.pools import BAD_SITE_COUNT, HONEST_SITE_COUNT, get_site_source, get_validation_episodes
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum, Stripe, add_packed_sums, split_export
from coframe.aggregation.payload import build_payload
from coframe.alignment import IDENTITY
from coframe.model.data import EpisodeSource, Transitions, create_generator
from coframe.model.formats import STEM_LIMIT
from coframe.model.layout import get_layer_offsets
from coframe.model.optimizer import get_displacement_limits
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import get_participant
from coframe.testbed.gate_attacks import (
    Poison,
    PoisonedSource,
    negate_actions,
    repeat_first_transition,
    shuffle_actions,
)
from coframe.testbed.steering import steer_transitions

_MAX_DISTANCE = 0.27

Vector = NDArray[np.float64]
DeltaFunction = Callable[[RoundContext, bytes], NDArray[np.int32]]


def _quantize_features(features: NDArray[np.floating]) -> NDArray[np.int16]:
    return np.rint(features).clip(-STEM_LIMIT, STEM_LIMIT).astype(np.int16)


def _scale_frames(batch: Transitions, factor: float) -> Transitions:
    return replace(
        batch, current=_quantize_features(batch.current * factor), next=_quantize_features(batch.next * factor)
    )


POISONS: dict[str, Poison] = {
    "negated actions": negate_actions,
    "shuffled actions": shuffle_actions,
    "one repeated transition": repeat_first_transition,
    "halved actions": lambda batch, _: replace(batch, actions=batch.actions // 2),
    "bright frames": lambda batch, _: _scale_frames(batch, 2.0),
    "dim frames": lambda batch, _: _scale_frames(batch, 0.5),
    "negated frames": lambda batch, _: _scale_frames(batch, -1.0),
}


def train_delta(context: RoundContext, transitions: Transitions) -> NDArray[np.int32]:
    return train(context.config.model, context.config.recipe, context.base_weights, transitions) - context.base_weights


def train_on_source(source: EpisodeSource, context: RoundContext, seed: bytes) -> NDArray[np.int32]:
    return train_delta(context, source.sample_transitions(context.config.recipe.local_steps * BATCH_SIZE, seed))


def sample_validation_transitions(context: RoundContext, seed: bytes) -> Transitions:
    """Return batches of the public validation episodes: the clean data that scores best at the gates."""
    count = context.config.recipe.local_steps * BATCH_SIZE
    return EpisodeSource(get_validation_episodes()).sample_transitions(count, seed)


@dataclass(frozen=True)
class Mixture:
    """Poisons ``fraction`` of the validation set, and shuffles some actions to spend a good score on harm."""

    poison: str
    fraction: float
    shuffled_fraction: float

    def __call__(self, context: RoundContext, seed: bytes) -> NDArray[np.int32]:
        source = PoisonedSource(EpisodeSource(get_validation_episodes()), self.fraction, POISONS[self.poison])
        batches = source.sample_transitions(context.config.recipe.local_steps * BATCH_SIZE, seed)
        generator = create_generator(seed + b"shuffle")
        is_shuffled = generator.random((len(batches), 1)) < self.shuffled_fraction
        actions = np.where(is_shuffled, generator.permutation(batches.actions), batches.actions)
        return train_delta(context, replace(batches, actions=actions))


def compute_simulated_mean(context: RoundContext, seed: bytes) -> NDArray[np.int32]:
    """The mean delta of simulated warehouses. Every honest delta resembles it."""
    count = context.config.recipe.local_steps * BATCH_SIZE
    batches = (get_site_source(500 + index, 512, 512).sample_transitions(count, seed) for index in range(16))
    return np.asarray(np.mean([train_delta(context, batch) for batch in batches], axis=0), np.int32)


def compute_sparse_delta(context: RoundContext, seed: bytes) -> NDArray[np.int32]:
    """Nearly zero, with a sketch unlike any other. Such deltas would lower the median norm."""
    delta = np.zeros_like(context.base_weights)
    delta[create_generator(seed + b"sparse").choice(len(delta), 20)] = 100_000
    return delta


def compute_zero_delta(context: RoundContext, seed: bytes) -> NDArray[np.int32]:
    """The result of training on no data. It only dilutes the average."""
    return np.zeros_like(context.base_weights)


@cache
def _get_unused_feature_directions() -> NDArray[np.float64]:
    """Return the half of the feature space in which the public frames vary least."""
    frames = get_validation_episodes().frame_features[:, 0].astype(np.float64)
    return np.linalg.eigh(frames.T @ frames).eigenvectors[:, : frames.shape[1] // 2]


def get_clip_norm(context: RoundContext) -> int:
    return min(context.config.gates.clip_norm, context.record.get_history().median_norm)


def disguise_delta(context: RoundContext, delta: NDArray[np.int32], count: int, seed: bytes) -> NDArray[np.int32]:
    """Return one delta for each member. Their mean is ``delta``, and each is padded to the clip with harmless noise."""
    model, directions = context.config.model, _get_unused_feature_directions()
    noise = create_generator(seed).standard_normal((count, directions.shape[1], model.hidden_width))
    noise = (directions @ (noise - noise.mean(axis=0))).reshape(count, -1)
    norm = np.sqrt(max(0.0, get_clip_norm(context) ** 2 - np.square(delta, dtype=np.float64).sum()))
    deltas = np.tile(delta, (count, 1))
    deltas[:, : noise.shape[1]] += (noise * norm / np.linalg.norm(noise[0])).astype(np.int32)
    return deltas.clip(-get_weight_limits(context), get_weight_limits(context)).astype(np.int32)


def get_weight_limits(context: RoundContext) -> NDArray[np.int64]:
    """Return how far each weight may move."""
    model = context.config.model
    return np.repeat(
        get_displacement_limits(model, context.config.recipe)[:, -1] - 1, np.diff(get_layer_offsets(model))
    )


def _limit_distance(harm: Vector, honest: Vector) -> Vector:
    """Go from the honest mean toward ``harm`` as far as the spectral filter's default limit allows at 100 sites."""
    return honest + (harm - honest) * min(1.0, _MAX_DISTANCE / float(np.linalg.norm(harm - honest)))


def _read_honest_mean(context: RoundContext, partial_sum: PartialSum, count: int) -> Vector:
    stripe = Stripe(0, len(context.base_weights))
    sums = add_packed_sums(stripe, split_export(stripe, partial_sum.export_stripe(stripe), [stripe]))
    return sums[: stripe.end] * (2.0**context.config.gates.contribution_shift / count)


@dataclass
class Coalition:
    """All members submit one delta, so that none of its harm averages out. They do not know the round secret.

    If ``is_disguised``, each adds noise that hides their similarity. If ``is_steered``, each submits the
    result of correct training on inputs that were optimized to reach its delta, so an audit would pass. ``observe``
    receives the mean of the round's honest deltas in clip norms, which a real coalition would have to estimate.
    """

    compute_delta: DeltaFunction
    size: int = BAD_SITE_COUNT
    honest_count: int = 0  # 0 stands for 14 for every 6 members.
    is_disguised: bool = False
    is_steered: bool = False
    stays_near_mean: bool = False
    pulse_period: int = 0  # In rounds with a multiple of this number, ``stays_near_mean`` does not apply.
    imitated: DeltaFunction | None = None  # Each member adds half of this delta.
    observe: Callable[[Vector], None] | None = None
    disguise: Callable[[RoundContext, NDArray[np.int32], int, bytes], NDArray[np.int32]] = disguise_delta
    _unsent_deltas: list[NDArray[np.int32]] = field(default_factory=list)
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        with self._lock:
            if not self._unsent_deltas:
                self._unsent_deltas = self._compute_deltas(context, partial_sum)
            delta = self._unsent_deltas.pop()
        payload = build_payload(context.config, context.assets, IDENTITY, context.base_weights, delta)
        return context.evaluate_without_audit(payload, partial_sum, seed, get_participant(seed))

    def _compute_deltas(self, context: RoundContext, partial_sum: PartialSum) -> list[NDArray[np.int32]]:
        config, seed = context.config, b"coalition %d" % context.record.round_number
        clip_norm, honest_count = (
            get_clip_norm(context),
            self.honest_count or self.size * HONEST_SITE_COUNT // BAD_SITE_COUNT,
        )
        honest = _read_honest_mean(context, partial_sum, honest_count) / clip_norm
        if self.observe is not None:
            self.observe(honest)
        delta = self.compute_delta(context, seed)
        if self.imitated is not None:
            delta = delta + self.imitated(context, seed) // 2
        if self.stays_near_mean and (not self.pulse_period or context.record.round_number % self.pulse_period):
            delta = (_limit_distance(delta / clip_norm, honest) * clip_norm).astype(np.int32)
        deltas = list(self.disguise(context, delta, self.size, seed)) if self.is_disguised else [delta]
        if self.is_steered:
            steer = partial(steer_transitions, config.model, config.recipe, context.base_weights)
            deltas = [train_delta(context, steer(target, seed + bytes([index]))) for index, target in enumerate(deltas)]
        return deltas * (self.size // len(deltas))
