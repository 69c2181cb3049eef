"""Waits until no node accepts a key that the caller has just revoked or replaced."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from coframe.client.transport import PoolClient
from coframe.protocol.administration import MAX_MEMBERSHIP_AGE_S, MEMBER_BARRIER_PATH, MemberBarrier
from coframe.protocol.errors import CoframeError

BARRIER_TIMEOUT_S = MAX_MEMBERSHIP_AGE_S + 2  # A read from before the change can end later, and clock rates differ.
REPORT_DELAY_S = 2.0
POLL_INTERVAL_S = 0.05
MAX_POLL_INTERVAL_S = 0.5


async def wait_for_member_copies(client: PoolClient, report_delay: Callable[[Sequence[int], float], None]) -> None:
    """Return once each node has confirmed the earlier changes, or has had the time to stop answering.

    ``report_delay`` is called at most once, with the nodes that have not confirmed and the remaining seconds.
    """
    started_at, barrier, is_reported = time.monotonic(), MemberBarrier(), False
    with suppress(TimeoutError):
        async with asyncio.timeout(BARRIER_TIMEOUT_S):
            while True:
                with suppress(CoframeError):  # The change is made, and the timeout needs no reply.
                    barrier = await client.request(
                        "POST", MEMBER_BARRIER_PATH, MemberBarrier, MemberBarrier(barrier.number)
                    )
                    if not barrier.unconfirmed_nodes:
                        return
                if (elapsed_s := time.monotonic() - started_at) >= REPORT_DELAY_S and not is_reported:
                    report_delay(barrier.unconfirmed_nodes, BARRIER_TIMEOUT_S - elapsed_s)
                    is_reported = True
                await asyncio.sleep(MAX_POLL_INTERVAL_S if is_reported else POLL_INTERVAL_S)
