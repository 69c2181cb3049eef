"""A lock in etcd that lets one task of one node at a time change the members or defragment."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from coframe.concurrency.tasks import start_task
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import MetadataStore, ValuePrefix

LOCK_KEY = "supervisor/lock"
RENEWAL_INTERVAL_S = 0.5
TAKEOVER_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.05
RELEASED_OWNER = "none"

_ACTIVE_TOKENS: set[str] = set()  # Of the locks that this process is acquiring or holding.


class _Holder(NamedTuple):
    owner: str
    token: str
    timeout_s: float


def _parse_holder(value: bytes | None) -> _Holder:
    """A pool of release 0.2.0 has stored only ``OWNER/NONCE``."""
    owner, *fields = (value.decode() if value else RELEASED_OWNER).split("/")
    return _Holder(owner, fields[0], float(fields[2])) if len(fields) == 3 else _Holder(owner, "", TAKEOVER_TIMEOUT_S)


class ClusterLock:
    """The value is ``OWNER/TOKEN/NONCE/TIMEOUT_S`` and never repeats, so a delayed copy of a write changes nothing.

    Another node takes the lock over once the value has not changed for ``timeout_s``. A paused holder can lose it, so
    the holder calls ``renew`` before each change of the members, and each write expects ``build_condition``.
    """

    def __init__(self, store: MetadataStore, node_index: int, timeout_s: float | None = None) -> None:
        self._store = store
        self._holder = _Holder(f"node-{node_index}", secrets.token_hex(8), timeout_s or TAKEOVER_TIMEOUT_S)
        self._value: bytes | None = None
        self._mutex = asyncio.Lock()

    @asynccontextmanager
    async def hold(self, releases_after_error: bool = True) -> AsyncIterator[None]:
        """Acquire the lock and keep renewing it. A takeover cancels the block, and raises ``UnavailableError``."""
        _ACTIVE_TOKENS.add(self._holder.token)
        try:
            await self._acquire()
            async with self._renew_in_background():
                yield
        except Exception:
            if releases_after_error:
                await self._release()
            raise
        else:
            await self._release()
        finally:
            _ACTIVE_TOKENS.discard(self._holder.token)

    def build_condition(self) -> dict[str, bytes | None]:
        """Return the expected values of a transaction that may commit only while this lock is held."""
        return {LOCK_KEY: ValuePrefix(f"{self._holder.owner}/{self._holder.token}/".encode())}

    async def renew(self) -> None:
        if not await self._swap_value(self._holder.owner):
            raise self._build_takeover_error()

    def _build_takeover_error(self) -> UnavailableError:
        return UnavailableError(f"another node has taken over {LOCK_KEY} from {self._holder.owner}")

    async def _acquire(self) -> None:
        """Wait until the lock is free, was abandoned by this node, or has not been renewed in time."""
        changed_at = time.monotonic()
        while True:
            if (value := await self._store.get(LOCK_KEY)) != self._value:
                self._value, changed_at = value, time.monotonic()
            holder = _parse_holder(value)
            if holder.owner == self._holder.owner:
                is_free = holder == self._holder or holder.token not in _ACTIVE_TOKENS
            else:
                is_free = holder.owner == RELEASED_OWNER or time.monotonic() - changed_at > holder.timeout_s
            if is_free and await self._swap_value(self._holder.owner):
                return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _release(self) -> None:
        if _parse_holder(self._value) == self._holder:
            with suppress(UnavailableError):  # The lock then expires.
                await self._swap_value(RELEASED_OWNER)

    @asynccontextmanager
    async def _renew_in_background(self) -> AsyncIterator[None]:
        async def renew_until_takeover() -> None:
            is_held = True
            while is_held:
                await asyncio.sleep(RENEWAL_INTERVAL_S)
                with suppress(UnavailableError):
                    is_held = await self._swap_value(self._holder.owner)
            interruption.reschedule(0)

        try:
            async with asyncio.timeout(None) as interruption:
                renewal = start_task(renew_until_takeover())
                try:
                    yield
                finally:
                    renewal.cancel()
        except TimeoutError:
            if interruption.expired():
                raise self._build_takeover_error() from None
            raise

    async def _swap_value(self, owner: str) -> bool:
        async with self._mutex:
            value = f"{owner}/{self._holder.token}/{secrets.token_hex(8)}/{self._holder.timeout_s:g}".encode()
            while not await self._store.transact({LOCK_KEY: self._value}, {LOCK_KEY: value}):
                if (current := await self._store.get(LOCK_KEY)) == value:
                    break
                if _parse_holder(current) != self._holder:
                    return False
                self._value = current  # An earlier write of this lock committed after its timeout or cancellation.
            self._value = value
            return True
