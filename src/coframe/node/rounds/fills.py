"""Reads and sums the reference deltas that keep the sites' shares steady. Each node sums all of them."""

import asyncio
from collections.abc import Collection, Sequence
from functools import partial

import structlog

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.aggregation.shares import FillTerm
from coframe.concurrency.resources import count_available_cores
from coframe.concurrency.tasks import map_concurrently
from coframe.concurrency.timing import FAILOVER_S
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.rounds import Submission
from coframe.storage.blobs import BlobStore

MAX_CONCURRENCY = 8
MIN_READ_BYTES_PER_S = 2e6  # For each of the concurrent reads.

logger = structlog.get_logger()


class FillReader:
    def __init__(self, context: RoundContext, blobs: BlobStore) -> None:
        self._context, self._blobs = context, blobs

    async def _read_blob(self, blob: BlobRef) -> Bytes:
        if blob == self._context.record.base_weights:
            return self._context.base_weights.data.cast("B")
        try:
            async with asyncio.timeout(FAILOVER_S + blob.size / MIN_READ_BYTES_PER_S):
                return await self._blobs.get(blob)
        except (CoframeError, OSError) as error:
            message = f"the {blob.kind} blob {blob.digest} of a reference delta cannot be read: {error!r}"
            raise UnavailableError(message) from error

    async def sum_fills(
        self, accepted: Sequence[Submission], omitted_sites: Collection[str], is_repeated: bool
    ) -> PartialSum | None:
        """Return the ``fills`` of ``combine_stripe``. ``is_repeated`` replaces the comparison with another node."""
        if not (terms := self._context.list_fill_terms(accepted, omitted_sites)):
            return None
        fills = await asyncio.to_thread(self._context.create_partial_sum)

        async def add_term(term: FillTerm) -> None:
            add = partial(self._context.add_fill_term, term, await self._read_blob(term.blob))
            checksum = await asyncio.to_thread(add, fills)
            if is_repeated and checksum != await asyncio.to_thread(add, None):
                raise IntegrityError(f"two additions of the blob {term.blob.digest} differ; test this machine's memory")

        await map_concurrently(add_term, terms, min(MAX_CONCURRENCY, 2 * count_available_cores()))
        return fills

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
        if not lost_blobs or not (shares := self._context.record.get_history().shares):
            return []
        return [site for site in shares.sites if not lost_blobs.isdisjoint(shares.list_blobs([site]))]
