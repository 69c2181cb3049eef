"""For how long the own etcd member's reads have failed or been slow, and under which leader."""

import math
import time
from collections import deque

from msgspec import UNSET, UnsetType

from coframe.concurrency.timing import FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S
from coframe.node.etcd.guard import Stall

OVERDUE_READ_S = FAILURE_TIMEOUT_S / 8
OVERDUE_ROUND_TRIP_COUNT = 2
# The winner of an election in a congested region is replaced at once. In a saturated pool every leader is late.
MAX_IMMEDIATE_ELECTION_COUNT = 2


class ReadMonitor:
    def __init__(self) -> None:
        self.leader_index: int | None = None  # Of the last leader, also during an election.
        self.leadership: tuple[str, str] | None = None  # Its member ID, and the term.
        self._probe_started_at = self._stalled_since = math.inf
        self._timeout_started_at = -math.inf
        self._election_times: deque[float] = deque(maxlen=8)
        self._has_previous_term = False  # ``leadership`` has that term until the leader's first entry is applied.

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
        """A new leader with a timely link gets the whole timeout. After repeated elections, any gets a longer one."""
        (previous_leader, previous_term), now = self.leadership or (None, None), time.monotonic()
        if not (self._has_previous_term and leadership[0] == previous_leader):
            self._election_times.append(now)
        self._has_previous_term = leadership[1] == previous_term
        self.leadership, self.leader_index = leadership, leader_index
        excess_count = sum(now - at < SLOW_NODE_EXPIRY_S for at in self._election_times) - MAX_IMMEDIATE_ELECTION_COUNT
        if excess_count > 0:
            self._timeout_started_at = now + FAILURE_TIMEOUT_S * (2 ** (excess_count - 1) - 1)
        elif not is_late:
            self._timeout_started_at = now

    def build_stall(self, round_trip_s: float) -> Stall | UnsetType:
        if self.leader_index is None or not self.is_overdue(round_trip_s):
            return UNSET
        duration_s = time.monotonic() - max(self._stalled_since, self._timeout_started_at)
        return Stall(self.leader_index, max(0, int(1000 * duration_s)))
