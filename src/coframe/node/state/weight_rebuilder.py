"""Computes a revision's weights from a snapshot and the updates after it."""

import asyncio
from collections.abc import Sequence

from coframe.node.state.ledger import Ledger
from coframe.protocol.blobs import BlobRef, verify_blob
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError, Reason, UnavailableError
from coframe.protocol.rounds import Revision
from coframe.protocol.snapshots import SNAPSHOT_INTERVAL, get_interval_start, list_source_blobs, list_update_chain
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.derived_blobs import Derivation


def apply_update(revision: Revision, base_weights: Bytes, update: Bytes, output: memoryview) -> None:
    import numpy as np  # It would cost the maintenance worker, which rarely rebuilds, 11 MB at all times.

    from coframe.formats import get_round_format

    codec = get_round_format(revision.version).combining.update_codec
    codec.apply_update(np.frombuffer(base_weights, "<i4"), update, np.frombuffer(output, "<i4"))


async def _read_newest_weights(blobs: BlobStore, chain: Sequence[Revision]) -> tuple[int, memoryview]:
    """Return an index into ``chain`` and its weights: the newest on this node's disk, or else the snapshot's."""
    for index in range(len(chain) - 1, 0, -1):
        if (weights := await blobs.read_local_blob(chain[index].weights)) is not None:
            return index, weights
    return 0, await blobs.read_blob(chain[0].weights, may_rebuild=False)


async def rebuild_weights(blobs: BlobStore, chain: Sequence[Revision]) -> memoryview:
    """Return the verified weights of the last revision of ``chain``, which has at least two."""
    start, weights = await _read_newest_weights(blobs, chain[:-1])
    output = allocate_buffer(len(weights))
    try:
        for revision in chain[start + 1 :]:
            assert revision.update is not None  # Such a revision is a snapshot.
            update = await blobs.read_blob(revision.update, may_rebuild=False)
            await asyncio.to_thread(apply_update, revision, weights, update, output)
            weights = output
        await asyncio.to_thread(verify_blob, chain[-1].weights, output)
    except IntegrityError as error:  # Each input has passed its hash, so another node may succeed.
        raise UnavailableError(f"this node failed to rebuild revision {chain[-1].number}: {error}") from error
    return output


class WeightRebuilder:
    """The ``BlobRebuilder`` of a node."""

    def __init__(self, ledger: Ledger, blobs: BlobStore) -> None:
        self._ledger = ledger
        self._blobs = blobs

    async def find_derivation(self, round_number: int) -> Derivation | None:
        if len(chain := await self._list_chain(round_number)) < 2:
            return None
        first_round = chain[0].round_number
        results = await self._ledger.list_results(first_round, round_number + 1 - first_round)
        lost_rounds = {item.round_number for item in results if item.skip and item.skip.reason is Reason.ROUND_LOST}
        sources = list_source_blobs(chain, lost_rounds)
        return Derivation(chain[-1].weights, sources) if sources else None

    async def rebuild_blob(self, blob: BlobRef) -> memoryview | None:
        if len(chain := await self._list_chain(blob.round_number)) < 2 or chain[-1].weights != blob:
            return None
        return await rebuild_weights(self._blobs, chain)

    async def _list_chain(self, round_number: int) -> list[Revision]:
        """Return the update chain of the revision that the round has published, if any."""
        for result in await self._ledger.list_results(round_number, 1):
            stored = await self._ledger.list_revisions(get_interval_start(result.head_revision), SNAPSHOT_INTERVAL)
            revisions = {revision.number: revision for revision in stored}
            if (head := revisions.get(result.head_revision)) is not None and head.round_number == round_number:
                return list_update_chain(revisions, head)
        return []
