"""Finds the episodes that were recorded in another unit than the pool's, which a sample of all episodes can hide."""

import os
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from coframe.datasets.disk_cache import derive_key
from coframe.datasets.episode_table import IndexedEpisode
from coframe.datasets.logs import Logs, is_match
from coframe.datasets.naming import VECTOR_KINDS, VectorKind
from coframe.datasets.progress import ProgressLog
from coframe.datasets.ranges import MAX_MAGNITUDE_RATIO, MAX_SAMPLED_MAGNITUDE_RATIO, find_unit_ratio
from coframe.datasets.reader import LogError, Vectors
from coframe.datasets.store import parse_source
from coframe.model.inputs import InputSpecification
from coframe.protocol.encoding import Digest, Message, hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.storage.record_file import read_record, write_record

_FRAMES_PER_SEGMENT = 64
_MAX_SEGMENT_COUNT = 16

_MaxRatios = Sequence[tuple[VectorKind, float]]  # The first that an episode exceeds is reported.


class UnitMismatch(NamedTuple):
    kind: VectorKind
    ratio: float  # Of the episode's values to the pool's.
    message: str
    is_undecided: bool = False  # The values are plausible, but only all episodes could show that they have this unit.


class UnitAmbiguity(Message, frozen=True):
    """One episode in a larger unit, which makes the unit of every other episode ambiguous."""

    options_hash: Digest  # Of the options that can resolve it.
    episode_path: bytes
    message: str


def _hash_unit_options(logs: Logs) -> str:
    names = ("action", "action_field", "action_scale", "state", "state_field", "state_scale", "episodes")
    return hash_bytes(msgspec.json.encode([getattr(logs.options, name) for name in names]))


class UnitAmbiguityFile:
    """Keeps the ambiguity that one batch has shown, because other batches lack that episode."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def load_message(self, logs: Logs) -> str | None:
        """Return None unless `logs` are a sample, their sources have the episode, and their options are the same."""
        if logs.listing.is_complete or not logs.options.check_ranges:
            return None
        try:
            record = read_record(self._path, UnitAmbiguity)
        except FileNotFoundError:
            return None
        except IntegrityError:
            return f"{self._path} is damaged, so the unit is ambiguous; declare `action_scale`, and delete that file"
        path = parse_source(os.fsdecode(record.episode_path))
        is_listed = any(path.is_relative_to(source.absolute()) for source in logs.listing.sources)
        is_current = is_listed and record.options_hash == _hash_unit_options(logs) and path.exists()
        return record.message if is_current else None

    def save_message(self, logs: Logs, episode: IndexedEpisode, message: str) -> None:
        path = os.fsencode(str(episode.source.reader.list_files(episode.location)[0].absolute()))
        record = UnitAmbiguity(_hash_unit_options(logs), path, message.encode(errors="replace").decode())
        write_record(self._path, record)


def has_declared_unit(logs: Logs, kind: VectorKind) -> bool:
    """Whether the scale of `kind` has a factor, which may be 1, for each column."""
    patterns, names = getattr(logs.options, f"{kind}_scale"), getattr(logs, f"{kind}s").names
    return all(any(is_match(name, pattern) for pattern in patterns) for name in names)


def _find_mismatch(
    inputs: InputSpecification, episode: IndexedEpisode, segments: Sequence[Vectors], max_ratios: _MaxRatios
) -> UnitMismatch | None:
    for kind, max_ratio in max_ratios:
        values = np.concatenate([getattr(segment, f"{kind}s") for segment in segments])
        if (columns := getattr(inputs, f"{kind}s")) and (ratio := find_unit_ratio(values, columns, max_ratio)):
            message = f"the {kind} values of episode {episode.name} are about {ratio:.3g} times the pool's"
            return UnitMismatch(kind, ratio, f"{episode.path}: {message}", max_ratio < MAX_MAGNITUDE_RATIO)
    return None


def _describe_episode(
    logs: Logs, inputs: InputSpecification, episode: IndexedEpisode, max_ratios: _MaxRatios
) -> UnitMismatch | None:
    """Read one segment, and more only if the robot may be at rest in it: its values are implausible or constant."""

    def read_segment(start: int) -> Vectors:
        return logs.read_vectors(episode, range(episode.frame_count)[start : start + _FRAMES_PER_SEGMENT])

    if not (starts := range(0, episode.frame_count, _FRAMES_PER_SEGMENT)):
        return None
    middle = read_segment(starts[(len(starts) - 1) // 2])
    if not np.allclose(middle.actions, middle.actions[0]) and not _find_mismatch(inputs, episode, [middle], max_ratios):
        return None
    segments = [*map(read_segment, starts[:: -(-len(starts) // _MAX_SEGMENT_COUNT)])]
    return _find_mismatch(inputs, episode, segments, max_ratios)


def find_unit_mismatches(logs: Logs, inputs: InputSpecification) -> dict[int, UnitMismatch]:
    """Return the mismatch of each such episode, by its index. With an index cache, unchanged episodes are not read."""
    problems, cache = {}, logs.index_cache
    max_ratios = [(kind, MAX_MAGNITUDE_RATIO) for kind in VECTOR_KINDS]
    if not logs.listing.is_complete:
        max_ratios += [
            (kind, MAX_SAMPLED_MAGNITUDE_RATIO) for kind in VECTOR_KINDS if not has_declared_unit(logs, kind)
        ]
    names = logs.actions.names, logs.states.names
    prefix = derive_key("unit mismatches", logs.path, logs.options, names, inputs, max_ratios)
    progress = ProgressLog("checking units", total=logs.episode_count)
    for index, episode in enumerate(logs.episodes):
        progress.report_count(index)
        describe = partial(_describe_episode, logs, inputs, episode, max_ratios)
        files = episode.source.reader.describe_version(episode.location)
        version = derive_key(files, episode.frame_count, episode.source[1:])
        key = prefix + logs.episodes.ids[index].tobytes()
        with suppress(LogError):  # Training reports each unreadable clip.
            if problem := cache.load_or_compute(key, version, describe) if cache else describe():
                problems[index] = problem
    return problems
