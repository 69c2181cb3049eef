"""The checksums of metadata values, and SQLite's defenses, without a node."""

import asyncio
import fcntl
import shutil
import sqlite3
from contextlib import closing

import pytest
import xxhash

from coframe.node.etcd.log_store import LogStore
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.storage.metadata import ValuePrefix, sqlite
from coframe.storage.metadata.checksums import (
    STAGE_KEY,
    ChecksumStore,
    DamagedRecordError,
    append_checksum,
    encode_records,
    verify_records,
    verify_store,
    verify_value,
)
from coframe.storage.metadata.revision_file import get_revision_path, has_check_request
from coframe.storage.metadata.sqlite import SqliteStore, create_database, open_database
from tests.release.vectors import read_vector

WAL_FRAME_SIZE = 24 + 4096


@pytest.fixture
def path(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    return path


@pytest.fixture
async def backend(path):
    yield (store := SqliteStore(path))
    await store.close()


def test_a_stored_value_matches_its_vector():
    assert append_checksum("a", b"1").hex().encode() == read_vector("node-directory", "stored value")


def test_every_changed_bit_and_every_truncation_is_detected():
    stored = append_checksum("key", b"1234")
    assert verify_value("key", stored) == b"1234"
    flipped = [(int.from_bytes(stored) ^ 1 << bit).to_bytes(len(stored)) for bit in range(8 * len(stored))]
    cases = [("key", value) for value in (*flipped, *(stored[:size] for size in range(len(stored))))]
    for key, value in (*cases, ("kex", stored), ("ke\udcf9", stored)):
        with pytest.raises(DamagedRecordError):
            verify_value(key, value)


async def test_no_read_or_prefix_comparison_accepts_a_damaged_value(backend):
    await backend.transact({}, encode_records({"round": b"open 1"}))
    await backend.transact({}, {"round": append_checksum("round", b"open 1").replace(b"open 1", b"open 3")})
    store = ChecksumStore(backend)
    for operation in (
        lambda: store.get("round"),
        lambda: store.get_prefix("r"),
        lambda: store.transact({"round": ValuePrefix(b"open")}, {"slot": b"saved"}),
        lambda: verify_store(backend),
    ):
        with pytest.raises(DamagedRecordError, match="'round'"):
            await operation()
    assert await store.get("slot") is None
    events = store.watch("round")
    event = asyncio.ensure_future(anext(events))
    await asyncio.sleep(0.05)
    await store.transact({}, {"round": b"closed 1"})
    assert await event == (True, {"round": b"closed 1"})
    await events.aclose()


@pytest.mark.parametrize("stage_records", [{}, {STAGE_KEY: append_checksum(STAGE_KEY, b"1")}])
async def test_an_interrupted_conversion_of_an_earlier_database_is_repeated(tmp_path, stage_records):
    (directory := NodeDirectory(tmp_path)).data_directory.mkdir()
    create_database(directory.database_path)
    records, logs = {"a": b"1", "z": b"2"}, LogStore(directory, None)
    async with open_database(directory.database_path) as backend:
        await backend.transact({}, records | stage_records)
        await backend.transact({}, {"a": append_checksum("a", b"1")})
        await logs.add_missing_checksums()
        assert await ChecksumStore(backend).get_prefix("") == records | {STAGE_KEY: b"2"}
        await backend.transact({}, {"z": b"2"})
        await logs.add_missing_checksums()
        with pytest.raises(DamagedRecordError):
            verify_records(await backend.get_prefix(""))


async def test_a_damaged_frame_of_the_write_ahead_log_is_detected(backend, path, tmp_path):
    for index in range(5):
        await backend.transact({}, {f"key/{index}": b"value"})
    for offset, is_damaged in ((None, False), (-WAL_FRAME_SIZE // 2, True), (4 * WAL_FRAME_SIZE, True)):
        (directory := tmp_path / f"crash-{offset}").mkdir()
        for suffix in ("", "-wal", "-revision"):
            shutil.copy(f"{path}{suffix}", directory)
        if offset is not None:
            content = bytearray((wal_path := directory / f"{path.name}-wal").read_bytes())
            content[offset] ^= 1
            wal_path.write_bytes(content)
        store = SqliteStore(directory / path.name)
        try:
            if is_damaged:
                with pytest.raises(IntegrityError, match="but 5 had committed"):
                    await store.check_database()
            else:
                await store.check_database()
        finally:
            await store.close()


async def test_revision_file_of_the_previous_release_still_detects_lost_transactions(backend, path):
    await backend.transact({}, {"key": b"value"})
    number = (1000).to_bytes(8, "little")
    get_revision_path(path).write_bytes(number + xxhash.xxh3_64_digest(number) + b"\x01")
    assert has_check_request(path)
    with pytest.raises(IntegrityError, match="1000"):
        await backend.check_database()


async def test_a_damaged_revision_file_stops_nothing(backend, path):
    await backend.transact({}, {"key": b"value"})
    get_revision_path(path).write_bytes(b"\xff" * 16)
    await backend.check_database()


async def test_no_two_connections_commit_or_checkpoint_at_once(backend, path, monkeypatch):
    monkeypatch.setattr(sqlite, "BUSY_TIMEOUT_S", 0.05)
    with get_revision_path(path).open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # As a writer does whose commit has released SQLite's own lock.
        with pytest.raises(UnavailableError, match="has locked"):
            await backend.transact({}, {"key": b"value"})
    with closing(sqlite3.connect(path)) as connection:
        assert not connection.execute("SELECT * FROM records").fetchall()
    assert await backend.transact({}, {"key": b"value"})
