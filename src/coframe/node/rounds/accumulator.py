"""A node's partial sum for one round, and the record of which deltas it holds.

The sum is only a cache. It can be rebuilt from the blobs, and the revision function checks it against the verdicts.
So it may take a delta that has passed the gates while its site still answers the audit, and lose it if that fails.
"""

import asyncio
import os
from collections.abc import Callable, Mapping, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Literal, TypeVar

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum, Stripe
from coframe.concurrency.tasks import Notifier, start_task
from coframe.node.rounds.confirmation import VerdictConfirmer
from coframe.node.rounds.fills import FillReader
from coframe.node.state.ledger import Slot
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Commitment, Submission, Verdict
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.scheduling import await_all
from coframe.storage.crash_points import CrashPoint, reach_crash_point

PREFETCH_BYTES = 96 << 20  # Payloads that a rebuild fetches while its threads are busy.
MAX_PREFETCH_COUNT = 16
# Evaluations yield to uploads, with a quarter of their share of a busy core. With less, a preempted thread that holds
# the GIL would stall the event loop for longer.
EVALUATOR_NICENESS = 6

Sign = Literal[1, -1]
T = TypeVar("T")


def _lower_thread_priority() -> None:
    """On Linux this applies to the calling thread, and to those that it starts."""
    with suppress(OSError):
        os.nice(EVALUATOR_NICENESS)


class SumThreads:
    """A node's threads for evaluations, and separate ones that add and export, so that a rebuild overlaps them."""

    def __init__(self, evaluator_count: int, core_count: int) -> None:
        # An evaluation can use several cores, but an addition uses one.
        self.adder_count = max(evaluator_count, min(2 * evaluator_count, core_count))
        self.evaluators = ThreadPoolExecutor(evaluator_count, "evaluator", _lower_thread_priority)
        self.adders = ThreadPoolExecutor(self.adder_count, "adder")


