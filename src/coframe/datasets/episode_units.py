"""Finds the episodes that were recorded in another unit than the pool's, which a sample of all episodes can hide."""

import os
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from coframe.datasets.discovery import Findings, FoundRecording, find_module_name
from coframe.datasets.disk_cache import derive_key, describe_files, describe_metadata
from coframe.datasets.episode_table import IndexedEpisode
from coframe.datasets.index import open_logs
from coframe.datasets.logs import Logs, is_match
from coframe.datasets.naming import VECTOR_KINDS, VectorKind
from coframe.datasets.progress import ProgressLog
from coframe.datasets.ranges import MAX_MAGNITUDE_RATIO, MAX_SAMPLED_MAGNITUDE_RATIO, find_unit_ratio
from coframe.datasets.reader import EpisodeSubset, LogError, StoreUnavailableError, Vectors, require_store
from coframe.datasets.store import parse_source
from coframe.model.inputs import InputSpecification
from coframe.protocol.encoding import Digest, Message, hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.storage.record_file import read_record, write_record

_FRAMES_PER_SEGMENT = 64
_MAX_SEGMENT_COUNT = 16
_MAX_RENUMBERING_COUNT = 1024  # The episodes before one of a data set that are checked again with it.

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
    recording_paths: tuple[bytes, ...] = ()  # Empty in a record of release 0.5.0.
    episode_index: int | None = None  # In a data set.
    files_version: bytes = b""  # Of the files in which a second check has found the episode.


def _find_recording(record: UnitAmbiguity) -> FoundRecording | None:
    """Return the episodes that must be checked again after a change, or None if the record does not tell them."""
    paths = tuple(parse_source(os.fsdecode(path)) for path in record.recording_paths or [record.episode_path])
    if (index := record.episode_index) is not None:
        indices = frozenset(range(index + 1)[-_MAX_RENUMBERING_COUNT:])
        return FoundRecording("lerobot", paths, EpisodeSubset(2**32, indices))
    module_name = find_module_name(paths[0].name)
    return (
        FoundRecording(module_name, paths)
        if module_name and (record.recording_paths or module_name == "hdf5")
        else None
    )


def _describe_version(record: UnitAmbiguity, found: FoundRecording) -> bytes:
    version = describe_files([parse_source(os.fsdecode(record.episode_path)), *found.paths[1:]])
    return version + describe_metadata(found.paths[0]) if found.subset else version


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

    def check_changed_recording(self, logs: Logs, inputs: InputSpecification) -> None:
        """Delete the record if its recording has changed, and has no episode in a larger unit any more."""
        if self.load_message(logs) is None:
            return
        try:
            record = read_record(self._path, UnitAmbiguity)
            if (found := _find_recording(record)) is None:
                return
            if (version := _describe_version(record, found)) == record.files_version:
                return
            sources = tuple(source.absolute() for source in logs.listing.sources)
            indexed = open_logs(
                replace(logs.listing, sources=sources, recordings=[found], findings=Findings()),
                logs.options,
                allow_any_camera=True,
                index_cache=logs.index_cache,
                used_columns=(logs.actions, logs.states),
                selection=logs.required_selection,
            )
        except StoreUnavailableError:
            raise
        except (FileNotFoundError, IntegrityError, LogError):  # An unreadable recording can still have the episode.
            return
        with require_store():
            mismatches = find_unit_mismatches(replace(indexed, actions=logs.actions, states=logs.states), inputs)
        if any(item.ratio > 1 and not item.is_undecided for item in mismatches.values()):
            write_record(self._path, msgspec.structs.replace(record, files_version=version))
        else:
            self._path.unlink(missing_ok=True)

    def save_message(self, logs: Logs, episode: IndexedEpisode, message: str) -> None:
        found = next(found for found in logs.listing.recordings if str(found.paths[0]) == episode.path)
        record = UnitAmbiguity(
            _hash_unit_options(logs),
            os.fsencode(str(episode.source.reader.list_files(episode.location)[0].absolute())),
            message.encode(errors="replace").decode(),
            tuple(os.fsencode(str(path.absolute())) for path in found.paths),
            int(episode.name) if found.module_name == "lerobot" else None,
        )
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
