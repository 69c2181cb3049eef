"""Prediction error on public episodes, relative to the error of copying the last latent."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.networks import Layers, borrow_network
from coframe.model.data import Episodes
from coframe.model.layout import split_layers
from coframe.model.network import Network
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.gate_config import Q16_ONE, Ratios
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


def _compute_ratio(predicted: NDArray[np.int16], current: NDArray[np.int16], target: NDArray[np.int16]) -> int:
    error, copy_error = (
        int(np.square(np.subtract(estimate, target, dtype=np.int64)).sum()) for estimate in (predicted, current)
    )
    return min(error * Q16_ONE // copy_error, MAX_RATIO) if copy_error else MAX_RATIO


def measure_network(network: Network, sample: ValidationSample) -> Scores:
    count = len(sample.current_frames)
    current, following, final = np.split(network.encode(np.concatenate(sample[:3])), [count, 2 * count])
    predicted = network.predict(current, sample.first_actions)
    rollout = predicted[: len(final)]
    for actions in sample.later_actions:
        rollout = network.predict(rollout, actions)
    ratios = Ratios(
        _compute_ratio(predicted, current, following), _compute_ratio(rollout, current[: len(final)], final)
    )
    return Scores(ratios, math.isqrt(int(np.square(current, dtype=np.int64).sum())))


def measure_weights(
    model: ModelConfig,
    sample: ValidationSample,
    layers: Layers,
    delta_layers: Layers | None = None,
    delta_scale: int = Q16_ONE,
    thread_count: int = 1,
) -> Scores:
    """Return the scores of the weights ``layers + delta_layers * delta_scale / 2**16``."""
    with borrow_network(model, thread_count) as network:
        network.load(layers, delta_layers, delta_scale)
        return measure_network(network, sample)


def compute_held_out_ratios(
    model: ModelConfig, weights: NDArray[np.int32], episodes: Episodes, sample_count: int = 4096
) -> tuple[float, float]:
    """Return the 1-step and 5-step ratios on a fixed sample of ``episodes``."""
    sample = draw_validation_sample(episodes, b"held out", sample_count, sample_count)
    ratios = measure_weights(model, sample, split_layers(model, weights)).ratios
    return ratios.one_step / Q16_ONE, ratios.five_step / Q16_ONE
