"""TLS over a plain transport, with little memory for each connection. ``journal/node-memory.md`` has the measurements.

uvloop's own TLS transport gives each connection a receive buffer, and two BIOs that grow to 1 MB and never shrink. Here
all connections of a thread share the receive buffers, the BIOs hold one record, and data is encrypted only when
the socket can take it.
"""

import asyncio
import ssl
import threading
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, TypeVar, cast
from weakref import WeakSet

from coframe.concurrency.name_lookups import resolve_host

HANDSHAKE_TIMEOUT_S = 60.0
SHUTDOWN_TIMEOUT_S = 30.0
RECEIVE_SIZE = 256 << 10
# A request that waits for its permit holds its first read. So after each reply, reads start with this size, and double.
FIRST_RECEIVE_SIZE = 32 << 10
# Records in one system call. A connection holds them while its socket is full, so many such connections use fewer.
MAX_SEND_RECORD_COUNT, MIN_SEND_RECORD_COUNT = 16, 2
BLOCKED_RECORD_BUDGET = 512
RECORD_SIZE = 16 << 10  # Of plaintext.
ENCRYPTED_RECORD_SIZE = RECORD_SIZE + 32
_NO_BYTES = memoryview(b"")

ProtocolT = TypeVar("ProtocolT", bound=asyncio.BaseProtocol)


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.ciphertext = memoryview(bytearray(RECEIVE_SIZE))
        self.plaintext = memoryview(bytearray(RECEIVE_SIZE))
        self.blocked_transports: WeakSet[TlsTransport] = WeakSet()  # Their sockets are full.


_thread_state = _ThreadState()


