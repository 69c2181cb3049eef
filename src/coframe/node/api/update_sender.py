"""Sends the newest update: in order to this node's sites, and from its end to those that their own node serves slowly.

The second kind waits until the first is nearly done. So bytes cross regions only from a node that has capacity left.
"""

from collections.abc import Generator, Iterator
from contextlib import closing

from aiohttp import web

from coframe.concurrency.tasks import Notifier
from coframe.node.http_buffers import WRITE_SIZE, send_chunks, split_buffer
from coframe.protocol.api import REVERSED_BLOCK_SIZE
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.congestion import limit_unsent_bytes

MIN_BYTES_PER_S = 10_000  # Stalled readers would otherwise keep the buffer of every past update.
# The kernel would accept most of an update at once, and the count of remaining bytes would say nothing of the link.
MAX_UNSENT_BYTES = 256 << 10
MAX_REMAINING_FRACTION = 0.35  # Of the bytes that the node's own sites have requested. See journal/update-download.md.
QUEUE_TIMEOUT_S = 60.0


def reverse_blocks(update: memoryview) -> Iterator[bytes]:
    """Return the blocks from the last to the first, joined into chunks. Only the first of ``update`` can be short."""
    for chunk_end in range(len(update), 0, -WRITE_SIZE):
        block_ends = range(chunk_end, max(0, chunk_end - WRITE_SIZE), -REVERSED_BLOCK_SIZE)
        yield b"".join(update[max(0, end - REVERSED_BLOCK_SIZE) : end] for end in block_ends)


class UpdateSender:
    """Each API worker has one, and takes its own downloads as a sample of the node's."""

    def __init__(self) -> None:
        self._requested_bytes = 0  # Since no download was in progress.
        self._remaining_bytes = 0
        self._changes = Notifier()

    def _has_capacity(self) -> bool:
        return self._remaining_bytes <= MAX_REMAINING_FRACTION * self._requested_bytes

    async def send_range(
        self, request: web.Request, data: memoryview, headers: dict[str, str] | None
    ) -> web.StreamResponse:
        """``headers`` are those of a partial reply."""

        def count_chunks() -> Generator[Bytes, None, None]:
            self._requested_bytes = len(data) + (self._requested_bytes if self._remaining_bytes else 0)
            self._remaining_bytes += (remaining_bytes := len(data))
            try:
                for chunk in split_buffer(data):
                    yield chunk
                    remaining_bytes -= len(chunk)
                    self._record_progress(len(chunk))
            finally:
                self._record_progress(remaining_bytes)

        limit_unsent_bytes(request.transport, MAX_UNSENT_BYTES)
        with closing(count_chunks()) as chunks:
            return await send_chunks(request, chunks, len(data), headers, 206 if headers else 200, MIN_BYTES_PER_S)

    async def send_reversed(self, request: web.Request, update: memoryview) -> web.StreamResponse:
        if not await self._changes.wait_until(self._has_capacity, QUEUE_TIMEOUT_S):
            raise RefusalError(Reason.NODE_BUSY, f"this node has served its own sites for {QUEUE_TIMEOUT_S:g} s")
        limit_unsent_bytes(request.transport, MAX_UNSENT_BYTES)
        return await send_chunks(request, reverse_blocks(update), len(update), None, 200, MIN_BYTES_PER_S)

    def _record_progress(self, byte_count: int) -> None:
        self._remaining_bytes -= byte_count
        if self._has_capacity():
            self._changes.notify()
