"""A single node rebuilds a damaged record from its second copy, and otherwise opens no round."""

import sqlite3
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.node.state.ledger import MEMBER_KEY_PREFIX, RESULT_PREFIX, REVISION_PREFIX, STATE_KEY, format_numbered_key
from coframe.protocol.errors import IntegrityError
from coframe.protocol.status import PoolStatus
from coframe.storage.metadata import sqlite
from coframe.storage.metadata.sqlite import create_database, open_database
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_for_log, wait_until


def read_records(path: Path, keys: list[str]) -> dict[str, bytes]:
    with closing(sqlite3.connect(path)) as connection:
        records = {key.decode(): value for key, value in connection.execute("SELECT key, value FROM records")}
    return {key: records[key] for key in keys}


def write_records(path: Path, records: dict[str, bytes], keeps_changes: bool = False) -> None:
    """Without ``keeps_changes``, the records look as if they were older than every retained transaction."""
    with closing(sqlite3.connect(path)) as connection, connection:
        for key, value in records.items():
            connection.execute("UPDATE records SET value = ? WHERE key = ?", (value, key.encode()))
            if not keeps_changes:
                connection.execute("UPDATE changes SET key = ? WHERE key = ?", (b"old/" + key.encode(), key.encode()))


def flip_first_bit(records: dict[str, bytes]) -> dict[str, bytes]:
    return {key: bytes([value[0] ^ 1]) + value[1:] for key, value in records.items()}


@pytest.mark.slow
@pytest.mark.parametrize("is_running", [True, False])
async def test_damaged_records_are_rebuilt(pool_path, is_running):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        for round_number in (1, 2):
            await pool.run_round(round_number)
        revisions, path = await pool.administrator.list_revisions(), cluster.get_node_directory(0).database_path
        old_keys = [format_numbered_key(REVISION_PREFIX, number) for number in range(3)]
        old_keys += [format_numbered_key(RESULT_PREFIX, 1), MEMBER_KEY_PREFIX + pool.credentials.key.public_key]
        old_keys += ["members/a"]  # Only the pool log has a second copy.
        old_records, recent_records = read_records(path, old_keys), read_records(path, [STATE_KEY])
        if not is_running:
            await cluster.stop()
        write_records(path, flip_first_bit(recent_records), keeps_changes=True)
        write_records(path, flip_first_bit(old_records))
        if not is_running:
            cluster.start()
        assert await pool.administrator.list_revisions() == revisions
        assert (await pool.run_round(3))[0].revision == 3
        assert read_records(path, old_keys) == old_records


@pytest.mark.slow
async def test_a_record_without_a_second_copy_stops_the_openings_and_shows_in_the_status(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:

        async def has_notice(is_expected: bool) -> bool:
            status = await pool.administrator.request("GET", "/v1/status", PoolStatus)
            return any(f"'{key}' are damaged" in notice for notice in status.notices) == is_expected

        await pool.enroll_sites("a")
        key, path = "member_generations/a", cluster.get_node_directory(0).database_path
        write_records(path, flip_first_bit(records := read_records(path, [key])))
        async with open_database(path) as database:
            await database.request_check()
            await wait_until(partial(has_notice, True))
            await pool.allow_rounds(1)
            await wait_for_log(cluster, 0, f'"cause": "the metadata records \'{key}\' are damaged')
            assert (await pool.administrator.get_round()).record is None
            write_records(path, records, keeps_changes=True)
            await database.request_check()
        await wait_until(partial(has_notice, False))
        assert (await pool.run_round(1))[0].revision == 1


async def test_records_that_nothing_reads_are_scrubbed_periodically(tmp_path, monkeypatch):
    async def scrub_records() -> None:
        raise IntegrityError("scrubbed")

    monkeypatch.setattr(sqlite, "SCRUB_INTERVAL_S", 0)
    create_database(path := tmp_path / "metadata.sqlite")
    async with open_database(path) as database:
        with pytest.raises(IntegrityError, match="scrubbed"):
            await database.monitor_database(scrub_records)
