"""What the nodes cannot tell from their own disks. The README lists the expected failures as known issues."""

import asyncio
import shutil

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import Credentials
from coframe.client.node_addresses import follow_node_urls
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.runtime import open_metadata
from coframe.node.state.ledger import READ_ONLY_KEY, SETTINGS_KEY, STATE_KEY
from coframe.node.state.start_check import START_CHECK_PREFIX, begin_start_check
from coframe.node.state.trusted_disks import require_reconciliation
from coframe.protocol.checkpoints import EncryptedCheckpoint, decrypt_checkpoint, encrypt_checkpoint
from coframe.protocol.data_keys import DataKey
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import Member, Role
from coframe.protocol.rollback import ROLLBACK_PATH, RollbackProof
from coframe.protocol.signatures import SigningKey
from coframe.site import follower
from coframe.site.checkpoint_file import load_checkpoint, save_checkpoint, send_checkpoint, update_checkpoint
from coframe.site.evidence import load_evidence
from tests.node.cluster.metadata_cluster import MetadataCluster, wait_for_log, wait_until
from tests.node.cluster.test_recovery import A, B, C, commit_then_roll_back
from tests.node.cluster.test_restore import open_next_round, report_heads, restore_cluster, run_command
from tests.node.cluster.training_pool import TrainingPool

IGNORE_SOCKETS = shutil.ignore_patterns("*.sock:0")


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


