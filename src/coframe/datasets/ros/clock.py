"""The capture times of a topic's messages: their stamps, mapped to the recorder's clock, or else their log times."""

from collections.abc import Sequence
from contextlib import suppress
from itertools import count, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.assumptions import choose_assumption
from coframe.datasets.reader import LogError
from coframe.datasets.ros.bag import Topic
from coframe.datasets.ros.container import LOSS_PERIODS, Mask, Times, estimate_period
from coframe.datasets.ros.decoding import get_capture_stamp, get_fields

CLOCK_ASSUMPTIONS = ("stamps_on_log_clock", "stamps_on_other_clock")
MAX_SHARED_CLOCK_DELAY_NS = 2_000_000_000  # A stamp that is older, or in the future, is on another clock.
_MAX_LATENCY_NS = 250_000_000  # Between these two, a lasting delay can be a latency or a clock's offset.
_MAX_STALL_NS = 4_000_000_000  # A delay that lasts longer is not a stall of the recorder.
_PROBE_INTERVAL_NS = 20_000_000_000


class Delays(NamedTuple):
    """From each of the ascending `log_times` on, a message was captured `values` nanoseconds before it was logged."""

    log_times: Times
    values: Times

    @classmethod
    def from_times(cls, log_times: Times, capture_times: Times) -> "Delays":
        is_changed = np.diff(values := log_times - capture_times, prepend=-1) != 0
        return cls(log_times[is_changed], values[is_changed])

    def convert_times(self, log_times: Times) -> Times:
        indices = np.searchsorted(self.log_times, log_times, side="right") - 1
        return np.asarray(log_times - self.values[indices.clip(min=0)])


class Timing(NamedTuple):
    """Each array has one value for each message, in the order of the log times."""

    times: Times  # Not after the log times.
    queue_times: Times  # How much longer than its neighbors a stamped message waited for the recorder.
    is_stamped: Mask  # The time comes from a stamp.
    has_invalid_stamp: Mask  # The stamp is unset or repeated. The message gets the preceding delay.
    has_unclear_clock: Mask  # One of CLOCK_ASSUMPTIONS is needed.
    follows_hidden_loss: Mask  # The stamps, which are not usable as times, show a gap that the log times hide.


class _StampSample:
    """The stamps of the blocks that have been read. 0 is an unset stamp."""

    def __init__(self, topic: Topic, log_times: Times) -> None:
        self._topic, self._log_times = topic, log_times
        self.stamps, self.is_read = np.zeros(len(log_times), np.int64), np.zeros(len(log_times), bool)

    def read_stamps(self, indices: NDArray[np.intp]) -> None:
        """Read the blocks that have the messages at the ascending `indices`."""
        blocks, times = self._topic.blocks, self._log_times[indices[~self.is_read[indices]]]
        is_needed = np.searchsorted(times, blocks["first_time"]) < np.searchsorted(times, blocks["last_time"], "right")
        for block in blocks[is_needed]:
            with suppress(LogError):  # Each clip that needs the block reports it.
                for message in reversed(self._topic.read_block(block, count())):
                    # Messages with one log time get the first one's stamp.
                    same = slice(*self._log_times.searchsorted([message.time, message.time + 1]))
                    self.stamps[same], self.is_read[same] = get_capture_stamp(get_fields(message.decode())), True

    def are_advancing(self) -> bool:
        """Whether the stamps measure anything. A constant, or a count of whole seconds, does not."""
        stamps = self.stamps[(self.stamps > 0) & (np.diff(self._log_times, prepend=-1) > 0)]
        return len(stamps) > 1 and bool(np.mean(np.diff(stamps) != 0) > 0.25)


