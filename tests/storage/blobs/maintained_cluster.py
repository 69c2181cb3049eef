"""Runs the maintenance of every node of a ``StoreCluster`` against records that the test controls."""

import asyncio
from dataclasses import replace

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.retention_window import RetentionWindow
from coframe.protocol.status import MaintenanceStatus
from coframe.storage.blobs.maintenance import Maintenance, PoolProgress
from tests.storage.blobs.store_cluster import StoreCluster, create_blob, stream_bytes


class MaintainedCluster:
    def __init__(self, cluster: StoreCluster) -> None:
        self.cluster = cluster
        self.ended_round_number = self.last_legacy_round = 0
        self.blobs_in_use: frozenset[BlobRef] = frozenset()
        self.references: frozenset[BlobRef] = frozenset()
        self.reference_error: str | None = None
        self.contents: dict[BlobRef, bytes] = {}
        self._maintenances: dict[int, Maintenance] = {}

    async def get_progress(self) -> PoolProgress:
        ended, retention_round_count = self.ended_round_number, self.cluster.options.retention_round_count
        window = RetentionWindow(max(0, ended - retention_round_count) if retention_round_count else 0, self.references)
        progress = PoolProgress(ended + 1, ended, False, self.blobs_in_use, retention_round_count, window, window)
        return replace(progress, next_references=self.references, reference_error=self.reference_error)

    async def list_round_blobs(self, round_number: int) -> set[BlobRef]:
        assert round_number <= self.ended_round_number
        return {blob for blob in self.contents if blob.round_number == round_number}

    async def is_legacy_round(self, round_number: int) -> bool:
        return round_number <= self.last_legacy_round

    async def save_blob(self, size: int, kind: BlobKind = BlobKind.SUBMISSION, node: int = 0) -> BlobRef:
        """Store a blob that the open round's report will name."""
        blob, data = create_blob(size, len(self.contents), kind, self.ended_round_number + 1)
        if kind is BlobKind.SUBMISSION:
            await self.cluster.stores[node].receive_upload(blob.digest, blob, 0, stream_bytes(data))
        else:
            await self.cluster.stores[node].put(blob, data)
        self.contents[blob] = data
        return blob

    def get_maintenance(self, node: int) -> Maintenance:
        store = self.cluster.stores[node]
        if node not in self._maintenances or self._maintenances[node]._store is not store:
            self._maintenances[node] = Maintenance(store, self)
        return self._maintenances[node]

    async def run_passes(self) -> list[MaintenanceStatus]:
        return await asyncio.gather(*(self.get_maintenance(node).run_pass() for node in range(self.cluster.node_count)))

    async def run_until_idle(self) -> list[MaintenanceStatus]:
        async with asyncio.timeout(60):
            while any(status.pending_round_count for status in await self.run_passes()):
                await asyncio.sleep(0.02)
        return await self.run_passes()

    async def end_round(self) -> list[MaintenanceStatus]:
        self.ended_round_number += 1
        return await self.run_until_idle()

    def check_invariant(self) -> None:
        for blob, data in self.contents.items():
            self.cluster.check_invariant(blob, data)

    async def check_reads(self, node: int) -> None:
        for blob, data in self.contents.items():
            assert bytes(await self.cluster.stores[node].read_blob(blob)) == data
