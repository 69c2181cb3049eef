"""Recognizes the parts of a bag's episode after they were joined or separated, as when a missing file arrives.

An anchor is the range of log times that an episode has in one of its files. The file's first log time and the range
select the anchors to check, and the key, from the pixels of one frame in the range, confirms the match.
"""

from collections.abc import Iterable
from contextlib import suppress
from itertools import pairwise
from typing import cast

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.episode_keys import EpisodeKeys, compute_frame_key
from coframe.datasets.episode_table import IndexedEpisode
from coframe.datasets.reader import BagReader, LogError

Anchors = NDArray[np.uint64]  # A row for each anchor, with the following columns.
FILE_TIME, KEY, FRAME_TIME, START_TIME, END_TIME = range(5)  # The range includes its end.
NO_ANCHORS: Anchors = np.empty((0, 5), np.uint64)


def _list_file_parts(reader: BagReader, episode: IndexedEpisode) -> list[tuple[np.uint64, EpisodeKeys]]:
    """Return, for each file of `episode`, the file's first log time and the log times of the episode's frames in it."""
    times, file_times = (values.astype(np.uint64) for values in reader.get_log_times(episode.location))
    boundaries = [0, *(np.flatnonzero(np.diff(file_times)) + 1).tolist(), len(times)]
    return [(file_times[start], times[start:stop]) for start, stop in pairwise(boundaries)]


def compute_anchors(episode: IndexedEpisode) -> Anchors:
    if not isinstance(reader := episode.source.reader, BagReader):
        return NO_ANCHORS
    rows = []
    for file_time, times in _list_file_parts(reader, episode):
        # The middle third is seldom idle. A power of two leaves bags with equal times few distinct frames to read.
        frame_time = int(times[(1 << (2 * (len(times) - 1) // 3).bit_length()) // 2])
        with suppress(LogError):
            key = compute_frame_key(reader, frame_time)
            rows.append((int(file_time), key, frame_time, int(times[0]), int(times[-1])))
    return np.array(rows, np.uint64).reshape(-1, NO_ANCHORS.shape[1])


def merge_anchors(anchors: Anchors) -> Anchors:
    """Sort `anchors`. Of those that differ only in their end times, as in a growing file, keep the longest."""
    anchors = np.unique(anchors, axis=0)[::-1]
    return anchors[np.unique(anchors[:, :END_TIME], axis=0, return_index=True)[1]]


def find_anchors(episode: IndexedEpisode, anchors: Anchors) -> Anchors:
    """Return the rows of the sorted `anchors` whose ranges have a frame of `episode`, by ascending start time.

    The confirming frame need not be in `episode`: it can now be dropped, or be in another episode of the bag.
    """
    if not len(anchors) or not isinstance(reader := episode.source.reader, BagReader):
        return NO_ANCHORS
    matches = [NO_ANCHORS]
    for file_time, times in _list_file_parts(reader, episode):
        file_times = anchors[:, FILE_TIME]
        rows = anchors[np.searchsorted(file_times, file_time) : np.searchsorted(file_times, file_time, "right")]
        rows = rows[np.searchsorted(times, rows[:, START_TIME]) < np.searchsorted(times, rows[:, END_TIME], "right")]
        for frame_time in np.unique(rows[:, FRAME_TIME]).tolist():
            with suppress(LogError):
                matches.append(rows[rows[:, KEY] == compute_frame_key(reader, frame_time)])
    rows = np.concatenate(matches)
    return rows[np.argsort(rows[:, START_TIME], kind="stable")]


def find_contained_anchors(episodes: Iterable[IndexedEpisode], anchors: Anchors) -> NDArray[np.bool_]:
    """Return whether each of `episodes`, which are of bags, spans the whole range of the anchor with its index."""
    spans = [cast(BagReader, item.source.reader).get_log_times(item.location)[0][[0, -1]] for item in episodes]
    start_times, end_times = np.array(spans, np.uint64).reshape(-1, 2).T
    return np.asarray((start_times <= anchors[:, START_TIME]) & (anchors[:, END_TIME] <= end_times))


def find_side_changes(episode: IndexedEpisode, anchors: Anchors, held_out_keys: EpisodeKeys) -> list[int]:
    """Return the index of each frame at which a part of `episode` starts whose side differs from the previous one's."""
    if not isinstance(reader := episode.source.reader, BagReader):
        return []
    matches = find_anchors(episode, anchors)
    start_times = matches[1:, START_TIME][np.diff(np.isin(matches[:, KEY], held_out_keys))]
    indices = np.searchsorted(reader.get_log_times(episode.location)[0], start_times.astype(np.int64))
    return sorted(set(indices.tolist()) - {0})
