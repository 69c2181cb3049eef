"""Backup, the loss of every node, restore, and reconciliation with the sites' heads."""

import asyncio
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from coframe.admin import restored_pool
from coframe.admin.backup import MANIFEST_NAME, Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.admin.reconciliation import attempt_reconciliation
from coframe.admin.restored_pool import restore_pool
from coframe.client.connection import Request
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.client.transport import PoolClient
from coframe.node.node_directory import NodeDirectory
from coframe.node.workers.supervisor import NodeRunningError, lock_node_directory
from coframe.protocol.checkpoints import EncryptedCheckpoint
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason
from coframe.protocol.members import Member, Role, Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.restore import HeadReport, RestoreStatus
from coframe.protocol.rounds import RoundRecord, RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.replay.bundle import get_blob_path
from coframe.replay.verification import replay_pool
from coframe.site.checkpoint_file import CHECKPOINT_FILE_NAME, update_checkpoint
from coframe.site.enrollment import rotate_key
from coframe.site.evidence import load_evidence
from coframe.site.key_recovery import recover_key, save_certificate
from coframe.site.restore_reporter import report_head
from coframe.site.work_directory import WEIGHTS_FILE_NAME
from tests.administration.live_pool import WrongRootContributor, invoke_command
from tests.node.api_pool import expect_refusal
from tests.node.cluster.metadata_cluster import build_untrained_definition, wait_until
from tests.node.cluster.training_pool import TrainingPool


def restore_cluster(pool: TrainingPool) -> LocalCluster:
    directory = pool.directory.parent
    restore_pool(Backup(directory / "backup"), pool.directory, directory / "restored")
    return LocalCluster(directory / "restored")


async def report_heads(pool: TrainingPool, names: str) -> None:
    for name in names:
        assert await report_head(pool.sites[name].pool, pool.sites[name].store.directory)


async def revoke_site(pool: TrainingPool, name: str) -> None:
    members = await pool.administrator.list_members()
    await pool.administrator.put_members([replace(item, is_revoked=True) for item in members if item.name == name])


async def test_a_restore_from_an_old_backup_continues_the_chain_of_the_sites(pool_path):
    async with TrainingPool(pool_path, 3, quorum=2) as pool:
        administrator = pool.administrator
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await write_backup(administrator, pool_path.parent / "backup")
            await pool.run_round(1)
            await write_backup(administrator, pool_path.parent / "backup")
            await pool.enroll_sites("c")
            await pool.run_round(2)
            await pool.run_round(3)
            published = await administrator.list_revisions()
            await pool.allow_rounds(4)
            site = pool.sites["a"]
            await site.submit(await site.prepare_submission(await site.wait_for_round()))

        async with restore_cluster(pool) as cluster:
            await pool.allow_rounds(5)

            async def has_refused_to_open() -> bool:
                return "the pool is read-only" in cluster.get_log_path(0).read_text()

            await wait_until(has_refused_to_open)
            assert (await administrator.get_head()).message.number == 1
            await report_heads(pool, "ab")
            # Only the checkpoint shows that c, which was enrolled after the backup, may hold a later revision.
            with expect_refusal(Reason.CONFLICT, "1 sites have not reported their heads, among them 'c'"):
                await administrator.request("POST", "/v1/admin/restore/finish", object)
            assert (await attempt_reconciliation(administrator)).pending_sites == ("c",)
            await report_heads(pool, "c")
            progress = await attempt_reconciliation(administrator)
            assert (progress.head_revision, progress.weights_revision, progress.round_number) == (3, 3, 4)

            entries = await pool.run_round(5)
            assert [(entry.revision, entry.verdict.refusal) for entry in entries] == [(4, None)] * 3
            revisions = await administrator.list_revisions()
            assert revisions[:4] == published
            assert revisions[4].message.parent_hash == hash_message(published[3].message)
            assert not any(load_evidence(site.store.directory) for site in pool.sites.values())
            skips = [result.message.skip for result in await administrator.list_results()]
            assert [skip and skip.reason for skip in skips] == [None, *[Reason.ROUND_LOST] * 3, None]
            with expect_refusal(Reason.LATE, "round 3 lists no delta of this site, because the pool was restored"):
                await site.pool.get_submission(3)
            summary = await replay_pool(administrator, 1)
            assert (summary.accepted_count, list(summary.lost_rounds)) == (5, [2, 3, 4])
            assert not await report_head(site.pool, site.store.directory)


