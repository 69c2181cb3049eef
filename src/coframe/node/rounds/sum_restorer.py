"""Rebuilds a lost or slow node's partial sum on the other nodes during the round, so that publication need not."""

import asyncio
import time

import structlog

from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, REPORT_LIFETIME_S
from coframe.node.rounds.active_round import RoundFollower
from coframe.node.rounds.director import ReductionDirector
from coframe.node.rounds.peers import Peers
from coframe.protocol.errors import CoframeError

logger = structlog.get_logger()


class SumRestorer:
    def __init__(self, peers: Peers, follower: RoundFollower, director: ReductionDirector) -> None:
        self._peers = peers
        self._follower = follower
        self._director = director
        self._handled_losses: dict[int, float] = {}

    async def run(self) -> None:
        while True:
            active, node_indices = self._follower.active, self._peers.select_connected_nodes()
            accepted_count = 0 if active is None else active.table.accepted_count
            # Without a new loss, wait until the heartbeats include all of these deltas.
            if await self._wait_for_urgent_loss(REPORT_LIFETIME_S):
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)  # Nodes that failed together are then all lost.
                self._handled_losses = dict(self._peers.lost_at)
                await self._restore_sums(self._peers.select_connected_nodes())
            elif self._are_deltas_missing(node_indices, accepted_count) and active is self._follower.active:
                await self._restore_sums(node_indices)

    async def _wait_for_urgent_loss(self, timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while not (is_urgent := self._has_urgent_loss()) and time.monotonic() < deadline:
            await self._peers.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
        return is_urgent

    def _has_urgent_loss(self) -> bool:
        """Return whether a node has just been lost in a round that could end before the node is given up."""
        if self._peers.lost_at == self._handled_losses or (active := self._follower.active) is None:
            return False
        is_near_deadline = active.clock.get_time() + FAILOVER_S >= active.timer.budget.deadline_ms / 1000
        return is_near_deadline or active.table.is_fully_saved

    def _are_deltas_missing(self, node_indices: list[int], accepted_count: int) -> bool:
        # A node that was only paused returns with its partial sum.
        if any(time.monotonic() - lost_at < FAILURE_TIMEOUT_S for lost_at in self._peers.lost_at.values()):
            return False
        self._handled_losses = dict(self._peers.lost_at)
        heartbeats = [item for index, item in self._peers.get_available_nodes().items() if index in node_indices]
        is_missing = sum(item.progress.contributor_count for item in heartbeats) < accepted_count
        return is_missing and node_indices == self._peers.select_connected_nodes()

    async def _restore_sums(self, node_indices: list[int]) -> None:
        is_idle_leader = self._peers.get_rank() == 0 and not self._peers.is_publishing
        if is_idle_leader and (active := self._follower.active) is not None:
            try:
                await self._director.restore_sums(active, node_indices)
            except CoframeError as error:
                logger.info("partial_sums_not_restored", round=active.record.round_number, error=str(error))
