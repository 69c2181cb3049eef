"""Backup, the loss of every node, restore, and the recovery from the sites' logs."""

import asyncio
import time
from collections.abc import Iterable
from unittest.mock import Mock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin import restored_pool
from coframe.admin.backup import MANIFEST_NAME, Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.admin.reconciliation import fetch_recovery_status
from coframe.admin.restored_pool import restore_pool
from coframe.client.connection import Request
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.client.log_file import LogFile
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Witness
from coframe.node.node_directory import NodeDirectory
from coframe.node.workers.supervisor import NodeRunningError, lock_node_directory
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason
from coframe.protocol.members import Member, Role, Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import LOG_UPLOAD_PATH, RECOVERY_REVISIONS_PATH, RECOVERY_WEIGHTS_PATH, LogSegment
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.rounds import RoundRecord, RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.replay.bundle import get_blob_path
from coframe.replay.verification import replay_pool
from coframe.site.client import SiteClient
from coframe.site.enrollment import rotate_key
from coframe.site.evidence import load_evidence
from coframe.site.work_directory import WEIGHTS_FILE_NAME
from tests.support.commands import invoke_command
from tests.support.definitions import WrongRootContributor, build_untrained_definition
from tests.support.pool import PoolFixture
from tests.support.submissions import expect_refusal
from tests.support.waiting import wait_until


def restore_cluster(pool: PoolFixture, has_kept_rounds: bool = False) -> LocalCluster:
    """The sites are away until the test connects them. By default they keep no ended round, like those of 0.5.0."""
    directory = pool.directory.parent
    if not has_kept_rounds:
        pool.remove_kept_rounds()
    pool.disconnect_witnesses()
    restore_pool(Backup(directory / "backup"), pool.directory, directory / "restored")
    return LocalCluster(directory / "restored")


async def recover_pool(pool: PoolFixture, names: Iterable[str]) -> RecoveryStatus:
    pool.connect_witnesses(names)
    pool.witness.start()
    return await pool.wait_for_recovery()


async def revoke_site(pool: PoolFixture, name: str) -> None:
    members = await pool.administrator.list_members()
    await pool.administrator.put_members([replace(item, is_revoked=True) for item in members if item.name == name])


async def test_a_restore_from_an_old_backup_continues_the_chain_of_the_sites(pool_path):
    async with PoolFixture(pool_path, 3, quorum=2) as pool:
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
            await pool.wait_for_finality()

        async with restore_cluster(pool):
            assert (await pool.wait_for_recovery("ab")).backup_revision == 1
            pool.connect_witnesses("a")
            # Only the site's log shows that c, which was enrolled after the backup, may hold a later revision.
            assert (await pool.wait_for_recovery("bc")).missing_site_count == 1
            progress = await recover_pool(pool, "abc")
            assert (progress.head_revision, progress.weights_revision, progress.round_number) == (3, 3, 4)

            entries = await pool.run_round(5)
            assert [(entry.revision, entry.verdict.refusal) for entry in entries] == [(4, None)] * 3
            revisions = await administrator.list_revisions()
            assert [item.message for item in revisions[:4]] == [item.message for item in published]
            assert revisions[4].message.parent_hash == hash_message(published[3].message)
            assert not any(load_evidence(site.store.directory) for site in pool.sites.values())
            skips = [result.message.skip for result in await administrator.list_results()]
            assert [skip and skip.reason for skip in skips] == [None, *[Reason.ROUND_LOST] * 3, None]
            with expect_refusal(Reason.LATE, "round 3 lists no delta of this site, because the pool was restored"):
                await site.pool.get_submission(3)
            summary = await replay_pool(administrator, 1)
            assert (summary.accepted_count, list(summary.lost_rounds)) == (5, [2, 3, 4])


