"""A lock in etcd that lets one node at a time rejoin or defragment."""

import asyncio
import secrets
import time

from coframe.concurrency.tasks import start_task
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import MetadataStore

LOCK_KEY = "supervisor/lock"
RENEWAL_INTERVAL_S = 0.5
TAKEOVER_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.05
RELEASED_OWNER = "none"


class ClusterLock:
    """The value is ``OWNER/NONCE`` and never repeats, so a delayed copy of a write changes nothing."""

    def __init__(self, store: MetadataStore, node_index: int) -> None:
        self._store = store
        self._owner = f"node-{node_index}"
        self._value: bytes | None = None
        self._mutex = asyncio.Lock()

    async def _swap_value(self, owner: str) -> bool:
        async with self._mutex:
            value = f"{owner}/{secrets.token_hex(8)}".encode()
            is_written = await self._store.transact({LOCK_KEY: self._value}, {LOCK_KEY: value})
            if is_written or await self._store.get(LOCK_KEY) == value:
                self._value = value
                return True
            return False

    async def acquire(self) -> None:
        """Wait until the lock is free, is left from this node's earlier run, or has not been renewed in time."""
        changed_at = time.monotonic()
        while True:
            if (value := await self._store.get(LOCK_KEY)) != self._value:
                self._value, changed_at = value, time.monotonic()
            is_free = value is None or value.decode().partition("/")[0] in (RELEASED_OWNER, self._owner)
            is_expired = time.monotonic() - changed_at > TAKEOVER_TIMEOUT_S
            if (is_free or is_expired) and await self._swap_value(self._owner):
                return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def renew(self) -> None:
        if not await self._swap_value(self._owner):
            raise UnavailableError(f"another node has taken over {LOCK_KEY} from {self._owner}")

    async def renew_periodically(self) -> None:
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_S)
            await asyncio.shield(start_task(self.renew()))

    async def release(self) -> None:
        await self._swap_value(RELEASED_OWNER)
