"""Gives each fully answered delta its verdict, on the node that received it or on one that adopts it."""

import asyncio
import math
import time
from functools import partial

import structlog
from msgspec.structs import replace

from coframe.node.rounds.accumulator import Accumulator
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.ledger import Ledger, Slot
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.rounds import Verdict
from coframe.storage.blobs import BlobStore
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

ADOPTION_DELAY_S = 15.0  # An idle node adopts a delta that an available node has left waiting for this long.
MAX_THREADS_PER_DELTA = 8
POLL_INTERVAL_S = 0.25
RETRY_DELAY_S = 0.5

logger = structlog.get_logger()


async def record_verdict(ledger: Ledger, table: SlotTable, slot: Slot, verdict: Verdict) -> None:
    """Write ``verdict`` unless the slot has changed. A slot with a verdict never changes again."""
    decided = replace(slot, verdict=verdict, decided_at_ms=get_unix_time_ms())
    round_number = slot.commitment.message.round_number
    if await ledger.swap_slot(slot, decided):
        reach_crash_point(CrashPoint.AFTER_VERDICT_RECORDED)
        table.adopt_slots([decided])
        if verdict.refusal is not None:
            logger.info(
                "delta_refused",
                round=round_number,
                participant=slot.participant,
                reason=verdict.refusal.reason.value,
                message=verdict.refusal.message,
            )
    elif current := await ledger.get_slot(round_number, slot.participant):
        table.adopt_slots([current])


class Evaluator:
    def __init__(
        self,
        ledger: Ledger,
        blobs: BlobStore,
        peers: Peers,
        table: SlotTable,
        accumulator: Accumulator,
        core_count: int,
    ) -> None:
        self._ledger = ledger
        self._blobs = blobs
        self._peers = peers
        self._table = table
        self._accumulator = accumulator
        self._core_count = core_count
        self._claimed: set[str] = set()

    async def run(self, concurrency: int) -> None:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(concurrency):
                tasks.create_task(self._evaluate_slots(tasks, concurrency))

    def _select_slot(self) -> Slot | None:
        """Return this node's oldest waiting slot or, failing that, the newest that it may adopt."""
        available, node_index, adoptable = list(self._peers.get_available_nodes()), self._peers.node_index, None
        if node_index not in available:
            return None
        for participant, answered_at in self._table.answered_at.items():
            if participant in self._claimed:
                continue
            slot = self._table.slots[participant]
            draw = int(slot.commitment.signature[:8], 16)
            owner = slot.node_index if slot.node_index in available else available[draw % len(available)]
            if owner == node_index:
                return slot
            # The right to adopt passes through the other nodes, so no stuck node holds a delta for ever.
            others = [index for index in available if index != owner]
            turn = int((time.monotonic() - answered_at) / ADOPTION_DELAY_S)
            if turn > 0 and others[(draw + turn) % len(others)] == node_index:
                adoptable = slot
        return adoptable

    def _choose_thread_count(self, concurrency: int) -> int:
        """Share the node's cores among its evaluations, of which there are fewer when few deltas remain."""
        undecided_count = len(self._table.slots) - self._table.decided_count
        final_share = math.ceil(self._core_count * len(self._peers.get_available_nodes()) / max(1, undecided_count))
        return min(max(1, self._core_count // concurrency, final_share), self._core_count, MAX_THREADS_PER_DELTA)

    async def _evaluate_slots(self, tasks: asyncio.TaskGroup, concurrency: int) -> None:
        while True:
            if (slot := self._select_slot()) is None:
                await self._table.changes.wait_for_change(POLL_INTERVAL_S)
                continue
            self._claimed.add(slot.participant)
            try:
                is_needed = partial(self._table.pending.__contains__, slot.participant)
                verdict = await self._accumulator.evaluate_slot(slot, is_needed, self._choose_thread_count(concurrency))
            except (CoframeError, OSError) as error:
                # A blob that cannot be read is the coordinator's fault, and never a reason to refuse.
                logger.warning("evaluation_postponed", participant=slot.participant, error=str(error))
                asyncio.get_running_loop().call_later(RETRY_DELAY_S, self._claimed.discard, slot.participant)
                continue
            if verdict is not None:
                tasks.create_task(self._finish_slot(slot, verdict))

    async def _finish_slot(self, slot: Slot, verdict: Verdict) -> None:
        while True:
            try:
                await record_verdict(self._ledger, self._table, slot, verdict)
                break
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_S)
        for blob in (slot.commitment.message.payload, *slot.answers):
            await self._blobs.release(blob)
