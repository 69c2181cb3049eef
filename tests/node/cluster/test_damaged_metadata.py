"""One node's metadata is damaged or old, and no other node's becomes so."""

import asyncio
import shutil
import subprocess

import pytest
from aiohttp import web

from coframe.admin.local_cluster import LocalCluster
from coframe.node.etcd.agreement import check_agreement
from coframe.node.etcd.log_store import EPOCH_FILE_NAME, EpochFile, LogStore
from coframe.node.etcd.rejoin import fetch_cluster_id, list_members
from coframe.node.etcd.supervisor_calls import LogSummary
from coframe.node.etcd.write_ahead_log import DATABASE_PATH, read_log
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.storage.metadata.checksums import STAGE_KEY, append_checksum
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.record_file import read_record, write_record
from tests.node.cluster.test_damaged_database import damage_database
from tests.node.cluster.test_damaged_log import NODE_SETTINGS, SEGMENT_PATHS, SNAPSHOT_FILE_PATH, write_log
from tests.node.cluster.test_recovery import read_everywhere
from tests.support.clusters import MetadataCluster
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_for_log, wait_until

VALUE = b"intact value"
PLAIN_VALUE = b"without a checksum"


async def create_shared_record(cluster: MetadataCluster) -> None:
    """Return once every member's file has the record."""
    await cluster.create_record(0, "key", VALUE)
    await wait_for_database_files(cluster, VALUE)


async def wait_for_database_files(cluster: MetadataCluster, value: bytes) -> None:
    async def have_all_files_value() -> bool:
        directories = map(cluster.get_node_directory, range(cluster.node_count))
        return all(value in (item.etcd_state_directory / DATABASE_PATH).read_bytes() for item in directories)

    await wait_until(have_all_files_value)


def replace_in_database(cluster: MetadataCluster, node_index: int, old: bytes, new: bytes) -> None:
    offset = -1
    with (cluster.get_node_directory(node_index).etcd_state_directory / DATABASE_PATH).open("r+b") as file:
        content = file.read()
        assert old in content
        while (offset := content.find(old, offset + 1)) >= 0:
            file.seek(offset)
            file.write(new)


def forge_value(cluster: MetadataCluster, node_index: int) -> None:
    """Leave another value with a valid checksum, as a member has that has missed a write."""
    replace_in_database(cluster, node_index, append_checksum("key", VALUE), append_checksum("key", b"former value"))


async def wait_for_changed_value(cluster: MetadataCluster, node_index: int) -> None:
    """etcd answers from memory until its commit of the file has ended. A stopped member has found the change."""

    async def has_changed() -> bool:
        if "etcd_stopped" in cluster.get_log_path(node_index).read_text():
            return True
        async with cluster.open_gateway(node_index) as gateway:
            return not (await EtcdStore(gateway).get("key")).startswith(VALUE)

    await wait_until(has_changed)


def kill_all_nodes(cluster: MetadataCluster) -> None:
    for action in (cluster.pause_node, cluster.kill_node):
        for node_index in range(cluster.node_count):
            action(node_index)


