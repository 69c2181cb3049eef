"""The core worker's tasks for the pool log. After each change, they make the step that the mode calls for."""

import asyncio
from collections.abc import Awaitable, Callable

import structlog

from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.timing import FAILOVER_S, HEARTBEAT_INTERVAL_S, STAGGER_S, TICK_S
from coframe.node.recovery.finality import Finality, needs_snapshot
from coframe.node.recovery.inputs import BLOCKED_STEP_KEY
from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.mode import AdoptingLog, AwaitingWitnesses, Resuming, Serving
from coframe.node.recovery.procedure import Recovery, SupersededError
from coframe.node.recovery.replies import ReplyTable
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.errors import CoframeError, Reason, RefusalError

APPOINTMENT_DELAY_PER_MEMBER_S = 0.0005
SNAPSHOT_DELAY_S = FAILOVER_S  # Between rounds, this lets the sites download the revision first.

logger = structlog.get_logger()


class LogDriver:
    def __init__(self, runtime: NodeRuntime, ledger: Ledger, view: RoundView, records: Records) -> None:
        self._log = ledger.log
        self._metadata = runtime.metadata
        self._view = view
        self._settings = runtime.settings
        self._replies = ReplyTable(runtime.metadata)
        self._finality = Finality(ledger, records, self._replies)
        self._recovery = Recovery(runtime, ledger, records, self._replies)
        self._wakeups: list[asyncio.Event] = []
        self._superseded_count = 0  # In the recovery in progress.

    async def run(self) -> None:
        await run_until_first(
            self._log.run(),
            self._replies.run(self._notify),
            self._follow_state(),
            self._repeat_step(self._advance_mode),
            self._repeat_step(self._appoint_witnesses),
            self._repeat_step(self._compact_log),
        )

    def _notify(self) -> None:
        for wakeup in self._wakeups:
            wakeup.set()

    async def _follow_state(self) -> None:
        while True:
            await self._wait_for_change(self._log.state)
            self._notify()

    async def _wait_for_change(self, state: LogState, timeout_s: float | None = None) -> bool:
        return await self._log.changes.wait_until(lambda: self._log.state is not state, timeout_s)

    async def _repeat_step(self, make_step: Callable[[LogState], Awaitable[None]]) -> None:
        self._wakeups.append(wakeup := asyncio.Event())
        previous_error = None
        while True:
            wakeup.clear()
            try:
                await make_step(self._log.state)
                previous_error = None
                await wakeup.wait()
            except (CoframeError, OSError) as error:
                if previous_error != (previous_error := str(error)):
                    logger.warning("log_step_failed", step=make_step.__name__.strip("_"), error=previous_error)
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _wait_for_turn(self, state: LogState, delay_s: float = 0.0) -> bool:
        """Return False if another node has changed ``state`` first. The order only avoids duplicate work."""
        return not await self._wait_for_change(state, delay_s + self._settings.node_index * STAGGER_S)

    async def _advance_mode(self, state: LogState) -> None:
        delay_s = self._superseded_count * STAGGER_S * (self._settings.node_count > 1)
        try:
            match state.mode:
                case AdoptingLog():
                    if await self._wait_for_turn(state, delay_s):
                        await self._recovery.install_log(state)
                case AwaitingWitnesses() as mode:
                    await self._recovery.count_replies(state, mode)
                case Resuming() as mode:
                    if await self._wait_for_turn(state, delay_s):
                        await self._recovery.start_epoch(state, mode)
                case _:
                    self._superseded_count = 0
                    await self._finality.finalize_entries(state)
        except SupersededError:
            self._superseded_count += not isinstance(state.mode, AwaitingWitnesses)
            await self._log.refresh()
        except RefusalError as error:
            if error.reason is Reason.STORAGE_FULL and not isinstance(state.mode, Serving):
                await self._metadata.transact({}, {BLOCKED_STEP_KEY: state.mode.epoch.nonce.encode()})
            raise

    async def _appoint_witnesses(self, _: LogState) -> None:
        # One pass covers a burst of joins or replies. It reads every member, so a large pool makes fewer.
        await asyncio.sleep(TICK_S + APPOINTMENT_DELAY_PER_MEMBER_S * self._finality.member_count)
        if (state := self._log.state).is_serving:
            await self._finality.appoint_witnesses(state, self._view.state)
        if (state := self._log.state).is_serving:
            await self._finality.renew_contact(state)

    async def _compact_log(self, state: LogState) -> None:
        delay_s = HEARTBEAT_INTERVAL_S if self._view.state.phase == "open" else SNAPSHOT_DELAY_S
        if state.is_serving and needs_snapshot(state) and await self._wait_for_turn(state, delay_s):
            await self._log.append_snapshot(state)
