"""The aiohttp session that a client uses to reach the nodes of one pool."""

import socket
import ssl
from contextlib import suppress
from functools import cache, partial

import aiohttp

from coframe.protocol.members import PoolIdentity
from coframe.storage.congestion import replace_bbr

NETWORK_ERRORS = (aiohttp.ClientError, OSError)  # OSError includes TimeoutError.
READ_BUFFER_BYTES = 1 << 20
TCP_KEEPALIVE_INTERVAL_S = 5
TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)  # A Python built with old Linux headers lacks the name.


@cache
def _create_ssl_context(ca_certificate: str) -> ssl.SSLContext:
    """Return a context that trusts only the pool's CA."""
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
    replace_bbr(connection)
    return connection


def create_session(
    identity: PoolIdentity, proxy: str | None, max_unsent_bytes: int | None = None
) -> aiohttp.ClientSession:
    """Return a session with no timeout and no connection limit; its callers detect stalls themselves."""
    context = True if identity.ca_certificate is None else _create_ssl_context(identity.ca_certificate)
    socket_factory = partial(_create_socket, max_unsent_bytes)
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=context, keepalive_timeout=60, socket_factory=socket_factory),
        timeout=aiohttp.ClientTimeout(total=None),
        auto_decompress=False,
        skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
        cookie_jar=aiohttp.DummyCookieJar(),
        read_bufsize=READ_BUFFER_BYTES,
        proxy=proxy,
    )
