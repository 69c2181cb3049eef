"""Compares the rate of this node's monotonic clock with those of its peers."""

from collections import Counter, deque
from statistics import median_low

from coframe.concurrency.timing import FAILURE_TIMEOUT_S

MIN_SAMPLE_INTERVAL_S = FAILURE_TIMEOUT_S / 2
MAX_SAMPLE_COUNT = 32  # The heartbeats' latency raises a rate that is measured over n intervals by 1/n as much.
# Without a majority of slower clocks, either side may be wrong. A slow clock then lengthens a round at most 8 times.
MIN_TIE_FACTOR = 1 / 8
# Consecutive failed heartbeats that discard a peer's rate. A fast clock also shortens their timeout.
MAX_FAILURE_COUNT = 4


class ClockRates:
    """``correction_factor`` is below 1 while at least half of the measured clocks are slower than this node's.

    A tie goes to the slower clocks, since a late round costs no site its delta.
    """

    def __init__(self, majority: int) -> None:
        self.correction_factor = 1.0
        self._majority = majority
        # By peer, oldest first: its clock in ms, when the request was sent and when the reply arrived.
        self._samples: dict[int, deque[tuple[int, float, float]]] = {}
        self._max_rates: dict[int, float] = {}  # By peer: an upper bound of its seconds in one of this node's.
        self._stopped_nodes: set[int] = set()  # Their last two readings were equal.
        self._failure_counts: Counter[int] = Counter()

    def record_reply(self, node_index: int, monotonic_ms: int, sent_at: float, received_at: float) -> None:
        """The peer's two readings enclose the interval between the requests, so no delay can lower its rate."""
        del self._failure_counts[node_index]
        sample = monotonic_ms, sent_at, received_at
        samples = self._samples.setdefault(node_index, deque([sample], MAX_SAMPLE_COUNT))
        (first_ms, _, first_at), (previous_ms, previous_sent_at, previous_at) = samples[0], samples[-1]
        if (interval_s := sent_at - previous_at) < MIN_SAMPLE_INTERVAL_S:
            return
        elapsed_ms = monotonic_ms - previous_ms
        if elapsed_ms < 0:  # A reboot resets the peer's clock.
            self._max_rates[node_index] = 1.0
            samples.clear()
        else:
            # The readings are rounded down. The last interval's bounds limit the mean after a change of the rate.
            mean_rate = (monotonic_ms - first_ms + 1) / 1000 / (sent_at - first_at)
            min_rate = (elapsed_ms + 1) / 1000 / (received_at - previous_sent_at)
            self._max_rates[node_index] = min(max(mean_rate, min_rate), (elapsed_ms + 1) / 1000 / interval_s)
            if mean_rate < min_rate:  # The peer's clock was slower, or paused, during the earlier samples.
                samples.clear()
        samples.append(sample)
        if elapsed_ms == 0:
            self._stopped_nodes.add(node_index)
        else:
            self._stopped_nodes.discard(node_index)
        self._update_factor()

    def record_failure(self, node_index: int) -> None:
        self._failure_counts[node_index] += 1
        if self._failure_counts[node_index] >= MAX_FAILURE_COUNT:
            self.remove_peer(node_index)

    def remove_peer(self, node_index: int) -> None:
        self._samples.pop(node_index, None)
        self._max_rates.pop(node_index, None)
        self._stopped_nodes.discard(node_index)
        self._update_factor()

    def _update_factor(self) -> None:
        rates = sorted(rate for rate in self._max_rates.values() if rate < 1)
        if len(rates) >= self._majority:
            self.correction_factor = rates[self._majority - 1]
        elif 1 + len(self._max_rates) < self._majority:
            self.correction_factor = 1.0
        else:
            # No rate of this node's clock makes another appear stopped, so that one is wrong and decides no tie.
            running = (min(rate, 1.0) for index, rate in self._max_rates.items() if index not in self._stopped_nodes)
            self.correction_factor = max(MIN_TIE_FACTOR, median_low([1.0, *running]))
