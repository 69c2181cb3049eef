"""One immutable file for each revision, to which the weights of all simulated sites on a machine are hard links.

Each site still downloads and verifies every update over its own link. Only the first to have it applies it, and only
one downloads a whole model.
"""

import asyncio
import os
import secrets
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np
from blake3 import blake3

from coframe.aggregation.update import UpdateCodec
from coframe.audit.trace_directory import TraceDirectory
from coframe.client.transport import PoolClient
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError
from coframe.site.client import PreparedSubmission
from coframe.site.weights import WeightsFile
from coframe.storage.async_locks import wait_for_file_lock

_SUFFIX = ".weights"


def _replace_by_link(source: Path, target: Path) -> None:
    target.unlink(missing_ok=True)
    os.link(source, target)


class SharedWeightsStore:
    """Processes share ``directory``, which is on the file system of their sites."""

    def __init__(self, directory: Path, thread_count: int) -> None:
        self._directory, self.thread_count = directory, thread_count

    async def link_weights(self, weights: BlobRef, target: Path, write_file: Callable[[Path], Awaitable[None]]) -> None:
        """Make ``target`` a link to ``weights``. If they are new, ``write_file`` verifies and writes them."""
        path = self._directory / f"{weights.digest}{_SUFFIX}"
        async with wait_for_file_lock(self._directory / "weights.lock"):
            if not path.exists():
                self._remove_unused_files()
                # The thread of a cancelled call can still be writing to its own path.
                await write_file(partial_path := self._directory / f"{secrets.token_hex(8)}.partial")
                partial_path.replace(path)
            _replace_by_link(path, target)

    def _remove_unused_files(self) -> None:
        for path in self._directory.glob(f"*{_SUFFIX}"):
            if path.stat().st_nlink == 1:
                path.unlink()


class SharedWeightsFile(WeightsFile):
    def __init__(self, directory: Path, store: SharedWeightsStore) -> None:
        super().__init__(directory)
        self._store = store

    def copy_file(self, path: Path) -> None:
        _replace_by_link(self._path, path)

    def share_start_weights(self, submission: PreparedSubmission) -> None:
        """Replace the copy in the trace of ``submission``, which started from these weights, unless it has a frame."""
        if submission.contributor.frame is None:
            self.copy_file(TraceDirectory(submission.directory).get_array_path("start_weights"))

    async def download_weights(self, pool: PoolClient, weights: BlobRef) -> None:
        await self._adopt_weights(weights, lambda path: pool.download_file(weights, path))

    async def download_update(
        self, pool: PoolClient, codec: UpdateCodec, update: BlobRef, weights: BlobRef, output: bytearray | None = None
    ) -> None:
        content = bytearray() if output is None else output
        await pool.download_chunks(update, lambda _, chunk: content.extend(chunk), is_update=True)
        await self._adopt_weights(
            weights, lambda path: asyncio.to_thread(self._apply_update, codec, content, weights, path)
        )

    def _apply_update(self, codec: UpdateCodec, update: Bytes, weights: BlobRef, path: Path) -> None:
        base_weights = self.get_weights()
        updated = np.empty_like(base_weights)
        codec.apply_and_measure_update(base_weights, update, updated, self._store.thread_count)
        content = updated.data.cast("B")
        if (digest := blake3(content, max_threads=self._store.thread_count).hexdigest()) != weights.digest:
            raise IntegrityError(f"the updated weights have hash {digest}, expected {weights.digest}")
        path.write_bytes(content)

    async def _adopt_weights(self, weights: BlobRef, write_file: Callable[[Path], Awaitable[None]]) -> None:
        await self._store.link_weights(weights, self._path, write_file)
        self._map_file(weights.size)
        self.digest = weights.digest
