"""A restored pool fills an absent site's share from its backup, or publishes without the reference that it lacks."""

import pytest

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.protocol.rounds import RoundReport
from coframe.replay.verification import replay_pool
from tests.node.cluster.test_restore import recover_pool, restore_cluster, run_command
from tests.support.pool import PoolFixture


@pytest.mark.parametrize("has_submissions", [True, False])
async def test_round_with_an_absent_site_publishes_after_a_restore(pool_path, has_submissions):
    async with PoolFixture(pool_path, 1, quorum=3) as pool:
        client = pool.administrator
        async with LocalCluster(pool_path):
            await pool.enroll_sites(*"abcd")
            await pool.run_round(1)
            await run_command(pool_path, "configure", "--set=rounds.deadline_s=1", "--set=rounds.extension_s=200")
            await write_backup(client, pool_path.parent / "backup", has_submissions=has_submissions)
        async with restore_cluster(pool):
            await recover_pool(pool, "abcd")
            await pool.run_round(2, "abc")
            (result,) = await client.list_results(2, 1)
            report = await client.download_message(result.message.report, RoundReport)
            assert report.skip is None
            filled, omitted = list(report.review.fill_weights or ()), list(report.get_omitted_sites())
            assert (filled, omitted) == ((["d"], []) if has_submissions else ([], ["d"]))
            summary = await replay_pool(client, 1, first_round=2)
            assert (summary.head_revision, len(summary.unchecked)) == (2, len(omitted))
