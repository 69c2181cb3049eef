"""The steps that an audit draws, and the outliers among the gradient histories that the prover claims."""

from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from coframe.audit.challenge import Challenge
from coframe.audit.hashing import draw_evenly, draw_proportionally, sort_distinct
from coframe.audit.histories import HISTORY_SHIFT
from coframe.model.formats import Int32Array, Int64Array
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MAX_LOCAL_STEPS

# An entry's ratio is its magnitude relative to the usual magnitude of its history, in these units.
UNIT_RATIO = 256
EXCESS_RATIO = 3 * UNIT_RATIO  # The part of a ratio above this attracts further gradient checks.
OUTLIER_ENTRY_RATIO = 16 * UNIT_RATIO
# A step is an outlier if the mean of one layer's entries is a *spike* above the following steps, or far above the
# whole run. Honest first steps reach 2.7 and 5.8 times those.
SPIKE_RATIO = 13 * UNIT_RATIO // 4
LARGE_STEP_RATIO = 7 * UNIT_RATIO
# Products are checked modulo 2**32, where an error that is a multiple of 2**29 passes more often.
WRAPPING_MAGNITUDE = 1 << 28 - HISTORY_SHIFT

# A gradient decides the sign of the momentum only until the next ones outweigh it, so those are its baseline.
BASELINE_STEP_COUNT = 15
_MEAN_LEVEL = 1 << 16  # The level of an entry that equals the mean magnitude of its history.


class BaseSample:
    """The uniform draws come first, and do not depend on the histories."""

    def __init__(self, challenge: Challenge[Any], outlier_steps: Int64Array) -> None:
        uniform_steps = draw_evenly(challenge.seed, "steps", challenge.policy.step_draw_count, challenge.step_count)
        self.outlier_steps, self.drawn_steps = outlier_steps, np.concatenate([uniform_steps, outlier_steps])
        self.distinct_steps = sort_distinct(self.drawn_steps)


def draw_large_outliers(seed: bytes, count: int, step_ratios: Int64Array) -> Int64Array:
    """Divide `count` draws among the steps in proportion to the cubes of their ratios, which are 0 but for outliers."""
    weights = (np.minimum(step_ratios, UNIT_RATIO * MAX_LOCAL_STEPS) >> 6) ** 3  # Each below 2**46.
    return draw_proportionally(seed, "outlier steps", count, weights)


def _compute_local_levels(levels: Int64Array) -> Int64Array:
    """Return [layer, step]: the median of `levels` in the following steps, or near the end in the last steps."""
    step_count = levels.shape[1]
    length = min(BASELINE_STEP_COUNT, step_count)
    medians = np.sort(sliding_window_view(levels.astype(np.int32), length, axis=1), axis=2)[:, :, length // 2]
    return np.maximum(medians[:, np.minimum(np.arange(1, step_count + 1), step_count - length)], 1, dtype=np.int64)


class StepSample(BaseSample):
    """Large gradients elsewhere in the run hide no outlier, because a step is also compared with the following ones."""

    def __init__(self, challenge: Challenge[AuditPolicy], histories: Int32Array) -> None:
        policy, layers = challenge.policy, challenge.cells.layers
        self.magnitudes: Int32Array = np.abs(histories.T, order="C")  # [cell, step]
        # A magnitude is below 2**22, and below step_count times its mean, so no product here exceeds 2**62.
        scales = (_MEAN_LEVEL << 24) // (self.magnitudes.sum(axis=1) // challenge.step_count + 1)
        entries = self.magnitudes * scales[:, None]
        entries >>= 24
        levels = np.array([entries[layers == layer].sum(axis=0) for layer in range(challenge.layer_count)])
        levels //= np.bincount(layers)[:, None]
        local_levels = _compute_local_levels(levels)
        baselines = np.minimum(local_levels, _MEAN_LEVEL)  # So a long run of large gradients is an outlier too.
        entries *= ((UNIT_RATIO << 24) // baselines).take(layers, axis=0)
        entries >>= 24
        self.ratios: Int64Array = entries  # [cell, step]
        self.excess_sums = np.maximum(entries, EXCESS_RATIO).sum(axis=1) - EXCESS_RATIO * challenge.step_count
        is_spike = (levels * UNIT_RATIO >= SPIKE_RATIO * local_levels).any(axis=0)
        is_outlier = is_spike | (levels * UNIT_RATIO >= LARGE_STEP_RATIO * _MEAN_LEVEL).any(axis=0)
        step_ratios = (levels * UNIT_RATIO // baselines).max(axis=0) * is_outlier
        parts = [draw_large_outliers(challenge.seed, policy.outlier_draw_count, step_ratios)]
        if np.count_nonzero(is_outlier) > 1:
            # Larger outliers can take all of those draws. These go by the step size, which decides a spike's effect.
            weights = np.arange(challenge.step_count, 0, -1) * is_spike
            parts.append(draw_proportionally(challenge.seed, "spikes", policy.outlier_draw_count, weights))
        super().__init__(challenge, np.concatenate(parts))
