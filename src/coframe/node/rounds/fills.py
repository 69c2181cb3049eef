"""Sums the reference deltas that keep the sites' shares steady. The nodes of a region divide them."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import NamedTuple

import structlog

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import CHECKSUM_MODULUS, PartialSum
from coframe.aggregation.shares import FillTerm
from coframe.concurrency.memory_budget import MemoryBudget
from coframe.concurrency.resources import count_available_cores
from coframe.concurrency.tasks import Notifier, map_concurrently, start_task
from coframe.concurrency.timing import FAILOVER_S, HEARTBEAT_INTERVAL_S, REPORT_LIFETIME_S
from coframe.node.rounds.accumulator import ADDITION_BYTES_PER_WEIGHT, PREFETCH_BYTES, limit_addition_count
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.ledger import list_submissions
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import MAX_INTEGER, Bytes
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.gate_config import Measurements
from coframe.protocol.members import Roster
from coframe.protocol.rounds import Submission, Verdict, select_accepted
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.fetching import CorruptBlobError
from coframe.storage.blobs.presence import find_blob

MAX_CONCURRENCY = 8
MIN_READ_BYTES_PER_S = 2e6  # For each of the concurrent reads. Each timeout of a blob halves it.

logger = structlog.get_logger()


class AssignedTerm(NamedTuple):
    """In a pool of one region, one node adds a ``FillTerm`` and the next computes its checksum."""

    blob: BlobRef
    factor: int
    is_added: bool
    is_in_checksum: bool
    occurrence_index: int  # Among the terms of ``blob``. Sites with equal payloads have one term each.

    @property
    def key(self) -> tuple[BlobRef, int]:
        return self.blob, self.occurrence_index


class Fills(NamedTuple):
    """One node's part of the fills. The total of a plan's checksums is the checksum of the total of its sums."""

    sums: tuple[PartialSum, ...] = ()  # None or one.
    checksum: int = 0
    terms: frozenset[AssignedTerm] = frozenset()


class FillSum:
    def __init__(
        self,
        context: RoundContext,
        blobs: BlobStore,
        roster: Roster,
        node_index: int,
        checkers: CheckerSelection,
        memory: MemoryBudget,
        describe_wrong_archive: Callable[[], Awaitable[str | None]],
    ) -> None:
        self._memory, self._describe_wrong_archive = memory, describe_wrong_archive
        self._context, self._blobs, self._node_index, self._checkers = context, blobs, node_index, checkers
        self._shares = context.record.get_history().shares
        self._removed_sites = self._shares.list_removed_sites(roster) if self._shares else []
        self._fills = Fills()
        self._lock = asyncio.Lock()
        self._is_sealed = False
        self.has_unreadable_blob = False  # In any call of ``find_lost_sites``.
        self._timeout_counts: Counter[BlobRef] = Counter()
        self._prefetches: dict[BlobRef, asyncio.Task[Bytes | None]] = {}
        self._requested_blobs: set[BlobRef] = set()

    def list_omitted_sites(self, lost_sites: Collection[str]) -> list[str]:
        """Return the sites whose reference deltas the round omits."""
        return sorted({*self._removed_sites, *lost_sites})

    async def add_expected_terms(self, table: SlotTable, is_late: Callable[[], bool]) -> None:
        """Add each reference delta before the seal: with its site's verdict, or once ``is_late`` finds the site absent.

        The close corrects any wrong guess. It also adds the earlier updates, whose factors depend on all fills.
        """
        verdicts, handled = Notifier(), None
        table.verdict_listeners.append(lambda _: verdicts.notify())
        while self._shares and not self._is_sealed:
            node_indices = self._checkers.regions.get(self._checkers.get_region(self._node_index), ())
            if handled == (progress := (table.decided_count - len(table.unverified), is_late(), node_indices)):
                await verdicts.wait_for_change(REPORT_LIFETIME_S)
                continue
            handled = progress
            decided = list_submissions(slot for site, slot in table.slots.items() if site not in table.unverified)
            expected = {*table.pending, *table.unverified} if is_late() else set(self._shares.sites)
            expected -= {submission.participant for submission in decided}
            if self._node_index in node_indices and (accepted := select_accepted(decided)):
                terms = self._list_terms(accepted, expected, node_indices)
                terms = [term for term in terms if term.blob.kind is BlobKind.SUBMISSION]
                # While the fills exceed their limit, each verdict changes every factor. So a term waits until the limit
                # no longer scales it, and only the close corrects an added one.
                added, settled = {term.key: term for term in self._fills.terms}, set(terms)
                if expected and not is_late() and any(term.key not in added for term in terms):
                    settled = set(self._list_terms(accepted, expected, node_indices, MAX_INTEGER))
                terms = [added.get(term.key, term) for term in terms if term.key in added or term in settled]
                with suppress(CoframeError, MemoryError):  # The close repeats the work, and reports its error.
                    async with self._lock:
                        await self._set_terms(terms)
            if len(table.pending) > MAX_CONCURRENCY:  # Each pass reads all slots, so the verdicts of a burst share one.
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        await asyncio.Event().wait()

    async def prefetch_references(
        self, table: SlotTable, get_measurements: Callable[[], Mapping[str, Measurements]]
    ) -> None:
        """Read a site's reference delta as soon as the gates have lowered its weight, long before its term is known.

        A standby that takes over has none of these blobs, and would fetch them from another region after the seal.
        """
        try:
            while self._shares and not self._is_sealed:
                node_indices = self._checkers.regions.get(self._checkers.get_region(self._node_index), ())
                if table.pending and self._node_index in node_indices and (measured := get_measurements()):
                    summed = [
                        Submission(table.slots[site].commitment, (), Verdict(None, item), 0)
                        for site, item in measured.items()
                    ]
                    others = self._shares.sites.keys() - measured.keys()
                    for term in self._list_terms(summed, others, node_indices, MAX_INTEGER):
                        self._start_prefetch(term.blob)
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            await asyncio.Event().wait()
        finally:
            for task in self._prefetches.values():
                task.cancel()
            self._prefetches.clear()

    def _start_prefetch(self, blob: BlobRef) -> None:
        has_room = blob.size + sum(item.size for item in self._prefetches) <= PREFETCH_BYTES
        if blob.kind is BlobKind.SUBMISSION and blob not in self._requested_blobs and has_room:
            self._requested_blobs.add(blob)
            self._prefetches[blob] = start_task(find_blob(self._blobs, blob))

    async def _read_blob(self, blob: BlobRef) -> Bytes | None:
        self._requested_blobs.add(blob)
        if (prefetch := self._prefetches.pop(blob, None)) is not None:
            with suppress(CoframeError, OSError):
                if (content := await prefetch) is not None:
                    return content
        with suppress(CorruptBlobError):  # Every node has answered, and no choice of pieces gives the blob.
            return await find_blob(self._blobs, blob)
        return None

    @asynccontextmanager
    async def hold_fills(
        self, accepted: Sequence[Submission], lost_sites: Collection[str], node_indices: Sequence[int]
    ) -> AsyncIterator[Fills]:
        """Lend this node's part of the sealed round's fills, if ``node_indices`` divide them."""
        self._is_sealed = True
        async with self._lock:
            await self._set_terms(self._list_terms(accepted, lost_sites, node_indices))
            try:
                yield self._fills
            except BaseException:
                self._fills = Fills()  # A thread may still read the sum.
                raise

    async def clear_sum(self) -> None:
        async with self._lock:
            self._fills = Fills()

    def _list_terms(
        self,
        accepted: Sequence[Submission],
        omitted_sites: Collection[str],
        node_indices: Sequence[int],
        total_weight: int | None = None,
    ) -> list[AssignedTerm]:
        def is_assigned(term: FillTerm, offset: int) -> bool:
            return node_indices[(int(term.blob.digest, 16) + offset) % len(node_indices)] == self._node_index

        checksum_offset = int(self._checkers.region_count == 1)
        terms, counts = [], Counter[BlobRef]()
        for term in self._context.list_fill_terms(accepted, self.list_omitted_sites(omitted_sites), total_weight):
            terms.append(
                AssignedTerm(*term, is_assigned(term, 0), is_assigned(term, checksum_offset), counts[term.blob])
            )
            counts[term.blob] += 1
        return [term for term in terms if term.is_added or term.is_in_checksum]

    async def _set_terms(self, terms: Sequence[AssignedTerm]) -> None:
        previous = self._fills
        if len(previous.terms - set(terms)) > len(previous.terms & set(terms)):
            previous = self._fills = Fills()  # Starting from zero reads fewer blobs.
        removals = [term._replace(factor=-term.factor) for term in sorted(previous.terms - set(terms), key=str)]
        if not (changes := removals + [term for term in terms if term not in previous.terms]):
            return
        self._fills = Fills()  # After a failure, the next call starts from zero.
        (fills,) = previous.sums or (await asyncio.to_thread(self._context.create_partial_sum),)
        core_count = min(MAX_CONCURRENCY, count_available_cores())
        concurrency = limit_addition_count(min(len(changes), MAX_CONCURRENCY, 2 * core_count), fills.parameter_count)
        thread_count = -(-core_count // concurrency) if self._is_sealed else 1  # Every site waits after the seal.

        async def add_term(term: AssignedTerm) -> int:
            if (content := await self._find_blob(term.blob)) is None:
                raise UnavailableError(f"the {term.blob.kind} blob {term.blob.digest} of a reference delta is lost")
            add = partial(
                self._context.add_fill_term, FillTerm(term.blob, term.factor), content, thread_count=thread_count
            )
            async with self._memory.reserve_bytes(ADDITION_BYTES_PER_WEIGHT * fills.parameter_count):
                checksum = await asyncio.to_thread(add, fills if term.is_added else None)
                if not term.is_in_checksum:
                    return 0
                is_repeated = term.is_added and self._checkers.region_count == 1
                if is_repeated and checksum != await asyncio.to_thread(add, None):
                    message = f"two additions of the blob {term.blob.digest} differ; test this machine's memory"
                    raise IntegrityError(message)
            return checksum if term.factor > 0 else -checksum

        checksums = await map_concurrently(add_term, changes, concurrency)
        self._fills = Fills((fills,), sum(checksums, previous.checksum) % CHECKSUM_MODULUS, frozenset(terms))

    async def _find_blob(self, blob: BlobRef) -> Bytes | None:
        """Return None if ``blob`` is absent. Raises ``UnavailableError`` if that is unknown."""
        if blob == self._context.record.base_weights:
            return self._context.base_weights.data.cast("B")
        try:
            async with asyncio.timeout(
                (FAILOVER_S + blob.size / MIN_READ_BYTES_PER_S) * 2 ** self._timeout_counts[blob]
            ):
                content = await self._read_blob(blob)
                if content is None and (conflict := await self._describe_wrong_archive()):
                    raise UnavailableError(f"no node has it, but another archive may: {conflict}")
                return content
        except (CoframeError, OSError) as error:
            self._timeout_counts[blob] += isinstance(error, TimeoutError)
            message = f"the {blob.kind} blob {blob.digest} of a reference delta cannot be read: {error!r}"
            raise UnavailableError(message) from error

    async def find_lost_sites(self, accepted: Sequence[Submission]) -> list[str]:
        """Return the sites whose fills have a blob that is proven absent, or a delta above the residual limit.

        The round publishes without them. An omission shows the site's offset and deletes its share, so the round waits
        for an unreadable blob.
        """
        round_number, tested_blobs, omitted_blobs = self._context.record.round_number, set[BlobRef](), set[BlobRef]()

        def list_sites(blobs: set[BlobRef]) -> list[str]:
            shares = self._shares
            return [site for site in shares.sites if not blobs.isdisjoint(shares.list_blobs([site]))] if shares else []

        async def test_blob(blob: BlobRef) -> None:
            try:
                content = await self._find_blob(blob)
            except UnavailableError as error:
                logger.warning("reference_unreadable", round=round_number, sites=list_sites({blob}), error=str(error))
                self.has_unreadable_blob = True
                return
            if content is None:
                logger.warning("reference_lost", round=round_number, blob=blob.digest)
                omitted_blobs.add(blob)
            elif blob.kind is BlobKind.SUBMISSION:
                async with self._memory.reserve_bytes(ADDITION_BYTES_PER_WEIGHT * len(self._context.base_weights)):
                    if refusal := await asyncio.to_thread(self._context.check_reference, content):
                        logger.info("reference_refused", round=round_number, blob=blob.digest, cause=refusal.message)
                        omitted_blobs.add(blob)

        while True:
            lost_sites = list_sites(omitted_blobs)
            # An omission raises the other sites' limits, so that a fill below the minimum weight can become a term.
            terms = self._context.list_fill_terms(accepted, self.list_omitted_sites(lost_sites))
            if not (blobs := {term.blob for term in terms} - tested_blobs):
                return lost_sites
            await map_concurrently(test_blob, sorted(blobs, key=str), 4 * MAX_CONCURRENCY)
            tested_blobs |= blobs
