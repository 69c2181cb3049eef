"""Estimates the round trip of a link without its queues, from the durations of small requests."""

import math

MIN_ROUND_TRIP_S = 0.015  # A shorter one is within a data centre.
MAX_ROUND_TRIP_S = 0.5  # No terrestrial path is longer, so the excess is a queue.
WINDOW_S = 300.0  # Longer than a burst of uploads, which keeps the link's queue full.
MIN_CHANGE_FRACTION = 0.15
MIN_SAMPLE_COUNT = 3  # The first request also opens the connection.
# A link delays every request equally, but a busy machine delays each by another time, and must not appear distant.
CONFIRMATION_COUNT = 5
MAX_UNCONFIRMED_SAMPLE_COUNT = 120


class RoundTripEstimator:
    """``round_trip_ms`` is the minimum over the last one to two windows. It follows only large changes.

    It stays 0 until ``confirmation_count`` samples are close to the minimum.
    """

    def __init__(self, confirmation_count: int = 1) -> None:
        self.round_trip_ms = 0
        self.is_measured = False
        self._confirmation_count = confirmation_count
        self._first_samples_s: list[float] = []
        self._window_started_at = -math.inf
        self._minimum_s = self._previous_minimum_s = math.inf

    def record_sample(self, duration_s: float, now: float) -> None:
        if now - self._window_started_at >= WINDOW_S:
            self._window_started_at, self._previous_minimum_s, self._minimum_s = now, self._minimum_s, math.inf
        self._minimum_s = min(self._minimum_s, duration_s)
        minimum_s = min(self._minimum_s, self._previous_minimum_s)
        if not self.is_measured:
            (samples_s := self._first_samples_s).append(duration_s)
            close_count = sum(sample_s <= (1 + MIN_CHANGE_FRACTION) * minimum_s for sample_s in samples_s)
            is_confirmed = minimum_s < MIN_ROUND_TRIP_S or close_count >= self._confirmation_count
            self.is_measured = len(samples_s) >= (MIN_SAMPLE_COUNT if is_confirmed else MAX_UNCONFIRMED_SAMPLE_COUNT)
        estimate_ms = round(1000 * min(minimum_s, MAX_ROUND_TRIP_S)) if minimum_s >= MIN_ROUND_TRIP_S else 0
        if self.is_measured and abs(estimate_ms - self.round_trip_ms) > MIN_CHANGE_FRACTION * self.round_trip_ms:
            self.round_trip_ms = estimate_ms
