"""Compares the times that a recording stores for its rows with its nominal frame rate: LeRobot and HDF5."""

import math
from typing import NamedTuple

import numpy as np

from coframe.datasets.clock_columns import TIME_WORDS, UNITS_S, has_time_word, is_unix_time
from coframe.datasets.naming import list_camera_words, split_words
from coframe.datasets.reader import Values
from coframe.datasets.ros.container import estimate_period
from coframe.datasets.steps import STEP_TOLERANCE

STORED_TIMES, NOMINAL_RATE = TIME_ASSUMPTIONS = "frames_at_stored_times", "frames_at_nominal_rate"

_GENERIC_WORDS = TIME_WORDS - {"timestep", "timesteps"} | {
    *UNITS_S,
    "capture",
    "frame",
    "frames",
    "meta",
    "ros",
    "sim",
    "system",
    "unix",
    "wall",
}
_TYPICAL_PERIOD_S = 0.05  # The nearest unit gives from 0.63 to 632 fps.
_INFERRED_RATES_FPS = 6.5, 250  # Ticks of 100 ns give a rate below this range, and every second row number one above.


class TimeColumn(NamedTuple):
    key: str
    unit_s: float


def rank_time_key(key: str, camera: str) -> int:
    """Return 0 for the times of `camera`, 1 for those of the rows, and 2 for those of another source."""
    words, camera_words = ({*list_camera_words(name)} - _GENERIC_WORDS for name in (key, camera))
    return 2 if words and words != camera_words else int(not words)


def choose_unit(key: str, times: Values, nominal_period_s: float | None) -> float | None:
    """Return the seconds in one unit of `times`, or None if only a nominal rate can tell."""
    if unit_s := UNITS_S.get(split_words(key)[-1]):
        return unit_s
    if (interval := float(np.median(np.diff(times)))) == 1 and times[0] < 1e9:
        return nominal_period_s
    expected_s = nominal_period_s or _TYPICAL_PERIOD_S
    unit_s = min(UNITS_S.values(), key=lambda unit_s: abs(math.log(interval * unit_s / expected_s)))
    min_rate, max_rate = _INFERRED_RATES_FPS
    is_plausible = has_time_word(key) and (unit_s == 1 or min_rate < 1 / (interval * unit_s) < max_rate)
    return unit_s if nominal_period_s or is_plausible or is_unix_time(times) else None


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
