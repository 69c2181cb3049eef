"""A minority loses its disks while another node restarts."""

import pytest

from coframe.node.etcd.steps import FoundingStep, RejoinStep
from coframe.replay.verification import replay_pool
from tests.node.cluster.fault_scenarios import lose_disks_during_restart
from tests.support.clusters import DiskFault, FaultyCluster
from tests.support.pool import PoolFixture

CASES = {
    3: [
        (RejoinStep.AFTER_LOG_REPLACED, DiskFault.WIPE, False),
        (RejoinStep.AFTER_LEARNER_PROMOTED, DiskFault.ROLLBACK, True),
        (FoundingStep.AFTER_LOG_COMPLETED, DiskFault.WIPE, True),
    ],
    5: [(RejoinStep.AFTER_LOG_REPLACED, DiskFault.WIPE, True)],
}


@pytest.mark.parametrize("node_count", CASES)
async def test_the_pool_recovers_with_every_receipt(pool_path, node_count):
    async with PoolFixture(pool_path, node_count, quorum=2) as pool, FaultyCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        for round_number, case in enumerate(CASES[node_count], 1):
            await lose_disks_during_restart(pool, cluster, round_number, *case)
        assert (await replay_pool(pool.administrator, 1)).accepted_count == 2 * len(CASES[node_count])