@pytest.mark.parametrize("node_count", [1, 3])
async def test_a_pool_from_snapshots_opens_no_round_before_a_running_site_has_answered(pool_path, node_count):
    async with TrainingPool(pool_path, node_count, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await cluster.stop()
        snapshot_path = shutil.copytree(pool_path, pool_path.with_name("snapshot"), ignore=IGNORE_SOCKETS)
        cluster.start()
        await pool.run_round(2)
        await cluster.stop()
        shutil.rmtree(pool_path)
        snapshot_path.rename(pool_path)
        cluster.start()
        await pool.allow_rounds(2)
        assert (await pool.administrator.get_round(1, 1500)).record.message.round_number == 1

        # The one request of a daemon that is training.
        poller = asyncio.create_task(follow_node_urls(pool.sites["a"].pool, pool.sites["a"].store.directory))
        try:
            await wait_for_log(cluster, 0, "the pool is read-only: a site holds a signed round 2")
        finally:
            poller.cancel()
            await asyncio.wait([poller])
        assert (await pool.administrator.get_round()).record.message.round_number == 1


async def test_no_checkpoint_is_replaced_during_the_start_check(pool_path, tmp_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        save_checkpoint(tmp_path, newer := EncryptedCheckpoint("1" * 64, b"of a round that old disks would lack"))
        site, options = pool.sites["a"], ClientOptions(retry_timeout_s=0)
        site.pool.connection.on_start_check = None  # The check lasts until its timeout.
        async with open_metadata(cluster.get_node_directory(0)) as store:
            await begin_start_check(store)
            await update_checkpoint(site.pool, tmp_path)
            assert load_checkpoint(tmp_path) == newer
            async with PoolClient(pool.administrator.credentials, options) as administrator:
                with pytest.raises(UnavailableError, match="start check"):
                    await update_checkpoint(administrator, tmp_path)
            await store.transact({}, {}, [START_CHECK_PREFIX])
        await update_checkpoint(site.pool, tmp_path)
        assert load_checkpoint(tmp_path) != newer


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_the_override_publishes_nothing_before_the_reconciliation(pool_path, is_rolled_back):
    async with TrainingPool(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await open_next_round(pool, 1)
        site, administrator = pool.sites["a"], pool.administrator
        submission = await site.prepare_submission(await site.wait_for_round())
        status = await site.submit(submission)
        if is_rolled_back:
            await cluster.stop()
            snapshot_path = shutil.copytree(pool_path, pool_path.with_name("snapshot"), ignore=IGNORE_SOCKETS)
            cluster.start()
            await pool.run_round(1)
            await pool.run_round(2)
        published = await administrator.list_revisions()
        await cluster.stop()
        if is_rolled_back:
            shutil.rmtree(pool_path)
            snapshot_path.rename(pool_path)
        for node_index in (A, B):
            cluster.start_node(node_index, arguments=["--trust-disk"])

        if not is_rolled_back:
            await site.answer_audit(submission, status)
            assert await administrator.get_outcome(1, 3000) is None
        await cluster.wait_until_ready([A, B])  # A recovery can outlast a command's RETRY_TIMEOUT_S.
        with pytest.raises(CoframeError, match="sites 'a' have not reported"):
            await run_command(pool_path, "reconcile", "--wait-s", 0)
        await report_heads(pool, "a")
        output = await run_command(pool_path, "reconcile")
        assert ("their rounds continue" in output) != is_rolled_back
        assert (await administrator.list_revisions())[: len(published)] == published
        [entry] = await pool.run_round(3 if is_rolled_back else 1)
        assert entry.revision == len(published)
        assert is_rolled_back or entry.receipt == status.receipt
        assert not load_evidence(site.store.directory)


async def test_the_override_on_a_rolled_back_disk_opens_no_round_on_an_old_state(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await commit_then_roll_back(cluster)
        for node_index in (B, C):
            cluster.start_node(node_index, arguments=["--trust-disk"])
        await cluster.wait_until_ready([B, C])
        assert await cluster.read_record(B, "chain/7") or await cluster.read_record(B, READ_ONLY_KEY)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an absent site or node has the later records")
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


@pytest.mark.parametrize("is_revoked_again", [False, True])
@pytest.mark.parametrize("case", ["after_round", "before_first_round", "second_in_round", "reissue"])
async def test_the_override_applies_only_a_revocation_after_the_reinstatement(
    pool_path, tmp_path, case, is_revoked_again
):
    async with TrainingPool(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        if case != "before_first_round":
            await pool.run_round(1)
        if case == "second_in_round":
            await run_command(pool_path, "revoke", "b")
            await run_command(pool_path, "reinstate", "b")
        await run_command(pool_path, "revoke", "b")
        await update_checkpoint(pool.administrator, tmp_path)
        if case == "reissue":
            await run_command(pool_path, "enroll", "b", "--reissue", "--output-directory", tmp_path / "invitations")
        else:
            await run_command(pool_path, "reinstate", "b")
        async with open_metadata(directory := cluster.get_node_directory(0)) as store:
            if is_revoked_again:  # The trusted disks lack this revocation.
                member_records = await store.get_prefix("member")
                await run_command(pool_path, "revoke", "b")
                await update_checkpoint(pool.administrator, tmp_path)
                await store.transact({}, member_records)
            records = {key: await store.get(key) for key in (STATE_KEY, SETTINGS_KEY)}
            await store.transact({}, require_reconciliation(records, directory.load_pool_record()))
        await send_checkpoint(pool.sites["a"].pool, tmp_path)
        revoked_names = [member.name for member in await pool.administrator.list_members() if member.is_revoked]
        assert revoked_names == ["b"] * is_revoked_again


@pytest.mark.parametrize("case", ["current_backup", "later_settings", "later_round", "earlier_release"])
async def test_the_override_on_disks_from_before_a_restore_keeps_a_later_revocation(pool_path, tmp_path, case):
    """With ``later_settings`` and ``later_round``, the old disks have a write that no member has seen."""
    async with TrainingPool(pool_path, 3, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await pool.run_round(1)
            await run_command(pool_path, "revoke", "b")
            await run_command(pool_path, "reinstate", "b")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            if case == "later_settings":
                for last_round in (0, 1, 0, 1):
                    await pool.allow_rounds(last_round)
            if case == "later_round":
                await open_next_round(pool, 2)
        async with restore_cluster(pool) as cluster:
            await report_heads(pool, "ab")
            await run_command(cluster.directory, "reconcile")
            await run_command(cluster.directory, "revoke", "b")
            await update_checkpoint(pool.administrator, tmp_path)
        if case == "earlier_release":  # Its restore stores no identifier.
            key = DataKey(0, bytes.fromhex(cluster.get_node_directory(0).load_secrets().signing_key))
            checkpoint = replace(decrypt_checkpoint(key, load_checkpoint(tmp_path)), restore_ids=UNSET)
            save_checkpoint(tmp_path, encrypt_checkpoint(key, checkpoint))

        cluster = LocalCluster(pool_path)
        try:
            for node_index in (A, B):
                cluster.start_node(node_index, arguments=["--trust-disk"])
            await send_checkpoint(pool.sites["a"].pool, tmp_path)
            await report_heads(pool, "ab")
            assert "These members are revoked: 'b'." in await run_command(pool_path, "reconcile")
        finally:
            await cluster.stop()


def list_access_rights(members: list[Member]) -> list[tuple]:
    return [(member.name, member.role, member.public_key, member.is_revoked) for member in members]


@pytest.mark.parametrize("is_administrator_replaced", [False, True])
async def test_the_override_on_disks_with_a_later_round_adopts_the_members_of_a_restore(
    pool_path, tmp_path, is_administrator_replaced
):
    """The restored pool replaces the key of site ``b``. Only the old disks know that round 1 has opened."""
    async with TrainingPool(pool_path, 3, quorum=1) as pool:
        successor = Credentials(pool.credentials.identity, "successor", SigningKey.generate())
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await open_next_round(pool, 1)
        async with PoolClient(successor, ClientOptions(retry_timeout_s=90)) as successor_client:
            client = successor_client if is_administrator_replaced else pool.administrator
            async with restore_cluster(pool) as cluster:
                await report_heads(pool, "ab")
                await run_command(cluster.directory, "reconcile")
                await run_command(cluster.directory, "enroll", "b", "--reissue", "--public-key", "1" * 64)
                if is_administrator_replaced:
                    member = Member(successor.name, Role.ADMINISTRATOR, successor.key.public_key)
                    await pool.administrator.put_members([member])
                    [previous] = (item for item in await client.list_members() if item.name == pool.credentials.name)
                    await client.put_members([replace(previous, is_revoked=True)])
                await update_checkpoint(client, tmp_path)
                expected = await client.list_members()

            cluster = LocalCluster(pool_path)
            try:
                for node_index in (A, B):
                    cluster.start_node(node_index, arguments=["--trust-disk"])
                await send_checkpoint(pool.sites["a"].pool, tmp_path)
                assert list_access_rights(await client.list_members()) == list_access_rights(expected)
            finally:
                await cluster.stop()
