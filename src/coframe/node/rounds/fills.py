"""Sums the reference deltas that keep the sites' shares steady. Each checking node sums all of them."""

import asyncio
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial

import structlog

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.aggregation.shares import FillTerm
from coframe.concurrency.resources import count_available_cores
from coframe.concurrency.tasks import Notifier, map_concurrently
from coframe.concurrency.timing import FAILOVER_S, REPORT_LIFETIME_S
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.ledger import list_submissions
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.members import Roster
from coframe.protocol.rounds import Submission, select_accepted
from coframe.storage.blobs import BlobStore

MAX_CONCURRENCY = 8
MIN_READ_BYTES_PER_S = 2e6  # For each of the concurrent reads.

logger = structlog.get_logger()


class FillSum:
    def __init__(self, context: RoundContext, blobs: BlobStore, roster: Roster) -> None:
        self._context, self._blobs = context, blobs
        self._shares = context.record.get_history().shares
        self._removed_sites = self._shares.list_removed_sites(roster) if self._shares else []
        self._sum: PartialSum | None = None
        self._terms: set[FillTerm] = set()  # Those in ``_sum``.
        self._lock = asyncio.Lock()
        self._is_sealed = False

    def list_omitted_sites(self, lost_sites: Collection[str]) -> list[str]:
        """Return the sites whose reference deltas the round omits."""
        return sorted({*self._removed_sites, *lost_sites})

    async def add_expected_terms(
        self, table: SlotTable, is_needed: Callable[[], bool], is_late: Callable[[], bool]
    ) -> None:
        """Add each reference delta before the seal: with its site's verdict, or once ``is_late`` finds the site absent.

        The close corrects any wrong guess. It also adds the earlier updates, whose factors depend on all fills.
        """
        verdicts, handled = Notifier(), (0, False)
        table.verdict_listeners.append(lambda _: verdicts.notify())
        while self._shares:
            if is_needed() and handled != (progress := (table.decided_count - len(table.unverified), is_late())):
                handled = progress
                decided = {item.participant: item for item in list_submissions(table.slots.values())}
                expected = table.pending if is_late() else self._shares.sites.keys() - decided.keys()
                omitted_sites = self.list_omitted_sites({*expected, *table.unverified})
                accepted = select_accepted(item for site, item in decided.items() if site not in table.unverified)
                terms = self._context.list_fill_terms(accepted, omitted_sites) if accepted else []
                with suppress(CoframeError, MemoryError):  # The close repeats the work, and reports its error.
                    async with self._lock:
                        if not self._is_sealed:
                            await self._set_terms(
                                [term for term in terms if term.blob.kind is BlobKind.SUBMISSION], False
                            )
            else:
                await verdicts.wait_for_change(REPORT_LIFETIME_S)
        await asyncio.Event().wait()

    @asynccontextmanager
    async def hold_sum(
        self, accepted: Sequence[Submission], lost_sites: Collection[str], is_repeated: bool
    ) -> AsyncIterator[PartialSum | None]:
        """Lend the fills of the sealed round. ``is_repeated`` replaces the comparison with another region."""
        self._is_sealed = True
        async with self._lock:
            await self._set_terms(
                self._context.list_fill_terms(accepted, self.list_omitted_sites(lost_sites)), is_repeated
            )
            try:
                yield self._sum
            except BaseException:
                self._sum, self._terms = None, set()  # A thread may still read it.
                raise

    async def _set_terms(self, terms: Sequence[FillTerm], is_repeated: bool) -> None:
        removals = [FillTerm(term.blob, -term.factor) for term in sorted(self._terms - set(terms), key=str)]
        if not (changes := removals + [term for term in terms if term not in self._terms]):
            return
        fills, self._sum, self._terms = self._sum, None, set()  # After a failure, the next call starts from zero.
        fills = fills or await asyncio.to_thread(self._context.create_partial_sum)

        async def add_term(term: FillTerm) -> None:
            add = partial(self._context.add_fill_term, term, await self._read_blob(term.blob))
            checksum = await asyncio.to_thread(add, fills)
            if is_repeated and checksum != await asyncio.to_thread(add, None):
                raise IntegrityError(f"two additions of the blob {term.blob.digest} differ; test this machine's memory")

        await map_concurrently(add_term, changes, min(MAX_CONCURRENCY, 2 * count_available_cores()))
        self._sum, self._terms = fills, set(terms)

    async def _read_blob(self, blob: BlobRef) -> Bytes:
        if blob == self._context.record.base_weights:
            return self._context.base_weights.data.cast("B")
        try:
            async with asyncio.timeout(FAILOVER_S + blob.size / MIN_READ_BYTES_PER_S):
                return await self._blobs.get(blob)
        except (CoframeError, OSError) as error:
            message = f"the {blob.kind} blob {blob.digest} of a reference delta cannot be read: {error!r}"
            raise UnavailableError(message) from error

    async def find_lost_sites(self, accepted: Sequence[Submission]) -> list[str]:
        """Return the sites whose fills cannot be read now. The round publishes without them instead of waiting."""

        async def is_readable(blob: BlobRef) -> bool:
            try:
                await self._read_blob(blob)
            except UnavailableError as error:
                logger.warning("reference_lost", round=self._context.record.round_number, error=str(error))
                return False
            return True

        blobs = [term.blob for term in self._context.list_fill_terms(accepted)]
        results = await map_concurrently(is_readable, blobs, 4 * MAX_CONCURRENCY)
        lost_blobs = {blob for blob, result in zip(blobs, results, strict=True) if not result}
        if not lost_blobs or not (shares := self._shares):
            return []
        return [site for site in shares.sites if not lost_blobs.isdisjoint(shares.list_blobs([site]))]
