"""A stand-in for the blob store. A write reaches a bare majority, which is all that the real one promises."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from types import SimpleNamespace

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob, verify_blob
from coframe.protocol.encoding import Bytes, hash_bytes
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs import StorageOptions
from coframe.storage.blobs.fetching import AbsentFromMajorityError
from coframe.storage.blobs.health import PeerHealth
from coframe.storage.blobs.ingest import READ_INTERVAL_S, BodyReader
from tests.deterministic.world import Host, World, poll_until

DISK_LATENCY_S = 0.003
MIRROR_PREFIX = "mirror/"  # Marks the uploads that other nodes can resume.


class SimulatedDisks:
    def __init__(self, world: World) -> None:
        self.world = world
        self.writers: defaultdict[BlobRef, set[int]] = defaultdict(set)  # Also those that have since lost their disks.
        self.contents: dict[BlobRef, bytes] = {}

    def store_blob(self, host: Host, blob: BlobRef, data: Bytes) -> None:
        host.disk[blob] = self.contents[blob] = bytes(data)
        self.writers[blob].add(host.index)


class SimulatedBlobStore:
    def __init__(self, disks: SimulatedDisks, node_index: int) -> None:
        self._disks = disks
        self._world = disks.world
        self._host = disks.world.nodes[node_index]
        health = PeerHealth(node_index, len(self._world.nodes))
        self.peers = SimpleNamespace(
            ping_majority=self._ping_majority,
            reaches_majority=lambda: len(self._world.list_connected_nodes(node_index)) >= self._world.majority,
            health=health,
            node_index=node_index,
            node_count=len(self._world.nodes),
        )
        self.archive, self.options = None, StorageOptions()

    async def put(self, blob: BlobRef, data: Bytes, may_use_reserve: bool = True) -> None:
        verify_blob(blob, data)
        world, stored = self._world, set()
        if blob.kind is BlobKind.RECORD and self._host.record_delay_s:
            await asyncio.sleep(self._host.record_delay_s)

        def list_targets() -> list[Host]:
            return [
                world.nodes[index]
                for index in world.list_connected_nodes(self._host.index)
                if index not in stored and (index == self._host.index or world.nodes[index].has_api_worker)
            ]

        while (missing_count := world.majority - len(stored)) > 0:
            if not await poll_until(lambda: len(stored) + len(list_targets()) >= world.majority, FAILURE_TIMEOUT_S):
                raise UnavailableError(f"fewer than {world.majority} nodes can store blob {blob.digest}")
            delays = [(world.draw_delay(DISK_LATENCY_S, host.write_delay_s), host.index) for host in list_targets()]
            fastest = sorted(delays)[:missing_count]
            await asyncio.sleep(min(fastest[-1][0], FAILURE_TIMEOUT_S) + world.latency_s)
            if fastest[-1][0] > FAILURE_TIMEOUT_S:
                raise UnavailableError(f"node {fastest[-1][1]} did not store blob {blob.digest} in time")
            for _, index in fastest:
                if world.is_connected(self._host.index, index):
                    self._disks.store_blob(world.nodes[index], blob, data)
                    stored.add(index)

    async def put_local(self, kind: BlobKind, round_number: int, data: Bytes, is_derived: bool = False) -> BlobRef:
        """It rebuilds no blob, so it waits for the write of a derived one too."""
        if kind is BlobKind.RECORD and self._host.record_delay_s:
            await asyncio.sleep(self._host.record_delay_s)
        await self._use_disk(self._host.write_delay_s)
        self._disks.store_blob(self._host, blob := describe_blob(kind, round_number, data), data)
        return blob

    async def read_local_blob(self, blob: BlobRef) -> memoryview | None:
        return memoryview(self._host.disk[blob]) if blob in self._host.disk else None

    async def read_blob(self, blob: BlobRef, may_rebuild: bool = True) -> memoryview:
        return await self.get(blob, keeps_copy=False)

    async def get(self, blob: BlobRef, keeps_copy: bool = True) -> memoryview:
        await self._use_disk(self._host.read_delay_s if blob.kind is BlobKind.SUBMISSION else 0.0)
        if blob in self._host.disk:
            return memoryview(self._host.disk[blob])
        world = self._world
        await asyncio.sleep(world.draw_delay(2 * world.latency_s))
        for index in world.list_connected_nodes(self._host.index):
            if (data := world.nodes[index].disk.get(blob)) is not None:
                if keeps_copy and blob.kind is not BlobKind.SUBMISSION:
                    self._disks.store_blob(self._host, blob, data)
                return memoryview(data)
        if len(world.list_connected_nodes(self._host.index)) == len(world.nodes):
            raise RefusalError(Reason.NOT_FOUND, f"no node has blob {blob.digest}")
        is_absent = len(world.list_connected_nodes(self._host.index)) >= world.majority
        await asyncio.sleep(FAILURE_TIMEOUT_S * world.random.random())
        if is_absent:
            raise AbsentFromMajorityError(f"a majority lacks blob {blob.digest}")
        raise UnavailableError(f"no reachable node has blob {blob.digest}")

    async def get_submissions(self, blobs: Sequence[BlobRef]) -> list[memoryview]:
        return await asyncio.gather(*map(self.get, blobs))

    async def has_enough_pieces(self, blob: BlobRef) -> bool:
        return any(
            blob in self._world.nodes[index].disk for index in self._world.list_connected_nodes(self._host.index)
        )

    async def get_local_path(self, blob: BlobRef) -> None:
        await self.get(blob)

    async def get_upload_offset(self, upload_id: str) -> int:
        return len(self._find_upload(upload_id))

    async def receive_upload(
        self, upload_id: str, blob: BlobRef, offset: int, read_body: BodyReader, permit=None, *, may_use_reserve=False
    ) -> None:
        if offset > len(stored := self._find_upload(upload_id)):
            raise RefusalError(Reason.OFFSET_MISMATCH, f"offset is {offset}, expected at most {len(stored)}")
        data = self._host.uploads[upload_id] = bytearray(stored[:offset])
        try:
            await self._receive_body(blob, data, read_body, permit)
        except ConnectionError:
            # The real store also mirrors during a stream, but that can fail. So here a crash loses all of the stream.
            self._host.uploads[MIRROR_PREFIX + upload_id] = data.copy()
            raise
        except RefusalError as error:
            if error.reason is not Reason.PAYLOAD_HASH_MISMATCH:
                raise
            for index in self._world.list_connected_nodes(self._host.index):
                self._world.nodes[index].uploads.pop(MIRROR_PREFIX + upload_id, None)
            raise RefusalError(Reason.OFFSET_MISMATCH if offset else error.reason, error.message) from error
        self._host.uploads.pop(upload_id, None)

    def _find_upload(self, upload_id: str) -> bytes:
        nodes = [self._world.nodes[index] for index in self._world.list_connected_nodes(self._host.index)]
        mirrors = [node.uploads.get(MIRROR_PREFIX + upload_id, b"") for node in nodes]
        return max([self._host.uploads.get(upload_id, b""), *mirrors], key=len)

    async def release(self, *blobs: BlobRef) -> None:
        pass

    async def has_capacity(self, byte_count: int, local_bytes: int = 0) -> bool:
        return await self._ping_majority()

    async def _receive_body(self, blob: BlobRef, data: bytearray, read_body: BodyReader, permit) -> None:
        if permit is not None:
            await permit.acquire()
        buffer = memoryview(bytearray(blob.size + 1))
        with suppress(EOFError):
            while len(data) <= blob.size:
                data += buffer[: await read_body(buffer[: max(1, blob.size - len(data))], READ_INTERVAL_S)]
        if len(data) < blob.size:
            raise RefusalError(Reason.OFFSET_MISMATCH, f"upload ends at offset {len(data)}, expected {blob.size}")
        if len(data) > blob.size or hash_bytes(data) != blob.digest:
            reason = Reason.REQUEST_TOO_LARGE if len(data) > blob.size else Reason.PAYLOAD_HASH_MISMATCH
            data.clear()
            raise RefusalError(reason, f"the upload is not blob {blob.digest}")
        if sum(not host.is_full for host in self._world.nodes) < self._world.majority:
            data.clear()
            raise RefusalError(Reason.STORAGE_FULL, f"fewer than {self._world.majority} nodes have room for {blob}")
        await self._use_disk(self._host.write_delay_s)
        await self.put(blob, data)

    async def _use_disk(self, fault_s: float) -> None:
        await asyncio.sleep(self._world.draw_delay(DISK_LATENCY_S, fault_s))
        if self._world.random.random() < self._host.disk_error_probability:
            raise UnavailableError(f"the disk of node {self._host.index} failed")

    async def _ping_majority(self) -> bool:
        await asyncio.sleep(self._world.draw_delay(2 * self._world.latency_s))
        return len(self._world.list_connected_nodes(self._host.index)) >= self._world.majority
