"""The archive: whole blobs in an S3-compatible bucket or a shared directory, under ``v1/ROUND/KIND/DIGEST``."""

import asyncio
import os
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.storage.blobs.file_io import list_names, read_range, run_compute_task
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.files import fsync_directory, write_file_atomically
from coframe.storage.s3_client import (
    build_client_options,
    is_invalid_key_error,
    is_valid_key,
    iterate_raw_pages,
    summarize_error,
)

S3_SCHEME = "s3://"
S3_PART_SIZE = 5 << 20  # The smallest that S3 allows. obstore's timeout covers a request with its whole body.
S3_CONCURRENCY = 4
S3_REQUEST_TIMEOUT = timedelta(seconds=120)  # So any link above 1.4 Mbit/s suffices, whatever the object's size.
VERSION_DIRECTORY_NAME = "v1"
MARKER_PREFIX = f"{VERSION_DIRECTORY_NAME}/markers"  # Empty objects, whose names identify the archive.
CALL_TIMEOUT_S = 10.0  # For one page of a listing. A transfer has in addition its time at MIN_BYTES_PER_S.
MIN_BYTES_PER_S = 175_000
DIRECTORY_THREAD_COUNT = 16
LISTING_PAGE_SIZE = 100
READ_ATTEMPT_COUNT = 2  # An outage can end between a failed read and the check of the file system.

Result = TypeVar("Result")


class ArchiveUnavailableError(UnavailableError):
    """The archive gave no answer, so nothing is known about its objects."""


def format_round_prefix(round_number: int) -> str:
    return f"{VERSION_DIRECTORY_NAME}/{round_number}"


def format_key(blob: BlobRef) -> str:
    return f"{format_round_prefix(blob.round_number)}/{blob.kind}/{blob.digest}"


