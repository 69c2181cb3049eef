"""Signed HTTP requests to one node."""

import asyncio
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import replace
from http import HTTPStatus
from typing import Any

import aiohttp
from yarl import URL

from coframe.client.credentials import Credentials
from coframe.client.http_session import (
    NETWORK_ERRORS,
    create_session,
    describe_network_error,
    get_ssl_context,
    pause_reading,
    transport_observer,
)
from coframe.client.link import CHUNK_DURATION_S, MAX_TLS_CHUNK_BYTES
from coframe.client.node_monitor import NodeMonitor
from coframe.client.replies import decode_reply
from coframe.client.requests import ClientOptions, Exchange, Request, UploadHook
from coframe.protocol.api import SubmissionStatus
from coframe.protocol.authorization import (
    REQUEST_DIGEST_HEADER,
    RequestClaim,
    build_authorization,
    compute_request_digest,
)
from coframe.protocol.encoding import encode_message, hash_bytes
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.protocol.releases import RELEASE_HEADER, parse_release
from coframe.protocol.rounds import Refusal
from coframe.protocol.routing import (
    PREFERRED_NODE_HEADER,
    QUEUE_TIMEOUT_HEADER,
    build_interim_headers,
    parse_node_indices,
)
from coframe.storage.congestion import reset_connection

# A request to a ready node is sent again on a new connection after this long without a byte. Each retry doubles it.
MAX_IDLE_S = 10.0
MIN_IDLE_S = 2.0  # Twice the shortest interval between interim replies.
ATTEMPTS_PER_CHALLENGE = 4  # The idle timeout is at most the challenge timeout divided by this.
MAX_REPLY_BYTES = 64 << 20
MAX_INLINE_BODY_BYTES = 16 << 10
INITIAL_CHUNK_BYTES = 1 << 16
REQUEUE_DELAY_S = 0.05
SOCKET_BUFFER_BYTES = 8 << 20  # The kernels can accept this much of an upload to a node that is paused.
CLOCK_ADVICE = "Check this machine's clock, by which the node's certificate is not valid now."
_CERTIFICATE_TIME_ERROR_CODES = (9, 10)  # OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and X509_V_ERR_CERT_HAS_EXPIRED.


class ProxyLimitError(UnavailableError):
    """The same request cannot succeed on this node, but another node may be behind another proxy."""


class ClientState:
    """What all attempts of one client share, and what their replies update."""

    def __init__(self, credentials: Credentials, options: ClientOptions) -> None:
        self.credentials = credentials
        self.options = options
        self.monitor = options.monitor or NodeMonitor(credentials.current_identity, options.proxy, options.no_proxy)
        self.node_release: str | None = None  # As the latest reply reports it.
        self.idle_timeout_s = MAX_IDLE_S
        self.request_count = 0  # In progress, other than downloads.
        self._sessions: dict[bool, aiohttp.ClientSession] = {}
        self._request_counts: dict[aiohttp.ClientSession, int] = {}  # Of every open session, retired ones too.

    async def close(self) -> None:
        for session in list(self._request_counts):
            await session.close()
        if self.options.monitor is None:
            await self.monitor.close()

    def derive_options(self, retry_timeout_s: float | None) -> ClientOptions:
        """Return the options of a background client of the same site: it has its own connection, but this monitor."""
        return replace(self.options, retry_timeout_s=retry_timeout_s, observer=None, monitor=self.monitor)

    def retire_sessions(self) -> None:
        """Make all later requests use new connections. Those in progress continue."""
        self._sessions.clear()

    @asynccontextmanager
    async def use_session(self, is_download: bool) -> AsyncIterator[aiohttp.ClientSession]:
        """A session uses its connections in turn. Without the downloads it has one, so a submission stays on the API
        worker that has cached its slot, and its last answer finds the congestion window open.
        """
        if is_download not in self._sessions:
            options = self.options
            self._sessions[is_download] = create_session(
                self.credentials.identity, options.proxy, options.no_proxy, options.link.max_unsent_bytes
            )
        session, counts = self._sessions[is_download], self._request_counts
        counts[session] = counts.get(session, 0) + 1
        try:
            while retired := [item for item in counts if not counts[item] and item not in self._sessions.values()]:
                del counts[retired[0]]
                await retired[0].close()
            yield session
        finally:
            counts[session] -= 1


