"""Finds the copies of held-out episodes that no hash recognizes, because both their actions and pixels have changed."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.disk_cache import derive_key
from coframe.datasets.episode_table import IndexedEpisode
from coframe.datasets.logs import Logs
from coframe.datasets.progress import ProgressLog
from coframe.datasets.reader import LogError

_ROW_COUNT = 64
_THUMBNAIL_SIZE = (16, 16)
# Relative to the original's own variation. journal/bugs/changed-copy-of-held-out-episode.md has the measurements.
_MAX_ACTION_DISTANCE, _MAX_PIXEL_DISTANCE = 0.15, 0.25
_MAX_COPY_COUNT = 2  # More episodes with similar actions are runs of one script.

_Samples = NDArray[np.float32]  # [frame, value]


def _read_actions(logs: Logs, episode: IndexedEpisode) -> _Samples:
    frames = range(episode.frame_count)[max(0, episode.frame_count - _ROW_COUNT) // 2 :][:_ROW_COUNT]
    return logs.read_vectors(episode, frames).actions.astype(np.float32)


def _read_thumbnails(logs: Logs, episode: IndexedEpisode) -> _Samples:
    indices = (episode.frame_count * quarter // 4 for quarter in (1, 2, 3))
    images = [logs.read_images(episode, range(index, index + 1), _THUMBNAIL_SIZE).ravel() for index in indices]
    return np.array(images, np.float32)


class BatchEpisode(NamedTuple):
    logs: Logs
    episode_index: int

    @property
    def episode(self) -> IndexedEpisode:
        return self.logs.episodes[self.episode_index]

    def load_samples(self, read: Callable[[Logs, IndexedEpisode], _Samples]) -> _Samples | None:
        """Return None if the episode is unreadable. With an index cache, an unchanged episode is not read again."""
        logs, episode, cache = self.logs, self.episode, self.logs.index_cache
        files = episode.source.reader.describe_version(episode.location)
        inputs = logs.options, logs.selection, logs.actions.names
        version = derive_key(inputs, files, episode.frame_count, episode.source[1:])
        key = derive_key(read.__name__, episode.path, int(logs.episodes.ids[self.episode_index]))
        with suppress(LogError):  # Training reports each unreadable clip.
            return cache.load_or_compute(key, version, partial(read, logs, episode)) if cache else read(logs, episode)
        return None


def _find_similar(samples: Sequence[_Samples | None], original: _Samples | None, max_distance: float) -> list[int]:
    """Return the indices of the `samples` within `max_distance` times the variation of `original`."""
    if original is None:
        return []
    limit = max_distance * np.linalg.norm(original - original.mean(axis=0))
    comparable = (
        (index, item) for index, item in enumerate(samples) if item is not None and item.shape == original.shape
    )
    return [index for index, item in comparable if np.linalg.norm(item - original) < limit]


def find_changed_copies(
    candidates: Sequence[BatchEpisode], originals: Sequence[BatchEpisode]
) -> Iterator[tuple[BatchEpisode, BatchEpisode]]:
    """Yield each candidate with an original of equal length, whose actions and frames it nearly has."""
    groups = defaultdict[int, tuple[list[BatchEpisode], list[BatchEpisode]]](lambda: ([], []))
    for side, items in enumerate((candidates, originals)):
        for item in items:
            groups[item.episode.frame_count][side].append(item)
    progress, read_count = ProgressLog("comparing episodes", may_pause=False, total=len(candidates)), 0
    for group, group_originals in (pair for frame_count, pair in groups.items() if frame_count and all(pair)):
        actions = []
        for item in group:
            actions.append(item.load_samples(_read_actions))
            progress.report_count(read_count := read_count + 1)
        for original in group_originals:
            indices = _find_similar(actions, original.load_samples(_read_actions), _MAX_ACTION_DISTANCE)
            if 0 < len(indices) <= _MAX_COPY_COUNT:
                thumbnails = [group[index].load_samples(_read_thumbnails) for index in indices]
                for position in _find_similar(thumbnails, original.load_samples(_read_thumbnails), _MAX_PIXEL_DISTANCE):
                    yield group[indices[position]], original
