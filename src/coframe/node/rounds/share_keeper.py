"""Keeps a checking node's partial sum equal to its share during the round, so that publication need not.

An evaluation adds its own delta. This removes the ones that are refused after that, and adds the ones that the node has
not evaluated: after its restart, after the loss of another node, or when its region takes over.
"""

import asyncio
from itertools import islice

import structlog

from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.rounds.accumulator import Accumulator
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.ledger import Slot, list_submissions
from coframe.protocol.errors import CoframeError

BATCH_LENGTH = 64  # An export, or a new selection, waits for at most one batch.

logger = structlog.get_logger()


class ShareKeeper:
    def __init__(self, node_index: int, checkers: CheckerSelection, table: SlotTable, accumulator: Accumulator) -> None:
        self._node_index, self._checkers, self._table, self._accumulator = node_index, checkers, table, accumulator
        self._unchecked: dict[str, None] = {}  # Verified verdicts that the sum may not reflect, oldest first.
        self._changes = Notifier()
        table.verdict_listeners.append(self._observe_verdict)
        accumulator.on_share_changed = self._recheck_verdicts

    def _observe_verdict(self, slot: Slot) -> None:
        self._unchecked[slot.participant] = None
        self._changes.notify()

    def _recheck_verdicts(self) -> None:
        for participant, slot in self._table.slots.items():
            if slot.verdict is not None and participant not in self._table.unverified:
                self._unchecked[participant] = None
        self._changes.notify()

    async def run(self) -> None:
        await run_until_first(self._follow_selection(), self._adjust_sum())

    async def _follow_selection(self) -> None:
        while True:
            await self._checkers.wait_for_other_nodes()
            self._recheck_verdicts()

    def _is_in_share(self, slot: Slot) -> bool:
        return slot.is_accepted and self._node_index in self._checkers.list_evaluators(slot)

    async def _adjust_sum(self) -> None:
        while True:
            await self._changes.wait_until(lambda: self._unchecked and self._node_index in self._checkers.nodes)
            slots = [self._table.slots[participant] for participant in islice(self._unchecked, BATCH_LENGTH)]
            for slot in slots:
                del self._unchecked[slot.participant]
            share, clear_count = list_submissions(filter(self._is_in_share, slots)), self._accumulator.clear_count
            try:
                await self._accumulator.adjust_sum(share, {slot.participant for slot in slots})
            except (CoframeError, OSError, MemoryError) as error:
                logger.warning("sum_adjustment_postponed", round=self._table.round_number, error=str(error))
                self._unchecked |= dict.fromkeys(slot.participant for slot in slots)
                await asyncio.sleep(FAILURE_TIMEOUT_S)
            if self._accumulator.clear_count != clear_count:
                self._recheck_verdicts()
