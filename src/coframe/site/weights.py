"""The site's copy of one revision's weights: a mapped file that is updated in place."""

import asyncio
import mmap
import os
from contextlib import suppress
from pathlib import Path

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from coframe.aggregation.update import CHUNK_LENGTH, CHUNK_PREFIX_SIZE, UpdateCodec
from coframe.client.transport import PoolClient
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, hash_bytes
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.storage.files import PRIVATE_FILE_MODE

WEIGHTS_FILE_NAME = "weights.bin"


class UpdateStream:
    """Applies an update in place while it arrives, and hashes the result in the same pass over the weights."""

    def __init__(self, codec: UpdateCodec, weights: NDArray[np.int32], update_size: int) -> None:
        self._codec, self._weights, self._update_size = codec, weights, update_size
        self._start = 0  # The first weight that is not updated yet.
        self._buffer = bytearray()
        self._hasher = blake3()

    def apply_bytes(self, data: Bytes) -> None:
        """Take the next bytes of the update. Raises ``IntegrityError`` if they are malformed."""
        self._buffer += data
        while len(self._buffer) >= CHUNK_PREFIX_SIZE and self._start < len(self._weights):
            prefix = self._buffer[:CHUNK_PREFIX_SIZE]
            size = self._codec.get_chunk_size(prefix, self._start, len(self._weights), self._update_size)
            if len(self._buffer) < size:
                return
            weights = self._weights[self._start : self._start + CHUNK_LENGTH]
            self._codec.apply_part(weights, self._buffer[:size], weights)
            self._hasher.update(weights.data.cast("B"))
            self._start += len(weights)
            del self._buffer[:size]

    def get_digest(self) -> str:
        return self._hasher.hexdigest()


class WeightsFile:
    """The file is never fsynced. It is hashed before each use, and a damaged file costs one download."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / WEIGHTS_FILE_NAME
        self._buffer = memoryview(bytearray())
        self.digest: str | None = None  # None while the content is unverified.

    def load_file(self) -> None:
        if self._path.exists() and (size := self._path.stat().st_size):
            self._map_file(size)
            self.digest = hash_bytes(self._buffer)

    def verify_content(self) -> None:
        """Hash the file again. The mapping is shared, so any write to the file changes the weights."""
        if self.digest is None:
            return
        if not self._path.exists() or self._path.stat().st_size != len(self._buffer):
            self._buffer, self.digest = memoryview(bytearray()), None  # A read past the file's end raises SIGBUS.
        elif hash_bytes(self._buffer) != self.digest:
            self.digest = None

    def get_weights(self) -> NDArray[np.int32]:
        """Return a read-only view, whose content changes with the next download."""
        if self.digest is None:
            raise CoframeError(f"{self._path} holds no verified weights")
        return np.frombuffer(self._buffer.toreadonly(), np.int32)

    def copy_file(self, path: Path) -> None:
        """Like the file itself, the copy is not fsynced. A failure leaves none, so that it uses no space."""
        try:
            # Overwriting the cached pages of an earlier copy is many times cheaper than allocating new ones.
            with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, PRIVATE_FILE_MODE), "wb") as file:
                file.write(self._buffer)
                file.truncate()
        except OSError:
            path.unlink(missing_ok=True)
            raise

    async def download_weights(self, pool: PoolClient, weights: BlobRef) -> None:
        self.digest = None
        if len(self._buffer) != weights.size:
            await asyncio.to_thread(self._map_file, weights.size)
        await pool.download_into(weights, self._buffer)
        self.digest = weights.digest

    async def download_update(
        self, pool: PoolClient, codec: UpdateCodec, update: BlobRef, weights: BlobRef, output: bytearray | None = None
    ) -> None:
        """Apply ``update`` in place, and store it in the empty ``output``.

        Raises ``IntegrityError`` unless the result is ``weights``.
        """
        stream = UpdateStream(codec, np.frombuffer(self._buffer, np.int32), update.size)

        def apply_chunk(_offset: int, data: bytes) -> None:
            self.digest = None  # A download that fails before its first byte leaves the weights usable.
            stream.apply_bytes(data)
            if output is not None:
                output.extend(data)

        await pool.download_chunks(update, apply_chunk, is_update=True)
        if (digest := stream.get_digest()) != weights.digest:
            raise IntegrityError(f"the updated weights have hash {digest}, expected {weights.digest}")
        self.digest = digest

    def _map_file(self, size: int) -> None:
        if self._path.exists() and self._path.stat().st_size != size:
            self._path.unlink()  # Truncating the file would invalidate the views that callers still hold.
        descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, PRIVATE_FILE_MODE)
        try:
            # Without allocated blocks, a store to the mapping raises SIGBUS when the disk is full.
            os.posix_fallocate(descriptor, 0, size)
            mapping = mmap.mmap(descriptor, size)
            # After each writeback, the first store to a page faults. Some kernels and file systems can use 2 MB pages.
            with suppress(OSError):
                mapping.madvise(mmap.MADV_HUGEPAGE)
            self._buffer = memoryview(mapping)
        finally:
            os.close(descriptor)
