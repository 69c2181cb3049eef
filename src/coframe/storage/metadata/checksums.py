"""A checksum on every metadata value, which neither etcd nor SQLite stores. See ``docs/formats/node-directory.md``.

Releases before 0.4.0 cannot read such values, so a store advances through three stages, which ``STAGE_KEY`` records.
"""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Mapping
from contextlib import aclosing
from dataclasses import replace
from enum import IntEnum

import xxhash

from coframe.concurrency.tasks import map_concurrently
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
# The supervisors use these keys directly in etcd. No record or recovery depends on their values.
EXEMPT_PREFIXES = ("supervisor/lock", "supervisor/barrier", "supervisor/founders/")
MARKER = b"\xffsum"  # Earlier releases stored only UTF-8, which never contains the byte 0xFF.
TRAILER_SIZE = len(MARKER) + 8
CONVERSION_CONCURRENCY = 32
WATCH_RESTART_DELAY_S = 0.1

Records = dict[str, bytes]
ReplicaReader = Callable[[Callable[[MetadataStore], Awaitable[Records]]], Awaitable[Records]]


class ChecksumStage(IntEnum):
    ABSENT = 0  # No value has a checksum.
    WRITTEN = 1  # Every write adds one.
    REQUIRED = 2  # Every value has one.


class DamagedRecordError(UnavailableError, IntegrityError):
    """One replica's copy of a record is damaged. Another node can still answer."""


def append_checksum(key: str, value: bytes) -> bytes:
    """The checksum follows the value, so a ``ValuePrefix`` still matches. It also covers the key."""
    return value + MARKER + xxhash.xxh3_64_digest(key.encode(errors="surrogateescape") + b"\xff" + value)


def has_checksum(stored: bytes) -> bool:
    return len(stored) >= TRAILER_SIZE and stored[-TRAILER_SIZE:].startswith(MARKER)


def lacks_checksum(key: str, stored: bytes) -> bool:
    return not has_checksum(stored) and not key.startswith(EXEMPT_PREFIXES)


def verify_value(key: str, stored: bytes, stage: ChecksumStage) -> bytes:
    """Return the value without its checksum. The store must have reached ``stage`` before ``stored`` was read."""
    if has_checksum(stored):
        if append_checksum(key, value := stored[:-TRAILER_SIZE]) == stored:
            return value
    elif stage < ChecksumStage.REQUIRED or not lacks_checksum(key, stored):
        return stored
    raise DamagedRecordError(f"the stored metadata record {key!r} does not match its checksum")


def decode_stage(stored: bytes | None) -> ChecksumStage:
    if stored is None:
        return ChecksumStage.ABSENT
    return ChecksumStage(int(verify_value(STAGE_KEY, stored, ChecksumStage.REQUIRED)))


def verify_records(records: Mapping[str, bytes]) -> Records:
    """Return the values of a snapshot of a whole store."""
    stage = decode_stage(records.get(STAGE_KEY))
    return {key: verify_value(key, stored, stage) for key, stored in records.items()}


def encode_records(records: Mapping[str, bytes]) -> Records:
    """Return the content of a new store. It has checksums if ``records`` has ``STAGE_KEY``."""
    if STAGE_KEY not in records:
        return dict(records)
    records = {**records, STAGE_KEY: b"%d" % ChecksumStage.REQUIRED}
    return {key: append_checksum(key, value) for key, value in records.items()}


async def fetch_stage(backend: MetadataStore) -> ChecksumStage:
    return decode_stage(await backend.get(STAGE_KEY))


async def advance_stage(backend: MetadataStore, stage: ChecksumStage, expected: Mapping[str, bytes | None]) -> bool:
    """Move from the previous stage to ``stage``. ``expected`` has values as they are stored."""
    previous = append_checksum(STAGE_KEY, b"%d" % (stage - 1)) if stage > ChecksumStage.WRITTEN else None
    puts = {STAGE_KEY: append_checksum(STAGE_KEY, b"%d" % stage)}
    return await backend.commit_transaction(Transaction({**expected, STAGE_KEY: previous}, puts, (), ()))


async def add_checksums(backend: MetadataStore, records: Mapping[str, bytes]) -> None:
    """Convert those of the stored ``records`` that lack a checksum.

    Each etcd member compares its own copy. One whose copy differs then has another revision, and is replaced.
    """

    async def convert_record(key: str) -> None:
        puts = {key: append_checksum(key, records[key])}
        await backend.commit_transaction(Transaction({key: records[key]}, puts, (), ()))

    keys = [key for key, stored in records.items() if lacks_checksum(key, stored)]
    await map_concurrently(convert_record, keys, CONVERSION_CONCURRENCY)


