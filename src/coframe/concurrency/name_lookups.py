"""Host name lookups that cannot delay each other.

A lookup cannot be cancelled, takes 10 s if the name server is silent, and libuv runs only two at a time. So repeated
connections to one lost node would queue every other lookup of the process without a bound.
"""

import asyncio
import ipaddress
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress

from aiohttp.abc import AbstractResolver, ResolveResult

from coframe.concurrency.timing import TICK_S

Address = tuple[socket.AddressFamily, str]

_lookups: dict[str, Future[list[Address]]] = {}  # The newest of each host.
_known_addresses: dict[str, list[Address]] = {}
_lock = threading.Lock()


async def resolve_host(host: str) -> list[Address]:
    """Return the last known addresses if the lookup fails or exceeds ``TICK_S``. With none, raise its ``OSError``."""
    with suppress(ValueError):
        return [(socket.AF_INET if ipaddress.ip_address(host).version == 4 else socket.AF_INET6, host)]
    with _lock:
        if (lookup := _lookups.get(host)) is None or lookup.done():
            lookup = Future()
            lookup.set_running_or_notify_cancel()  # No waiter can cancel it for the others.
            try:
                threading.Thread(target=_run_lookup, args=(host, lookup), name="name-lookup", daemon=True).start()
            except RuntimeError as error:
                lookup.set_exception(OSError(f"cannot look up {host!r}: {error}"))
            _lookups[host] = lookup
    try:
        async with asyncio.timeout(TICK_S if host in _known_addresses else None):
            return await asyncio.wrap_future(lookup)
    except OSError:
        if host not in _known_addresses:
            raise
        return _known_addresses[host]


def _run_lookup(host: str, lookup: Future[list[Address]]) -> None:
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except Exception as error:
        lookup.set_exception(error if isinstance(error, OSError) else OSError(f"cannot look up {host!r}: {error!r}"))
    else:
        _known_addresses[host] = list(dict.fromkeys((family, str(address[0])) for family, _, _, _, address in results))
        lookup.set_result(_known_addresses[host])


class HostResolver(AbstractResolver):
    """``resolve_host`` for an ``aiohttp.TCPConnector``."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(hostname=host, host=address, port=port, family=address_family, proto=0, flags=flags)
            for address_family, address in await resolve_host(host)
            if family in (socket.AF_UNSPEC, address_family)
        ]

    async def close(self) -> None:
        pass
