"""Compares the rate of this node's monotonic clock with those of its peers."""

from coframe.concurrency.timing import FAILURE_TIMEOUT_S

MIN_SAMPLE_INTERVAL_S = FAILURE_TIMEOUT_S / 2


class ClockRates:
    """``correction_factor`` is below 1 only while the clocks of a majority of the nodes are slower than this one's."""

    def __init__(self, majority: int) -> None:
        self.correction_factor = 1.0
        self._majority = majority
        self._samples: dict[int, tuple[int, float]] = {}  # By peer: its clock in ms, and when that reply arrived.
        self._max_rates: dict[int, float] = {}  # By peer: an upper bound of its seconds in one of this node's.

    def record_reply(self, node_index: int, monotonic_ms: int, sent_at: float, received_at: float) -> None:
        """The peer's two readings enclose the interval between the requests, so no delay can lower its rate."""
        previous_ms, previous_at = self._samples.setdefault(node_index, (monotonic_ms, received_at))
        if (interval_s := sent_at - previous_at) < MIN_SAMPLE_INTERVAL_S:
            return
        elapsed_ms = monotonic_ms - previous_ms
        self._samples[node_index] = monotonic_ms, received_at
        # A reboot resets the peer's clock, and its readings are rounded down.
        self._max_rates[node_index] = 1.0 if elapsed_ms < 0 else (elapsed_ms + 1) / 1000 / interval_s
        self._update_factor()

    def remove_peer(self, node_index: int) -> None:
        self._samples.pop(node_index, None)
        self._max_rates.pop(node_index, None)
        self._update_factor()

    def _update_factor(self) -> None:
        rates = sorted(rate for rate in self._max_rates.values() if rate < 1)
        self.correction_factor = rates[self._majority - 1] if len(rates) >= self._majority else 1.0
