"""A node without the other nodes' archive does not claim that a blob is gone."""

import shutil

import pytest
from msgspec.structs import replace

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.runtime import open_metadata
from coframe.node.settings import NodeOptions, read_settings_file, save_settings
from coframe.node.state.archives import (
    ARCHIVE_PREFIX,
    NO_ARCHIVE,
    NODE_MARKER_PREFIX,
    POOL_MARKER_KEY,
    describe_missing_archive,
)
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason, UnavailableError
from coframe.site.work_directory import BEST_WEIGHTS_FILE_NAME, WEIGHTS_FILE_NAME
from coframe.storage.blobs import read_maintenance_status
from coframe.storage.blobs.archive import DirectoryArchive
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.clock import get_unix_time_ms
from tests.node.cluster.test_restore import recover_pool, restore_cluster
from tests.storage.blobs.s3_server import S3Server
from tests.support.pool import PoolFixture
from tests.support.submissions import expect_refusal
from tests.support.waiting import wait_for_log, wait_until


async def test_node_without_the_archive_leaves_an_absent_blob_to_the_others(pool_path, tmp_path):
    (tmp_path / "archive" / "v1").mkdir(parents=True)
    async with PoolFixture(pool_path, 3, quorum=1) as pool:
        for path in (pool_path / "node-1", pool_path / "node-2"):
            storage = StorageOptions(archive_url=str(tmp_path / "archive"))
            save_settings(path, replace(read_settings_file(path), storage=storage))
        async with LocalCluster(pool_path) as cluster:
            await pool.enroll_sites("a")
            await pool.run_round(1)
            async with open_metadata(cluster.get_node_directory(0)) as store:
                await wait_until(lambda: store.get(f"{ARCHIVE_PREFIX}1"))
            blob = describe_blob(BlobKind.SUBMISSION, 1, b"on no node")
            credentials = pool.credentials.with_node_urls(pool.credentials.identity.node_urls[:1])
            async with PoolClient(credentials, ClientOptions(retry_timeout_s=0)) as client:
                with pytest.raises(UnavailableError, match="no archive on node 0"):
                    await client.download_blob(blob)
            with expect_refusal(Reason.NOT_FOUND):
                await pool.administrator.download_blob(blob)


@pytest.mark.parametrize(
    ("archives", "is_missing"),
    [
        ([b"s3://typo", b"s3://pool", b"s3://pool"], True),
        ([b"a directory", b"s3://pool", None], True),
        ([NO_ARCHIVE, NO_ARCHIVE, b"s3://pool"], True),
        ([b"s3://pool", b"s3://pool", b"s3://typo"], False),
        ([b"s3://pool", NO_ARCHIVE, NO_ARCHIVE], False),
        ([b"s3://pool", None, None], False),
        ([NO_ARCHIVE, None, None], False),
    ],
)
def test_only_an_archive_without_a_majority_defers_to_another(archives, is_missing):
    assert (describe_missing_archive(archives, 0) is not None) == is_missing


async def download_archived_blob(pool_path, tmp_path, first_storage: StorageOptions) -> bytes:
    """Request from node 0 a blob that is only in the directory archive of nodes 1 and 2."""
    (tmp_path / "archive" / "v1").mkdir(parents=True)
    async with PoolFixture(pool_path, 3, quorum=1) as pool:
        for index, storage in enumerate([first_storage, *[StorageOptions(archive_url=str(tmp_path / "archive"))] * 2]):
            path = pool_path / f"node-{index}"
            save_settings(path, replace(read_settings_file(path), storage=storage))
        async with LocalCluster(pool_path) as cluster:
            await pool.enroll_sites("a")
            await pool.run_round(1)
            async with open_metadata(cluster.get_node_directory(0)) as store:
                await wait_until(lambda: store.get(f"{ARCHIVE_PREFIX}1"))
                await wait_until(lambda: store.get(f"{NODE_MARKER_PREFIX}1"))
            blob = describe_blob(BlobKind.SUBMISSION, 1, b"evicted")
            await DirectoryArchive(tmp_path / "archive").write_blob(blob, memoryview(b"evicted"))
            credentials = pool.credentials.with_node_urls(pool.credentials.identity.node_urls[:1])
            async with PoolClient(credentials, ClientOptions(retry_timeout_s=0)) as client:
                return bytes(await client.download_blob(blob))


async def test_node_with_a_wrong_bucket_leaves_an_absent_blob_to_the_others(pool_path, tmp_path, request):
    (server := S3Server(tmp_path / "s3")).start()
    request.addfinalizer(server.stop)
    storage = StorageOptions(archive_url=server.url, archive_options=server.options)
    with pytest.raises(UnavailableError, match=f"{server.url} on node 0 and a directory on node 1"):
        await download_archived_blob(pool_path, tmp_path, storage)


async def test_node_with_a_wrong_archive_directory_does_not_answer_not_found(pool_path, tmp_path):
    (tmp_path / "other" / "v1").mkdir(parents=True)
    with pytest.raises(UnavailableError, match="lacks the marker"):
        await download_archived_blob(pool_path, tmp_path, StorageOptions(archive_url=str(tmp_path / "other")))


