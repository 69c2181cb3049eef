"""Receiving an upload: hash it, keep a working copy and replicate it, all while it arrives."""

import asyncio
import mmap
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.file_io import run_compute_task, run_disk_task
from coframe.storage.blobs.layout import STRIPE_SIZE, Piece
from coframe.storage.blobs.replication import Replication, Replicator
from coframe.storage.blobs.scheduling import Priority, PrioritySemaphore, run_tasks
from coframe.storage.blobs.stripes import allocate_stripe
from coframe.storage.blobs.working_copies import Upload

BATCH_BUDGET_BYTES = 24 << 20  # Streams without a permit hold at most twice this between them.
READ_INTERVAL_S = 0.5  # What a slow sender has sent by then is written, so that a new stream can resume after it.
RECEIVE_PERMIT_COUNT = 1
MAX_FAST_STRIPE_TIME_S = 1.0
MAX_PERMIT_READ_TIME_S = 0.02  # A slower sender passes its permit on, so that it does not limit the others.
MAX_STRIPE_READ_TIME_S = 0.06  # A slower sender finishes its stripe in batches within the budget.
MAX_PERMIT_TIME_S = 2.0
MAX_CACHED_STRIPE_COUNT = 3

BodyReader = Callable[[memoryview, float], Awaitable[int]]
"""Fills a buffer, or as much of it as arrives within a timeout in seconds, and returns the count of bytes.

It raises ``EOFError`` when no byte is left.
"""


