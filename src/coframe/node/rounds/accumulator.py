"""A node's partial sum for one round, and the record of which deltas it holds.

The sum is only a cache. It can be rebuilt from the blobs, and the revision function checks it against the verdicts.
So it may take a delta that has passed the gates while its site still answers the audit, and lose it if that fails.
The publication preempts every other use of the sum, since an adjustment may be waiting for another node's blobs.
"""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import Literal, NamedTuple, NoReturn, TypeVar

from coframe.aggregation.context import DecodingCache, RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.concurrency.memory_budget import MemoryBudget
from coframe.concurrency.tasks import Notifier, run_until_first, start_task
from coframe.node.rounds.confirmation import VerdictConfirmer
from coframe.node.state.ledger import Slot
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Commitment, Submission, Verdict
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.scheduling import await_all
from coframe.storage.crash_points import CrashPoint, reach_crash_point

PREFETCH_BYTES = 96 << 20  # Payloads that are fetched while the threads are busy.
MAX_PREFETCH_COUNT = 16
# With a large model, memory limits the number of jobs before the cores do. This is for all jobs of a node together,
# beside the base weights, the sum and the fills.
MAX_WORKING_BYTES = 1280 << 20
# For each weight. An evaluation holds the codes and the packed predictor, and an addition the codes.
EVALUATION_BYTES_PER_WEIGHT, ADDITION_BYTES_PER_WEIGHT, DENSE_BYTES_PER_WEIGHT = 3, 1, 4
# Evaluations yield to uploads, with a quarter of their share of a busy core. With less, a preempted thread that holds
# the GIL would stall the event loop for longer.
EVALUATOR_NICENESS = 6
MAX_PAUSE_WAIT_S = 0.25  # A snapshot of the sum takes one evaluation and one pass.

Sign = Literal[1, -1]
T = TypeVar("T")
ResultT = TypeVar("ResultT")


