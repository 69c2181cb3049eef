"""The aiohttp session that a client uses to reach the nodes of one pool."""

import asyncio
import errno
import re
import socket
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache, partial
from typing import Any

import aiohttp
from aiohttp.connector import Connection
from yarl import URL

from coframe.client.no_proxy import is_exempt_from_proxy
from coframe.protocol.members import PoolIdentity
from coframe.protocol.releases import RELEASE, RELEASE_HEADER
from coframe.storage.congestion import MIN_LONG_SITE_PATH_S, TCP_NOTSENT_LOWAT, select_congestion_control

NETWORK_ERRORS = (aiohttp.ClientError, OSError)  # OSError includes TimeoutError.
CONNECTION_REFUSED = "the connection was refused"
_URL_CREDENTIALS_PATTERN = re.compile(r"://[^/]*@")  # aiohttp's errors quote the proxy URL with its password.
_SSL_CONTEXT_PATTERN = re.compile(r" ssl:(?:<[^>]*>|default)")
# aiohttp and TLS discard their buffers at a disconnect. With this limit each reads only while its buffer is empty.
READ_BUFFER_BYTES = 1
TCP_KEEPALIVE_INTERVAL_S = 5

transport_observer: ContextVar[Callable[[asyncio.Transport], None]] = ContextVar("transport_observer")
"""Gets the transport of each request that the current task sends."""


def describe_network_error(error: Exception) -> str:
    if type(error) is aiohttp.ClientConnectorError and error.errno == errno.ECONNREFUSED:  # A proxy's has a subclass.
        return CONNECTION_REFUSED
    return _SSL_CONTEXT_PATTERN.sub("", _URL_CREDENTIALS_PATTERN.sub("://", f"{type(error).__name__}: {error}"))


class _ObservedResponse(aiohttp.ClientResponse):
    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        if (transport := connection.transport) is not None:
            select_congestion_control(transport, MIN_LONG_SITE_PATH_S)
            if hasattr(transport, "set_read_buffer_limits"):  # A TLS transport, which has a buffer of its own.
                transport.set_read_buffer_limits(READ_BUFFER_BYTES, 0)
            if (observe_transport := transport_observer.get(None)) is not None:
                observe_transport(transport)
        return await super().start(connection)


@contextmanager
def pause_reading(transport: asyncio.Transport | None) -> Iterator[None]:
    """Keep bytes out of aiohttp's buffer while nothing awaits them, because a disconnect would discard them there."""
    if transport is not None and not transport.is_closing():
        transport.pause_reading()
    try:
        yield
    finally:
        if transport is not None and not transport.is_closing():
            transport.resume_reading()


@cache
def get_ssl_context(ca_certificate: str | None) -> ssl.SSLContext | bool:
    """Return a context that trusts only the pool's CA, or aiohttp's default for a pool without TLS."""
    if ca_certificate is None:
        return True
    context = ssl.create_default_context(cadata=ca_certificate)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


def _create_socket(max_unsent_bytes: int | None, address: aiohttp.AddrInfoType) -> socket.socket:
    """Keepalive segments hold a NAT mapping open, and draw a reset from a host that has lost the connection."""
    connection = socket.socket(*address[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connection.setsockopt(socket.IPPROTO_TCP, option, TCP_KEEPALIVE_INTERVAL_S)
    if max_unsent_bytes is not None:
        with suppress(OSError):  # The option only speeds up a failover.
            connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_unsent_bytes)
    return connection


def create_session(
    identity: PoolIdentity, proxy: str | None, no_proxy: str = "", max_unsent_bytes: int | None = None
) -> aiohttp.ClientSession:
    """Return a session with no timeout and no connection limit; its callers detect stalls themselves."""
    context = get_ssl_context(identity.ca_certificate)
    socket_factory = partial(_create_socket, max_unsent_bytes)

    class NodeRequest(aiohttp.ClientRequest):
        def __init__(self, method: str, url: URL, **options: Any) -> None:
            if is_exempt_from_proxy(str(url), no_proxy):
                options["proxy"] = None
            super().__init__(method, url, **options)

    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=context, keepalive_timeout=60, socket_factory=socket_factory),
        timeout=aiohttp.ClientTimeout(total=None),
        auto_decompress=False,
        headers={RELEASE_HEADER: RELEASE},
        skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
        cookie_jar=aiohttp.DummyCookieJar(),
        read_bufsize=READ_BUFFER_BYTES,
        proxy=proxy,
        request_class=NodeRequest,
        response_class=_ObservedResponse,
    )
