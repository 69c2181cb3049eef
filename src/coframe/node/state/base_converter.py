"""Gives a round of an upgraded or grown pool base and best weights in the new model."""

import asyncio
from functools import partial

from msgspec.structs import replace

from coframe.concurrency.tasks import TaskCache
from coframe.formats.base_weights import is_best_replaced, load_conversion, needs_conversion
from coframe.node.runtime import NodeRuntime
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision, RoundRecord


class BaseConverter:
    def __init__(self, runtime: NodeRuntime) -> None:
        self._blobs, self._genesis = runtime.blobs, runtime.genesis
        self._thread_count = runtime.settings.evaluator_thread_count
        # A conversion takes seconds, so it outlives a failed attempt to open the round.
        self._stored: TaskCache[tuple[int, BlobRef, BlobRef], BlobRef] = TaskCache(2)

    async def convert_record(
        self, record: RoundRecord, config: PoolConfig, base: Revision, best: Revision
    ) -> RoundRecord:
        """Return ``record`` with base and best weights in the model of ``config``. They are durable."""

        async def store_conversion(revision: Revision) -> BlobRef:
            compute_weights = await load_conversion(self._blobs.get, self._genesis, revision, config)
            weights = await asyncio.to_thread(compute_weights, self._thread_count)
            blob = await asyncio.to_thread(describe_blob, BlobKind.REVISION, record.round_number, weights)
            await self._blobs.put(blob, weights)
            return blob

        async def get_weights(revision: Revision) -> BlobRef:
            if not needs_conversion(revision, config):
                return revision.weights
            key = record.round_number, revision.weights, record.config  # The model can grow between two attempts.
            return await self._stored.get_result(key, partial(store_conversion, revision))

        if is_best_replaced(base, best, config):
            best = base
        base_weights, best_weights = await get_weights(base), await get_weights(best)
        return replace(record, base_weights=base_weights, best_revision=best.number, best_weights=best_weights)
