"""Reads of evicted blobs, which can take longer than the requests that ask for them."""

import asyncio
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext

from coframe.concurrency.tasks import start_task
from coframe.protocol.blobs import BlobRef
from coframe.storage.blobs.archive import Archive

CONCURRENT_READ_COUNT = 8
RESULT_LIFETIME_S = 30.0


class ArchiveReader:
    """A read continues after its caller is cancelled, and the newest result stays in memory for a repeated request."""

    def __init__(self, archive: Archive) -> None:
        self.apply_backoff: Callable[[], AbstractContextManager[None]] = nullcontext  # Entered for each read.
        self._archive = archive
        self._permits = asyncio.Semaphore(CONCURRENT_READ_COUNT)
        self._tasks: dict[BlobRef, asyncio.Task[memoryview | None]] = {}
        self._results: dict[BlobRef, memoryview] = {}  # At most one.

    async def read_blob(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content, or None if the object is missing or corrupt."""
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
                data = await self._archive.read_blob(blob)
            if data is not None:
                self._results.clear()
                self._results[blob] = data
                asyncio.get_running_loop().call_later(RESULT_LIFETIME_S, self._results.pop, blob, None)
            return data
        finally:
            del self._tasks[blob]
            self._permits.release()
