"""One authenticated request, with bounded reads of its parameters and body."""

import asyncio
import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from enum import StrEnum
from typing import TypeVar

from aiohttp import web

from coframe.node.api.admission import MAX_CONTACT_AGE_S
from coframe.node.api.bodies import BODY_IDLE_TIMEOUT_S, InterruptedTransferError, RequestBody
from coframe.node.api.context import ApiContext
from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.mode import AdoptingLog
from coframe.node.recovery.pool_log import PoolLog, RecoveringError
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import decode_message, hash_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import READER_ROLES, Member, Role
from coframe.storage.blobs.ingest import READ_INTERVAL_S

MAX_MESSAGE_SIZE = 16 << 10
MAX_INLINE_HASH_SIZE = 1 << 20  # A larger body is hashed in a thread.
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
        is_small = len(body) <= MAX_INLINE_HASH_SIZE
        actual_hash = hash_bytes(body) if is_small else await asyncio.to_thread(hash_bytes, body)
        if self.check_caller is not None:
            await self.check_caller()
        if actual_hash != expected_hash:
            message = f"the body has hash {actual_hash}, but the Authorization header signs {expected_hash}"
            raise RefusalError(Reason.UNAUTHENTICATED, message)
        return body

    async def read_message(self, message_type: type[T], size_limit: int = MAX_MESSAGE_SIZE) -> T:
        return decode_message(await self.read_body(size_limit), message_type)


class PoolState(StrEnum):
    """How current the stored members are, by which a node authenticates a caller."""

    SERVING = "serving"  # They are current, also while a revision is withheld.
    RECOVERING = "recovering"  # They are those of the newest known log. A witness may hold a later one.
    ADOPTING = "adopting"  # The nodes have yet to read that log, which restored ones can only after `pool reconcile`.

    @classmethod
    def from_log_state(cls, state: LogState) -> "PoolState":
        if state.is_serving:
            return cls.SERVING
        return cls.ADOPTING if isinstance(state.mode, AdoptingLog) else cls.RECOVERING


SERVING_STATE = frozenset({PoolState.SERVING})
ANY_STATE = frozenset(PoolState)


async def require_pool_state(log: PoolLog, states: frozenset[PoolState]) -> None:
    """Raise ``RecoveringError`` unless the pool is in one of ``states``."""
    if PoolState.from_log_state(log.state) in states:
        return
    # This process's copy may lag behind the end of a recovery, so only the store can justify a refusal.
    if PoolState.from_log_state(await log.refresh()) not in states:
        raise RecoveringError


@dataclass(frozen=True)
class Route:
    """``handler`` returns a response, or a message to send as JSON.

    Outside ``SERVING_STATE`` the caller may be a former member. So only a route that a recovery needs has other
    ``states``, and it neither serves a delta or a report nor makes a change that the adopted log cannot void.
    """

    method: str
    path: str
    roles: frozenset[Role]
    handler: Callable[[Call, Member], Awaitable[object]]
    states: frozenset[PoolState] = SERVING_STATE  # In any other, the request gets ``RecoveringError``.
    admits_revoked: bool = False  # The handler then decides what the last key of a revoked site may do.
    unenrolled_handler: Callable[[Call], Awaitable[object]] | None = None  # For a key that no member holds.


ANY_ROLE = frozenset(Role)
SITE_ROLE = frozenset({Role.SITE})
ADMINISTRATOR_ROLE = frozenset({Role.ADMINISTRATOR})
STATUS_READER_ROLES = READER_ROLES
MONITORING_ROLES = READER_ROLES | {Role.VIEWER}  # A handler must tell a viewer nothing about one site.
