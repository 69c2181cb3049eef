"""Finds the episodes that were recorded in another unit than the pool's, which a sample of all episodes can hide."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np

from coframe.datasets.disk_cache import derive_key
from coframe.datasets.episode_table import IndexedEpisode
from coframe.datasets.logs import Logs
from coframe.datasets.naming import VECTOR_KINDS, VectorKind
from coframe.datasets.progress import ProgressLog
from coframe.datasets.ranges import find_unit_ratio
from coframe.datasets.reader import LogError, Vectors
from coframe.model.inputs import InputSpecification

_FRAMES_PER_SEGMENT = 64
_MAX_SEGMENT_COUNT = 16


class UnitMismatch(NamedTuple):
    kind: VectorKind
    ratio: float  # Of the episode's values to the pool's.
    message: str


def _find_mismatch(
    inputs: InputSpecification, episode: IndexedEpisode, segments: Sequence[Vectors]
) -> UnitMismatch | None:
    for kind, columns in zip(VECTOR_KINDS, (inputs.actions, inputs.states), strict=True):
        values = np.concatenate([getattr(segment, f"{kind}s") for segment in segments])
        if columns and (ratio := find_unit_ratio(values, columns)):
            message = f"the {kind} values of episode {episode.name} are about {ratio:.3g} times the pool's"
            return UnitMismatch(kind, ratio, f"{episode.path}: {message}")
    return None


def _describe_episode(logs: Logs, inputs: InputSpecification, episode: IndexedEpisode) -> UnitMismatch | None:
    """Read one segment, and more only if the robot may be at rest in it: its values are implausible or constant."""

    def read_segment(start: int) -> Vectors:
        return logs.read_vectors(episode, range(episode.frame_count)[start : start + _FRAMES_PER_SEGMENT])

    if not (starts := range(0, episode.frame_count, _FRAMES_PER_SEGMENT)):
        return None
    middle = read_segment(starts[(len(starts) - 1) // 2])
    if not np.allclose(middle.actions, middle.actions[0]) and not _find_mismatch(inputs, episode, [middle]):
        return None
    return _find_mismatch(inputs, episode, [*map(read_segment, starts[:: -(-len(starts) // _MAX_SEGMENT_COUNT)])])


def find_unit_mismatches(logs: Logs, inputs: InputSpecification) -> dict[int, UnitMismatch]:
    """Return the mismatch of each such episode, by its index. With an index cache, unchanged episodes are not read."""
    problems, cache = {}, logs.index_cache
    prefix = derive_key("unit mismatches", logs.path, logs.options, logs.actions.names, logs.states.names, inputs)
    progress = ProgressLog("checking units", total=logs.episode_count)
    for index, episode in enumerate(logs.episodes):
        progress.report_count(index)
        describe = partial(_describe_episode, logs, inputs, episode)
        files = episode.source.reader.describe_version(episode.location)
        version = derive_key(files, episode.frame_count, episode.source[1:])
        key = prefix + logs.episodes.ids[index].tobytes()
        with suppress(LogError):  # Training reports each unreadable clip.
            if problem := cache.load_or_compute(key, version, describe) if cache else describe():
                problems[index] = problem
    return problems
