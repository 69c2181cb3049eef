"""Finds the copies of held-out episodes that no hash recognizes, because both their actions and pixels have changed."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from coframe.datasets.disk_cache import derive_key
from coframe.datasets.episode_table import IndexedEpisode
from coframe.datasets.logs import Logs
from coframe.datasets.progress import ProgressLog
from coframe.datasets.reader import BagReader, LogError

_ROW_COUNT = 64  # The middle rows of a candidate, which are searched in each original.
_MIN_ROW_COUNT = 4
# The middle rows of an original. A bag's actions lie between its frames, so they cost far more to read.
_MAX_SEARCHED_ROW_COUNT, _MAX_SEARCHED_BAG_ROW_COUNT = 4096, 256
_BOUND_ROW_COUNT = 4  # The distance of these many rows is a lower bound, which rejects nearly all offsets.
_THUMBNAIL_SIZE = (16, 16)
# Relative to the original's own variation. journal/bugs/changed-copy-of-held-out-episode.md has the measurements.
_MAX_ACTION_DISTANCE, _MAX_PIXEL_DISTANCE = 0.15, 0.25
# More episodes with similar actions are runs of one script: in the same rows of an original, and in any.
_MAX_COPY_COUNT, _MAX_PART_COUNT = 2, 8

_Samples = NDArray[np.float32]  # [frame, value]


def _read_actions(logs: Logs, episode: IndexedEpisode, frames: range) -> _Samples:
    return logs.read_vectors(episode, frames).actions.astype(np.float32)


def _read_thumbnails(logs: Logs, episode: IndexedEpisode, frames: range) -> _Samples:
    images = [logs.read_images(episode, range(index, index + 1), _THUMBNAIL_SIZE).ravel() for index in frames]
    return np.array(images, np.float32)


class BatchEpisode(NamedTuple):
    logs: Logs
    episode_index: int

    @property
    def episode(self) -> IndexedEpisode:
        return self.logs.episodes[self.episode_index]

    def select_middle_frames(self, max_count: int) -> range:
        frame_count = self.episode.frame_count
        return range(frame_count)[max(0, frame_count - max_count) // 2 :][:max_count]

    def load_samples(self, read: Callable[[Logs, IndexedEpisode, range], _Samples], frames: range) -> _Samples | None:
        """Return None if the episode is unreadable. With an index cache, an unchanged episode is not read again."""
        logs, episode, cache = self.logs, self.episode, self.logs.index_cache
        files = episode.source.reader.describe_version(episode.location)
        inputs = logs.options, logs.selection, logs.actions.names
        version = derive_key(inputs, files, episode.frame_count, episode.source[1:])
        key = derive_key(read.__name__, episode.path, int(logs.episodes.ids[self.episode_index]), frames)
        compute = partial(read, logs, episode, frames)
        with suppress(LogError):  # Training reports each unreadable clip.
            return cache.load_or_compute(key, version, compute) if cache else compute()
        return None


class _Match(NamedTuple):
    candidate: BatchEpisode
    rows: range  # The original's frames that have the candidate's middle actions.


def _search_actions(parts: _Samples, original: _Samples, stride: int) -> Iterator[tuple[int, int]]:
    """Yield the index of each of `parts` [part, row, value] that `original` nearly has, and its best first row."""
    row_count, center = parts.shape[1], original.mean(axis=0, dtype=np.float64)
    if (span := (row_count - 1) * stride + 1) > len(original):
        return
    windows = sliding_window_view(original - center, span, axis=0)[..., ::stride].transpose(0, 2, 1)
    limits = _MAX_ACTION_DISTANCE**2 * row_count * windows.var(axis=1).sum(axis=1)  # Of the squared distances.
    rows = np.linspace(0, row_count - 1, _BOUND_ROW_COUNT, dtype=np.intp)
    first, second = (item.reshape(len(item), -1) for item in (parts[:, rows] - center, windows[:, rows]))
    bounds = np.square(first).sum(axis=1)[:, None] + np.square(second).sum(axis=1) - 2 * first @ second.T
    is_near = bounds < limits
    for index in np.flatnonzero(is_near.any(axis=1)).tolist():
        starts = np.flatnonzero(is_near[index])
        distances = np.square(windows[starts] - (parts[index] - center)).sum(axis=(1, 2))
        if distances[best := distances.argmin()] < limits[starts[best]]:
            yield index, int(starts[best])


def _has_similar_frames(match: _Match, original: BatchEpisode) -> bool:
    """Compare three frames, at the quarters of the part that both episodes have."""
    candidate, stride = match.candidate, match.rows.step
    offset = match.rows.start - stride * candidate.select_middle_frames(_ROW_COUNT).start
    start = max(0, -(offset // stride))
    stop = min(candidate.episode.frame_count, -((offset - original.episode.frame_count) // stride))
    quarter = (stop - start) // 4
    frames = range(start + quarter, start + 4 * quarter, quarter)
    actual = candidate.load_samples(_read_thumbnails, frames)
    original_frames = range(offset + stride * frames.start, offset + stride * frames.stop, stride * quarter)
    expected = original.load_samples(_read_thumbnails, original_frames)
    if actual is None or expected is None or actual.shape != expected.shape:
        return False
    variation = np.linalg.norm(expected - expected.mean(axis=0))
    return bool(np.linalg.norm(actual - expected) < _MAX_PIXEL_DISTANCE * variation)


def _remove_script_runs(matches: Sequence[_Match]) -> list[_Match]:
    def count_overlaps(rows: range) -> int:
        return sum(other.rows.start < rows.stop and rows.start < other.rows.stop for other in matches)

    return [
        item for item in matches if len(matches) <= _MAX_PART_COUNT and count_overlaps(item.rows) <= _MAX_COPY_COUNT
    ]


def find_changed_copies(
    candidates: Sequence[BatchEpisode], originals: Sequence[BatchEpisode]
) -> Iterator[tuple[BatchEpisode, BatchEpisode]]:
    """Yield each candidate with an original that nearly has its middle actions, and there its frames.

    A candidate can be cut, extended, or have every n-th frame of the original.
    """
    groups = defaultdict[tuple[int, float], list[tuple[BatchEpisode, _Samples]]](list)  # By row count and frame rate.
    progress = ProgressLog("comparing episodes", may_pause=False, total=len(candidates))
    for index, item in enumerate(candidates if originals else ()):
        progress.report_count(index)
        frames, period_s = item.select_middle_frames(_ROW_COUNT), item.episode.frame_period_s
        if len(frames) >= _MIN_ROW_COUNT and (actions := item.load_samples(_read_actions, frames)) is not None:
            groups[len(frames), round(1 / period_s, 1) if period_s else 0.0].append((item, actions))
    parts = {key: np.stack([actions for _, actions in group]) for key, group in groups.items()}
    for original in originals if groups else ():
        is_bag = isinstance(original.episode.source.reader, BagReader)
        frames = original.select_middle_frames(_MAX_SEARCHED_BAG_ROW_COUNT if is_bag else _MAX_SEARCHED_ROW_COUNT)
        if len(frames) < _MIN_ROW_COUNT or (actions := original.load_samples(_read_actions, frames)) is None:
            continue
        matches, period_s = [], original.episode.frame_period_s
        for (row_count, rate), group in groups.items():
            stride = max(1, round(1 / (rate * period_s))) if rate and period_s else 1
            for index, start in islice(_search_actions(parts[row_count, rate], actions, stride), _MAX_PART_COUNT + 1):
                matches.append(_Match(group[index][0], frames[start::stride][:row_count]))
        yield from (
            (item.candidate, original) for item in _remove_script_runs(matches) if _has_similar_frames(item, original)
        )
