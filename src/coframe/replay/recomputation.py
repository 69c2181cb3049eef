"""Runs the revision function of an ended round on this machine, for replay and for ``pool explain``."""

import asyncio
import math
import os
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple, Self, TypeVar

from coframe.aggregation.context import FinishedRevision, RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.aggregation.shares import FillTerm
from coframe.concurrency.resources import count_available_cores, get_available_memory
from coframe.concurrency.tasks import TaskCache, map_concurrently
from coframe.formats.loading import BlobReader, ContextLoader
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.challenges import RoundSecret
from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.rounds import RoundRecord, RoundReport, Submission, Verdict, select_accepted
from coframe.replay.history_checks import is_blob_missing
from coframe.replay.sources import BlobSource, PoolSource
from coframe.replay.worker import BLOBS_PER_SUBMISSION, ReplayWorker, read_submission

MEMORY_PER_THREAD = 1 << 30  # Ample for a worker process with a model of 20 million parameters.
# Each worker process has its own base weights and sum. Above this size of the weights, threads share them instead,
# since the native calls are then long enough that the GIL costs nothing.
MAX_SIZE_FOR_PROCESSES = 256 << 20
LARGE_DELTA_CONCURRENCY = 2  # One is read while the other one is evaluated.
MAX_WORKER_DOWNLOAD_COUNT = 16  # Between regions a download takes up to 1 s, and a worker needs 16 a second.
SPARE_SUBMISSION_COUNT = 2  # Beyond those that a worker downloads: one is evaluated, and one is ready.
MAX_DOWNLOAD_COUNT = 112  # Below the number of requests that an API worker lets an auditor have open.
MAX_SITE_DOWNLOAD_COUNT = 8  # Half of a site's limit, which its daemon shares.
CACHED_BLOB_COUNT = 8  # A round's configuration, assets, episodes, base, best and new weights, and two updates.
CACHED_RECORD_COUNT = 12  # The reports, configurations, rosters and changes of three rounds.

T = TypeVar("T")


class RoundComputation(NamedTuple):
    context: RoundContext
    partial_sum: PartialSum
    fills: PartialSum | None = None


class Evaluations(NamedTuple):
    verdicts: dict[str, Verdict]  # By site.
    worker_sums: list[bytes]  # The exports of the deltas that are not in the computation's own partial sum.


def list_accepted(report: RoundReport) -> list[Submission]:
    return select_accepted(report.submissions)


def has_large_model(record: RoundRecord) -> bool:
    return record.base_weights.size > MAX_SIZE_FOR_PROCESSES


