"""Prediction error on episodes, relative to the error of predicting no change.

A model with a decoder g gets the feature ratio, whose target and divisor no weight can change:

    sum |g(predicted z[h]) - g(z[0]) - (f[h] - f[0])|^2 / sum |f[h] - f[0]|^2

A model without one, as in format version 1, gets the same ratio with its latents in place of the features.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.networks import borrow_network
from coframe.model.data import Episodes
from coframe.model.network import Network, Weights
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.gate_config import MIN_ACTION_GAP, Q16_ONE, Ratios
from coframe.protocol.model_config import ModelConfig

HORIZON = 5
MAX_RATIO = 1000 * Q16_ONE


class ValidationSample(NamedTuple):
    """Transitions, of which the first ``len(final_frames)`` continue for ``HORIZON`` steps."""

    current_frames: NDArray[np.int16]
    next_frames: NDArray[np.int16]
    final_frames: NDArray[np.int16]
    first_actions: NDArray[np.int16]
    later_actions: NDArray[np.int16]  # [HORIZON - 1, len(final_frames), action_feature_width]


class Scores(NamedTuple):
    ratios: Ratios
    latent_norm: int  # Q10, over the current frames. The ratios do not depend on the latent's scale.
    errors: tuple[NDArray[np.int32], NDArray[np.int32]]  # Of each predicted value, after 1 step and after 5.
    divisors: tuple[int, int]


class HeldOutRatios(NamedTuple):
    one_step: float
    five_step: float
    shuffled: float  # The 1-step ratio with the actions of other transitions.

    @property
    def ignores_actions(self) -> bool:
        return self.shuffled - self.one_step < MIN_ACTION_GAP


def draw_validation_sample(episodes: Episodes, seed: bytes, count: int, rollout_count: int) -> ValidationSample:
    """Draw ``count`` transitions with replacement. The first ``rollout_count`` start a window of ``HORIZON``."""
    frames, actions = episodes.frame_features, episodes.action_features
    episode_count, transition_count, _ = actions.shape
    start_count = transition_count - HORIZON + 1
    if episode_count < 1 or start_count < 1:
        raise CoframeError(
            f"validation has {episode_count} episodes of {transition_count} transitions, "
            f"expected at least 1 of {HORIZON}"
        )
    draws = np.frombuffer(derive_bytes("validation sample", seed, length=8 * count), "<u8")
    start_counts = np.where(np.arange(count) < rollout_count, start_count, transition_count)
    episode, start = np.divmod(
        (draws % (episode_count * start_counts).astype(np.uint64)).astype(np.int64), start_counts
    )
    rollout_episode, rollout_start = episode[:rollout_count], start[:rollout_count]
    return ValidationSample(
        frames[episode, start],
        frames[episode, start + 1],
        frames[rollout_episode, rollout_start + HORIZON],
        actions[episode, start],
        np.stack([actions[rollout_episode, rollout_start + step] for step in range(1, HORIZON)]),
    )


def _compute_ratio(errors: NDArray[np.int32], divisor: int) -> int:
    return min(_native.sum_products(errors, errors) * Q16_ONE // divisor, MAX_RATIO) if divisor else MAX_RATIO


def compute_gain(base: Scores, changed: Scores) -> int:
    """Return the Q16 decrease of the ratios without its second-order term: 2 e . (e - e') for the errors e and e'.

    That term is mostly a site's own noise, which the average over sites removes. The horizons count 3 to 1, about as
    their samples do.
    """
    one_step, five_step = (
        2 * _native.sum_products(errors, errors - changed_errors) * Q16_ONE // max(divisor, 1)
        for errors, changed_errors, divisor in zip(base.errors, changed.errors, base.divisors, strict=True)
    )
    return min(max((3 * one_step + five_step) // 4, -MAX_RATIO), MAX_RATIO)


def compute_energy(base: Scores, changed: Scores) -> int:
    """Return the Q16 second-order term that ``compute_gain`` omits: |e - e'|^2."""
    one_step, five_step = (
        _compute_ratio(errors - changed_errors, divisor)
        for errors, changed_errors, divisor in zip(base.errors, changed.errors, base.divisors, strict=True)
    )
    return (3 * one_step + five_step) // 4


def compute_increase_bounds(
    reference: Scores, changed: Scores, independent_count: int | None = None
) -> tuple[list[int], list[int]]:
    """Return the Q16 increase of each ratio less two standard errors of the paired differences, and plus two.

    The standard error is that of at most ``independent_count`` rows, however often the sample repeats them.
    """
    bounds: tuple[list[int], list[int]] = [], []
    for before, after, divisor in zip(reference.errors, changed.errors, reference.divisors, strict=True):
        differences = np.einsum("ij,ij->i", after - before, after + before, dtype=np.int64).tolist()
        total, row_count = sum(differences), len(differences)
        squared_deviation = sum(value * value for value in differences) - total * total // row_count
        standard_error = math.isqrt(squared_deviation * row_count // min(row_count, independent_count or row_count))
        for values, margin in zip(bounds, (-2 * standard_error, 2 * standard_error), strict=True):
            values.append(min(max((total + margin) * Q16_ONE // max(divisor, 1), -MAX_RATIO), MAX_RATIO))
    return bounds


def compute_significant_increases(
    reference: Scores, changed: Scores, independent_count: int | None = None
) -> list[int]:
    return compute_increase_bounds(reference, changed, independent_count)[0]


def compute_errors(
    estimates: Sequence[NDArray[np.int16]], targets: Sequence[NDArray[np.int16]]
) -> tuple[NDArray[np.int32], int]:
    """Each argument is a start and an end. Return the error of the estimated change, and the target's squared change.

    The ends may have fewer rows than the starts.
    """
    errors = np.empty(targets[1].shape, np.int32)
    first_estimates, last_estimates, first_targets, last_targets = map(np.ascontiguousarray, (*estimates, *targets))
    return errors, _native.subtract_changes(first_estimates, last_estimates, first_targets, last_targets, errors)


def _map_blocks(
    function: Callable[[NDArray[np.int16]], NDArray[np.int16]], blocks: list[NDArray[np.int16]]
) -> list[NDArray[np.int16]]:
    """Apply ``function`` in one call, which reads its weights once."""
    return np.split(function(np.concatenate(blocks)), np.cumsum([len(block) for block in blocks[:-1]]))


def measure_network(network: Network, sample: ValidationSample, measures_shuffled: bool = False) -> Scores:
    targets = [sample.current_frames, sample.next_frames, sample.final_frames]
    if network.model.has_decoder:
        current = network.encode(sample.current_frames)
    else:
        targets = _map_blocks(network.encode, targets)
        current = targets[0]
    steps = network.predict_steps(current, [sample.first_actions, *sample.later_actions])
    estimates = [current, steps[0], steps[-1][: len(sample.final_frames)]]  # A site's sample can have one step.
    if measures_shuffled:  # The transitions are independent draws, so a neighbor's action is a random one.
        estimates.append(network.predict(current, np.roll(sample.first_actions, 1, axis=0)))
    if network.model.has_decoder:
        estimates = _map_blocks(network.decode, estimates)
    next_errors, next_divisor = compute_errors(estimates[:2], targets[:2])
    final_errors, final_divisor = compute_errors(estimates[:3:2], targets[::2])
    errors, divisors = (next_errors, final_errors), (next_divisor, final_divisor)
    shuffled = _compute_ratio(*compute_errors(estimates[::3], targets[:2])) if measures_shuffled else UNSET
    one_step, five_step = map(_compute_ratio, errors, divisors)
    latent_norm = math.isqrt(int(np.square(current, dtype=np.int64).sum()))
    return Scores(Ratios(one_step, five_step, shuffled), latent_norm, errors, divisors)


def measure_weights(
    model: ModelConfig,
    sample: ValidationSample,
    weights: Weights,
    measures_shuffled: bool = False,
    thread_count: int = 1,
) -> Scores:
    with borrow_network(model, thread_count) as network:
        network.load(weights)
        return measure_network(network, sample, measures_shuffled)


def measure_held_out_ratios(
    model: ModelConfig, weights: NDArray[np.int32], episodes: Episodes, sample_count: int = 4096, thread_count: int = 1
) -> HeldOutRatios:
    """Return the ratios on a fixed sample of all transitions of ``episodes``, and of all their 5-step windows."""
    transitions = draw_validation_sample(episodes, b"held out transitions", sample_count, 1)
    windows = draw_validation_sample(episodes, b"held out", sample_count // 2, sample_count // 2)
    ratios = measure_weights(model, transitions, weights, measures_shuffled=True, thread_count=thread_count).ratios
    five_step = measure_weights(model, windows, weights, thread_count=thread_count).ratios.five_step
    return HeldOutRatios(ratios.one_step / Q16_ONE, five_step / Q16_ONE, (ratios.shuffled or 0) / Q16_ONE)
