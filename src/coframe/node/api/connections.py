"""Bounds the connections that no member has used, so that idle or trickling ones cannot exhaust a worker."""

import time
from collections.abc import Callable

from aiohttp import web
from aiohttp.web_protocol import RequestHandler

from coframe.concurrency.ticks import wait_for_tick

ANONYMOUS_TIMEOUT_S = 20.0
MAX_ANONYMOUS_CONNECTIONS = 2048
PROBE_CONNECTIONS_PER_MEMBER = 3  # In addition. Probes are not signed, and a site of release 0.5.0 has three monitors.
MAX_CONNECTIONS_PER_MEMBER = 128
MAX_CONNECTIONS_PER_READER = 256  # Twice the requests that an auditor or an administrator may have open.
SWEEP_INTERVAL_S = 1.0


class ConnectionGuard:
    """The protocol factory of the API port. Beyond a limit it closes the oldest connection, never the newest."""

    def __init__(self, count_members: Callable[[], int] = lambda: 0) -> None:
        self._count_members = count_members
        self._anonymous: dict[RequestHandler, float] = {}  # To the time of the last request.
        self._evicted: dict[RequestHandler, float] = {}  # They had no transport yet, as during a TLS handshake.
        self._by_member: dict[str, dict[RequestHandler, None]] = {}

    def create_protocol(self, runner: web.AppRunner) -> RequestHandler:
        if runner.server is None:
            raise RuntimeError("the runner is not set up")
        protocol = runner.server()
        self._anonymous[protocol] = time.monotonic()
        if len(self._anonymous) > MAX_ANONYMOUS_CONNECTIONS + PROBE_CONNECTIONS_PER_MEMBER * self._count_members():
            oldest = next(iter(self._anonymous))
            if oldest.transport is None:
                self._evicted[oldest] = self._anonymous[oldest]
            self._close_anonymous(oldest)
        return protocol

    def record_request(self, request: web.Request, member_name: str | None = None, is_reader: bool = False) -> None:
        protocol = request.protocol
        if self._anonymous.pop(protocol, None) is None:
            return
        if member_name is None:
            self._anonymous[protocol] = time.monotonic()
            return
        connections = {item: None for item in self._by_member.get(member_name, ()) if item.transport is not None}
        self._by_member[member_name] = connections | {protocol: None}
        if len(connections) >= (MAX_CONNECTIONS_PER_READER if is_reader else MAX_CONNECTIONS_PER_MEMBER):
            _abort_connection(next(iter(connections)))

    async def run(self) -> None:
        while True:
            await wait_for_tick(SWEEP_INTERVAL_S)
            cutoff = time.monotonic() - ANONYMOUS_TIMEOUT_S
            for protocol in [protocol for protocol, used_at in self._anonymous.items() if used_at < cutoff]:
                self._close_anonymous(protocol)
            for protocol in self._evicted:
                _abort_connection(protocol)
            self._evicted = {protocol: used_at for protocol, used_at in self._evicted.items() if used_at >= cutoff}
            self._by_member = {
                name: connections
                for name, connections in self._by_member.items()
                if any(protocol.transport is not None for protocol in connections)
            }

    def _close_anonymous(self, protocol: RequestHandler) -> None:
        del self._anonymous[protocol]
        _abort_connection(protocol)


def _abort_connection(protocol: RequestHandler) -> None:
    if protocol.transport is not None:
        protocol.transport.abort()
