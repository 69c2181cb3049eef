"""Receiving an upload: keep its bytes, hash them and replicate them.

A body of one stripe that arrives promptly is handled in memory. Any other body is stored as segments. One that starts
at offset 0 is replicated stripe by stripe while it arrives, and a resumed one once its last byte has arrived.
"""

import asyncio
import mmap
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import AbstractContextManager, asynccontextmanager, contextmanager, nullcontext, suppress
from weakref import WeakValueDictionary

from blake3 import blake3
from xxhash import xxh3_64, xxh3_64_intdigest

from coframe.protocol.blobs import BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.storage.blobs.arrival_rates import ArrivalRates
from coframe.storage.blobs.file_io import run_compute_task, run_disk_task
from coframe.storage.blobs.layout import MIN_CODED_SIZE, STRIPE_SIZE, Piece, count_stripes
from coframe.storage.blobs.placement import has_distant_regions
from coframe.storage.blobs.replication import Replication, Replicator
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.blobs.segment_exchange import Mirror, SegmentExchange
from coframe.storage.blobs.space import select_write_class
from coframe.storage.blobs.stripes import allocate_stripe, get_stripe
from coframe.storage.blobs.upload_scheduler import Permit

READ_INTERVAL_S = 0.5  # After a pause of this length, what a sender has sent is stored and mirrored.
# A stream is mirrored once it is this far behind FAST_SENDER_BYTES_PER_S. Any other is cheaper to send again.
MIRROR_DELAY_S = 1.0
MIRRORED_SEGMENT_COUNT = 16  # A node's death loses the segment that it receives, and those on their way to the mirror.
MIN_SEGMENT_SIZE = 32 << 10
BUFFER_BUDGET_BYTES = 16 << 20  # Streams without a permit divide this between them.
# A sender that is slower than these allow passes its permit on.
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

    def __init__(self, replicator: Replicator, exchange: SegmentExchange) -> None:
        self.replicator = replicator
        self.exchange = exchange
        self.arrival_rates = ArrivalRates()
        self.stream_count = 0
        self._buffered_bytes = 0
        # By upload key. A request without a body can start an assembly, which reads and replicates the whole blob.
        self.assembly_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    @contextmanager
    def reserve_buffer(self, max_size: int) -> Iterator[int]:
        """Yield the size of a slow stream's next buffer. Earlier streams may still hold more than an equal share."""
        size = min(max_size, BUFFER_BUDGET_BYTES // self.stream_count, BUFFER_BUDGET_BYTES - self._buffered_bytes)
        size = max(size - size % mmap.PAGESIZE, MIN_SEGMENT_SIZE)  # Direct I/O reads whole pages.
        self._buffered_bytes += size
        try:
            yield size
        finally:
            self._buffered_bytes -= size

    def get_min_sender_rate(self) -> float:
        if (peer_rate := self.arrival_rates.estimate_connection_rate()) is not None:
            return min(FAST_SENDER_BYTES_PER_S, FAST_SENDER_FRACTION * peer_rate)
        return INITIAL_SENDER_BYTES_PER_S if self.replicator.peers.node_count > 1 else FAST_SENDER_BYTES_PER_S


class _Sender:
    """Reads one request body, and classifies its sender by the time that the node has waited for it."""

    def __init__(self, receiver: UploadReceiver, read_body: BodyReader, blob: BlobRef) -> None:
        self.is_fast = True  # It may hold a permit, and so whole stripes of memory.
        self.needs_mirror = False
        self.error: Exception | None = None  # Of the last read.
        self._receiver = receiver
        self._read_body = read_body
        self._blob = blob
        self._wait_s = self._idle_s = 0.0
        self._received_size = 0

    def reserve_segment(self) -> AbstractContextManager[int]:
        """Yield the size of the next segment. A fast sender's permit covers its memory."""
        size = min(self._blob.size // MIRRORED_SEGMENT_COUNT, STRIPE_SIZE) if self.needs_mirror else STRIPE_SIZE
        size = max(size - size % mmap.PAGESIZE, MIN_SEGMENT_SIZE)
        return nullcontext(size) if self.is_fast else self._receiver.reserve_buffer(size)

    async def fill_buffer(self, buffer: memoryview) -> memoryview:
        """Return the filled start of ``buffer``: less than all of it after a pause, a change of class or an error."""
        loop, size, initial_class = asyncio.get_running_loop(), 0, (self.is_fast, self.needs_mirror)
        while size < len(buffer) and (self.is_fast, self.needs_mirror) == initial_class:
            started_at = loop.time()
            try:
                byte_count = await self._read_body(buffer[size:], SENDER_GRACE_S)
            except (EOFError, ConnectionError, RefusalError) as error:
                self.error = error
                break
            size += byte_count
            self._record_read(byte_count, loop.time() - started_at)
            if size and self._idle_s >= READ_INTERVAL_S:
                break
        return buffer[:size]

    async def has_ended(self) -> bool:
        """All bytes of the blob have been read. A chunked body can still delay its end, or continue."""
        try:
            if await self._read_body(allocate_buffer(1), SENDER_GRACE_S):
                message = f"upload has more than the committed {self._blob.size} bytes"
                raise RefusalError(Reason.REQUEST_TOO_LARGE, message)
        except (EOFError, ConnectionError):
            return True
        self.is_fast = False
        return False

    def _record_read(self, byte_count: int, duration_s: float) -> None:
        self._received_size += byte_count
        self._wait_s += duration_s
        self._idle_s = 0.0 if byte_count else self._idle_s + duration_s
        min_rate = self._receiver.get_min_sender_rate()
        grace_s = SENDER_GRACE_BYTES / min_rate
        self.is_fast &= self._wait_s < SENDER_GRACE_S + grace_s + self._received_size / min_rate
        self.is_fast &= self._idle_s < READ_INTERVAL_S + grace_s
        lag_s = self._wait_s - self._received_size / FAST_SENDER_BYTES_PER_S
        self.needs_mirror |= lag_s >= MIRROR_DELAY_S or self._idle_s >= READ_INTERVAL_S


class _StripeHasher:
    """Hashes a blob in order. Its checksums have a secret seed, so no other bytes pass them when they are read back."""

    def __init__(self) -> None:
        self.size = 0
        self.hasher = blake3()
        self._seed = secrets.randbits(64)
        self._checksums: list[xxh3_64] = []

    def add_bytes(self, data: memoryview) -> None:
        """``data`` is within one stripe."""
        if self.size // STRIPE_SIZE == len(self._checksums):
            self._checksums.append(xxh3_64(seed=self._seed))
        self.hasher.update(data)
        self._checksums[-1].update(data)
        self.size += len(data)

    def has_stripe(self, stripe_index: int, content: memoryview) -> bool:
        return xxh3_64_intdigest(content, seed=self._seed) == self._checksums[stripe_index].intdigest()


class UploadStream:
    """One request's part of an upload. Any number of streams, on any nodes, may carry the same upload."""

    def __init__(
        self,
        receiver: UploadReceiver,
        upload_key: str,
        piece: Piece,
        offset: int,
        read_body: BodyReader,
        permit: Permit,
        may_use_reserve: bool,
    ) -> None:
        self._receiver = receiver
        self._copies = receiver.exchange.working_copies
        self._key = upload_key
        self._piece, self._blob = piece, piece.blob
        self._offset, self._is_resumed = offset, offset > 0
        self._permit = permit
        self._may_use_reserve = may_use_reserve
        self._write_class = select_write_class(piece.blob, may_use_reserve)
        self._sender = _Sender(receiver, read_body, piece.blob)
        self._mirror = Mirror(receiver.exchange, upload_key, piece.blob)
        self._hasher = _StripeHasher()
        self._cached_stripes: dict[int, memoryview] = {}  # Replication takes these without reading them back.

    async def run(self) -> None:
        """Return once the storage invariant holds. The caller releases the permit."""
        self._receiver.stream_count += 1
        try:
            await self._permit.acquire()
            if self._is_resumed:
                await self._receive_segments()
                await self._assemble_blob()
            elif self._blob.size > STRIPE_SIZE or not await self._receive_in_memory():
                await self._replicate_blob(self._receive_segments)
        except BaseException as error:
            reason = error.reason if isinstance(error, RefusalError) else None
            if reason is Reason.STORAGE_FULL:  # Unfinished uploads must not hold all the space between them.
                await run_disk_task(self._copies.discard_upload, self._key)
            elif reason is Reason.REQUEST_TOO_LARGE:
                await self._receiver.exchange.discard_upload(self._key)
            elif not isinstance(error, asyncio.CancelledError):
                self._mirror.send_segments()
            raise
        finally:
            self._receiver.stream_count -= 1
            self._cached_stripes.clear()
            self._sender.error = None  # Its traceback refers to this stream.

    async def _receive_in_memory(self) -> bool:
        """Return False, with the received bytes stored, if the body does not arrive promptly."""
        blob, piece = self._blob, self._piece
        stripe, content = allocate_stripe(piece, 0)
        received = await self._sender.fill_buffer(content)
        if len(received) < blob.size or not await self._sender.has_ended():
            await self._store_segment(received)
            return False
        await self._require_digest(hash_bytes(content))

        def read_stripe(chosen: Piece, _index: int) -> memoryview:
            return stripe if chosen == piece else get_stripe(content, chosen, 0)

        async def store_working_copy() -> None:
            with suppress(RefusalError):  # The evaluation then reads the pieces.
                await run_disk_task(self._copies.store_blob, blob, content, self._write_class)

        replication = Replication(
            self._receiver.replicator,
            piece,
            read_stripe,
            self._may_use_reserve,
            lambda: nullcontext(self._permit.release),
        )
        replication.mark_verified(is_in_memory=True)
        try:
            await run_tasks([replication.run(), *([store_working_copy()] if self._needs_working_copy() else [])])
        except RefusalError as error:
            if error.reason is Reason.UNAVAILABLE:
                with suppress(RefusalError):
                    await self._store_segment(content)
            raise
        return True

    def _needs_working_copy(self) -> bool:
        """The evaluators have full copies of a small blob. A node that takes over reads near pieces quickly."""
        peers = self._receiver.replicator.peers
        view = peers.health.view
        may_evaluate = not view.checking_nodes or peers.node_index in view.checking_nodes or has_distant_regions(view)
        return may_evaluate and self._blob.size >= MIN_CODED_SIZE

    async def _receive_segments(self, replication: Replication | None = None) -> None:
        blob, sender = self._blob, self._sender
        while self._offset < blob.size:
            if isinstance(sender.error, EOFError):
                message = f"upload ends at offset {self._offset}, expected {blob.size}"
                raise RefusalError(Reason.OFFSET_MISMATCH, message)
            if sender.error is not None:
                raise sender.error
            if replication is not None:
                replication.report_received(self._offset)
                await replication.wait_for_window()
            if sender.is_fast:
                await self._permit.acquire()
            with sender.reserve_segment() as max_size:
                size = min(max_size, blob.size - self._offset, STRIPE_SIZE - self._offset % STRIPE_SIZE)
                await self._store_segment(await sender.fill_buffer(allocate_buffer(size)))
        while not await sender.has_ended():
            self._permit.release()

    async def _store_segment(self, data: memoryview) -> None:
        def hash_and_store() -> None:
            if not self._is_resumed:
                self._hasher.add_bytes(data)
            segments = self._copies.store_range(self._key, self._blob, self._offset, data, self._write_class)
            self._mirror.unsent_segments += segments

        if data:
            await run_disk_task(hash_and_store)
            if len(data) == STRIPE_SIZE and self._sender.is_fast and not self._is_resumed:
                self._cached_stripes[self._offset // STRIPE_SIZE] = data
            self._offset += len(data)
        if self._sender.needs_mirror and self._offset < self._blob.size:  # Replication follows the last segment.
            self._mirror.send_segments()
        if not self._sender.is_fast:
            self._permit.release()

    async def _assemble_blob(self) -> None:
        async def hash_stripes(replication: Replication) -> None:
            for stripe_index in range(count_stripes(self._blob)):
                await replication.wait_for_window()
                await self._permit.acquire()
                stripe, content = allocate_stripe(self._piece, stripe_index)
                await run_disk_task(self._read_content, stripe_index, content)
                await run_compute_task(self._hasher.add_bytes, content)
                if len(content) == STRIPE_SIZE:
                    self._cached_stripes[stripe_index] = stripe
                replication.report_received(self._hasher.size)

        self._permit.release()
        async with self._receiver.assembly_locks.setdefault(self._key, asyncio.Lock()):
            await self._receiver.exchange.fetch_missing_segments(self._key, self._blob, self._write_class)
            await self._replicate_blob(hash_stripes)

    async def _replicate_blob(self, provide_stripes: Callable[[Replication], Awaitable[None]]) -> None:
        """``provide_stripes`` stores and hashes the whole blob, and reports its progress."""
        replication = Replication(
            self._receiver.replicator,
            self._piece,
            self._read_stripe,
            self._may_use_reserve,
            self._hold_permit,
            self._mirror.get_prefix,
        )

        async def provide_and_verify() -> None:
            await provide_stripes(replication)
            await self._require_digest(self._hasher.hasher.hexdigest())
            replication.mark_verified()

        await run_tasks([provide_and_verify(), replication.run()])
        await run_compute_task(self._copies.complete_upload, self._key, self._blob)

    async def _require_digest(self, digest: str) -> None:
        if digest != self._blob.digest:
            if self._offset:
                await self._receiver.exchange.discard_upload(self._key)
            # A node may have stored the earlier segments of a resumed upload wrongly.
            reason = Reason.OFFSET_MISMATCH if self._is_resumed else Reason.PAYLOAD_HASH_MISMATCH
            raise RefusalError(reason, f"upload has hash {digest}, expected {self._blob.digest}")

    @asynccontextmanager
    async def _hold_permit(self) -> AsyncIterator[Callable[[], None]]:
        # A slow sender passes its own permit on after each segment, so each of its stripes in flight needs another.
        is_arriving = not self._sender.is_fast and self._offset < self._blob.size
        permit = self._permit.create_sibling(STRIPE_SIZE) if is_arriving else self._permit
        try:
            await permit.acquire()
            yield permit.release
        finally:
            if is_arriving:
                permit.release()

    def _read_content(self, stripe_index: int, output: memoryview) -> None:
        try:
            self._copies.read_range(self._key, stripe_index * STRIPE_SIZE, output)
        except IntegrityError as error:  # A power loss, which is no failure of the disk, can precede a resumed stream.
            raise RefusalError(
                Reason.OFFSET_MISMATCH if self._is_resumed else Reason.UNAVAILABLE, str(error)
            ) from error

    def _read_stripe(self, piece: Piece, stripe_index: int) -> memoryview:
        stripe = self._cached_stripes.pop(stripe_index, None)
        if stripe is None:
            stripe, content = allocate_stripe(piece, stripe_index)
            self._read_content(stripe_index, content)
            if content and not self._hasher.has_stripe(stripe_index, content):
                self._copies.discard_upload(self._key)
                raise RefusalError(Reason.OFFSET_MISMATCH, f"another stream has stored another stripe {stripe_index}")
        return stripe
