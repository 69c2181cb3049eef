"""A backup that succeeds restores, and has every blob that the pool serves."""

import asyncio
import shutil
from unittest.mock import AsyncMock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin import backup as backup_module
from coframe.admin.backup import Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_changes import add_nodes
from coframe.admin.ports import allocate_loopback_address
from coframe.admin.reconciliation import fetch_recovery_status
from coframe.admin.restored_pool import restore_pool
from coframe.client.original_directory import write_claim
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.dashboard.metrics import render_metrics
from coframe.node.recovery.start import begin_recovery
from coframe.node.runtime import open_metadata
from coframe.node.settings import NodeOptions, read_settings_file, save_settings
from coframe.protocol.backups import BACKUP_STATE_PATH
from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import Signed
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.replay import bundle
from coframe.replay.bundle import get_blob_path
from coframe.replay.pool_history import fetch_history
from coframe.site.work_directory import BEST_WEIGHTS_FILE_NAME
from coframe.storage.blobs import read_maintenance_status
from coframe.storage.blobs.archive import format_key
from coframe.storage.blobs.options import StorageOptions
from tests.node.cluster.test_restore import recover_pool, restore_cluster
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


@pytest.fixture
async def pool(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a", "b", "c")
        await pool.run_round(1)
        yield pool


async def run_command(pool_path, *arguments: object) -> str:
    return await asyncio.to_thread(invoke_command, "pool", *arguments, "--credentials", pool_path / "admin")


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
    download_file = client.download_file

    async def download_without_archive(blob, path, is_durable):
        if blob.round_number == 1 and blob.kind is BlobKind.SUBMISSION:
            raise RefusalError(Reason.NOT_FOUND, "no node has the blob")
        await download_file(blob, path, is_durable)

    with monkeypatch.context() as patch:
        patch.setattr(client, "download_file", download_without_archive)
        missing_count = (await write_backup(client, directory))[1]
    assert missing_count == len(expected_blobs) - len(read_blobs(directory)) > backup_module.DOWNLOAD_CONCURRENCY
    assert (await write_backup(client, directory))[1] == 0
    assert read_blobs(directory) == expected_blobs


async def test_backup_restores_despite_a_damaged_delta_or_a_large_manifest(pool, tmp_path, monkeypatch):
    await write_backup(pool.administrator, tmp_path / "backup")
    monkeypatch.setattr(bundle, "MAX_MANIFEST_SIZE", 100)
    backup = Backup(tmp_path / "backup")
    flip_bit(path := get_blob_path(backup.directory, backup.read_last_report().list_submitted_blobs()[0]))
    [error] = restore_pool(backup, pool.directory, tmp_path / "restored").warnings
    assert path.name in error


async def test_stalled_backup_does_not_replace_a_newer_one(pool, tmp_path, monkeypatch):
    client, directory = pool.administrator, tmp_path / "backup"
    has_stalled, may_continue, download_file = asyncio.Event(), asyncio.Event(), client.download_file

    async def stall_first_submission(blob, path, is_durable):
        if blob.kind is BlobKind.SUBMISSION and not has_stalled.is_set():
            has_stalled.set()
            await may_continue.wait()
        await download_file(blob, path, is_durable)

    monkeypatch.setattr(client, "download_file", stall_first_submission)
    stalled = asyncio.create_task(write_backup(client, directory))
    await has_stalled.wait()
    await pool.run_round(2)
    newer, _ = await write_backup(client, directory)
    may_continue.set()
    await stalled
    assert Backup(directory).manifest == newer


async def test_log_of_a_backup_is_not_older_than_its_members_and_history(pool, tmp_path, monkeypatch):
    client, send_request = pool.administrator, pool.administrator.request_signed

    async def stall_after_first_reply(method, target, *arguments):
        reply = await send_request(method, target, *arguments)
        if target == BACKUP_STATE_PATH and "d" not in pool.sites:
            await pool.enroll_sites("d")
            await pool.run_round(2)
        return reply

    monkeypatch.setattr(client, "request_signed", stall_after_first_reply)
    manifest, _ = await write_backup(client, tmp_path / "backup")
    assert "d" not in [member.name for member in manifest.members]
    assert [entry.revision.number for entry in manifest.log.entries if entry.revision] == [1, 2]


def measure_blobs(node_directory) -> int:
    return sum(path.stat().st_size for path in node_directory.glob("data/blobs/pieces-v1/*/*/*"))


async def test_restored_nodes_hold_no_more_than_the_lost_ones(pool, tmp_path):
    await pool.run_round(2)
    await write_backup(pool.administrator, tmp_path / "backup")
    backup, source = Backup(tmp_path / "backup"), tmp_path / "source"
    shutil.copytree(pool.directory, source, ignore=shutil.ignore_patterns("data"))
    settings = replace(read_settings_file(source / "node-0"), nodes=tuple(allocate_loopback_address() for _ in "abc"))

    def restore_three_nodes(name, **options) -> int:
        for index in range(3):
            (path := source / f"node-{index}").mkdir(exist_ok=True)
            save_settings(path, replace(settings, node_index=index, storage=StorageOptions(**options)))
        restore_pool(backup, source, tmp_path / name)
        return sum(measure_blobs(tmp_path / name / f"node-{index}") for index in range(3))

    submissions = [blob for blob in backup.list_blobs() if blob.kind is BlobKind.SUBMISSION]
    submission_size = sum(blob.size for blob in submissions)
    other_size = 3 * (sum(blob.size for blob in backup.list_blobs()) - submission_size)
    assert restore_three_nodes("coded") < other_size + 1.7 * submission_size
    assert restore_three_nodes("expired", retention_round_count=1) < other_size + 0.9 * submission_size
    for blob in submissions:
        (path := tmp_path / "archive" / format_key(blob)).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(backup.read_blob(blob))
    assert restore_three_nodes("archived", archive_url=str(tmp_path / "archive")) == other_size
    with pytest.raises(CoframeError, match="capacity_bytes = 1000;"):
        restore_three_nodes("full", capacity_bytes=1000)
    assert not (tmp_path / "full").exists()


def copy_pool_directory(pool, path, **options):
    shutil.copytree(pool.directory, path, ignore=shutil.ignore_patterns("data"))
    save_settings(path / "node-0", replace(read_settings_file(path / "node-0"), storage=StorageOptions(**options)))
    write_claim(path / "admin", pool.credentials.identity.pool_id)  # As `reconcile --no-other-copies` does.
    return path


async def test_restore_gives_up_no_blob_of_the_archive(pool, tmp_path):
    await write_backup(pool.administrator, tmp_path / "backup")
    backup, archive_url = Backup(tmp_path / "backup"), str(tmp_path / "archive")
    for blob in (blobs := backup.read_last_report().list_submitted_blobs()):
        (path := tmp_path / "archive" / format_key(blob)).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(backup.read_blob(blob))
    flip_bit(tmp_path / "archive" / format_key(blobs[0]))
    restore_pool(backup, copy_pool_directory(pool, tmp_path / "current", archive_url=archive_url), tmp_path / "new")
    pieces = tmp_path.glob("new/node-0/data/blobs/pieces-v1/submission/*/*")
    assert [path.name[:64] for path in pieces] == [blobs[0].digest]
    outdated = copy_pool_directory(pool, tmp_path / "outdated", archive_url=archive_url, retention_round_count=1)
    with pytest.raises(CoframeError, match="would delete archived deltas"):
        restore_pool(backup, outdated, tmp_path / "refused")


@pytest.mark.parametrize("has_small_disk", [False, True])
async def test_restored_node_keeps_the_archived_reports_that_a_running_one_keeps(
    pool, tmp_path, monkeypatch, has_small_disk
):
    for round_number in (2, 3):
        await pool.run_round(round_number)
    await write_backup(pool.administrator, tmp_path / "backup")
    backup, archive_url = Backup(tmp_path / "backup"), str(tmp_path / "archive")
    for blob in (reports := [signed.message.report for signed in backup.manifest.history.results]):
        (path := tmp_path / "archive" / format_key(blob)).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(backup.read_blob(blob))
    monkeypatch.setattr("coframe.admin.restored_blobs.MAX_REPORT_FRACTION", 1e-9)
    source = copy_pool_directory(
        pool, tmp_path / "source", archive_url=archive_url, capacity_bytes=10**10 * has_small_disk
    )
    restore_pool(backup, source, tmp_path / "new")
    digests = {path.name[:64] for path in tmp_path.glob("new/node-0/data/blobs/pieces-v1/record/*/*")}
    assert [blob.digest in digests for blob in reports] == [not has_small_disk, True, True]


async def test_pool_that_has_lost_an_old_report_can_be_backed_up_and_restored(pool_path, tmp_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            for round_number in (1, 2, 3):
                await pool.run_round(round_number)
            report = (await pool.administrator.list_results(1, 1))[0].message.report
            (path,) = pool_path.glob(f"node-0/data/blobs/pieces-v1/record/*/{report.digest}*")
            path.unlink()
            manifest, missing_count = await write_backup(pool.administrator, tmp_path / "backup")
            assert (manifest.lost_report_rounds, missing_count) == ((1,), 1)
        async with restore_cluster(pool):
            await recover_pool(pool, "a")
            assert (await pool.run_round(4))[0].revision == 4


async def test_retention_that_starts_at_a_lost_report_blocks_no_restore_or_backup(pool_path, tmp_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            for round_number in (1, 2, 3, 4):
                await pool.run_round(round_number)
            report = (await pool.administrator.list_results(3, 1))[0].message.report
            (path,) = pool_path.glob(f"node-0/data/blobs/pieces-v1/record/*/{report.digest}*")
            path.unlink()
            await write_backup(pool.administrator, tmp_path / "backup")
        pool.remove_kept_rounds()  # The site would return the report.
        source = copy_pool_directory(pool, tmp_path / "source", retention_round_count=2)
        restore_pool(Backup(tmp_path / "backup"), source, restored_path := pool_path.with_name("restored"))
        async with LocalCluster(restored_path):
            await run_command(restored_path, "reconcile")
            manifest, _ = await write_backup(pool.administrator, tmp_path / "next")
    assert (manifest.expired_round, manifest.lost_report_rounds) == (2, (3,))
    backup = Backup(tmp_path / "next")
    assert set(backup.list_blobs()) >= set(backup.read_last_report().list_submitted_blobs()) != set()


async def test_expired_submissions_are_not_lost_after_a_restore(pool_path, tmp_path):
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=StorageOptions(retention_round_count=1))

    async def has_deleted_first_round() -> bool:
        return not any(pool_path.glob("node-0/data/blobs/pieces-v1/submission/1/*"))

    async def has_checked_all_rounds() -> bool:
        status = read_maintenance_status(restored_path / "node-0/data/blobs")
        return bool(status and (status.lost_count or status.is_repair_complete))

    async with PoolFixture(pool_path, 1, 1, options=options) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await pool.run_round(2)
            await wait_until(has_deleted_first_round)
            await write_backup(pool.administrator, tmp_path / "backup")
            await pool.run_round(3)
        source, restored_path = copy_pool_directory(pool, tmp_path / "source"), pool_path.with_name("restored")
        restore_pool(Backup(tmp_path / "backup"), source, restored_path)
        async with LocalCluster(restored_path):
            await wait_until(has_checked_all_rounds)
            assert read_maintenance_status(restored_path / "node-0/data/blobs").lost_count == 0
            await run_command(restored_path, "reconcile")
            # Round 2 expired after the backup. The lost nodes would have deleted it from an archive.
            assert (await write_backup(pool.administrator, tmp_path / "next"))[0].expired_round == 2


async def test_export_refuses_a_manifest_that_no_reader_accepts(pool, tmp_path, monkeypatch):
    monkeypatch.setattr(bundle, "MAX_MANIFEST_SIZE", 100)
    with pytest.raises(CoframeError, match="export fewer rounds"):
        await bundle.export_bundle(pool.administrator, tmp_path / "bundle")


async def test_pool_that_enters_a_recovery_during_a_backup_replaces_no_backup(pool_path, tmp_path, monkeypatch):
    async def begin_recovery_after_history(client):
        history = await fetch_history(client)
        async with open_metadata(cluster.get_node_directory(0)) as store:
            await begin_recovery(store)
        return history

    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        previous, _ = await write_backup(pool.administrator, tmp_path / "backup")
        await pool.run_round(1)
        pool.disconnect_witnesses()
        monkeypatch.setattr(backup_module, "fetch_history", begin_recovery_after_history)
        with pytest.raises(CoframeError, match="is unchanged"):
            await write_backup(pool.administrator, tmp_path / "backup")
        assert Backup(tmp_path / "backup").manifest == previous


async def test_pool_that_has_abandoned_a_revision_replaces_no_backup_that_has_it(pool_path, tmp_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.wait_for_finality()
            await write_backup(pool.administrator, tmp_path / "earlier")
            await pool.run_round(1)
            later, _ = await write_backup(pool.administrator, tmp_path / "later")
        pool.disconnect_witnesses()
        restore_pool(Backup(tmp_path / "earlier"), pool_path, restored_path := pool_path.with_name("restored"))
        async with LocalCluster(restored_path):
            await run_command(restored_path, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
            await run_command(restored_path, "revoke", "a")
            await pool.enroll_sites("b")
            assert (await pool.run_round(1, "b"))[0].revision == 1
            with pytest.raises(CoframeError, match="is not a prefix"):
                await write_backup(pool.administrator, tmp_path / "later")
    assert Backup(tmp_path / "later").manifest == later


@pytest.mark.parametrize("backup_name", ["after-snapshot", "before-snapshot"])
async def test_undetected_rollback_replaces_no_backup(pool_path, tmp_path, backup_name):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await write_backup(pool.administrator, tmp_path / "before-snapshot")
        await cluster.stop()
        snapshot_path = shutil.copytree(pool_path / "node-0", pool_path.with_name("snapshot"))
        cluster.start()
        await pool.run_round(2)
        await write_backup(pool.administrator, tmp_path / "after-snapshot")
        await pool.sites.pop("a").close()
        await cluster.stop()
        shutil.rmtree(pool_path / "node-0")
        snapshot_path.rename(pool_path / "node-0")
        cluster.start()
        assert (await pool.wait_for_recovery("a")).backup_revision == 1
        previous = Backup(tmp_path / backup_name).manifest
        async with PoolClient(pool.administrator.credentials, ClientOptions(retry_timeout_s=0)) as client:
            with pytest.raises(CoframeError, match="read-only"):
                await write_backup(client, tmp_path / backup_name)
        assert Backup(tmp_path / backup_name).manifest == previous
        assert "Nothing is lost" not in await run_command(pool_path, "status")


async def test_restore_during_a_growth_starts_without_the_added_nodes(pool_path, tmp_path):
    async def restore_backup(output_name: str, *options: object) -> str:
        arguments = "restore", tmp_path / "backup", pool_path, "-o", pool_path.with_name(output_name), *options
        return await asyncio.to_thread(invoke_command, "pool", *arguments)

    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, tmp_path / "backup")
            await pool.run_round(1)
            await add_nodes(pool.administrator, pool_path)
        assert "restore with --nodes 1" in await restore_backup("requested")
        with pytest.raises(CoframeError, match=r"the node count is 5, expected one of \[1, 3\]"):
            await restore_backup("restored", "--nodes", 5)
        await restore_backup("restored", "--nodes", 1)
        assert [path.name for path in pool_path.with_name("restored").glob("node-*")] == ["node-0"]
        async with LocalCluster(pool_path.with_name("restored")) as cluster:
            await run_command(cluster.directory, "reconcile", "--no-other-copies")  # The original is in `requested`.
            assert (await pool.run_round(2))[0].revision == 2


async def test_backup_refuses_a_history_that_a_restore_would_refuse(pool, tmp_path, monkeypatch):
    previous, _ = await write_backup(pool.administrator, tmp_path / "backup")
    await pool.run_round(2)
    history = replace(await fetch_history(pool.administrator), results=previous.history.results)
    monkeypatch.setattr(backup_module, "fetch_history", AsyncMock(return_value=history))
    with pytest.raises(CoframeError, match=r"could not be restored.*the newest revision in the history is 2"):
        await write_backup(pool.administrator, tmp_path / "backup")
    assert Backup(tmp_path / "backup").manifest == previous


async def test_recovery_waits_for_an_unreachable_archive(pool_path, tmp_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, tmp_path / "backup")
            await pool.run_round(1)
            weights = (await pool.administrator.get_head()).message.weights
            (path := tmp_path / "unmounted" / format_key(weights)).parent.mkdir(parents=True)
            path.write_bytes(await pool.administrator.download_blob(weights))
            await pool.run_round(2)
            await run_command(pool_path, "revert", 1)
        (pool.sites["a"].store.work_directory / BEST_WEIGHTS_FILE_NAME).unlink(missing_ok=True)
        pool.remove_kept_rounds()
        source = copy_pool_directory(pool, tmp_path / "source", archive_url=str(tmp_path / "archive"))
        restore_pool(Backup(tmp_path / "backup"), source, restored_path := pool_path.with_name("restored"))
        async with LocalCluster(restored_path) as cluster:

            async def has_failed_on_archive() -> bool:
                return "mount the archive" in cluster.get_log_path(0).read_text()

            await wait_until(has_failed_on_archive)
            assert (await fetch_recovery_status(pool.administrator)).state == "recovering"
            (tmp_path / "unmounted").rename(tmp_path / "archive")
            assert "from the weights of revision 1." in await run_command(restored_path, "reconcile")


async def test_status_and_metrics_show_a_pool_that_has_lost_its_newest_report(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
        for path in pool_path.glob("node-0/data/blobs/pieces-v1/record/1/*"):
            flip_bit(path)
        pool.remove_kept_rounds()
        async with LocalCluster(pool_path):
            status = await pool.administrator.request("GET", STATUS_PATH, PoolStatus)
    assert any("The report of round 1 is lost" in notice for notice in status.notices)
    assert "Nothing is lost" not in status.durability.description
    metrics = render_metrics({}, None, status, []).decode()
    assert "\ncoframe_round_age_seconds " in metrics and 'coframe_rounds_total{outcome="skipped"} 0.0' in metrics


@pytest.mark.parametrize("knows_expired_round", [True, False])
async def test_backup_with_expired_rounds_succeeds_while_one_node_is_down(
    pool_path, tmp_path, monkeypatch, knows_expired_round
):
    async def fetch_state_of_earlier_release(client, fetch_state=backup_module._fetch_backup_state):
        state = replace((await fetch_state(client)).message, expired_round=UNSET, retention_round_count=UNSET)
        return Signed(state, UNSET)

    if not knows_expired_round:
        monkeypatch.setattr(backup_module, "_fetch_backup_state", fetch_state_of_earlier_release)
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=StorageOptions(retention_round_count=1))

    async def has_deleted_first_round() -> bool:
        return not any(pool_path.glob("node-*/data/blobs/pieces-v1/submission/1/*"))

    async with PoolFixture(pool_path, 3, 1, options=options) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await pool.run_round(2)
        await wait_until(has_deleted_first_round)
        await write_backup(pool.administrator, tmp_path / "backup")
        await cluster.stop_node(2)
        await pool.run_round(3)
        async with PoolClient(pool.administrator.credentials, ClientOptions(retry_timeout_s=15)) as client:
            manifest, missing_count = await write_backup(client, tmp_path / "backup")
        assert manifest.history.last_round == 3 and missing_count > 0
        report = decode_message(
            bundle.read_bundle_blob(tmp_path / "backup", manifest.history.results[-1].message.report), RoundReport
        )
        submissions = [blob for blob in report.list_blobs() if blob.kind is BlobKind.SUBMISSION]
        assert submissions and all(get_blob_path(tmp_path / "backup", blob).exists() for blob in submissions)
