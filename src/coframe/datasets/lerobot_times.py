"""Compares the times of a LeRobot data set's rows with its `fps`."""

from collections.abc import Sequence
from contextlib import suppress
from itertools import product

import numpy as np

from coframe.datasets.assumptions import Ambiguity
from coframe.datasets.clock_columns import TIME_WORDS
from coframe.datasets.lerobot_reader import read_rows
from coframe.datasets.naming import split_words
from coframe.datasets.reader import LogEpisode, LogError, Recording
from coframe.datasets.row_times import (
    NOMINAL_RATE,
    STORED_TIMES,
    TIME_ASSUMPTIONS,
    TimeColumn,
    choose_unit,
    measure_period,
    rank_time_key,
)

_TIMED_EPISODE_COUNT = 3  # Unless one of them has another rate. Reading any other episode checks its rate too.


def _find_time_column(
    recording: Recording, episodes: Sequence[LogEpisode], keys: Sequence[str], fps: float
) -> TimeColumn | None:
    """LeRobot computes `timestamp` from the frame index, so a recorder stores measured times under another key."""
    ranks = {key: rank_time_key(key, recording.cameras[0]) for key in keys if TIME_WORDS.intersection(split_words(key))}
    for key, episode in product(sorted((key for key in ranks if ranks[key] < 2), key=ranks.__getitem__), episodes):
        with suppress(LogError):
            times, *others = read_rows(recording.path, episode.location, [key]).columns[key].T
            if not others and len(times) > 1 and (np.diff(times) >= 0).all() and np.median(np.diff(times)) > 0:
                return TimeColumn(key, choose_unit(key, times, 1 / fps) or 1 / fps)
    return None


def time_episodes(recording: Recording, keys: Sequence[str], fps: float, assumption: str | None) -> TimeColumn | None:
    """Leave out the episodes whose times contradict `fps`, or with STORED_TIMES give them their own period.

    Returns the one of the numeric `keys` that holds the times instead of `timestamp`.
    """

    def find_conflict(episode: LogEpisode) -> tuple[str, float] | None:
        with suppress(LogError):  # Reading the episode's frames reports it.
            rows = read_rows(recording.path, episode.location, [column.key] if column else [])
            if conflict := rows.describe_rate_conflict(fps, column):
                return conflict, measure_period(rows.get_stored_times(fps, column))
        return None

    if assumption == NOMINAL_RATE or not (episodes := recording.episodes):
        return None
    timed_episodes = episodes[:: -(-len(episodes) // _TIMED_EPISODE_COUNT)]
    column = _find_time_column(recording, timed_episodes, keys, fps)
    if assumption is None and not any(map(find_conflict, timed_episodes)):
        return column
    recording.episodes = []
    for episode in episodes:
        if (conflict := find_conflict(episode)) is None:
            recording.episodes.append(episode)
        elif assumption == STORED_TIMES:
            recording.episodes.append(episode._replace(frame_period_s=conflict[1]))
        else:
            message = f"{recording.path}: episode {episode.name}: {conflict[0]}"
            recording.ambiguous.append(Ambiguity(episode.name, message, episode.frame_count, TIME_ASSUMPTIONS))
    return column
