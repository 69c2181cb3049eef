"""The interface of the blob store. Each process of a node has one instance, and they share one directory."""

import asyncio
import secrets
from contextlib import AbstractAsyncContextManager, ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Self

from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob, verify_blob
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import RefusalError
from coframe.storage.blobs.archive import open_archive
from coframe.storage.blobs.directory import PieceDirectory
from coframe.storage.blobs.fetching import fetch_blob
from coframe.storage.blobs.file_io import run_compute_task, run_disk_task
from coframe.storage.blobs.ingest import BodyReader, UploadReceiver
from coframe.storage.blobs.layout import FULL_COPY, MIN_CODED_SIZE, Piece
from coframe.storage.blobs.messages import GetStatus, Reply
from coframe.storage.blobs.options import PeerNetwork, Redundancy, StorageOptions
from coframe.storage.blobs.peers import PeerGroup
from coframe.storage.blobs.replication import Replication, Replicator
from coframe.storage.blobs.service import serve_peer_port
from coframe.storage.blobs.stripes import get_stripe
from coframe.storage.blobs.upload_scheduler import Permit
from coframe.storage.blobs.working_copies import WorkingCopies

CAPACITY_TIMEOUT_S = 2.0
# A publication waits for the hash of the weights, and then for their write.
HASHED_BYTES_PER_THREAD = 8 << 20
MAX_HASHING_THREAD_COUNT = 8


def store_local_blob(blobs_directory: Path, blob: BlobRef, data: Bytes) -> None:
    """Durably store a full copy in the directory of a node that need not be running."""
    verify_blob(blob, data)
    PieceDirectory(blobs_directory, 0, StorageOptions()).store_piece(Piece(blob, FULL_COPY), data)


