"""The files of a SQLite database are damaged while stores have it open."""

import asyncio
import os
import subprocess
import sys
from unittest.mock import AsyncMock

import pytest

from coframe.concurrency.tasks import run_until_first
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.storage.metadata.revision_file import RevisionFile, has_check_request, set_check_request
from coframe.storage.metadata.sqlite import SqliteStore, create_database, open_database
from tests.storage.blobs.store_cluster import wait_until

PAGE_SIZE = 4096
# Another process damages the WAL index, because closing a descriptor of that file releases SQLite's POSIX locks.
DAMAGED_INDEX_PROGRAM = """
import asyncio, subprocess, sys
from pathlib import Path
from unittest.mock import AsyncMock
from coframe.storage.metadata.revision_file import set_check_request
from coframe.storage.metadata.sqlite import open_database

async def run_store(path):
    async with open_database(path) as store:
        for index in range(10):
            await store.transact({}, {f"key/{index}": bytes(5000)})
        # Zero the later frames' page numbers, and the hash table.
        code = "import os, sys; os.truncate(sys.argv[1], 200); os.truncate(sys.argv[1], 32768)"
        subprocess.run([sys.executable, "-c", code, f"{path}-shm"], check=True)
        set_check_request(path, True)
        await store.monitor_database(AsyncMock())

asyncio.run(run_store(Path(sys.argv[1])))
"""


async def test_damage_under_an_open_store_is_no_transient_error(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    store = SqliteStore(path)
    try:
        with path.open("r+b") as file:
            file.seek(PAGE_SIZE)
            file.write(bytes(path.stat().st_size - PAGE_SIZE))
        with pytest.raises(IntegrityError):
            await store.get("key")
    finally:
        await store.close()


async def test_monitor_with_cached_pages_confirms_the_damage_that_another_store_has_met(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    async with open_database(path) as supervisor_store, open_database(path) as worker_store:
        await supervisor_store.check_database()
        for size in (PAGE_SIZE, path.stat().st_size):
            os.truncate(path, size)
        with pytest.raises(IntegrityError):
            await worker_store.get("key")
        with pytest.raises(IntegrityError):
            await asyncio.wait_for(supervisor_store.monitor_database(AsyncMock()), 60)


def test_opening_an_empty_file_requests_a_check(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    RevisionFile(path).close()
    os.truncate(path, 0)
    with pytest.raises(CoframeError):
        SqliteStore(path)
    assert has_check_request(path)


def test_empty_file_is_reported_as_damaged(tmp_path):
    (path := tmp_path / "metadata.sqlite").touch()
    with pytest.raises(CoframeError, match="is empty or damaged") as error:
        SqliteStore(path)
    assert "upgrade" not in str(error.value)


async def test_monitor_continues_after_a_check_of_an_intact_database(tmp_path):
    async def request_checks() -> None:
        for _ in range(2):  # The monitor clears the second request only after its first check.
            set_check_request(path, True)
            await wait_until(lambda: not has_check_request(path))

    create_database(path := tmp_path / "metadata.sqlite")
    async with open_database(path) as store:
        await store.transact({}, {"key": b"value"})
        await run_until_first(store.monitor_database(AsyncMock()), request_checks())


async def test_exit_for_a_damaged_wal_index_loses_no_commit(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    command = [sys.executable, "-c", DAMAGED_INDEX_PROGRAM, path]
    assert b"IntegrityError" in (await asyncio.to_thread(subprocess.run, command, capture_output=True)).stderr
    async with open_database(path) as store:
        await store.check_database()
        assert len(await store.get_prefix("key/")) == 10
