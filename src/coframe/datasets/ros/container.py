"""What the containers of messages have in common. A block is a container's unit of random access, such as a chunk."""

from array import array
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

Times = NDArray[np.int64]  # Log times in nanoseconds.
Mask = NDArray[np.bool_]
Blocks = NDArray[np.void]  # Of BLOCK_TYPE.

# The times are those of one topic's messages. The container defines `start` and `stop`. `size` is uncompressed bytes.
BLOCK_TYPE = np.dtype([(name, np.int64) for name in ("first_time", "last_time", "file", "start", "stop", "size")])
UNCHUNKED_BLOCK_SIZE = 1 << 20
LOSS_PERIODS = 1.5  # A longer interval between two messages means that one was lost.
_MIN_CAMERA_PERIOD_NS = 4_000_000
_MAX_BURST_GAPS_NS = 1_500_000_000, 10_000_000_000  # A longer interval is a pause; the second is for a shorter period.


def estimate_burst_period(times: Times) -> float | None:
    """Return the mean interval between `times` if most of the time passes between bursts."""
    median = np.median(intervals := np.diff(times))
    intervals = intervals[intervals <= max(median, _MAX_BURST_GAPS_NS[int(median < _MIN_CAMERA_PERIOD_NS)])]
    if (mean := intervals.mean()) <= 2 * median:
        return None
    first, last = np.flatnonzero(intervals >= mean)[[0, -1]]  # Only whole bursts have the true mean.
    return float(intervals[first:last].mean() if first < last else mean)


def estimate_period(times: Times) -> float:
    """Return the mean interval between `times`, without the intervals in which frames were lost."""
    if len(intervals := np.diff(times)) == 0:
        return 0.0
    # The upper quartile, unlike the median, is a whole period or more even if frames arrive in pairs.
    is_regular = intervals <= LOSS_PERIODS * np.quantile(intervals, 0.75)
    return estimate_burst_period(times) or float(intervals[is_regular].mean())


class Channel(NamedTuple):
    """One publisher's messages on a topic."""

    topic: str
    type_name: str
    encoding: str  # cdr, ros1 or json
    definition_encoding: str = ""
    definition: bytes = b""


class ContainerIndex:
    """The channels of one file, and the log times and blocks of each channel's messages, in file order."""

    def __init__(self) -> None:
        self.channels: dict[int, Channel] = {}
        self.times: defaultdict[int, array[int]] = defaultdict(lambda: array("q"))
        self.block_fields: defaultdict[int, array[int]] = defaultdict(lambda: array("q"))
        self.block_counts: defaultdict[int, array[int]] = defaultdict(lambda: array("q"))  # Of messages.
        self.truncation: str | None = None  # Why the end of the file is not indexed.

    def add_block(self, start: int, stop: int, size: int, times_by_channel: Mapping[int, Sequence[int]]) -> None:
        for channel_id, times in times_by_channel.items():
            if times:
                self.times[channel_id].extend(times)
                self.block_counts[channel_id].append(len(times))
                self.block_fields[channel_id].extend((min(times), max(times), 0, start, stop, size))


class BlockBuilder:
    """Groups consecutive messages of a container without chunks into blocks."""

    def __init__(self, index: ContainerIndex) -> None:
        self._index, self._start, self._stop, self._size = index, 0, 0, 0
        self._times: defaultdict[int, list[int]] = defaultdict(list)

    def add_message(self, channel_id: int, time: int, start: int, stop: int, size: int) -> None:
        if not self._times:
            self._start, self._size = start, 0
        self._times[channel_id].append(time)
        self._stop, self._size = stop, self._size + size
        if self._size >= UNCHUNKED_BLOCK_SIZE:
            self.end_block()

    def end_block(self) -> None:
        self._index.add_block(self._start, self._stop, self._size, self._times)
        self._times.clear()


class Container(Protocol):
    """An open file. Several threads may read blocks at once."""

    def build_index(self) -> ContainerIndex: ...

    def read_block(self, start: int, stop: int, channel_ids: Sequence[int]) -> Iterator[tuple[int, int, bytes]]:
        """Yield the channel, the log time and the data of each message of `channel_ids`."""
