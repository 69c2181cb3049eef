"""How much of its logs a site has trained on, for ``site status`` and the metrics."""

from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.protocol.encoding import Count, Message
from coframe.protocol.errors import IntegrityError
from coframe.storage.record_file import read_record, write_record

LOG_USAGE_FILE_NAME = ".coframe-log-usage.json"
SKETCH_SIZE = 4096  # The count of used transitions has a standard error of 1 / sqrt(SKETCH_SIZE).


class LogUsage(Message, frozen=True):
    transition_count: Count = 0  # Of the training episodes.
    is_estimate: bool = False  # ``transition_count`` is that of a sample.
    is_listed: bool = True  # Otherwise it covers only the files that are listed so far.
    buffered_count: Count = 0
    required_count: Count = 0  # What the buffer must have for a round.
    refill_problem: str | None = None
    smallest_hashes: bytes = b""  # Of the used transitions' ids, as ascending little-endian uint64.

    def add_transitions(self, transition_ids: NDArray[np.uint64]) -> "LogUsage":
        hashes = transition_ids.astype(np.uint64)
        for factor in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):  # Consecutive ids need the mixing of SplitMix64.
            hashes = (hashes ^ (hashes >> np.uint64(31))) * np.uint64(factor)
        smallest = np.union1d(np.frombuffer(self.smallest_hashes, "<u8"), hashes)[:SKETCH_SIZE]
        return replace(self, smallest_hashes=smallest.astype("<u8").tobytes())

    def estimate_used_count(self) -> int:
        """Return the distinct transitions of all rounds. Deleted ones count too, up to ``transition_count``."""
        hashes = np.frombuffer(self.smallest_hashes, "<u8")
        count = len(hashes) if len(hashes) < SKETCH_SIZE else (SKETCH_SIZE - 1) * 2**64 // int(hashes[-1])
        return min(count, self.transition_count)


def load_log_usage(directory: Path) -> LogUsage | None:
    with suppress(FileNotFoundError, IntegrityError):
        return read_record(directory / LOG_USAGE_FILE_NAME, LogUsage)
    return None


def save_log_usage(directory: Path, usage: LogUsage) -> None:
    """A failure is ignored: no round depends on the file."""
    with suppress(OSError):
        write_record(directory / LOG_USAGE_FILE_NAME, usage)
