"""A restored pool knows neither the releases of its sites nor who took part in its lost rounds."""

import pytest

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.cli.pool.upgrade_check import find_outdated_programs
from tests.node.cluster.test_restore import restore_cluster, run_command
from tests.support.pool import PoolFixture


@pytest.mark.parametrize("has_lost_round", [False, True])
async def test_site_that_may_have_taken_part_in_a_lost_round_blocks_an_upgrade(pool_path, has_lost_round):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            if has_lost_round:
                await pool.run_round(1)
            await pool.wait_for_finality()
            await run_command(pool_path, "status")
        async with restore_cluster(pool) as cluster:
            await run_command(cluster.directory, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
            outdated = await find_outdated_programs(pool.administrator)
    assert (outdated.sites, outdated.idle_sites) == (({"a": None}, {}) if has_lost_round else ({}, {"a": None}))
