"""Starts from old disks, which the nodes cannot tell from current ones. The sites' logs can."""

import asyncio
import shutil
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_changes import fetch_node_status
from coframe.admin.root_key import get_root_key_path
from coframe.client.credentials import Credentials, save_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.runtime import open_metadata
from coframe.node.state.ledger import SETTINGS_KEY
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_log import LOG_SYNC_PATH, LogUpdate
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import export_bundle
from coframe.replay.verification import replay_pool
from coframe.site.evidence import load_evidence
from tests.node.cluster.fault_scenarios import ResizingPool
from tests.node.cluster.test_recovery import A, B, C
from tests.node.cluster.test_restore import open_next_round, recover_pool, restore_cluster, run_command
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture
from tests.support.submissions import expect_refusal
from tests.support.waiting import TIMEOUT_S, wait_until

IGNORE_SOCKETS = shutil.ignore_patterns("*.sock:0")


async def take_snapshot(pool: PoolFixture, cluster: LocalCluster) -> Path:
    """Copy the nodes' directories, and return once the pool serves again."""
    await cluster.stop()
    snapshot_path = shutil.copytree(pool.directory, pool.directory.with_name("snapshot"), ignore=IGNORE_SOCKETS)
    cluster.start()
    await pool.wait_for_recovery()
    return snapshot_path


async def roll_back_nodes(pool: PoolFixture, cluster: LocalCluster, snapshot_path: Path) -> None:
    """The nodes stay stopped, and the sites are away until the test connects them."""
    await cluster.stop()
    pool.disconnect_witnesses()
    for path in snapshot_path.glob("node-?"):
        shutil.rmtree(pool.directory / path.name)
        path.rename(pool.directory / path.name)


async def allow_rounds_in_metadata(cluster: LocalCluster, last_round: int) -> None:
    """A recovering pool refuses that request, but its disks may have such settings."""
    async with open_metadata(cluster.get_node_directory(0)) as store:
        settings = decode_message(await store.get(SETTINGS_KEY), PoolSettings)
        await store.transact({}, {SETTINGS_KEY: encode_message(replace(settings, last_round=last_round))})


async def list_headers(pool: PoolFixture) -> list:
    return [signed.message for signed in await pool.administrator.list_revisions()]


