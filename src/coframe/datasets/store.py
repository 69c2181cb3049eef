"""Logs in an S3-compatible store, as paths that the readers open like local ones.

Each read is a ranged request for the object version that was opened. The standard AWS_* variables configure the client.
"""

import errno
import io
import os
import re
import stat
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar
from datetime import timedelta
from functools import lru_cache
from itertools import islice
from pathlib import Path, PosixPath
from typing import TYPE_CHECKING, Any, Generic, NamedTuple, TypeVar

from coframe.protocol.errors import CoframeError
from coframe.storage.s3_client import (
    build_client_options,
    is_enabled,
    is_invalid_key_error,
    is_valid_key,
    iterate_raw_pages,
    summarize_error,
)

if TYPE_CHECKING:
    from obstore.store import S3Store

T = TypeVar("T")

BLOCK_SIZE = 256 << 10
MAX_CACHE_SIZE = 64 << 20  # For the whole process.
REQUEST_TIMEOUT = timedelta(seconds=60)
MAX_RETRY_COUNT = 5
_MAX_REQUEST_SIZE = 8 << 20  # REQUEST_TIMEOUT covers the whole body.
_CONCURRENT_REQUEST_COUNT = 16
_OBJECT_RETRY_COUNT = 2  # Each follows a read of another object. The client also retries each request.
_PROBED_OBJECT_COUNT = 4  # From each listing.
_LISTED_CHUNK_SIZE = 50  # That of obstore.
_ENTRY_OVERHEAD = 512  # About the bytes of a cache entry besides its content.
_MAX_CACHED_STATUS_COUNT = 16_384
_STATUS_LIFETIME_S = 10.0
_MISSING_BUCKET_CODE = "<Code>NoSuchBucket</Code>"  # A listing's 404 without it can be a proxy's, and is a failure.
_URL = re.compile(r"([a-zA-Z][a-zA-Z0-9+.-]*)://([^/]*)(.*)", re.DOTALL)
_CREDENTIAL_VARIABLES = (
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_METADATA_ENDPOINT",
)
_URL_VARIABLE = re.compile(r"AWS_(ENDPOINT(_URL(_S3|_STS)?)?|METADATA_ENDPOINT)")  # Those that obstore reads.


class StoreConfigError(CoframeError):
    """The AWS_* variables are missing or invalid."""


class ObjectError(OSError):
    """The store works, but forbids one object or cannot serve it."""


class FailedRequests:
    """Counts the requests of this process that failed after their retries.

    The format libraries and the readers skip what they cannot read, so a result is valid only if this count is the
    same before and after its computation.
    """

    count, latest_cause = 0, ""
    object_count = 0  # Failures of single objects. A result without those objects is valid, but must not be cached.
    thread_count = ContextVar("failed_request_count", default=0)  # The part of `count` that this thread caused.


class ObjectStatus(NamedTuple):
    """The fields of `os.stat_result` that the readers use."""

    st_mode: int
    st_size: int = 0
    st_mtime_ns: int = 0
    e_tag: str | None = None

    @property
    def st_ctime_ns(self) -> int:
        """Changes with the content, also within one second."""
        return int.from_bytes((self.e_tag or "").encode())

    @property
    def st_ino(self) -> int:
        return self.st_ctime_ns


class _LruCache(Generic[T]):
    def __init__(self, max_size: int, get_size: Callable[[T], int] = lambda _: 1) -> None:
        self._values, self._lock = OrderedDict[Hashable, T](), threading.Lock()
        self._free_size, self._get_size = max_size, get_size

    def get_value(self, key: Hashable) -> T | None:
        with self._lock:
            if key in self._values:
                self._values.move_to_end(key)
            return self._values.get(key)

    def set_value(self, key: Hashable, value: T) -> None:
        with self._lock:
            if key in self._values:
                self._free_size += self._get_size(self._values.pop(key))
            self._values[key] = value
            self._free_size -= self._get_size(value)
            while self._free_size < 0:
                self._free_size += self._get_size(self._values.popitem(last=False)[1])


