"""A revision is withheld until the witnesses have stored it, and the pool says for whom it waits."""

import asyncio
import time

import pytest

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.http_session import create_session
from coframe.concurrency.tasks import run_until_first
from coframe.node.dashboard.metrics import render_metrics
from coframe.node.recovery.entry_content import ROUND_BLOCK_SIZE
from coframe.node.recovery.finality import MIN_COMPACTED_SIZE
from coframe.protocol.errors import CoframeError
from coframe.protocol.read_tokens import create_read_token
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.site.evidence import load_evidence
from tests.node.cluster.test_backup import run_command
from tests.node.cluster.test_restore import recover_pool, restore_cluster
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


async def fetch_dashboard(pool: PoolFixture, path: str = "/dashboard") -> str:
    identity = pool.credentials.identity
    token = create_read_token(pool.credentials.key, identity.pool_id, int(time.time()) + 600)
    async with create_session(identity, None, "") as session:
        response = await session.get(f"{identity.node_urls[0]}{path}", headers={"Authorization": f"Bearer {token}"})
        return await response.text()


@pytest.mark.parametrize("do_witnesses_return", [True, False])
async def test_revision_is_withheld_until_the_witnesses_or_the_root_key_answer(
    pool_path, tmp_path, do_witnesses_return
):
    """A revision is published while the witnesses are away. They are then revoked, and must store that too."""
    async with PoolFixture(pool_path, 1, quorum=2) as pool, LocalCluster(pool_path):
        client = pool.administrator
        await pool.enroll_sites("a", "b", "c")
        await pool.run_round(1)
        await pool.wait_for_finality()
        pool.disconnect_witnesses()
        await pool.enroll_sites("d", "e")
        second_round = asyncio.create_task(pool.run_round(2, "de"))
        await run_until_first(pool.run_round(2, "abc"), pool.wait_for_recovery("abc"))
        await run_command(pool_path, "revoke", "a", "b", "c")
        await pool.allow_rounds(3)

        manifest, _ = await write_backup(client, tmp_path / "backup")
        assert (len(manifest.history.revisions), manifest.history.last_round) == (2, 1)
        assert (await client.get_head()).message.number == 1 and await client.get_outcome(2) is None
        assert (await client.get_round()).record.message.round_number == 2 and not second_round.done()
        status = await client.request("GET", STATUS_PATH, PoolStatus)
        assert (status.head_revision, status.recovery.state) == (1, "awaiting_acknowledgments")
        assert "\ncoframe_awaited_sites 2.0\n" in render_metrics({}, None, status, []).decode()
        for text in (await run_command(pool_path, "status"), await fetch_dashboard(pool)):
            assert "2 more of these sites: a, b, c" in text and "--abandon-sites" in text

        if do_witnesses_return:
            pool.connect_witnesses("ab")
        else:
            with pytest.raises(CoframeError, match="can be abandoned only from"):
                await run_command(pool_path, "reconcile", "--abandon-sites", "--wait-s", 0)
            await run_command(pool_path, "reconcile", "--abandon-sites", "--no-other-disks", "--wait-s", 0)
        assert [entry.revision for entry in await second_round] == [2, 2]
        assert [entry.revision for entry in await pool.run_round(3, "de")] == [3, 3]
        assert ("discontinuity" in await run_command(pool_path, "status")) != do_witnesses_return
        assert not any(load_evidence(site.store.directory) for site in pool.sites.values())


async def test_restore_from_before_a_snapshot_entry_takes_the_headers_from_the_sites(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        client = pool.administrator

        async def has_compacted_revisions() -> bool:
            return not any(entry.revision for entry in pool.sites["a"].witness.log.entries)

        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(client, pool_path.parent / "backup")
            for round_number in (2, 3, 4):
                await pool.run_round(round_number)
            published = [signed.message for signed in await client.list_revisions()]
            for _ in range(MIN_COMPACTED_SIZE // ROUND_BLOCK_SIZE):
                await client.put_settings(await client.get_settings())

            await wait_until(has_compacted_revisions)
        async with restore_cluster(pool):
            status = await recover_pool(pool, "a")
            assert (status.backup_revision, status.head_revision, status.weights_revision) == (1, 4, 4)
            assert (await pool.run_round(5))[0].revision == 5
            assert [signed.message for signed in await client.list_revisions()][:-1] == published
