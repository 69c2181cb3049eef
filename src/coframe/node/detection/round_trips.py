"""Estimates the round trip of a link without its queues, from the durations of small requests."""

import math

MIN_ROUND_TRIP_S = 0.015  # A shorter one is within a data centre, or the scheduling delay of a busy machine.
MAX_ROUND_TRIP_S = 0.5  # No terrestrial path is longer, so the excess is a queue.
WINDOW_S = 300.0  # Longer than a burst of uploads, which keeps the link's queue full.
MIN_CHANGE_FRACTION = 0.15
MIN_SAMPLE_COUNT = 3  # The first request also opens the connection.


class RoundTripEstimator:
    """``round_trip_ms`` is the minimum over the last one to two windows. It follows only large changes."""

    def __init__(self) -> None:
        self.round_trip_ms = 0
        self._sample_count = 0
        self._window_started_at = -math.inf
        self._minimum_s = self._previous_minimum_s = math.inf

    @property
    def is_measured(self) -> bool:
        return self._sample_count >= MIN_SAMPLE_COUNT

    def record_sample(self, duration_s: float, now: float) -> None:
        if now - self._window_started_at >= WINDOW_S:
            self._window_started_at, self._previous_minimum_s, self._minimum_s = now, self._minimum_s, math.inf
        self._minimum_s = min(self._minimum_s, duration_s)
        self._sample_count += 1
        minimum_s = min(self._minimum_s, self._previous_minimum_s, MAX_ROUND_TRIP_S)
        estimate_ms = round(1000 * minimum_s) if minimum_s >= MIN_ROUND_TRIP_S else 0
        is_large_change = abs(estimate_ms - self.round_trip_ms) > MIN_CHANGE_FRACTION * self.round_trip_ms
        if self.is_measured and is_large_change:
            self.round_trip_ms = estimate_ms
