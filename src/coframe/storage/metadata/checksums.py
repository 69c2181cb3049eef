"""A checksum on every metadata value, which neither etcd nor SQLite stores. See ``docs/formats/node-directory.md``."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from contextlib import aclosing
from dataclasses import replace

import xxhash

from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.storage.metadata.store import (
    KeyRange,
    MetadataStore,
    Transaction,
    ValuePrefix,
    WatchEvent,
    matches_expected,
)

STAGE_KEY = "checksum_stage"
COMPLETE_STAGE = b"2"  # Every value has a checksum. A store of an earlier release may have another stage, or none.
# The supervisors use these keys directly in etcd. No record or recovery depends on their values.
EXEMPT_PREFIXES = ("supervisor/lock", "supervisor/barrier", "supervisor/founders/")
MARKER = b"\xffsum"  # Earlier releases stored only UTF-8, which never contains the byte 0xFF.
TRAILER_SIZE = len(MARKER) + 8
WATCH_RESTART_DELAY_S = 0.1

Records = dict[str, bytes]
ReplicaReader = Callable[[Callable[[MetadataStore], Awaitable[Records]]], Awaitable[Records]]


class DamagedRecordError(UnavailableError, IntegrityError):
    """One replica's copy of a record is damaged. Another node can still answer."""


def append_checksum(key: str, value: bytes) -> bytes:
    """The checksum follows the value, so a ``ValuePrefix`` still matches. It also covers the key."""
    return value + MARKER + xxhash.xxh3_64_digest(key.encode(errors="surrogateescape") + b"\xff" + value)


def has_checksum(stored: bytes) -> bool:
    return len(stored) >= TRAILER_SIZE and stored[-TRAILER_SIZE:].startswith(MARKER)


def is_intact(key: str, stored: bytes, requires_checksum: bool = True) -> bool:
    if has_checksum(stored):
        return append_checksum(key, stored[:-TRAILER_SIZE]) == stored
    return not requires_checksum or key.startswith(EXEMPT_PREFIXES)


def verify_value(key: str, stored: bytes, requires_checksum: bool = True) -> bytes:
    """Return the value without its checksum."""
    if not is_intact(key, stored, requires_checksum):
        raise DamagedRecordError(f"the stored metadata record {key!r} does not match its checksum")
    return stored[:-TRAILER_SIZE] if has_checksum(stored) else stored


def has_all_checksums(stored_stage: bytes | None) -> bool:
    """``stored_stage`` is the value of ``STAGE_KEY``. If it is damaged, the stricter rule applies."""
    return stored_stage not in (None, append_checksum(STAGE_KEY, b"1"))


def verify_records(records: Mapping[str, bytes]) -> Records:
    """Return the values of a snapshot of a whole store, which any release may have written."""
    requires_checksum = has_all_checksums(records.get(STAGE_KEY))
    return {key: verify_value(key, stored, requires_checksum) for key, stored in records.items()}


def encode_records(records: Mapping[str, bytes]) -> Records:
    """Return the content of a new store."""
    return {key: append_checksum(key, value) for key, value in {**records, STAGE_KEY: COMPLETE_STAGE}.items()}


async def verify_store(backend: MetadataStore) -> None:
    """Raises ``DamagedRecordError``."""
    async for page in backend.iterate_pages():
        for key, stored in page.items():
            verify_value(key, stored)


async def _read_record(backend: MetadataStore, key: str) -> Records:
    return {} if (stored := await backend.get(key)) is None else {key: stored}


class ChecksumStore(MetadataStore):
    """Verifies every value that ``backend`` returns.

    After a damaged one, ``read_replica`` repeats the read on the other nodes' copies, until one does not raise.
    """

    def __init__(self, backend: MetadataStore, read_replica: ReplicaReader | None = None) -> None:
        self.backend = backend
        self._read_replica = read_replica

    async def _read_verified(self, read: Callable[[MetadataStore], Awaitable[Records]]) -> Records:
        async def read_backend(backend: MetadataStore) -> Records:
            return {key: verify_value(key, stored) for key, stored in (await read(backend)).items()}

        try:
            return await read_backend(self.backend)
        except DamagedRecordError:
            if self._read_replica is None:
                raise
            return await self._read_replica(read_backend)

    async def get(self, key: str) -> bytes | None:
        return (await self._read_verified(lambda backend: _read_record(backend, key))).get(key)

    async def get_local(self, key: str) -> bytes | None:
        stored = await self.backend.get_local(key)
        try:
            return None if stored is None else verify_value(key, stored)
        except DamagedRecordError:
            await self._report_damage(key)
            raise

    async def get_local_range(self, key_range: KeyRange) -> Records:
        records = await self.backend.get_local_range(key_range)
        try:
            return {key: verify_value(key, stored) for key, stored in records.items()}
        except DamagedRecordError:  # Another node's replica may be older than this one.
            return await self._read_range(key_range)

    async def read_change_token(self) -> object:
        return await self.backend.read_change_token()

    async def open_snapshot(self) -> MetadataStore:
        snapshot = ChecksumStore(await self.backend.open_snapshot(), self._read_replica)
        snapshot.fence = self.fence
        return snapshot

    async def _read_range(self, key_range: KeyRange) -> Records:
        return await self._read_verified(lambda backend: backend._read_range(key_range))

    async def get_first_records(self, start_key: str, end_key: str, max_count: int) -> Records:
        return await self._read_verified(lambda backend: backend.get_first_records(start_key, end_key, max_count))

    async def list_keys(self, prefix: str) -> list[str]:
        return await self.backend.list_keys(prefix)

    async def list_local_keys(self, prefix: str) -> list[str]:
        return await self.backend.list_local_keys(prefix)

    async def watch(self, prefix: str) -> AsyncGenerator[WatchEvent, None]:
        while True:
            try:
                async with aclosing(self.backend.watch(prefix)) as events:
                    async for is_snapshot, records in events:
                        yield (
                            is_snapshot,
                            {
                                key: None if stored is None else verify_value(key, stored)
                                for key, stored in records.items()
                            },
                        )
            except UnavailableError as error:
                if isinstance(error, DamagedRecordError):
                    await self._report_damage(prefix)
                await asyncio.sleep(WATCH_RESTART_DELAY_S)

    async def _report_damage(self, prefix: str) -> None:
        """A read of the damaged record calls ``read_replica``."""
        try:
            await self.get_prefix(prefix)
        except UnavailableError:
            await asyncio.sleep(WATCH_RESTART_DELAY_S)

    async def _commit_transaction(self, transaction: Transaction) -> bool:
        for key, value in transaction.expected.items():
            # A prefix also matches a damaged value, on a member that has therefore missed the write of a later one.
            # Only this node's member gives the transaction's outcome, so only its copy needs the check.
            if isinstance(value, ValuePrefix):
                # The backend would take the checksum for the rest of a value that equals the prefix.
                is_match = matches_expected(await self.get_local(key), value)
                if not is_match and not matches_expected(await self.get(key), value):
                    return False
        expected = {
            key: value if value is None or isinstance(value, ValuePrefix) else append_checksum(key, value)
            for key, value in transaction.expected.items()
        }
        puts = {key: append_checksum(key, value) for key, value in transaction.puts.items()}
        return await self.backend.commit_transaction(replace(transaction, expected=expected, puts=puts))

    async def find_write_failure(self) -> str | None:
        return await self.backend.find_write_failure()

    async def close(self) -> None:
        await self.backend.close()
