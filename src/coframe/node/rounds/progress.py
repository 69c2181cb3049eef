"""What a node's core worker tells its API workers, on the control port."""

import asyncio
from collections.abc import Awaitable
from contextlib import suppress
from typing import TypeVar

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.control import ControlClient
from coframe.protocol.encoding import Count, Message
from coframe.protocol.errors import CoframeError
from coframe.protocol.health import HealthView
from coframe.protocol.stalls import Stall

ROUND_TIMES_PATH = "/round-times"
ROUTING_PATH = "/routing"
ROUTING_POLL_S = 2 * FAILURE_TIMEOUT_S

T = TypeVar("T")


class RoundTimes(Message, frozen=True):
    """Estimates in Unix milliseconds. An outage of a majority of the nodes moves both."""

    round_number: Count
    closes_at_ms: Count | None  # Unless every site has a verdict sooner. None if the round is not open.
    closes_by_ms: Count | None  # The same with the largest credit for the time that the nodes cost a site.
    next_opening_at_ms: Count | None  # None if the pool is paused, or if no schedule delays the opening.
    stall: Stall | None = None


class Routing(Message, frozen=True):
    slow_nodes: tuple[int, ...] = ()  # Available, but given no work.
    lost_nodes: tuple[int, ...] = ()
    excess_count: Count = 0  # Of this node's backlog over its share.
    deficits: tuple[Count, ...] = ()  # With an excess: how far each node's backlog is below its share.
    health: HealthView | None = None


async def fetch_round_times(control: ControlClient, node_index: int) -> RoundTimes | None:
    """Return None if the node's core worker does not answer."""
    return await _wait_for_reply(control.call(node_index, ROUND_TIMES_PATH, RoundTimes))


async def fetch_routing(control: ControlClient, node_index: int, known: Routing | None = None) -> Routing:
    """With ``known``, the reply waits up to ``ROUTING_POLL_S`` for a different value."""
    wait_s = 0 if known is None else ROUTING_POLL_S
    return await _wait_for_reply(control.call(node_index, ROUTING_PATH, Routing, known), wait_s) or Routing()


async def _wait_for_reply(call: Awaitable[T], expected_wait_s: float = 0) -> T | None:
    with suppress(CoframeError, TimeoutError):
        async with asyncio.timeout(expected_wait_s + FAILURE_TIMEOUT_S):
            return await call
    return None
