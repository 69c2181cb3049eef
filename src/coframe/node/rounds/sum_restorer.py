"""Rebuilds a lost or slow node's partial sum on the other nodes during the round, so that publication need not."""

import asyncio
import time

import structlog

from coframe.node.rounds.active_round import RoundFollower
from coframe.node.rounds.director import ReductionDirector
from coframe.node.rounds.peers import Peers
from coframe.node.timing import FAILURE_TIMEOUT_S, REPORT_LIFETIME_S
from coframe.protocol.errors import CoframeError

logger = structlog.get_logger()


class SumRestorer:
    def __init__(self, peers: Peers, follower: RoundFollower, director: ReductionDirector) -> None:
        self._peers = peers
        self._follower = follower
        self._director = director

    async def run(self) -> None:
        while True:
            active, node_indices = self._follower.active, self._peers.select_connected_nodes()
            accepted_count = 0 if active is None else active.table.accepted_count
            await asyncio.sleep(REPORT_LIFETIME_S)  # The heartbeats then include all of these deltas.
            # A node that was only paused returns with its partial sum.
            is_recent = any(time.monotonic() - lost_at < FAILURE_TIMEOUT_S for lost_at in self._peers.lost_at.values())
            is_stable = not is_recent and node_indices == self._peers.select_connected_nodes()
            heartbeats = [item for index, item in self._peers.get_available_nodes().items() if index in node_indices]
            is_missing = sum(item.progress.contributor_count for item in heartbeats) < accepted_count
            is_idle_leader = self._peers.get_rank() == 0 and not self._peers.is_publishing
            if is_stable and is_missing and is_idle_leader and active is not None and active is self._follower.active:
                try:
                    await self._director.restore_sums(active, node_indices)
                except CoframeError as error:
                    logger.info("partial_sums_not_restored", round=active.record.round_number, error=str(error))
