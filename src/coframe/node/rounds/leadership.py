"""Moves etcd's leadership off a slow or remote node. Every metadata request passes through the leader."""

import asyncio
from collections.abc import Sequence
from contextlib import aclosing, suppress
from functools import partial
from statistics import fmean
from types import NoneType

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.etcd.quorum import is_member_leader
from coframe.node.etcd.supervisor_calls import TRANSFER_METHOD, TransferRequest, call_supervisor
from coframe.node.node_directory import NodeDirectory
from coframe.node.rounds.peers import Peers
from coframe.node.runtime import NodeRuntime
from coframe.protocol.errors import UnavailableError
from coframe.protocol.health import HealthView
from coframe.storage.metadata.gateway import EtcdGateway

PLACEMENT_INTERVAL_S = 2 * FAILURE_TIMEOUT_S  # The same node must be the better leader at two checks in a row.
MIN_LATENCY_GAIN = 1.1  # A transfer stops all writes for two round trips, which a smaller gain does not repay.
MIN_LATENCY_GAIN_S = 0.03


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
            await _request_transfer(runtime, TransferRequest((target_index,), is_slow=False))
        previous_index = target_index


async def resign_while_slow(runtime: NodeRuntime, peers: Peers) -> None:
    while True:
        if peers.node_index not in peers.get_excluded_nodes():
            await peers.wait_for_change()
            continue
        candidates = sorted(peers.get_healthy_nodes(), key=partial(estimate_write_latency_s, peers.get_health_view()))
        await _request_transfer(runtime, TransferRequest(tuple(candidates), is_slow=True))
        await asyncio.sleep(FAILURE_TIMEOUT_S)


async def _request_transfer(runtime: NodeRuntime, request: TransferRequest) -> None:
    """The supervisor knows the links, and so selects the successor. It also learns that this node is slow."""
    directory = NodeDirectory(runtime.directory)
    with suppress(UnavailableError, OSError):
        async with aclosing(EtcdGateway.connect_socket(directory.etcd_socket_path)) as gateway:
            if not request.is_slow and not await is_member_leader(gateway):
                return
        ssl_context = directory.create_node_client_context()
        await call_supervisor(runtime.settings.address.supervisor_url, ssl_context, TRANSFER_METHOD, NoneType, request)
