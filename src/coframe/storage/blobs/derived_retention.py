"""Decides whether the nodes need to keep a round's derived blob."""

from typing import NamedTuple

from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import RefusalError
from coframe.storage.blobs.archiving import Archiver
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.messages import FindPieces, Reply
from coframe.storage.blobs.repair import Inventory, RoundCheck
from coframe.storage.blobs.store import BlobStore


class DerivedRetention(NamedTuple):
    store: BlobStore
    archiver: Archiver | None

    async def find_replaceable_blobs(self, round_number: int, inventory: Inventory, check: RoundCheck) -> set[BlobRef]:
        """Return the derived blob unless a node has a copy that may be the only way to get it.

        If no node has one, the checks of its sources' rounds report any loss.
        """
        rebuilder = self.store.rebuilder
        if rebuilder is None or (derivation := await rebuilder.find_derivation(round_number)) is None:
            return set()
        try:
            for source in reversed(derivation.sources) if inventory.holdings[derivation.blob] else ():
                if not await self._is_durable(source):
                    check.is_work_left |= not inventory.is_complete
                    return set()
        except RefusalError as error:
            check.is_work_left, check.error = True, str(error)
            return set()
        return {derivation.blob}

    async def select_unwritten_blobs(self, blobs: set[BlobRef], inventory: Inventory) -> set[BlobRef]:
        """Return the derived ``blobs`` that this node is still writing, which a repair would fetch again."""
        directory, unwritten = self.store.directory, set[BlobRef]()
        for blob in (blob for blob in blobs if directory.node_index not in inventory.holdings[blob]):
            is_writing = await run_disk_task(directory.is_writing, blob)
            own_codes = await run_disk_task(directory.list_codes, blob)  # The write may have ended since the listing.
            if is_writing or own_codes:
                unwritten.add(blob)
        return unwritten

    async def _is_durable(self, blob: BlobRef) -> bool:
        """A source on this node's disk is as durable as the copy that it replaces there."""

        def has_majority(replies: dict[int, Reply]) -> bool:
            return sum(bool(reply.pieces) for reply in replies.values()) > self.store.peers.fault_tolerance

        if await run_disk_task(self.store.directory.list_codes, blob):
            return True
        if has_majority(await self.store.peers.query_nodes(FindPieces(blob), None, has_majority)):
            return True
        return self.archiver is not None and bool(await self.archiver.find_archived_blobs(blob.round_number, [blob]))