async def iterate_verified_pages(backend: MetadataStore) -> AsyncIterator[Records]:
    """Yield all records as they are stored. Raises ``DamagedRecordError``."""
    stage = await fetch_stage(backend)
    async for page in backend.iterate_pages():
        for key, stored in page.items():
            verify_value(key, stored, stage)
        yield page


async def verify_store(backend: MetadataStore) -> None:
    async for _ in iterate_verified_pages(backend):
        pass


async def _read_record(backend: MetadataStore, key: str) -> Records:
    return {} if (stored := await backend.get(key)) is None else {key: stored}


class ChecksumStore(MetadataStore):
    """Verifies every value that ``backend`` returns.

    After a damaged one, ``read_replica`` repeats the read on the other nodes' copies, until one does not raise.
    """

    def __init__(self, backend: MetadataStore, read_replica: ReplicaReader | None = None) -> None:
        self.backend = backend
        self._read_replica = read_replica
        self._stage: ChecksumStage | None = None  # The store has reached at least this one.

    async def _refresh_stage(self, backend: MetadataStore) -> ChecksumStage:
        stage = await fetch_stage(backend)
        self._stage = max(stage, self._stage or stage)
        return self._stage

    async def _get_stage(self, backend: MetadataStore) -> ChecksumStage:
        return await self._refresh_stage(backend) if self._stage is None else self._stage

    async def _read_verified(self, read: Callable[[MetadataStore], Awaitable[Records]]) -> Records:
        async def read_backend(backend: MetadataStore) -> Records:
            stage = await self._get_stage(backend)
            records = await read(backend)
            if stage < ChecksumStage.REQUIRED and any(map(has_checksum, records.values())):
                await self._refresh_stage(backend)
            return {key: verify_value(key, stored, stage) for key, stored in records.items()}

        try:
            return await read_backend(self.backend)
        except DamagedRecordError:
            if self._read_replica is None:
                raise
            return await self._read_replica(read_backend)

    async def get(self, key: str) -> bytes | None:
        return (await self._read_verified(lambda backend: _read_record(backend, key))).get(key)

    async def _read_range(self, key_range: KeyRange) -> Records:
        return await self._read_verified(lambda backend: backend._read_range(key_range))

    async def list_keys(self, prefix: str) -> list[str]:
        return await self.backend.list_keys(prefix)

    async def watch(self, prefix: str) -> AsyncGenerator[WatchEvent, None]:
        while True:
            try:
                stage = await self._get_stage(self.backend)
                async with aclosing(self.backend.watch(prefix)) as events:
                    async for is_snapshot, records in events:
                        yield (
                            is_snapshot,
                            {
                                key: None if stored is None else verify_value(key, stored, stage)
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

    async def _check_conditions(self, expected: Mapping[str, bytes | None], stage: ChecksumStage) -> bool:
        """Read the records that a plain comparison does not cover, and return whether they match.

        A prefix also matches a damaged value, on a member that has therefore missed the write of a later one. And a
        record without a checksum gets it now, so that the comparison has only one form to expect.
        """
        is_converting = stage is ChecksumStage.WRITTEN
        for key, value in expected.items():
            if isinstance(value, ValuePrefix) or (is_converting and value is not None):
                records = await _read_record(self.backend, key)
                try:
                    actual = verify_value(key, records[key], stage) if records else None
                except DamagedRecordError:
                    await self._report_damage(key)
                    raise
                if not matches_expected(actual, value):
                    return False
                if is_converting:
                    await add_checksums(self.backend, records)
        return True

    async def _commit_transaction(self, transaction: Transaction) -> bool:
        if await self._get_stage(self.backend) is ChecksumStage.ABSENT:
            fenced = replace(transaction, expected={**transaction.expected, STAGE_KEY: None})
            if await self.backend.commit_transaction(fenced):
                return True
            if await self._refresh_stage(self.backend) is ChecksumStage.ABSENT:
                return False
        if (stage := await self._get_stage(self.backend)) is ChecksumStage.WRITTEN:
            stage = await self._refresh_stage(self.backend)
        if not await self._check_conditions(transaction.expected, stage):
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
