"""Finds the dataset that holds the times of an HDF5 episode's frames. No format defines its name or its unit."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import h5py
import numpy as np

from coframe.datasets.assumptions import choose_assumption
from coframe.datasets.clock_columns import STAMP_WORDS, TIME_WORDS, has_time_word
from coframe.datasets.naming import split_words
from coframe.datasets.reader import Values
from coframe.datasets.row_times import (
    NOMINAL_RATE,
    STORED_TIMES,
    TIME_ASSUMPTIONS,
    TimeColumn,
    choose_unit,
    describe_rate_conflict,
    is_same_period,
    measure_period,
    rank_time_key,
)

_MAX_DEPTH = 4


class FrameTiming(NamedTuple):
    period_s: float | None
    column: TimeColumn | None = None  # None if the frames are evenly spaced.
    problem: str | None = None  # Why the frames need one of `alternatives`.
    alternatives: tuple[str, ...] = ()


def convert_times(rows: Values) -> Values:
    """Return the time of each row, which has one value, or seconds and nanoseconds."""
    return np.asarray(rows[:, 0] + (rows[:, 1] / 1e9 if rows.shape[1] == 2 else 0))


def iterate_time_keys(group: h5py.Group, parents: frozenset[str], prefix: str = "") -> Iterator[str]:
    """Yield the datasets that are named as times. Of the other items, only the groups `parents` are opened."""
    for name in group:
        is_time = not TIME_WORDS.isdisjoint(split_words(key := prefix + name))
        if (is_time or key in parents) and key.count("/") < _MAX_DEPTH and name != "next_obs":
            if isinstance(item := group.get(name), h5py.Group):
                yield from iterate_time_keys(item, parents, f"{key}/")
            elif is_time and isinstance(item, h5py.Dataset) and item.ndim in (1, 2) and len(item) > 1:
                yield key


def _read_times(dataset: h5py.Dataset, frames: range, row_count: int) -> Values | str:
    """Return the times of `frames`, or else why the dataset cannot hold them."""
    if dataset.dtype.kind not in "fiu" or dataset.shape not in ((row_count,), (row_count, 1), (row_count, 2)):
        return f"have dtype {dataset.dtype} and shape {dataset.shape}, expected {row_count} numbers"
    rows = np.asarray(dataset[frames.start : frames.stop], np.float64).reshape(len(frames), -1)
    if rows.shape[1] == 2 and (rows % 1).any():
        return "have two columns, expected one, or whole seconds and nanoseconds"
    times = convert_times(rows)
    if np.ptp(times) != 0 or times[0] > 0:  # A recorder's placeholder is 0 or -1.
        for index in np.flatnonzero(~(np.diff(times) > 0) | ~np.isfinite(times[1:] + times[:-1]))[:1]:
            return f"are {times[index]} and {times[index + 1]} from row {frames[index]}, expected ascending times"
    return times


def _confirms_nominal_rate(dataset: h5py.Dataset, frames: range, nominal_period_s: float | None, key: str) -> bool:
    """Whether `dataset` has the stamps of a slower sensor, which repeat, but keep the nominal pace without a pause."""
    if not nominal_period_s or dataset.dtype.kind not in "fiu" or dataset.shape[1:] not in ((), (1,), (2,)):
        return False
    times = convert_times(np.asarray(dataset[frames.start : frames.stop], np.float64).reshape(len(frames), -1))
    indices = np.flatnonzero(steps := np.diff(times)) + 1
    if len(indices) < 3 or not (steps >= 0).all() or steps.max() > 2 * np.median(steps[indices - 1]):
        return False
    period = (times[indices[-1]] - times[indices[0]]) / (indices[-1] - indices[0])
    unit_s = choose_unit(key, times[0] + np.array([0, period]), nominal_period_s)
    return bool(unit_s and is_same_period(period * unit_s, nominal_period_s))


def time_episode(
    group: h5py.Group,
    keys: Sequence[str],
    camera_key: str,
    frames: range,
    nominal_period_s: float | None,
    accepted: Sequence[str],
) -> FrameTiming:
    """Use the stored times of `frames` if they are valid, and agree with each other and with the nominal rate."""
    assumption = choose_assumption(accepted, *TIME_ASSUMPTIONS)
    for rank in range(3) if assumption != NOMINAL_RATE and len(frames) > 1 else ():
        clocks: list[tuple[TimeColumn, Values]] = []
        problem = None
        for key in (key for key in keys if rank_time_key(key, camera_key) == rank):
            times = _read_times(group[key], frames, len(group[camera_key]))
            # Another name, such as inference_time, can be that of a duration, and another sensor has its own rows.
            is_clock = not (STAMP_WORDS | ({"time", "times"} if rank < 2 else set())).isdisjoint(split_words(key))
            if isinstance(times, str):
                has_frame_rows = len(group[key]) == len(group[camera_key])
                if is_clock and (
                    rank < 2
                    or (has_frame_rows and not _confirms_nominal_rate(group[key], frames, nominal_period_s, key))
                ):
                    problem = f"the timestamps in {key} {times}"
            elif (
                (is_clock or rank < 2 or (nominal_period_s and has_time_word(key)))
                and np.ptp(times)
                and (unit_s := choose_unit(key, times, nominal_period_s))
            ):
                clocks.append((TimeColumn(key, unit_s), times * unit_s))
        if problem and not clocks:
            return FrameTiming(None, None, problem, (NOMINAL_RATE,))
        if not clocks:
            continue
        (column, times), period_s = clocks[0], measure_period(clocks[0][1])
        for other, other_times in clocks[1:]:
            if not is_same_period(measure_period(other_times), period_s):
                problem = f"the timestamps in {column.key} and in {other.key} give different frame rates"
                return FrameTiming(None, None, problem, (NOMINAL_RATE,))
        if nominal_period_s and assumption != STORED_TIMES:
            problem = describe_rate_conflict(column.key, times, nominal_period_s)
            return FrameTiming(period_s, column, problem, TIME_ASSUMPTIONS)
        return FrameTiming(period_s, column)
    return FrameTiming(nominal_period_s)
