"""A retention that was raised under a release that recorded no expired round."""

import json

import pytest
from msgspec.structs import replace

from coframe.node.settings import read_settings, save_settings
from coframe.storage.blobs.status import STATUS_FILE_NAME, read_maintenance_status
from tests.release.stored_pool import run_old_node, run_old_site
from tests.support.waiting import wait_until

ARCHIVE_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="raised-retention-reports-loss: an emptied archive looks the same"
)


@pytest.mark.parametrize(
    ("pool", "has_archive"),
    [("v2", False), ("v3", False), pytest.param("v3", True, marks=ARCHIVE_MARK)],
    indirect=["pool"],
)
async def test_deltas_that_the_earlier_release_has_deleted_are_not_lost(pool, has_archive):
    node_directory = pool.directory / "pool" / "node-0"

    def set_retention(round_count: int) -> None:
        settings = read_settings(node_directory)
        storage = replace(settings.storage, retention_round_count=round_count)
        save_settings(node_directory, replace(settings, storage=storage))

    async def is_first_round_deleted() -> bool:
        return not list(node_directory.glob("data/blobs/pieces-v1/submission/1/*"))

    async def has_finished_pass() -> bool:
        return (status := read_maintenance_status(status_path.parent)) is not None and status.lost_count > 0

    async def is_checked() -> bool:
        status.update(json.loads(await pool.run_command("status", "--json")))
        return status["durability"]["lost_blob_count"] or "oldest rounds" in status["durability"]["description"]

    assert not await is_first_round_deleted()
    set_retention(1)
    async with run_old_node(pool.directory, pool.release):
        await run_old_site(pool.directory, pool.release)
        await wait_until(is_first_round_deleted)
    set_retention(0)
    (status_path := node_directory / "data" / "blobs" / STATUS_FILE_NAME).unlink()
    async with run_old_node(pool.directory, pool.release):  # Its first pass overwrites the stored retention.
        await wait_until(has_finished_pass)
    if has_archive:
        (archive_directory := pool.directory / "archive").joinpath("v1").mkdir(parents=True)
        settings = read_settings(node_directory)
        storage = replace(settings.storage, archive_url=str(archive_directory))
        save_settings(node_directory, replace(settings, storage=storage))
    status = {}
    async with pool.run_node():
        await wait_until(is_checked)
    assert status["durability"]["lost_blob_count"] == 0
    assert "lack all of their 4 submitted blobs" in status["durability"]["description"]