def _get_expected_wait(url: URL) -> float:
    """Return for how many seconds a healthy node may hold back its reply."""
    wait_ms = url.query.get("wait_ms", "")
    return int(wait_ms) / 1000 if wait_ms.isdecimal() else 0.0


class Attempt:
    """One try of an operation, whose requests all go to the same node."""

    def __init__(self, client: ClientState, node_index: int, node_url: str) -> None:
        self.node_index = node_index
        self.node_url = node_url
        self._client = client
        self._link = client.options.link
        self._active_at = time.monotonic()
        self._local_wait_count = 0
        self.upload_duration_s = 0.0  # Of the current request's body, so far.
        self.has_advanced = False  # Whether the operation's transfer is further than in any earlier attempt.
        self.is_download = False  # Whether the current request reads a blob.
        self.is_queued = False  # Whether it waits for its turn to upload, so that a move repeats no byte.
        self.expected_wait_s = 0.0
        self.tcp_socket: socket.socket | None = None  # Of the current request.
        self._transport: asyncio.Transport | None = None
        self.preferred_nodes: list[int] = []  # As the latest reply names them.
        self._hook_error: Exception | None = None

    def get_idle_duration(self) -> float:
        """Return for how many seconds this attempt has waited on the node with no byte sent or received."""
        return 0.0 if self._local_wait_count else time.monotonic() - self._active_at

    async def send_request(self, request: Request) -> Any:
        """Return the decoded reply, or None if it is empty. Raises ``RefusalError`` for an error reply."""
        while True:
            exchange = await self._send_once(request)
            if not self.is_download or exchange.status != HTTPStatus.ACCEPTED:
                return exchange.reply
            await asyncio.sleep(REQUEUE_DELAY_S)  # The node's queue is full, which is no failure.

    async def send_download(self, request: Request) -> None:
        """A cancellation resets the connection. TLS would otherwise receive the rest of the blob while it closes."""
        download = asyncio.create_task(self.send_request(request))
        try:
            await asyncio.shield(download)
        finally:
            if not download.done():
                self.reset_connection()
                download.cancel()
                await asyncio.gather(download, return_exceptions=True)

    async def _send_once(self, request: Request) -> Exchange:
        exchange = Exchange(self.node_index, request.method, request.target, request.message, time.monotonic())
        self.tcp_socket = self._transport = None
        self.is_download = request.receive_chunk is not None or request.uses_download_connection
        self._client.request_count += (own_count := not self.is_download)
        token = transport_observer.set(self._record_transport)
        try:
            await self._run_exchange(request, exchange)
        except NETWORK_ERRORS as error:
            exchange.error = describe_network_error(error)
            if getattr(getattr(error, "certificate_error", None), "verify_code", 0) in _CERTIFICATE_TIME_ERROR_CODES:
                exchange.error += f". {CLOCK_ADVICE}"
            if self._hook_error is not None:
                raise self._hook_error from None
            raise UnavailableError(exchange.error) from error
        except BaseException as error:
            exchange.error = str(error) or type(error).__name__
            raise
        finally:
            transport_observer.reset(token)
            self._client.request_count -= own_count
            exchange.ended_at = time.monotonic()
            if self._client.options.observer is not None:
                self._client.options.observer(exchange)
        return exchange

    def drop_unsent_bytes(self) -> None:
        if self.upload_duration_s:
            self.reset_connection()

    def reset_connection(self) -> None:
        if self._transport is not None:
            reset_connection(self._transport)

    def _record_transport(self, transport: asyncio.Transport) -> None:
        self._transport, self.tcp_socket = transport, transport.get_extra_info("socket")

    async def _run_exchange(self, request: Request, exchange: Exchange) -> None:
        credentials = self._client.credentials
        body = memoryview(request.body if request.message is None else encode_message(request.message)).cast("B")
        is_signed = request.is_body_signed and request.method != "GET"
        body_hash = (request.body_hash or hash_bytes(body)) if is_signed else None
        claim = RequestClaim(credentials.identity.pool_id, request.method, request.target, body_hash)
        headers = {"Authorization": build_authorization(credentials.key, claim)}
        headers |= build_interim_headers(interval_s := max(1, int(self._client.idle_timeout_s / 3)))
        if self.is_download:
            headers[QUEUE_TIMEOUT_HEADER] = str(interval_s)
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
        middlewares = self._client.options.middlewares
        ssl = get_ssl_context(credentials.trust_store.get_ca_certificate(credentials.identity.ca_certificate))
        async with (
            self._client.use_session(self.is_download) as session,
            session.request(
                request.method, url, data=data, headers=headers, allow_redirects=False, middlewares=middlewares, ssl=ssl
            ) as response,
        ):
            exchange.status, self._active_at = response.status, time.monotonic()
            self._check_request_digest(response, compute_request_digest(headers["Authorization"]))
            self._client.monitor.record_advice(response.headers)
            self.preferred_nodes = parse_node_indices(response.headers.get(PREFERRED_NODE_HEADER, ""))
            self._client.node_release = parse_release(response.headers.get(RELEASE_HEADER))
            await self._read_reply(request, response, exchange)

    def _check_request_digest(self, response: aiohttp.ClientResponse, expected_digest: str) -> None:
        """Refuse the reply to another request. Status 401 is exempt: a proxy may have replaced the Authorization."""
        digest = response.headers.get(REQUEST_DIGEST_HEADER, expected_digest)
        if digest != expected_digest and response.status != HTTPStatus.UNAUTHORIZED:
            self.reset_connection()  # Its next reply could be the one to this request.
            raise UnavailableError(
                f"a proxy returned the reply to another request: {REQUEST_DIGEST_HEADER} is {digest[:64]!a}, "
                f"expected {expected_digest!a}"
            )

    async def _generate_chunks(
        self, body: memoryview, before_chunk: UploadHook | None, exchange: Exchange
    ) -> AsyncIterator[memoryview]:
        """Large chunks save CPU time on a fast link. On a slow one, small chunks let the watchdog see progress."""
        size_limit = self._link.uplink.chunk_size
        if self._client.credentials.identity.ca_certificate is not None:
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
                self._client.monitor.record_progress(self.node_index)
            is_fast = time.monotonic() - started_at < CHUNK_DURATION_S
            chunk_size = 2 * len(chunk) if is_fast else max(INITIAL_CHUNK_BYTES, len(chunk) // 4)

    async def _read_reply(self, request: Request, response: aiohttp.ClientResponse, exchange: Exchange) -> None:
        is_success = 200 <= response.status < 300
        if is_success and request.receive_chunk is not None:
            if response.status == HTTPStatus.ACCEPTED:
                return
            if request.range_start and response.status != 206:
                raise UnavailableError(f"the reply to a Range request has status {response.status}, expected 206")
            await self._read_chunks(response, request.receive_chunk, exchange, is_blob=True)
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
                raise ProxyLimitError(
                    f"a proxy refused a body of {memoryview(request.body).nbytes} bytes with HTTP status 413; "
                    "raise its body size limit"
                ) from error
            raise UnavailableError(f"unexpected reply with HTTP status {response.status}: {error.message}") from error
        if isinstance(exchange.reply, Refusal):
            raise RefusalError(exchange.reply.reason, exchange.reply.message)
        if isinstance(exchange.reply, SubmissionStatus) and exchange.reply.challenge is not None:
            share_s = exchange.reply.challenge.timeout_ms / 1000 / ATTEMPTS_PER_CHALLENGE
            self._client.idle_timeout_s = min(max(share_s, MIN_IDLE_S), MAX_IDLE_S)

    async def _read_chunks(
        self,
        response: aiohttp.ClientResponse,
        receive_chunk: Callable[[bytes], None],
        exchange: Exchange,
        is_blob: bool = False,
    ) -> None:
        # Unlike readany, readchunk does not copy the buffered chunks into one.
        while not response.content.at_eof():
            chunk, _ = await response.content.readchunk()
            exchange.received_bytes += len(chunk)
            # After the reply's last byte, another request may be using the transport.
            should_pause = self._link.downlink.is_limited and not response.content.is_eof()
            with pause_reading(self._transport if should_pause else None):
                await self._wait_locally(self._link.downlink.wait_for_bytes(len(chunk)))
            if is_blob and chunk:
                self._link.record_download_progress()
            receive_chunk(chunk)

    async def _wait_locally(self, delay: Awaitable[None]) -> None:
        """Await a delay that the client causes itself, and record activity."""
        self._local_wait_count += 1
        try:
            await delay
        finally:
            self._local_wait_count -= 1
            self._active_at = time.monotonic()
