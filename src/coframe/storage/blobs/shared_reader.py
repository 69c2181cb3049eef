"""Reads of evicted or derived blobs, which can take longer than the requests that ask for them."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, nullcontext

from coframe.concurrency.tasks import start_task
from coframe.protocol.blobs import BlobRef

RESULT_LIFETIME_S = 30.0


class SharedReader:
    """A read continues after its caller is cancelled, and the newest result stays in memory for a repeated request."""

    def __init__(self, read_blob: Callable[[BlobRef], Awaitable[memoryview | None]], concurrent_count: int) -> None:
        self.apply_backoff: Callable[[], AbstractContextManager[None]] = nullcontext  # Entered for each read.
        self._read_blob = read_blob
        self._permits = asyncio.Semaphore(concurrent_count)
        self._tasks: dict[BlobRef, asyncio.Task[memoryview | None]] = {}
        self._results: dict[BlobRef, memoryview] = {}  # At most one.

    async def read_blob(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content, or None if it is missing or corrupt."""
        if blob in self._results:
            return self._results[blob]
        if blob not in self._tasks:
            await self._permits.acquire()
            if blob in self._tasks:
                self._permits.release()
            else:
                self._tasks[blob] = start_task(self._read_and_keep(blob))
        return await asyncio.shield(self._tasks[blob])

    async def close(self) -> None:
        await asyncio.gather(*(task for task in list(self._tasks.values()) if task.cancel()), return_exceptions=True)

    async def _read_and_keep(self, blob: BlobRef) -> memoryview | None:
        try:
            with self.apply_backoff():
                data = await self._read_blob(blob)
            if data is not None:
                self._results.clear()
                self._results[blob] = data
                asyncio.get_running_loop().call_later(RESULT_LIFETIME_S, self._results.pop, blob, None)
            return data
        finally:
            del self._tasks[blob]
            self._permits.release()
