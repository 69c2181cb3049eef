"""Moves etcd's leadership off a slow node. Every metadata request passes through the leader's link and disk."""

import asyncio
import math
import random
import time
from contextlib import aclosing

import structlog

from coframe.concurrency.timing import FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, SLOW_NODE_EXPIRY_S
from coframe.node.etcd.rejoin import list_members
from coframe.node.node_directory import NodeDirectory
from coframe.node.rounds.peers import Peers
from coframe.node.runtime import NodeRuntime
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway

MAX_STALL_ATTEMPT_COUNT = 3  # etcd refuses writes during each.

logger = structlog.get_logger()


async def resign_while_slow(runtime: NodeRuntime, peers: Peers) -> None:
    """Resign while this node is elected as slow, or once if a majority of the other nodes' members stalls.

    The second rule needs no probe, so it also covers a link that is slow only from this node. A saturated pool stalls
    too, and there a transfer gains nothing, so each node applies that rule to one stall at most.
    """
    stalled_at, remaining_attempt_count = -math.inf, 0
    while True:
        working, now = peers.get_working_nodes(), time.monotonic()
        others = {index: item for index, item in peers.get_answering_nodes().items() if index != peers.node_index}
        is_slow = peers.node_index in peers.get_slow_nodes()
        if is_stalled := sum(item.is_stalled for item in others.values()) >= peers.majority:
            if now - stalled_at > SLOW_NODE_EXPIRY_S:
                remaining_attempt_count = MAX_STALL_ATTEMPT_COUNT
            stalled_at = now
        if not (is_slow or (is_stalled and remaining_attempt_count > 0)) or not (
            targets := [index for index in others if index in working] or list(others)
        ):
            await peers.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
            continue
        # etcd refuses writes during a transfer, which fails unless the target catches up within an election timeout.
        target_index = random.choice([index for index in targets if not others[index].is_stalled] or targets)
        timeout_s = 2 * runtime.settings.etcd.election_timeout_ms / 1000
        try:
            async with aclosing(
                EtcdGateway.connect_socket(NodeDirectory(runtime.directory).etcd_socket_path)
            ) as gateway:
                await _transfer_leadership(gateway, runtime.settings.nodes[target_index].etcd_peer_url, timeout_s)
            remaining_attempt_count = 0
            await asyncio.sleep(FAILURE_TIMEOUT_S)
        except (UnavailableError, OSError) as error:
            logger.info("etcd_leadership_not_transferred", target=target_index, error=str(error))
            remaining_attempt_count -= 1
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)


async def _transfer_leadership(gateway: EtcdGateway, peer_url: str, timeout_s: float) -> None:
    status = await gateway.call_once("maintenance/status", {})
    if status.get("leader") != status["header"]["member_id"]:
        return
    for member in await list_members(gateway):
        if member.peer_url == peer_url and not member.is_learner:
            await gateway.call_once("maintenance/transfer-leadership", {"targetID": member.member_id}, timeout_s)
            logger.warning("etcd_leadership_transferred", peer_url=member.peer_url)
            return