class Accumulator:
    def __init__(self, context: RoundContext, partial_sum: PartialSum, blobs: BlobStore, threads: SumThreads) -> None:
        self.context = context
        self.partial_sum = partial_sum
        self.fill_reader = FillReader(context, blobs)
        self._confirmer = VerdictConfirmer(context, partial_sum)
        self._blobs = blobs
        self._threads = threads
        self._contributions: dict[str, tuple[Commitment, Measurements]] = {}
        self._gate_verdicts: dict[str, Verdict] = {}  # Of deltas that are not known to have passed their audits.
        self._running: list[str | None] = []  # The participant of each job that a thread has or awaits.
        self._changes = Notifier()
        self._lock = asyncio.Lock()  # Orders adjustments and exports.
        self._is_sealed = False
        self._is_released = False

    @property
    def contributor_count(self) -> int:
        return len(self._contributions.keys() - self._gate_verdicts.keys())

    @property
    def is_idle(self) -> bool:
        return not self._running

    def release_sum(self) -> PartialSum | None:
        """Refuse all later work. Return the sum for reuse, unless a thread still has it."""
        self._is_released = True
        return self.partial_sum if self.is_idle else None

    async def _run_in_thread(
        self,
        executor: ThreadPoolExecutor,
        function: Callable[[], T],
        on_success: Callable[[T], None] | None = None,
        participant: str | None = None,
    ) -> T:
        """A thread cannot be cancelled, so ``on_success`` runs even if the caller is."""

        async def run_function() -> T:
            try:
                result = await asyncio.get_running_loop().run_in_executor(executor, function)
                if on_success is not None:
                    on_success(result)
                return result
            finally:
                self._running.remove(participant)
                self._changes.notify()

        # A request of another node can outlive the round, whose successor may already own the sum.
        if self._is_released:
            raise UnavailableError("the round of this partial sum has ended")
        self._running.append(participant)
        return await asyncio.shield(start_task(run_function()))

    async def evaluate_gates(self, slot: Slot, is_needed: Callable[[], bool], thread_count: int) -> None:
        """Do the part of ``evaluate_slot`` that needs no answer."""
        commitment = slot.commitment.message
        payload = await self._blobs.get(commitment.payload)
        if self._is_sealed or not is_needed():
            return

        def record_gate_verdict(verdict: Verdict) -> None:
            self._gate_verdicts[commitment.participant] = verdict
            self._record_contribution(commitment, verdict)

        evaluate = partial(self._confirmer.evaluate_gates, commitment, payload, thread_count)
        await self._run_in_thread(self._threads.evaluators, evaluate, record_gate_verdict, commitment.participant)

    async def evaluate_slot(self, slot: Slot, is_needed: Callable[[], bool], thread_count: int) -> Verdict | None:
        """Audit, align and gate the delta, and add it if it is accepted. Returns None if ``is_needed`` turns false."""
        commitment = slot.commitment.message
        payload, *answers = await asyncio.gather(*map(self._blobs.get, (commitment.payload, *slot.answers)))
        if self._is_sealed or not is_needed():
            return None
        gate_verdict = self._gate_verdicts.get(commitment.participant)

        def record_verdict(verdict: Verdict) -> None:
            if gate_verdict is None:
                self._record_contribution(commitment, verdict)
            elif verdict.refusal is None:
                self._gate_verdicts.pop(commitment.participant, None)

        evaluate = partial(self._confirmer.evaluate_submission, slot, payload, answers, thread_count, gate_verdict)
        return await self._run_in_thread(self._threads.evaluators, evaluate, record_verdict, commitment.participant)

    def _record_contribution(self, commitment: Commitment, verdict: Verdict) -> None:
        if verdict.refusal is None and verdict.measurements is not None:
            self._contributions[commitment.participant] = commitment, verdict.measurements
            reach_crash_point(CrashPoint.AFTER_DELTA_ACCUMULATED)

    async def remove_refused_deltas(self, slots: Mapping[str, Slot]) -> None:
        """Remove the deltas that ``evaluate_gates`` added and ``slots`` refuse, so that publication need not."""
        decided = [name for name in self._gate_verdicts if slots[name].verdict is not None]
        if refused := {name for name in decided if not slots[name].is_accepted}:
            await self.adjust_sum((), refused)
        for name in decided:
            self._gate_verdicts.pop(name, None)

    async def list_contributors(self) -> list[str]:
        async with self._lock:
            return list(self._contributions)

    async def adjust_sum(self, share: Sequence[Submission], scope: Set[str]) -> None:
        """Of the participants in ``scope``, make the sum hold exactly those of ``share``."""
        async with self._lock:
            await self._adjust_sum(share, scope)

    async def export_stripe(self, share: Sequence[Submission], stripe: Stripe) -> Bytes:
        """Export a sum of exactly ``share``. The round must be sealed: no evaluation starts after this."""
        self._is_sealed = True
        async with self._lock:
            await self._changes.wait_until(lambda: self.is_idle)
            if self._confirmer.is_sum_damaged:
                await self._clear_sum()
                self._confirmer.is_sum_damaged = False
            try:
                await self._adjust_sum(share, set(self._contributions))
            except CoframeError:
                # A delta to remove may have been refused for a lost payload. The next attempt will not read it.
                if self._contributions.keys() - {submission.participant for submission in share}:
                    await self._clear_sum()
                raise
            return await self._run_in_thread(self._threads.adders, partial(self.partial_sum.export_stripe, stripe))

    async def clear_sum(self) -> None:
        async with self._lock:
            await self._clear_sum()

    async def _clear_sum(self) -> None:
        await self._changes.wait_until(lambda: self.is_idle)
        await self._run_in_thread(self._threads.adders, self.partial_sum.clear, lambda _: self._contributions.clear())

    async def _adjust_sum(self, share: Sequence[Submission], scope: Set[str]) -> None:
        await self._changes.wait_until(lambda: scope.isdisjoint(self._running))
        expected = {
            submission.commitment.message.participant: (submission.commitment.message, measurements)
            for submission in share
            if (measurements := submission.verdict.measurements) is not None
        }
        changes: list[tuple[Commitment, Measurements, Sign]] = []
        changes += [(*expected[name], 1) for name in expected if name not in self._contributions]
        changes += [
            (*entry, -1) for name, entry in self._contributions.items() if name in scope and name not in expected
        ]
        payload_size = max((commitment.payload_size for commitment, _, _ in changes), default=1)
        buffers = asyncio.Semaphore(self._threads.adder_count + min(MAX_PREFETCH_COUNT, PREFETCH_BYTES // payload_size))

        async def apply_change(change: tuple[Commitment, Measurements, Sign]) -> None:
            async with buffers:
                await self._apply_change(*change)

        # Wait for every change, also after a failure, so that none is still running when the lock is released.
        await await_all(map(apply_change, changes))

    async def _apply_change(self, commitment: Commitment, measurements: Measurements, sign: Sign) -> None:
        def record_change(_: object) -> None:
            if sign > 0:
                self._contributions[commitment.participant] = commitment, measurements
            else:
                del self._contributions[commitment.participant]

        payload = await self._blobs.get(commitment.payload)
        add = partial(self.context.add_delta, commitment, payload, measurements, self.partial_sum, sign=sign)
        await self._run_in_thread(self._threads.adders, add, record_change, commitment.participant)
