"""Ends the leadership of a member through which a majority cannot read.

A congested link carries enough Raft heartbeats to prevent an election, but no leadership transfer. A pause of the
leader's process needs no network, and Raft tolerates it. See journal/promise-check.md, finding 24.
"""

import asyncio
import math
import re
import time
from contextlib import suppress
from typing import NoReturn

import structlog

from coframe.concurrency.ticks import wait_for_tick
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S
from coframe.node.etcd.process import EtcdProcess
from coframe.node.etcd.quorum import is_member_leader
from coframe.node.etcd.rejoin import fetch_voter_urls, list_members
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway

POLL_INTERVAL_S = FAILURE_TIMEOUT_S / 4
IDLE_POLL_INTERVAL_S = FAILURE_TIMEOUT_S / 2
# A follower campaigns within two, but the heartbeats that the kernel has queued keep arriving for seconds.
MAX_PAUSE_ELECTION_TIMEOUT_COUNT = 16
MIN_VOTER_COUNT = 3  # Fewer elect no successor.
_RECEIVED_BYTES_PATTERN = re.compile(r'^etcd_network_peer_received_bytes_total\{From="(\w+)"\} (\S+)$', re.MULTILINE)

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


async def _fetch_received_bytes(gateway: EtcdGateway) -> dict[str, float]:
    """Return how many bytes of Raft messages this member has received from each voter, itself included."""
    counts = dict(_RECEIVED_BYTES_PATTERN.findall(await gateway.fetch_metrics()))
    voter_ids = [member.member_id for member in await list_members(gateway) if not member.is_learner]
    return {member_id: float(counts.get(f"{int(member_id):x}", 0)) for member_id in voter_ids}


async def _can_elect_successor(gateway: EtcdGateway, earlier_counts: dict[str, float]) -> bool:
    """Return whether the other voters that have sent a message since ``earlier_counts`` are a majority.

    A supervisor that does not reply may be behind a congested link, or lost. Only in the first case does Raft hear it.
    """
    counts = await _fetch_received_bytes(gateway)
    return 2 * sum(count > earlier_counts.get(member_id, count) for member_id, count in counts.items()) > len(counts)


async def _wait_for_successor(state: SupervisorState) -> None:
    timers = state.settings.etcd.scale_to_round_trip(state.round_trip_s)
    timeout_s = MAX_PAUSE_ELECTION_TIMEOUT_COUNT * timers.election_timeout_ms / 1000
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
    counts: dict[str, float] = {}
    while True:
        await wait_for_tick(IDLE_POLL_INTERVAL_S if started_at == math.inf else POLL_INTERVAL_S)
        polled_at, is_follower = time.monotonic(), state.member.has_quorum and not state.member.is_leader
        if is_follower or not await _is_blocking_majority(state, gateway):
            started_at, counts = math.inf, {}
            continue
        now = time.monotonic()
        has_paused &= now - blocked_at < SLOW_NODE_EXPIRY_S
        started_at, blocked_at = min(started_at, polled_at), now
        with suppress(UnavailableError):
            if not counts:
                counts = await _fetch_received_bytes(gateway)
            elif now - started_at >= FAILURE_TIMEOUT_S and not has_paused:
                if has_paused := await _can_elect_successor(gateway, counts):
                    log.warning("etcd_leader_paused", blocked_s=round(now - started_at, 1))
                    with process.pause_execution():
                        await _wait_for_successor(state)
                else:
                    log.info("etcd_leader_kept", reason="the other running voters are no majority")
                    started_at, counts = math.inf, {}