async def test_lost_weights_and_a_revocation_after_the_backup(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup", has_submissions=False)
            await revoke_site(pool, "b")
            await pool.run_round(2, "a")
        (pool.sites["a"].store.work_directory / WEIGHTS_FILE_NAME).unlink()

        async with restore_cluster(pool):
            await report_heads(pool, "a")
            with expect_refusal(Reason.UNAUTHENTICATED, "revoked"):
                await pool.sites["b"].pool.get_head()
            await attempt_reconciliation(pool.administrator)
            await pool.run_round(3, "a")
            head = (await pool.administrator.get_head()).message
            assert (head.number, head.base_revision) == (3, 1)


async def run_command(directory, *arguments: object) -> str:
    return await asyncio.to_thread(invoke_command, "pool", *arguments, "--credentials", directory / "admin")


async def test_suspension_and_settings_after_the_backup_are_recovered(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.enroll_sites("b", contributor_type=WrongRootContributor)
            await run_command(pool_path, "configure", "--set", "delta_access=open")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_command(pool_path, "configure", "--set", "delta_access=restricted")
            (pool_path / "admin" / CHECKPOINT_FILE_NAME).unlink()
            assert (await pool.run_round(1))[1].verdict.refusal.reason == Reason.AUDIT_FAILED
            await update_checkpoint(pool.sites["a"].pool, pool.sites["a"].store.directory)  # As the daemon's poll does.

        async with restore_cluster(pool):
            # The restored pool must not replace the site's checkpoint by its own, older one.
            await update_checkpoint(pool.sites["a"].pool, pool.sites["a"].store.directory)
            await report_heads(pool, "ab")
            await attempt_reconciliation(pool.administrator)
            honest, forger = await pool.run_round(2)
            assert (honest.revision, forger.receipt) == (2, None)
            record = (await pool.administrator.get_round()).record.message
            assert list((await pool.administrator.download_message(record.roster, Roster)).public_keys) == ["a"]
            assert not (await pool.administrator.download_message(record.config, PoolConfig)).has_open_deltas
            assert list((await replay_pool(pool.administrator, 1)).lost_rounds) == [1]


async def open_next_round(pool: TrainingPool, round_number: int) -> RoundRecord:
    await pool.allow_rounds(round_number)
    return (await pool.administrator.get_round(after=round_number - 1, wait_ms=20_000)).record.message


# The weights of revision 2 are lost, so its base replaces it.
@pytest.mark.parametrize(("target", "expected_base"), [(0, 0), (2, 1)])
async def test_revert_and_pause_after_the_backup_are_recovered(pool_path, target, expected_base):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await run_command(pool_path, "revoke", "a")  # No round opens without a site.
            await run_command(pool_path, "resume")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.allow_rounds(1)
            await pool.enroll_sites("b")
            await pool.run_round(2, "b")
            await pool.run_round(3, "b")
            await run_command(pool_path, "pause")
            await run_command(pool_path, "revert", target)

        async with restore_cluster(pool) as cluster:
            await report_heads(pool, "b")
            output = await run_command(cluster.directory, "reconcile")
            assert f"from the weights of revision {expected_base}." in output and "The pool is paused." in output
            assert (await pool.administrator.get_settings()).last_round == 3
            record = await open_next_round(pool, 4)
            assert (record.base_revision, record.best_revision) == (expected_base, expected_base)


@pytest.mark.parametrize(("has_head_weights", "expected_base"), [(True, 2), (False, 0)])
async def test_revision_that_a_completed_revert_discarded_is_not_restored(pool_path, has_head_weights, expected_base):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_command(pool_path, "revert", 0)
            await pool.run_round(2)
            await update_checkpoint(pool.sites["a"].pool, pool.sites["a"].store.directory)
        if not has_head_weights:
            (pool.sites["a"].store.work_directory / WEIGHTS_FILE_NAME).unlink()

        async with restore_cluster(pool) as cluster:
            await report_heads(pool, "a")
            await run_command(cluster.directory, "reconcile")
            if not has_head_weights:
                with expect_refusal(Reason.NOT_FOUND, "no node has the revision blob"):
                    await pool.administrator.put_settings(
                        replace(await pool.administrator.get_settings(), revert_to=None)
                    )
            record = await open_next_round(pool, 3)
            assert record.base_revision == expected_base and record.best_revision != 1


async def test_revert_in_the_restored_pool_is_refused_until_the_reconciliation(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)

        async with restore_cluster(pool) as cluster:
            with expect_refusal(Reason.CONFLICT, "read-only"):
                await run_command(cluster.directory, "revert", 0)
            await report_heads(pool, "a")
            await attempt_reconciliation(pool.administrator)
            await run_command(cluster.directory, "revert", 0)
            assert (await open_next_round(pool, 2)).base_revision == 0


async def test_best_revision_of_the_backup_stays_the_best_if_no_lost_round_beat_it(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_command(pool_path, "configure", "--set", "gates.weight_decay=0.5")  # Ruins the revision.
            await pool.run_round(1)
            (result,) = await pool.administrator.list_results()
            report = await pool.administrator.download_message(result.message.report, RoundReport)
            assert (result.message.head_revision, report.best_revision) == (1, 0)
            await update_checkpoint(pool.sites["a"].pool, pool.sites["a"].store.directory)

        async with restore_cluster(pool):
            await report_heads(pool, "a")
            await attempt_reconciliation(pool.administrator)
            record = await open_next_round(pool, 2)
            assert (record.parent_revision, record.best_revision) == (1, 0)


@pytest.mark.parametrize("command", [("revoke", "b"), ("enroll", "b", "--reissue", "--public-key", "1" * 64)])
async def test_key_that_was_withdrawn_after_the_last_round_never_works_again(pool_path, command):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)
            await run_command(pool_path, *command)

        async with restore_cluster(pool) as cluster:
            for _ in ("before the other site's report", "after it"):
                with expect_refusal(Reason.UNAUTHENTICATED):
                    await pool.sites["b"].pool.get_head()
                await report_heads(pool, "a")
            if command[0] == "revoke":
                assert "These members are revoked: 'b'." in await run_command(cluster.directory, "reconcile")


async def test_backup_from_before_any_site_joined_waits_for_the_invited(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.administrator.put_members([Member("a", invitation_hash="1" * 64)])
            await write_backup(pool.administrator, pool_path.parent / "backup")
        async with restore_cluster(pool):
            assert (await attempt_reconciliation(pool.administrator)).pending_sites == ("a",)


@pytest.mark.parametrize("is_recovered_before_reconciliation", [True, False])
async def test_key_that_was_replaced_after_the_newest_roster_stays_replaced(
    pool_path, is_recovered_before_reconciliation
):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)
            old_client, directory = pool.sites["a"].pool, pool.sites["a"].store.directory
            stolen_directory = pool_path.parent / "stolen"
            for path in (directory, stolen_directory):
                save_credentials(path, old_client.credentials)
                await save_certificate(old_client, path)
            await rotate_key(directory)

        async with restore_cluster(pool) as cluster, PoolClient(load_credentials(directory)) as new_client:
            await cluster.wait_until_ready()
            await report_heads(pool, "a")
            with expect_refusal(Reason.CONFLICT, "cannot rotate its key while the pool is read-only"):
                await rotate_key(stolen_directory)
            if is_recovered_before_reconciliation:
                assert await recover_key(new_client, directory)
            await attempt_reconciliation(pool.administrator)
            if not is_recovered_before_reconciliation:
                await asyncio.to_thread(invoke_command, "site", "disclosure", "-d", directory)
            assert (await new_client.get_member()).name == "a"
            assert not await recover_key(old_client, stolen_directory)
            await pool.allow_rounds(2)
            record = (await new_client.get_round(after=1, wait_ms=20_000)).record.message
            roster = await pool.administrator.download_message(record.roster, Roster)
            assert roster.public_keys == {"a": new_client.credentials.key.public_key}
            with expect_refusal(Reason.UNAUTHENTICATED, "revoked or replaced"):
                await old_client.get_member()


async def test_checkpoint_that_no_site_supplies_stops_the_reconciliation(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)
        (pool.sites["a"].store.directory / CHECKPOINT_FILE_NAME).unlink()

        async with restore_cluster(pool) as cluster:
            await report_heads(pool, "a")
            with pytest.raises(CoframeError, match="no site has supplied the members of round 1"):
                await attempt_reconciliation(pool.administrator)
            await pool.allow_rounds(100)
            output = await run_command(cluster.directory, "reconcile", "--keep-members")
            assert "the head is 1." in output and "The pool is paused, because a `pool revert`" in output
            assert (await pool.administrator.get_settings()).last_round == 1


async def test_a_roster_neither_displaces_nor_replaces_a_checkpoint(pool_path):
    """Site b knows the roster of round 2, reports first and withholds its checkpoint. That of site a is of round 1."""
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await run_command(pool_path, "configure", "--set", "delta_access=open")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_command(pool_path, "configure", "--set", "delta_access=restricted")
            (pool_path / "admin" / CHECKPOINT_FILE_NAME).unlink()
            await pool.run_round(1)
            checkpoint_path = pool.sites["a"].store.directory / CHECKPOINT_FILE_NAME
            checkpoint = checkpoint_path.read_bytes()
            await pool.run_round(2)
            checkpoint_path.write_bytes(checkpoint)
            client, state = pool.sites["b"].pool, pool.sites["b"].store.state
            roster = await pool.administrator.download_message(state.record.message.roster, Roster)

        async with restore_cluster(pool):
            status = await client.request("GET", "/v1/restore", RestoreStatus)
            report = HeadReport(status.restore_id, None, state.record, roster)
            await client.request("POST", "/v1/restore/report", object, report)
            await report_heads(pool, "a")
            with pytest.raises(CoframeError, match="no site has supplied the members of round 2"):
                await attempt_reconciliation(pool.administrator)
            await attempt_reconciliation(pool.administrator, keep_members=True)
            await pool.allow_rounds(3)
            record = (await client.get_round(after=2, wait_ms=20_000)).record.message
            assert not (await pool.administrator.download_message(record.config, PoolConfig)).has_open_deltas


async def test_tampered_reports_are_refused(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)
            await pool.run_round(2)
            _, first, second = await pool.administrator.list_revisions()

        async with restore_cluster(pool):
            client, state = pool.sites["a"].pool, pool.sites["a"].store.state
            status = await client.request("GET", "/v1/restore", RestoreStatus)
            report = HeadReport(status.restore_id, state.head, state.record, None)
            forged = client.credentials.key.sign_message(first.message)
            for path, message, reason in [
                ("revisions", [forged], Reason.INVALID_SIGNATURE),
                ("revisions", [second], Reason.CONFLICT),
                ("report", replace(report, head=forged), Reason.INVALID_SIGNATURE),
                ("report", replace(report, restore_id="0" * 64), Reason.CONFLICT),
                ("report", replace(report, roster=Roster({"intruder": "0" * 64})), Reason.PAYLOAD_HASH_MISMATCH),
            ]:
                with expect_refusal(reason):
                    await client.request("POST", f"/v1/restore/{path}", object, message)
            assert await client.request("GET", "/v1/restore", RestoreStatus) == status

            await client.request("POST", "/v1/restore/revisions", object, [first])
            request = Request("PUT", "/v1/restore/weights/1", object, body=bytes(first.message.weights.size))
            with expect_refusal(Reason.PAYLOAD_HASH_MISMATCH):
                await client.connection.run_operation(lambda attempt: attempt.send_request(request))
            # Weights that another site has supplied meanwhile are acknowledged without being read.
            request = Request("PUT", "/v1/restore/weights/0", object, body=bytes(80_000_000))
            await client.connection.run_operation(lambda attempt: attempt.send_request(request))
            await client.request("POST", "/v1/restore/checkpoint", object, EncryptedCheckpoint("0" * 64, b"damaged"))
            await client.request("POST", "/v1/restore/report", object, report)
            with expect_refusal(Reason.CONFLICT, "none has supplied the header of revision 2"):
                await attempt_reconciliation(
                    pool.administrator, keep_members=True
                )  # The recorded report has no roster.


async def test_the_restored_administrator_reconciles_after_a_key_rotation_that_the_backup_lacks(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await rotate_key(pool_path / "admin")
        async with (
            restore_cluster(pool) as cluster,
            PoolClient(load_credentials(cluster.directory / "admin")) as client,
        ):
            await attempt_reconciliation(client)
            assert await client.request("GET", "/v1/admin/restore", object) is None
            with expect_refusal(Reason.UNAUTHENTICATED, "is not enrolled"):
                await pool.administrator.list_members()


@pytest.mark.parametrize("role", [Role.AUDITOR, Role.ADMINISTRATOR])
async def test_a_restore_gives_no_access_to_a_reader_that_was_revoked_after_the_backup(pool_path, role):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        reader = Credentials(pool.credentials.identity, "reader", SigningKey.generate())
        async with LocalCluster(pool_path):
            await pool.administrator.put_members([Member(reader.name, role, reader.key.public_key)])
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await revoke_site(pool, reader.name)
        async with restore_cluster(pool) as cluster, PoolClient(reader) as client:
            if role is Role.ADMINISTRATOR:
                with pytest.raises(CoframeError, match="administrators 'reader' may have revoked a site"):
                    await attempt_reconciliation(pool.administrator)
            await attempt_reconciliation(pool.administrator, keep_members=role is Role.ADMINISTRATOR)
            with expect_refusal(Reason.UNAUTHENTICATED, "revoked"):
                await client.get_head()
            await asyncio.to_thread(
                invoke_command, "pool", "reinstate", reader.name, "--credentials", cluster.directory / "admin"
            )
            assert (await client.get_head()).message.number == 0


async def test_a_damaged_or_foreign_backup_is_refused(pool_path):
    directory = pool_path.parent
    async with TrainingPool(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path):
        manifest, _ = await write_backup(pool.administrator, directory / "backup")
        with pytest.raises(CoframeError, match="neither empty nor a backup"):
            await write_backup(pool.administrator, pool_path)
    backup = Backup(directory / "backup")

    create_pool(directory / "other", build_untrained_definition(), 1)
    with pytest.raises(CoframeError, match="the backup is of pool"):
        restore_pool(backup, directory / "other", directory / "first")
    weights_path = get_blob_path(backup.directory, manifest.history.revisions[0].message.weights)
    weights_path.write_bytes(weights_path.read_bytes()[:-1])
    with pytest.raises(IntegrityError, match=weights_path.name):
        restore_pool(backup, pool_path, directory / "second")
    weights_path.unlink()
    with pytest.raises(IntegrityError, match="is missing from the backup"):
        restore_pool(backup, pool_path, directory / "third")
    manifest_path = backup.directory / MANIFEST_NAME
    manifest_path.write_text(manifest_path.read_text().replace('"admin"', '"admim"'))
    with pytest.raises(IntegrityError, match="is damaged"):
        Backup(backup.directory)
    with pytest.raises(IntegrityError, match="this is not a backup"):
        Backup(pool_path)


async def test_a_pool_that_lost_its_weights_leaves_the_previous_backup_restorable(pool_path):
    backup_directory = pool_path.parent / "backup"
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            previous, _ = await write_backup(pool.administrator, backup_directory)
            await pool.run_round(1)
            weights = (await pool.administrator.get_head()).message.weights
        for path in list(pool_path.rglob(f"*{weights.digest}*")):
            path.unlink()
        async with LocalCluster(pool_path):
            with pytest.raises(CoframeError, match=f"could not be restored.*{weights.digest}"):
                await write_backup(pool.administrator, backup_directory)
        assert Backup(backup_directory).manifest == previous
        restore_cluster(pool)


async def test_interrupted_restore_can_be_repeated(pool_path, monkeypatch):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await write_backup(pool.administrator, pool_path.parent / "backup")
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(restored_pool, "claim_blob_directory", Mock(side_effect=InterruptedError))
            restore_cluster(pool)
        node = NodeDirectory(pool_path.parent / "restored" / "node-0")
        with lock_node_directory(node), pytest.raises(NodeRunningError):
            restore_cluster(pool)
        node.initial_records_path.unlink()  # As if the node had served.
        with pytest.raises(CoframeError, match="is not empty"):
            restore_cluster(pool)
        node.initial_records_path.touch()
        cluster = restore_cluster(pool)
        with pytest.raises(CoframeError, match="is not empty"):
            restore_cluster(pool)
        async with cluster:
            await attempt_reconciliation(pool.administrator)


async def test_interrupted_reconciliation_can_be_repeated(pool_path, monkeypatch):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await write_backup(pool.administrator, pool_path.parent / "backup")
        async with restore_cluster(pool) as cluster:
            with monkeypatch.context() as patch, pytest.raises(InterruptedError):
                patch.setattr(PoolClient, "get_settings", Mock(side_effect=InterruptedError))
                await run_command(cluster.directory, "reconcile")
            assert "The pool is paused" in await run_command(cluster.directory, "reconcile")
            assert (cluster.directory / "admin" / CHECKPOINT_FILE_NAME).exists()
            with pytest.raises(CoframeError, match="already reconciled"):
                await run_command(cluster.directory, "reconcile")


async def test_repeated_upgrade_stores_the_checkpoint(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1), LocalCluster(pool_path):
        assert "already has format version" in await run_command(pool_path, "upgrade")
        assert (pool_path / "admin" / CHECKPOINT_FILE_NAME).exists()


async def test_the_age_of_a_restored_round_counts_from_the_start_of_the_node(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
        started_at = time.monotonic()
        async with restore_cluster(pool):
            status = await pool.administrator.request("GET", STATUS_PATH, PoolStatus)
            assert status.round.age_s <= time.monotonic() - started_at