@pytest.mark.parametrize(("is_s3", "wrong_nodes"), [(True, (0,)), (False, (0,)), (True, (0, 1, 2))])
async def test_wrong_archive_counts_no_evicted_blob_as_lost(pool_path, tmp_path, request, is_s3, wrong_nodes):
    for name in ("archive", "other"):
        (tmp_path / name / "v1").mkdir(parents=True)
    storage = StorageOptions(archive_url=str(tmp_path / "archive"), local_round_count=0)
    wrong_storage = replace(storage, archive_url=str(tmp_path / "other"))
    if is_s3:
        (server := S3Server(tmp_path / "s3")).start()
        request.addfinalizer(server.stop)
        wrong_storage = replace(storage, archive_url=server.url, archive_options=server.options)

    async def wait_for_statuses(node_indices, predicate):
        async def has_statuses() -> bool:
            statuses[:] = [read_maintenance_status(cluster.get_node_directory(i).blobs_directory) for i in node_indices]
            return all(item and item.checked_at_ms > since_ms and predicate(item) for item in statuses)

        since_ms, statuses = get_unix_time_ms(), []
        await wait_until(has_statuses)
        return statuses

    async def restart_nodes(node_indices, new_storage: StorageOptions) -> None:
        for index in node_indices:
            path = pool_path / f"node-{index}"
            save_settings(path, replace(read_settings_file(path), storage=new_storage))
            cluster.kill_node(index)
            cluster.start_node(index)
        await cluster.wait_until_ready()

    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)
    async with PoolFixture(pool_path, 3, 1, options=options) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await wait_for_statuses(range(3), lambda status: not status.pending_round_count)
        data = max((path.read_bytes() for path in (tmp_path / "archive/v1/1/submission").iterdir()), key=len)
        blob = describe_blob(BlobKind.SUBMISSION, 1, data)
        pool.remove_kept_rounds()  # After the restart of all nodes, the site would return that blob.
        await restart_nodes(wrong_nodes, wrong_storage)
        statuses = await wait_for_statuses(
            wrong_nodes, lambda status: status.lost_count or "archive" in (status.last_error or "")
        )
        assert [status.lost_count for status in statuses] == [0] * len(wrong_nodes)
        await pool.wait_for_recovery()  # Until then a node refuses every download.
        credentials = pool.credentials.with_node_urls(pool.credentials.identity.node_urls[:1])
        async with PoolClient(credentials, ClientOptions(retry_timeout_s=0)) as client:
            with pytest.raises(UnavailableError, match="but an archive may"):
                await client.download_blob(blob)

            async def is_archive_named() -> bool:
                with pytest.raises(UnavailableError) as raised:
                    await client.download_blob(blob)
                return "with 0 pieces, but an archive may" in str(raised.value)

            if not is_s3:  # A backup would take a reply that ends in "0 pieces" for a deleted blob.
                cluster.kill_node(2)
                await wait_until(is_archive_named)

        shutil.copytree(tmp_path / "archive", tmp_path / "copy")
        await restart_nodes(range(3), replace(storage, archive_url=str(tmp_path / "copy")))
        await pool.run_round(2)
        await wait_for_statuses(range(3), lambda status: status.is_repair_complete and not status.pending_round_count)
        assert await pool.administrator.download_blob(blob) == data
        with expect_refusal(Reason.NOT_FOUND):
            await pool.administrator.download_blob(describe_blob(BlobKind.SUBMISSION, 1, b"on no node"))


async def test_restored_pool_with_a_wrong_archive_on_all_nodes_reports_no_loss(pool_path, tmp_path):
    """The backup precedes the first eviction, so only the site's log identifies the archive."""
    for name in ("archive", "other"):
        (tmp_path / name / "v1").mkdir(parents=True)
    storage = StorageOptions(archive_url=str(tmp_path / "archive"), local_round_count=1)
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)
    async with PoolFixture(pool_path, 1, 1, options=options) as pool:
        async with LocalCluster(pool_path) as cluster, open_metadata(cluster.get_node_directory(0)) as store:
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
            assert await store.get(POOL_MARKER_KEY) is None
            await pool.run_round(2)
            await wait_until(lambda: store.get(POOL_MARKER_KEY))
            await pool.run_round(3)
        path = (cluster := restore_cluster(pool)).get_node_directory(0).path
        wrong_storage = replace(storage, archive_url=str(tmp_path / "other"))
        save_settings(path, replace(read_settings_file(path), storage=wrong_storage))
        async with cluster:
            await recover_pool(pool, "a")
            await pool.run_round(4)

            async def is_archive_named() -> bool:
                status = read_maintenance_status(cluster.get_node_directory(0).blobs_directory)
                assert status is None or status.lost_count == 0
                return status is not None and "another archive or an outdated copy" in (status.last_error or "")

            await wait_until(is_archive_named)


async def test_recovery_gives_up_no_weights_while_it_has_a_wrong_archive(pool_path, tmp_path):
    for name in ("archive", "other"):
        (tmp_path / name / "v1").mkdir(parents=True)
    storage = StorageOptions(archive_url=str(tmp_path / "archive"), local_round_count=1)
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)
    async with PoolFixture(pool_path, 1, 1, options=options) as pool:
        async with LocalCluster(pool_path) as cluster, open_metadata(cluster.get_node_directory(0)) as store:
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)
            await pool.run_round(2)
            await wait_until(lambda: store.get(POOL_MARKER_KEY))
            await pool.wait_for_finality()
        for name in (WEIGHTS_FILE_NAME, BEST_WEIGHTS_FILE_NAME):
            (pool.sites["a"].store.work_directory / name).unlink()
        path = (cluster := restore_cluster(pool)).get_node_directory(0).path
        save_settings(
            path, replace(read_settings_file(path), storage=replace(storage, archive_url=str(tmp_path / "other")))
        )
        async with cluster:
            pool.connect_witnesses("a")
            pool.witness.start()
            await wait_for_log(cluster, 0, "another archive or an outdated copy")
            assert "pool_resumed" not in cluster.get_log_path(0).read_text()
        save_settings(path, replace(read_settings_file(path), storage=storage))
        async with LocalCluster(cluster.directory):
            assert (await recover_pool(pool, "a")).weights_revision >= 1
