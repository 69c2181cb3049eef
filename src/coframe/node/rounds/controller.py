"""The round state machine: ended -> open -> closed -> ended.

Every node runs it. Each transition is one conditional write, so any number of nodes may attempt it. A node first
waits in proportion to its rank among the available nodes, which only avoids duplicate work.
"""

import asyncio
import time

import structlog

from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.node.rounds.active_round import ActiveRound, RoundFollower
from coframe.node.rounds.evaluator import record_verdict
from coframe.node.rounds.opener import Opener
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.publisher import Publisher
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.round_view import RoundView
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.rounds import Refusal, Verdict
from coframe.storage.crash_points import CrashPoint, reach_crash_point

TICK_S = 0.1
STAGGER_S = 2.0
PUBLISHING_STAGGER_S = 120.0  # While another available node says that it is publishing.
RESTORE_INTERVAL_S = 2.0
RESTORE_DELAY_S = 5.0  # After a node is lost, since a node that was only paused returns with its partial sum.
PAUSE_THRESHOLD_S = 2.0  # A tick this late means that the whole process was paused.

logger = structlog.get_logger()


class Controller:
    def __init__(
        self,
        ledger: Ledger,
        view: RoundView,
        peers: Peers,
        follower: RoundFollower,
        opener: Opener,
        publisher: Publisher,
        wakeups: Notifier,
    ) -> None:
        self._ledger = ledger
        self._view = view
        self._peers = peers
        self._follower = follower
        self._opener = opener
        self._publisher = publisher
        self._wakeups = wakeups
        self._due_since: dict[str, float] = {}

    async def run(self) -> None:
        await run_until_first(self._advance_rounds(), self._record_faults(), self._restore_sums())

    async def _advance_rounds(self) -> None:
        state = self._view.state
        while True:
            if self._view.state is not state:
                self._due_since.clear()
            state, active = self._view.state, self._follower.active
            try:
                await self._opener.refresh_capacity()
                if state.phase == "ended":
                    if self._should_attempt("open", await self._opener.is_due(state)):
                        await self._opener.open_round(state)
                        await self._view.refresh()
                elif active is not None and active.record == state.record:
                    await self._advance_round(state, active)
            except (CoframeError, OSError) as error:
                logger.warning("transition_failed", round=state.round_number, phase=state.phase, error=str(error))
            if self._view.state is state:
                await run_until_first(self._wakeups.wait_for_change(TICK_S), self._view.changes.wait_for_change(TICK_S))

    async def _advance_round(self, state: RoundState, active: ActiveRound) -> None:
        table, now = active.table, time.monotonic()
        timed_out = active.timer.list_timed_out((table.slots[participant] for participant in table.pending), now)
        if self._should_attempt("timeout", bool(timed_out)):
            await asyncio.gather(*(self._refuse_unanswered(active, slot) for slot in timed_out))
        if state.phase == "open":
            is_complete = 0 < active.roster_size == table.decided_count
            if self._should_attempt("close", is_complete or active.timer.is_overdue(table.slots, now)):
                if await self._ledger.close_round(state):
                    reach_crash_point(CrashPoint.AFTER_ROUND_CLOSED)
                await self._view.refresh()
            return
        is_contended = any(heartbeat.is_publishing for heartbeat in self._peers.get_available_nodes().values())
        if self._should_attempt("publish", not table.pending, PUBLISHING_STAGGER_S if is_contended else 0):
            self._peers.is_publishing = True
            try:
                await self._publisher.end_round(state, active)
            finally:
                self._peers.is_publishing = False
            await self._view.refresh()

    def _should_attempt(self, action: str, is_due: bool, extra_delay_s: float = 0) -> bool:
        rank = self._peers.get_rank()
        if not is_due or rank is None:
            self._due_since.pop(action, None)
            return False
        now = time.monotonic()
        return now >= self._due_since.setdefault(action, now) + rank * STAGGER_S + extra_delay_s

    async def _refuse_unanswered(self, active: ActiveRound, slot: Slot) -> None:
        message = (
            f"challenge {len(slot.answers) + 1} of {EXCHANGE_COUNT} was not answered "
            f"within {active.config.rounds.challenge_timeout_ms} ms"
        )
        await record_verdict(self._ledger, active.table, slot, Verdict(Refusal(Reason.AUDIT_TIMEOUT, message)))

    async def _restore_sums(self) -> None:
        node_indices: list[int] = []
        changed_at = time.monotonic()
        while True:
            await asyncio.sleep(RESTORE_INTERVAL_S)
            if node_indices != (node_indices := self._peers.select_connected_nodes()):
                changed_at = time.monotonic()
            is_stable = time.monotonic() - max(changed_at, self._peers.peer_lost_at) >= RESTORE_DELAY_S
            is_idle_leader = self._peers.get_rank() == 0 and not self._peers.is_publishing
            if is_stable and is_idle_leader and (active := self._follower.active) is not None:
                try:
                    await self._publisher.restore_sums(active, node_indices)
                except CoframeError as error:
                    logger.info("partial_sums_not_restored", round=active.record.round_number, error=str(error))

    async def _record_faults(self) -> None:
        while True:
            started_at = time.monotonic()
            await asyncio.sleep(TICK_S)
            now = time.monotonic()
            if (active := self._follower.active) is not None:
                active.timer.record_fault(self._peers.peer_lost_at)
                if self._view.is_stalled or self._peers.get_rank() is None or now - started_at > PAUSE_THRESHOLD_S:
                    active.timer.record_outage(now - started_at, now)
                else:
                    active.timer.check_storage(self._peers.majority, now - started_at, now)
                    if any(heartbeat.is_stalled for heartbeat in self._peers.get_available_nodes().values()):
                        active.timer.record_peer_stall(now - started_at)
