"""Finds the episodes that were recorded in another unit than the pool's, which a sample of all episodes can hide."""

import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from coframe.datasets.catalog import Catalog
from coframe.datasets.discovery import Findings, FoundRecording, find_module_name
from coframe.datasets.disk_cache import derive_key, describe_files, describe_metadata
from coframe.datasets.episode_table import IndexedEpisode
from coframe.datasets.index import open_logs
from coframe.datasets.listing import list_adjacent_recordings
from coframe.datasets.logs import Logs, is_match
from coframe.datasets.naming import VECTOR_KINDS, VectorKind
from coframe.datasets.progress import ProgressLog
from coframe.datasets.ranges import (
    MAX_MAGNITUDE_RATIO,
    MAX_SAMPLED_MAGNITUDE_RATIO,
    compute_range_excess,
    find_unit_ratio,
)
from coframe.datasets.reader import EpisodeSubset, LogError, StoreUnavailableError, Vectors, require_store
from coframe.datasets.store import parse_source
from coframe.model.inputs import InputSpecification
from coframe.protocol.encoding import Digest, Message, hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.storage.record_file import read_record, write_record

_FRAMES_PER_SEGMENT = 64
_MAX_SEGMENT_COUNT = 16
_MAX_RENUMBERING_COUNT = 1024  # The episodes before one of a data set that are checked again with it.
_MAX_RANGE_EXCESS = 0.1  # In widths of a column's public range. Above it, an episode is an outlier.
_EPISODES_PER_OUTLIER = 64  # Of a batch. Each checked outlier costs the index of up to 24 adjacent episodes.
_MIN_OUTLIER_COUNT = 2

_MaxRatios = Sequence[tuple[VectorKind, float]]  # The first that an episode exceeds is reported.


class UnitMismatch(NamedTuple):
    kind: VectorKind
    ratio: float  # Of the episode's values to the pool's.
    message: str
    is_undecided: bool = False  # The values are plausible, but only all episodes could show that they have this unit.


class UnitCheck(NamedTuple):
    mismatches: dict[int, UnitMismatch]  # By the episode's index.
    outliers: dict[int, float]  # The range excess of each other episode that exceeds `_MAX_RANGE_EXCESS`.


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


def _find_drawn_recording(logs: Logs, episode: IndexedEpisode) -> tuple[FoundRecording, int | None]:
    """Also return the episode's index, if the recording is a data set."""
    found = next(found for found in logs.listing.recordings if str(found.paths[0]) == episode.path)
    return found, int(episode.name) if found.module_name == "lerobot" else None


def _index_recordings(logs: Logs, sources: tuple[Path, ...], recordings: Sequence[FoundRecording]) -> Logs:
    """Index `recordings` with the options and the columns of `logs`."""
    indexed = open_logs(
        replace(logs.listing, sources=sources, recordings=recordings, findings=Findings()),
        logs.options,
        allow_any_camera=True,
        index_cache=logs.index_cache,
        used_columns=(logs.actions, logs.states),
        selection=logs.required_selection,
    )
    return replace(indexed, actions=logs.actions, states=logs.states)


