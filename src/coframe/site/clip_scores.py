"""A model's ratios on every window of a sample of clips, with their sampling error."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.networks import borrow_network
from coframe.aggregation.validation import HORIZON, MAX_RATIO, ValidationSample, measure_network
from coframe.datasets.clips import join_windows
from coframe.datasets.source import ClipSample
from coframe.model.data import Episodes, create_generator
from coframe.model.formats import Int32Array
from coframe.model.network import Network
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.model_config import ModelConfig
from coframe.site.action_rotation import map_episodes
from coframe.site.input_transform import InputTransform


class Estimate(NamedTuple):
    value: float
    standard_error: float | None  # None if a sample has one clip.


class ClipRatios(NamedTuple):
    one_step: Estimate
    five_step: Estimate
    shuffled: float  # The 1-step ratio with the actions of other windows, after the action map.
    rotated: float | None  # The 1-step ratio with the action map.
    rotated_five_step: float | None

    @property
    def action_gap(self) -> float:
        """How much the right actions lower the 1-step ratio of the model that the site trains and exports."""
        return self.shuffled - (self.one_step.value if self.rotated is None else self.rotated)


def estimate_ratio(errors: NDArray[np.float64], divisors: NDArray[np.float64], total_count: int) -> Estimate:
    """Estimate the ratio of two sums over ``total_count`` clips from those of a sample without replacement.

    The windows of one clip overlap, so the clip is the sampling unit.
    """
    if not divisors.any():
        return Estimate(MAX_RATIO / Q16_ONE, 0.0 if len(errors) >= total_count else None)
    ratio, count = float(errors.sum() / divisors.sum()), len(errors)
    if count >= total_count or count == 1:
        return Estimate(ratio, 0.0 if count >= total_count else None)
    variance = (1 - count / total_count) * np.var(errors - ratio * divisors, ddof=1) / count
    return Estimate(ratio, float(np.sqrt(variance) / divisors.mean()))


def _sum_errors(network: Network, windows: Episodes) -> list[list[float]]:
    """Return the squared error and the divisor of all steps of ``windows``, and those of the whole windows."""
    frames, actions = (
        np.ascontiguousarray(array.swapaxes(0, 1)) for array in (windows.frame_features, windows.action_features)
    )
    current, following, first_actions = (np.concatenate(list(array)) for array in (frames[:-1], frames[1:], actions))
    scores = measure_network(network, ValidationSample(current, following, frames[HORIZON], first_actions, actions[1:]))
    pairs = zip(scores.errors, scores.divisors, strict=True)
    return [[float(np.square(errors, dtype=np.float64).sum()), divisor] for errors, divisor in pairs]


def measure_clips(model: ModelConfig, weights: Int32Array, sample: ClipSample, transform: InputTransform) -> ClipRatios:
    centering, action_map = InputTransform(transform.frame_offset), transform.action_map
    clips = [centering.transform_episodes(join_windows([clip])) for clip in sample.clips]
    windows = join_windows(sample.clips)
    actions = create_generator(b"shuffled actions").permutation(np.concatenate(list(windows.action_features)))
    parts = np.split(actions.reshape(windows.action_features.shape), np.cumsum([clip.episode_count for clip in clips]))
    shuffled = [Episodes(clip.frame_features, part) for clip, part in zip(clips, parts[:-1], strict=True)]
    with borrow_network(model) as network:
        network.load(weights)

        def estimate_ratios(items: Sequence[Episodes]) -> list[Estimate]:
            sums = np.array([_sum_errors(network, item) for item in items], np.float64).transpose(1, 2, 0)
            return [estimate_ratio(errors, divisors, sample.total_clip_count) for errors, divisors in sums]

        one_step, five_step = estimate_ratios(clips)
        shuffled_ratio = estimate_ratios([map_episodes(clip, action_map) for clip in shuffled])[0].value
        if action_map is None:
            return ClipRatios(one_step, five_step, shuffled_ratio, None, None)
        rotated = estimate_ratios([map_episodes(clip, action_map) for clip in clips])
        return ClipRatios(one_step, five_step, shuffled_ratio, rotated[0].value, rotated[1].value)
