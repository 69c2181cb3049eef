"""One process's copy of the round state. It may lag, but never moves backward."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.concurrency.ticks import get_tick_delay
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, QUIET_AFTER_S, TICK_S
from coframe.node.state.ledger import Ledger, RoundState
from coframe.protocol.administration import MAX_MEMBERSHIP_AGE_S
from coframe.protocol.errors import UnavailableError
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MAX_STALL_S

PROBE_INTERVAL_S = FAILURE_TIMEOUT_S / 2
CONTACT_TIMEOUT_S = 1.25 * FAILURE_TIMEOUT_S
PING_INTERVAL_S = HEARTBEAT_INTERVAL_S
PING_TIMEOUT_S = CONTACT_TIMEOUT_S / 2
RETRY_DELAY_S = TICK_S / 2
MIN_QUIET_REMAINING_S = 3 * MAX_STALL_S
MIN_OUTAGE_S = MAX_MEMBERSHIP_AGE_S / 2  # Longer than an election.


class RoundView:
    def __init__(self, ledger: Ledger, state: RoundState) -> None:
        self._ledger = ledger
        self.state = state
        self.changes = Notifier()
        self.outage_count = 0  # Of the ended periods of at least ``MIN_OUTAGE_S`` in which no read succeeded.
        self.round_seen_at = self._contact_at = self._current_at = self._changed_at = time.monotonic()
        self._round_unseen_at = -math.inf  # The round had not opened then.
        self._peer_unseen_at = 0, -math.inf  # A round number, and the latest such time that any peer has reported.
        self._majority_unseen_at = 0, -math.inf  # The same for a majority, so no minority's slow clocks can move it.
        self._clock_excess_s = 0.0  # How far this process's clock has run ahead of the peers' since ``round_seen_at``.
        self._clock_corrected_at = -math.inf
        self._failed_at = -math.inf
        self._slow_until = -math.inf  # Until then, a pending read shows a slow store and not a node that is cut off.

    @classmethod
    async def load(cls, ledger: Ledger) -> "RoundView":
        """Wait until the metadata store answers and holds the pool's first records."""
        return cls(ledger, await retry_operation(ledger.get_state, RetryPolicy(RETRY_DELAY_S), UnavailableError))

    @property
    def wall_age_s(self) -> float:
        return (get_unix_time_ms() - self.state.opened_at_ms) / 1000

    @property
    def round_age_s(self) -> float:
        """The time since the newest round opened. What this process or a peer saw bounds the wall clocks' error."""
        now = time.monotonic()
        # One peer overrules the wall clock, but only a majority or a measured rate overrules the monotonic clock.
        wall_age_s = min(self.wall_age_s, now - self._get_unseen_time(*self._peer_unseen_at))
        return min(max(wall_age_s, now - self.round_seen_at - self._clock_excess_s), self.max_round_age_s)

    @property
    def state_age_s(self) -> float:
        """The time since this process first saw ``state``."""
        return time.monotonic() - self._changed_at

    @property
    def max_round_age_s(self) -> float:
        """An upper bound of ``round_age_s`` that rests on no wall clock. It may be infinite."""
        return time.monotonic() - max(self._round_unseen_at, self._get_unseen_time(*self._majority_unseen_at))

    def _get_unseen_time(self, round_number: int, unseen_at: float) -> float:
        return unseen_at if round_number == self.state.round_number else -math.inf

    def record_unseen_round(self, round_number: int, unseen_times: Sequence[float], majority: int) -> None:
        """Each of ``unseen_times``, on this process's clock, is one peer's time before round ``round_number``."""
        latest_first = sorted(unseen_times, reverse=True)
        self._peer_unseen_at = max(self._peer_unseen_at, (round_number, latest_first[0]))
        if len(latest_first) >= majority:
            self._majority_unseen_at = max(self._majority_unseen_at, (round_number, latest_first[majority - 1]))

    def correct_clock(self, correction_factor: float) -> None:
        """Count the time since the previous call at ``correction_factor`` of this process's clock rate."""
        now, started_at = time.monotonic(), max(self._clock_corrected_at, self.round_seen_at)
        self._clock_excess_s += (now - started_at) * (1 - correction_factor)
        self._clock_corrected_at = now

    @property
    def contact_age_s(self) -> float:
        """The time since a linearizable read last succeeded."""
        return time.monotonic() - self._contact_at

    @property
    def is_stalled(self) -> bool:
        """Whether no read has succeeded recently, whatever the cause."""
        return self.contact_age_s >= CONTACT_TIMEOUT_S

    @property
    def has_contact(self) -> bool:
        """Whether a read has succeeded recently, or is only slow."""
        return not self.is_stalled or time.monotonic() < self._slow_until

    @property
    def is_past_failover(self) -> bool:
        """Whether ``has_contact`` has been false for ``FAILOVER_S``, so that every site has left this node."""
        return time.monotonic() - max(self._contact_at + CONTACT_TIMEOUT_S, self._slow_until) > FAILOVER_S

    @property
    def is_quiet(self) -> bool:
        """Whether the state has been stable, and no deadline is near. A failure may then be noticed a little later."""
        if self.is_stalled or time.monotonic() - self._changed_at < QUIET_AFTER_S or self.state.phase == "closed":
            return False
        record = self.state.record if self.state.phase == "open" else None
        return record is None or record.deadline_ms / 1000 - self.round_age_s > MIN_QUIET_REMAINING_S

    def require_contact(self, max_age_s: float = CONTACT_TIMEOUT_S) -> None:
        if self.contact_age_s >= max_age_s and not self.has_contact:
            raise UnavailableError(
                f"this node has not reached a metadata quorum for {self.contact_age_s:.1f} s; a majority of the nodes "
                "must run and reach each other"
            )

    async def refresh(self) -> RoundState:
        """Return a state that is at least as new as every transition that committed before the call."""
        started_at = time.monotonic()
        self.adopt_state(await self._ledger.get_state())
        self.outage_count += self.contact_age_s >= MIN_OUTAGE_S
        self._current_at, self._contact_at = max(self._current_at, started_at), time.monotonic()
        return self.state

    async def run(self, ping_majority: Callable[[], Awaitable[bool]]) -> None:
        """``ping_majority`` returns whether a majority of the nodes answers, without using their disks."""
        await run_until_first(self._follow_watch(), self._probe_store(ping_majority))

    def adopt_state(self, state: RoundState) -> None:
        """``state`` must have committed."""
        if state.position > self.state.position:
            if state.round_number > self.state.round_number:
                self._round_unseen_at, self.round_seen_at = self._current_at, time.monotonic()
                self._clock_excess_s = 0.0
            self.state, self._changed_at = state, time.monotonic()
            self.changes.notify()

    async def _follow_watch(self) -> None:
        async for _, states in self._ledger.watch_state():
            for state in states:
                self.adopt_state(state)

    async def _probe_store(self, ping_majority: Callable[[], Awaitable[bool]]) -> None:
        # A watch on a member that is cut off stays silent, so only a read shows that this copy is current.
        while True:
            # From the start, since a read between regions is slow.
            due_at = time.monotonic() + get_tick_delay(PROBE_INTERVAL_S)
            try:
                await run_until_first(self.refresh(), self._supervise_read(ping_majority))
            except UnavailableError:
                self._failed_at = time.monotonic()
                self._slow_until = min(self._slow_until, self._failed_at)
                self.changes.notify()
            await asyncio.sleep(max(RETRY_DELAY_S, due_at - time.monotonic() if self.has_contact else 0))

    async def _supervise_read(self, ping_majority: Callable[[], Awaitable[bool]]) -> None:
        """Extend the contact while a majority answers pings and no read has failed. Runs until it is cancelled.

        On a saturated disk, each fsync of etcd blocks reads for seconds. Sites that then left this node would send
        their uploads again, to disks that are just as busy. Once they have left, only a read restores the contact.
        """
        while True:
            await asyncio.sleep(PING_INTERVAL_S)
            started_at = time.monotonic()
            with suppress(TimeoutError):
                # Not wait_for: in Python 3.11 it drops a cancellation that coincides with the result.
                async with asyncio.timeout(PING_TIMEOUT_S):
                    is_slow = self._failed_at < self._contact_at and not self.is_past_failover and await ping_majority()
                if is_slow:
                    self._slow_until = min(started_at + CONTACT_TIMEOUT_S, self._contact_at + MAX_STALL_S)
            if not self.has_contact:
                self.changes.notify()
