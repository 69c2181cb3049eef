"""Reads a request body into the caller's buffers."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from aiohttp import web

from coframe.protocol.errors import UnavailableError
from coframe.storage.tls import TlsTransport

BODY_IDLE_TIMEOUT_S = 30.0
# aiohttp discards its buffer at a disconnect. With this limit it stops reading the socket while it has unread bytes, so
# it sees the disconnect only after the handler has taken them.
READ_BUFFER_SIZE = 1
READ_AHEAD_COUNT = 2  # The chunks that a request can hold: one here, and one in aiohttp.
_NO_BYTES = memoryview(b"")


class InterruptedTransferError(UnavailableError):
    """A transfer ended for a reason that is not a fault of the coordinator."""


class RequestBody:
    def __init__(self, request: web.Request) -> None:
        self.after_read: Callable[[int], None] | None = None  # Gets each read's byte count, and may raise.
        self.received_size = 0
        self.is_disconnected = False  # Once it is set, only the bytes that have already arrived are read.
        self.wait_s = 0.0  # Spent in reads that have ended.
        self.idle_s = 0.0  # Spent in reads since the last byte.
        self._content, self._transport = request.content, request.transport
        self._pending = _NO_BYTES  # Received, but not yet read.

    async def read_into(self, buffer: memoryview, timeout_s: float) -> int:
        """A ``BodyReader``."""
        started_at, byte_count = time.monotonic(), 0
        if isinstance(self._transport, TlsTransport):
            self._transport.limit_receive_size(len(buffer) // READ_AHEAD_COUNT)
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while byte_count < len(buffer) and (self._pending or await self._receive_chunk()):
                    size = min(len(self._pending), len(buffer) - byte_count)
                    buffer[byte_count : byte_count + size] = self._pending[:size]
                    # An empty slice would keep the whole chunk in memory.
                    self._pending, byte_count = self._pending[size:] or _NO_BYTES, byte_count + size
                    self.received_size += size
                if buffer and not byte_count:
                    raise EOFError if self._content.at_eof() else ConnectionResetError("the connection is closed")
        duration_s = time.monotonic() - started_at
        self.wait_s += duration_s
        self.idle_s = 0.0 if byte_count else self.idle_s + duration_s
        if self.idle_s >= BODY_IDLE_TIMEOUT_S:
            raise InterruptedTransferError(f"the request body was idle for {BODY_IDLE_TIMEOUT_S:g} s")
        if self.after_read is not None:
            self.after_read(byte_count)
        return byte_count

    async def _receive_chunk(self) -> bool:
        """Return False at the end of the body or of the connection."""
        if not self.is_disconnected and not self._content.at_eof():
            try:
                self._pending = memoryview(await self._content.readany())
            except OSError:
                self.is_disconnected = True
        return bool(self._pending)
