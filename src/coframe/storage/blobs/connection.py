"""Frames on a TCP or TLS connection, received straight into page-aligned buffers."""

import asyncio
import socket
import struct
import time
from collections.abc import Callable
from typing import TypeVar, cast

import msgspec

from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.congestion import (
    MIN_LONG_NODE_PATH_S,
    count_acknowledged_bytes,
    reset_connection,
    select_congestion_control,
)

MAX_HEADER_SIZE = 32 << 20  # A listing of 200,000 pieces.
FRAME_TIMEOUT_S = 60.0
STAGING_SIZE = 64 << 10
_PREFIX = struct.Struct("<QII")  # The request id, and the sizes of the header and of the body.
_ENCODER = msgspec.msgpack.Encoder()

Header = TypeVar("Header")


class Connection(asyncio.BufferedProtocol):
    """One task at a time may read. Every failure, a malformed frame included, is an ``OSError``."""

    def __init__(self, on_connected: Callable[["Connection"], None] | None = None) -> None:
        self.is_closed = False
        self.on_arrival: Callable[[int, float], None] | None = None  # Gets each part of a large body, and its duration.
        self._on_connected = on_connected
        self._arrived_at = 0.0
        self._transport: asyncio.Transport
        self._staging = memoryview(bytearray(STAGING_SIZE))  # For bytes that arrive while no large read is pending.
        self._staged_size = 0
        self._is_paused = False
        self._target: memoryview | None = None
        self._waiter: asyncio.Future[None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        select_congestion_control(transport, MIN_LONG_NODE_PATH_S, limits_pacing=True)
        if self._on_connected is not None:
            self._on_connected(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_closed = True
        self._wake_reader()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._target or self._staging[self._staged_size :]

    def buffer_updated(self, nbytes: int) -> None:
        if self._target:
            if self.on_arrival is not None:
                previous_at, self._arrived_at = self._arrived_at, time.monotonic()
                self.on_arrival(nbytes, self._arrived_at - previous_at)
            self._target = self._target[nbytes:] or None
            if self._target:
                return
        else:
            self._staged_size += nbytes
            if self._staged_size == STAGING_SIZE:
                self._is_paused = True
                self._transport.pause_reading()
        self._wake_reader()

    def close(self) -> None:
        if not self.is_closed:
            reset_connection(self._transport)
            self.connection_lost(None)

    def count_acknowledged_bytes(self) -> int:
        return count_acknowledged_bytes(self._transport.get_extra_info("socket"))

    def write_frame(self, request_id: int, header: object, body: Bytes = b"") -> None:
        """Queue a frame. The callers' limits on stripes in flight bound the queue."""
        if self.is_closed or self._transport.is_closing():
            raise ConnectionResetError("the connection is closed")
        encoded_header = _ENCODER.encode(header)
        prefix = _PREFIX.pack(request_id, len(encoded_header), len(body))
        self._transport.writelines([memoryview(part) for part in (prefix + encoded_header, body) if len(part)])

    async def read_frame(
        self, decoder: msgspec.msgpack.Decoder[Header], max_size: int = MAX_HEADER_SIZE
    ) -> tuple[int, Header, memoryview]:
        """Wait without a timeout for the start of a frame, then with one for its remainder."""
        request_id, header_size, body_size = _PREFIX.unpack(await self._read_exactly(_PREFIX.size))
        if header_size + body_size > max_size or body_size > STRIPE_SIZE:
            raise ConnectionError(
                f"frame has {header_size} + {body_size} bytes, expected at most {max_size} and a body of {STRIPE_SIZE}"
            )
        async with asyncio.timeout(FRAME_TIMEOUT_S):
            try:
                header = decoder.decode(await self._read_exactly(header_size))
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise ConnectionError(f"invalid frame header: {error}") from error
            return request_id, header, await self._read_exactly(body_size)

    async def _read_exactly(self, size: int) -> memoryview:
        output = allocate_buffer(size)
        is_small = size <= STAGING_SIZE // 2
        while is_small and self._staged_size < size:
            await self._wait_for_bytes()
        copied_size = min(size, self._staged_size)
        output[:copied_size] = self._staging[:copied_size]
        self._staging[: self._staged_size - copied_size] = self._staging[copied_size : self._staged_size]
        self._staged_size -= copied_size
        self._target, self._arrived_at = output[copied_size:] or None, time.monotonic()
        if self._is_paused and copied_size and not self.is_closed:
            self._is_paused = False
            self._transport.resume_reading()
        while self._target:
            await self._wait_for_bytes()
        return output

    async def _wait_for_bytes(self) -> None:
        if self.is_closed:
            raise ConnectionResetError("the connection is closed")
        self._waiter = asyncio.get_running_loop().create_future()
        await self._waiter

    def _wake_reader(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)