_ranges = _LruCache[bytes](MAX_CACHE_SIZE, lambda data: len(data) + _ENTRY_OVERHEAD)
_statuses = _LruCache[tuple[float, ObjectStatus | None]](_MAX_CACHED_STATUS_COUNT)


@lru_cache(16)
def _create_store(bucket: str, variables: tuple[tuple[str, str], ...]) -> "S3Store":
    from obstore.store import S3Store

    # Without credentials, obstore would query the instance metadata address until it times out.
    if dict(variables).keys().isdisjoint(_CREDENTIAL_VARIABLES) and not is_enabled(
        dict(variables).get("AWS_SKIP_SIGNATURE")
    ):
        raise StoreConfigError(
            f"s3://{bucket} has no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL "
            "unless the store is Amazon's. For a public bucket set AWS_SKIP_SIGNATURE=true, and for an instance's role "
            "AWS_METADATA_ENDPOINT"
        )
    for name, value in variables:  # obstore accepts such values, and then panics in every request.
        if not value.isprintable():
            raise StoreConfigError(f"{name} has a line break or a control character, expected none")
        if _URL_VARIABLE.fullmatch(name) and not re.fullmatch(r"https?://[!-~]+", value):
            raise StoreConfigError(f"{name} is {value!r}, expected http://HOST or https://HOST")
    try:
        return S3Store(
            bucket,
            client_options=build_client_options(REQUEST_TIMEOUT),
            retry_config={"max_retries": MAX_RETRY_COUNT, "retry_timeout": REQUEST_TIMEOUT},
        )
    except Exception as error:
        raise StoreConfigError(f"the AWS_* variables are invalid: {summarize_error(error)}") from error


def _convert_status(metadata: Any) -> ObjectStatus:
    modified_ns = int(metadata["last_modified"].timestamp()) * 10**9  # Only a listing has fractions of a second.
    return ObjectStatus(stat.S_IFREG, metadata["size"], modified_ns, metadata["e_tag"])


def _iterate_objects(store: "S3Store", directory: str, after: str = "") -> Iterator[Any]:
    """Yield the objects below the key `directory` that follow the key `after`. A directory marker loses its slash."""
    try:
        for chunk in store.list(directory or None, offset=after or None):
            yield from chunk
            after = max([after, *(item["path"] for item in chunk)])
    except Exception as error:
        if not is_invalid_key_error(error):
            raise
        for page in iterate_raw_pages(store, directory and f"{directory}/", after, REQUEST_TIMEOUT):
            yield from page