class UnitAmbiguityFile:
    """Keeps the ambiguity that one batch has shown, because other batches lack that episode."""

    def __init__(self, path: Path, catalog: Catalog) -> None:
        """`catalog` is the one that the batches are drawn from."""
        self._path, self._catalog = path, catalog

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
            indexed = _index_recordings(logs, tuple(source.absolute() for source in logs.listing.sources), [found])
        except StoreUnavailableError:
            raise
        except (FileNotFoundError, IntegrityError, LogError):  # An unreadable recording can still have the episode.
            return
        with require_store():
            mismatches = check_units(indexed, inputs).mismatches
        if any(item.ratio > 1 and not item.is_undecided for item in mismatches.values()):
            write_record(self._path, msgspec.structs.replace(record, files_version=version))
        else:
            self._path.unlink(missing_ok=True)

    def check_adjacent_episodes(self, logs: Logs, inputs: InputSpecification, outliers: Mapping[int, float]) -> None:
        """Store the ambiguity if an episode in a larger unit is listed near one of the farthest `outliers`.

        An outlier can be slow motion in that unit. The episodes of one recorder are adjacent, and share their unit.
        """
        max_count = max(_MIN_OUTLIER_COUNT, logs.episode_count // _EPISODES_PER_OUTLIER)
        indices = sorted(outliers, key=outliers.__getitem__, reverse=True)[:max_count]
        origins = [_find_drawn_recording(logs, logs.episodes[index]) for index in indices]
        try:
            with require_store():
                if not (recordings := list_adjacent_recordings(self._catalog, origins, logs.options, logs.index_cache)):
                    return
                adjacent = _index_recordings(
                    replace(logs, required_selection=logs.selection), logs.listing.sources, recordings
                )
                mismatches = check_units(adjacent, inputs).mismatches
        except StoreUnavailableError:
            raise
        except LogError:  # No adjacent episode is usable.
            return
        for index, item in mismatches.items():
            if item.ratio > 1 and not item.is_undecided and not has_declared_unit(logs, item.kind):
                advice = format_unit_advice(item, "the others have")
                message = f"an episode has another unit than the others, so the unit is ambiguous. {advice}"
                self.save_message(adjacent, adjacent.episodes[index], message)
                return

    def save_message(self, logs: Logs, episode: IndexedEpisode, message: str) -> None:
        found, episode_index = _find_drawn_recording(logs, episode)
        record = UnitAmbiguity(
            _hash_unit_options(logs),
            os.fsencode(str(episode.source.reader.list_files(episode.location)[0].absolute())),
            message.encode(errors="replace").decode(),
            tuple(os.fsencode(str(path.absolute())) for path in found.paths),
            episode_index,
        )
        write_record(self._path, record)


def has_declared_unit(logs: Logs, kind: VectorKind) -> bool:
    """Whether the scale of `kind` has a factor, which may be 1, for each column."""
    patterns, names = getattr(logs.options, f"{kind}_scale"), getattr(logs, f"{kind}s").names
    return all(any(is_match(name, pattern) for pattern in patterns) for name in names)


def format_unit_advice(mismatch: UnitMismatch, subject: str) -> str:
    return (
        f"{mismatch.message}. If {subject} the pool's unit, set "
        f"{mismatch.kind}_scale = {{ \"*\" = 1 }} under [logs], or pass --{mismatch.kind}-scale '*=1'"
    )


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
) -> tuple[UnitMismatch | None, float]:
    """Read one segment, and more only if the robot may be at rest in it: its values are implausible or constant.

    Also return the range excess of the vectors whose unit only a complete check could confirm.
    """

    def read_segment(start: int) -> Vectors:
        return logs.read_vectors(episode, range(episode.frame_count)[start : start + _FRAMES_PER_SEGMENT])

    if not (starts := range(0, episode.frame_count, _FRAMES_PER_SEGMENT)):
        return None, 0.0
    segments, mismatch = [middle := read_segment(starts[(len(starts) - 1) // 2])], None
    if np.allclose(middle.actions, middle.actions[0]) or _find_mismatch(inputs, episode, segments, max_ratios):
        segments = [*map(read_segment, starts[:: -(-len(starts) // _MAX_SEGMENT_COUNT)])]
        mismatch = _find_mismatch(inputs, episode, segments, max_ratios)
    names = [f"{kind}s" for kind, max_ratio in max_ratios if max_ratio < MAX_MAGNITUDE_RATIO]
    excesses = (compute_range_excess(getattr(item, name), getattr(inputs, name)) for name in names for item in segments)
    return mismatch, max(excesses, default=0.0)


def check_units(logs: Logs, inputs: InputSpecification) -> UnitCheck:
    """Compare each episode with the pool's ranges. With an index cache, unchanged episodes are not read."""
    result, cache = UnitCheck({}, {}), logs.index_cache
    max_ratios = [(kind, MAX_MAGNITUDE_RATIO) for kind in VECTOR_KINDS]
    if not logs.listing.is_complete:
        max_ratios += [
            (kind, MAX_SAMPLED_MAGNITUDE_RATIO) for kind in VECTOR_KINDS if not has_declared_unit(logs, kind)
        ]
    names = logs.actions.names, logs.states.names
    prefix = derive_key("unit check", logs.path, logs.options, names, inputs, max_ratios)
    progress = ProgressLog("checking units", total=logs.episode_count)
    for index, episode in enumerate(logs.episodes):
        progress.report_count(index)
        describe = partial(_describe_episode, logs, inputs, episode, max_ratios)
        files = episode.source.reader.describe_version(episode.location)
        version = derive_key(files, episode.frame_count, episode.source[1:])
        key = prefix + logs.episodes.ids[index].tobytes()
        with suppress(LogError):  # Training reports each unreadable clip.
            mismatch, excess = cache.load_or_compute(key, version, describe) if cache else describe()
            if mismatch:
                result.mismatches[index] = mismatch
            elif excess > _MAX_RANGE_EXCESS:
                result.outliers[index] = excess
    return result
