"""The round state machine: ended -> open -> closed -> ended.

Every node runs it. Each transition is one conditional write, so any number of nodes may attempt it. A node first
waits in proportion to its rank among the available nodes, which only avoids duplicate work.
"""

import asyncio
import time

import structlog
from msgspec import UNSET

from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S, STAGGER_S, TICK_S
from coframe.node.rounds import clock
from coframe.node.rounds.active_round import ActiveRound, RoundFollower
from coframe.node.rounds.opener import Opener
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.publisher import Publisher
from coframe.node.rounds.timeouts import TimeoutRecorder
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.round_view import RoundView
from coframe.protocol.encoding import OLDEST_TRAINABLE_VERSION
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.releases import RELEASE
from coframe.protocol.rounds import Refusal
from coframe.storage.crash_points import CrashPoint, reach_crash_point

UPGRADE_ABORT = Refusal(Reason.ROUND_ABORTED, f"the nodes were upgraded to release {RELEASE} during this round")
UNREADABLE_INPUTS_ABORT = Refusal(
    Reason.ROUND_ABORTED,
    "the nodes could not load the round's inputs; `round_preparation_failed` in their logs has the cause",
)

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
        timeouts: TimeoutRecorder,
        wakeups: Notifier,
    ) -> None:
        self._ledger = ledger
        self._view = view
        self._peers = peers
        self._follower = follower
        self._opener = opener
        self._publisher = publisher
        self._timeouts = timeouts
        self._wakeups = wakeups
        self._due_since: dict[str, float] = {}
        self.last_error: str | None = None  # Of an attempt to leave the current state.

    def get_sealing_time(self) -> float | None:
        """Return the monotonic time since which the closed round has had every verdict."""
        return self._due_since.get("seal")

    async def run(self) -> None:
        while True:
            self._due_since.clear()
            self.last_error = None
            # An attempt that a slow node is still making ends as soon as another node has made the transition.
            await run_until_first(self._advance_state(self._view.state), self._wait_for_transition(self._view.state))

    async def _wait_for_transition(self, state: RoundState) -> None:
        await self._view.changes.wait_until(lambda: self._view.state is not state)
        self._wakeups.notify()
        await asyncio.sleep(STAGGER_S)  # The watch can report this node's own write before its reply does.

    async def _advance_state(self, state: RoundState) -> None:
        while self._view.state is state:
            try:
                if state.phase == "ended":
                    if self._should_attempt("open", await self._opener.is_due()):
                        await self._adopt_state(await self._opener.open_round(state))
                elif state.abort is not UNSET:
                    if self._should_attempt("abort", True, FAILURE_TIMEOUT_S):
                        await self._adopt_state(await self._publisher.finish_abort(state, state.abort))
                elif state.require_record().version < OLDEST_TRAINABLE_VERSION:
                    if self._should_attempt("upgrade", True):
                        await self._adopt_state(await self._ledger.close_round(state, UPGRADE_ABORT))
                elif (active := self._follower.active) is not None and active.record == state.record:
                    await self._advance_round(state, active)
                else:
                    delay_s = state.require_record().deadline_ms / 1000 + clock.MAX_STORAGE_OUTAGE_S
                    if self._should_attempt("unreadable", self._lacks_inputs(state.round_number), delay_s):
                        await self._adopt_state(await self._ledger.close_round(state, UNREADABLE_INPUTS_ABORT))
            except (CoframeError, OSError) as error:
                self.last_error = str(error)
                logger.warning("transition_failed", round=state.round_number, phase=state.phase, error=str(error))
            if self._view.state is state:
                await self._wakeups.wait_for_change(TICK_S)

    def _lacks_inputs(self, round_number: int) -> bool:
        """Return whether this node has failed to load the round, and no majority runs it. It then has no clock."""
        replies = self._peers.get_available_nodes().values()
        running_count = sum(reply.progress.round_number == round_number for reply in replies)
        return self._follower.failed_round_number == round_number and running_count < self._peers.majority

    async def _advance_round(self, state: RoundState, active: ActiveRound) -> None:
        table, now = active.table, active.clock.get_time()
        timed_out = active.timer.list_timed_out(now)
        if self._should_attempt("timeout", bool(timed_out)):
            await self._timeouts.record_timeouts(active, timed_out)
        if state.phase == "open":
            if self._should_attempt("close", table.is_complete or now >= active.timer.get_closing_time(now)):
                if closed := await self._ledger.close_round(state):
                    reach_crash_point(CrashPoint.AFTER_ROUND_CLOSED)
                await self._adopt_state(closed)
            return
        if not table.pending:
            self._due_since.setdefault("seal", time.monotonic())
        is_contended = self._peers.has_other_publisher()
        if is_contended:
            self._due_since.setdefault("contention", time.monotonic())
        elif "contention" in self._due_since and "takeover" not in self._due_since:
            # The ranks count again from here, or all nodes would take over at once.
            self._due_since["publish"] = self._due_since["takeover"] = time.monotonic()
        if self._should_attempt("publish", not table.pending, SLOW_NODE_EXPIRY_S if is_contended else 0):
            self._peers.is_publishing = True
            try:
                await self._adopt_state(await self._publisher.end_round(state, active))
            finally:
                self._peers.is_publishing = False

    async def _adopt_state(self, written: RoundState | None) -> None:
        if written is not None:
            self._view.adopt_state(written)
            return
        await self._view.refresh()

    def _should_attempt(self, action: str, is_due: bool, extra_delay_s: float = 0) -> bool:
        if not is_due or (rank := self._peers.get_rank()) is None:
            self._due_since.pop(action, None)
            return False
        now = time.monotonic()
        return now >= self._due_since.setdefault(action, now) + rank * STAGGER_S + extra_delay_s
