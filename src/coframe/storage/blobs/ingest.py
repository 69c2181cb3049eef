"""Receiving an upload: hash it, keep a working copy and replicate it.

A body of one stripe that arrives promptly is handled in memory. Any other body is appended to a working copy, from
which it can resume, and is replicated stripe by stripe while it arrives.
"""

import asyncio
import mmap
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, nullcontext, suppress

from coframe.protocol.blobs import BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.arrival_rates import ArrivalRates
from coframe.storage.blobs.file_io import run_compute_task, run_disk_task
from coframe.storage.blobs.layout import MIN_CODED_SIZE, STRIPE_SIZE, Piece
from coframe.storage.blobs.replication import Replication, Replicator
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.blobs.stripes import allocate_stripe, get_stripe
from coframe.storage.blobs.upload_scheduler import Permit, Priority, UploadScheduler
from coframe.storage.blobs.working_copies import Upload, WorkingCopies

BATCH_BUDGET_BYTES = 24 << 20  # Streams without a permit hold at most twice this between them.
READ_INTERVAL_S = 0.5  # What a slow sender has sent by then is written, so that a new stream can resume after it.
# A sender that is slower than these allow passes its permit on, and continues in batches.
SENDER_GRACE_S = 0.25
SENDER_GRACE_BYTES = 256 << 10  # A congested link loses packets, and so stalls even a fast sender.
FAST_SENDER_BYTES_PER_S = 50e6
FAST_SENDER_FRACTION = 0.25  # Of a peer connection's rate. It applies if the result is lower, as on a saturated node.
INITIAL_SENDER_BYTES_PER_S = 1e6  # Until the first uploads of a burst are replicated, and so give the peers' rate.

BodyReader = Callable[[memoryview, float], Awaitable[int]]
"""Fills a buffer, or as much of it as arrives within a timeout in seconds, and returns the count of bytes.

It raises ``EOFError`` when no byte is left, and repeats an error in every later call.
"""


