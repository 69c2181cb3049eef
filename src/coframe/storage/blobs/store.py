"""The interface of the blob store. Each process of a node has one instance, and they share one directory."""

import asyncio
import os
from collections.abc import Sequence
from contextlib import AbstractAsyncContextManager, ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Self

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import run_until_first, start_task
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob, verify_blob
from coframe.protocol.encoding import Bytes, hash_bytes
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs.archive import open_archive
from coframe.storage.blobs.derived_blobs import BlobRebuilder
from coframe.storage.blobs.directory import PieceDirectory
from coframe.storage.blobs.fetching import CorruptBlobError, LostPiecesError, fetch_blob, has_enough_pieces
from coframe.storage.blobs.file_io import run_compute_task, run_disk_task
from coframe.storage.blobs.ingest import BodyReader, UploadReceiver, UploadStream
from coframe.storage.blobs.layout import FULL_COPY, MIN_CODED_SIZE, Holdings, Piece, get_fault_tolerance
from coframe.storage.blobs.messages import GetStatus, Reply
from coframe.storage.blobs.options import PeerNetwork, Redundancy, StorageOptions
from coframe.storage.blobs.peers import PeerGroup
from coframe.storage.blobs.placement import REGIONAL_SIZE_FACTOR, has_distant_regions, has_regional_write
from coframe.storage.blobs.replication import Replication, Replicator
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.blobs.segment_exchange import SegmentExchange
from coframe.storage.blobs.service import serve_peer_port
from coframe.storage.blobs.shared_reader import SharedReader
from coframe.storage.blobs.streamed_copies import stream_full_copy
from coframe.storage.blobs.stripes import get_stripe
from coframe.storage.blobs.unreadable_blobs import UnreadableBlobs
from coframe.storage.blobs.upload_scheduler import Permit, Priority, UploadScheduler

CAPACITY_TIMEOUT_S = 2.0
ARCHIVE_READ_COUNT = 8  # Concurrent ones.
ARCHIVE_READ_DELAY_S = 1.0  # For the last nodes' replies, after those of a majority without a piece.
WRITE_POLL_INTERVAL_S = 0.05
FETCH_RETRY_POLICY = RetryPolicy(1.0)
# A publication waits for the hash of the weights, and then for their write.
HASHED_BYTES_PER_THREAD = 8 << 20
MAX_HASHING_THREAD_COUNT = 8


class AbsentRoundBlobError(RefusalError):
    """Neither the nodes nor this node's archive have a blob of a round. Another archive may."""


def store_local_blob(blobs_directory: Path, blob: BlobRef, data: Bytes) -> None:
    """Durably store a full copy in the directory of a node that need not be running."""
    verify_blob(blob, data)
    PieceDirectory(blobs_directory, 0, StorageOptions()).store_piece(Piece(blob, FULL_COPY), data)


def choose_at_rest_piece(blob: BlobRef, node_count: int, redundancy: Redundancy) -> Piece:
    is_bulk = blob.kind is BlobKind.SUBMISSION and blob.size >= MIN_CODED_SIZE
    is_coded = is_bulk and redundancy is not Redundancy.FULL_COPIES
    return Piece(blob, node_count - get_fault_tolerance(node_count) if is_coded else FULL_COPY)


