"""What a client sends, how it sends it, and what it records of each request."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

import aiohttp

from coframe.client.link import Link
from coframe.client.node_monitor import NodeMonitor
from coframe.protocol.encoding import Bytes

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
    retry_timeout_s: float | None = 30.0  # From the first failure since an operation's progress; None never gives up.
    proxy: str | None = None
    link: Link = field(default_factory=Link)
    observer: Callable[[Exchange], None] | None = None  # Called when each request ends, in any way.
    monitor: NodeMonitor | None = None  # A shared monitor, which its creator closes.
    middlewares: Sequence[aiohttp.ClientMiddlewareType] = ()
    outage_advice: str | None = None  # Logged with the causes while no node is available.
    no_proxy: str = ""  # The nodes that are reached without ``proxy``, in the syntax of NO_PROXY.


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
    body_hash: str | None = None  # Signed in place of the hash of ``body``, which then is a suffix of that content.
    uses_download_connection: bool = False  # As a request with ``receive_chunk`` always does.
