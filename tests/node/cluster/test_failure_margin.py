"""What real nodes report, keep and give up when a disk fails."""

import os
import shutil
import signal
import time

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.resizing import plan_step
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeOptions, load_settings, read_settings_file, save_settings
from coframe.protocol.encoding import encode_message
from coframe.protocol.nodes import NodeSet
from coframe.protocol.status import STATUS_PATH, Durability, PoolStatus
from coframe.storage.blobs import StorageOptions, read_maintenance_status
from coframe.storage.blobs.status import RecodingStatus, read_recoding_status
from coframe.storage.clock import get_unix_time_ms
from tests.node.cluster.test_guard import ADDRESSES
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


async def fetch_durability(pool: PoolFixture) -> Durability:
    return (await pool.administrator.request("GET", STATUS_PATH, PoolStatus)).durability


@pytest.mark.parametrize(
    ("repaired_nodes", "answering_nodes", "may_move"),
    [({0, 1}, {0, 1}, True), ({0}, {0, 1}, False), ({0}, {0}, False)],
)
def test_silent_node_is_replaced_only_once_no_blob_needs_its_disk(repaired_nodes, answering_nodes, may_move):
    node_set = NodeSet.build_initial(ADDRESSES[:3]).request_target((*ADDRESSES[:2], ADDRESSES[3]))
    running = MemberStatus("running", "", has_quorum=True, node_set=node_set)
    statuses = [
        replace(running, repaired_generation=0 if index in repaired_nodes else UNSET)
        if index in answering_nodes
        else None
        for index in range(3)
    ]
    assert (plan_step(node_set, statuses, [running] * 3, False).node_set is not None) == may_move
    assert plan_step(node_set, statuses, [running] * 3, False, silence_s=601).node_set is not None


async def test_supervisor_reports_only_a_current_repair(pool_path, monkeypatch):
    async with PoolFixture(pool_path, 3, quorum=1):
        directory, clock_offset_s, get_time_ns = NodeDirectory(pool_path / "node-0"), 3600, time.time_ns
        monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() + clock_offset_s * 10**9)
        state = SupervisorState(directory, load_settings(directory.path), None, None)
        state.node_set, clock_offset_s = replace(state.node_set, generation=1), 0
        path = directory.blobs_directory / "recoding.json"
        path.write_bytes(encode_message(RecodingStatus(get_unix_time_ms(), 1)))
        assert state.build_status().repaired_generation == 1
        clock_offset_s = 60
        assert state.build_status().repaired_generation is UNSET
        clock_offset_s = 0
        path.unlink()
        assert state.build_status().repaired_generation is UNSET


async def test_node_with_a_detached_volume_counts_for_nothing_until_it_returns(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:

        async def survives_one_failure() -> bool:
            return (await fetch_durability(pool)).tolerated_failure_count == 1

        await pool.enroll_sites("a")
        await pool.run_round(1)
        await wait_until(survives_one_failure)
        path = cluster.get_node_directory(1).blobs_directory
        volume = path.rename(pool_path / "volume")
        path.mkdir()
        await pool.run_round(2)
        durability = await fetch_durability(pool)
        assert (durability.tolerated_failure_count, read_recoding_status(path)) == (0, None)
        assert "attach its volume" in durability.description
        assert not any(path.glob("pieces-v1/submission/*/*"))
        shutil.rmtree(path)
        volume.rename(path)
        await wait_until(survives_one_failure)


async def test_longer_retention_reports_no_loss_and_old_status_files_do_not_survive_a_start(pool_path):
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=StorageOptions(retention_round_count=1))
    async with PoolFixture(pool_path, 1, 1, options=options) as pool, LocalCluster(pool_path) as cluster:
        directory = cluster.get_node_directory(0)

        async def has_deleted_first_round() -> bool:
            return not any(directory.blobs_directory.glob("pieces-v1/submission/1/*"))

        async def has_checked_all_rounds() -> bool:
            status = read_maintenance_status(directory.blobs_directory)
            return bool(status and (status.lost_count or status.is_repair_complete))

        await pool.enroll_sites("a")
        await pool.run_round(1)
        await pool.run_round(2)
        await wait_until(has_deleted_first_round)
        await cluster.stop()
        save_settings(directory.path, replace(read_settings_file(directory.path), storage=StorageOptions()))
        since_ms = get_unix_time_ms()
        cluster.start()
        await cluster.wait_until_ready()
        await wait_until(has_checked_all_rounds)
        status = read_maintenance_status(directory.blobs_directory)
        assert (status.checked_at_ms >= since_ms, status.lost_count) == (True, 0)


async def test_status_names_a_silent_supervisor_port_and_allows_no_failure(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:

        async def survives_one_failure() -> bool:
            return (await fetch_durability(pool)).tolerated_failure_count == 1

        async def names_supervisor_port() -> bool:
            durability = await fetch_durability(pool)
            return not durability.tolerated_failure_count and f"port {port} of node 2." in durability.description

        port = load_settings(cluster.get_node_directory(2).path).address.supervisor_port
        await wait_until(survives_one_failure)
        os.kill(cluster.get_process_id(2), signal.SIGSTOP)  # Only the supervisor, so the node stays available.
        try:
            await wait_until(names_supervisor_port)
        finally:
            cluster.resume_node(2)
        await wait_until(survives_one_failure)
