"""Recognizes the parts of a bag's episode after they were joined or separated, as when a missing file arrives.

An anchor is one frame of an episode in each of its files. Its locator, from log times, selects the frames to read,
and its key, from the pixels and the action, confirms the match.
"""

from contextlib import suppress
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from coframe.site.logs.episode_keys import EpisodeKeys, compute_frame_key
from coframe.site.logs.episode_table import IndexedEpisode
from coframe.site.logs.reader import BagReader, LogError

Anchors = NDArray[np.uint64]  # A row for each anchor, with the following columns.
LOCATOR, KEY, START_TIME = range(3)  # The start time is that of the episode's first frame in the anchor's file.
NO_ANCHORS: Anchors = np.empty((0, 3), np.uint64)
_FILE_TIME_FACTOR = np.uint64(0x9E3779B97F4A7C15)  # Odd, so distinct times have distinct products modulo 2**64.


def _compute_locators(reader: BagReader, episode: IndexedEpisode) -> tuple[EpisodeKeys, EpisodeKeys, EpisodeKeys]:
    """Return each frame's locator, its log time, and the first log time of its file."""
    times, file_times = (values.astype(np.uint64) for values in reader.get_log_times(episode.location))
    return times + _FILE_TIME_FACTOR * file_times, times, file_times


def compute_anchors(episode: IndexedEpisode) -> Anchors:
    if not isinstance(reader := episode.source.reader, BagReader):
        return NO_ANCHORS
    (locators, times, file_times), rows = _compute_locators(reader, episode), []
    for start, stop in pairwise([0, *(np.flatnonzero(np.diff(file_times)) + 1).tolist(), len(times)]):
        # The middle third is seldom idle or dropped. A power of two leaves bags with equal times few distinct locators.
        index = start + (1 << (2 * (stop - start - 1) // 3).bit_length()) // 2
        with suppress(LogError):
            rows.append((int(locators[index]), compute_frame_key(episode, index, locators[index]), int(times[start])))
    return np.array(rows, np.uint64).reshape(-1, 3)


def find_anchors(episode: IndexedEpisode, anchors: Anchors) -> Anchors:
    """Return the rows of `anchors`, which ascend in their locators, that `episode` contains, in its frames' order."""
    if not len(anchors) or not isinstance(reader := episode.source.reader, BagReader):
        return NO_ANCHORS
    locators, matches = _compute_locators(reader, episode)[0], [NO_ANCHORS]
    starts = np.searchsorted(anchors[:, LOCATOR], locators, "left")
    stops = np.searchsorted(anchors[:, LOCATOR], locators, "right")
    for index in np.flatnonzero(starts < stops).tolist():
        rows = anchors[starts[index] : stops[index]]
        with suppress(LogError):
            matches.append(rows[rows[:, KEY] == compute_frame_key(episode, index, locators[index])])
    return np.concatenate(matches)


def find_side_changes(episode: IndexedEpisode, anchors: Anchors, held_out_keys: EpisodeKeys) -> list[int]:
    """Return the index of each frame at which a part of `episode` starts whose side differs from the previous one's."""
    if not isinstance(reader := episode.source.reader, BagReader):
        return []
    matches = find_anchors(episode, anchors)
    start_times = matches[1:, START_TIME][np.diff(np.isin(matches[:, KEY], held_out_keys))]
    indices = np.searchsorted(reader.get_log_times(episode.location)[0], start_times.astype(np.int64))
    return sorted(set(indices.tolist()) - {0})
