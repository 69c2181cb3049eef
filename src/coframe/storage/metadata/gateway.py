"""A client of etcd's JSON gateway. It uses only calls that etcd 3.4 to 3.6 share.

The gateway encodes bytes in base64 and 64-bit integers as strings, and omits fields that have their default value.
"""

import asyncio
import os
import ssl
import weakref
from collections.abc import AsyncGenerator, Mapping
from pathlib import Path
from typing import Any, Self

import aiohttp
import msgspec

from coframe.concurrency.name_lookups import HostResolver
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.store import MAX_STALL_S

OPERATION_TIMEOUT_S = 5.0
# etcd drops a request that it had forwarded to a failed leader and reports that only after 5 s or more.
RESEND_INTERVAL_S = 0.3
# Between regions and under overload, a healthy call takes longer than that, and each copy is another Raft entry.
RESEND_LATENCY_FACTOR = 2
MAX_LATENCY_DELAY_S = 1.5
LATENCY_SMOOTHING = 1 / 8
RESEND_DELAY_S_PER_BYTE = 1e-6  # Early copies of a large write would slow its first attempt until it timed out.
RESEND_BACKOFF_FRACTION = 0.15  # Of the time that a call has taken; it exceeds the interval after 2 s.
ERROR_BACKOFF_S = 0.05
MAX_PENDING_ATTEMPT_COUNT = 4
MAX_CONNECTION_COUNT = 256

# A member without a leader then fails requests at once and ends its watch streams.
_LEADER_HEADER = "Grpc-Metadata-hasleader"
_HEADERS = {"Content-Type": "application/json", _LEADER_HEADER: "true"}
_TRANSPORT_ERRORS = (aiohttp.ClientError, OSError)

Reply = dict[str, Any]


class OversizedReplyError(UnavailableError):
    """The same request would fail again."""


class CompactedRevisionError(UnavailableError):
    """etcd no longer has the requested revision."""


def check_status(method: str, status: int, body: bytes) -> None:
    if status != 200:
        error_type = OversizedReplyError if b"received message larger than max" in body else UnavailableError
        error_type = CompactedRevisionError if b"required revision has been compacted" in body else error_type
        raise error_type(f"etcd call {method} failed with status {status}: {body[:300].decode(errors='replace')}")


def _abandon_attempt(attempt: asyncio.Task[Reply]) -> None:
    attempt.cancel()
    attempt.add_done_callback(lambda task: task.cancelled() or task.exception())


