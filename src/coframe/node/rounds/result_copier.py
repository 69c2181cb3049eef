"""Stores a round's result on a node that has not computed it. The update crosses the link, and the weights do not."""

import asyncio
from functools import partial

import numpy as np
from aiohttp import web

from coframe.concurrency.tasks import TaskCache
from coframe.formats import get_round_format
from coframe.node.http_buffers import build_reply
from coframe.node.rounds.active_round import RoundFollower
from coframe.node.rounds.update_prefetch import UpdatePrefetcher
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Message, decode_message
from coframe.protocol.rounds import Revision
from coframe.protocol.snapshots import will_be_snapshot
from coframe.storage.blobs import BlobStore
from coframe.storage.crash_points import InjectedFault, is_fault_injected

COPY_PATH = "/copy-result"


class CopyRequest(Message, frozen=True):
    """It needs no trust: blobs are named by their hashes, and one that no committed round names is collected."""

    report: BlobRef
    revision: Revision | None
    base_weights: BlobRef


class CopyReply(Message, frozen=True):
    weights: BlobRef | None  # What the node has computed and stored. None if the round has no revision.


class ResultCopier:
    def __init__(self, blobs: BlobStore, follower: RoundFollower, prefetcher: UpdatePrefetcher) -> None:
        self._blobs = blobs
        self._follower = follower
        self._prefetcher = prefetcher
        self._copies: TaskCache[CopyRequest, CopyReply] = TaskCache(1)  # A copy outlives its request.

    async def handle_copy(self, request: web.Request) -> web.StreamResponse:
        copy = decode_message(await request.read(), CopyRequest)
        return build_reply(await self._copies.get_result(copy, partial(self._copy_result, copy)))

    async def _copy_result(self, copy: CopyRequest) -> CopyReply:
        weights, _ = await asyncio.gather(self._copy_revision(copy), self._copy_report(copy.report))
        return CopyReply(weights)

    async def _copy_report(self, report: BlobRef) -> None:
        await self._blobs.put_local(report.kind, report.round_number, await self._blobs.read_blob(report))

    async def _copy_revision(self, copy: CopyRequest) -> BlobRef | None:
        if (revision := copy.revision) is None or revision.update is None:
            return None
        update = await self._prefetcher.read_update(revision.update)
        store_blob = partial(self._blobs.put_local, BlobKind.REVISION, revision.round_number)
        is_snapshot = will_be_snapshot(
            revision.number, revision.round_number, revision.base_revision, copy.base_weights
        )

        async def store_weights() -> BlobRef:
            async with self._follower.memory.reserve_bytes(2 * copy.base_weights.size):
                if (active := self._follower.active) is not None and active.record.base_weights == copy.base_weights:
                    base_weights = active.accumulator.context.base_weights
                else:
                    base_weights = np.frombuffer(await self._blobs.get(copy.base_weights), "<i4")
                weights = np.frombuffer(allocate_buffer(base_weights.nbytes), np.int32)
                codec = get_round_format(revision.version).combining.update_codec
                await asyncio.to_thread(codec.apply_update, base_weights, update, weights)
                if is_fault_injected(InjectedFault.WRONG_SUM):
                    weights[0] ^= 1
                return await store_blob(weights.data.cast("B"), not is_snapshot)

        weights, _ = await asyncio.gather(store_weights(), store_blob(update))
        return weights