class StorePath(PosixPath):
    """`s3://BUCKET/KEY`. A prefix of keys is a directory. Only the methods that the readers call are implemented."""

    def __str__(self) -> str:
        return re.sub("^s3:/", "s3://", super().__str__())

    @property
    def key(self) -> str:
        return "/".join(self.parts[2:])

    def absolute(self) -> "StorePath":
        return self

    def resolve(self, strict: bool = False) -> "StorePath":
        return self

    def is_absolute(self) -> bool:
        return self.parts[:1] == ("s3:",)

    def _serves_other_object(self, store: "S3Store") -> bool:
        """Whether a listing and a read succeed, of an object in the nearest directory that has a readable one."""
        parts = self.parts[2:]
        with suppress(Exception):  # Only a listing's error ends the search.
            for depth in reversed(range(len(parts))):
                directory, child = "/".join(parts[:depth]), "/".join(parts[: depth + 1])
                for after in ("", f"{child}/\U0010ffff"):
                    items = _iterate_objects(store, directory, after)
                    others = (item["path"] for item in items if item["size"] and item["path"] != self.key)
                    for key in islice(others, _PROBED_OBJECT_COUNT):
                        with suppress(Exception):
                            return len(store.get(key, options={"range": (0, 1)}).bytes()) == 1
        return False

    def send_request(self, request: Callable[["S3Store"], T], is_object: bool = False) -> T:
        """Raises FileNotFoundError, an ObjectError if `is_object`, or an OSError that `FailedRequests` counts."""
        variables = tuple(sorted(item for item in os.environ.items() if item[0].startswith("AWS_") and item[1]))
        store = _create_store(self.parts[1], variables)
        for _ in range(_OBJECT_RETRY_COUNT + 1):
            try:
                return request(store)
            except Exception as error:
                if isinstance(error, FileNotFoundError) or _MISSING_BUCKET_CODE in str(error):
                    raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(self)) from None
                cause = f"a request for {self} failed: {summarize_error(error)}"
                if is_object and type(error).__name__ == "PermissionDeniedError":
                    # If the credentials still permit a listing, this object is forbidden or archived. No retry helps.
                    next(self.list_objects(), None)
                    raise ObjectError(errno.EACCES, summarize_error(error)) from error
                _statuses.set_value(self, (0.0, None))  # The object may have been replaced.
                if not is_object or type(error).__name__ == "PreconditionError" or not self._serves_other_object(store):
                    FailedRequests.latest_cause = cause
                    FailedRequests.count += 1
                    FailedRequests.thread_count.set(FailedRequests.thread_count.get() + 1)
                    raise OSError(errno.EIO, cause) from error
        FailedRequests.object_count += 1
        raise ObjectError(errno.EIO, f"the store serves other objects, but {cause}")

    def _find_listed_status(self) -> ObjectStatus | None:
        after = self.name[:-1] if is_valid_key(self.name[:-1]) else ""
        following = (item for item in self.parent.list_objects(after) if item[0] >= self.name)
        name, status = next(following, ("", None))
        return status if name == self.name else None

    def _fetch_status(self) -> ObjectStatus | None:
        """A policy can forbid HEAD for the key of a directory, or of an absent object. The listing then decides."""
        is_absent = True
        if self.key:
            try:
                return _convert_status(self.send_request(lambda store: store.head(self.key), is_object=True))
            except (FileNotFoundError, ObjectError) as error:
                is_absent = isinstance(error, FileNotFoundError)
        with suppress(FileNotFoundError):  # The bucket does not exist.
            if next(self._list_bucket_objects(), None) or not self.key:
                return ObjectStatus(stat.S_IFDIR)
        return None if is_absent else self._find_listed_status()

    def stat(self, *, follow_symlinks: bool = True) -> Any:
        expiry_time, status = _statuses.get_value(self) or (0.0, None)
        if expiry_time < time.monotonic():
            _statuses.set_value(self, (time.monotonic() + _STATUS_LIFETIME_S, status := self._fetch_status()))
        if status is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(self))
        return status

    def _has_type(self, is_type: Callable[[int], bool]) -> bool:
        try:
            return is_type(self.stat().st_mode)
        except FileNotFoundError:
            return False

    def exists(self, *, follow_symlinks: bool = True) -> bool:
        return self._has_type(bool)

    def is_file(self) -> bool:
        return self._has_type(stat.S_ISREG)

    def is_dir(self) -> bool:
        return self._has_type(stat.S_ISDIR)

    def list_objects(self, after: str = "") -> Iterator[tuple[str, ObjectStatus]]:
        """Yield the name, relative to this prefix, of each object that follows the name `after`, in key order.

        A name need not be `is_valid_key`. That of this directory's own marker is empty. A missing bucket has none.
        """
        with suppress(FileNotFoundError):
            yield from self._list_bucket_objects(after)

    def _list_bucket_objects(self, after: str = "") -> Iterator[tuple[str, ObjectStatus]]:
        """Like `list_objects`, but raises FileNotFoundError if the bucket does not exist."""
        prefix = self.key and f"{self.key}/"
        items = self.send_request(lambda store: _iterate_objects(store, self.key, after and prefix + after))
        while chunk := self.send_request(lambda _: list(islice(items, _LISTED_CHUNK_SIZE))):
            yield from ((item["path"][len(prefix) :], _convert_status(item)) for item in chunk)

    def iterate_files(self) -> Iterator["StorePath"]:
        """Yield every object below this prefix. For a few seconds, `stat` needs no request for it."""
        for name, status in self.list_objects():
            if is_valid_key(name):
                _statuses.set_value(path := self / name, (time.monotonic() + _STATUS_LIFETIME_S, status))
                yield path

    def open(self, mode: str = "r", buffering: int = -1, encoding: Any = None, *_: Any, **__: Any) -> Any:
        if mode not in ("r", "rb"):
            raise PermissionError(errno.EROFS, os.strerror(errno.EROFS), str(self))
        file = io.BufferedReader(StoreFile(self))
        return file if mode == "rb" else io.TextIOWrapper(file, encoding or "utf-8", errors="replace")