class UploadReceiver:
    """The state that all uploads of one process share."""

    def __init__(self, replicator: Replicator) -> None:
        self.streams: set[_Stream] = set()
        self.permits = PrioritySemaphore(RECEIVE_PERMIT_COUNT)
        self.buffered_size = 0
        self._replicator = replicator

    async def receive_upload(self, upload: Upload, piece: Piece, read_body: BodyReader) -> None:
        stream = _Stream(self, self._replicator, upload, piece, read_body)
        self.streams.add(stream)
        try:
            await run_tasks([stream.receive_body(), stream.replication.run()])
        except RefusalError as error:
            if error.reason in (Reason.STORAGE_FULL, Reason.REQUEST_TOO_LARGE):
                await run_compute_task(upload.discard)  # Unfinished uploads must not hold all the space between them.
            raise
        finally:
            self.streams.remove(stream)
            stream.cached_stripes.clear()
        await run_compute_task(upload.complete)

    def choose_batch_size(self) -> int:
        """Return an equal share of the budget, or more while little of it is in use."""
        share = max(BATCH_BUDGET_BYTES // len(self.streams), (BATCH_BUDGET_BYTES - self.buffered_size) // 4, 1)
        return STRIPE_SIZE >> (-(-STRIPE_SIZE // share) - 1).bit_length()  # Few sizes, so that buffers are reused.


class _Stream:
    """Reads one request body in batches: whole stripes, unless the sender is slow or too many share the budget."""

    def __init__(
        self, receiver: UploadReceiver, replicator: Replicator, upload: Upload, piece: Piece, read_body: BodyReader
    ) -> None:
        self.cached_stripes: dict[int, memoryview] = {}  # Replication takes these without reading them back.
        self.replication = Replication(replicator, piece, self._read_stripe, upload.may_use_reserve)
        self._receiver = receiver
        self._upload = upload
        self._blob = piece.blob
        self._read_body = read_body
        self._is_reading = False  # Whether the stream waits for its sender, and not for this node.

    async def receive_body(self) -> None:
        upload, blob, start_offset = self._upload, self._blob, self._upload.offset
        if start_offset:
            await run_disk_task(upload.hash_stored_bytes)
        is_fast = True
        try:
            while upload.offset < blob.size:
                is_fast = await self._receive_stripe(needs_permit=is_fast and blob.size > STRIPE_SIZE)
        except EOFError:
            message = f"upload ends at offset {upload.offset}, expected {blob.size}"
            raise RefusalError(Reason.OFFSET_MISMATCH, message) from None
        await self._require_end_of_body()
        if upload.get_digest() != blob.digest:
            await run_compute_task(upload.discard)
            # The stored start of a resumed upload was never fsynced, so the fault can be this node's.
            reason = Reason.OFFSET_MISMATCH if start_offset else Reason.PAYLOAD_HASH_MISMATCH
            raise RefusalError(reason, f"upload has hash {upload.get_digest()}, expected {blob.digest}")
        self.replication.mark_verified()

    def _get_priority(self) -> Priority:
        return self._blob.size - self._upload.offset, 0

    async def _receive_stripe(self, needs_permit: bool) -> bool:
        """Receive up to the end of a stripe, and return whether the sender is fast.

        Fast senders take turns, and a turn lasts until replication has room for the next stripe. So in a burst a few
        uploads advance at a time, and their audits overlap the other uploads.
        """
        upload, receiver, reading_s = self._upload, self._receiver, 0.0
        end = min(self._blob.size, (upload.offset // STRIPE_SIZE + 1) * STRIPE_SIZE)
        if needs_permit:
            async with receiver.permits.acquire_permit(self._get_priority) as release_permit:
                loop = asyncio.get_running_loop()
                loop.call_later(MAX_PERMIT_TIME_S, release_permit)
                timer = loop.call_later(MAX_PERMIT_READ_TIME_S, lambda: release_permit() if self._is_reading else None)
                reading_s += await self._receive_batch(end - upload.offset, MAX_STRIPE_READ_TIME_S)
                timer.cancel()
                await self.replication.wait_for_window()
        while upload.offset < end:
            size = min(end - upload.offset, receiver.choose_batch_size())
            receiver.buffered_size += size
            try:
                reading_s += await self._receive_batch(size, READ_INTERVAL_S)
            finally:
                receiver.buffered_size -= size
            await self.replication.wait_for_window()
        return reading_s < MAX_FAST_STRIPE_TIME_S

    async def _receive_batch(self, size: int, timeout_s: float) -> float:
        """Append up to ``size`` bytes to the working copy. Return the seconds spent waiting for the sender."""
        upload, started_at = self._upload, time.monotonic()
        page_offset = upload.offset % mmap.PAGESIZE  # Direct I/O needs memory and file to be aligned alike.
        buffer = allocate_buffer(size)
        buffer = buffer[page_offset:] if size > 2 * mmap.PAGESIZE else buffer
        byte_count = await self._read_into(buffer, timeout_s)
        reading_s = time.monotonic() - started_at
        if byte_count:
            await run_disk_task(upload.append, buffer[:byte_count])
            if byte_count == STRIPE_SIZE:
                cached_count = sum(len(stream.cached_stripes) for stream in self._receiver.streams)
                if cached_count < MAX_CACHED_STRIPE_COUNT:
                    self.cached_stripes[upload.offset // STRIPE_SIZE - 1] = buffer
            self.replication.report_received(upload.offset)
        return reading_s

    async def _require_end_of_body(self) -> None:
        with suppress(EOFError):
            while not await self._read_into(allocate_buffer(1), READ_INTERVAL_S):
                pass
            raise RefusalError(Reason.REQUEST_TOO_LARGE, f"upload has more than the committed {self._blob.size} bytes")

    async def _read_into(self, buffer: memoryview, timeout_s: float) -> int:
        self._is_reading = True
        try:
            return await self._read_body(buffer, timeout_s)
        finally:
            self._is_reading = False

    def _read_stripe(self, piece: Piece, stripe_index: int) -> memoryview:
        stripe = self.cached_stripes.pop(stripe_index, None)
        if stripe is None:
            stripe, content = allocate_stripe(piece, stripe_index)
            self._upload.read_stripe(stripe_index, content)
        return stripe
