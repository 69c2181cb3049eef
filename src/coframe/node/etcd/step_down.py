"""Ends the leadership of a member through which a majority cannot read.

A congested link carries enough Raft heartbeats to prevent an election, but no leadership transfer. A pause of the
leader's process needs no network, and Raft tolerates it. See journal/promise-check.md, finding 24.
"""

import asyncio
import math
import time
from contextlib import suppress
from typing import NoReturn

import structlog

from coframe.concurrency.timing import FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S
from coframe.node.etcd.process import EtcdProcess
from coframe.node.etcd.quorum import is_member_leader
from coframe.node.etcd.rejoin import fetch_voter_urls
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway

POLL_INTERVAL_S = FAILURE_TIMEOUT_S / 4
# A follower campaigns within two, but the heartbeats that the kernel has queued keep arriving for seconds.
MAX_PAUSE_ELECTION_TIMEOUT_COUNT = 16
MIN_VOTER_COUNT = 3  # Fewer elect no successor.

log = structlog.get_logger()


async def _is_blocking_majority(state: SupervisorState, gateway: EtcdGateway) -> bool:
    """Return whether this member leads, and a majority of the nodes runs without a quorum or does not reply."""
    with suppress(UnavailableError):
        if await is_member_leader(gateway):
            statuses = await state.poll_nodes()
            if not (node_set := state.node_set).is_stable:  # A joining or draining node need not be running.
                by_url = {node.etcd_peer_url: item for node, item in zip(node_set.nodes, statuses, strict=True)}
                statuses = [by_url.get(url) for url in await fetch_voter_urls(gateway)]
            blocked_count = sum(item is None or (item.state == "running" and not item.has_quorum) for item in statuses)
            return len(statuses) >= MIN_VOTER_COUNT and 2 * blocked_count > len(statuses)
    return False


async def _wait_for_successor(state: SupervisorState) -> None:
    timeout_s = MAX_PAUSE_ELECTION_TIMEOUT_COUNT * state.settings.etcd.election_timeout_ms / 1000
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while True:
                await asyncio.sleep(POLL_INTERVAL_S)
                statuses = enumerate(await state.poll_nodes())
                if any(item and item.is_leader and index != state.settings.node_index for index, item in statuses):
                    return


async def step_down_when_blocking(state: SupervisorState, gateway: EtcdGateway, process: EtcdProcess) -> NoReturn:
    """A saturated pool looks the same, and there an election gains nothing. So each node pauses once in a stall."""
    started_at, blocked_at, has_paused = math.inf, -math.inf, False
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        polled_at = time.monotonic()
        if not await _is_blocking_majority(state, gateway):
            started_at = math.inf
            continue
        now = time.monotonic()
        has_paused &= now - blocked_at < SLOW_NODE_EXPIRY_S
        started_at, blocked_at = min(started_at, polled_at), now
        if now - started_at >= FAILURE_TIMEOUT_S and not has_paused:
            log.warning("etcd_leader_paused", blocked_s=round(now - started_at, 1))
            with process.pause_execution():
                await _wait_for_successor(state)
            has_paused = True