class StoreFile(io.RawIOBase):
    """One version of an object. Small sequential reads fetch whole blocks."""

    def __init__(self, path: StorePath) -> None:
        self._path, self._status, self._position = path, path.stat(), 0
        self.name = str(path)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = max(0, offset + (0, self._position, self._status.st_size)[whence])
        return self._position

    def _fetch_part(self, start: int, stop: int) -> bytes:
        def fetch_bytes(store: "S3Store") -> bytes:
            options: Any = {"range": (start, stop)} | ({"if_match": self._status.e_tag} if self._status.e_tag else {})
            if len(data := bytes(store.get(self._path.key, options=options).bytes())) != stop - start:
                raise ValueError(f"the reply has {len(data)} bytes, expected {stop - start}")
            return data

        if (data := _ranges.get_value(key := (self.name, self._status, start, stop))) is None:
            _ranges.set_value(key, data := self._path.send_request(fetch_bytes, is_object=True))
        return data

    def read_range(self, start: int, stop: int) -> bytes:
        """Fetch exactly these bytes, as far as the object has them. Several threads may call it."""
        offsets = range(start, stop := min(stop, self._status.st_size), _MAX_REQUEST_SIZE)
        return b"".join(self._fetch_part(offset, min(stop, offset + _MAX_REQUEST_SIZE)) for offset in offsets)

    def read_ranges(self, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        with ThreadPoolExecutor(_CONCURRENT_REQUEST_COUNT) as executor:
            return list(executor.map(lambda bounds: self.read_range(*bounds), ranges))

    def readinto(self, buffer: Any) -> int:
        view, offset = memoryview(buffer).cast("B"), self._position % BLOCK_SIZE
        if len(view) > 2 * BLOCK_SIZE:
            data = self.read_range(self._position, self._position + len(view))
        else:
            data = self.read_range(start := self._position - offset, start + BLOCK_SIZE)[offset : offset + len(view)]
        view[: len(data)] = data
        self._position += len(data)
        return len(data)


def parse_source(text: str) -> Path:
    """Return a local path, or a StorePath for a URL. Raises ValueError for an invalid one."""
    if not text or "\0" in text:
        raise ValueError(f"the path is {text!r}, expected a file, a directory or s3://BUCKET/PREFIX")
    if (match := _URL.fullmatch(text)) is None:
        return Path(os.path.expanduser(text))
    scheme, bucket, key = match.groups()
    if scheme.lower() != "s3":
        raise ValueError(f"{scheme}:// URLs are not supported, expected a local path or s3://BUCKET/PREFIX")
    if not re.fullmatch(r"[A-Za-z0-9][\w.-]*", bucket, re.ASCII):  # The text can contain a password.
        raise ValueError(
            "the URL has no valid bucket name, expected s3://BUCKET/PREFIX; AWS_ENDPOINT_URL sets the host"
        )
    if not key.isprintable() or {"", ".", ".."} & set(key.removesuffix("/").split("/")[1:]):
        raise ValueError(f"{text!r} has an empty part, `.`, `..` or a control character, expected s3://BUCKET/PREFIX")
    return StorePath("s3:", bucket + key)


def find_files(directory: Path, pattern: str) -> list[Path]:
    """Return the files that match the glob `pattern`, sorted. Only its first part may have no wildcard."""
    if not isinstance(directory, StorePath):
        return sorted(directory.glob(pattern))
    first, *middle, last = pattern.split("/")
    paths = (directory / first).iterate_files()
    if "**" in middle:
        return [path for path in paths if path.match(last)]
    return [path for path in paths if len(path.parts) - len(directory.parts) == len(middle) + 2 and path.match(pattern)]
