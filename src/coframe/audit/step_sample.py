"""The steps that an audit draws, and the outliers among the gradient histories that the prover claims."""

from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from coframe.audit.challenge import Challenge
from coframe.audit.hashing import draw_evenly, sort_distinct
from coframe.audit.histories import HISTORY_SHIFT
from coframe.model.formats import Int32Array, Int64Array
from coframe.protocol.audit_policy import AuditPolicy

# An entry's ratio is its magnitude relative to the usual magnitude of its history, in these units.
UNIT_RATIO = 256
EXCESS_RATIO = 3 * UNIT_RATIO  # The part of a ratio above this attracts further gradient checks.
OUTLIER_ENTRY_RATIO = 16 * UNIT_RATIO
OUTLIER_STEP_RATIO = 5 * UNIT_RATIO  # Of the mean ratio in one layer.
# Products are checked modulo 2**32, where an error that is a multiple of 2**29 passes more often.
WRAPPING_MAGNITUDE = 1 << 28 - HISTORY_SHIFT

# A gradient decides the sign of the momentum only until the next ones outweigh it, so those are its baseline.
BASELINE_STEP_COUNT = 15
_MEAN_LEVEL = 1 << 16  # The level of an entry that equals the mean magnitude of its history.
# No baseline exceeds the mean, so a long run of large gradients is an outlier too. Honest gradients are about twice the
# mean in the warm-up, and decay before they move a weight.
_MAX_WARMUP_BASELINE = 2 * _MEAN_LEVEL


class BaseSample:
    """The uniform draws come first, and do not depend on the histories."""

    def __init__(self, challenge: Challenge[Any], outlier_steps: Int64Array) -> None:
        uniform_steps = draw_evenly(challenge.seed, "steps", challenge.policy.step_draw_count, challenge.step_count)
        self.outlier_steps, self.drawn_steps = outlier_steps, np.concatenate([uniform_steps, outlier_steps])
        self.distinct_steps = sort_distinct(self.drawn_steps)


def _compute_baselines(levels: Int64Array, warmup_count: int) -> Int64Array:
    """Return [layer, step]: the median of `levels` in the following steps, or near the end in the last steps."""
    step_count = levels.shape[1]
    length = min(BASELINE_STEP_COUNT, step_count)
    windows = sliding_window_view(np.minimum(levels, _MAX_WARMUP_BASELINE).astype(np.int32), length, axis=1)
    medians = np.sort(windows, axis=2)[:, :, length // 2].astype(np.int64)
    steps = np.arange(step_count)
    limits = np.where(steps < warmup_count, _MAX_WARMUP_BASELINE, _MEAN_LEVEL)
    baselines: Int64Array = medians[:, np.minimum(steps + 1, step_count - length)].clip(1, limits)
    return baselines


class StepSample(BaseSample):
    """Large gradients elsewhere in the run hide no outlier, because a step is compared with the following ones."""

    def __init__(self, challenge: Challenge[AuditPolicy], histories: Int32Array) -> None:
        policy, layers = challenge.policy, challenge.cells.layers
        self.magnitudes: Int32Array = np.abs(histories.T, order="C")  # [cell, step]
        # A magnitude is below 2**22, and below step_count times its mean, so no product here exceeds 2**62.
        scales = (_MEAN_LEVEL << 24) // (self.magnitudes.sum(axis=1) // challenge.step_count + 1)
        entries = self.magnitudes * scales[:, None]
        entries >>= 24
        levels = np.array([entries[layers == layer].sum(axis=0) for layer in range(challenge.layer_count)])
        levels //= np.bincount(layers)[:, None]
        baselines = _compute_baselines(levels, challenge.warmup_count)
        entries *= ((UNIT_RATIO << 24) // baselines).take(layers, axis=0)
        entries >>= 24
        self.ratios: Int64Array = entries  # [cell, step]
        self.excess_sums = np.maximum(entries, EXCESS_RATIO).sum(axis=1) - EXCESS_RATIO * challenge.step_count
        # Equal shares keep a larger outlier from taking the draws of a smaller one.
        outliers = np.flatnonzero((levels * UNIT_RATIO >= OUTLIER_STEP_RATIO * baselines).any(axis=0))
        draw_count = policy.outlier_draw_count * min(len(outliers), policy.outlier_step_count)
        super().__init__(challenge, outliers[draw_evenly(challenge.seed, "outlier steps", draw_count, len(outliers))])
