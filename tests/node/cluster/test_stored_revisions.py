"""The nodes keep updates and a few snapshots, and every revision can still be read, reverted to and restored."""

import asyncio
from pathlib import Path

import pytest

from coframe.admin.backup import Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.restored_pool import restore_pool
from coframe.node.settings import NodeOptions
from coframe.protocol.blobs import BlobKind
from coframe.protocol.rounds import Revision
from coframe.protocol.snapshots import SNAPSHOT_INTERVAL
from coframe.replay.bundle import get_blob_path
from coframe.replay.verification import replay_pool
from coframe.site.work_directory import BEST_WEIGHTS_FILE_NAME
from coframe.storage.blobs.archive import format_key
from coframe.storage.blobs.layout import FULL_COPY
from coframe.storage.blobs.options import StorageOptions
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


async def run_command(pool_path: Path, *arguments: object) -> str:
    return await asyncio.to_thread(invoke_command, *arguments, "--credentials", pool_path / "admin")


async def list_revisions(pool: PoolFixture) -> list[Revision]:
    return [signed.message for signed in await pool.administrator.list_revisions(0, 1000)]


def list_stored_weights(pool_path: Path, revisions: list[Revision]) -> set[int]:
    names = {path.name for path in pool_path.glob("node-*/data/blobs/pieces-v1/revision/*/*")}
    return {item.number for item in revisions if f"{item.weights.digest}-{item.weights.size}.k{FULL_COPY}" in names}


async def wait_for_deletions(pool: PoolFixture, pool_path: Path, snapshots: set[int]) -> set[int]:
    """Return the revisions in use, once the nodes have the weights of no others than those and ``snapshots``."""
    revisions, record = await list_revisions(pool), (await pool.administrator.get_round()).record.message
    used = {len(revisions) - 1, record.base_revision, record.best_revision}

    async def has_only_expected_weights() -> bool:
        return list_stored_weights(pool_path, revisions) <= snapshots | used

    await wait_until(has_only_expected_weights)
    return used


async def test_revisions_without_stored_weights_are_exported_reverted_to_and_restored(pool_path, tmp_path):
    round_count = SNAPSHOT_INTERVAL + 4
    async with PoolFixture(pool_path, 3, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            for round_number in range(1, round_count + 1):
                await pool.run_round(round_number)
            used = await wait_for_deletions(pool, pool_path, {0, SNAPSHOT_INTERVAL})
            target = max(set(range(SNAPSHOT_INTERVAL)) - used)
            await run_command(pool_path, "model", "export", tmp_path / "model.safetensors", "--revision", target)
            await run_command(pool_path, "pool", "revert", target)
            for round_number in range(round_count + 1, round_count + 4):
                await pool.run_round(round_number)
            revisions, snapshots = await list_revisions(pool), {0, SNAPSHOT_INTERVAL, round_count + 1}
            assert revisions[round_count + 1].base_revision == target
            await wait_for_deletions(pool, pool_path, snapshots)
            assert (await write_backup(pool.administrator, tmp_path / "backup"))[1] == 0
        saved = {item.number for item in revisions if get_blob_path(tmp_path / "backup", item.weights).exists()}
        assert saved == snapshots
        pool.disconnect_witnesses()  # The site supplies no weights.
        restore_pool(Backup(tmp_path / "backup"), pool_path, restored_path := pool_path.with_name("restored"))
        async with LocalCluster(restored_path):
            assert (await pool.wait_for_recovery("a")).weights_revision == round_count + 3
            pool.connect_witnesses("a")
            await pool.wait_for_recovery()
            await pool.run_round(round_count + 4)
            assert (await pool.administrator.get_head()).message.base_revision == round_count + 3
            for revision in revisions:
                await pool.administrator.download_blob(revision.weights)  # It checks the hash.
            assert (await replay_pool(pool.administrator, 1)).head_revision == round_count + 4


async def test_backup_saves_the_weights_that_follow_a_lost_update(pool_path, tmp_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a")
        await pool.run_round(1)
        update = (await pool.administrator.get_head()).message.update
        await pool.run_round(2)
        next(pool_path.glob(f"node-0/data/blobs/pieces-v1/revision/1/{update.digest}-*")).unlink()
        assert (await write_backup(pool.administrator, tmp_path / "backup"))[1] == 1
        assert (await pool.administrator.get_head()).message.weights in Backup(tmp_path / "backup").list_blobs()


@pytest.mark.parametrize("has_archive", [True, False])
async def test_restore_keeps_the_weights_of_a_revision_after_the_backup(pool_path, tmp_path, has_archive):
    """The archive's updates give the target of the revert. Without them the site supplies the head."""
    (archive := tmp_path / "archive" / "v1").mkdir(parents=True)
    storage = StorageOptions(archive_url=str(archive.parent) if has_archive else "")
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)
    async with PoolFixture(pool_path, 1, quorum=1, options=options) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.wait_for_finality()
            await write_backup(pool.administrator, tmp_path / "backup")
            for round_number in range(1, 4):
                await pool.run_round(round_number)
            revisions, base = await list_revisions(pool), 2 if has_archive else 3

            async def has_archived_updates() -> bool:
                return all((archive.parent / format_key(item.update)).exists() for item in revisions[1:])

            if has_archive:
                await wait_until(has_archived_updates)
                assert len(list(archive.glob(f"*/{BlobKind.REVISION}/*"))) == 3
                await run_command(pool_path, "pool", "revert", base)
        (pool.sites["a"].store.work_directory / BEST_WEIGHTS_FILE_NAME).unlink(missing_ok=True)
        restore_pool(Backup(tmp_path / "backup"), pool_path, restored_path := pool_path.with_name("restored"))
        async with LocalCluster(restored_path):
            await pool.wait_for_recovery()
            for round_number in range(4, 8):
                await pool.run_round(round_number)
            revisions = await list_revisions(pool)
            assert revisions[4].base_revision == base
            assert (await write_backup(pool.administrator, tmp_path / "later"))[1] == 0
            for revision in revisions[base : base + 1] + revisions[4:]:
                await pool.administrator.download_blob(revision.weights)
