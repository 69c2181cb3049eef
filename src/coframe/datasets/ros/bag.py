"""The topics of a bag, and their messages in order of log time, across the consecutive files of a split bag."""

import heapq
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from coframe.datasets.reader import LogError, attribute_errors
from coframe.datasets.ros.container import BLOCK_TYPE, Blocks, Channel, Container, ContainerIndex, Times
from coframe.datasets.ros.decoding import decode_message
from coframe.datasets.ros.decompression import decompress_temporarily
from coframe.datasets.ros.mcap_container import McapContainer
from coframe.datasets.ros.ros1_container import Ros1Container
from coframe.datasets.ros.sqlite_container import SqliteContainer

_FORMATS: dict[str, tuple[str, Callable[[Path], Container]]] = {
    ".mcap": ("mcap", McapContainer),
    ".db3": ("rosbag2_sqlite", SqliteContainer),
    ".bag": ("rosbag1", Ros1Container),
}
MAX_FULLY_READ_SIZE = 64 << 20
_OPEN_CONTAINER_COUNT = 2  # A clip can span two files of a split bag.
_thread_state = threading.local()  # Threads that shared one cache would evict each other's containers.


def get_format(path: Path) -> tuple[str, Callable[[Path], Container]]:
    return next(_FORMATS[suffix] for suffix in map(str.lower, reversed(path.suffixes)) if suffix in _FORMATS)


def _open_container(path: Path, *_version: int) -> Container:
    _, container_type = get_format(path)
    if path.suffix.lower() not in (".zstd", ".zst"):
        return container_type(path)
    with decompress_temporarily(path) as copy_path:  # A zstd stream has no random access.
        return container_type(copy_path)


def _get_container(path: Path) -> Container:
    status = path.stat()
    if not hasattr(_thread_state, "open_container"):
        _thread_state.open_container = lru_cache(_OPEN_CONTAINER_COUNT)(_open_container)
    container: Container = _thread_state.open_container(path, status.st_ino, status.st_mtime_ns, status.st_size)
    return container


def _index_file(path: Path) -> ContainerIndex:
    with attribute_errors(path):
        index = _get_container(path).build_index()
    if index.truncation and not index.times:
        raise LogError(f"{path}: the file has no complete message, because {index.truncation}")
    return index


def read_time_span(path: Path) -> tuple[int, int] | None:
    """Return the first and the last log time, or None if the file has no message."""
    times = [np.frombuffer(times, np.int64) for times in _index_file(path).times.values()]
    if not times:
        return None
    # A recorder can repeat latched messages with their old times in each file, so the busiest channel decides.
    busiest = max(times, key=len)
    return int(busiest.min()), max(int(channel_times.max()) for channel_times in times)


class Message(NamedTuple):
    time: int
    sequence_number: int  # Orders messages of equal time.
    path: Path
    channel: Channel
    data: bytes

    def decode(self) -> Any:
        try:
            return decode_message(self.channel, self.data)
        except Exception:  # Entering the context for each message would cost as much as decoding a small one.
            with attribute_errors(f"{self.path}: {self.channel.topic}"):
                raise


@dataclass(frozen=True)
class Topic:
    name: str
    type_name: str
    files: dict[int, tuple[Path, dict[int, Channel]]]  # By the `file` of a block.
    blocks: Blocks  # Ascending in `first_time`.

    @property
    def is_small(self) -> bool:
        """Whether indexing may read every message."""
        return bool(self.blocks["size"].sum() <= MAX_FULLY_READ_SIZE)

    def read_block(self, block: np.void, sequence_numbers: Iterator[int]) -> list[Message]:
        path, channels = self.files[int(block["file"])]
        with attribute_errors(path):
            rows = _get_container(path).read_block(int(block["start"]), int(block["stop"]), list(channels))
            return [Message(time, next(sequence_numbers), path, channels[key], data) for key, time, data in rows]

    def _select_blocks(self, first_time: int, last_time: int) -> Blocks:
        return self.blocks[(self.blocks["last_time"] >= first_time) & (self.blocks["first_time"] <= last_time)]

    def list_paths(self, first_time: int, last_time: int) -> list[Path]:
        return [self.files[int(index)][0] for index in np.unique(self._select_blocks(first_time, last_time)["file"])]

    def iterate_messages(self, first_time: int, last_time: int, skip_unreadable: bool = False) -> Iterator[Message]:
        """Yield the messages from `first_time` to `last_time`, inclusive, in order of time. Blocks may overlap."""
        pending: list[Message] = []
        sequence_numbers = count()
        for block in self._select_blocks(first_time, last_time):
            while pending and pending[0].time < block["first_time"]:
                yield heapq.heappop(pending)
            try:
                messages = self.read_block(block, sequence_numbers)
            except LogError:
                if not skip_unreadable:
                    raise
                continue
            for message in messages:
                if first_time <= message.time <= last_time:
                    heapq.heappush(pending, message)
        yield from sorted(pending)

    def iterate_earlier_times(self, time: int, initial_distance: int) -> Iterator[int]:
        """Yield start times for a backward search from `time`, at growing distances, up to the first message."""
        distance, first_time = initial_distance, int(self.blocks["first_time"][0])
        while time - distance > first_time:
            yield time - distance
            distance *= 4
        yield first_time


