"""Signed HTTP requests to the nodes of a pool, with stall detection, retries and failover."""

import asyncio
import random
import re
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any, TypeVar

import aiohttp
import structlog
from yarl import URL

from coframe.protocol.api import SubmissionStatus
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.encoding import Bytes, encode_message, hash_bytes
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.releases import RELEASE_HEADER, parse_release
from coframe.protocol.rounds import Refusal
from coframe.protocol.routing import build_interim_headers
from coframe.site.credentials import Credentials
from coframe.site.http_session import NETWORK_ERRORS, create_session, measure_receive_idle_time, socket_observer
from coframe.site.link import CHUNK_DURATION_S, MAX_TLS_CHUNK_BYTES, Link
from coframe.site.node_monitor import GRACE_PERIOD_S, NodeMonitor
from coframe.site.replies import decode_reply

PROBE_INTERVAL_S = 0.5
# A request to a ready node is sent again on a new connection after this long without a byte. Each retry doubles it.
MAX_IDLE_S = 10.0
MIN_IDLE_S = 2.0  # Twice the shortest interval between interim replies.
ATTEMPTS_PER_CHALLENGE = 4  # The idle timeout is at most the challenge timeout divided by this.
MAX_PROCESSING_S = 120.0  # The same, while the node sends interim replies.
MAX_UPLOAD_EXTRA_TIMEOUT_S = 3.0
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 2.0
MAX_REPLY_BYTES = 64 << 20
MAX_INLINE_BODY_BYTES = 16 << 10
INITIAL_CHUNK_BYTES = 1 << 16
SOCKET_BUFFER_BYTES = 8 << 20  # The kernels can accept this much of an upload to a node that is paused.
FIRST_WARNING_DELAY_S = 5.0
WARNING_INTERVAL_S = 60.0
_URL_CREDENTIALS_PATTERN = re.compile(r"://[^/\s]*@")  # aiohttp's errors quote the proxy URL with its password.

logger = structlog.get_logger()

T = TypeVar("T")
UploadHook = Callable[[int], Awaitable[None]]
"""Awaited with the offset of each chunk before it is sent. It may pause the upload, or raise to end it."""


@dataclass
class Exchange:
    """One request to one node and its reply. Times are from ``time.monotonic``."""

    node_index: int
    method: str
    target: str
    request: object  # The message in the body, or None.
    started_at: float
    sent_at: float | None = None  # When the last chunk of the body was passed to the socket.
    ended_at: float = 0.0
    sent_bytes: int = 0
    received_bytes: int = 0
    status: int | None = None  # None if no reply arrived.
    reply: object = None  # The decoded message or ``Refusal``; None for a blob.
    error: str | None = None


@dataclass(frozen=True)
class ClientOptions:
    retry_timeout_s: float | None = 30.0  # Counted from the first failure of an operation; None never gives up.
    proxy: str | None = None
    link: Link = field(default_factory=Link)
    observer: Callable[[Exchange], None] | None = None  # Called when each request ends, in any way.
    monitor: NodeMonitor | None = None  # A shared monitor, which its creator closes.
    middlewares: Sequence[aiohttp.ClientMiddlewareType] = ()


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    reply_type: Any = None  # None passes the reply's chunks to ``receive_chunk``.
    message: object = None
    body: Bytes = b""  # Sent if ``message`` is None.
    is_body_signed: bool = True
    before_chunk: UploadHook | None = None
    range_start: int = 0
    receive_chunk: Callable[[bytes], None] | None = None


def _get_expected_wait(url: URL) -> float:
    """Return for how many seconds a healthy node may hold back its reply."""
    wait_ms = url.query.get("wait_ms", "")
    return int(wait_ms) / 1000 if wait_ms.isdecimal() else 0.0