class BlobStore:
    """Every failure is a ``RefusalError``, except ``IntegrityError`` for data that does not match its reference."""

    def __init__(self, directory: Path, network: PeerNetwork, options: StorageOptions) -> None:
        self.options = options
        self.directory = PieceDirectory(directory, network.node_index, options)
        self.working_copies = WorkingCopies(directory, self.directory.space, network.token)
        self.peers = PeerGroup(network, self.directory)
        self.archive = open_archive(options)
        self._network = network
        self._replicator = Replicator(self.peers)
        self._receiver = UploadReceiver(self._replicator, self.working_copies)
        self._path_tasks: dict[BlobRef, asyncio.Task[Path]] = {}
        self._registration = ExitStack()

    async def __aenter__(self) -> Self:
        await run_disk_task(self._registration.enter_context, self.directory.register_process())
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(*self._path_tasks.values(), return_exceptions=True)
        await self._replicator.close()
        await self.peers.close()
        self._registration.close()

    def serve_peers(self) -> AbstractAsyncContextManager[None]:
        return serve_peer_port(self.directory, self._network, self.peers.record_request, self._receiver.arrival_rates)

    async def put(self, blob: BlobRef, data: Bytes) -> None:
        """Return once ``blob`` survives the loss of any minority of the nodes."""
        await run_compute_task(verify_blob, blob, data)
        read_stripe = partial(get_stripe, data)
        replication = Replication(self._replicator, self._choose_piece(blob), read_stripe, may_use_reserve=True)
        replication.mark_verified()
        await replication.run()

    async def put_local(self, kind: BlobKind, round_number: int, data: Bytes) -> BlobRef:
        """Return once this node has a durable full copy."""
        thread_count = min(1 + memoryview(data).nbytes // HASHED_BYTES_PER_THREAD, MAX_HASHING_THREAD_COUNT)
        blob = await run_compute_task(describe_blob, kind, round_number, data, thread_count)
        await run_disk_task(self.directory.store_piece, Piece(blob, FULL_COPY), data)
        return blob

    async def get(self, blob: BlobRef) -> memoryview:
        """Return the verified content, read-only. Its memory is reused after the last reference is dropped."""
        data = await run_disk_task(self._read_local_blob, blob)
        if data is None:
            data = await self._fetch_blob(blob)
            if blob.kind is not BlobKind.SUBMISSION:
                with suppress(RefusalError):  # A full disk must not fail a read.
                    await run_disk_task(self.directory.store_piece, Piece(blob, FULL_COPY), data)
        return data.toreadonly()

    async def get_local_path(self, blob: BlobRef) -> Path:
        """Return a verified file with the content. Concurrent calls share one check, and one fetch if it is needed."""
        if blob not in self._path_tasks:
            self._path_tasks[blob] = asyncio.create_task(self._provide_full_copy(blob))
            self._path_tasks[blob].add_done_callback(lambda _: self._path_tasks.pop(blob))
        return await asyncio.shield(self._path_tasks[blob])

    async def read_blob(self, blob: BlobRef) -> memoryview:
        """Like ``get``, but never keeps a local copy."""
        data = await run_disk_task(self._read_local_blob, blob)
        return await self._fetch_blob(blob) if data is None else data

    async def get_upload_offset(self, upload_id: str) -> int:
        return await run_compute_task(self.working_copies.get_upload_offset, upload_id)

    async def receive_upload(
        self, upload_id: str, blob: BlobRef, offset: int, read_body: BodyReader, permit: Permit | None = None
    ) -> None:
        """Receive ``blob`` from ``offset``, and return once it survives the loss of any minority of the nodes.

        ``offset`` may be at most ``get_upload_offset``. After an error of ``read_body``, the upload can resume.
        The caller releases ``permit``. Without one, the upload waits for no other.
        """
        await self._receiver.receive_upload(upload_id, self._choose_piece(blob), offset, read_body, permit, False)

    async def receive_answer(self, blob: BlobRef, read_body: BodyReader, permit: Permit | None = None) -> None:
        """Like ``receive_upload``, but it cannot resume, and it may use the reserved space."""
        await self._receiver.receive_upload(secrets.token_hex(), self._choose_piece(blob), 0, read_body, permit, True)

    async def release(self, blob: BlobRef) -> None:
        """Drop this node's working copy of a payload or an answer, if it has one."""
        with suppress(RefusalError):
            await run_compute_task(self.working_copies.release, blob)

    async def has_capacity(self, byte_count: int) -> bool:
        """Return whether the reachable nodes can store ``byte_count`` bytes of submissions outside their reserves."""
        fault_tolerance = self.peers.fault_tolerance

        def is_sufficient(replies: dict[int, Reply]) -> bool:
            available = sorted(
                (reply.status.available_bytes for reply in replies.values() if reply.status), reverse=True
            )
            for node_count in range(len(available), fault_tolerance, -1):
                data_shard_count = node_count - fault_tolerance if self.options.redundancy is Redundancy.CODED else 1
                stored_bytes = byte_count * (data_shard_count + fault_tolerance) // data_shard_count
                if available[node_count - 1] * node_count >= stored_bytes:
                    return True
            return False

        if is_sufficient(await self.peers.query_nodes(GetStatus(), None, is_sufficient, CAPACITY_TIMEOUT_S)):
            return True
        with suppress(RefusalError):
            await run_compute_task(self.directory.space.request_space)
        return False

    def get_at_rest_piece(self, blob: BlobRef) -> Piece:
        """Return what a node stores of ``blob`` after its round has ended."""
        is_bulk = blob.kind is BlobKind.SUBMISSION and blob.size >= MIN_CODED_SIZE
        is_coded = is_bulk and self.options.redundancy is not Redundancy.FULL_COPIES
        return Piece(blob, self.peers.node_count - self.peers.fault_tolerance if is_coded else FULL_COPY)

    def _choose_piece(self, blob: BlobRef) -> Piece:
        """Return the piece with the most data shards that a write of ``blob`` may use."""
        return self.get_at_rest_piece(blob) if self.options.redundancy is Redundancy.CODED else Piece(blob, FULL_COPY)

    async def _fetch_blob(self, blob: BlobRef) -> memoryview:
        try:
            return await fetch_blob(self.peers, blob)
        except RefusalError:
            if self.archive is None or (data := await self.archive.read_blob(blob)) is None:
                raise
            return data

    def _read_local_blob(self, blob: BlobRef) -> memoryview | None:
        with suppress(OSError):  # The other nodes can serve what this disk cannot.
            data = self.working_copies.read_blob(blob)
            return self.directory.read_full_copy(blob) if data is None else data
        return None

    async def _provide_full_copy(self, blob: BlobRef) -> Path:
        piece = Piece(blob, FULL_COPY)
        if not await run_disk_task(self.directory.verify_piece, piece):
            await run_disk_task(self.directory.store_piece, piece, await self.get(blob))
        return self.directory.get_path(piece)
