"""For how long the own etcd member's reads have failed or been slow, and under which leader."""

import math
import time

from msgspec import UNSET, UnsetType

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.etcd.guard import Stall

OVERDUE_READ_S = FAILURE_TIMEOUT_S / 8
OVERDUE_ROUND_TRIP_COUNT = 2


class ReadMonitor:
    def __init__(self) -> None:
        self.leader_index: int | None = None  # Of the last leader, also during an election.
        self.leadership: tuple[str, str] | None = None  # Its member ID, and the term.
        self._probe_started_at = self._stalled_since = math.inf
        self._elected_at = -math.inf

    def is_overdue(self, round_trip_s: float) -> bool:
        return time.monotonic() - self._stalled_since >= OVERDUE_READ_S + OVERDUE_ROUND_TRIP_COUNT * round_trip_s

    def record_probe_start(self) -> None:
        self._probe_started_at = time.monotonic()
        self._stalled_since = min(self._stalled_since, self._probe_started_at)

    def record_success(self, round_trip_s: float, has_late_link: bool) -> None:
        """Across a congested link some reads still succeed, so there only a fast one ends the stall."""
        duration_s = time.monotonic() - self._probe_started_at
        if not has_late_link or duration_s < OVERDUE_READ_S + OVERDUE_ROUND_TRIP_COUNT * round_trip_s:
            self._stalled_since = math.inf

    def record_leader(self, leadership: tuple[str, str], leader_index: int | None, is_late: bool) -> None:
        """A new leader with a timely link gets the whole timeout."""
        self.leadership, self.leader_index = leadership, leader_index
        if not is_late:
            self._elected_at = time.monotonic()

    def build_stall(self, round_trip_s: float) -> Stall | UnsetType:
        if self.leader_index is None or not self.is_overdue(round_trip_s):
            return UNSET
        return Stall(self.leader_index, int(1000 * (time.monotonic() - max(self._stalled_since, self._elected_at))))