async def test_a_damaged_value_is_read_from_another_node_and_its_member_is_replaced(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await create_shared_record(cluster)
        await damage_database(cluster, 1, VALUE)
        await wait_for_changed_value(cluster, 1)
        assert await cluster.read_record(1, "key") == VALUE
        await wait_for_log(cluster, 1, "'key' does not match its checksum")
        assert await read_everywhere(cluster, "key") == {VALUE}


async def test_a_database_is_verified_before_a_new_member_copies_it(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await create_shared_record(cluster)
        await cluster.stop_node(0)
        for node_index in (1, 2):  # Either may lead, and nothing else reads the record.
            await damage_database(cluster, node_index, VALUE)
            await wait_for_changed_value(cluster, node_index)
        cluster.start_node(0)

        async def has_found_damage() -> bool:
            return any("'key' does not match" in cluster.get_log_path(index).read_text() for index in (1, 2))

        await wait_until(has_found_damage)


async def test_a_member_that_has_missed_a_write_is_replaced(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await create_shared_record(cluster)
        forge_value(cluster, 2)
        await wait_for_changed_value(cluster, 2)
        async with cluster.open_store(0) as store:
            await store.transact({"key": VALUE}, {"key": b"new value"})
        await wait_for_log(cluster, 2, "and the other members have")
        assert await read_everywhere(cluster, "key") == {b"new value"}
        assert not any("differs from" in cluster.get_log_path(index).read_text() for index in (0, 1))


@pytest.mark.parametrize("damage", ["value", "missed_write", "epoch_of_earlier_release"])
async def test_a_recovery_does_not_start_from_the_damaged_node(pool_path, damage):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(0, "early", b"")
        if damage == "epoch_of_earlier_release":
            cluster.kill_node(0)
            cluster.start_node(0)
            await cluster.wait_until_ready()
        while True:  # Only logs of one position can be compared, and an election may have lengthened one.
            await create_shared_record(cluster)
            kill_all_nodes(cluster)
            paths = [cluster.get_node_directory(index).etcd_state_directory for index in range(3)]
            if damage != "missed_write" or len({read_log(path).last_position for path in paths}) == 1:
                break
            cluster.start()
            await cluster.wait_until_ready()
        if damage == "value":
            await damage_database(cluster, 0, VALUE)
        elif damage == "missed_write":
            forge_value(cluster, 0)
        else:
            path = cluster.get_node_directory(0).etcd_previous_directory / EPOCH_FILE_NAME
            write_record(path, EpochFile(read_record(path, EpochFile).epoch + 2))
        cluster.start()
        assert await read_everywhere(cluster, "key") == {VALUE}


async def test_the_records_of_an_earlier_release_get_checksums_from_the_intact_copies(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        while True:  # Only logs of one position can be compared, and an election may have lengthened one.
            await create_shared_record(cluster)
            async with cluster.open_gateway(0) as gateway:
                await EtcdStore(gateway).transact({}, {"plain": PLAIN_VALUE}, delete_keys=[STAGE_KEY])
            await wait_for_database_files(cluster, PLAIN_VALUE)
            kill_all_nodes(cluster)
            paths = [cluster.get_node_directory(index).etcd_state_directory for index in range(3)]
            if len({read_log(path).last_position for path in paths}) == 1:
                break
            cluster.start()
            await cluster.wait_until_ready()
        replace_in_database(cluster, 0, PLAIN_VALUE, PLAIN_VALUE.upper())
        cluster.start()
        assert await read_everywhere(cluster, "plain") == {PLAIN_VALUE}


@pytest.mark.parametrize(
    ("others", "error_type"),
    [
        ([], None),
        ([(5, "own"), (5, "other")], None),
        ([(4, "other")], None),
        ([(6, "other")], IntegrityError),
        ([(4, "other"), (4, "other")], IntegrityError),
        ([(5, "other")], CoframeError),
    ],
)
def test_logs_of_one_position_must_agree(others, error_type):
    arguments = LogSummary(5, "own"), [LogSummary(*item) for item in others]
    if error_type is None:
        check_agreement(*arguments)
    else:
        with pytest.raises(CoframeError) as raised:
            check_agreement(*arguments)
        assert raised.type is error_type


def make_unreadable(path) -> None:
    path.unlink()
    path.symlink_to("/proc/self/mem")  # A read at offset 0 fails with EIO.


@pytest.mark.parametrize("is_legacy", [False, True])
async def test_no_changed_bit_of_an_epoch_file_changes_the_rank_of_a_log(tmp_path, is_legacy):
    directory = NodeDirectory(tmp_path)
    logs = LogStore(directory, NODE_SETTINGS)
    logs.start_log(None, EpochFile(1))
    write_log(directory.etcd_state_directory)
    content = (path := directory.etcd_state_directory / EPOCH_FILE_NAME).read_bytes()
    if is_legacy:  # The form of release 0.4.0.
        path.write_bytes(content := encode_message(EpochFile(1, checksum=hash_message(EpochFile(1)))))
    assert (await logs.find_best_log()).epoch == 1
    for bit in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
        assert await logs.find_best_log() is None


@pytest.mark.parametrize("name", [SEGMENT_PATHS[1], SNAPSHOT_FILE_PATH, EPOCH_FILE_NAME])
async def test_an_unreadable_log_counts_as_a_lost_disk(tmp_path, name):
    directory = NodeDirectory(tmp_path)
    logs = LogStore(directory, NODE_SETTINGS)
    logs.start_log(None, EpochFile(1))
    write_log(directory.etcd_state_directory)
    make_unreadable(directory.etcd_state_directory / name)
    make_unreadable(directory.etcd_directory / EPOCH_FILE_NAME)
    assert (await logs.find_best_log(), logs.read_last_epoch()) == (None, 0)


@pytest.mark.parametrize("has_caught_up", [False, True])
async def test_a_damaged_previous_log_matters_only_until_the_current_one_has_caught_up(tmp_path, has_caught_up):
    directory = NodeDirectory(tmp_path)
    logs = LogStore(directory, NODE_SETTINGS)
    logs.start_log(None, EpochFile(1))
    write_log(directory.etcd_state_directory)
    logs.start_log(await logs.find_best_log(), EpochFile(1))
    write_log(directory.etcd_state_directory)
    if not has_caught_up:
        (directory.etcd_state_directory / SEGMENT_PATHS[2]).unlink()
    (directory.etcd_previous_directory / SNAPSHOT_FILE_PATH).unlink()
    best_log = await logs.find_best_log()
    assert (best_log and best_log.path) == (directory.etcd_state_directory if has_caught_up else None)


def list_metadata_paths(cluster: LocalCluster) -> list:
    directories = map(cluster.get_data_directory, range(cluster.node_count))
    return [path for item in directories for pattern in ("etcd", "metadata.sqlite*") for path in item.glob(pattern)]


@pytest.mark.parametrize("node_count", [1, 3])
async def test_metadata_that_is_older_than_the_blobs_continues_the_chain(pool_path, node_count):
    async with PoolFixture(pool_path, node_count, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await cluster.stop()
        paths = list_metadata_paths(cluster)
        for path in paths:
            await asyncio.to_thread(subprocess.run, ["cp", "-a", path, path.with_name(f"old-{path.name}")], check=True)
        cluster.start()
        await pool.run_round(1)
        expected = (await pool.administrator.get_head()).message
        await cluster.stop()
        for path in list_metadata_paths(cluster):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path in paths:
            path.with_name(f"old-{path.name}").rename(path)
        cluster.start()
        assert [entry.revision for entry in await pool.run_round(2)] == [2]
        assert (await pool.administrator.list_revisions(1, 1))[0].message == expected


async def test_a_stale_member_cannot_give_a_new_one_a_removed_id(pool_path):
    async with MetadataCluster(pool_path, 5) as cluster:
        stale_index, index, *others = sorted(range(5), key=lambda item: cluster.settings.nodes[item].etcd_peer_url)
        async with cluster.open_gateway(others[0]) as gateway:
            members, cluster_id = await list_members(gateway), await fetch_cluster_id(gateway)

        async def list_old_members(_request: web.Request) -> web.Response:
            body = [{"id": int(member.member_id), "peerURLs": [member.peer_url]} for member in members]
            return web.json_response(body, headers={"X-Etcd-Cluster-ID": f"{cluster_id:x}"})

        await cluster.stop_node(stale_index)
        application = web.Application()
        application.add_routes([web.get("/members", list_old_members)])
        await (runner := web.AppRunner(application, access_log=None, shutdown_timeout=0.1)).setup()
        try:
            address = cluster.settings.nodes[stale_index]
            context = cluster.get_node_directory(stale_index).create_node_server_context()
            await web.TCPSite(runner, address.host, address.etcd_peer_port, ssl_context=context).start()
            cluster.kill_node(index)
            cluster.start_node(index)
            await cluster.wait_until_ready([index])
        finally:
            await runner.cleanup()
        async with cluster.open_gateway(index) as gateway:
            own_id = (await gateway.call("maintenance/status", {}))["header"]["member_id"]
        assert own_id not in {member.member_id for member in members}


async def test_members_that_differ_without_a_majority_stop(pool_path, monkeypatch):
    monkeypatch.setenv("SCRUB_INTERVAL_S", "0.5")
    async with MetadataCluster(pool_path, 3) as cluster:
        await create_shared_record(cluster)
        cluster.kill_node(2)
        forge_value(cluster, 0)

        async def has_no_quorum_for_damage() -> bool:
            statuses = await cluster.fetch_member_statuses()
            has_stopped = any("no majority shows" in cluster.get_log_path(index).read_text() for index in (0, 1))
            return has_stopped and not any(status and status.has_quorum for status in statuses)

        await wait_until(has_no_quorum_for_damage)