def count_prefetched_payloads(payload_size: int) -> int:
    return max(1, min(MAX_PREFETCH_COUNT, PREFETCH_BYTES // payload_size))


def limit_addition_count(count: int, parameter_count: int) -> int:
    """The deltas and the fills each get half of the memory, since a waiting addition holds its payload."""
    return max(1, min(count, MAX_WORKING_BYTES // (2 * ADDITION_BYTES_PER_WEIGHT * parameter_count)))


def _list_contributions(submissions: Sequence[Submission]) -> dict[str, tuple[Commitment, Measurements]]:
    return {
        submission.participant: (submission.commitment.message, measurements)
        for submission in submissions
        if (measurements := submission.verdict.measurements) is not None
    }


def _lower_thread_priority() -> None:
    """On Linux this applies to the calling thread, and to those that it starts."""
    with suppress(OSError):
        os.nice(EVALUATOR_NICENESS)


class ImportedSum(NamedTuple):
    exports: Sequence[Bytes]  # Of the whole range of weights.
    submissions: Sequence[Submission]  # The deltas in them.


class SumImport(NamedTuple):
    """A checked sum of another region, which spares reading the payloads of ``sites``."""

    sites: Set[str]
    fetch_sum: Callable[[], Awaitable[ImportedSum | None]]


class _PreemptedError(Exception):
    pass


class SumThreads:
    """A node's threads for evaluations, and separate ones that add and export, so that a rebuild overlaps them."""

    def __init__(self, evaluator_count: int, core_count: int) -> None:
        self.evaluator_count, self.core_count = evaluator_count, core_count
        # An evaluation can use several cores, but an addition usually uses one.
        self.adder_count = max(evaluator_count, min(2 * evaluator_count, core_count))
        self.evaluators = ThreadPoolExecutor(evaluator_count, "evaluator", _lower_thread_priority)
        self.adders = ThreadPoolExecutor(self.adder_count, "adder")
        self.memory = MemoryBudget(MAX_WORKING_BYTES)


class Accumulator:
    def __init__(
        self,
        context: RoundContext,
        partial_sum: PartialSum,
        blobs: BlobStore,
        threads: SumThreads,
        is_cross_checked: Callable[[], bool],
    ) -> None:
        """Unless ``is_cross_checked`` says that another node checks the verdicts, the node repeats each one."""
        self.context = context
        self.partial_sum = partial_sum
        self.threads = threads
        affordable_count = MAX_WORKING_BYTES // (EVALUATION_BYTES_PER_WEIGHT * partial_sum.parameter_count)
        self.evaluation_count = max(1, min(threads.evaluator_count, affordable_count))  # At one time.
        self.clear_count = 0
        self.on_share_changed: Callable[[], None] = lambda: None  # The sum no longer reflects the verdicts so far.
        self.find_import: Callable[[Set[str]], SumImport | None] = lambda _: None  # From the sites that the sum lacks.
        self.is_sealed = False
        self._claim_count = self._export_count = 0
        self._import_task: asyncio.Task[None] | None = None
        self._importing_sites: Set[str] = frozenset()  # Only ``_import_task`` adds their deltas.
        self._blobs = blobs
        self._addition_count = limit_addition_count(threads.adder_count, partial_sum.parameter_count)
        self._additions = asyncio.Semaphore(self._addition_count)
        self._is_cross_checked = is_cross_checked
        self._contributions: dict[str, tuple[Commitment, Measurements]] = {}
        self._running: list[str | None] = []  # The participant of each job that uses the sum, or awaits a thread.
        self._changes = Notifier()
        self._lock = asyncio.Lock()  # Orders adjustments and exports.
        self._is_damaged = False  # The sum differs from ``_contributions``, and takes nothing until it is cleared.
        self._paused_at: float | None = None
        self._is_released = False

    @property
    def is_idle(self) -> bool:
        return not self._running

    def get_summed_sites(self) -> Set[str]:
        return self._contributions.keys()

    def get_measurements(self) -> dict[str, Measurements]:
        """Of the deltas that the sum holds."""
        return {site: measurements for site, (_, measurements) in self._contributions.items()}

    def reserve_memory(self, bytes_per_weight: int) -> AbstractAsyncContextManager[None]:
        return self.threads.memory.reserve_bytes(bytes_per_weight * self.partial_sum.parameter_count)

    def release_sum(self) -> PartialSum | None:
        """Refuse all later work. Return the sum for reuse, unless a thread still has it."""
        self._is_released = True
        if self._import_task is not None:
            self._import_task.cancel()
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
            except IntegrityError:
                self._is_damaged |= executor is self.threads.adders and participant is not None
                raise
            finally:
                self._running.remove(participant)
                self._changes.notify()

        # A request of another node can outlive the round, whose successor may already own the sum.
        if self._is_released:
            raise UnavailableError("the round of this partial sum has ended")
        self._running.append(participant)
        return await asyncio.shield(start_task(run_function()))

    async def evaluate_gates(
        self, commitment: Commitment, payload: Bytes, thread_count: int, cache: DecodingCache | None = None
    ) -> Verdict:
        """Do the part of ``evaluate_slot`` that needs no answer, with the addition. The slot must be pending."""
        partial_sum = self._get_sum_for(commitment)
        if self._is_cross_checked():
            evaluate = partial(self.context.evaluate_gates, commitment, payload, partial_sum, thread_count, cache)
            return await self._run_evaluation(commitment, evaluate, partial_sum)
        confirmer = VerdictConfirmer(self.context, partial_sum)
        evaluate = partial(confirmer.evaluate_gates, commitment, payload, thread_count, cache)
        return await self._run_evaluation(commitment, evaluate, partial_sum, confirmer)

    async def evaluate_slot(
        self,
        slot: Slot,
        payload: Bytes,
        answers: Sequence[Bytes],
        thread_count: int,
        gate_verdict: Verdict | None,
        is_summed: bool,
        cache: DecodingCache | None = None,
    ) -> Verdict:
        """Audit, align and gate the delta. ``is_summed`` adds it if it is accepted, and needs a pending slot."""
        commitment = slot.commitment.message
        partial_sum = self._get_sum_for(commitment) if is_summed and gate_verdict is None else None
        if self._is_cross_checked():
            arguments = commitment, payload, answers, partial_sum, thread_count, gate_verdict, cache
            evaluate = partial(self.context.evaluate_submission, *arguments)
            return await self._run_evaluation(commitment, evaluate, partial_sum)
        confirmer = VerdictConfirmer(self.context, partial_sum)
        evaluate = partial(confirmer.evaluate_submission, slot, payload, answers, thread_count, gate_verdict, cache)
        return await self._run_evaluation(commitment, evaluate, partial_sum, confirmer)

    async def wait_for_additions(self) -> None:
        """Wait for the end of a short pause, since a later addition would fetch and decode the payload again."""
        if self._paused_at is not None and (wait_s := self._paused_at + MAX_PAUSE_WAIT_S - time.monotonic()) > 0:
            await self._changes.wait_until(lambda: self._paused_at is None, wait_s)

    def _get_sum_for(self, commitment: Commitment) -> PartialSum | None:
        is_closed = self.is_sealed or self._paused_at is not None or self._is_damaged
        is_held = commitment.participant in self._contributions or commitment.participant in self._importing_sites
        return None if is_closed or is_held else self.partial_sum

    async def _run_evaluation(
        self,
        commitment: Commitment,
        evaluate: Callable[[], Verdict],
        partial_sum: PartialSum | None,
        confirmer: VerdictConfirmer | None = None,
    ) -> Verdict:
        def record_contribution(verdict: Verdict) -> None:
            if verdict.refusal is None and verdict.measurements is not None:
                self._contributions[commitment.participant] = commitment, verdict.measurements
                reach_crash_point(CrashPoint.AFTER_DELTA_ACCUMULATED)

        if partial_sum is None:
            return await asyncio.get_running_loop().run_in_executor(self.threads.evaluators, evaluate)
        try:
            return await self._run_in_thread(
                self.threads.evaluators, evaluate, record_contribution, commitment.participant
            )
        finally:
            self._is_damaged |= confirmer is not None and confirmer.is_sum_damaged

    async def adjust_sum(self, share: Sequence[Submission], scope: Set[str]) -> None:
        """Of the participants in ``scope``, which have verdicts, make the sum hold exactly those of ``share``.

        It does nothing once the sum is sealed. It may clear the sum, which ``clear_count`` shows. It does not undo a
        running export, and skips the sites of a running import. The end of either calls ``on_share_changed``.
        """
        if not self.is_sealed and not self._export_count:
            self._start_import(share)
            with suppress(_PreemptedError):
                await self._run_preemptibly(partial(self._adjust_beside_import, share, scope))

    @contextmanager
    def claim_sum(self) -> Iterator[None]:
        """Reserve the sum for the publication. The round must be sealed: no evaluation adds after this."""
        self.is_sealed = True
        self._claim_count += 1
        self._changes.notify()
        try:
            yield
        finally:
            self._claim_count -= 1
            self._changes.notify()

    async def wait_for_release(self) -> None:
        """Return once the sum has no claim."""
        await self._changes.wait_until(lambda: not self._claim_count)

    async def _run_preemptibly(self, operation: Callable[[], Awaitable[T]]) -> T:
        """Run ``operation`` under the lock. Raises ``_PreemptedError`` as soon as the sum has a claim."""

        async def run_locked() -> T:
            async with self._lock:
                return await operation()

        async def raise_after_claim() -> NoReturn:
            await self._changes.wait_until(lambda: self._claim_count)
            raise _PreemptedError

        return await run_until_first(run_locked(), raise_after_claim())

    async def complete_sum(self, share: Sequence[Submission]) -> None:
        """Make the sum hold exactly ``share``."""
        async with self._hold_share(share):
            pass

    async def read_sum(self, share: Sequence[Submission], read: Callable[[PartialSum], T]) -> T:
        """As ``complete_sum``, and then run ``read`` in a thread."""
        async with self._hold_share(share):
            return await self._run_in_thread(self.threads.adders, partial(read, self.partial_sum))

    @asynccontextmanager
    async def _hold_share(self, share: Sequence[Submission]) -> AsyncIterator[None]:
        with self.claim_sum():
            self._start_import(share)
            while self._importing_sites:
                async with self._lock:
                    await self._adjust_beside_import(share, {submission.participant for submission in share})
                await self._changes.wait_until(lambda: not self._importing_sites)
            async with self._lock:
                await self._complete_sum(share)
                yield

    async def _complete_sum(self, share: Sequence[Submission]) -> None:
        await self._changes.wait_until(lambda: self.is_idle)
        try:
            await self._adjust_sum(share, set(self._contributions))
        except CoframeError:
            # A delta to remove may have been refused for a lost payload. The next attempt will not read it.
            if self._contributions.keys() - {submission.participant for submission in share}:
                await self._clear_sum()
            raise

    async def read_snapshot(self, read: Callable[[PartialSum], T]) -> tuple[T, dict[str, Measurements]]:
        """Run ``read`` on the sum as it is during the round. Also return the deltas that it holds."""
        async with self._lock, self._pause_additions():
            result = await self._run_in_thread(self.threads.adders, partial(read, self.partial_sum))
            return result, self.get_measurements()

    async def export_share(
        self, share: Sequence[Submission], exports: Sequence[Awaitable[Bytes]], export: Callable[[list[Bytes]], T]
    ) -> T:
        """Run ``export`` on the results of ``exports``, while the sum holds exactly ``share``.

        It changes the sum itself, since a copy would exceed a node's memory with a large model.
        """

        async def run_on_share(operation: Callable[[], Awaitable[ResultT]]) -> ResultT:
            async def adjust_and_run() -> ResultT:
                async with self._pause_additions():
                    await self._adjust_sum(share, set(self._contributions))
                    return await operation()

            while True:
                await self.wait_for_release()
                with suppress(_PreemptedError):
                    return await self._run_preemptibly(adjust_and_run)

        async def run_export(results: list[Bytes]) -> T:
            async with self.reserve_memory(DENSE_BYTES_PER_WEIGHT):
                return await self._run_in_thread(self.threads.adders, partial(export, results))

        self._export_count += 1
        try:
            if exports:  # The other nodes adjust their sums meanwhile.
                await run_on_share(partial(asyncio.sleep, 0))
            return await run_on_share(partial(run_export, [await item for item in exports]))
        finally:
            self._export_count -= 1
            self.on_share_changed()

    @asynccontextmanager
    async def _pause_additions(self) -> AsyncIterator[None]:
        """An evaluation that starts meanwhile leaves its addition to a later ``adjust_sum``."""
        self._paused_at = time.monotonic()
        try:
            await self._changes.wait_until(lambda: self.is_idle)
            if self._is_damaged:
                raise UnavailableError("the partial sum is damaged, and has not been rebuilt")
            yield
        finally:
            self._paused_at = None
            self._changes.notify()

    def _start_import(self, share: Sequence[Submission]) -> None:
        if self._importing_sites or self._is_damaged or self._is_released:
            return
        missing_sites = {submission.participant for submission in share} - self._contributions.keys()
        if (sum_import := self.find_import(missing_sites)) is not None:
            self._importing_sites = sum_import.sites
            self._import_task = start_task(self._import_sum(sum_import))
            self._import_task.add_done_callback(self._end_import)

    def _end_import(self, _: object) -> None:
        self._importing_sites = frozenset()
        self._changes.notify()
        self.on_share_changed()

    async def _adjust_beside_import(self, share: Sequence[Submission], scope: Set[str]) -> None:
        share = [submission for submission in share if submission.participant not in self._importing_sites]
        await self._adjust_sum(share, scope - self._importing_sites)

    async def _import_sum(self, sum_import: SumImport) -> None:
        if (imported := await sum_import.fetch_sum()) is None:
            return
        contributions = _list_contributions(imported.submissions)

        def record_import(_: object) -> None:
            self._contributions |= contributions
            self._is_damaged = False

        async with self._lock:
            await self._adjust_sum((), contributions.keys())  # Outside the pause, since it fetches payloads.
            async with self._pause_additions():
                await self._adjust_sum((), contributions.keys())
                self._is_damaged = True
                add = partial(self.partial_sum.add_exports, imported.exports)
                await self._run_in_thread(self.threads.adders, add, record_import)

    async def clear_sum(self) -> None:
        async with self._lock:
            await self._clear_sum()

    async def _clear_sum(self) -> None:
        def record_clearing(_: object) -> None:
            self._contributions.clear()
            self._is_damaged = False
            self.clear_count += 1

        self._is_damaged = True
        await self._changes.wait_until(lambda: self.is_idle)
        await self._run_in_thread(self.threads.adders, self.partial_sum.clear, record_clearing)

    async def _adjust_sum(self, share: Sequence[Submission], scope: Set[str]) -> None:
        # The job of a cancelled caller may still be running.
        await self._changes.wait_until(lambda: scope.isdisjoint(self._running) and None not in self._running)
        expected = _list_contributions(share)
        # What an outvoted evaluation has added cannot be computed again, and so cannot be subtracted.
        if self._is_damaged or any(self._contributions.get(name, entry) != entry for name, entry in expected.items()):
            await self._clear_sum()
        changes: list[tuple[Commitment, Measurements, Sign]] = []
        changes += [(*expected[name], 1) for name in expected if name not in self._contributions]
        changes += [
            (*self._contributions[name], -1) for name in sorted(scope - expected.keys()) if name in self._contributions
        ]
        payload_size = max((commitment.payload_size for commitment, _, _ in changes), default=1)
        buffers = asyncio.Semaphore(self._addition_count + count_prefetched_payloads(payload_size))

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
        thread_count = max(1, self.threads.core_count // self._addition_count)
        add = partial(self.context.add_delta, commitment, payload, measurements, self.partial_sum, sign, thread_count)
        async with self._additions, self.reserve_memory(ADDITION_BYTES_PER_WEIGHT):
            await self._run_in_thread(self.threads.adders, add, record_change, commitment.participant)
