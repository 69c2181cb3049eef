"""Reads a request body into the caller's buffers. ``journal/data-path.md`` has the measurements."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Self

from aiohttp import web

from coframe.protocol.errors import UnavailableError

BODY_IDLE_TIMEOUT_S = 30.0
MIN_DIRECT_SIZE = 16 << 20  # A smaller body does not repay the new connection that its sender then needs.
SCRATCH_SIZE = 64 << 10
IS_PARSER_BYPASSED = web.RequestKey("is_parser_bypassed", bool)


class InterruptedTransferError(UnavailableError):
    """A transfer ended for a reason that is not a fault of the coordinator."""


async def close_bypassed_connection(request: web.Request, response: web.StreamResponse) -> None:
    """aiohttp's parser has missed part of the body, so it cannot find the start of another request."""
    if request.get(IS_PARSER_BYPASSED):
        close_after_reply(response)


def close_after_reply(response: web.StreamResponse) -> None:
    response.force_close()
    response.headers["Connection"] = "close"


class RequestBody(asyncio.BufferedProtocol):
    """A context manager. A large body of known length bypasses aiohttp, which would copy it twice in small pieces."""

    def __init__(self, request: web.Request) -> None:
        self.after_read: Callable[[int], None] | None = None  # Gets each read's byte count, and may raise.
        self.received_size = 0
        self.idle_s = 0.0  # Spent in reads since the last byte.
        self._wait_s = 0.0  # Spent in reads that have ended.
        self._reading_since: float | None = None
        self._request = request
        self._pending = memoryview(b"")  # Received, but not yet read.
        self._missing_size = request.content_length or 0  # Not yet received, if the length is known.
        self._may_bypass = self._missing_size >= MIN_DIRECT_SIZE
        self._transport: asyncio.Transport | None = None  # Set while this is its protocol.
        self._target = memoryview(b"")  # The unfilled end of the caller's buffer.
        self._scratch = memoryview(b"")
        self._is_filled = asyncio.Event()
        self._is_disconnected = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._transport is not None and not self._is_disconnected:
            self._transport.set_protocol(self._request.protocol)
            if not self._transport.is_closing():
                self._transport.resume_reading()
            if not self._missing_size:
                self._request.content.feed_eof()

    def get_wait_time(self, now: float) -> float:
        """Return for how long the node has waited for the sender."""
        return self._wait_s + (0.0 if self._reading_since is None else now - self._reading_since)

    async def read_into(self, buffer: memoryview, timeout_s: float) -> int:
        """A ``BodyReader``."""
        self._target, self._reading_since = buffer, time.monotonic()
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._fill_target()
        except (EOFError, ConnectionError):
            if len(self._target) == len(buffer):  # Otherwise the next call raises it.
                raise
        finally:
            byte_count, self._target = len(buffer) - len(self._target), memoryview(b"")
            duration_s, self._reading_since = time.monotonic() - self._reading_since, None
            self._wait_s += duration_s
        self.received_size += byte_count
        self.idle_s = 0.0 if byte_count else self.idle_s + duration_s
        if self.idle_s >= BODY_IDLE_TIMEOUT_S:
            raise InterruptedTransferError(f"the request body was idle for {BODY_IDLE_TIMEOUT_S:g} s")
        if self.after_read is not None:
            self.after_read(byte_count)
        return byte_count

    async def _fill_target(self) -> None:
        content = self._request.content
        while self._target:
            if self._pending:
                size = min(len(self._pending), len(self._target))
                self._target[:size] = self._pending[:size]
                self._target, self._pending = self._target[size:], self._pending[size:]
            elif self._transport is not None:
                await self._receive_directly(self._transport)
            elif content.at_eof():
                raise EOFError
            elif chunk := content.read_nowait() if self._may_bypass else await content.readany():
                self._pending = memoryview(chunk)
                self._missing_size -= len(chunk)
            elif self._may_bypass:
                self._bypass_parser()

    def _bypass_parser(self) -> None:
        if (transport := self._request.transport) is None:
            raise ConnectionResetError("the connection is closed")
        self._request[IS_PARSER_BYPASSED] = True
        self._transport = transport
        transport.pause_reading()
        transport.set_protocol(self)

    async def _receive_directly(self, transport: asyncio.Transport) -> None:
        if not self._missing_size:
            raise EOFError
        if self._is_disconnected or transport.is_closing():
            raise ConnectionResetError("the connection is closed")
        self._is_filled.clear()
        transport.resume_reading()
        try:
            await self._is_filled.wait()
        finally:
            transport.pause_reading()

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._target and self._missing_size and not self._pending:
            self._scratch = memoryview(b"")
            return self._target[: self._missing_size]
        # A TLS transport that is shutting down delivers its last bytes even while reading is paused.
        self._scratch = memoryview(bytearray(SCRATCH_SIZE))
        return self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        nbytes = min(nbytes, self._missing_size)
        self._missing_size -= nbytes
        if self._scratch:
            self._pending = memoryview(b"".join((self._pending, self._scratch[:nbytes])))
        else:
            self._target = self._target[nbytes:]
        if self._transport is not None and (self._pending or not self._target or not self._missing_size):
            self._transport.pause_reading()
            self._is_filled.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_disconnected = True
        self._is_filled.set()
        self._request.protocol.connection_lost(exc)
