"""Runs the revision function of an ended round on this machine, for replay and for ``pool explain``."""

import asyncio
import threading
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, Self, TypeVar

import numpy as np
import psutil

from coframe.aggregation.assets import PoolAssets, decode_assets
from coframe.aggregation.context import FinishedRevision, RoundContext
from coframe.aggregation.partial_sum import PartialSum, Stripe
from coframe.concurrency.processes import count_available_cores
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Commitment, RoundReport, Submission, Verdict
from coframe.replay.verdict_process import VerdictProcess

MEMORY_PER_THREAD = 1 << 30  # Ample for a child process with a model of 20 million parameters.

T = TypeVar("T")
BlobReader = Callable[[BlobRef], Awaitable[Bytes]]
"""Returns a blob's content after it has checked the hash."""


class RoundComputation(NamedTuple):
    context: RoundContext
    partial_sum: PartialSum


def list_accepted(report: RoundReport) -> list[Submission]:
    return [submission for submission in report.submissions if submission.verdict.refusal is None]


def _choose_thread_count() -> int:
    return max(1, min(count_available_cores(), psutil.virtual_memory().available // MEMORY_PER_THREAD))


class Recomputer:
    """A thread pool and a blob source. It serves one round at a time, and reuses memory from one to the next.

    With ``uses_processes``, each thread evaluates submissions in a child process of its own.
    """

    def __init__(self, read_blob: BlobReader, thread_count: int | None = None) -> None:
        self.read_blob = read_blob
        self.thread_count = thread_count or _choose_thread_count()
        self.uses_processes = False
        self._executor = ThreadPoolExecutor(self.thread_count)
        self._assets: dict[BlobRef, tuple[Bytes, PoolAssets]] = {}
        self._processes: dict[int, VerdictProcess] = {}  # By thread identifier.
        self._evaluation_lock = threading.Lock()
        self._partial_sum: PartialSum | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._executor.shutdown(cancel_futures=True)
        for process in self._processes.values():
            process.close()

    async def read_message(self, blob: BlobRef, message_type: type[T]) -> T:
        return decode_message(await self.read_blob(blob), message_type)

    async def run_in_thread(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    async def start_round(self, report: RoundReport) -> RoundComputation:
        record = report.record
        config = await self.read_message(record.config, PoolConfig)
        if config.assets not in self._assets:
            data = await self.read_blob(config.assets)
            self._assets = {config.assets: (data, decode_assets(data))}
        _, assets = self._assets[config.assets]
        base_weights = best_weights = np.frombuffer(await self.read_blob(record.base_weights), "<i4")
        if record.best_weights != record.base_weights:
            best_weights = np.frombuffer(await self.read_blob(record.best_weights), "<i4")
        context = await self.run_in_thread(
            lambda: RoundContext(config, assets, record, report.secret, base_weights, best_weights)
        )
        self._partial_sum = context.create_partial_sum(self._partial_sum)
        return RoundComputation(context, self._partial_sum)

    def evaluate_submission(
        self, computation: RoundComputation, commitment: Commitment, payload: Bytes, answers: Sequence[Bytes]
    ) -> Verdict:
        """Return the verdict, and add an accepted delta to the partial sum. Call it through ``run_in_thread``."""
        context, partial_sum = computation
        if not self.uses_processes:
            with self._evaluation_lock:  # Threads that compete for the GIL are slower than one; see journal/replay.md.
                return context.evaluate_submission(commitment, payload, answers, partial_sum)
        if (process := self._processes.get(threading.get_ident())) is None:
            process = self._processes[threading.get_ident()] = VerdictProcess()
        assets_data, _ = self._assets[context.config.assets]
        verdict = process.evaluate_submission(context, assets_data, commitment, payload, answers)
        if verdict.refusal is None and verdict.measurements is not None:
            context.accumulate(commitment, payload, verdict.measurements, partial_sum)
        return verdict

    async def combine_deltas(
        self, computation: RoundComputation, accepted: Sequence[Submission]
    ) -> tuple[Bytes, FinishedRevision]:
        """Return the update blob and its result. The partial sum must hold exactly the ``accepted`` deltas."""
        context, partial_sum = computation

        async def combine_stripe(stripe: Stripe) -> tuple[Bytes, int]:
            return await self.run_in_thread(
                lambda: context.combine_stripe(stripe, [partial_sum.export_stripe(stripe)], accepted)
            )

        stripes = await asyncio.gather(*map(combine_stripe, context.split_stripes(self.thread_count)))
        update, checksums = b"".join(data for data, _ in stripes), [checksum for _, checksum in stripes]
        finished = await self.run_in_thread(lambda: context.finish_revision(update, checksums, accepted))
        return await self.run_in_thread(lambda: context.shorten_revision(update, finished, accepted))
