"""One authenticated request, with bounded reads of its parameters and body."""

import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from aiohttp import web

from coframe.node.api.admission import MAX_CONTACT_AGE_S
from coframe.node.api.bodies import BODY_IDLE_TIMEOUT_S, InterruptedTransferError, RequestBody
from coframe.node.api.context import ApiContext
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import decode_message, hash_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import READER_ROLES, Member, Role
from coframe.storage.blobs.ingest import READ_INTERVAL_S

MAX_MESSAGE_SIZE = 16 << 10
MIN_BODY_BYTES_PER_S = 2000  # The mean after ``BODY_IDLE_TIMEOUT_S``. It bounds a body's total time.
_COUNT_PATTERN = re.compile(r"[0-9]{1,15}")

T = TypeVar("T")


@dataclass(frozen=True)
class Call:
    """A request with a valid signature. The key need not belong to a member."""

    context: ApiContext
    request: web.Request
    public_key: str
    body_hash: str | None
    check_caller: Callable[[], Awaitable[object]] | None = None  # Raises if the key has lost its access.

    def get_count(self, name: str, default: int | None = None) -> int:
        """Return the path or query parameter ``name`` as a non-negative integer."""
        text = self.request.match_info.get(name, self.request.query.get(name))
        if text is None and default is not None:
            return default
        if text is None or not _COUNT_PATTERN.fullmatch(text):
            message = f"parameter {name} is {text and text[:40]!a}, expected an integer of 1 to 15 digits"
            raise RefusalError(Reason.MALFORMED_REQUEST, message)
        return int(text)

    def get_wait_time_s(self) -> float:
        return min(self.get_count("wait_ms", 0), MAX_WAIT_MS) / 1000

    async def wait_until(self, predicate: Callable[[], bool]) -> None:
        """Long-poll the round state for up to ``wait_ms``. A node that is cut off sends the caller elsewhere."""
        view, timeout_s = self.context.view, self.get_wait_time_s()
        if not await view.changes.wait_until(lambda: predicate() or not view.has_contact, timeout_s) or not predicate():
            view.require_contact()

    def require_body_hash(self) -> str:
        if self.body_hash is None:
            raise RefusalError(Reason.UNAUTHENTICATED, "the Authorization header does not sign the body's hash")
        return self.body_hash

    def require_body_size(self, size_limit: int) -> int:
        size = self.request.content_length
        if size is None or size > size_limit:
            reason = Reason.MALFORMED_REQUEST if size is None else Reason.REQUEST_TOO_LARGE
            raise RefusalError(reason, f"Content-Length is {size}; it is required, and the limit is {size_limit}")
        return size

    async def read_body(self, size_limit: int) -> memoryview:
        expected_hash = self.require_body_hash()
        body = missing = allocate_buffer(self.require_body_size(size_limit))
        source = RequestBody(self.request)
        while missing:
            missing = missing[await source.read_into(missing, READ_INTERVAL_S) :]
            self.context.view.require_contact(MAX_CONTACT_AGE_S)
            if missing and source.wait_s > BODY_IDLE_TIMEOUT_S + source.received_size / MIN_BODY_BYTES_PER_S:
                raise InterruptedTransferError(
                    f"{source.received_size} bytes of the request body arrived in {source.wait_s:.0f} s; "
                    f"the minimum is {MIN_BODY_BYTES_PER_S} bytes a second after {BODY_IDLE_TIMEOUT_S:g} s"
                )
        if self.check_caller is not None:
            await self.check_caller()
        if (actual_hash := hash_bytes(body)) != expected_hash:
            message = f"the body has hash {actual_hash}, but the Authorization header signs {expected_hash}"
            raise RefusalError(Reason.UNAUTHENTICATED, message)
        return body

    async def read_message(self, message_type: type[T], size_limit: int = MAX_MESSAGE_SIZE) -> T:
        return decode_message(await self.read_body(size_limit), message_type)


@dataclass(frozen=True)
class Route:
    """``handler`` returns a response, or a message to send as JSON."""

    method: str
    path: str
    roles: frozenset[Role]
    handler: Callable[[Call, Member], Awaitable[object]]
    admits_revoked: bool = False  # The handler then decides what the last key of a revoked site may do.
    requires_serving: bool = False  # During a recovery, the request gets ``RecoveringError``.
    unenrolled_handler: Callable[[Call], Awaitable[object]] | None = None  # For a key that no member holds.


ANY_ROLE = frozenset(Role)
SITE_ROLE = frozenset({Role.SITE})
ADMINISTRATOR_ROLE = frozenset({Role.ADMINISTRATOR})
STATUS_READER_ROLES = READER_ROLES
MONITORING_ROLES = READER_ROLES | {Role.VIEWER}  # A handler must tell a viewer nothing about one site.
