"""How fast the peers' chunks arrive, which tells a slow sender from a saturated node. See ``journal/ingest.md``."""

import math
import statistics
import time
from typing import NamedTuple

from coframe.concurrency.timing import FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S

AVERAGING_TIME_S = 2 * HEARTBEAT_INTERVAL_S
SAMPLE_LIFETIME_S = 2 * FAILURE_TIMEOUT_S  # The peers stop sending to a node that lags, until the sites have left it.


class _Totals(NamedTuple):
    """Exponentially decaying sums."""

    byte_count: float = 0.0
    duration_s: float = 0.0
    updated_at: float = -math.inf


class ArrivalRates:
    """Peers are fast senders, and their connections share this node's link and event loop with the sites'."""

    def __init__(self) -> None:
        self._totals: dict[int, _Totals] = {}

    def record_arrival(self, sender_index: int, byte_count: int, duration_s: float) -> None:
        """One connection delivered ``byte_count`` bytes of a chunk in ``duration_s``."""
        totals, now = self._totals.get(sender_index, _Totals()), time.monotonic()
        weight = math.exp((totals.updated_at - now) / AVERAGING_TIME_S)
        self._totals[sender_index] = _Totals(
            weight * totals.byte_count + byte_count, weight * totals.duration_s + duration_s, now
        )

    def estimate_connection_rate(self) -> float | None:
        """Return the median peer's bytes a second on one connection, or None without a recent chunk."""
        cutoff = time.monotonic() - SAMPLE_LIFETIME_S
        recent = [item for item in self._totals.values() if item.updated_at > cutoff and item.duration_s]
        return statistics.median_high(item.byte_count / item.duration_s for item in recent) if recent else None