class BagIndex(NamedTuple):
    channels: dict[str, Channel]  # A channel of each topic that has messages.
    topics: dict[str, Topic]
    times: dict[str, Times]  # Ascending.
    notes: list[str]
    stored_times: dict[str, Times]  # In file order, for the topics whose log time falls somewhere.


def index_bag(paths: Sequence[Path], is_needed: Callable[[Channel], bool]) -> BagIndex:
    """Index the files of one bag. `topics` and `times` cover the channels that satisfy `is_needed`."""
    bag = BagIndex({}, {}, {}, [], {})
    times, blocks, counts = defaultdict(list), defaultdict(list), defaultdict(list)
    files: defaultdict[str, dict[int, tuple[Path, dict[int, Channel]]]] = defaultdict(dict)
    shared_channels: dict[Channel, Channel] = {}  # Every file repeats the message definitions.
    for file_index, path in enumerate(paths):
        index = _index_file(path)
        if index.truncation:
            bag.notes.append(f"{path} is cut short: {index.truncation}. The messages before that are read")
        for channel_id, channel in index.channels.items():
            if channel_id not in index.times:
                continue
            channel = bag.channels[channel.topic] = shared_channels.setdefault(channel, channel)
            if is_needed(channel):
                files[channel.topic].setdefault(file_index, (path, {}))[1][channel_id] = channel
                times[channel.topic].append(np.frombuffer(index.times[channel_id], np.int64))
                blocks[channel.topic].append(np.frombuffer(index.block_fields[channel_id], BLOCK_TYPE))
                blocks[channel.topic][-1]["file"] = file_index
                counts[channel.topic].append(np.frombuffer(index.block_counts[channel_id], np.int64))
    for name in files:
        stored_times = _join_channels(times.pop(name), blocks[name], counts.pop(name))
        bag.times[name] = np.sort(stored_times)
        if (np.diff(stored_times) < 0).any():
            bag.stored_times[name] = stored_times
        bag.topics[name] = Topic(name, bag.channels[name].type_name, files[name], _merge_blocks(blocks.pop(name)))
    return bag


def _join_channels(times: list[Times], blocks: list[Blocks], counts: list[Times]) -> Times:
    """Return a topic's log times in file order. Within a block, the channels are merged by time."""
    if len(times) == 1:
        return times[0]
    rows, row_counts, joined = np.concatenate(blocks), np.concatenate(counts), np.concatenate(times)
    latest = np.concatenate([np.maximum.accumulate(part) for part in np.split(joined, np.cumsum(row_counts)[:-1])])
    return joined[np.lexsort((latest, rows["start"].repeat(row_counts), rows["file"].repeat(row_counts)))]


def _merge_blocks(parts: list[Blocks]) -> Blocks:
    """Return one row for each block, although several channels of the topic can have messages in it."""
    rows = np.concatenate(parts)
    rows = rows[np.lexsort((rows["start"], rows["file"]))]
    starts = np.flatnonzero((np.diff(rows["file"], prepend=-1) != 0) | (np.diff(rows["start"], prepend=-1) != 0))
    merged = rows[starts]
    merged["first_time"] = np.minimum.reduceat(rows["first_time"], starts)
    merged["last_time"] = np.maximum.reduceat(rows["last_time"], starts)
    return merged[np.argsort(merged["first_time"], kind="stable")]
