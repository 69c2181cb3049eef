"""Gives a round of an upgraded or grown pool base weights in the new model."""

import asyncio

from msgspec.structs import replace

from coframe.concurrency.tasks import TaskCache
from coframe.formats.base_weights import load_conversion, needs_conversion
from coframe.node.runtime import NodeRuntime
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision, RoundRecord


class BaseConverter:
    def __init__(self, runtime: NodeRuntime) -> None:
        self._blobs, self._genesis = runtime.blobs, runtime.genesis
        self._thread_count = runtime.settings.evaluator_thread_count
        # A conversion takes seconds, so it outlives a failed attempt to open the round.
        self._stored: TaskCache[tuple[int, BlobRef, BlobRef], BlobRef] = TaskCache(1)

    async def convert_record(
        self, record: RoundRecord, config: PoolConfig, base: Revision, best: Revision
    ) -> RoundRecord:
        """Return ``record`` with base and best weights in the model of ``config``. They are durable."""

        async def store_conversion() -> BlobRef:
            compute_weights = await load_conversion(self._blobs.get, self._genesis, base, config)
            weights = await asyncio.to_thread(compute_weights, self._thread_count)
            blob = await asyncio.to_thread(describe_blob, BlobKind.REVISION, record.round_number, weights)
            await self._blobs.put(blob, weights)
            return blob

        if needs_conversion(base, config):
            key = record.round_number, base.weights, record.config  # The model can grow between two attempts.
            record = replace(record, base_weights=await self._stored.get_result(key, store_conversion))
        elif not needs_conversion(best, config):
            return record
        # Only the base is converted. An upgrade also changes the error measure, so no earlier revision could serve.
        return replace(record, best_revision=base.number, best_weights=record.base_weights)
