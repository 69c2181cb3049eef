"""Round time: the seconds since the round opened, without those in which no majority of the nodes worked.

Each node counts its own, and adopts a later time from any peer. So a pause or a restart of a minority, even of each
node in turn, does not stop it.
"""

import asyncio
import math
import time
from contextlib import suppress

from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, REPORT_LIFETIME_S, TICK_S
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.timer import RoundTimer
from coframe.node.state.ledger import Ledger
from coframe.protocol.errors import UnavailableError

STORAGE_FAILURE_LIFETIME_S = 4 * FAILURE_TIMEOUT_S  # Long enough for one site that backs off to try a majority.
MAX_STORAGE_OUTAGE_S = 900.0  # Disks that stay full must not keep the round open: only its end can free space.
CHECKPOINT_INTERVAL_S = 2 * FAILOVER_S


class RoundClock:
    """It also tells ``timer`` of the faults that may have cost sites time."""

    def __init__(self, round_number: int, initial_time_s: float, timer: RoundTimer, peers: Peers) -> None:
        self._round_number = round_number
        self._time_s = initial_time_s
        self._timer = timer
        self._peers = peers
        self._is_running = True
        self._updated_at = time.monotonic()
        self._known_losses = dict(peers.lost_at)
        self._storage_failed_at: dict[int, float] = {}
        self._storage_outage_s = 0.0
        self._transfer_stalled_at = -math.inf
        self._joined_at = -math.inf

    def get_time(self) -> float:
        elapsed_s = time.monotonic() - self._updated_at
        self._updated_at += elapsed_s
        # After a pause of this process, only the peers know whether the pool worked in the meantime.
        if self._is_running and elapsed_s < FAILURE_TIMEOUT_S:
            self._time_s += elapsed_s
        else:
            self._timer.record_disturbance(self._time_s)
        return self._time_s

    def record_late_start(self) -> None:
        """This process joins the round late, perhaps after an outage, and has seen no node fail."""
        self._joined_at = time.monotonic()
        self._timer.record_disturbance(self.get_time())

    def record_storage_failure(self, node_index: int) -> None:
        self._storage_failed_at[node_index] = time.monotonic()

    def record_stalled_transfer(self) -> None:
        self._transfer_stalled_at = time.monotonic()

    async def run(self) -> None:
        while True:
            started_at = self.get_time()
            await asyncio.sleep(TICK_S)
            self._observe_peers(self.get_time() - started_at)

    async def save_checkpoints(self, ledger: Ledger) -> None:
        """Without these, a restart of all nodes would begin the round's time again."""
        while True:
            await asyncio.sleep(CHECKPOINT_INTERVAL_S)
            if self._peers.get_rank() == 0:
                with suppress(UnavailableError):
                    await ledger.put_round_time(self._round_number, int(1000 * self.get_time()))

    def _observe_peers(self, elapsed_s: float) -> None:
        peers, timer = self._peers, self._timer
        available = peers.get_available_nodes()
        for heartbeat in available.values():
            gap_s = heartbeat.progress.round_time_ms / 1000 - self._time_s
            if heartbeat.progress.round_number == self._round_number and gap_s > 0:
                self._time_s += gap_s
                timer.record_gap(gap_s, self._time_s)
                # The jump to the peers' time must not use up the sites' time for a failover.
                if time.monotonic() - self._joined_at < FAILOVER_S and gap_s > TICK_S:
                    timer.record_disturbance(self._time_s)
        is_serving = peers.node_index in available and not available[peers.node_index].is_stalled
        self._is_running = is_serving and not self._count_storage_outage()
        for node_index, _ in peers.lost_at.items() - self._known_losses.items():
            timer.record_node_loss(node_index, self._time_s)
        self._known_losses = dict(peers.lost_at)
        has_stall = any(heartbeat.is_stalled for heartbeat in peers.get_working_nodes().values())
        if is_serving and (has_stall or time.monotonic() - self._transfer_stalled_at < REPORT_LIFETIME_S):
            timer.record_stall(elapsed_s, self._time_s)
        elif peers.has_overdue_heartbeat():
            timer.record_disturbance(self._time_s)

    def _count_storage_outage(self) -> bool:
        """Return whether the next tick is an outage because a majority has just failed to store what sites sent.

        One failing node is not enough: sites have the others, and one site could use it to hold the round open.
        """
        failed_after = time.monotonic() - STORAGE_FAILURE_LIFETIME_S
        if sum(failed_at > failed_after for failed_at in self._storage_failed_at.values()) < self._peers.majority:
            return False
        self._storage_outage_s += TICK_S
        return self._storage_outage_s <= MAX_STORAGE_OUTAGE_S
