"""Gives each fully answered delta its verdict, on the node that received it or on one that adopts it.

A thread without such a delta runs the gates on one that its site is still answering for, which leaves only the audit.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import islice

import structlog
from msgspec.structs import replace

from coframe.aggregation.input_checksum import ChangedInputError
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, MIN_LAG_S
from coframe.node.rounds.accumulator import Accumulator
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.ledger import Ledger, Slot
from coframe.protocol.errors import CoframeError, Reason, UnavailableError
from coframe.protocol.rounds import Refusal, Verdict
from coframe.storage.blobs import BlobStore
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

MAX_THREADS_PER_DELTA = 8
ADOPTION_SCAN_LENGTH = 64  # An idle thread looks at this many deltas of each working node.
HEDGING_FACTOR = 4  # A delta is evaluated again elsewhere after this many times the usual duration.
MAX_FAILURE_COUNT = 3  # On one node, for one delta.
RETRY_DELAY_S = 2 * HEARTBEAT_INTERVAL_S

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
        is_past_cutoff: Callable[[], bool],
    ) -> None:
        self._ledger = ledger
        self._blobs = blobs
        self._peers = peers
        self._table = table
        self._accumulator = accumulator
        self._core_count = core_count
        self._is_past_cutoff = is_past_cutoff
        self._claimed: set[str] = set()
        self._duration_s = 0.0  # A moving average over this node's evaluations.
        self._failure_counts: Counter[str] = Counter()
        self._failures: dict[str, str] = {}  # The error type for each delta on which this node has given up.

    async def run(self, concurrency: int) -> None:
        """``ChangedInputError`` ends the core worker, whose restart loads the round's inputs again."""
        try:
            await self._run_tasks(concurrency)
        except* ChangedInputError as errors:
            raise errors.exceptions[0] from None

    async def _run_tasks(self, concurrency: int) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._refuse_failed_slots())
            tasks.create_task(self._remove_refused_deltas())
            for _ in range(concurrency):
                tasks.create_task(self._evaluate_slots(tasks, concurrency, only_orphans=False))
                # An orphan's blobs come from other nodes, and no thread should idle meanwhile.
                tasks.create_task(self._evaluate_slots(tasks, concurrency, only_orphans=True))

    def list_failed_participants(self) -> tuple[str, ...]:
        return tuple(participant for participant in self._failures if participant in self._table.pending)

    def _select_participant(self, concurrency: int, only_orphans: bool) -> str | None:
        """Return this node's oldest waiting delta or, failing that, the newest that it may adopt.

        An orphan is a delta that a lost or slow node received.
        """
        if not any(self._table.queues.values()):
            return None
        working, node_index = list(self._peers.get_working_nodes()), self._peers.node_index
        if node_index not in working:
            return None
        for participant in () if only_orphans else self._table.queues[node_index]:
            if participant not in self._claimed:
                return participant
        now, turn_s = time.monotonic(), max(FAILURE_TIMEOUT_S, HEDGING_FACTOR * self._duration_s)
        for owner, queue in self._table.queues.items():
            if owner == node_index or (only_orphans and owner in working):
                continue
            others = [index for index in working if index != owner]
            # The newest orphans may all be the share of a node that is busy.
            scan_length = ADOPTION_SCAN_LENGTH if owner in working else None
            for depth, participant in enumerate(islice(reversed(queue), scan_length)):
                if participant in self._claimed:
                    continue
                waited_s = now - queue[participant]
                # While the queue stands still, the right to adopt passes on, so no stuck node holds a delta for ever.
                turn = int(min(waited_s, now - self._table.advanced_at.get(owner, -math.inf)) / turn_s)
                # The owner may be evaluating the first deltas, and a second evaluation costs a subtraction later.
                is_queued = len(queue) - depth > 2 * concurrency and waited_s >= MIN_LAG_S
                if owner in working and not is_queued and turn == 0:
                    continue
                draw = int(self._table.slots[participant].commitment.signature[:8], 16)
                if others[(draw + turn) % len(others)] == node_index:
                    return participant
        return None

    def _choose_thread_count(self, concurrency: int) -> int:
        """Share the node's cores among its evaluations, of which there are fewer when few deltas remain."""
        undecided_count = len(self._table.slots) - self._table.decided_count
        final_share = math.ceil(self._core_count * len(self._peers.get_working_nodes()) / max(1, undecided_count))
        return min(max(1, self._core_count // concurrency, final_share), self._core_count, MAX_THREADS_PER_DELTA)

    async def _evaluate_slots(self, tasks: asyncio.TaskGroup, concurrency: int, only_orphans: bool) -> None:
        changes = self._peers.changes if only_orphans else self._table.changes
        while True:
            if (participant := self._select_participant(concurrency, only_orphans)) is None:
                if not only_orphans and self._has_unanswered_delta():
                    await self._evaluate_gates(concurrency)
                    continue
                await changes.wait_for_change(HEARTBEAT_INTERVAL_S)
                await self._table.changes.wait_until(
                    lambda: any(self._table.queues.values()) or (not only_orphans and self._has_unanswered_delta())
                )
                continue
            self._claimed.add(participant)
            slot, started_at = self._table.slots[participant], time.monotonic()
            try:
                is_needed = partial(self._table.pending.__contains__, participant)
                verdict = await self._accumulator.evaluate_slot(slot, is_needed, self._choose_thread_count(concurrency))
            except ChangedInputError:
                raise
            except Exception as error:
                self._record_failure(participant, error)
                continue
            if verdict is not None:
                duration_s = time.monotonic() - started_at
                self._duration_s = (3 * self._duration_s + duration_s) / 4 if self._duration_s else duration_s
                tasks.create_task(self._finish_slot(slot, verdict))

    def _has_unanswered_delta(self) -> bool:
        node_index = self._peers.node_index
        return bool(self._table.unanswered[node_index]) and node_index in self._peers.get_working_nodes()

    async def _evaluate_gates(self, concurrency: int) -> None:
        participant, _ = self._table.unanswered[self._peers.node_index].popitem(last=False)
        slot, is_needed = self._table.slots[participant], partial(self._table.pending.__contains__, participant)
        self._claimed.add(participant)
        try:
            await self._accumulator.evaluate_gates(slot, is_needed, self._choose_thread_count(concurrency))
        except Exception as error:  # The whole evaluation follows, and counts its own failures.
            logger.info("gates_postponed", participant=participant, error=repr(error))
        self._claimed.discard(participant)

    async def _remove_refused_deltas(self) -> None:
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            try:
                await self._accumulator.remove_refused_deltas(self._table.slots)
            except (CoframeError, OSError, MemoryError) as error:
                logger.warning("removal_postponed", error=str(error))
                await asyncio.sleep(FAILURE_TIMEOUT_S)

    def _record_failure(self, participant: str, error: Exception) -> None:
        # A blob that cannot be read, or a lack of memory, may pass. It counts only once the round has no time left.
        if isinstance(error, CoframeError | OSError | MemoryError) and not self._is_past_cutoff():
            logger.warning("evaluation_postponed", participant=participant, error=str(error))
        else:
            logger.error("evaluation_failed", participant=participant, exc_info=error)
            self._failure_counts[participant] += 1
        if self._failure_counts[participant] >= MAX_FAILURE_COUNT:
            self._failures[participant] = type(error).__name__
        else:
            asyncio.get_running_loop().call_later(RETRY_DELAY_S, self._claimed.discard, participant)

    async def _refuse_failed_slots(self) -> None:
        """Refuse each delta on which a majority has given up. One faulty node must not cost a site its delta."""
        while True:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            for participant in self.list_failed_participants():
                slot = self._table.slots[participant]
                node_count = sum(
                    heartbeat.progress.round_number == slot.commitment.message.round_number
                    and participant in heartbeat.progress.failed_participants
                    for heartbeat in self._peers.get_available_nodes().values()
                )
                if node_count >= self._peers.majority:
                    message = (
                        f"the evaluation raised {self._failures[participant]} {MAX_FAILURE_COUNT} times on a majority "
                        "of the nodes; their logs have the cause under evaluation_failed"
                    )
                    await self._finish_slot(slot, Verdict(Refusal(Reason.EVALUATION_FAILED, message)))

    async def _finish_slot(self, slot: Slot, verdict: Verdict) -> None:
        while True:
            try:
                await record_verdict(self._ledger, self._table, slot, verdict)
                break
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_S)
        for blob in (slot.commitment.message.payload, *slot.answers):
            await self._blobs.release(blob)
