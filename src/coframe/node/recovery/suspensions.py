"""Begins a recovery once a majority of the nodes was suspended at once, as in a resumption from memory snapshots.

A suspended process sees its wall clock jump ahead of its monotonic clock. That only adds a recovery, so a wrong clock
makes nothing unsafe. See journal/bugs/memory-snapshots-skip-recovery.md.
"""

import asyncio
import secrets
import time

import structlog
from msgspec import UNSET

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import Notifier
from coframe.concurrency.timing import FAILOVER_S, HEARTBEAT_INTERVAL_S
from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.mode import Restarted
from coframe.node.recovery.pool_log import PoolLog
from coframe.node.runtime import NodeRuntime
from coframe.protocol.encoding import Count, Message, decode_message, encode_message
from coframe.protocol.errors import UnavailableError
from coframe.storage.clock import get_unix_time_ms

SUSPENSION_PREFIX = "log/suspensions/"  # By node index.
MIN_SUSPENSION_MS = 10_000
SAMPLE_INTERVAL_S = 1.0
PEER_REPORT_TIMEOUT_S = 2 * SAMPLE_INTERVAL_S  # Requests wait this long for the other nodes to report theirs.

logger = structlog.get_logger()


class Suspension(Message, frozen=True):
    restarted_at_ms: Count  # That of the log's state before the suspension. Any recovery since has changed it.
    start_ms: Count  # Unix time.
    end_ms: Count

    def overlaps(self, other: "Suspension") -> bool:
        is_same_run = self.restarted_at_ms == other.restarted_at_ms
        return is_same_run and self.start_ms < other.end_ms and other.start_ms < self.end_ms


def _get_restart_time(state: LogState) -> int:
    return 0 if state.restarted_at_ms is UNSET else state.restarted_at_ms


class SuspensionMonitor:
    """Each API worker runs one."""

    def __init__(self, runtime: NodeRuntime, log: PoolLog) -> None:
        self._runtime, self._log = runtime, log
        self._sample: tuple[int, float, int] | None = None  # The Unix, the monotonic and the log's restart time.
        self._suspension: Suspension | None = None
        self._backward_step_ms = 0.0  # The wall clock's newest step, if it was one. Undoing it is no suspension.
        self._changes = Notifier()

    def _detect_suspension(self) -> bool:
        """Return whether a suspension has yet to be compared with those of the other nodes."""
        previous, now_ms, now = self._sample, get_unix_time_ms(), time.monotonic()
        self._sample = now_ms, now, _get_restart_time(self._log.state)
        if (
            previous is not None
            and abs(step_ms := now_ms - previous[0] - 1000 * (now - previous[1])) > MIN_SUSPENSION_MS
        ):
            is_correction = abs(step_ms + self._backward_step_ms) <= MIN_SUSPENSION_MS
            self._backward_step_ms = min(step_ms, 0.0)
            if step_ms > 0 and not is_correction:
                self._suspension = Suspension(previous[2], previous[0], now_ms)
                self._changes.notify()
        return self._suspension is not None

    async def require_continuity(self) -> None:
        """Return once the log's state shows any recovery that a suspension before this call causes."""
        is_suspended = self._sample is not None and self._detect_suspension()
        if is_suspended and not await self._changes.wait_until(lambda: self._suspension is None, FAILOVER_S):
            raise UnavailableError("this node was suspended or its clock has jumped, and it has not reached the others")

    async def run(self) -> None:
        while True:
            if self._detect_suspension():
                suspension = self._suspension
                await retry_operation(self._compare_suspensions, RetryPolicy(HEARTBEAT_INTERVAL_S), UnavailableError)
                if self._suspension is suspension:
                    self._suspension = None
                    self._changes.notify()
            await self._changes.wait_until(lambda: self._suspension, SAMPLE_INTERVAL_S)

    async def _compare_suspensions(self) -> None:
        if (own := self._suspension) is None:
            return
        metadata, settings = self._runtime.metadata, self._runtime.settings
        await metadata.transact({}, {f"{SUSPENSION_PREFIX}{settings.node_index}": encode_message(own)})
        logger.warning("node_suspended", duration_s=(own.end_ms - own.start_ms) // 1000)
        deadline = time.monotonic() + PEER_REPORT_TIMEOUT_S
        while _get_restart_time(state := await self._log.refresh()) == own.restarted_at_ms:
            values = (await metadata.get_prefix(SUSPENSION_PREFIX)).values()
            overlap_count = sum(own.overlaps(decode_message(value, Suspension)) for value in values if value)
            if overlap_count >= settings.majority:
                await self._log.swap_state(state, state.apply_event(Restarted(secrets.token_hex(32))))
            elif time.monotonic() >= deadline:
                return  # A node whose clock is corrected later still counts this record.
            else:
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