class TlsTransport(asyncio.Transport, asyncio.BufferedProtocol):
    """The transport of ``protocol``, and the protocol of a TCP transport. A client has a ``server_hostname``.

    Written buffers are not copied, so they must not change. ``protocol`` learns nothing of a failed handshake.
    """

    def __init__(
        self,
        protocol: asyncio.BaseProtocol,
        context: ssl.SSLContext,
        server_hostname: str | None = None,
        handshake_timeout_s: float = HANDSHAKE_TIMEOUT_S,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self.handshake: asyncio.Future[Exception | None] = self._loop.create_future()  # Its result is the error.
        self._protocol = protocol
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._ssl = context.wrap_bio(self._incoming, self._outgoing, server_hostname is None, server_hostname)
        self._handshake_timeout_s = handshake_timeout_s
        self._tcp: asyncio.Transport
        self._timer: asyncio.TimerHandle
        self._error: Exception | None = None
        self._unread = _NO_BYTES  # Ciphertext.
        self._min_receive_size = RECEIVE_SIZE if isinstance(protocol, asyncio.BufferedProtocol) else FIRST_RECEIVE_SIZE
        self._receive_size, self._max_receive_size = self._min_receive_size, RECEIVE_SIZE
        self._unsent: deque[memoryview] = deque()  # Plaintext.
        self._is_established = self._is_closing = self._has_sent_close = self._has_received_close = False
        self._is_reading_paused = self._is_writing_paused = self._is_socket_full = False

    # The protocol of the TCP transport.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tcp = cast(asyncio.Transport, transport)
        self._tcp.set_write_buffer_limits(0)
        message = f"the TLS handshake took more than {self._handshake_timeout_s:g} s"
        self._timer = self._loop.call_later(self._handshake_timeout_s, self._fail, ConnectionAbortedError(message))
        self._process_input()

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self._is_closing, self._unread = True, _NO_BYTES
        self._unsent.clear()
        _thread_state.blocked_transports.discard(self)
        protocol, error = self._protocol, self._error or exc
        self._protocol, self._error = asyncio.Protocol(), None  # Both would form reference cycles.
        if self._is_established:
            protocol.connection_lost(error)
        elif not self.handshake.done():
            self.handshake.set_result(error or ConnectionResetError("the connection closed during the TLS handshake"))

    def get_buffer(self, sizehint: int) -> memoryview:
        return _thread_state.ciphertext[: self._receive_size]

    def buffer_updated(self, nbytes: int) -> None:
        if nbytes == self._receive_size:
            self._receive_size = min(2 * nbytes, self._max_receive_size)
        if self._has_sent_close:  # The peer has replied to close_notify, or ignores it.
            self._tcp.close()
        elif not self._is_closing:
            data = _thread_state.ciphertext[:nbytes]
            self._unread = memoryview(b"".join((self._unread, data))) if self._unread else data
            self._process_input()
            self._unread = memoryview(bytes(self._unread)) if self._unread else _NO_BYTES

    def eof_received(self) -> bool:
        self._end_input()
        return bool(self._unsent)

    def pause_writing(self) -> None:
        self._is_socket_full = True
        _thread_state.blocked_transports.add(self)

    def resume_writing(self) -> None:
        self._is_socket_full = False
        _thread_state.blocked_transports.discard(self)
        self._loop.call_soon(self._send_output)

    # The transport of the application's protocol.

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name in ("sslcontext", "ssl_object"):
            return self._ssl.context if name == "sslcontext" else self._ssl
        return self._tcp.get_extra_info(name, default)

    def get_protocol(self) -> asyncio.BaseProtocol:
        return self._protocol

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = protocol

    def is_closing(self) -> bool:
        return self._is_closing or self._tcp.is_closing()

    def is_reading(self) -> bool:
        return not self._is_reading_paused and not self.is_closing()

    def pause_reading(self) -> None:
        if self.is_reading():
            self._is_reading_paused = True
            self._tcp.pause_reading()

    def resume_reading(self) -> None:
        if self._is_reading_paused:
            self._is_reading_paused = False
            self._loop.call_soon(self._resume_input)

    def limit_receive_size(self, size: int) -> None:
        """The protocol takes about ``size`` bytes at a time, and would hold the rest of a larger read."""
        self._max_receive_size = min(max(size, ENCRYPTED_RECORD_SIZE), RECEIVE_SIZE)
        self._receive_size = min(self._receive_size, self._max_receive_size)

    def get_write_buffer_size(self) -> int:
        return sum(map(len, self._unsent)) + self._tcp.get_write_buffer_size()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self.writelines((data,))

    def writelines(self, list_of_data: Iterable[bytes | bytearray | memoryview]) -> None:
        self._receive_size = self._min_receive_size
        if not self.is_closing():
            self._unsent.extend(memoryview(data).cast("B") for data in list_of_data if len(data))
            self._send_output()

    def close(self) -> None:
        """Send the written data and close_notify. Then wait for the peer, since a reset could discard that data."""
        if not self.is_closing():
            self._is_closing = True
            self._timer.cancel()
            self._timer = self._loop.call_later(SHUTDOWN_TIMEOUT_S, self._tcp.abort)
            if not self._has_received_close:
                self._tcp.resume_reading()
            self._send_output()

    def abort(self) -> None:
        self._is_closing = True
        self._tcp.abort()

    def _fail(self, error: Exception) -> None:
        self._error = error.with_traceback(None)
        self._flush_records()  # An alert tells the peer why.
        self.abort()

    def _flush_records(self) -> None:
        if self._outgoing.pending and not self._tcp.is_closing():
            self._tcp.write(self._outgoing.read())

    def _end_input(self) -> None:
        self._has_received_close = True
        if self._is_established and not self.is_closing():
            cast(asyncio.Protocol, self._protocol).eof_received()
            self.close()

    def _resume_input(self) -> None:
        """The socket is read again only once all that it has delivered is consumed."""
        try:
            self._process_input()
        except Exception:
            self.abort()
            raise
        if self.is_reading():
            self._tcp.resume_reading()

    def _process_input(self) -> None:
        try:
            if not self._is_established:
                self._continue_handshake()
            while self._is_established and self.is_reading() and self._deliver_input():
                pass
        except ssl.SSLError as error:
            self._fail(error)
        self._flush_records()

    def _continue_handshake(self) -> None:
        while True:
            self._unread = self._unread[self._incoming.write(self._unread[:ENCRYPTED_RECORD_SIZE]) :]
            with suppress(ssl.SSLWantReadError):
                self._ssl.do_handshake()
                break
            if not self._unread:
                return
        self._flush_records()
        self._timer.cancel()
        self._is_established = True
        self._protocol.connection_made(self)
        if not self.handshake.done():
            self.handshake.set_result(None)

    def _deliver_input(self) -> bool:
        """Pass one buffer to the protocol. Return whether more may be ready."""
        if not (self._unread or self._incoming.pending or self._ssl.pending()):
            return False
        protocol = self._protocol
        if isinstance(protocol, asyncio.BufferedProtocol):
            target = memoryview(protocol.get_buffer(-1))
            if size := self._decrypt_into(target):
                protocol.buffer_updated(size)
        elif size := self._decrypt_into(target := _thread_state.plaintext):
            cast(asyncio.Protocol, protocol).data_received(bytes(target[:size]))
        if self._has_received_close:
            self._end_input()
        return size == len(target) > 0

    def _decrypt_into(self, target: memoryview) -> int:
        incoming, unread, size, capacity = self._incoming, self._unread, 0, len(target)
        read: Callable[..., Any] = self._ssl.read
        while size < capacity and (unread or incoming.pending or self._ssl.pending()):
            if unread:  # Each write moves the BIO's pending bytes, so it holds at most one record.
                unread = unread[incoming.write(unread[: max(0, ENCRYPTED_RECORD_SIZE - incoming.pending)]) :]
            try:
                byte_count = read(RECORD_SIZE, target[size:])
            except ssl.SSLWantReadError:
                continue
            except ssl.SSLZeroReturnError:
                byte_count = 0
            if not byte_count:
                self._has_received_close = True
                break
            size += byte_count
        self._unread = unread
        return size

    def _encrypt_records(self) -> bytes:
        share = BLOCKED_RECORD_BUDGET // (1 + len(_thread_state.blocked_transports))
        record_count = min(max(share, MIN_SEND_RECORD_COUNT), MAX_SEND_RECORD_COUNT)
        records: list[bytes] = []
        write, read = self._ssl.write, self._outgoing.read
        while self._unsent and len(records) < record_count:
            data = self._unsent.popleft()
            while data and len(records) < record_count:
                data = data[write(data[:RECORD_SIZE]) :]
                records.append(read())
            if data:
                self._unsent.appendleft(data)
        return b"".join(records)

    def _send_output(self) -> None:
        try:
            while self._unsent and not self._is_socket_full and not self._tcp.is_closing():
                self._tcp.write(self._encrypt_records())
        except ssl.SSLError as error:
            self._fail(error)
        if self._tcp.is_closing():
            return
        if self._is_closing and not self._unsent and not self._has_sent_close:
            self._has_sent_close = True
            with suppress(ssl.SSLError):  # It would wait for the peer's close_notify.
                self._ssl.unwrap()
            self._flush_records()
            if self._has_received_close:
                self._tcp.close()
        elif bool(self._unsent) != self._is_writing_paused:
            self._is_writing_paused = bool(self._unsent)
            (self._protocol.pause_writing if self._unsent else self._protocol.resume_writing)()


def wrap_server_protocol(
    create_protocol: Callable[[], asyncio.BaseProtocol],
    context: ssl.SSLContext | None,
    handshake_timeout_s: float = HANDSHAKE_TIMEOUT_S,
) -> Callable[[], asyncio.BaseProtocol]:
    """Return the protocol factory for a TCP server. Without ``context`` it adds no TLS."""
    if context is None:
        return create_protocol
    return lambda: TlsTransport(create_protocol(), context, None, handshake_timeout_s)


async def _create_connection(create_protocol: Callable[[], ProtocolT], host: str, port: int) -> ProtocolT:
    loop, addresses = asyncio.get_running_loop(), [address for _, address in await resolve_host(host)]
    for address in addresses[:-1]:
        with suppress(OSError):
            return (await loop.create_connection(create_protocol, address, port))[1]
    return (await loop.create_connection(create_protocol, addresses[-1], port))[1]


async def connect_protocol(protocol: ProtocolT, host: str, port: int, context: ssl.SSLContext | None) -> ProtocolT:
    """Return ``protocol`` once it is connected, with TLS if there is a ``context``. Raises ``OSError``."""
    if context is None:
        return await _create_connection(lambda: protocol, host, port)
    transport = await _create_connection(lambda: TlsTransport(protocol, context, host), host, port)
    try:
        if (error := await transport.handshake) is not None:
            raise error
    except BaseException:
        transport.abort()
        raise
    return protocol