def _choose_thread_count() -> int:
    return max(1, min(count_available_cores(), get_available_memory() // MEMORY_PER_THREAD))


def _create_shared_file() -> int:
    """Return the descriptor of an anonymous file. A Python built for an old C library lacks ``memfd_create``."""
    if hasattr(os, "memfd_create"):
        return os.memfd_create("coframe")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


class Recomputer:
    """A thread pool and a blob reader. It serves one round at a time, and reuses memory from one to the next.

    With a ``source``, it can evaluate submissions in ``thread_count`` worker processes, which read from that source.
    Those can start a round while this process completes the previous one.
    """

    def __init__(
        self, read_blob: BlobReader, thread_count: int | None = None, source: BlobSource | None = None
    ) -> None:
        self.read_blob = read_blob
        self.thread_count = thread_count or _choose_thread_count()
        self.reads_from_pool = isinstance(source, PoolSource)
        self._source = source
        self.accepts_next_round = asyncio.Event()  # The workers are idle, and the next base weights are cached.
        self._executor = ThreadPoolExecutor(self.thread_count)
        self._worker_executor = ThreadPoolExecutor(self.thread_count)  # Its threads only wait for the workers.
        self._records: dict[BlobRef, Bytes] = {}  # The most recently used is last.
        self._blob_cache: TaskCache[BlobRef, Bytes] = TaskCache(CACHED_BLOB_COUNT)
        self._loader = ContextLoader(self.read_cached_blob, self.run_in_thread)
        self._workers: list[ReplayWorker] = []
        self._max_download_count = MAX_DOWNLOAD_COUNT
        self._progress_descriptor: int | None = None
        self._partial_sum: PartialSum | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for worker in self._workers:
            worker.kill()
        self._executor.shutdown(cancel_futures=True)
        self._worker_executor.shutdown(cancel_futures=True)
        for worker in self._workers:
            worker.close()
        if self._progress_descriptor is not None:
            os.close(self._progress_descriptor)

    async def read_cached_blob(self, blob: BlobRef, verified_content: Bytes | None = None) -> Bytes:
        """Read a blob that the next round may need too. ``verified_content`` replaces the read."""

        async def read_content() -> Bytes:
            return await self.read_blob(blob) if verified_content is None else verified_content

        return await self._blob_cache.get_result(blob, read_content)

    async def read_record(self, blob: BlobRef) -> Bytes:
        self._records[blob] = content = self._records.pop(blob, None) or await self.read_blob(blob)
        if len(self._records) > CACHED_RECORD_COUNT:
            del self._records[next(iter(self._records))]
        return content

    async def read_message(self, blob: BlobRef, message_type: type[T]) -> T:
        return decode_message(await self.read_record(blob), message_type)

    @property
    def has_workers(self) -> bool:
        return bool(self._workers)

    async def run_in_thread(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    def omit_withheld_episodes(self) -> None:
        """A site cannot read them. From now on, only ``compute_update`` gives the nodes' result."""
        self._loader.reads_withheld = False

    def limit_downloads_for_site(self) -> None:
        """Call it before ``start_workers``."""
        self._max_download_count = MAX_SITE_DOWNLOAD_COUNT

    def start_workers(self, submission_count: int) -> None:
        """Use up to one worker process for each submission from now on, if there is a source."""
        if self._source is not None and self.thread_count > 1:
            if self._progress_descriptor is None:
                self._progress_descriptor = _create_shared_file()
            for index in range(len(self._workers), min(self.thread_count, submission_count, self._max_download_count)):
                self._workers.append(ReplayWorker(self._source, index, self._progress_descriptor))

    def get_concurrency(self, record: RoundRecord) -> int:
        """Return how many of the round's deltas may be decoded at the same time."""
        return min(self.thread_count, LARGE_DELTA_CONCURRENCY) if has_large_model(record) else self.thread_count

    def release_other_weights(self, record: RoundRecord) -> None:
        """Drop the cached weights and updates that ``record`` does not name."""
        named_blobs = record.base_weights, record.best_weights, record.previous_update
        self._blob_cache.discard_results(lambda blob: blob.kind is BlobKind.REVISION and blob not in named_blobs)

    async def start_round(
        self, record: RoundRecord, secret: RoundSecret, is_for_verdicts: bool = False
    ) -> RoundComputation:
        """``record`` has the round's penalties."""
        self.release_other_weights(record)
        while self._workers and has_large_model(record):  # The model has grown since they started.
            self._workers.pop().close()
        context = await self._loader.load_context(record, secret, is_for_verdicts)
        self._partial_sum = context.create_partial_sum(self._partial_sum)
        return RoundComputation(context, self._partial_sum)

    async def evaluate_submissions(
        self, computation: RoundComputation, submissions: Sequence[Submission]
    ) -> Evaluations:
        """Return the verdicts, and sum the accepted deltas."""
        context, partial_sum, _ = computation
        if self._workers:
            return await self._evaluate_in_workers(context, submissions)
        is_large = has_large_model(context.record)
        # With a smaller model, threads that compete for the GIL are slower than one; see journal/replay.md.
        concurrency, thread_count = (self.get_concurrency(context.record), self.thread_count) if is_large else (1, 1)

        async def evaluate_submission(submission: Submission) -> tuple[str, Verdict]:
            arguments = submission.commitment.message, *await read_submission(self.read_blob, submission), partial_sum
            evaluate = partial(context.evaluate_submission, *arguments, thread_count)
            return submission.participant, await self.run_in_thread(evaluate)

        return Evaluations(dict(await map_concurrently(evaluate_submission, submissions, concurrency)), [])

    async def _evaluate_in_workers(self, context: RoundContext, submissions: Sequence[Submission]) -> Evaluations:
        references = context.record.config, context.config.assets, context.record.base_weights
        blobs = {blob: await self.read_cached_blob(blob) for blob in references}
        download_count = min(MAX_WORKER_DOWNLOAD_COUNT, self._max_download_count // len(self._workers))
        share = math.ceil(len(submissions) / len(self._workers))
        window_size = min(share, download_count // BLOBS_PER_SUBMISSION + SPARE_SUBMISSION_COUNT)
        queue = iter(list(submissions))  # A list's iterator is thread-safe.
        workers = self._workers[: len(submissions)]
        missing_errors = []

        def evaluate_share(worker: ReplayWorker) -> tuple[dict[str, Verdict], bytes]:
            try:
                return worker.evaluate_submissions(context, blobs, queue, window_size, download_count, len(workers))
            except IntegrityError as error:
                if not is_blob_missing(error):
                    raise
                missing_errors.append(error)  # A site continues with the next round, so all workers must be idle.
                return {}, b""

        run_in_executor = asyncio.get_running_loop().run_in_executor
        shares = await asyncio.gather(
            *(run_in_executor(self._worker_executor, evaluate_share, item) for item in workers)
        )
        if missing_errors:
            raise missing_errors[0]
        verdicts = {name: verdict for worker_verdicts, _ in shares for name, verdict in worker_verdicts.items()}
        return Evaluations(verdicts, [export for _, export in shares])

    async def sum_fills(self, computation: RoundComputation, report: RoundReport) -> RoundComputation:
        """Return ``computation`` with the sum of the round's fills, which ``compute_update`` needs."""
        context = computation.context
        if not (terms := context.list_fill_terms(list_accepted(report), report.get_omitted_sites())):
            return computation
        fills = context.create_partial_sum()

        async def add_term(term: FillTerm) -> None:
            is_base = term.blob == report.record.base_weights
            content = context.base_weights.data.cast("B") if is_base else await self.read_blob(term.blob)
            await self.run_in_thread(partial(context.add_fill_term, term, content, fills))

        await map_concurrently(add_term, terms, min(self.get_concurrency(report.record), self._max_download_count))
        return computation._replace(fills=fills)

    async def compute_update(
        self, computation: RoundComputation, accepted: Sequence[Submission], worker_sums: Sequence[Bytes]
    ) -> tuple[Bytes, int]:
        """Return the update before any halving, and the checksum of the sums."""
        context, partial_sum, fills = computation
        (stripe,) = context.split_stripes(1)
        capped = context.list_capped_deltas(accepted)
        payloads = [await self.read_blob(submission.commitment.message.payload) for submission in capped]
        return await self.run_in_thread(
            lambda: context.combine_stripe(stripe, [partial_sum, *worker_sums], accepted, payloads, fills)
        )

    async def combine_deltas(
        self, computation: RoundComputation, accepted: Sequence[Submission], worker_sums: Sequence[Bytes] = ()
    ) -> tuple[Bytes, FinishedRevision]:
        """Return the update blob and its result. The sums together must hold exactly the ``accepted`` deltas."""
        update, checksum = await self.compute_update(computation, accepted, worker_sums)
        return await self.finish_revision(computation.context, update, checksum, accepted)

    async def finish_revision(
        self, context: RoundContext, update: Bytes, checksum: int, accepted: Sequence[Submission]
    ) -> tuple[Bytes, FinishedRevision]:
        """Return the update after any halving, and its result."""

        def compute_revision() -> tuple[Bytes, FinishedRevision]:
            return context.halve_update(update, context.finish_revision(update, [checksum], accepted), accepted)

        return await self.run_in_thread(compute_revision)
