"""Compares the times that a recording stores for its rows with its nominal frame rate: LeRobot and HDF5."""

import numpy as np

from coframe.datasets.reader import Values
from coframe.datasets.ros.container import estimate_period
from coframe.datasets.steps import STEP_TOLERANCE

STORED_TIMES, NOMINAL_RATE = TIME_ASSUMPTIONS = "frames_at_stored_times", "frames_at_nominal_rate"


def measure_period(times_s: Values) -> float:
    """Return the mean interval of the ascending `times_s`, without pauses and lost frames."""
    return estimate_period(np.asarray((times_s - times_s[0]) * 1e9).round().astype(np.int64)) / 1e9


def is_same_period(first_s: float, second_s: float) -> bool:
    return abs(first_s / second_s - 1) <= STEP_TOLERANCE


def describe_rate_conflict(key: str, times_s: Values, nominal_period_s: float) -> str | None:
    """Either can be right: a recorder can miss its rate, and a simulator's steps take any time on the wall clock."""
    if len(times_s) < 3 or not (np.diff(times_s) > 0).all():
        return None
    # Frequent losses lengthen the mean interval, and bursts shorten the median.
    periods_s = measure_period(times_s), float(np.median(np.diff(times_s)))
    if any(is_same_period(period_s, nominal_period_s) for period_s in periods_s):
        return None
    rate = 1 / (periods_s[0] or periods_s[1])
    return f"the timestamps in {key} give {rate:.3g} fps, but the nominal rate is {1 / nominal_period_s:.4g} fps"