class UploadReceiver:
    """The state that all uploads of one process share."""

    def __init__(self, replicator: Replicator, working_copies: WorkingCopies) -> None:
        self.replicator = replicator
        self.arrival_rates = ArrivalRates()
        self.stream_count = 0
        self.buffered_size = 0
        self._working_copies = working_copies

    async def receive_upload(
        self,
        upload_id: str | None,
        piece: Piece,
        offset: int,
        read_body: BodyReader,
        permit: Permit | None,
        is_answer: bool,
    ) -> None:
        """An answer may use the reserved space. Only an ``upload_id`` can resume. The caller releases ``permit``."""
        can_resume, upload_id = upload_id is not None, upload_id or secrets.token_hex()
        blob, start = piece.blob, None
        permit = permit or Permit(UploadScheduler(), Priority.NEW_PAYLOAD, blob.size)
        await permit.acquire()
        if offset == 0 and blob.size <= STRIPE_SIZE:
            stripe, content = allocate_stripe(piece, 0)
            start = content[: await self.read_promptly(read_body, content)]
            if len(start) == blob.size and await _has_ended(read_body, blob, SENDER_GRACE_S):
                try:
                    await self._store_stripe(piece, stripe, permit, is_answer)
                except (RefusalError, asyncio.CancelledError) as error:
                    if not is_answer and getattr(error, "reason", Reason.UNAVAILABLE) is Reason.UNAVAILABLE:
                        await self._keep_for_resumption(upload_id, blob, content)
                    raise
                return
            del stripe, content
        upload = await run_compute_task(self._working_copies.open_upload, upload_id, blob, offset, is_answer)
        stream = _Stream(self, upload, piece, read_body, permit)
        self.stream_count += 1
        try:
            if offset:
                await run_disk_task(upload.hash_stored_bytes)
            elif start is not None:
                await stream.append_bytes(start)
                stream.pass_permit_on()
                del start
            await run_tasks([stream.receive_body(is_resumed=offset > 0), stream.replication.run()])
        except BaseException as error:
            # Unfinished uploads must not hold all the space between them.
            reason = error.reason if isinstance(error, RefusalError) else None
            is_resumable = can_resume and not (is_answer and upload.offset == blob.size)
            if not is_resumable or reason in (Reason.STORAGE_FULL, Reason.REQUEST_TOO_LARGE):
                await run_compute_task(upload.discard)
            raise
        finally:
            self.stream_count -= 1
            stream.cached_stripes.clear()
        await run_compute_task(upload.complete)

    async def read_promptly(self, read_body: BodyReader, buffer: memoryview) -> int:
        """Fill ``buffer`` for as long as the sender is fast, and return the count of bytes."""
        loop, size = asyncio.get_running_loop(), 0
        progress_at = started_at = loop.time()
        with suppress(EOFError, ConnectionError):  # The caller first stores these bytes. Its next read raises again.
            while size < len(buffer):
                min_rate = self._get_min_sender_rate()
                deadline = min(started_at + SENDER_GRACE_S + size / min_rate, progress_at + READ_INTERVAL_S)
                if (timeout_s := deadline + SENDER_GRACE_BYTES / min_rate - loop.time()) <= 0:
                    break
                if byte_count := await read_body(buffer[size:], min(timeout_s, SENDER_GRACE_S)):
                    size, progress_at = size + byte_count, loop.time()
        return size

    def _get_min_sender_rate(self) -> float:
        if (peer_rate := self.arrival_rates.estimate_connection_rate()) is not None:
            return min(FAST_SENDER_BYTES_PER_S, FAST_SENDER_FRACTION * peer_rate)
        return INITIAL_SENDER_BYTES_PER_S if self.replicator.peers.node_count > 1 else FAST_SENDER_BYTES_PER_S

    def choose_batch_size(self) -> int:
        """Return an equal share of the budget, or more while little of it is in use."""
        share = max(BATCH_BUDGET_BYTES // self.stream_count, (BATCH_BUDGET_BYTES - self.buffered_size) // 4, 1)
        return STRIPE_SIZE >> (-(-STRIPE_SIZE // share) - 1).bit_length()  # Few sizes, so that buffers are reused.

    async def _keep_for_resumption(self, upload_id: str, blob: BlobRef, content: memoryview) -> None:
        """Otherwise an outage would make a site send its payload again and again, up to its upload limit."""
        with suppress(RefusalError):
            await run_disk_task(lambda: self._working_copies.open_upload(upload_id, blob, 0).append(content))

    async def _store_stripe(self, piece: Piece, stripe: memoryview, permit: Permit, is_answer: bool) -> None:
        blob, content = piece.blob, stripe[: piece.blob.size]
        if (digest := hash_bytes(content)) != blob.digest:
            raise RefusalError(Reason.PAYLOAD_HASH_MISMATCH, f"upload has hash {digest}, expected {blob.digest}")

        def read_stripe(chosen: Piece, _index: int) -> memoryview:
            return stripe if chosen == piece else get_stripe(content, chosen, 0)

        async def store_working_copy() -> None:
            with suppress(RefusalError):  # The evaluation then reads the pieces.
                await run_disk_task(self._working_copies.store_blob, blob, content, is_answer)

        replication = Replication(self.replicator, piece, read_stripe, is_answer, lambda: nullcontext(permit.release))
        replication.mark_verified(is_in_memory=True)
        if blob.size < MIN_CODED_SIZE:  # This node's piece is a full copy.
            await replication.run()
        else:
            await run_tasks([replication.run(), store_working_copy()])


class _Stream:
    """Reads one request body in batches: whole stripes while the sender is fast, and then a share of the budget."""

    def __init__(
        self, receiver: UploadReceiver, upload: Upload, piece: Piece, read_body: BodyReader, permit: Permit
    ) -> None:
        self.cached_stripes: dict[int, memoryview] = {}  # Replication takes these without reading them back.
        self.replication = Replication(
            receiver.replicator, piece, self._read_stripe, upload.may_use_reserve, self._hold_permit
        )
        self._receiver = receiver
        self._upload = upload
        self._blob = piece.blob
        self._read_body = read_body
        self._permit = permit
        self._is_sender_fast = True

    def pass_permit_on(self) -> None:
        self._is_sender_fast = False
        self._permit.release()

    async def append_bytes(self, data: memoryview) -> None:
        if data:
            await run_disk_task(self._upload.append, data)
            if self._is_sender_fast and len(data) == STRIPE_SIZE:
                self.cached_stripes[self._upload.offset // STRIPE_SIZE - 1] = data
            self.replication.report_received(self._upload.offset)

    async def receive_body(self, is_resumed: bool) -> None:
        upload, blob = self._upload, self._blob
        self.replication.report_received(upload.offset)
        try:
            while upload.offset < blob.size:
                size = min(blob.size - upload.offset, STRIPE_SIZE - upload.offset % STRIPE_SIZE)
                await (self._receive_stripe(size) if self._is_sender_fast else self._receive_batch(size))
                await self.replication.wait_for_window()
        except EOFError:
            message = f"upload ends at offset {upload.offset}, expected {blob.size}"
            raise RefusalError(Reason.OFFSET_MISMATCH, message) from None
        while not await _has_ended(self._read_body, blob, READ_INTERVAL_S):
            self.pass_permit_on()
        if upload.get_digest() != blob.digest:
            await run_compute_task(upload.discard)
            # The stored start of a resumed upload was never fsynced, so the fault can be this node's.
            reason = Reason.OFFSET_MISMATCH if is_resumed else Reason.PAYLOAD_HASH_MISMATCH
            raise RefusalError(reason, f"upload has hash {upload.get_digest()}, expected {blob.digest}")
        self.replication.mark_verified()

    async def _receive_stripe(self, size: int) -> None:
        await self._permit.acquire()
        buffer = self._allocate_batch(size)
        byte_count = await self._receiver.read_promptly(self._read_body, buffer)
        await self.append_bytes(buffer[:byte_count])
        if byte_count < len(buffer):
            self.pass_permit_on()

    async def _receive_batch(self, max_size: int) -> None:
        size = min(max_size, self._receiver.choose_batch_size())
        self._receiver.buffered_size += size
        try:
            buffer = self._allocate_batch(size)
            await self.append_bytes(buffer[: await self._read_body(buffer, READ_INTERVAL_S)])
        finally:
            self._receiver.buffered_size -= size

    def _allocate_batch(self, size: int) -> memoryview:
        """Direct I/O needs memory and file to be aligned alike, so the result may be up to a page smaller."""
        buffer = allocate_buffer(size)
        return buffer[self._upload.offset % mmap.PAGESIZE :] if size > 2 * mmap.PAGESIZE else buffer

    @asynccontextmanager
    async def _hold_permit(self) -> AsyncIterator[Callable[[], None]]:
        await self._permit.acquire()
        try:
            yield self._permit.release
        finally:
            if not self._is_sender_fast and self._upload.offset < self._blob.size:
                self._permit.release()

    def _read_stripe(self, piece: Piece, stripe_index: int) -> memoryview:
        stripe = self.cached_stripes.pop(stripe_index, None)
        if stripe is None:
            stripe, content = allocate_stripe(piece, stripe_index)
            self._upload.read_stripe(stripe_index, content)
        return stripe


async def _has_ended(read_body: BodyReader, blob: BlobRef, timeout_s: float) -> bool:
    """All bytes of ``blob`` have been read. A chunked body can still delay its end, or continue."""
    try:
        if await read_body(allocate_buffer(1), timeout_s):
            raise RefusalError(Reason.REQUEST_TOO_LARGE, f"upload has more than the committed {blob.size} bytes")
    except EOFError:
        return True
    return False
