"""The episode index. It is in a temporary file, so that a site's memory does not grow with its recordings."""

import os
import pickle
import tempfile
import weakref
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache, partial
from itertools import pairwise
from typing import Any, NamedTuple, cast, overload

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.reader import BagReader, EpisodeReader, LogEpisode
from coframe.protocol.encoding import derive_bytes

# The 40 bytes of memory for each episode. A period of NaN is unknown. `probability` is that of being in the batch.
ROW_TYPE = np.dtype(
    [
        ("offset", np.int64),
        ("id", np.uint64),
        ("frame_count", np.int64),
        ("frame_period_s", np.float64),
        ("probability", np.float64),
    ]
)
_LENGTH_SIZE = 8


class EpisodeSource(NamedTuple):
    """A recording's reader, and the names of the columns that it returns."""

    reader: EpisodeReader
    action_names: tuple[str, ...]
    state_names: tuple[str, ...]
    recording_name: str  # A part of each episode's id.


class IndexedEpisode(NamedTuple):
    name: str
    path: str
    frame_count: int
    frame_period_s: float | None
    location: Any
    source: EpisodeSource


def _derive_episode_id(recording_name: str, episode_name: str) -> int:
    episode_name = episode_name.removesuffix(":0")  # A growing bag's first episode gets this suffix with the second.
    digest = derive_bytes("logged episode", os.fsencode(recording_name), os.fsencode(episode_name), length=8)
    return int.from_bytes(digest, "little")


def derive_first_part_id(episode: IndexedEpisode) -> int:
    """Return the id of the first episode of the bag that has `episode`, which is also that of an undivided bag."""
    return _derive_episode_id(episode.source.recording_name, episode.name.rpartition(":")[0] or episode.name)


def _load_record(descriptor: int, offset: int) -> Any:
    length = int.from_bytes(os.pread(descriptor, _LENGTH_SIZE, offset), "little")
    return pickle.loads(os.pread(descriptor, length, offset + _LENGTH_SIZE))


class EpisodeFile:
    """Pickled records in a file without a name, which only this process can write."""

    def __init__(self, content: bytes = b"") -> None:
        self._file = tempfile.TemporaryFile(prefix="coframe-index-")  # noqa: SIM115 (closed with this object)
        weakref.finalize(self, self._file.close)
        self._load_source = lru_cache(1)(partial(_load_record, self._file.fileno()))
        self._file.write(content)
        self._file.flush()

    def __reduce__(self) -> tuple[type["EpisodeFile"], tuple[bytes]]:
        """Another process gets its own copy."""
        return EpisodeFile, (os.pread(self._file.fileno(), self._file.tell(), 0),)

    def _append_record(self, record: object) -> int:
        data, offset = pickle.dumps(record, pickle.HIGHEST_PROTOCOL), self._file.tell()
        self._file.write(len(data).to_bytes(_LENGTH_SIZE, "little") + data)
        return offset

    def append_episodes(
        self, source: EpisodeSource, episodes: Sequence[LogEpisode], probability: float
    ) -> NDArray[np.void]:
        """Return a row of ROW_TYPE for each episode."""
        source_offset = self._append_record(source)
        rows = (
            (
                self._append_record((source_offset, *episode)),
                _derive_episode_id(source.recording_name, episode.name),
                episode.frame_count,
                episode.frame_period_s or np.nan,
                probability,
            )
            for episode in episodes
        )
        table = np.fromiter(rows, ROW_TYPE, len(episodes))
        self._file.flush()
        return table

    def load_episode(self, offset: int) -> IndexedEpisode:
        source_offset, *fields = _load_record(self._file.fileno(), offset)
        return IndexedEpisode._make([*fields, self._load_source(source_offset)])


class EpisodeTable(Sequence[IndexedEpisode]):
    def __init__(self, file: EpisodeFile, rows: NDArray[np.void]) -> None:
        self._file, self._rows = file, rows
        self.ids: NDArray[np.uint64] = rows["id"]
        self.frame_counts: NDArray[np.int64] = rows["frame_count"]
        self.frame_periods_s: NDArray[np.float64] = rows["frame_period_s"]
        self.probabilities: NDArray[np.float64] = rows["probability"]

    def __len__(self) -> int:
        return len(self._rows)

    def __iter__(self) -> Iterator[IndexedEpisode]:
        return (self._file.load_episode(int(offset)) for offset in self._rows["offset"])

    def divide_episodes(self, part_starts: Mapping[int, Sequence[int]]) -> "EpisodeTable":
        """`part_starts` has, by the index of a bag's episode, the ascending frames at which its later parts start."""
        rows, next_index = [], 0
        for index, starts in sorted(part_starts.items()):
            episode, parts = self[index], []
            for start, stop in pairwise([0, *starts, episode.frame_count]):
                location = cast(BagReader, episode.source.reader).slice_location(episode.location, range(start, stop))
                name = f"{episode.name}@{start}" if start else episode.name
                parts.append(LogEpisode(name, episode.path, stop - start, episode.frame_period_s, location))
            part_rows = self._file.append_episodes(episode.source, parts, self.probabilities[index])
            rows += [self._rows[next_index:index], part_rows]
            next_index = index + 1
        return EpisodeTable(self._file, np.concatenate([*rows, self._rows[next_index:]])) if rows else self

    @overload
    def __getitem__(self, index: int) -> IndexedEpisode: ...
    @overload
    def __getitem__(self, index: slice | NDArray[Any]) -> "EpisodeTable": ...
    def __getitem__(self, index: int | slice | NDArray[Any]) -> "IndexedEpisode | EpisodeTable":
        if isinstance(index, slice | np.ndarray):
            return EpisodeTable(self._file, self._rows[index])
        return self._file.load_episode(int(self._rows["offset"][index]))