@pytest.mark.parametrize("node_count", [1, 3])
async def test_a_pool_from_snapshots_opens_no_round_before_its_sites_have_answered(pool_path, node_count):
    async with PoolFixture(pool_path, node_count, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        snapshot_path = await take_snapshot(pool, cluster)
        await pool.run_round(2)
        published, site, bundle = await list_headers(pool), pool.sites["a"], pool_path.with_name("bundle")
        report = site.witness.log.build_report()
        epoch = replace(report.promise.message.epoch, number=99)
        forged = replace(report, promise=replace(report.promise, message=replace(report.promise.message, epoch=epoch)))
        with expect_refusal(Reason.INVALID_SIGNATURE):
            await site.pool.request("POST", LOG_SYNC_PATH, LogUpdate, forged)

        await roll_back_nodes(pool, cluster, snapshot_path)
        cluster.start()
        await pool.wait_for_recovery("a")
        await allow_rounds_in_metadata(cluster, 2)
        assert (await pool.administrator.get_round(1, 1500)).record.message.round_number == 1
        async with PoolClient(pool.credentials, ClientOptions(retry_timeout_s=0)) as client:
            for read in (
                client.get_head,
                partial(replay_pool, client, 1),
                partial(export_bundle, client, bundle),
            ):
                with expect_refusal(Reason.UNAVAILABLE):  # A client without state would go back to revision 1.
                    await read()
        await recover_pool(pool, "a")
        assert (await pool.run_round(3))[0].revision == 3
        assert (await list_headers(pool))[:3] == published
        assert not load_evidence(site.store.directory)


async def test_a_snapshot_from_before_the_first_site_waits_for_the_administrator(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.administrator.get_head()
        snapshot_path = await take_snapshot(pool, cluster)
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await run_command(pool_path, "status")
        await roll_back_nodes(pool, cluster, snapshot_path)
        cluster.start()
        await cluster.wait_until_ready()
        with pytest.raises(CoframeError, match="waits for 1 more of these sites: a"):
            await run_command(pool_path, "reconcile", "--wait-s", 0)
        assert (await recover_pool(pool, "a")).head_revision == 1


async def test_a_reissue_after_a_revocation_outlives_a_rollback(pool_path):
    async with PoolFixture(pool_path, 1, quorum=2) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b", "c")
        await pool.wait_for_finality()
        await run_command(pool_path, "revoke", "b")
        snapshot_path = await take_snapshot(pool, cluster)
        await run_command(pool_path, "enroll", "b", "--reissue", "--public-key", "1" * 64)
        await pool.wait_for_finality()
        expected = await pool.administrator.list_members()
        await roll_back_nodes(pool, cluster, snapshot_path)
        cluster.start()
        pool.connect_witnesses("ac")
        await pool.wait_for_recovery()
        assert await pool.administrator.list_members() == expected


async def test_a_removal_of_nodes_outlives_a_rollback(pool_path):
    async def list_certified_nodes() -> list[bool]:
        return [bool(node.keys) for node in (await pool.administrator.fetch_trust_chain()).key_set.message.nodes]

    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await open_next_round(pool, 1)  # It stays open, so the removal restarts no worker.
        await pool.wait_for_finality()
        snapshot_path = await take_snapshot(pool, cluster)
        await cluster.wait_until_ready()
        await asyncio.to_thread(invoke_command, "pool", "remove-node", pool_path)
        await pool.wait_for_finality()
        await pool.sites["a"].witness.synchronize_log()
        await roll_back_nodes(pool, cluster, snapshot_path)
        cluster.start()
        await cluster.wait_until_ready()
        await pool.wait_for_recovery("a")
        with pytest.raises(CoframeError, match="waits for 1 more"):  # The nodes do not know of the removal yet.
            await run_command(pool_path, "reconcile", "--wait-s", 0)
        assert await list_certified_nodes() == [True]
        await recover_pool(pool, "a")
        await run_command(pool_path, "reconcile")
        assert len((await fetch_node_status(pool.administrator)).node_set.target) == 1
        assert await list_certified_nodes() == [True]


async def test_a_receipt_that_a_snapshot_lacks_is_honored(pool_path):
    async with PoolFixture(pool_path, 1, quorum=2) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        await open_next_round(pool, 1)
        await pool.wait_for_finality()
        snapshot_path, site = await take_snapshot(pool, cluster), pool.sites["a"]
        running = asyncio.create_task(site.run_round())
        await wait_until(lambda: has_verdict(site))
        receipt = site.store.state.pending.receipt
        await roll_back_nodes(pool, cluster, snapshot_path)
        cluster.start()
        await recover_pool(pool, "ab")
        await pool.run_round(1, "b")
        entry = await running
        assert (entry.receipt.message, entry.verdict.refusal, entry.revision) == (receipt.message, None, 1)


async def test_a_saved_delta_that_the_disks_have_lost_is_uploaded_again(pool_path):
    async with PoolFixture(pool_path, 1, quorum=2) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        await open_next_round(pool, 1)
        running = asyncio.create_task((site := pool.sites["a"]).run_round())
        await wait_until(lambda: has_verdict(site))
        payload = site.store.state.pending.commitment.message.payload
        await cluster.stop()
        paths = list(pool_path.rglob(f"*{payload.digest}*"))
        assert paths
        for path in paths:
            path.unlink()
        cluster.start()
        await pool.run_round(1, "b")
        entry = await running
        assert (entry.verdict.refusal, entry.revision) == (None, 1)
        assert len(await pool.administrator.download_blob(payload)) == payload.size


async def has_verdict(site) -> bool:
    pending = site.store.state.pending
    return bool(pending and pending.receipt and (await site.pool.get_submission(1)).verdict)


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_a_majority_publishes_nothing_before_its_sites_have_answered(pool_path, is_rolled_back):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await open_next_round(pool, 1)
        await pool.wait_for_finality()
        site = pool.sites["a"]
        submission = await site.prepare_submission(await site.wait_for_round())
        status = await site.submit(submission)
        if is_rolled_back:
            snapshot_path = await take_snapshot(pool, cluster)
            await pool.run_round(1)
            await pool.run_round(2)
        published = await list_headers(pool)
        await (roll_back_nodes(pool, cluster, snapshot_path) if is_rolled_back else cluster.stop())
        pool.disconnect_witnesses()
        for node_index in (A, B):
            cluster.start_node(node_index, arguments=["--trust-disk"])

        await pool.wait_for_recovery("a")
        answering = None if is_rolled_back else asyncio.create_task(site.answer_audit(submission, status))
        assert await pool.administrator.get_outcome(1, 3000) is None
        await recover_pool(pool, "a")
        if answering is not None:
            await answering
        [entry] = await pool.run_round(3 if is_rolled_back else 1)
        assert (await list_headers(pool))[:-1] == published
        assert entry.revision == len(published)
        assert is_rolled_back or entry.receipt.message == status.receipt.message
        assert not load_evidence(site.store.directory)


async def test_a_majority_serves_after_an_orderly_restart_while_the_third_node_is_down(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        cluster.kill_node(C)
        await cluster.stop_node(B)
        cluster.start_node(B)
        assert (await pool.run_round(2))[0].revision == 2


@pytest.mark.parametrize("commands", [("revoke",), ("revoke", "reinstate"), ("revoke", "reinstate", "revoke")])
async def test_the_newest_change_of_a_member_outlives_a_rollback(pool_path, commands):
    """The snapshot has the change before it, and only the sites have the newest."""
    async with PoolFixture(pool_path, 1, quorum=2) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b", "c")
        await pool.wait_for_finality()
        for command in commands[:-1]:
            await run_command(pool_path, command, "b")
        snapshot_path = await take_snapshot(pool, cluster)
        await run_command(pool_path, commands[-1], "b")
        await pool.wait_for_finality()
        await roll_back_nodes(pool, cluster, snapshot_path)
        cluster.start()
        pool.connect_witnesses("abc")
        await pool.wait_for_recovery()
        revoked_names = [member.name for member in await pool.administrator.list_members() if member.is_revoked]
        assert revoked_names == ["b"] * (commands[-1] == "revoke")


def list_access_rights(members: list[Member]) -> list[tuple]:
    return [(member.name, member.role, member.public_key, member.is_revoked) for member in members]


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("is_administrator_replaced", [False, True])
async def test_disks_from_before_a_restore_adopt_its_members(pool_path, is_administrator_replaced, node_count):
    """The old disks have writes that no member has seen. The restored pool revokes site ``b``."""
    async with PoolFixture(pool_path, node_count, quorum=1) as pool:
        successor = Credentials(pool.credentials.identity, "successor", SigningKey.generate())
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
            pool.disconnect_witnesses()
            for last_round in (0, 1, 0, 1, 0, 1):
                await pool.allow_rounds(last_round)
            await open_next_round(pool, 2)
        async with PoolClient(successor, ClientOptions(retry_timeout_s=90)) as successor_client:
            client = successor_client if is_administrator_replaced else pool.administrator
            async with restore_cluster(pool) as cluster:
                await recover_pool(pool, "ab")
                await run_command(cluster.directory, "revoke", "b")
                await pool.wait_for_finality()
                if is_administrator_replaced:
                    member = Member(successor.name, Role.ADMINISTRATOR, successor.key.public_key)
                    await pool.administrator.put_members([member])
                    [previous] = (item for item in await client.list_members() if item.name == pool.credentials.name)
                    await client.put_members([replace(previous, is_revoked=True)])
                await pool.sites["a"].witness.synchronize_log()
                expected = await client.list_members()

            epoch = (witness := pool.sites["a"].witness).get_epoch()
            async with LocalCluster(pool_path):
                # The restore has revoked the old disks' node keys, and those disks do not know the successor.
                save_credentials(pool_path.parent / "current/admin", client.credentials)
                root_key_path = get_root_key_path(cluster.directory / "admin")
                await run_command(pool_path.parent / "current", "reconcile", "--root-key", root_key_path)
                assert await witness.changes.wait_until(lambda: witness.get_epoch() != epoch, TIMEOUT_S)
                assert list_access_rights(await client.list_members()) == list_access_rights(expected)
                assert (await client.get_round()).record.message.round_number == 1


async def test_a_snapshot_from_before_a_growth_serves_no_old_head(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        snapshot_path = await take_snapshot(pool, cluster)
        await ResizingPool(pool, cluster)._change_node_count(3)
        await pool.run_round(2)
        published = await list_headers(pool)

        await roll_back_nodes(pool, cluster, snapshot_path)  # The snapshot has only node A, as a single node.
        cluster.start_node(A)
        await pool.wait_for_recovery("a")
        async with PoolClient(pool.credentials, ClientOptions(retry_timeout_s=0)) as client:
            with expect_refusal(Reason.UNAVAILABLE, "read-only"):
                await client.get_head()
        for node_index in (B, C):
            cluster.start_node(node_index)
        pool.connect_witnesses("a")
        await pool.wait_for_recovery()
        assert (await pool.run_round(3))[0].revision == 3
        assert (await list_headers(pool))[:3] == published
