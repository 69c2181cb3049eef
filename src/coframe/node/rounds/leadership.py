"""Moves etcd's leadership off a slow or remote node. Every metadata request passes through the leader."""

import asyncio
import math
import random
import time
from collections.abc import Sequence
from contextlib import aclosing, suppress
from functools import partial
from statistics import fmean

import structlog

from coframe.concurrency.timing import FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, SLOW_NODE_EXPIRY_S
from coframe.node.etcd.quorum import is_member_leader
from coframe.node.etcd.rejoin import list_members
from coframe.node.node_directory import NodeDirectory
from coframe.node.rounds.peers import Peers
from coframe.node.runtime import NodeRuntime
from coframe.protocol.errors import UnavailableError
from coframe.protocol.health import HealthView
from coframe.storage.metadata.gateway import EtcdGateway

MAX_STALL_ATTEMPT_COUNT = 3  # etcd refuses writes during each.
PLACEMENT_INTERVAL_S = 2 * FAILURE_TIMEOUT_S  # The same node must be the better leader at two checks in a row.
MIN_LATENCY_GAIN = 1.1  # A transfer stops all writes for two round trips, which a smaller gain does not repay.
MIN_LATENCY_GAIN_S = 0.03

logger = structlog.get_logger()


def estimate_write_latency_s(view: HealthView, leader_index: int) -> float:
    """Return the mean over the available nodes: to the leader, and from there to a majority."""
    round_trips_s = sorted(view.get_round_trip_s(index, leader_index) for index in view.list_available_nodes()) or [0]
    return fmean(round_trips_s) + round_trips_s[: len(view.states) // 2 + 1][-1]


def select_better_leader(view: HealthView, leader_index: int, candidates: Sequence[int]) -> int | None:
    """Return the best of ``candidates`` if a write would be much faster with it than with ``leader_index``."""
    best_index = min(candidates, key=partial(estimate_write_latency_s, view), default=leader_index)
    limit_s = MIN_LATENCY_GAIN * estimate_write_latency_s(view, best_index) + MIN_LATENCY_GAIN_S
    return best_index if estimate_write_latency_s(view, leader_index) > limit_s else None


async def resign_while_remote(runtime: NodeRuntime, peers: Peers) -> None:
    previous_index = None
    while True:
        await asyncio.sleep(PLACEMENT_INTERVAL_S)
        view, healthy = peers.get_health_view(), peers.get_healthy_nodes()
        # A node that has just started reports no round trips, and would seem close to every node.
        candidates = [index for index, item in healthy.items() if any(item.round_trips_ms) and not item.is_stalled]
        target_index = select_better_leader(view, view.node_index, candidates)
        if target_index is not None and target_index == previous_index:
            with suppress(UnavailableError, OSError):
                await _resign_to_node(runtime, view, target_index)
        previous_index = target_index


async def resign_while_slow(runtime: NodeRuntime, peers: Peers) -> None:
    """Resign while this node is elected as slow, or once if a majority of the other nodes' members stalls.

    The second rule needs no probe, so it also covers a link that is slow only from this node. A saturated pool stalls
    too, and there a transfer gains nothing, so each node applies that rule to one stall at most.
    """
    stalled_at, remaining_attempt_count = -math.inf, 0
    while True:
        healthy, now = peers.get_healthy_nodes(), time.monotonic()
        others = {index: item for index, item in peers.get_answering_nodes().items() if index != peers.node_index}
        is_slow = peers.node_index in peers.get_excluded_nodes()
        if is_stalled := sum(item.is_stalled for item in others.values()) >= peers.majority:
            if now - stalled_at > SLOW_NODE_EXPIRY_S:
                remaining_attempt_count = MAX_STALL_ATTEMPT_COUNT
            stalled_at = now
        if not (is_slow or (is_stalled and remaining_attempt_count > 0)) or not (
            targets := [index for index in others if index in healthy] or list(others)
        ):
            await peers.wait_for_change()
            continue
        # etcd refuses writes during a transfer, which fails unless the target catches up within an election timeout.
        view, targets = peers.get_health_view(), [index for index in targets if not others[index].is_stalled] or targets
        target_index = random.choice([index for index in targets if select_better_leader(view, index, targets) is None])
        try:
            await _resign_to_node(runtime, view, target_index)
            remaining_attempt_count = 0
            await asyncio.sleep(FAILURE_TIMEOUT_S)
        except (UnavailableError, OSError) as error:
            logger.info("etcd_leadership_not_transferred", target=target_index, error=str(error))
            remaining_attempt_count -= 1
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)


async def _resign_to_node(runtime: NodeRuntime, view: HealthView, target_index: int) -> None:
    """It does nothing unless this node's member leads."""
    timeout_s = (
        2 * runtime.settings.etcd.scale_to_round_trip(view.get_round_trip_s(target_index)).election_timeout_ms / 1000
    )
    async with aclosing(EtcdGateway.connect_socket(NodeDirectory(runtime.directory).etcd_socket_path)) as gateway:
        await _transfer_leadership(gateway, runtime.settings.nodes[target_index].etcd_peer_url, timeout_s)


async def _transfer_leadership(gateway: EtcdGateway, peer_url: str, timeout_s: float) -> None:
    if not await is_member_leader(gateway):
        return
    for member in await list_members(gateway):
        if member.peer_url == peer_url and not member.is_learner:
            await gateway.call_once("maintenance/transfer-leadership", {"targetID": member.member_id}, timeout_s)
            logger.warning("etcd_leadership_transferred", peer_url=member.peer_url)
            return
