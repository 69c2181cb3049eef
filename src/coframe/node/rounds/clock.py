"""Round time: the seconds since the round opened, without those in which no majority of the nodes worked.

Each node counts its own, and adopts a later time from its peers. So a pause or a restart of a minority, even of each
node in turn, does not stop it. A minority's word counts only up to the round's age, and each node counts at the rate of
``ClockRates``. So neither a minority's wrong heartbeats nor its fast clocks advance it.
"""

import asyncio
import math
import time
from collections.abc import Sequence, Set
from contextlib import suppress

from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, REPORT_LIFETIME_S, SLOW_NODE_EXPIRY_S, TICK_S
from coframe.node.detection.heartbeats import NodeProgress
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.timer import RoundTimer
from coframe.node.state.ledger import Ledger
from coframe.protocol.errors import UnavailableError
from coframe.storage.blobs.placement import list_bypassed_peers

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
        self.running_at = self._updated_at  # When the time last advanced.
        self._known_losses = dict(peers.lost_at)
        self._known_slow_nodes: set[int] = set()
        self._storage_failed_at: dict[int, float] = {}
        self._stored_at = -math.inf
        self._storage_outage_s = 0.0
        self._transfer_stalled_at = -math.inf
        self._joined_at = -math.inf

    def get_time(self) -> float:
        elapsed_s = time.monotonic() - self._updated_at
        self._updated_at += elapsed_s
        # After a pause of this process, only the peers know whether the pool worked in the meantime.
        if self._is_running and elapsed_s < FAILURE_TIMEOUT_S:
            self._time_s += elapsed_s * self._peers.clock_rates.correction_factor
            self.running_at = self._updated_at
        else:
            self._timer.record_disturbance(self._time_s)
        return self._time_s

    def record_late_start(self) -> None:
        """This process joins the round late, perhaps after an outage, and has seen no node fail."""
        self._joined_at = time.monotonic()
        self._timer.record_disturbance(self.get_time())

    def record_storage_failure(self, node_index: int) -> None:
        self._storage_failed_at[node_index] = time.monotonic()

    def record_stored_submission(self) -> None:
        """A majority has just stored a payload or an answer."""
        self._stored_at = time.monotonic()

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
                    await ledger.put_round_time(self._round_number, int(1000 * self._get_checkpoint_time()))

    def _get_checkpoint_time(self) -> float:
        """A restart of all nodes loses ``stall_s``, so the round then continues that much earlier."""
        budget = self._timer.budget
        return max(
            0.0, self.get_time() - min(self._timer.stall_s, (budget.latest_close_ms - budget.deadline_ms) / 1000)
        )

    def _select_peer_time(self, shared: Sequence[NodeProgress]) -> float:
        """Return the latest time that a majority has reached, or that one peer has and the round's age allows."""
        majority = self._peers.majority
        times_s = [*sorted((item.round_time_ms / 1000 for item in shared), reverse=True), *[0.0] * majority]
        return max(times_s[majority - 1], min(times_s[0], self._peers.round_age_s))

    def _observe_peers(self, elapsed_s: float) -> None:
        peers, timer = self._peers, self._timer
        available = peers.get_available_nodes()
        shared = [
            heartbeat.progress
            for index, heartbeat in available.items()
            if index != peers.node_index and heartbeat.progress.round_number == self._round_number
        ]
        if (gap_s := self._select_peer_time(shared) - self._time_s) > 0:
            self._time_s += gap_s
            timer.record_gap(gap_s, self._time_s)
            # The jump to the peers' time must not use up the sites' time for a failover.
            if time.monotonic() - self._joined_at < FAILOVER_S and gap_s > TICK_S:
                timer.record_disturbance(self._time_s)
        is_serving = peers.node_index in available and not available[peers.node_index].is_stalled
        serving = {index for index, heartbeat in available.items() if heartbeat.has_api_worker}
        writing = {index for index in serving if available[index].reaches_peer_ports}
        self._is_running = is_serving and len(serving) >= peers.majority and not self._count_storage_outage(writing)
        for node_index, _ in peers.lost_at.items() - self._known_losses.items():
            timer.record_node_loss(node_index, self._time_s)
        self._known_losses = dict(peers.lost_at)
        slow_nodes = available.keys() - peers.get_healthy_nodes().keys()
        for node_index in sorted(slow_nodes - self._known_slow_nodes):
            timer.record_abandoned_transfers(node_index, self._time_s)
        self._known_slow_nodes = slow_nodes
        if peers.get_excluded_nodes() and list_bypassed_peers(peers.get_health_view()):
            timer.record_region_fault()
        has_stall = any(heartbeat.is_stalled for heartbeat in peers.get_healthy_nodes().values())
        timer.adopt_upload_credit(max((item.upload_credit_ms for item in shared), default=0) / 1000)
        if is_serving and (has_stall or time.monotonic() - self._transfer_stalled_at < REPORT_LIFETIME_S):
            timer.record_stall(elapsed_s, self._time_s)
            return
        # Not during a stall: this node would add its own tick to a total that already includes that time.
        timer.adopt_stall(max((item.stall_ms for item in shared), default=0) / 1000)
        if peers.has_overdue_heartbeat():
            timer.record_disturbance(self._time_s)

    def _count_storage_outage(self, writing: Set[int]) -> bool:
        """Return whether the next tick is an outage because no majority can store what sites send.

        One failing node is not enough while the others are a majority: sites have those, and one site could use it to
        hold the round open. A lost node cannot store either, but its loss also fails some requests on the others. So
        beside lost nodes, a failure counts only until the next submission is stored. ``writing`` has the serving nodes
        that reach a majority of the peer ports.
        """
        now, failed_at, majority = time.monotonic(), self._storage_failed_at, self._peers.majority
        recent = {index for index, at in failed_at.items() if now - at < STORAGE_FAILURE_LIFETIME_S}
        unresolved = {index for index, at in failed_at.items() if at > max(self._stored_at, now - SLOW_NODE_EXPIRY_S)}
        failing = unresolved if recent & unresolved else set()
        if len(recent) < majority <= len(writing - failing):
            return False
        self._storage_outage_s += TICK_S
        if self._storage_outage_s > MAX_STORAGE_OUTAGE_S:
            self._timer.record_disturbance(self._time_s)  # The round runs out, but no site has an offense.
        return self._storage_outage_s <= MAX_STORAGE_OUTAGE_S