def _read_stamps(topic: Topic, log_times: Times, frame_period: float) -> tuple[Times, Mask] | None:
    """Return each message's stamp and whether it is invalid, or None if the topic has no stamps.

    Reading every image would take as long as training on it. A large topic is therefore read at intervals, where its
    log times are irregular, and by bisection wherever the delay changes. Another message has the preceding delay.
    """
    sample, indices = _StampSample(topic, log_times), np.arange(len(log_times))
    is_probe = np.diff(log_times // _PROBE_INTERVAL_NS, prepend=-1, append=-1) != 0
    sample.read_stamps(indices[is_probe[1:] | is_probe[:-1]])
    if not sample.are_advancing():
        return None
    is_irregular = np.pad(np.abs(np.diff(log_times) - estimate_period(log_times)) > frame_period / 2, 1)
    sample.read_stamps(indices[is_irregular[1:] | is_irregular[:-1] | (topic.is_small)])
    for _ in range(len(log_times).bit_length()):
        known = indices[sample.is_read]
        is_changed = np.abs(np.diff((log_times - sample.stamps)[known])) > frame_period / 4
        sample.read_stamps((known[:-1] + np.diff(known) // 2)[is_changed])
    if not sample.are_advancing():
        return None
    is_valid = (sample.stamps > 0) & (np.diff(sample.stamps, prepend=0) != 0)
    is_valid[0] |= 0 < sample.stamps[1] < LOSS_PERIODS * (log_times[1] - log_times[0])  # A clock can start at 0.
    latest = np.maximum.accumulate(np.where(is_valid, indices, is_valid.argmax()))
    return log_times - (log_times - sample.stamps)[latest], sample.is_read & ~is_valid


def compute_running_minimum(values: NDArray[np.number], window_size: int) -> NDArray[np.number]:
    """Return the least of each value and the up to `window_size` - 1 that follow it."""
    result, size = values.copy(), 1
    while size < window_size:
        shift = min(size, window_size - size)
        result[:-shift] = np.minimum(result[:-shift], result[shift:])
        size += shift
    return result


def _remove_peaks(delays: Times, window_size: int) -> Times:
    """Return the morphological opening: a rise of the delay remains only if it lasts for `window_size` messages."""
    minima = compute_running_minimum(delays, window_size)[: len(delays) - window_size + 1]
    padded = np.pad(minima, (window_size - 1, 0), "edge")
    return np.asarray(-compute_running_minimum(-padded, window_size), np.int64)


def compute_timing(
    topic: Topic, log_times: Times, frame_period: float, accepted: Sequence[str], max_latencies: Times | None = None
) -> Timing:
    """`log_times` are ascending. In a large topic, errors below half of `frame_period` are tolerated.

    Of each message's lasting delay, at most `max_latencies` is corrected.
    """
    timing = Timing(log_times.copy(), np.zeros_like(log_times), *np.zeros((4, len(log_times)), bool))
    if (result := _read_stamps(topic, log_times, frame_period)) is None:
        return timing
    stamps, timing.has_invalid_stamp[:] = result
    assumption, intervals = choose_assumption(accepted, *CLOCK_ASSUMPTIONS), np.diff(stamps)
    stamp_period = estimate_period(np.unique(stamps))
    jumps = np.flatnonzero(np.abs(intervals) > MAX_SHARED_CLOCK_DELAY_NS) + 1
    for part in (slice(*bounds) for bounds in pairwise([0, *jumps.tolist(), len(stamps)])):
        delays = log_times[part] - stamps[part]
        window_size = max(1, min(int(_MAX_STALL_NS / max(stamp_period, 1)), len(delays) // 2))
        floors = _remove_peaks(delays, window_size)
        is_lasting = floors > _MAX_LATENCY_NS
        is_other_clock = not 0 <= floors.min() <= MAX_SHARED_CLOCK_DELAY_NS or (
            assumption == "stamps_on_other_clock" and is_lasting.any()
        )
        if not is_other_clock:
            excess = 0 if max_latencies is None else (floors - max_latencies[part]).clip(min=0)
            timing.times[part], timing.has_unclear_clock[part] = (
                stamps[part] + excess,
                is_lasting & (assumption is None),
            )
        elif np.abs(floors[window_size:] - floors[:-window_size]).max(initial=0) <= frame_period / 2:
            timing.times[part] = stamps[part] + floors
        else:  # The clock has another rate, as a simulator's does, or one of the clocks was set.
            stamp_steps = np.diff(stamps[part]) / max(stamp_period, 1)
            log_steps = np.diff(log_times[part]) / max(estimate_period(log_times[part]), 1)
            timing.follows_hidden_loss[part][1:] = (stamp_steps > LOSS_PERIODS) & (log_steps <= LOSS_PERIODS)
            continue
        timing.is_stamped[part], timing.queue_times[part] = True, delays - floors
    return timing
