"""Abandons an attempt whose node has failed, or whose connection carries nothing."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from coframe.client.attempt import Attempt, ClientState
from coframe.client.node_monitor import GRACE_PERIOD_S, POLL_PROBE_INTERVAL_S
from coframe.protocol.errors import UnavailableError
from coframe.storage.congestion import measure_receive_idle_time

PROBE_INTERVAL_S = 0.5
MAX_PROCESSING_S = 120.0  # The idle timeout while the node sends interim replies, except in a download.
MAX_UPLOAD_EXTRA_TIMEOUT_S = 3.0
# For a body in progress, which a slow node can often finish because it gets no new work. Also for a long poll: the
# votes of a saturated pool change often, and all the polls of a node would move with each, on new connections.
SLOW_NODE_GRACE_S = 2.0

T = TypeVar("T")


class StallError(UnavailableError):
    """An attempt was abandoned because its node stopped responding."""


class IdleConnectionError(StallError):
    """The node is ready, but a firewall or a proxy may have dropped the connection without closing it."""


class NearerNodeError(StallError):
    """An upload that still waited was abandoned, because a nearer node has begun to check the round."""


@dataclass(frozen=True)
class Watchdog:
    client: ClientState
    should_avoid_node: Callable[[int], bool]
    has_nearer_node: Callable[[int], bool]

    async def supervise_attempt(
        self, attempt: Attempt, operation: Callable[[Attempt], Awaitable[T]], timeout_factor: int
    ) -> T:
        work = asyncio.ensure_future(operation(attempt))
        watchdog = asyncio.create_task(self._wait_for_stall(attempt, timeout_factor))
        try:
            await asyncio.wait([work, watchdog], return_when=asyncio.FIRST_COMPLETED)
            if work.done():
                return work.result()
            attempt.drop_unsent_bytes()
            raise watchdog.result()
        finally:
            watchdog.cancel()
            if work.cancel():
                await asyncio.gather(work, return_exceptions=True)

    async def _wait_for_stall(self, attempt: Attempt, timeout_factor: int) -> StallError:
        grace_period_s, node_index = GRACE_PERIOD_S * timeout_factor, attempt.node_index
        avoided_at, monitor = math.inf, self.client.monitor
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            idle_s = attempt.get_idle_duration()
            timeout_s = attempt.expected_wait_s + self.client.idle_timeout_s * timeout_factor
            # A download gets interim replies only in the node's queue, where a retry would lose its position.
            is_overdue = idle_s >= MAX_PROCESSING_S and not attempt.is_download
            if idle_s >= timeout_s and (is_overdue or measure_receive_idle_time(attempt.tcp_socket) >= timeout_s):
                return IdleConnectionError(f"the connection carried no byte for {idle_s:.1f} s")
            # A transfer that advances is probed too: the reply says whether the node is slow.
            extra_timeout_s = min(attempt.upload_duration_s, MAX_UPLOAD_EXTRA_TIMEOUT_S)
            started_at, is_poll = time.monotonic(), attempt.expected_wait_s > 0
            # In a burst, the probes of all queued sites would take the time of the node for which they wait.
            is_waiting = is_poll or (attempt.is_queued and idle_s >= POLL_PROBE_INTERVAL_S)
            has_failed = await monitor.detect_failure(node_index, grace_period_s, extra_timeout_s, is_waiting)
            if attempt.is_queued and self.has_nearer_node(node_index):
                return NearerNodeError(f"a nearer node than node {node_index} checks the round")
            if self.should_avoid_node(node_index):
                avoided_at = min(avoided_at, time.monotonic())
                limit_s = SLOW_NODE_GRACE_S if attempt.upload_duration_s or is_poll else 0.0
                limit_s += monitor.get_saturation_timeout() if is_poll else 0.0
                # An idle site's polls move as each ends, so that a slow node's sites do not all connect at once.
                if has_failed or (time.monotonic() - avoided_at >= limit_s and not (is_poll and monitor.is_idle)):
                    return StallError("the pool reports that the node is slow or lost")
            elif is_poll:
                avoided_at = math.inf
            idle_s = attempt.get_idle_duration()
            if idle_s < max(PROBE_INTERVAL_S, time.monotonic() - started_at):
                continue
            # A machine that lost power closed no connection, so the reply to this attempt would never arrive.
            if has_failed or monitor.has_recovered(node_index, time.monotonic() - idle_s):
                return StallError(f"the node made no progress for {idle_s:.1f} s")
