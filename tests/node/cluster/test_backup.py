"""A backup that succeeds restores, and has every blob that the pool serves."""

import asyncio
import shutil

import pytest

from coframe.admin import backup as backup_module
from coframe.admin.backup import Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.restored_pool import restore_pool
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import Reason, RefusalError
from coframe.replay import bundle
from coframe.replay.bundle import get_blob_path
from tests.node.cluster.training_pool import TrainingPool


@pytest.fixture
async def pool(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a", "b", "c")
        await pool.run_round(1)
        yield pool


def read_blobs(directory) -> dict:
    return {path.relative_to(directory): path.read_bytes() for path in directory.glob("blobs/*/*")}


def flip_bit(path) -> None:
    content = bytearray(path.read_bytes())
    content[0] ^= 1
    path.write_bytes(content)


async def test_next_backup_repairs_damaged_and_missing_files(pool, tmp_path, monkeypatch):
    client, directory = pool.administrator, tmp_path / "backup"
    await pool.run_round(2)
    await write_backup(client, directory)
    expected_blobs = read_blobs(directory)
    for path in expected_blobs:
        flip_bit(directory / path)
    assert (await write_backup(client, directory))[1] == 0
    assert read_blobs(directory) == expected_blobs

    shutil.rmtree(directory / "blobs")
    download_blob = client.download_blob

    async def download_without_archive(blob):
        if blob.round_number == 1 and blob.kind is BlobKind.SUBMISSION:
            raise RefusalError(Reason.NOT_FOUND, "no node has the blob")
        return await download_blob(blob)

    with monkeypatch.context() as patch:
        patch.setattr(client, "download_blob", download_without_archive)
        missing_count = (await write_backup(client, directory))[1]
    assert missing_count == len(expected_blobs) - len(read_blobs(directory)) > backup_module.DOWNLOAD_CONCURRENCY
    assert (await write_backup(client, directory))[1] == 0
    assert read_blobs(directory) == expected_blobs


async def test_backup_restores_despite_a_damaged_delta_or_a_large_manifest(pool, tmp_path, monkeypatch):
    await write_backup(pool.administrator, tmp_path / "backup")
    monkeypatch.setattr(bundle, "MAX_MANIFEST_SIZE", 100)
    backup = Backup(tmp_path / "backup")
    flip_bit(path := get_blob_path(backup.directory, backup.read_last_report().list_submitted_blobs()[0]))
    [error] = restore_pool(backup, pool.directory, tmp_path / "restored")
    assert path.name in error


async def test_stalled_backup_does_not_replace_a_newer_one(pool, tmp_path, monkeypatch):
    client, directory = pool.administrator, tmp_path / "backup"
    has_stalled, may_continue, download_blob = asyncio.Event(), asyncio.Event(), client.download_blob

    async def stall_first_submission(blob):
        if blob.kind is BlobKind.SUBMISSION and not has_stalled.is_set():
            has_stalled.set()
            await may_continue.wait()
        return await download_blob(blob)

    monkeypatch.setattr(client, "download_blob", stall_first_submission)
    stalled = asyncio.create_task(write_backup(client, directory))
    await has_stalled.wait()
    await pool.run_round(2)
    newer, _ = await write_backup(client, directory)
    may_continue.set()
    await stalled
    assert Backup(directory).manifest == newer


async def test_members_are_not_older_than_the_opened_round(pool, tmp_path, monkeypatch):
    client, list_members = pool.administrator, pool.administrator.list_members

    async def stall_after_first_reply():
        members = await list_members()
        if "d" not in pool.sites:
            await pool.enroll_sites("d")
            await pool.run_round(2)
        return members

    monkeypatch.setattr(client, "list_members", stall_after_first_reply)
    manifest, _ = await write_backup(client, tmp_path / "backup")
    assert (manifest.opened_round, [member.name for member in manifest.members][-1]) == (2, "d")
