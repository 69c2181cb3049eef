"""A node whose etcd member stalls has an outdated copy of the members, but can still read every blob."""

import asyncio

from coframe.protocol.errors import Reason
from coframe.protocol.members import Role
from tests.node.test_slow_metadata import find_etcd_process
from tests.support.submissions import expect_refusal, start_api_pool

STALL_S = 2


async def test_node_with_stalled_metadata_serves_a_revoked_auditor_no_roster(tmp_path):
    async with start_api_pool(tmp_path, node_count=3) as pool:
        await pool.enroll_members("site")
        (auditor,) = await pool.enroll_members("auditor", role=Role.AUDITOR)
        roster = (await pool.open_round()).roster
        pool.administrator.connection.node_index = leader_index = await pool.cluster.find_etcd_leader()
        auditor.connection.node_index = node_index = 1 if leader_index == 2 else 2
        assert b'"site"' in bytes(await auditor.download_blob(roster))

        etcd = find_etcd_process(pool.cluster, node_index)
        etcd.suspend()
        await pool.administrator.request("POST", "/v1/admin/revocations", object, ["auditor"])
        asyncio.get_running_loop().call_later(STALL_S, etcd.resume)
        with expect_refusal(Reason.UNAUTHENTICATED):
            await auditor.download_blob(roster)
