"""The length of a model step, and the frames and the action of each step."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.reader import Values

STEP_TOLERANCE = 0.101  # A step may be a tenth longer or shorter than the pool's.
_GAP_RATIO = 1.5  # A longer interval, relative to its neighbors, has lost a frame.


class Step(NamedTuple):
    frame_stride: int  # For episodes without times, or if `duration_s` is None.
    duration_s: float | None = None

    @classmethod
    def from_stride(cls, frame_stride: int, frame_period_s: float | None) -> "Step":
        return cls(frame_stride, frame_period_s and frame_stride * frame_period_s)

    def compute_strides(self, frame_periods_s: Values) -> NDArray[np.int64]:
        """Return the frames in one step for each period. A period of NaN is unknown."""
        exact_strides = (self.duration_s or np.nan) / frame_periods_s
        return np.asarray(np.nan_to_num(exact_strides, nan=self.frame_stride).round().clip(min=1), np.int64)

    def find_unfit_periods(self, frame_periods_s: Values) -> NDArray[np.bool_]:
        """Return where no whole number of frames is known to last `duration_s`."""
        if self.duration_s is None:
            return np.zeros(len(frame_periods_s), bool)
        errors = np.abs(self.compute_strides(frame_periods_s) * frame_periods_s / self.duration_s - 1)
        return ~(errors <= STEP_TOLERANCE)


def _measure_local_periods(times: Values, period: float) -> Values:
    """Return the period before each frame: `period`, or at a gap the longest of four neighboring intervals if less."""
    intervals = np.diff(times, prepend=np.nan)
    padded = np.pad(intervals, 2, constant_values=np.nan)
    neighbors = np.fmax.reduce([padded[start : start + len(times)] for start in (0, 1, 3, 4)])
    return np.where(intervals > _GAP_RATIO * neighbors, neighbors.clip(max=period), period)


def find_step_ends(times: Values, stride: int, period: float) -> NDArray[np.intp]:
    """Return for each frame the frame that is one step later in time, or -1 if the recorder lost that frame."""
    targets = times + stride * period
    after = np.searchsorted(times, targets).clip(max=len(times) - 1)
    ends = np.where(targets - times[after - 1] < np.abs(times[after] - targets), after - 1, after)
    # `period` is the episode's mean. Where the rate is higher, half of it would reach across a lost frame.
    tolerances = np.maximum(_measure_local_periods(times, period)[after] / 2, STEP_TOLERANCE * stride * period)
    is_on_time = np.abs(times[ends] - targets) <= tolerances
    return np.where(is_on_time & (ends > np.arange(len(times))), ends, -1)


def average_step_actions(times: Values, actions: Values, step_ends: NDArray[np.intp]) -> Values:
    """Return the time-weighted mean action of the step from each frame, or the frame's own action if it has no step."""
    means, durations = actions.copy(), np.diff(times)
    for start in np.flatnonzero(step_ends > np.arange(len(times)) + 1):
        frames = slice(start, step_ends[start])
        means[start] += durations[frames] @ (actions[frames] - actions[start]) / durations[frames].sum()
    return means
