"""What the nodes cannot tell from their own disks. The README lists the expected failures as known issues."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.node.state.ledger import READ_ONLY_KEY
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rollback import ROLLBACK_PATH, RollbackProof
from coframe.site import follower
from tests.node.cluster.metadata_cluster import MetadataCluster, wait_for_log, wait_until
from tests.node.cluster.test_recovery import B, C, commit_then_roll_back
from tests.node.cluster.training_pool import TrainingPool


@pytest.mark.parametrize("is_in_round", [False, True])
async def test_a_site_stops_a_pool_that_has_started_from_a_snapshot(pool_path, monkeypatch, is_in_round):
    monkeypatch.setattr(follower, "MAX_WAIT_MS", 200)
    async with TrainingPool(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        await cluster.stop()
        snapshot_path = shutil.copytree(pool_path / "node-0", pool_path.with_name("snapshot"))
        cluster.start()
        await pool.run_round(1)
        site, administrator = pool.sites["a"], pool.administrator
        proof = RollbackProof(site.store.state.record, site.store.state.head)
        assert not await site.pool.request("POST", ROLLBACK_PATH, bool, proof)
        forged = replace(proof.record, message=replace(proof.record.message, round_number=9))
        with pytest.raises(RefusalError) as raised:
            await site.pool.request("POST", ROLLBACK_PATH, bool, replace(proof, record=forged))
        assert raised.value.reason is Reason.INVALID_SIGNATURE

        await cluster.stop()
        shutil.rmtree(pool_path / "node-0")
        snapshot_path.rename(pool_path / "node-0")
        cluster.start()
        await pool.allow_rounds(2)

        async def has_round(number: int) -> bool:
            record = (await administrator.get_round()).record
            return record is not None and record.message.round_number == number

        await wait_until(lambda: has_round(1))
        task = asyncio.create_task(site.wait_for_outcome(1) if is_in_round else site.run_round())
        try:
            await wait_until(lambda: administrator.get_outcome(1, 1000))
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
        assert (await administrator.get_outcome(1)).result.message.skip.reason is Reason.ROUND_ABORTED
        await wait_for_log(cluster, 0, "the pool is read-only: a site holds a signed round 1")
        assert await has_round(1)

        member = next(member for member in await administrator.list_members() if member.name == "a")
        await administrator.put_members([replace(member, is_revoked=True)])
        await wait_until(lambda: has_round(2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pool does not wait for the sites' proofs")
async def test_the_override_on_a_rolled_back_disk_opens_no_round_on_an_old_state(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await commit_then_roll_back(cluster)
        for node_index in (B, C):
            cluster.start_node(node_index, arguments=["--trust-disk"])
        await cluster.wait_until_ready([B, C])
        assert await cluster.read_record(B, "chain/7") or await cluster.read_record(B, READ_ONLY_KEY)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pool does not wait for the sites' proofs")
async def test_a_snapshot_from_before_a_growth_opens_no_round_on_an_old_state(pool_path):
    async with MetadataCluster(pool_path, 1) as cluster:
        await wait_for_log(cluster, 0, "node_serving")
        await cluster.stop()
        node_path = cluster.get_node_directory(0).path
        snapshot_path = shutil.copytree(node_path, pool_path.with_name("snapshot"))
        cluster.start()
        # Whatever follows, a growth included, leaves no trace on the snapshot.
        await cluster.create_record(0, "chain/1", b"first")
        await cluster.stop()
        shutil.rmtree(node_path)
        snapshot_path.rename(node_path)
        cluster.start()
        await cluster.wait_until_ready()
        assert await cluster.read_record(0, "chain/1") or await cluster.read_record(0, READ_ONLY_KEY)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted node cannot prove that its disk is current")
async def test_a_majority_serves_after_an_orderly_restart_while_the_third_node_is_down(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(B, "record", b"value")
        cluster.kill_node(C)
        await cluster.stop_node(B)
        cluster.start_node(B)
        await cluster.wait_until_ready([B], timeout_s=15)