class Attempt:
    """One try of an operation, whose requests all go to the same node."""

    def __init__(self, connection: "Connection", node_index: int) -> None:
        self.node_index = node_index
        self.node_url = connection.node_urls[node_index]
        self._connection = connection
        self._link = connection.options.link
        self._active_at = time.monotonic()
        self._local_wait_count = 0
        self.upload_duration_s = 0.0  # What a failover would have to repeat.
        self.expected_wait_s = 0.0
        self.tcp_socket: socket.socket | None = None  # Of the current request.
        self._hook_error: Exception | None = None

    def get_idle_duration(self) -> float:
        """Return for how many seconds this attempt has waited on the node with no byte sent or received."""
        return 0.0 if self._local_wait_count else time.monotonic() - self._active_at

    async def send_request(self, request: Request) -> Any:
        """Return the decoded reply, or None if it is empty. Raises ``RefusalError`` for an error reply."""
        exchange = Exchange(self.node_index, request.method, request.target, request.message, time.monotonic())
        self.tcp_socket, token = None, socket_observer.set(self._record_socket)
        try:
            await self._run_exchange(request, exchange)
        except NETWORK_ERRORS as error:
            exchange.error = _URL_CREDENTIALS_PATTERN.sub("://", f"{type(error).__name__}: {error}")
            if self._hook_error is not None:
                raise self._hook_error from None
            raise UnavailableError(exchange.error) from error
        except BaseException as error:
            exchange.error = str(error) or type(error).__name__
            raise
        finally:
            socket_observer.reset(token)
            exchange.ended_at = time.monotonic()
            if self._connection.options.observer is not None:
                self._connection.options.observer(exchange)
        return exchange.reply

    def _record_socket(self, connection: socket.socket) -> None:
        self.tcp_socket = connection

    async def _run_exchange(self, request: Request, exchange: Exchange) -> None:
        credentials = self._connection.credentials
        body = memoryview(request.body if request.message is None else encode_message(request.message)).cast("B")
        body_hash = hash_bytes(body) if request.is_body_signed and request.method != "GET" else None
        claim = RequestClaim(credentials.identity.public_key, request.method, request.target, body_hash)
        headers = {"Authorization": build_authorization(credentials.key, claim)}
        headers |= build_interim_headers(max(1, int(self._connection.idle_timeout_s / 3)))
        if request.range_start:
            headers["Range"] = f"bytes={request.range_start}-"
        data: bytes | AsyncIterator[memoryview] | None
        if len(body) > MAX_INLINE_BODY_BYTES or (body and request.before_chunk is not None):
            headers["Content-Length"] = str(len(body))
            data = self._generate_chunks(body, request.before_chunk, exchange)
        else:
            data = bytes(body) or None
            exchange.sent_bytes, exchange.sent_at = len(body), time.monotonic()
        url = URL(self.node_url + request.target, encoded=True)
        self.expected_wait_s, self._active_at = _get_expected_wait(url), time.monotonic()
        session, middlewares = self._connection.get_session(), self._connection.options.middlewares
        async with session.request(
            request.method, url, data=data, headers=headers, allow_redirects=False, middlewares=middlewares
        ) as response:
            exchange.status, self._active_at = response.status, time.monotonic()
            self._connection.monitor.record_advice(response.headers)
            self._connection.node_release = parse_release(response.headers.get(RELEASE_HEADER))
            await self._read_reply(request, response, exchange)

    async def _generate_chunks(
        self, body: memoryview, before_chunk: UploadHook | None, exchange: Exchange
    ) -> AsyncIterator[memoryview]:
        """Large chunks save CPU time on a fast link. On a slow one, small chunks let the watchdog see progress."""
        size_limit = self._link.uplink.chunk_size
        if self._connection.credentials.identity.ca_certificate is not None:
            size_limit = min(size_limit, MAX_TLS_CHUNK_BYTES)
        if before_chunk is not None:
            size_limit = min(size_limit, max(INITIAL_CHUNK_BYTES, len(body) // 16))
        offset, chunk_size = 0, INITIAL_CHUNK_BYTES
        while offset < len(body):
            if before_chunk is not None:
                try:
                    await self._wait_locally(before_chunk(offset))
                except Exception as error:
                    self._hook_error = error  # aiohttp reports it as a connection error.
                    raise
            chunk = body[offset : offset + min(chunk_size, size_limit)]
            await self._wait_locally(self._link.uplink.wait_for_bytes(len(chunk)))
            exchange.sent_bytes += len(chunk)
            exchange.sent_at = started_at = time.monotonic()
            yield chunk
            offset += len(chunk)
            self.upload_duration_s = time.monotonic() - exchange.started_at
            if offset > SOCKET_BUFFER_BYTES:
                self._connection.monitor.record_progress(self.node_index)
            is_fast = time.monotonic() - started_at < CHUNK_DURATION_S
            chunk_size = 2 * len(chunk) if is_fast else max(INITIAL_CHUNK_BYTES, len(chunk) // 4)

    async def _read_reply(self, request: Request, response: aiohttp.ClientResponse, exchange: Exchange) -> None:
        is_success = 200 <= response.status < 300
        if is_success and request.receive_chunk is not None:
            if request.range_start and response.status != 206:
                raise UnavailableError(f"the reply to a Range request has status {response.status}, expected 206")
            await self._read_chunks(response, request.receive_chunk, exchange)
            return
        content = bytearray()

        def append_chunk(chunk: bytes) -> None:
            content.extend(chunk)
            if len(content) > MAX_REPLY_BYTES:
                raise UnavailableError(f"the reply exceeds the limit of {MAX_REPLY_BYTES} bytes")

        await self._read_chunks(response, append_chunk, exchange)
        if response.status == 204:
            return
        try:
            exchange.reply = decode_reply(response.status, response.headers, content, request.reply_type)
        except RefusalError as error:
            # A proxy or a load balancer can answer in place of the node.
            if response.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
                raise _ProxyLimitError(
                    f"a proxy refused a body of {memoryview(request.body).nbytes} bytes with HTTP status 413; "
                    "raise its body size limit"
                ) from error
            raise UnavailableError(f"unexpected reply with HTTP status {response.status}: {error.message}") from error
        if isinstance(exchange.reply, Refusal):
            raise RefusalError(exchange.reply.reason, exchange.reply.message)
        if isinstance(exchange.reply, SubmissionStatus) and exchange.reply.challenge is not None:
            share_s = exchange.reply.challenge.timeout_ms / 1000 / ATTEMPTS_PER_CHALLENGE
            self._connection.idle_timeout_s = min(max(share_s, MIN_IDLE_S), MAX_IDLE_S)

    async def _read_chunks(
        self, response: aiohttp.ClientResponse, receive_chunk: Callable[[bytes], None], exchange: Exchange
    ) -> None:
        # Unlike readany, readchunk does not copy the buffered chunks into one.
        while not response.content.at_eof():
            chunk, _ = await response.content.readchunk()
            exchange.received_bytes += len(chunk)
            await self._wait_locally(self._link.downlink.wait_for_bytes(len(chunk)))
            receive_chunk(chunk)

    async def _wait_locally(self, delay: Awaitable[None]) -> None:
        """Await a delay that the client causes itself, and record activity."""
        self._local_wait_count += 1
        try:
            await delay
        finally:
            self._local_wait_count -= 1
            self._active_at = time.monotonic()


class _StallError(UnavailableError):
    """An attempt was abandoned because its node stopped responding."""


class _IdleConnectionError(_StallError):
    """The node is ready, but a firewall or a proxy may have dropped the connection without closing it."""


class _ProxyLimitError(UnavailableError):
    """The same request cannot succeed on this node, but another node may be behind another proxy."""


class Connection:
    """Runs operations on one node at a time, and stays on that node until it fails."""

    def __init__(self, credentials: Credentials, options: ClientOptions) -> None:
        self.credentials = credentials
        self.options = options
        self.monitor = options.monitor or NodeMonitor(credentials.identity, options.proxy)
        self._session: aiohttp.ClientSession | None = None
        self._node_order: list[int] = []
        self._warned_at = float("-inf")
        self.node_urls = tuple(credentials.identity.node_urls)
        self.node_index = self._rank = 0
        self.node_release: str | None = None  # As the latest reply reports it.
        self.idle_timeout_s = MAX_IDLE_S
        self.select_node(int(credentials.key.public_key[:8], 16))

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
        if self.options.monitor is None:
            await self.monitor.close()

    def get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = create_session(
                self.credentials.identity, self.options.proxy, self.options.link.max_unsent_bytes
            )
        return self._session

    def set_node_urls(self, urls: Sequence[str]) -> None:
        """Use another list of nodes from the next attempt on."""
        if tuple(urls) != self.node_urls:
            self.node_urls = tuple(urls)
            self.monitor.set_node_urls(urls)
            self.select_node(self._rank)

    def select_node(self, rank: int) -> None:
        """Move to the first usable node for ``rank``. Consecutive ranks spread evenly, also after a node fails."""
        self._rank, node_count = rank, len(self.node_urls)
        cycle, first = divmod(rank, node_count)
        others = [(first + 1 + (cycle + step) % (node_count - 1)) % node_count for step in range(node_count - 1)]
        self._node_order = [first, *others]
        self.node_index = self._find_usable_node(self._node_order)

    def leave_node(self, node_index: int) -> None:
        """Move to the next usable node, unless a concurrent operation has already left ``node_index``."""
        if self.node_index == node_index:
            start = self._node_order.index(node_index) + 1
            candidates = (self._node_order[start:] + self._node_order[: start - 1]) or [node_index]
            self.node_index = self._find_usable_node(candidates)

    def _find_usable_node(self, candidates: list[int]) -> int:
        return min(candidates, key=lambda index: (self.monitor.is_suspected(index), self.monitor.is_avoided(index)))

    def _should_avoid_node(self, node_index: int) -> bool:
        """A site that can reach no better node stays, and so does a client that never fails over."""
        monitor = self.monitor
        if self.options.retry_timeout_s == 0 or not monitor.is_avoided(node_index):
            return False
        return any(not monitor.is_suspected(index) and not monitor.is_avoided(index) for index in self._node_order)

    async def run_operation(self, operation: Callable[[Attempt], Awaitable[T]]) -> T:
        """Retry ``operation``, which must be idempotent, until it returns or fails for a permanent reason."""
        errors: dict[str, RefusalError] = {}
        failure_count = node_failure_count = stall_count = 0
        first_failure_at: float | None = None
        while True:
            if self._should_avoid_node(self.node_index):
                self.leave_node(self.node_index)
            attempt = Attempt(self, self.node_index)
            try:
                # Each stall doubles the timeouts, so that an operation completes on a cluster that is only slow.
                return await self._supervise_attempt(attempt, operation, 2 ** min(stall_count, 4))
            except RefusalError as error:
                if not error.reason.is_retryable:
                    raise
                errors[attempt.node_url] = failure = error
            if all(isinstance(errors.get(url), _ProxyLimitError) for url in self.node_urls):
                raise RefusalError(Reason.REQUEST_TOO_LARGE, failure.message)
            first_failure_at = first_failure_at or time.monotonic()
            self._check_retry_timeout(time.monotonic() - first_failure_at, failure, errors)
            failure_count += 1
            node_failure_count += 1
            stall_count += isinstance(failure, _StallError)
            if await self._should_leave_node(attempt.node_index, failure, node_failure_count):
                self.leave_node(attempt.node_index)
                node_failure_count = 0
            if failure_count > 1:
                backoff_s = min(MAX_BACKOFF_S, MIN_BACKOFF_S * 1.5 ** min(failure_count - 2, 16))
                await asyncio.sleep(backoff_s * random.uniform(0.5, 1.0))

    def _check_retry_timeout(self, duration_s: float, failure: RefusalError, errors: dict[str, RefusalError]) -> None:
        """Raise once ``duration_s`` reaches the retry timeout. Without a timeout, log the causes periodically."""
        timeout_s = self.options.retry_timeout_s
        causes = "; ".join(f"{url}: {error.message}" for url, error in sorted(errors.items()))
        if timeout_s is None:
            if duration_s >= FIRST_WARNING_DELAY_S and time.monotonic() - self._warned_at >= WARNING_INTERVAL_S:
                self._warned_at = time.monotonic()
                logger.warning("no node is available; retrying", duration_s=round(duration_s), cause=causes)
        elif duration_s >= timeout_s:
            message = f"no node completed the request within {timeout_s:g} s ({causes})"
            if failure.reason == Reason.UNAVAILABLE:
                raise UnavailableError(message)
            raise RefusalError(failure.reason, message)

    async def _should_leave_node(self, node_index: int, failure: RefusalError, node_failure_count: int) -> bool:
        """A node that may be ready gets a second attempt: an upload resumes only on the node that has its bytes."""
        if failure.reason in (Reason.OFFSET_MISMATCH, Reason.RATE_LIMITED):
            return node_failure_count >= 8
        if isinstance(failure, _IdleConnectionError):
            return node_failure_count >= 2
        if isinstance(failure.__cause__, aiohttp.ClientConnectorError):
            self.monitor.suspect_node(node_index)
            return True
        is_refused_by_node = failure.reason in (Reason.NODE_BUSY, Reason.STORAGE_FULL)
        if isinstance(failure, _StallError | _ProxyLimitError) or is_refused_by_node or node_failure_count >= 2:
            return True
        return failure.__cause__ is None and await self.monitor.detect_failure(node_index)

    async def _supervise_attempt(
        self, attempt: Attempt, operation: Callable[[Attempt], Awaitable[T]], timeout_factor: int
    ) -> T:
        work = asyncio.ensure_future(operation(attempt))
        watchdog = asyncio.create_task(self._wait_for_stall(attempt, timeout_factor))
        try:
            await asyncio.wait([work, watchdog], return_when=asyncio.FIRST_COMPLETED)
            if work.done():
                return work.result()
            raise watchdog.result()
        finally:
            watchdog.cancel()
            if work.cancel():
                await asyncio.gather(work, return_exceptions=True)

    async def _wait_for_stall(self, attempt: Attempt, timeout_factor: int) -> _StallError:
        grace_period_s, node_index = GRACE_PERIOD_S * timeout_factor, attempt.node_index
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            idle_s = attempt.get_idle_duration()
            timeout_s = attempt.expected_wait_s + self.idle_timeout_s * timeout_factor
            if idle_s >= timeout_s and (
                idle_s >= MAX_PROCESSING_S or measure_receive_idle_time(attempt.tcp_socket) >= timeout_s
            ):
                return _IdleConnectionError(f"the connection carried no byte for {idle_s:.1f} s")
            # A transfer that advances is probed too: the reply says whether the node is slow.
            extra_timeout_s = min(attempt.upload_duration_s, MAX_UPLOAD_EXTRA_TIMEOUT_S)
            started_at = time.monotonic()
            has_failed = await self.monitor.detect_failure(node_index, grace_period_s, extra_timeout_s)
            if self._should_avoid_node(node_index):
                return _StallError("the pool reports that the node is slow or lost")
            idle_s = attempt.get_idle_duration()
            if idle_s < max(PROBE_INTERVAL_S, time.monotonic() - started_at):
                continue
            # A machine that lost power closed no connection, so the reply to this attempt would never arrive.
            if has_failed or self.monitor.has_recovered(node_index, time.monotonic() - idle_s):
                return _StallError(f"the node made no progress for {idle_s:.1f} s")
