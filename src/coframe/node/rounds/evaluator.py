"""Computes the verdicts of this node's share of the deltas, and of those for which another node has asked.

Near the round's close, a thread without a fully answered delta runs the gates on one that its site is still answering
for, which leaves only the audit. In one data centre that begins once every site has committed. The payload stays in
memory for the audit if there is room. Its codes stay only if those of all deltas fit, because a second decoding costs
less than a second fetch.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import count, islice

import structlog
from msgspec import UNSET

from coframe.aggregation.context import DecodingCache
from coframe.aggregation.input_checksum import ChangedInputError
from coframe.concurrency.tasks import Notifier, run_until_first, start_task
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, REPORT_LIFETIME_S
from coframe.node.rounds.accumulator import EVALUATION_BYTES_PER_WEIGHT, Accumulator, count_prefetched_payloads
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.cross_check import RETRY_DELAY_S, CrossCheck
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.ledger import Slot
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.rounds import Refusal, Verdict
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.placement import has_distant_regions
from coframe.storage.crash_points import InjectedFault, is_fault_injected

MAX_THREADS_PER_DELTA = 8
MAX_RETAINED_BYTES = 256 << 20  # Of the payloads and codes that wait for their audit.
MAX_ADOPTION_COUNT = 64  # From one queue that stands still.
# Times the evaluations that a node runs at once. The checking regions would reach a delta of a shorter backlog before
# the spare ones have recorded its verdict.
MIN_BACKLOG_FACTOR = 10
MAX_FAILURE_COUNT = 3  # On one node, for one delta.
URGENT, ANSWERED, UNANSWERED = range(3)  # The priorities of the deltas.

logger = structlog.get_logger()


def _falsify_verdict(verdict: Verdict) -> Verdict:
    reason = Reason.RESIDUAL_LIMIT if verdict.refusal else Reason.AUDIT_FAILED
    return Verdict(Refusal(reason, f"the fault {InjectedFault.WRONG_VERDICTS} is injected"))


class Evaluator:
    def __init__(
        self,
        blobs: BlobStore,
        peers: Peers,
        checkers: CheckerSelection,
        table: SlotTable,
        accumulator: Accumulator,
        cross_check: CrossCheck,
        is_near_deadline: Callable[[], bool],
        is_past_cutoff: Callable[[], bool],
    ) -> None:
        self._blobs = blobs
        self._peers = peers
        self._checkers = checkers
        self._table = table
        self._accumulator = accumulator
        self._cross_check = cross_check
        self._is_near_deadline = is_near_deadline
        self._is_past_cutoff = is_past_cutoff
        self._threads = asyncio.Semaphore(accumulator.evaluation_count)
        self._queue: asyncio.PriorityQueue[tuple[int, int, str]] = asyncio.PriorityQueue()
        # Deltas that were saved before this node began to check. Their blobs cross a link that may be saturated, so
        # they have their own queue and tasks, and the later deltas, which are stored here, do not wait behind them.
        self._inherited: set[str] = set()
        self._inherited_queue: asyncio.PriorityQueue[tuple[int, int, str]] = asyncio.PriorityQueue()
        self._sequence = count()
        self._requested: set[str] = set()  # Evaluated here even if they are not in this node's share.
        self._claimed: set[str] = set()
        self._gate_verdicts: dict[str, Verdict] = {}
        self._retained: dict[str, tuple[Bytes, DecodingCache]] = {}  # Gated payloads, up to ``MAX_RETAINED_BYTES``.
        self._failure_counts: Counter[str] = Counter()
        self._failures: dict[str, str] = {}  # The error type for each delta that has failed too often.
        self._needs_self_test = True
        self._runs_gates_early = False
        self._changes = Notifier()
        table.listeners.append(self._observe_slot)
        cross_check.request_evaluation = self._request_evaluation

    async def run(self) -> None:
        """``ChangedInputError`` ends the core worker, whose restart loads the round's inputs again."""
        await run_until_first(
            self._follow_selection(),
            self._wait_for_close(),
            self._watch_overdue_slots(),
            self._relieve_backlog(),
            self._evaluate_queue(),
        )

    def list_failed_participants(self) -> tuple[str, ...]:
        return tuple(participant for participant in self._failures if participant in self._table.pending)

    # Which deltas.

    def _is_in_share(self, slot: Slot) -> bool:
        return self._peers.node_index in self._checkers.list_evaluators(slot)

    def _is_needed(self, participant: str) -> bool:
        slot = self._table.slots[participant]
        if not self._cross_check.needs_evaluation(participant):
            return False
        if not slot.is_answered:
            is_ungated = slot.is_pending and participant not in self._gate_verdicts
            return self._runs_gates_early and is_ungated and self._is_in_share(slot)
        return participant in self._requested or self._is_in_share(slot)

    def _queue_slot(self, participant: str, is_urgent: bool = False) -> None:
        if participant not in self._claimed and self._is_needed(participant):
            priority = URGENT if is_urgent else ANSWERED if self._table.slots[participant].is_answered else UNANSWERED
            queue = self._inherited_queue if participant in self._inherited else self._queue
            queue.put_nowait((priority, next(self._sequence), participant))

    def _request_evaluation(self, participant: str) -> None:
        """Another region has waited for this verdict, so it precedes those that no node has computed."""
        self._requested.add(participant)
        self._queue_slot(participant, is_urgent=True)

    def _observe_slot(self, slot: Slot) -> None:
        participant, is_requested = slot.participant, self._cross_check.was_requested(slot.participant)
        if slot.verdict is not None:
            self._gate_verdicts.pop(participant, None)
            self._retained.pop(participant, None)
            if slot.node_index == self._peers.node_index:
                start_task(self._blobs.release(slot.commitment.message.payload, *slot.answers))
        if is_requested or participant in self._table.unverified:
            self._requested.add(participant)
        self._queue_slot(participant, is_requested)
        self._changes.notify()
        if self._needs_self_test and slot.attestation is not UNSET:
            self._needs_self_test = False
            if self._peers.node_index not in self._checkers.nodes and participant not in self._requested:
                start_task(self._run_self_test(slot))

    def _queue_pending_slots(self) -> None:
        for participant, slot in self._table.slots.items():
            if slot.is_pending:
                self._queue_slot(participant)

    async def _follow_selection(self) -> None:
        while True:
            was_checking = self._peers.node_index in self._checkers.nodes
            await self._checkers.wait_for_other_nodes()
            if was_checking != (self._peers.node_index in self._checkers.nodes):
                self._inherited = set() if was_checking else set(self._table.pending)
            self._queue_pending_slots()

    async def _wait_for_close(self) -> None:
        async def wait_until_or_near_deadline(condition: Callable[[], bool]) -> None:
            while not (condition() or self._is_near_deadline()):
                await self._changes.wait_until(condition, REPORT_LIFETIME_S)

        await wait_until_or_near_deadline(lambda: self._table.is_fully_saved or self._is_local_burst())
        self._runs_gates_early = True
        self._queue_pending_slots()
        await wait_until_or_near_deadline(lambda: self._table.is_fully_saved)
        self._cross_check.is_near_close = True
        await asyncio.Event().wait()

    def _is_local_burst(self) -> bool:
        """Between distant regions, a payload that is gated but not retained could cross a slow link twice."""
        return self._table.is_fully_committed and not has_distant_regions(self._peers.get_health_view())

    async def _watch_overdue_slots(self) -> None:
        while True:
            await self._changes.wait_until(lambda: any(self._table.queues.values()))
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            self._adopt_stalled_slots()
            await self._refuse_failed_slots()

    def _adopt_stalled_slots(self) -> None:
        """While a queue stands still, one more node joins in each turn, so that no stuck node holds a delta."""
        now, turn_s, node_index = time.monotonic(), self._cross_check.overdue_delay_s, self._peers.node_index
        for receiver, queue in self._table.queues.items():
            for participant, answered_at in islice(queue.items(), MAX_ADOPTION_COUNT):
                turn = int((now - max(answered_at, self._table.advanced_at.get(receiver, -math.inf))) / turn_s)
                if turn == 0:
                    break
                slot = self._table.slots[participant]
                evaluators = self._checkers.list_evaluators(slot)
                others = [index for index in self._peers.get_available_nodes() if index not in evaluators]
                draw = int(slot.commitment.signature[:8], 16)
                is_turn = node_index in others and (others.index(node_index) + draw) % len(others) < turn
                if is_turn and participant not in self._requested:
                    self._request_evaluation(participant)

    async def _relieve_backlog(self) -> None:
        """Two spare regions take the newest deltas of a backlog. The checking regions then only add those."""
        while True:
            await self._changes.wait_for_change(None)
            while (participant := self._find_backlog_delta()) is not None:
                self._requested.add(participant)
                self._queue_slot(participant)

    def _find_backlog_delta(self) -> str | None:
        node_index, concurrency, queues = self._peers.node_index, self._accumulator.evaluation_count, self._table.queues
        if (
            node_index in self._checkers.nodes
            or len(self._claimed) + self._queue.qsize() > concurrency
            or sum(map(len, queues.values())) <= MIN_BACKLOG_FACTOR * concurrency * len(self._checkers.nodes) // 2
            or len(self._checkers.spare_regions) < 2
        ):
            return None
        newest = (item for queue in queues.values() for item in islice(reversed(queue.items()), MAX_ADOPTION_COUNT))
        for participant, _ in sorted(newest, key=lambda item: -item[1]):
            slot = self._table.slots[participant]
            if participant not in self._requested and node_index in self._checkers.list_spare_evaluators(slot):
                return participant
        return None

    # The evaluation.

    def _choose_thread_count(self) -> int:
        """Share the node's cores among its evaluations, of which there are fewer when few deltas remain."""
        core_count, concurrency = self._accumulator.threads.core_count, self._accumulator.evaluation_count
        evaluation_count = (1 + self._checkers.is_cross_checked) * (len(self._table.slots) - self._table.decided_count)
        final_share = math.ceil(core_count * len(self._checkers.nodes) / max(1, evaluation_count))
        return min(max(1, core_count // concurrency, final_share), core_count, MAX_THREADS_PER_DELTA)

    async def _evaluate_queue(self) -> None:
        """Beside a task for each thread, some fetch blobs, which may be on other nodes."""
        await self._changes.wait_until(lambda: self._table.pending or self._table.unverified)
        payload_size = max(slot.commitment.message.payload_size for slot in self._table.slots.values() if slot.is_saved)
        task_count = self._accumulator.evaluation_count + count_prefetched_payloads(payload_size)
        await run_until_first(*map(self._evaluate_slots, [self._queue, self._inherited_queue] * task_count))

    async def _evaluate_slots(self, queue: asyncio.PriorityQueue[tuple[int, int, str]]) -> None:
        while True:
            *_, participant = await queue.get()
            if participant in self._claimed or not self._is_needed(participant):
                continue
            self._claimed.add(participant)
            try:
                if not self._table.slots[participant].is_answered:
                    await self._evaluate_gates(participant)
                if self._table.slots[participant].is_answered and self._is_needed(participant):
                    await self._evaluate_slot(participant)
            except ChangedInputError:
                raise
            except Exception as error:
                self._record_failure(participant, error)
            else:
                self._claimed.discard(participant)
                self._changes.notify()

    async def _read_blobs(self, slot: Slot, payload: Bytes | None = None) -> tuple[Bytes, Sequence[Bytes]]:
        if payload is not None:
            return payload, await self._blobs.get_submissions(slot.answers)
        payload, *answers = await self._blobs.get_submissions([slot.commitment.message.payload, *slot.answers])
        return payload, answers

    async def _evaluate_gates(self, participant: str) -> None:
        commitment, cache = self._table.slots[participant].commitment.message, DecodingCache()
        try:
            (payload,) = await self._blobs.get_submissions([commitment.payload])
            async with self._threads, self._accumulator.reserve_memory(EVALUATION_BYTES_PER_WEIGHT):
                await self._accumulator.wait_for_additions()
                if not self._table.slots[participant].is_answered and self._is_needed(participant):
                    verdict = await self._accumulator.evaluate_gates(
                        commitment, payload, self._choose_thread_count(), cache
                    )
                    self._gate_verdicts[participant] = verdict
        except ChangedInputError:
            raise
        except Exception as error:  # The whole evaluation follows, and counts its own failures.
            logger.info("gates_postponed", participant=participant, error=repr(error))
            return
        slot, size = self._table.slots[participant], len(payload) + self._accumulator.partial_sum.parameter_count
        if slot.is_pending and (slot.is_answered or len(self._table.slots) * size <= MAX_RETAINED_BYTES):
            self._retained[participant] = payload, cache
        elif slot.is_pending and (len(self._retained) + 1) * len(payload) <= MAX_RETAINED_BYTES:
            self._retained[participant] = payload, DecodingCache()

    async def _evaluate_slot(self, participant: str) -> None:
        started_at, (payload, cache) = time.monotonic(), self._retained.pop(participant, (None, None))
        payload, answers = await self._read_blobs(self._table.slots[participant], payload)
        read_s = time.monotonic() - started_at
        async with self._threads, self._accumulator.reserve_memory(EVALUATION_BYTES_PER_WEIGHT):
            if self._cross_check.is_disputed(participant):  # On changed inputs, the repetition would differ again.
                await asyncio.to_thread(self._accumulator.context.verify_verdict_inputs)
            if participant not in self._gate_verdicts:
                await self._accumulator.wait_for_additions()
            if not self._is_needed(participant):
                return
            slot, started_at = self._table.slots[participant], time.monotonic()
            verdict = await self._accumulator.evaluate_slot(
                slot,
                payload,
                answers,
                self._choose_thread_count(),
                self._gate_verdicts.pop(participant, None),
                is_summed=slot.is_pending and self._is_in_share(slot),
                cache=cache,
            )
        self._submit_verdict(slot, verdict, read_s + time.monotonic() - started_at)

    def _submit_verdict(self, slot: Slot, verdict: Verdict, duration_s: float) -> None:
        self._failures.pop(slot.participant, None)
        is_falsified = is_fault_injected(InjectedFault.WRONG_VERDICTS)
        self._cross_check.submit_verdict(slot, _falsify_verdict(verdict) if is_falsified else verdict, duration_s)

    async def _run_self_test(self, slot: Slot) -> None:
        """A node that checks nothing in this round shows that it could take over. This may outlive the round."""
        started_at = time.monotonic()
        try:
            payload, answers = await self._read_blobs(slot)
            async with self._accumulator.reserve_memory(EVALUATION_BYTES_PER_WEIGHT):
                verdict = await self._accumulator.evaluate_slot(slot, payload, answers, 1, None, is_summed=False)
        except Exception as error:
            logger.warning("self_test_failed", error=repr(error))
        else:
            self._submit_verdict(slot, verdict, time.monotonic() - started_at)

    # Failures.

    def _record_failure(self, participant: str, error: Exception) -> None:
        def retry_evaluation() -> None:
            self._claimed.discard(participant)
            self._queue_slot(participant)

        # A blob that cannot be read, or a lack of memory, may pass. It counts only once the round has no time left.
        if isinstance(error, CoframeError | OSError | MemoryError) and not self._is_past_cutoff():
            logger.warning("evaluation_postponed", participant=participant, error=str(error))
        elif participant not in self._failures:
            logger.error("evaluation_failed", participant=participant, exc_info=error)
            self._failure_counts[participant] += 1
        if self._failure_counts[participant] >= MAX_FAILURE_COUNT:
            self._failures[participant] = type(error).__name__
        # The node never gives up, because the verdict may need its region.
        delay_s = 2 * FAILURE_TIMEOUT_S if participant in self._failures else RETRY_DELAY_S
        asyncio.get_running_loop().call_later(delay_s, retry_evaluation)

    async def _refuse_failed_slots(self) -> None:
        """Refuse each delta that fails on a majority. One faulty node must not cost a site its delta."""
        for participant in self.list_failed_participants():
            node_count = sum(
                heartbeat.progress.round_number == self._table.round_number
                and participant in heartbeat.progress.failed_participants
                for heartbeat in self._peers.get_available_nodes().values()
            )
            if node_count >= self._peers.majority and (error_type := self._failures.get(participant)):
                message = (
                    f"the evaluation raised {error_type} {MAX_FAILURE_COUNT} times on a majority of the nodes; their "
                    "logs have the cause under evaluation_failed"
                )
                verdict = Verdict(Refusal(Reason.EVALUATION_FAILED, message))
                with suppress(RefusalError):
                    await self._table.record_verdict(self._table.slots[participant], verdict)