class Archive(ABC):
    """Every failure is a ``RefusalError``."""

    min_scrub_interval_s = 0.0  # Between two reads of one object by a process's scrubber.

    async def read_blob(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content, or None if the object is missing or corrupt."""
        data = await self._read_object(format_key(blob), blob.size)
        return data if data is not None and await run_compute_task(hash_bytes, data) == blob.digest else None

    @abstractmethod
    async def write_blob(self, blob: BlobRef, data: memoryview) -> None: ...

    @abstractmethod
    async def delete_blob(self, blob: BlobRef) -> None: ...

    @abstractmethod
    async def confirm_blob(self, blob: BlobRef) -> None:
        """Make an object that has been read durable. Another node's upload of it may not have ended."""

    @abstractmethod
    async def delete_partial_uploads(self, blobs: Collection[BlobRef]) -> None: ...

    async def list_keys(self, round_number: int) -> set[str]:
        return set(await self.list_sizes(round_number))

    @abstractmethod
    async def list_sizes(self, round_number: int) -> dict[str, int]:
        """Return the size of each object of the round, by key."""

    @abstractmethod
    async def write_marker(self, name: str) -> None: ...

    @abstractmethod
    async def list_markers(self) -> set[str]: ...

    @abstractmethod
    async def delete_marker(self, name: str) -> None: ...

    @abstractmethod
    async def _read_object(self, key: str, size: int) -> memoryview | None:
        """Return None unless the object exists and has ``size`` bytes."""


def open_archive(options: StorageOptions) -> Archive | None:
    if options.archive_url.startswith(S3_SCHEME):
        return S3Archive(options.archive_url, options.archive_options)
    return DirectoryArchive(Path(options.archive_url)) if options.archive_url else None


class DirectoryArchive(Archive):
    """Not obstore's ``LocalStore``, which does not fsync.

    An absent mount leaves an empty mount point, so only a root that contains ``v1/`` counts as the archive, and only
    the operator creates that. A network file system can block a call for ever, so calls have their own threads and a
    timeout.
    """

    def __init__(self, root: Path) -> None:
        self._root = root
        self._threads = ThreadPoolExecutor(DIRECTORY_THREAD_COUNT, "blob-archive")
        self._deadlines: dict[object, float] = {}  # Of the calls that a thread is running.

    async def write_blob(self, blob: BlobRef, data: memoryview) -> None:
        await self._run_in_archive(partial(self._write_file, format_key(blob), data), blob.size)

    async def delete_blob(self, blob: BlobRef) -> None:
        await self._run_in_archive(partial((self._root / format_key(blob)).unlink, missing_ok=True))

    async def confirm_blob(self, blob: BlobRef) -> None:
        await self._run_in_archive(partial(fsync_directory, (self._root / format_key(blob)).parent), blob.size)

    async def delete_partial_uploads(self, blobs: Collection[BlobRef]) -> None:
        paths = {self._root / format_key(blob) for blob in blobs}

        def delete_files(directory: Path) -> None:
            for path in directory.glob(".*.*.tmp"):  # Those of ``write_file_atomically``.
                if directory / path.name.split(".")[1] in paths:
                    path.unlink(missing_ok=True)

        for directory in {path.parent for path in paths}:
            await self._run_in_archive(partial(delete_files, directory))

    async def list_sizes(self, round_number: int) -> dict[str, int]:
        prefixes = [f"{format_round_prefix(round_number)}/{kind}" for kind in BlobKind]
        keys = await self._run_in_archive(
            lambda: [f"{prefix}/{name}" for prefix in prefixes for name in list_names(self._root / prefix)]
        )
        sizes: dict[str, int] = {}
        for start in range(0, len(keys), LISTING_PAGE_SIZE):
            sizes |= await self._run_in_archive(partial(self._read_sizes, keys[start : start + LISTING_PAGE_SIZE]))
        return sizes

    async def write_marker(self, name: str) -> None:
        def write_file() -> None:
            _create_subdirectory(self._root / MARKER_PREFIX)
            write_file_atomically(self._root / MARKER_PREFIX / name, b"")

        await self._run_in_archive(write_file)

    async def delete_marker(self, name: str) -> None:
        await self._run_in_archive(partial((self._root / MARKER_PREFIX / name).unlink, missing_ok=True))

    async def list_markers(self) -> set[str]:
        return await self._run_in_archive(lambda: {path.name for path in _list_paths(self._root / MARKER_PREFIX)})

    async def _read_object(self, key: str, size: int) -> memoryview | None:
        if await self._run_in_archive(partial(self._read_sizes, [key])) != {key: size}:
            return None
        return await self._run_in_archive(partial(self._read_file, key, size), size)

    async def _run_in_archive(self, function: Callable[[], Result], byte_count: int = 0) -> Result:
        def call_function() -> Result:
            self._require_archive()
            result = function()
            self._require_archive()  # After an unmount in between, the result describes the mount point.
            return result

        return await self._run_call(call_function, byte_count)

    async def _run_call(self, function: Callable[[], Result], byte_count: int = 0) -> Result:
        timeout_s, call_id = CALL_TIMEOUT_S + byte_count / MIN_BYTES_PER_S, object()

        def call_function() -> Result:
            self._deadlines[call_id] = time.monotonic() + timeout_s
            try:
                return function()
            finally:
                del self._deadlines[call_id]

        future = None
        try:
            while all(time.monotonic() < deadline for deadline in list(self._deadlines.values())):
                future = future or asyncio.get_running_loop().run_in_executor(self._threads, call_function)
                if (await asyncio.wait([future], timeout=CALL_TIMEOUT_S / 10))[0]:
                    return future.result()
        except OSError as error:
            raise ArchiveUnavailableError(f"a call on the archive {self._root} failed: {error.strerror}") from error
        finally:
            if future is not None:
                future.cancel()
        raise ArchiveUnavailableError(f"the archive directory {self._root} does not answer")

    def _require_archive(self) -> None:
        if not (path := self._root / VERSION_DIRECTORY_NAME).is_dir():
            raise ArchiveUnavailableError(
                f"the archive directory {path} does not exist; mount the archive's file system or, "
                "if it is mounted and the archive is new, create that directory"
            )

    def _read_sizes(self, keys: list[str]) -> dict[str, int]:
        sizes = {}
        for key in keys:
            with suppress(FileNotFoundError):
                sizes[key] = (self._root / key).stat().st_size
        return sizes

    def _write_file(self, key: str, data: memoryview) -> None:
        path = self._root / key
        for directory in (path.parents[1], path.parent):
            _create_subdirectory(directory)
        try:
            write_file_atomically(path, data)
        except FileNotFoundError:  # A node that has completed the same upload deletes this one's temporary file.
            if not path.exists():
                raise
            fsync_directory(path.parent)

    def _read_file(self, key: str, size: int) -> memoryview | None:
        data = allocate_buffer(size)
        for _ in range(READ_ATTEMPT_COUNT):
            try:
                read_range(self._root / key, 0, data, is_direct=True)
                return data
            except FileNotFoundError:
                break
            except IntegrityError:
                # EIO is a bad sector, or the timeout of a soft NFS mount. Unlike stat, statvfs always asks the server.
                os.statvfs(self._root / VERSION_DIRECTORY_NAME)
        return None


def _list_paths(directory: Path) -> list[Path]:
    try:
        return list(directory.iterdir())
    except FileNotFoundError:
        return []


def _create_subdirectory(path: Path) -> None:
    """Durably create ``path``, but never its parent, which may be an absent mount."""
    path.mkdir(exist_ok=True)
    fsync_directory(path.parent)


class S3Archive(Archive):
    min_scrub_interval_s = 30 * 86_400.0  # Providers charge for each byte that is read.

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
                client_options=build_client_options(S3_REQUEST_TIMEOUT),
                # Callers retry by themselves. obstore's default is 10 retries over 3 minutes.
                retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=10)},
            )
        except (BaseError, ValueError) as error:
            raise CoframeError(f"invalid archive_url or archive_options for {url}: {summarize_error(error)}") from error
        except BaseException as error:
            # obstore panics on a key of its HTTP client, such as allow_http. That exception has no importable class.
            if type(error).__name__ != "PanicException":
                raise
            raise CoframeError(
                f"invalid archive_options for {url}: the keys are {sorted(options)}, expected only keys of obstore's "
                "S3Config, and no option of the HTTP client such as allow_http or timeout"
            ) from error

    async def write_blob(self, blob: BlobRef, data: memoryview) -> None:
        with self._convert_errors():
            await self._store.put_async(format_key(blob), data, chunk_size=S3_PART_SIZE, max_concurrency=S3_CONCURRENCY)

    async def delete_blob(self, blob: BlobRef) -> None:
        with self._convert_errors():
            await self._store.delete_async(format_key(blob))

    async def confirm_blob(self, blob: BlobRef) -> None:
        """An object is durable before it is visible."""

    async def delete_partial_uploads(self, blobs: Collection[BlobRef]) -> None:
        """The parts of an incomplete upload are no objects: only the bucket's lifecycle rule removes them."""

    async def list_sizes(self, round_number: int) -> dict[str, int]:
        return await self._list_prefix(format_round_prefix(round_number))

    async def write_marker(self, name: str) -> None:
        with self._convert_errors():
            await self._store.put_async(f"{MARKER_PREFIX}/{name}", b"")

    async def delete_marker(self, name: str) -> None:
        with self._convert_errors():
            await self._store.delete_async(f"{MARKER_PREFIX}/{name}")

    async def list_markers(self) -> set[str]:
        return {key.removeprefix(f"{MARKER_PREFIX}/") for key in await self._list_prefix(MARKER_PREFIX)}

    async def _list_prefix(self, prefix: str) -> dict[str, int]:
        sizes: dict[str, int] = {}
        with self._convert_errors():
            async with asyncio.timeout(CALL_TIMEOUT_S) as timeout:
                async for objects in self._iterate_pages(prefix):
                    sizes |= {item["path"]: item["size"] for item in objects if is_valid_key(item["path"])}
                    timeout.reschedule(asyncio.get_running_loop().time() + CALL_TIMEOUT_S)
        return sizes

    async def _iterate_pages(self, prefix: str) -> AsyncIterator[Sequence[Any]]:
        """Starts again at a key that obstore cannot parse, which another program has stored."""
        try:
            async for objects in self._store.list(prefix):
                yield objects
        except Exception as error:
            if not is_invalid_key_error(error):
                raise
            pages = iterate_raw_pages(self._store, f"{prefix}/", "", timedelta(seconds=CALL_TIMEOUT_S))
            while (page := await asyncio.to_thread(lambda: next(pages, None))) is not None:
                yield page

    async def _read_object(self, key: str, size: int) -> memoryview | None:
        async def read_parts() -> None:
            for start in starts:
                end = min(size, start + S3_PART_SIZE)
                data[start:end] = memoryview(await self._store.get_range_async(key, start=start, end=end))

        with self._convert_errors(), suppress(FileNotFoundError):
            async with asyncio.timeout(CALL_TIMEOUT_S):
                if (await self._store.head_async(key))["size"] != size:
                    return None
            data, starts = allocate_buffer(size), iter(range(0, size, S3_PART_SIZE))
            await run_tasks(read_parts() for _ in range(S3_CONCURRENCY))
            return data
        await self._list_prefix(key)  # An absent bucket also answers 404, and only a listing fails for it.
        return None

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # An invalid AWS_* variable gives a RustPanic, which is no obstore exception.
            message = f"a request to the archive {self._url} failed: {summarize_error(error) or 'timeout'}"
            raise ArchiveUnavailableError(message) from error