class EtcdGateway:
    def __init__(self, url: str, connector: aiohttp.BaseConnector) -> None:
        self.url = url
        self._latency_s = 0.0  # A moving average over the first attempts that needed the other members.
        self._session = aiohttp.ClientSession(
            connector=connector,
            headers=_HEADERS,
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(total=None),
        )

    @classmethod
    def connect_tls(cls, url: str, ssl_context: ssl.SSLContext) -> Self:
        return cls(url, aiohttp.TCPConnector(ssl=ssl_context, resolver=HostResolver()))

    @classmethod
    def connect_socket(cls, path: Path) -> Self:
        # A socket address holds 107 bytes, so it names the directory through a descriptor.
        descriptor = os.open(path.parent, os.O_PATH)
        address = f"/proc/self/fd/{descriptor}/{path.name}"
        connector = aiohttp.UnixConnector(address, limit=MAX_CONNECTION_COUNT, keepalive_timeout=300)
        weakref.finalize(connector, os.close, descriptor)
        return cls("http://localhost", connector)

    async def aclose(self) -> None:
        await self._session.close()

    async def call_once(self, method: str, request: Mapping[str, Any], timeout_s: float = OPERATION_TIMEOUT_S) -> Reply:
        """Send one request to ``/v3/{method}``. Raises ``UnavailableError`` on any failure."""
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.post(f"{self.url}/v3/{method}", data=msgspec.json.encode(request)) as response,
            ):
                body = await response.read()
        except _TRANSPORT_ERRORS as error:
            raise UnavailableError(f"etcd call {method} failed: {error!r}") from error
        check_status(method, response.status, body)
        reply: Reply = msgspec.json.decode(body)
        return reply

    async def call(self, method: str, request: Mapping[str, Any]) -> Reply:
        """Send an idempotent request until one attempt succeeds.

        Raises once attempts have kept failing for ``OPERATION_TIMEOUT_S``, or after ``MAX_STALL_S`` in any case.
        The oldest attempts stay pending, so a disk that is slower than ``RESEND_INTERVAL_S`` still makes progress.
        """
        loop = asyncio.get_running_loop()
        size_delay_s = RESEND_DELAY_S_PER_BYTE * len(msgspec.json.encode(request))
        latency_delay_s = min(RESEND_LATENCY_FACTOR * self._latency_s, MAX_LATENCY_DELAY_S)
        min_interval_s = RESEND_INTERVAL_S + min(size_delay_s + latency_delay_s, OPERATION_TIMEOUT_S / 2)
        started_at = silent_at = loop.time()
        failure: BaseException = UnavailableError(f"etcd call {method} got no reply within {MAX_STALL_S:g} s")
        attempts: list[asyncio.Task[Reply]] = []
        first_attempt = None
        try:
            while (remaining_s := min(started_at + MAX_STALL_S, silent_at + OPERATION_TIMEOUT_S) - loop.time()) > 0:
                if len(attempts) == MAX_PENDING_ATTEMPT_COUNT:
                    _abandon_attempt(attempts.pop())
                attempts.append(asyncio.create_task(self.call_once(method, request, MAX_STALL_S)))
                first_attempt = first_attempt or attempts[0]
                # Every copy of a write is a Raft entry, so a stalled disk gets ever fewer of them.
                interval_s = max(min_interval_s, RESEND_BACKOFF_FRACTION * (loop.time() - started_at))
                finished, _ = await asyncio.wait(
                    attempts, timeout=min(interval_s, remaining_s), return_when=asyncio.FIRST_COMPLETED
                )
                attempts = [attempt for attempt in attempts if attempt not in finished]
                errors = [error for attempt in finished if (error := attempt.exception()) is not None]
                replies = [attempt.result() for attempt in finished if attempt.exception() is None]
                if replies:
                    if first_attempt in finished and not errors and not request.get("serializable"):
                        self._latency_s += LATENCY_SMOOTHING * (loop.time() - started_at - self._latency_s)
                    # Of two copies of a conditional write, the one that committed gives the outcome.
                    return max(replies, key=lambda reply: bool(reply.get("succeeded")))
                if errors:
                    if isinstance(failure := errors[0], OversizedReplyError | CompactedRevisionError):
                        break
                    await asyncio.sleep(ERROR_BACKOFF_S)
                elif remaining_s > interval_s:
                    silent_at = loop.time()
            raise failure
        finally:
            for attempt in attempts:
                _abandon_attempt(attempt)

    async def _fetch_page(
        self, method: str, path: str, body: bytes | None = None, timeout_s: float = OPERATION_TIMEOUT_S
    ) -> bytes:
        """Unlike a call, it succeeds on a member that knows no leader."""
        headers = {_LEADER_HEADER: "false"}
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.request(method, self.url + path, data=body, headers=headers) as response,
            ):
                content = await response.read()
        except _TRANSPORT_ERRORS as error:
            raise UnavailableError(f"etcd did not answer {path}: {error!r}") from error
        check_status(path, response.status, content)
        return content

    async def fetch_metrics(self) -> str:
        """Return the member's metrics in the Prometheus text format."""
        return (await self._fetch_page("GET", "/metrics")).decode()

    async def fetch_member_status(self, timeout_s: float = OPERATION_TIMEOUT_S) -> Reply:
        """Return the reply to ``maintenance/status``. Its ``raftTerm`` is that of the last applied entry."""
        return msgspec.json.decode(
            await self._fetch_page("POST", "/v3/maintenance/status", b"{}", timeout_s), type=Reply
        )

    async def fetch_applied_members(self, timeout_s: float) -> list[Reply]:
        """Return the cluster's members as of this member's applied entries."""
        content = await self._fetch_page("POST", "/v3/cluster/member/list", b"{}", timeout_s)
        return list(msgspec.json.decode(content)["members"])

    async def fetch_raft_state(self) -> Reply:
        """Return ``term``, ``raftState``, ``commit``, ``applied``, and in hexadecimal ``lead`` and ``vote``."""
        return dict(msgspec.json.decode(await self._fetch_page("GET", "/debug/vars"))["raft.status"])

    async def stream(self, method: str, request: Mapping[str, Any]) -> AsyncGenerator[Reply, None]:
        """Yield the results of a streaming call. Raises ``UnavailableError`` when the stream ends."""
        try:
            async with self._session.post(f"{self.url}/v3/{method}", data=msgspec.json.encode(request)) as response:
                # One line can exceed the limit of aiohttp's line reader.
                incomplete_line = bytearray()
                async for chunk in response.content.iter_any():
                    *line_ends, remainder = chunk.split(b"\n")
                    for line_end in line_ends:
                        message = msgspec.json.decode(incomplete_line + line_end)
                        incomplete_line.clear()
                        if "result" not in message:
                            raise UnavailableError(f"etcd stream {method} failed: {message}")
                        yield message["result"]
                    incomplete_line += remainder
        except (*_TRANSPORT_ERRORS, msgspec.DecodeError) as error:
            raise UnavailableError(f"etcd stream {method} failed: {error!r}") from error
        raise UnavailableError(f"etcd stream {method} ended")
