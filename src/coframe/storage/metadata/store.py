"""The interface that both metadata stores implement."""

from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, AsyncIterator, Collection, Mapping
from dataclasses import dataclass
from functools import cached_property
from itertools import islice
from types import MappingProxyType

from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.metadata.write_conditions import commit_with_conditions

MAX_OPERATION_COUNT = 4096
MAX_TRANSACTION_BYTES = 4_000_000  # Any one record then fits a reply, which etcd before 3.4.17 limits to 4 MiB.
MAX_STALL_S = 20.0  # A store that neither answers nor fails counts as slow for this long, as on a saturated disk.

KeyRange = tuple[bytes, bytes]
"""An inclusive start and an exclusive end, in UTF-8."""
WatchEvent = tuple[bool, dict[str, bytes | None]]
"""``(is_snapshot, records)``. In a change, the value None means that the key was deleted."""


class ValuePrefix(bytes):
    """An expected value that matches every longer value that starts with it. Its last byte is below 0xFF."""


@dataclass(frozen=True)
class Transaction:
    expected: Mapping[str, bytes | None]
    puts: Mapping[str, bytes]
    delete_prefixes: Collection[str]
    delete_keys: Collection[str]

    @property
    def keys(self) -> list[str]:
        return [*self.expected, *self.puts, *self.delete_prefixes, *self.delete_keys]

    @cached_property
    def byte_count(self) -> int:
        values = [*self.expected.values(), *self.puts.values()]
        return sum(len(key.encode()) for key in self.keys) + sum(len(value or b"") for value in values)

    def __post_init__(self) -> None:
        keys, byte_count = self.keys, self.byte_count
        operation_count = max(len(self.expected), len(keys) - len(self.expected))
        if operation_count > MAX_OPERATION_COUNT or byte_count > MAX_TRANSACTION_BYTES:
            raise RefusalError(
                Reason.REQUEST_TOO_LARGE,
                f"the metadata transaction has {operation_count} operations and {byte_count} bytes; "
                f"the limits are {MAX_OPERATION_COUNT} operations and {MAX_TRANSACTION_BYTES} bytes",
            )
        if not all(keys):
            raise ValueError("a transaction must not contain an empty key or prefix")
        for key in self.puts:
            if key in self.delete_keys or key.startswith(tuple(self.delete_prefixes)):
                raise ValueError(f"the transaction both puts and deletes key {key!r}")


class MetadataStore(ABC):
    """Every operation but the local reads is linearizable. ``UnavailableError`` means that its outcome is unknown."""

    fence: Mapping[str, bytes | None] = MappingProxyType({})
    """Values that every transaction also expects. Once one has changed, transactions raise ``UnavailableError``."""

    @abstractmethod
    async def get(self, key: str) -> bytes | None:
        """Return the value of ``key``, or None if it is absent."""

    async def get_local(self, key: str) -> bytes | None:
        """Like ``get``, but from this node's replica, which may lag. It costs no round trip to another node."""
        return await self.get(key)

    async def get_local_range(self, key_range: KeyRange) -> dict[str, bytes]:
        """Return one snapshot of ``key_range`` from this node's replica, which may lag."""
        return await self._read_range(key_range)

    async def read_change_token(self) -> object:
        """Return a value that equals an earlier result only if no write has committed since."""
        return object()

    async def open_snapshot(self) -> "MetadataStore":
        """Return a store for one request, whose reads cost no round trip and see every write before this call.

        A replicated store answers all of them at one revision, until it compacts that. The result needs no ``close``.
        """
        return self

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return one snapshot of the records whose keys start with ``prefix``, sorted by key."""
        return await self._read_range(compute_prefix_range(prefix))

    async def list_keys(self, prefix: str) -> list[str]:
        """Return the keys of ``get_prefix``."""
        return list(await self.get_prefix(prefix))

    async def list_local_keys(self, prefix: str) -> list[str]:
        """Like ``list_keys``, but from this node's replica, which may lag."""
        return await self.list_keys(prefix)

    async def iterate_pages(self) -> AsyncIterator[dict[str, bytes]]:
        """Yield all records. Each page is a snapshot, and a later page may be a later one."""
        yield await self.get_prefix("")

    async def get_range(self, start_key: str, end_key: str) -> dict[str, bytes]:
        """Return one snapshot of the records with ``start_key <= key < end_key``, sorted by key."""
        return await self._read_range((start_key.encode(), end_key.encode())) if start_key < end_key else {}

    async def get_first_records(self, start_key: str, end_key: str, max_count: int) -> dict[str, bytes]:
        """Return the first records of ``get_range``: at most ``max_count``, and none only if the range is empty."""
        return dict(islice((await self.get_range(start_key, end_key)).items(), max_count))

    @abstractmethod
    def watch(self, prefix: str) -> AsyncGenerator[WatchEvent, None]:
        """Yield a snapshot of ``prefix``, then each transaction's changes in order. A new snapshot follows any gap."""

    async def find_write_failure(self) -> str | None:
        """Return why the store refuses every write although it answers reads, or None if it does not."""
        return None

    @abstractmethod
    async def close(self) -> None:
        """Release the connections."""

    @abstractmethod
    async def _read_range(self, key_range: KeyRange) -> dict[str, bytes]: ...

    @abstractmethod
    async def _commit_transaction(self, transaction: Transaction) -> bool: ...

    async def commit_transaction(self, transaction: Transaction) -> bool:
        """As ``transact``, without the fence and the request's conditions. For a layer below those."""
        return await self._commit_transaction(transaction)

    async def transact(
        self,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_prefixes: Collection[str] = (),
        delete_keys: Collection[str] = (),
    ) -> bool:
        """Atomically apply the writes if every key in ``expected`` has that value (None: is absent).

        A slow request is sent again, and any copy may commit, even after this call has returned. False can therefore
        mean that another copy committed, and ``expected`` must make a late copy harmless.
        """

        async def commit(conditions: Mapping[str, bytes | None]) -> bool:
            transaction = Transaction({**conditions, **self.fence}, puts, delete_prefixes, delete_keys)
            return await self._commit_transaction(transaction)

        if await commit_with_conditions(commit, self.get, expected, puts):
            return True
        for key, value in self.fence.items():
            if (actual := await self.get(key)) != value:
                raise UnavailableError(f"this process may not write now: {key} is {actual!r}, expected {value!r}")
        return False


def compute_prefix_range(prefix: str) -> KeyRange:
    """Return the range of the keys that start with ``prefix``. UTF-8 never contains the byte 0xFF."""
    return prefix.encode(), prefix.encode() + b"\xff"


def matches_expected(value: bytes | None, expected: bytes | None) -> bool:
    if isinstance(expected, ValuePrefix):
        return value is not None and len(value) > len(expected) and value.startswith(expected)
    return value == expected