class BlobStore:
    """Every failure is a ``RefusalError``, except ``IntegrityError`` for data that does not match its reference."""

    def __init__(self, directory: Path, network: PeerNetwork, options: StorageOptions) -> None:
        self.options = options
        self.directory = PieceDirectory(directory, network.node_index, options)
        self.working_copies = self.directory.working_copies
        self.working_copies.create_directories()
        self.peers = PeerGroup(network, self.directory)
        self.archive = open_archive(options)
        self.unreadable_blobs = UnreadableBlobs(directory)
        self.archive_reader = SharedReader(self._read_archived_blob, ARCHIVE_READ_COUNT) if self.archive else None
        self.rebuilder: BlobRebuilder | None = None
        self._derived_reader = SharedReader(self._rebuild_blob, 1)  # Each takes a core, and the blob's size in memory.
        self._network = network
        self._replicator = Replicator(self.peers)
        self._exchange = SegmentExchange(self.peers, self.working_copies)
        self._receiver = UploadReceiver(self._replicator, self._exchange)
        self._path_tasks: dict[tuple[BlobRef, bool], asyncio.Task[bool]] = {}
        self._derived_writes: dict[BlobRef, asyncio.Task[None]] = {}
        self._registration = ExitStack()

    async def __aenter__(self) -> Self:
        await run_disk_task(self._registration.enter_context, self.directory.register_process())
        return self

    async def __aexit__(self, *_: object) -> None:
        if self.archive_reader is not None:
            await self.archive_reader.close()
        await self._derived_reader.close()
        await asyncio.gather(*self._path_tasks.values(), *self._derived_writes.values(), return_exceptions=True)
        await self._exchange.close()
        await self._replicator.close()
        await self.peers.close()
        self._registration.close()

    def serve_peers(self) -> AbstractAsyncContextManager[None]:
        peers, rates = self.peers, self._receiver.arrival_rates
        return serve_peer_port(self.directory, self._network, peers.record_request, rates, peers.send_request)

    async def put(self, blob: BlobRef, data: Bytes, may_use_reserve: bool = True) -> None:
        """Return once ``blob`` survives the loss of any minority of the nodes."""
        await run_compute_task(verify_blob, blob, data)
        read_stripe = partial(get_stripe, data)
        replication = Replication(
            self._replicator, self._choose_piece(blob), read_stripe, may_use_reserve=may_use_reserve
        )
        replication.mark_verified()
        await replication.run()

    async def put_local(self, kind: BlobKind, round_number: int, data: Bytes, is_derived: bool = False) -> BlobRef:
        """Return once this node has a durable full copy, or with ``is_derived`` once its write has begun."""
        thread_count = min(1 + memoryview(data).nbytes // HASHED_BYTES_PER_THREAD, MAX_HASHING_THREAD_COUNT)
        blob = await run_compute_task(describe_blob, kind, round_number, data, thread_count)
        store_copy = partial(run_disk_task, self.directory.store_piece, Piece(blob, FULL_COPY), data)
        if not is_derived:
            await store_copy()
        elif blob not in self._derived_writes:  # If the write fails, a read rebuilds the blob.
            self._derived_writes[blob] = start_task(store_copy())
            self._derived_writes[blob].add_done_callback(lambda _: self._derived_writes.pop(blob))
        return blob

    async def get(self, blob: BlobRef) -> memoryview:
        """Return the verified content, read-only. Its memory is reused after the last reference is dropped."""
        data = await self.read_local_blob(blob)
        if data is None:
            data, is_evicted = await self._fetch_blob(blob)
            if blob.kind is not BlobKind.SUBMISSION and not is_evicted:
                with suppress(RefusalError):  # The copy is a cache: it leaves the reserve, and must not fail a read.
                    await run_disk_task(self.directory.store_piece, Piece(blob, FULL_COPY), data, False)
        return data.toreadonly()

    async def get_submissions(self, blobs: Sequence[BlobRef]) -> list[memoryview]:
        """Like ``get`` for each of the payloads and answers in ``blobs``, with one thread call for the local reads."""

        def read_or_list_codes(blob: BlobRef) -> memoryview | list[int] | None:
            with suppress(OSError):
                return self.directory.list_codes(blob) if (data := self._read_local_blob(blob)) is None else data
            return None

        results = await run_disk_task(lambda: dict(zip(blobs, map(read_or_list_codes, blobs), strict=True)))
        contents = {blob: result for blob, result in results.items() if isinstance(result, memoryview)}

        async def fetch_content(blob: BlobRef, local_codes: list[int] | None) -> None:
            contents[blob], _ = await self._fetch_blob(blob, local_codes=local_codes)

        await run_tasks(
            fetch_content(blob, codes) for blob, codes in results.items() if not isinstance(codes, memoryview)
        )
        return [contents[blob].toreadonly() for blob in blobs]

    async def has_enough_pieces(self, blob: BlobRef) -> bool:
        return await has_enough_pieces(self.peers, blob)

    async def get_local_path(self, blob: BlobRef) -> Path:
        """Return a verified file with the content. Concurrent calls share one check, and one fetch if it is needed."""
        await self._share_full_copy(blob, is_required=True)
        return self.directory.get_path(Piece(blob, FULL_COPY))

    async def prepare_download(self, blob: BlobRef, may_store_copy: bool = True) -> bool:
        """Return whether ``read_block`` can serve ``blob``. A new copy needs room outside the reserve."""
        path = self.directory.get_path(Piece(blob, FULL_COPY))
        if not may_store_copy and not await asyncio.to_thread(os.path.exists, path):
            return False
        return await self._share_full_copy(blob, is_required=False)

    async def read_block(self, blob: BlobRef, block_index: int) -> memoryview:
        """Return ``BLOCK_SIZE`` checked bytes, after ``prepare_download``. A copy that has been damaged is replaced."""
        block = await asyncio.to_thread(self.directory.read_block, blob, block_index)
        if block is None and await self.prepare_download(blob):
            block = await asyncio.to_thread(self.directory.read_block, blob, block_index)
        if block is None:
            raise UnavailableError(f"this node no longer has a full copy of the {blob.kind} blob {blob.digest}")
        return block

    async def read_blob(self, blob: BlobRef, may_rebuild: bool = True) -> memoryview:
        """Like ``get``, but never keeps a local copy."""
        data = await self.read_local_blob(blob)
        return (await self._fetch_blob(blob, may_rebuild))[0] if data is None else data

    async def read_local_blob(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content in private memory, or None unless this node has an intact full copy."""
        if (write := self._derived_writes.get(blob)) is not None:
            await asyncio.wait([write])
        return await run_disk_task(self._read_local_blob, blob)

    async def get_upload_offset(self, upload_id: str) -> int:
        """Return the offset at which the upload can resume, on any node."""
        return await self._exchange.get_offset(hash_bytes(upload_id.encode()))

    async def receive_upload(
        self,
        upload_id: str,
        blob: BlobRef,
        offset: int,
        read_body: BodyReader,
        permit: Permit | None = None,
        *,
        may_use_reserve: bool = False,
    ) -> None:
        """Receive ``blob`` from ``offset``, and return once it survives the loss of any minority of the nodes.

        After an error of ``read_body``, the bytes before it are kept.
        The caller releases ``permit``. Without one, the upload waits for no other.
        """
        permit = permit or Permit(UploadScheduler(), Priority.NEW_PAYLOAD, blob.size)
        upload_key, piece = hash_bytes(upload_id.encode()), self._choose_piece(blob)
        await UploadStream(self._receiver, upload_key, piece, offset, read_body, permit, may_use_reserve).run()

    async def release(self, *blobs: BlobRef) -> None:
        """Drop this node's working copies of the payloads and answers in ``blobs``, if it has any."""
        with suppress(RefusalError):
            await run_compute_task(self.working_copies.release, *blobs)

    async def has_capacity(self, byte_count: int, local_bytes: int = 0) -> bool:
        """Return whether the reachable nodes can store ``byte_count`` bytes of submissions outside their reserves.

        Each node that stores a share of them also needs ``local_bytes``.
        """

        def is_sufficient(replies: dict[int, Reply]) -> bool:
            return self._can_store(byte_count, local_bytes, _list_available_bytes(replies))

        replies = await self.peers.query_nodes(GetStatus(), None, is_sufficient, CAPACITY_TIMEOUT_S)
        if is_sufficient(replies):
            return True
        if len(_list_available_bytes(replies)) > self.peers.fault_tolerance:  # Without a majority, no eviction helps.
            with suppress(RefusalError):
                await run_compute_task(self.directory.space.request_space)
        return False

    def count_spare_nodes(self, byte_count: int, replies: dict[int, Reply], local_bytes: int = 0) -> int:
        """Return how many of the nodes with ``replies`` to ``GetStatus`` may fail with ``has_capacity`` still true."""
        available = _list_available_bytes(replies)
        return sum(self._can_store(byte_count, local_bytes, available[count:]) for count in range(1, len(available)))

    async def check_room_for_removal(self, node_count: int) -> None:
        """Raise ``RefusalError`` if one of the first ``node_count`` nodes cannot hold its pieces without the others.

        Only the nodes that answer count. With an archive, a node evicts pieces instead.
        """
        replies = await self.peers.query_nodes(GetStatus(), timeout_s=CAPACITY_TIMEOUT_S) if not self.archive else {}
        statuses = {index: reply.status for index, reply in sorted(replies.items()) if reply.status}
        checks = {index: status.maintenance for index, status in statuses.items() if status.maintenance}
        blob_bytes = max((check.coded_blob_bytes for check in checks.values()), default=0)
        share_bytes = blob_bytes // (node_count - get_fault_tolerance(node_count))
        problems = [
            f"node {index} needs {share_bytes - check.coded_piece_bytes} more bytes and has {available_bytes}"
            for index, check in checks.items()
            if index < node_count
            and check.is_conclusive
            and share_bytes - check.coded_piece_bytes > (available_bytes := statuses[index].available_bytes)
        ]
        if problems:
            message = f"with {node_count} of the nodes, {', and '.join(problems)}; enlarge each such disk first"
            raise RefusalError(Reason.CONFLICT, message)

    async def list_full_nodes(self) -> list[int]:
        """Return the serving nodes that answer and have no free space outside their reserves."""
        replies = await self.peers.query_nodes(GetStatus(), timeout_s=CAPACITY_TIMEOUT_S)
        return sorted(index for index, reply in replies.items() if reply.status and not reply.status.available_bytes)

    async def has_room_for_share(self, byte_count: int, local_bytes: int = 0) -> bool:
        """Return whether ``has_capacity`` would hold if every node had only this node's room."""
        replies = await self.peers.query_nodes(GetStatus(), [self.peers.node_index])
        return self._can_store(byte_count, local_bytes, _list_available_bytes(replies) * self.peers.node_count)

    def _can_store(self, byte_count: int, local_bytes: int, available: list[int]) -> bool:
        """``available`` has the nodes' available bytes, in descending order."""
        fault_tolerance = self.peers.fault_tolerance
        if self._places_by_region():  # A node of a checking region stores up to this much more than an equal share.
            byte_count *= REGIONAL_SIZE_FACTOR
        for node_count in range(len(available), fault_tolerance, -1):
            data_shard_count = node_count - fault_tolerance if self.options.redundancy is Redundancy.CODED else 1
            stored_bytes = byte_count * (data_shard_count + fault_tolerance) // data_shard_count
            if (available[node_count - 1] - local_bytes) * node_count >= stored_bytes:
                return True
        return False

    def get_at_rest_piece(self, blob: BlobRef) -> Piece:
        """Return what a node stores of ``blob`` after its round has ended."""
        return choose_at_rest_piece(blob, self.peers.node_count, self.options.redundancy)

    def is_at_rest(self, holdings: Holdings) -> bool:
        """Return whether a blob keeps the pieces of its write, because recoding would move it between regions again."""
        return self._places_by_region() and has_regional_write(holdings, self.peers.node_count)

    def _places_by_region(self) -> bool:
        return self.options.redundancy is Redundancy.CODED and has_distant_regions(self.peers.health.view)

    def _choose_piece(self, blob: BlobRef) -> Piece:
        """Return the piece with the most data shards that a write of ``blob`` may use."""
        return self.get_at_rest_piece(blob) if self.options.redundancy is Redundancy.CODED else Piece(blob, FULL_COPY)

    async def _fetch_blob(
        self, blob: BlobRef, may_rebuild: bool = True, local_codes: Sequence[int] | None = None
    ) -> tuple[memoryview, bool]:
        """Also return whether only the archive has the blob."""
        try:
            return await self._fetch_pieces(blob, local_codes)
        except RefusalError as fetch_error:
            error = fetch_error
        if may_rebuild and blob.kind is BlobKind.REVISION:
            try:
                if (data := await self._derived_reader.read_blob(blob)) is not None:
                    return data, False
            except RefusalError as rebuild_error:  # The blob is absent only if a source is known to be absent too.
                is_absent = error.reason is Reason.NOT_FOUND or isinstance(error, LostPiecesError)
                error = rebuild_error if is_absent else error
        if self.archive_reader is not None:
            # The nodes may have failed only briefly, and a blob that they hold must not wait for a silent archive.
            retries = [] if error.reason is Reason.NOT_FOUND else [self._repeat_fetch(blob)]
            data, is_evicted = await run_until_first(_read_evicted_blob(self.archive_reader, blob), *retries)
            if data is not None:
                return data, is_evicted
        if blob.round_number and (self.archive is not None or isinstance(error, CorruptBlobError)):
            with suppress(RefusalError):
                await run_disk_task(self.unreadable_blobs.add_blob, blob)
        if blob.round_number and error.reason is Reason.NOT_FOUND:
            raise AbsentRoundBlobError(error.reason, error.message) from error
        raise error

    async def _fetch_pieces(self, blob: BlobRef, local_codes: Sequence[int] | None) -> tuple[memoryview, bool]:
        """A node whose disk hangs must not delay the read of an evicted blob until its requests time out."""
        if (reader := self.archive_reader) is None:
            return await fetch_blob(self.peers, blob, local_codes), False
        has_absent_majority = asyncio.Event()

        async def read_nodes() -> tuple[memoryview, bool]:
            return await fetch_blob(self.peers, blob, local_codes, has_absent_majority.set), False

        async def read_archive() -> tuple[memoryview, bool]:
            await has_absent_majority.wait()
            await asyncio.sleep(ARCHIVE_READ_DELAY_S)
            with suppress(RefusalError):
                if (data := await reader.read_blob(blob)) is not None:
                    return data, True
            return await asyncio.Future()

        return await run_until_first(read_nodes(), read_archive())

    async def _read_archived_blob(self, blob: BlobRef) -> memoryview | None:
        return None if self.archive is None else await self.archive.read_blob(blob)

    async def _rebuild_blob(self, blob: BlobRef) -> memoryview | None:
        return None if self.rebuilder is None else await self.rebuilder.rebuild_blob(blob)

    async def _repeat_fetch(self, blob: BlobRef) -> tuple[memoryview | None, bool]:
        await asyncio.sleep(FETCH_RETRY_POLICY.initial_delay_s)
        return await retry_operation(partial(fetch_blob, self.peers, blob), FETCH_RETRY_POLICY, RefusalError), False

    def _read_local_blob(self, blob: BlobRef) -> memoryview | None:
        with suppress(OSError):  # The other nodes can serve what this disk cannot.
            data = self.working_copies.read_blob(blob)
            return self.directory.read_full_copy(blob) if data is None else data
        return None

    async def _share_full_copy(self, blob: BlobRef, is_required: bool) -> bool:
        if (key := (blob, is_required)) not in self._path_tasks:
            self._path_tasks[key] = start_task(self._provide_full_copy(blob, is_required))
            self._path_tasks[key].add_done_callback(lambda _: self._path_tasks.pop(key))
        return await asyncio.shield(self._path_tasks[key])

    async def _provide_full_copy(self, blob: BlobRef, is_required: bool) -> bool:
        piece = Piece(blob, FULL_COPY)
        try:
            # The core worker writes new weights after their publication. A fetch would hold all of them in memory.
            while blob.kind is BlobKind.REVISION and await run_disk_task(self.directory.is_writing, blob):
                await asyncio.sleep(WRITE_POLL_INTERVAL_S)
            is_stored = await run_disk_task(self.directory.verify_piece, piece)
            if not is_stored and not await stream_full_copy(self.peers, self.directory, blob, is_required):
                data = await (self.read_blob(blob) if is_required else fetch_blob(self.peers, blob))
                await run_disk_task(self.directory.store_piece, piece, data, is_required)
        except RefusalError:
            if is_required:
                raise
            return False
        return True


async def _read_evicted_blob(reader: SharedReader, blob: BlobRef) -> tuple[memoryview | None, bool]:
    return await reader.read_blob(blob), True


def _list_available_bytes(replies: dict[int, Reply]) -> list[int]:
    return sorted((reply.status.available_bytes for reply in replies.values() if reply.status), reverse=True)
