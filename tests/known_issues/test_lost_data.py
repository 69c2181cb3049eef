"""Losses that remain after an operator's override and under a hostile host."""

import shutil

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.metadata.store import Transaction
from tests.deterministic.injection import replace_attributes
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.test_node_faults import POLICY, run_round
from tests.deterministic.test_wrong_replies import IGNORE_CHECKER, REGIONS
from tests.deterministic.world import World, poll_until
from tests.node.cluster.test_old_disks import take_snapshot
from tests.node.cluster.test_recovery import A, B
from tests.node.cluster.test_restore import open_next_round, recover_pool
from tests.support.pool import PoolFixture


class LossError(Exception):
    """Only the last step of a test raises it, so a failed setup is no expected failure."""


@pytest.mark.xfail(strict=True, raises=LossError, reason="trust-disk-loses-deltas: no running node has the slot")
async def test_receipt_survives_an_old_disk_beside_an_absent_node(tmp_path):
    async with PoolFixture(path := tmp_path / "pool", 3, quorum=2) as pool, LocalCluster(path) as cluster:
        await pool.enroll_sites("a", "b")
        await open_next_round(pool, 1)
        await pool.wait_for_finality()
        snapshot_path, site = await take_snapshot(pool, cluster), pool.sites["a"]
        await cluster.wait_until_ready()
        cluster.kill_node(A)
        assert (await site.submit(await site.prepare_submission(await site.wait_for_round()))).receipt
        await cluster.stop()
        pool.disconnect_witnesses()
        shutil.rmtree(path / f"node-{B}")
        (snapshot_path / f"node-{B}").rename(path / f"node-{B}")
        for node_index in (A, B):
            cluster.start_node(node_index, arguments=["--trust-disk"])
        await recover_pool(pool, "ab")
        try:
            assert (await site.pool.get_submission(1)).receipt
        except RefusalError as error:
            assert error.reason is Reason.NOT_FOUND
            raise LossError from error


@pytest.mark.xfail(strict=True, raises=LossError, reason="host-omits-saved-delta: the regions read one store")
def test_saved_delta_is_in_the_report_although_a_host_deletes_its_slot():

    async def delete_slot(pool):
        await poll_until(lambda: any(event.name == "slot_decided" for event in pool.world.trace), 20)
        site = next(event.fields["site"] for event in pool.world.trace if event.name == "slot_decided")
        (key,) = [key for key in pool.etcd.records if key.startswith("slots/") and key.endswith(site)]
        pool.etcd.before_commit = lambda *_: None
        pool.etcd.apply_transactions([Transaction({}, {}, (key,), ())], 0)
        for node_index, name in list(pool.processes):  # A running worker remembers the slot.
            pool.kill_worker(node_index, name)
            pool.start_worker(node_index, name)

    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, POLICY, (Behavior.HONEST,) * 4, (), regions=REGIONS)
    with replace_attributes([IGNORE_CHECKER]):
        run_round(world := World(1, len(REGIONS)), scenario, 150, delete_slot)
    (ending,) = [event.fields for event in world.trace if event.name == "round_ended"]
    assert ending["head_revision"] == 1
    if ending["accepted_count"] < 4:
        raise LossError
