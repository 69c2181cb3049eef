"""A single node restarts with a damaged blob that the next round takes from the last ended one."""

from pathlib import Path

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.protocol.blobs import BlobRef
from coframe.protocol.rounds import RoundReport
from coframe.replay.verification import replay_pool
from tests.node.cluster.test_backup import flip_bit
from tests.node.cluster.test_restore import recover_pool
from tests.support.pool import PoolFixture


def list_blob_files(pool: PoolFixture, blob: BlobRef) -> list[Path]:
    paths = list(pool.directory.glob(f"node-*/**/*{blob.digest}*"))
    assert paths
    return paths


async def run_two_rounds(pool: PoolFixture, opens_next_round: bool = False) -> RoundReport:
    """Site d misses round 2, so that round's update has a fill."""
    async with LocalCluster(pool.directory):
        await pool.enroll_sites(*"abcd")
        await pool.run_round(1)
        await pool.run_command("configure", "--set=rounds.deadline_s=1", "--set=rounds.extension_s=200")
        await pool.run_round(2, "abc")
        result = (await pool.administrator.list_results())[-1].message
        report = await pool.administrator.download_message(result.report, RoundReport)
        assert report.revision is not None and report.review.fill_weights
        if opens_next_round:
            assert (await pool.open_round()).previous_update == report.revision.update
        await pool.wait_for_finality()
    return report


@pytest.mark.parametrize(("name", "is_round_open"), [("update", False), ("update", True), ("roster", False)])
async def test_flipped_bit_costs_no_round(pool_path, name, is_round_open):
    async with PoolFixture(pool_path, 1, quorum=3) as pool:
        report = await run_two_rounds(pool, is_round_open)
        for path in list_blob_files(pool, report.revision.update if name == "update" else report.record.roster):
            flip_bit(path)
        pool.remove_kept_rounds()
        async with LocalCluster(pool_path):
            assert (await recover_pool(pool, "abcd")).lost_round_count == 0
            await pool.run_round(3, "abc")
            assert (await pool.administrator.get_round()).record.message.previous_update == report.revision.update
            assert not (await replay_pool(pool.administrator, 1)).lost_rounds


async def test_open_round_continues_with_the_update_from_a_sites_copy(pool_path):
    async with PoolFixture(pool_path, 1, quorum=3) as pool:
        report = await run_two_rounds(pool, opens_next_round=True)
        for blob in (report.revision.update, report.submissions[0].payload):
            for path in list_blob_files(pool, blob):
                path.unlink()
        async with LocalCluster(pool_path):
            assert (await recover_pool(pool, "abcd")).lost_round_count == 0
            record = (await pool.administrator.get_round()).record.message
            assert (record.round_number, record.previous_update) == (3, report.revision.update)


@pytest.mark.parametrize("regions", [(), ("x", "y", "z")], ids=["one_region", "three_regions"])
async def test_round_keeps_its_report_if_its_update_cannot_be_recomputed(pool_path, regions):
    async with PoolFixture(pool_path, len(regions) or 1, quorum=3, regions=regions) as pool:
        report = await run_two_rounds(pool)
        for blob in (report.revision.update, report.submissions[0].payload):
            for path in list_blob_files(pool, blob):
                path.unlink()
        pool.remove_kept_rounds()
        async with LocalCluster(pool_path):
            status = await recover_pool(pool, "abcd")
            assert (status.lost_round_count, status.weights_revision) == (0, 2)
            await pool.run_round(3, "abc")
            assert [signed.message.skip for signed in await pool.administrator.list_results()] == [None] * 3
            await replay_pool(pool.administrator, 1, first_round=3)
