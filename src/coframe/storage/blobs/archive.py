"""The archive: whole blobs in an S3-compatible bucket or a shared directory, under ``v1/ROUND/KIND/DIGEST``."""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path
from typing import Any

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.storage.blobs.file_io import list_names, read_range, run_compute_task, run_disk_task
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.files import create_directory, write_file_atomically

S3_SCHEME = "s3://"
S3_PART_SIZE = 5 << 20  # The smallest that S3 allows. obstore's timeout covers a request with its whole body.
S3_CONCURRENCY = 4
S3_REQUEST_TIMEOUT = timedelta(seconds=120)  # So any link above 1.4 Mbit/s suffices, whatever the object's size.


def format_round_prefix(round_number: int) -> str:
    return f"v1/{round_number}"


def format_key(blob: BlobRef) -> str:
    return f"{format_round_prefix(blob.round_number)}/{blob.kind}/{blob.digest}"


class Archive(ABC):
    """Every failure is a ``RefusalError``."""

    async def read_blob(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content, or None if the object is missing or corrupt."""
        data = await self._read_object(format_key(blob), blob.size)
        return data if data is not None and await run_compute_task(hash_bytes, data) == blob.digest else None

    @abstractmethod
    async def write_blob(self, blob: BlobRef, data: memoryview) -> None: ...

    @abstractmethod
    async def delete_blob(self, blob: BlobRef) -> None: ...

    @abstractmethod
    async def list_keys(self, round_number: int) -> set[str]: ...

    @abstractmethod
    async def _read_object(self, key: str, size: int) -> memoryview | None:
        """Return None unless the object exists and has ``size`` bytes."""


def open_archive(options: StorageOptions) -> Archive | None:
    if options.archive_url.startswith(S3_SCHEME):
        return S3Archive(options.archive_url, options.archive_options)
    return DirectoryArchive(Path(options.archive_url)) if options.archive_url else None


class DirectoryArchive(Archive):
    """Not obstore's ``LocalStore``, which does not fsync. The root is never created: it may be an absent mount."""

    def __init__(self, root: Path) -> None:
        self._root = root

    async def write_blob(self, blob: BlobRef, data: memoryview) -> None:
        await run_disk_task(self._write_file, format_key(blob), data)

    async def delete_blob(self, blob: BlobRef) -> None:
        await run_disk_task(lambda: self._get_path(format_key(blob)).unlink(missing_ok=True))

    async def list_keys(self, round_number: int) -> set[str]:
        prefixes = [f"{format_round_prefix(round_number)}/{kind}" for kind in BlobKind]
        return await run_disk_task(
            lambda: {f"{prefix}/{name}" for prefix in prefixes for name in list_names(self._get_path(prefix))}
        )

    async def _read_object(self, key: str, size: int) -> memoryview | None:
        return await run_disk_task(self._read_file, key, size)

    def _get_path(self, key: str) -> Path:
        if not self._root.is_dir():
            raise UnavailableError(f"the archive directory {self._root} does not exist")
        return self._root / key

    def _write_file(self, key: str, data: memoryview) -> None:
        path = self._get_path(key)
        for directory in (path.parents[2], path.parents[1], path.parent):
            create_directory(directory)
        write_file_atomically(path, data)

    def _read_file(self, key: str, size: int) -> memoryview | None:
        path = self._get_path(key)
        if not path.exists() or path.stat().st_size != size:
            return None
        data = allocate_buffer(size)
        read_range(path, 0, data, is_direct=True)
        return data


class S3Archive(Archive):
    def __init__(self, url: str, options: dict[str, str]) -> None:
        # Imported here, because most processes never open an archive.
        from obstore.exceptions import BaseError
        from obstore.store import S3Store

        self._url = url
        config: Any = options
        try:
            self._store = S3Store.from_url(
                url,
                config=config,
                client_options={"allow_http": True, "connect_timeout": "5s", "timeout": S3_REQUEST_TIMEOUT},
                # Callers retry by themselves. obstore's default is 10 retries over 3 minutes.
                retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=10)},
            )
        except (BaseError, ValueError) as error:
            raise CoframeError(
                f"invalid archive_url or archive_options for {url}: {_summarize_error(error)}"
            ) from error

    async def write_blob(self, blob: BlobRef, data: memoryview) -> None:
        with self._convert_errors():
            await self._store.put_async(format_key(blob), data, chunk_size=S3_PART_SIZE, max_concurrency=S3_CONCURRENCY)

    async def delete_blob(self, blob: BlobRef) -> None:
        with self._convert_errors():
            await self._store.delete_async(format_key(blob))

    async def list_keys(self, round_number: int) -> set[str]:
        with self._convert_errors():
            objects = await self._store.list(format_round_prefix(round_number)).collect_async()
        return {metadata["path"] for metadata in objects}

    async def _read_object(self, key: str, size: int) -> memoryview | None:
        async def read_parts() -> None:
            for start in starts:
                end = min(size, start + S3_PART_SIZE)
                data[start:end] = memoryview(await self._store.get_range_async(key, start=start, end=end))

        with self._convert_errors():
            try:
                if (await self._store.head_async(key))["size"] != size:
                    return None
                data, starts = allocate_buffer(size), iter(range(0, size, S3_PART_SIZE))
                await run_tasks(read_parts() for _ in range(S3_CONCURRENCY))
            except FileNotFoundError:
                return None
            return data

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # An invalid AWS_* variable gives a RustPanic, which is no obstore exception.
            raise UnavailableError(f"a request to the archive {self._url} failed: {_summarize_error(error)}") from error


def _summarize_error(error: Exception) -> str:
    return str(error).partition("\n")[0]  # obstore appends a multi-line dump of the Rust error.