async def test_lost_weights_and_a_revocation_after_the_backup(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup", has_submissions=False)
            await revoke_site(pool, "b")
            await pool.run_round(2, "a")
            await pool.wait_for_finality()
            pool.sites["b"].witness.stop()
        (pool.sites["a"].store.work_directory / WEIGHTS_FILE_NAME).unlink()

        async with restore_cluster(pool):
            await recover_pool(pool, "a")
            with expect_refusal(Reason.UNAUTHENTICATED, "revoked"):
                await pool.sites["b"].pool.get_head()
            await pool.run_round(3, "a")
            head = (await pool.administrator.get_head()).message
            assert (head.number, head.base_revision) == (3, 1)


async def run_command(directory, *arguments: object) -> str:
    return await asyncio.to_thread(invoke_command, "pool", *arguments, "--credentials", directory / "admin")


async def test_suspension_and_settings_after_the_backup_are_recovered(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.enroll_sites("b", contributor_type=WrongRootContributor)
            await run_command(pool_path, "configure", "--set", "delta_access=open")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_command(pool_path, "configure", "--set", "delta_access=restricted")
            LogFile(pool_path / "admin", Role.ADMINISTRATOR).path.unlink()
            assert (await pool.run_round(1))[1].verdict.refusal.reason == Reason.AUDIT_FAILED
            await pool.wait_for_finality()

        async with restore_cluster(pool):
            await recover_pool(pool, "ab")
            honest, forger = await pool.run_round(2)
            assert (honest.revision, forger.receipt) == (2, None)
            record = (await pool.administrator.get_round()).record.message
            assert list((await pool.administrator.download_message(record.roster, Roster)).public_keys) == ["a"]
            assert not (await pool.administrator.download_message(record.config, PoolConfig)).has_open_deltas
            assert list((await replay_pool(pool.administrator, 1)).lost_rounds) == [1]


async def open_next_round(pool: PoolFixture, round_number: int) -> RoundRecord:
    await pool.allow_rounds(round_number)
    return (await pool.administrator.get_round(after=round_number - 1, wait_ms=20_000)).record.message


# The weights of revision 2 are lost, so its base replaces it.
@pytest.mark.parametrize(("target", "expected_base"), [(0, 0), (2, 1)])
async def test_revert_and_pause_after_the_backup_are_recovered(pool_path, target, expected_base):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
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
            await recover_pool(pool, "b")
            output = await run_command(cluster.directory, "reconcile")
            assert f"from the weights of revision {expected_base}." in output and "The pool is paused." in output
            assert (await pool.administrator.get_settings()).last_round == 3
            record = await open_next_round(pool, 4)
            assert (record.base_revision, record.best_revision) == (expected_base, expected_base)


@pytest.mark.parametrize(("has_head_weights", "expected_base"), [(True, 2), (False, 0)])
async def test_revision_that_a_completed_revert_discarded_is_not_restored(pool_path, has_head_weights, expected_base):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_command(pool_path, "revert", 0)
            await pool.run_round(2)
            await pool.wait_for_finality()
        if not has_head_weights:
            (pool.sites["a"].store.work_directory / WEIGHTS_FILE_NAME).unlink()

        async with restore_cluster(pool) as cluster:
            await recover_pool(pool, "a")
            await run_command(cluster.directory, "reconcile")
            if not has_head_weights:
                with expect_refusal(Reason.NOT_FOUND, "no node has the revision blob"):
                    await pool.administrator.put_settings(
                        replace(await pool.administrator.get_settings(), revert_to=None)
                    )
            record = await open_next_round(pool, 3)
            assert record.base_revision == expected_base and record.best_revision != 1


async def test_revert_in_the_restored_pool_is_refused_until_the_recovery(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)

        async with restore_cluster(pool) as cluster:
            with expect_refusal(Reason.UNAVAILABLE, "read-only"):
                await run_command(cluster.directory, "revert", 0)
            await recover_pool(pool, "a")
            await run_command(cluster.directory, "revert", 0)
            assert (await open_next_round(pool, 2)).base_revision == 0


async def test_best_revision_of_the_backup_stays_the_best_if_no_lost_round_beat_it(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_command(pool_path, "configure", "--set", "gates.weight_decay=0.5")  # Ruins the revision.
            await pool.run_round(1)
            (result,) = await pool.administrator.list_results()
            report = await pool.administrator.download_message(result.message.report, RoundReport)
            assert (result.message.head_revision, report.best_revision) == (1, 0)
            await pool.wait_for_finality()

        async with restore_cluster(pool):
            await recover_pool(pool, "a")
            record = await open_next_round(pool, 2)
            assert (record.parent_revision, record.best_revision) == (1, 0)


@pytest.mark.parametrize("command", [("revoke", "b"), ("enroll", "b", "--reissue", "--public-key", "1" * 64)])
async def test_key_that_was_withdrawn_after_the_last_round_never_works_again(pool_path, command):
    """No site has stored the change. The administrator's directory has."""
    async with PoolFixture(pool_path, 1, quorum=2) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b", "c")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)
            await pool.wait_for_finality()
            pool.disconnect_witnesses()
            await run_command(pool_path, *command)

        async with restore_cluster(pool) as cluster:
            for _ in ("before the other sites' reports", "after them"):
                with expect_refusal(Reason.UNAUTHENTICATED):
                    await pool.sites["b"].pool.get_head()
                await recover_pool(pool, "ac")
            if command[0] == "revoke":
                assert "These members are revoked: b." in await run_command(cluster.directory, "reconcile")


async def test_backup_from_before_any_site_joined_waits_for_those_that_the_administrator_has_seen(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.enroll_sites("a")
            await pool.wait_for_finality()
            await run_command(pool_path, "status")
        async with restore_cluster(pool):
            await pool.wait_for_recovery("a")


async def test_backup_from_before_any_site_joined_waits_for_the_invited(pool_path):
    """No command of the administrator has seen the site join and publish."""
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.administrator.put_members([Member("a", invitation_hash="1" * 64)])
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.enroll_sites("a")
            await pool.run_round(1)
        async with restore_cluster(pool) as cluster:
            with pytest.raises(CoframeError, match="waits for"):
                await run_command(cluster.directory, "reconcile", "--wait-s", 1)


async def test_forged_headers_are_refused_and_an_unlinked_one_resumes_nothing(pool_path):
    """A backup without a log makes the pool ask for headers."""
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            manifest, _ = await write_backup(pool.administrator, pool_path.parent / "backup")
            for round_number in (1, 2):
                await pool.run_round(round_number)
            _, first, second = await pool.administrator.list_revisions()
        pool.disconnect_witnesses()
        backup = Backup(pool_path.parent / "backup", replace(manifest, log=UNSET))
        restore_pool(backup, pool_path, pool_path.parent / "restored")
        async with LocalCluster(pool_path.parent / "restored"):
            client, status = pool.sites["a"].pool, await pool.wait_for_recovery("a")
            forged = client.credentials.key.sign_message(first.message)
            for header in (forged, replace(first, signature=forged.signature)):
                with expect_refusal(Reason.INVALID_SIGNATURE):
                    await client.request("POST", RECOVERY_REVISIONS_PATH, object, [header])
            await client.request("POST", RECOVERY_REVISIONS_PATH, object, [second])
            assert (await pool.wait_for_recovery("a")).head_revision == status.head_revision == 0
            assert (await recover_pool(pool, "a")).head_revision == 2


async def test_key_that_was_replaced_after_the_backup_stays_replaced(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
            old_client, directory = pool.sites["a"].pool, pool.sites["a"].store.directory
            stolen_directory = pool_path.parent / "stolen"
            for path in (directory, stolen_directory):
                save_credentials(path, old_client.credentials)
            await rotate_key(directory)

        async with restore_cluster(pool), PoolClient(load_credentials(directory)) as new_client:
            with expect_refusal(Reason.UNAVAILABLE, "read-only"):
                await rotate_key(stolen_directory, ClientOptions(retry_timeout_s=0))
            async with Witness(new_client, LogFile(directory, Role.SITE)):
                await pool.wait_for_recovery()
            assert (await new_client.get_member()).name == "a"
            record = await open_next_round(pool, 2)
            roster = await pool.administrator.download_message(record.roster, Roster)
            assert roster.public_keys == {"a": new_client.credentials.key.public_key}
            with expect_refusal(Reason.UNAUTHENTICATED, "revoked or replaced"):
                await old_client.get_member()


async def test_site_that_has_lost_its_log_does_not_resume_the_pool(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(2)
        await (site := pool.sites["a"]).close()
        LogFile(site.store.directory, Role.SITE).path.unlink()

        restarted = SiteClient(site.store.directory, site.pool.credentials, site.contributor)
        async with restore_cluster(pool) as cluster, restarted:
            await restarted.witness.synchronize_log()
            with pytest.raises(CoframeError, match="waits for 1 more of these sites: a"):
                await run_command(cluster.directory, "reconcile", "--wait-s", 1)


async def test_older_log_that_arrives_later_displaces_nothing(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await run_command(pool_path, "configure", "--set", "rounds.deadline_s=200")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)
            await pool.wait_for_finality()
            pool.sites["b"].witness.stop()
            await run_command(pool_path, "configure", "--set", "rounds.deadline_s=100")
            await pool.wait_for_finality()
            LogFile(pool_path / "admin", Role.ADMINISTRATOR).path.unlink()

        async with restore_cluster(pool):
            pool.connect_witnesses("a")
            await pool.wait_for_recovery("b")
            pool.connect_witnesses("b")
            await pool.wait_for_recovery()
            record = await open_next_round(pool, 2)
            assert (await pool.administrator.download_message(record.config, PoolConfig)).rounds.deadline_ms == 100_000


async def test_tampered_uploads_are_refused(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.wait_for_finality()
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(1)
            head = (await pool.administrator.get_head()).message

        async with restore_cluster(pool):
            client, log = pool.sites["a"].pool, pool.sites["a"].witness.log
            status, changed_entry = await pool.wait_for_recovery("a"), replace(log.entries[-1], ciphertext=b"")
            for segment, reason in [
                (
                    LogSegment(client.credentials.key.sign_message(log.head.message), log.entries),
                    Reason.INVALID_SIGNATURE,
                ),
                (LogSegment(log.head, (*log.entries[:-1], changed_entry)), Reason.MALFORMED_REQUEST),
                (LogSegment(log.head, log.entries[1:]), Reason.MALFORMED_REQUEST),
            ]:
                with expect_refusal(reason):
                    await client.request("POST", LOG_UPLOAD_PATH, object, segment)
            assert await fetch_recovery_status(pool.administrator) == status

            async def send_weights(digest: str, size: int) -> None:
                request = Request("PUT", f"{RECOVERY_WEIGHTS_PATH}/{digest}", object, body=bytes(size))
                await client.connection.run_operation(lambda attempt: attempt.send_request(request))

            await client.request("POST", LOG_UPLOAD_PATH, object, LogSegment(log.head, log.entries))
            with expect_refusal(Reason.PAYLOAD_HASH_MISMATCH):
                await send_weights(head.weights.digest, head.weights.size)
            await send_weights("0" * 64, 80_000_000)  # Weights that the pool does not need are not read.
            assert (await recover_pool(pool, "a")).weights_revision == 1


async def test_the_restored_administrator_reconciles_after_a_key_rotation_that_the_backup_lacks(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await rotate_key(pool_path / "admin")
        async with (
            restore_cluster(pool) as cluster,
            PoolClient(load_credentials(cluster.directory / "admin")) as client,
        ):
            await run_command(cluster.directory, "reconcile")
            assert (await fetch_recovery_status(client)).state == "serving"
            with expect_refusal(Reason.UNAUTHENTICATED):
                await pool.administrator.list_members()


@pytest.mark.parametrize("role", [Role.AUDITOR, Role.ADMINISTRATOR])
async def test_a_restore_gives_no_access_to_a_reader_that_was_revoked_after_the_backup(pool_path, role):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        reader = Credentials(pool.credentials.identity, "reader", SigningKey.generate())
        async with LocalCluster(pool_path):
            await pool.administrator.put_members([Member(reader.name, role, reader.key.public_key)])
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_command(pool_path, "revoke", reader.name)
        async with restore_cluster(pool) as cluster, PoolClient(reader) as client:
            await run_command(cluster.directory, "reconcile")
            with expect_refusal(Reason.UNAUTHENTICATED, "revoked"):
                await client.get_head()
            await asyncio.to_thread(
                invoke_command, "pool", "reinstate", reader.name, "--credentials", cluster.directory / "admin"
            )
            assert (await client.get_head()).message.number == 0


async def test_a_damaged_or_foreign_backup_is_refused(pool_path):
    directory = pool_path.parent
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path):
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
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            previous, _ = await write_backup(pool.administrator, backup_directory)
            await pool.run_round(1)
            await pool.run_round(2)
            first, head = (signed.message for signed in await pool.administrator.list_revisions(1, 2))

            async def has_stored_weights() -> bool:
                return any(path.parent.name != "partial" for path in pool_path.rglob(f"*{head.weights.digest}*"))

            await wait_until(has_stored_weights)
            for blob in (first.update, first.weights, head.weights):  # Either of the first two rebuilds the third.
                for path in list(pool_path.rglob(f"*{blob.digest}*")):
                    path.unlink()
            with pytest.raises(CoframeError, match=f"could not be restored.*{first.update.digest}"):
                await write_backup(pool.administrator, backup_directory)
        assert Backup(backup_directory).manifest == previous
        async with LocalCluster(pool_path):  # The site returns the weights to the recovery.
            assert (await pool.wait_for_recovery()).lost_round_count == 0
            assert (await write_backup(pool.administrator, pool_path.parent / "next"))[0].history.last_round == 2
        restore_cluster(pool)


async def test_interrupted_restore_can_be_repeated(pool_path, monkeypatch):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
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
            await recover_pool(pool, "")


async def test_interrupted_reconciliation_can_be_repeated(pool_path, monkeypatch):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await write_backup(pool.administrator, pool_path.parent / "backup")
        async with restore_cluster(pool) as cluster:
            with monkeypatch.context() as patch, pytest.raises(InterruptedError):
                patch.setattr(PoolClient, "get_settings", Mock(side_effect=InterruptedError))
                await run_command(cluster.directory, "reconcile")
            for _ in range(2):
                assert "The pool is paused" in await run_command(cluster.directory, "reconcile")


async def test_repeated_upgrade_stores_the_log(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1), LocalCluster(pool_path):
        assert "already has format version" in await run_command(pool_path, "upgrade")
        assert LogFile(pool_path / "admin", Role.ADMINISTRATOR).path.exists()


async def test_the_age_of_a_restored_round_counts_from_the_start_of_the_node(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
        started_at = time.monotonic()
        async with restore_cluster(pool):
            status = await pool.administrator.request("GET", STATUS_PATH, PoolStatus)
            assert status.round.age_s <= time.monotonic() - started_at
