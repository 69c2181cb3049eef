"""A recovery waits for every holder of a revision, and leaves a pool in which every command works."""

import asyncio
import json
import shutil
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.backup import MANIFEST_NAME, Backup, BackupManifest, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.restored_pool import restore_pool
from coframe.cli import client as cli_client
from coframe.client.connection import Request
from coframe.client.credentials import load_credentials
from coframe.client.log_file import LogFile
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Witness
from coframe.node.api.bodies import BODY_IDLE_TIMEOUT_S
from coframe.node.recovery.procedure import LOST_ROUNDS_PER_TRANSACTION
from coframe.node.runtime import open_metadata
from coframe.node.state.ledger import RESULT_PREFIX, STATE_KEY, Ledger, format_numbered_key
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_log import LOG_UPLOAD_PATH, RECOVERY_REVISIONS_PATH, RECOVERY_WEIGHTS_PATH
from coframe.protocol.rounds import RoundReport
from coframe.replay.verification import replay_pool
from coframe.site.client import SiteClient
from coframe.site.enrollment import rotate_key
from coframe.site.evidence import load_evidence
from coframe.site.work_directory import BEST_WEIGHTS_FILE_NAME, WEIGHTS_FILE_NAME
from tests.node.cluster.test_restore import open_next_round, recover_pool, restore_cluster, run_command
from tests.node.node_keys import load_node_keys
from tests.support.commands import invoke_command
from tests.support.definitions import WrongRootContributor
from tests.support.pool import PoolFixture
from tests.support.submissions import expect_refusal
from tests.support.waiting import wait_until


@pytest.fixture
async def pool(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        yield pool


async def back_up_pool(pool: PoolFixture) -> int:
    return (await write_backup(pool.administrator, pool.directory.parent / "backup"))[1]


async def test_site_that_joined_after_the_backup_is_awaited(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("early")
        await pool.wait_for_finality()
        await back_up_pool(pool)
        await pool.enroll_sites("late")
        await pool.run_round(1)
    async with restore_cluster(pool) as cluster:
        pool.connect_witnesses(["early"])
        await pool.wait_for_recovery(["late"])
        await run_command(cluster.directory, "revoke", "late")  # It may still hold a revision.
        await pool.wait_for_recovery(["late"])
        await run_command(cluster.directory, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
        await pool.wait_for_recovery()


async def test_reconcile_after_a_restart_needs_no_lock_on_the_root_key(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await pool.wait_for_finality()
    pool.disconnect_witnesses()
    lock_path = pool.directory / "admin/.coframe-root-key.json.lock"
    lock_path.unlink(missing_ok=True)
    lock_path.symlink_to(lock_path)  # Like a read-only mount, a loop also refuses the superuser.
    async with LocalCluster(pool.directory):
        await pool.wait_for_recovery(["a"])
        with pytest.raises(CoframeError, match="1 more of these sites: a"):
            await run_command(pool.directory, "reconcile", "--wait-s", 0)
        pool.connect_witnesses(["a"])
        assert "The pool is serving" in await run_command(pool.directory, "reconcile")


@pytest.mark.parametrize("is_reinstated", [True, False])
async def test_revoked_site_that_holds_the_head_is_awaited_and_supplies_it(pool, is_reinstated):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        if is_reinstated:
            await run_command(pool.directory, "revoke", "a")
        await back_up_pool(pool)
        await run_command(pool.directory, "reinstate", "a")
        pool.sites["a"].witness.stop()  # It would wait after its refusals.
        pool.connect_witnesses("a")
        await pool.run_round(1)
        head = await pool.administrator.get_head()
        pool.disconnect_witnesses()
        await run_command(pool.directory, "status" if is_reinstated else "revoke", *["a"] * (not is_reinstated))
    async with restore_cluster(pool) as cluster:
        with pytest.raises(CoframeError, match="waits for 1 more of these sites: a"):
            await run_command(cluster.directory, "reconcile", "--wait-s", 0)
        for _ in ("while the pool waits for the site", "after it has resumed"):
            with nullcontext() if is_reinstated else expect_refusal(Reason.UNAUTHENTICATED, "revoked"):
                await pool.sites["a"].pool.get_round()
            if not is_reinstated:
                with expect_refusal(Reason.UNAUTHENTICATED, "revoked"):
                    await pool.sites["a"].pool.list_revisions()
            await recover_pool(pool, "a")
        assert "from the weights of revision 1." in await run_command(cluster.directory, "reconcile")
        assert (await pool.administrator.get_head()).message == head.message
        assert [item.is_revoked for item in await pool.administrator.list_members() if item.name == "a"] == [
            not is_reinstated
        ]


@pytest.mark.parametrize("has_administrator_log", [True, False])
async def test_revisions_of_an_abandoned_site_keep_their_numbers_or_are_named(pool, has_administrator_log):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("gone")
        await pool.wait_for_finality()
        await back_up_pool(pool)
        await pool.run_round(1)
        await pool.run_round(2)
        published = [signed.message for signed in await pool.administrator.list_revisions()]
        if has_administrator_log:
            await run_command(pool.directory, "pause")
    kept_number = 2 if has_administrator_log else 0
    async with restore_cluster(pool) as cluster:
        await run_command(cluster.directory, "revoke", "gone")
        await pool.wait_for_recovery(["gone"])
        await run_command(cluster.directory, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
        await pool.enroll_sites("new")
        await pool.run_round(kept_number + 1, ["new"])
        *kept, head = [signed.message for signed in await pool.administrator.list_revisions()]
        assert (kept, head.base_revision) == (published[: kept_number + 1], 0)
        await check_commands(pool, cluster.directory, head.number)

        await run_command(cluster.directory, "reinstate", "gone")
        pool.connect_witnesses(["gone"])
        await pool.run_round(kept_number + 2)
        site = pool.sites["gone"]
        assert site.get_head() == (await pool.administrator.get_head()).message
        (applied,) = site.store.state.discontinuities
        assert (applied.abandoned_head and applied.abandoned_head.message) == (None if kept_number else published[2])
        assert not load_evidence(site.store.directory)


async def test_site_that_missed_the_last_lost_round_takes_part_in_the_next(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await back_up_pool(pool)
        await pool.run_round(1)
        site = pool.sites["a"]
        await pool.allow_rounds(2)
        await site.wait_for_round()
        await pool.wait_for_finality()
        await site.close()
    restarted = SiteClient(site.store.directory, site.pool.credentials, site.contributor)
    pool.sites["a"] = await pool.enter_async_context(restarted)
    async with restore_cluster(pool):
        await recover_pool(pool, "a")
        assert not (await restarted.wait_for_round()).is_open
        assert (await pool.run_round(3))[0].revision == 2


async def test_supplied_weights_of_a_pending_revert_are_kept(pool, tmp_path):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await back_up_pool(pool)
        await pool.run_round(1)
        target = (await pool.administrator.get_head()).message
        weights = await pool.administrator.download_blob(target.weights)
        await run_command(pool.directory, "revert", 0)
        await pool.run_round(2)
        await run_command(pool.directory, "revert", 1)
    async with restore_cluster(pool) as cluster:
        await pool.wait_for_recovery("a")
        path = f"{RECOVERY_WEIGHTS_PATH}/{target.weights.digest}"
        request = Request("PUT", path, object, body=weights)  # As a site that was offline does.
        await pool.sites["a"].pool.connection.run_operation(lambda attempt: attempt.send_request(request))
        await recover_pool(pool, "a")
        assert "from the weights of revision 1." in await run_command(cluster.directory, "reconcile")
        [result] = await pool.administrator.list_results(1, 1)
        report = await pool.administrator.download_message(result.message.report, RoundReport)
        assert target.weights in report.list_blobs()  # Collection deletes every other blob of the round.
        assert await back_up_pool(pool) == 0
        await pool.run_round(3)
        assert (await pool.administrator.get_head()).message.base_revision == 1


async def test_revert_that_the_last_lost_round_completed_is_not_repeated(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await back_up_pool(pool)
        await run_command(pool.directory, "revert", 0)
        await pool.run_round(2)
    async with restore_cluster(pool) as cluster:
        await recover_pool(pool, "a")
        assert "from the weights of revision 2." in await run_command(cluster.directory, "reconcile")


async def test_revert_during_a_round_from_the_same_revision_applies_to_the_next(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await run_command(pool.directory, "revert", 0)
        await open_next_round(pool, 2)
        await run_command(pool.directory, "revert", 0)
        await pool.run_round(2)
        assert (await open_next_round(pool, 3)).base_revision == 0
        await run_command(pool.directory, "pause")  # It writes the same ``revert_to``, but requests no revert.
        await pool.run_round(3)
        assert (await open_next_round(pool, 4)).base_revision == 3


async def test_replaced_administrator_key_cannot_displace_the_generated_one(pool, tmp_path):
    async with LocalCluster(pool.directory):
        shutil.copytree(pool.directory / "admin", tmp_path / "laptop")
        await rotate_key(tmp_path / "laptop")
        shutil.copytree(tmp_path / "laptop", tmp_path / "replaced")
        await rotate_key(tmp_path / "laptop")
        async with PoolClient(load_credentials(tmp_path / "laptop")) as client:
            await write_backup(client, tmp_path / "backup")
    async with restore_cluster(pool) as cluster, PoolClient(load_credentials(tmp_path / "replaced")) as client:
        await run_command(cluster.directory, "reconcile")
        async with Witness(client, LogFile(tmp_path / "replaced", Role.ADMINISTRATOR)) as witness:
            with expect_refusal(Reason.UNAUTHENTICATED):
                await witness.synchronize_log()
        await run_command(cluster.directory, "pause")


async def test_commands_that_the_recovery_would_undo_are_refused(pool, monkeypatch):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a", "b")
        await pool.run_round(1)
        await run_command(pool.directory, "revoke", "b")
        await run_command(pool.directory, "resume")
        await back_up_pool(pool)
    async with restore_cluster(pool) as cluster:
        await run_command(cluster.directory, "pause")
        await run_command(cluster.directory, "pause")
        monkeypatch.setattr(cli_client, "RETRY_TIMEOUT_S", 0)
        for command in [
            ("reinstate", "b"),
            ("enroll", "b", "--reissue", "--public-key", "1" * 64),
            ("resume",),
            ("revert", 0),
            ("revert", "--cancel"),
            ("configure", "--set", "rounds.deadline_s=200"),
            ("backup", cluster.directory / "backup"),
        ]:
            with pytest.raises(CoframeError, match="read-only"):
                await run_command(cluster.directory, *command)
        await recover_pool(pool, "ab")
        assert (await pool.administrator.get_settings()).last_round is not None


async def check_commands(pool: PoolFixture, directory, revision: int) -> None:
    assert json.loads(await run_command(directory, "status", "--json"))["head_revision"] == revision
    assert f"ublished revision {revision}." in await run_command(directory, "explain")
    arguments = "model", "export", directory / "model.safetensors", "-c", directory / "admin"
    assert f"Wrote revision {revision}" in await asyncio.to_thread(invoke_command, *arguments)
    assert await back_up_pool(pool) == 0


async def test_commands_work_after_each_of_two_restores_that_lost_a_roster_and_a_configuration(pool, tmp_path):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await back_up_pool(pool)
        await run_command(pool.directory, "configure", "--set", "rounds.deadline_s=200")
        await pool.run_round(1)
        await run_command(pool.directory, "configure", "--set", "rounds.deadline_s=210")
    async with restore_cluster(pool) as cluster:
        await recover_pool(pool, "a")
        await check_commands(pool, cluster.directory, 1)
    pool.disconnect_witnesses()
    restore_pool(Backup(tmp_path / "backup"), cluster.directory, tmp_path / "second")
    async with LocalCluster(tmp_path / "second") as cluster:
        site = pool.sites["a"]
        assert not site._is_new_record((await pool.administrator.get_round()).record)  # The placeholder of round 1.
        async with PoolClient(site.pool.credentials, ClientOptions(retry_timeout_s=0)) as client:
            with pytest.raises(CoframeError, match="read-only"):  # A discontinuity may have abandoned that record.
                await client.get_round()
        await recover_pool(pool, "a")
        await run_command(cluster.directory, "reconcile")
        await check_commands(pool, cluster.directory, 1)
        await pool.run_round(2)
        await check_commands(pool, cluster.directory, 2)
    assert not load_evidence(site.store.directory)


async def test_stalled_uploads_of_a_site_do_not_block_the_administrator(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a", "b")
        await pool.run_round(1)
        await back_up_pool(pool)
    async with restore_cluster(pool) as cluster:
        stalled_count = asyncio.Semaphore(0)

        async def stall_upload(offset: int) -> None:
            if offset:
                stalled_count.release()
                await asyncio.Future()

        request = Request("POST", LOG_UPLOAD_PATH, object, body=bytes(30 << 20), before_chunk=stall_upload)
        for site in pool.sites.values():
            site.pool.connection.idle_timeout_s = 300  # A retry would release the node's permit.
        uploads = [
            asyncio.create_task(site.pool.connection.run_operation(lambda attempt: attempt.send_request(request)))
            for site in pool.sites.values()
        ]
        for _ in uploads:
            await stalled_count.acquire()
        async with asyncio.timeout(BODY_IDLE_TIMEOUT_S - 5):  # Before the node ends the stalled uploads.
            await run_command(cluster.directory, "revoke", "a", "b")
            await run_command(cluster.directory, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
        for upload in uploads:
            upload.cancel()
        await asyncio.gather(*uploads, return_exceptions=True)


async def test_supply_endpoints_read_no_body_outside_a_recovery(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await pool.sites["a"].pool.request("POST", RECOVERY_REVISIONS_PATH, object, "malformed")
        await pool.sites["a"].pool.request("PUT", f"{RECOVERY_WEIGHTS_PATH}/{'0' * 64}", object, "malformed")


async def test_supplied_weights_are_repaired_and_requested_again(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool:
        async with LocalCluster(pool.directory):
            await pool.enroll_sites("a", "b")
            await back_up_pool(pool)
            await pool.run_round(1)
        (pool.sites["b"].store.work_directory / WEIGHTS_FILE_NAME).unlink()
        async with restore_cluster(pool) as cluster:

            def list_copies() -> list:
                return sorted(cluster.directory.glob("node-*/data/blobs/pieces-v1/revision/1/*"))

            async def is_repaired() -> bool:
                return len(list_copies()) >= 2

            pool.connect_witnesses("a")
            await wait_until(is_repaired)
            pool.disconnect_witnesses()
            await cluster.stop()
            for path in list_copies()[1:]:
                path.unlink()
            cluster.start()
            await wait_until(is_repaired)
            await cluster.stop()
            for path in list_copies():
                path.unlink()
            cluster.start()
            await cluster.wait_until_ready()
            assert (await recover_pool(pool, "ab")).weights_revision == 1


async def test_recovery_that_is_killed_among_many_lost_rounds_completes_them(pool):
    round_count = 2 * LOST_ROUNDS_PER_TRANSACTION + 2
    async with LocalCluster(pool.directory) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await back_up_pool(pool)
        await pool.run_round(2)
        await open_next_round(pool, 3)
        await run_command(pool.directory, "abort")
        await wait_until(lambda: pool.administrator.get_outcome(3))
        async with open_metadata(cluster.get_node_directory(0)) as store:  # As if that many rounds had been skipped.
            ledger = Ledger(store, load_node_keys(cluster.get_node_directory(0).path))
            state = await ledger.get_state()
            record, result = (replace(item, round_number=round_count) for item in (state.record, state.result))
            puts = {STATE_KEY: encode_message(replace(state, record=record, result=result))}
            assert await ledger.log.transact({}, puts, event="round_ended")
        await pool.wait_for_finality()
    async with restore_cluster(pool) as cluster:
        pool.connect_witnesses("a")
        async with open_metadata(cluster.get_node_directory(0)) as store, asyncio.timeout(60):
            while await store.get(format_numbered_key(RESULT_PREFIX, 2)) is None:
                await asyncio.sleep(0.005)
            await cluster.stop()
        cluster.start()
        await recover_pool(pool, "a")
        assert (await pool.run_round(round_count + 1))[0].revision == 3
        summary = await replay_pool(pool.administrator, 1)
        assert list(summary.lost_rounds) == list(range(2, round_count + 1))


async def test_suspension_in_the_newest_round_is_recovered(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a", contributor_type=WrongRootContributor)
        await back_up_pool(pool)
        await pool.wait_for_finality()  # A site that is suspended before its appointment never becomes a witness.
        await pool.run_round(1)
        await pool.wait_for_finality()
    async with restore_cluster(pool) as cluster:
        await recover_pool(pool, "a")
        await run_command(cluster.directory, "reconcile")
        members = json.loads(await run_command(cluster.directory, "members", "--json"))
        assert {member["name"]: member["state"] for member in members}["a"] == "suspended"


@pytest.mark.parametrize(
    "has_copy",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, reason="restore-limits: no copy of the weights exists", raises=AssertionError
            ),
        ),
    ],
)
async def test_best_revision_after_the_backup_stays_the_best(pool, has_copy):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await back_up_pool(pool)
        await pool.run_round(1)
        await run_command(pool.directory, "revert", 1)  # It makes revision 1 the best.
        await run_command(pool.directory, "configure", "--set", "gates.weight_decay=0.5")  # Ruins revision 2.
        await pool.run_round(2)
        await run_command(pool.directory, "pause")
    if not has_copy:  # As on a site of an earlier release.
        (pool.sites["a"].store.work_directory / BEST_WEIGHTS_FILE_NAME).unlink()
    async with restore_cluster(pool) as cluster:
        await recover_pool(pool, "a")
        await run_command(cluster.directory, "reconcile")
        assert (await open_next_round(pool, 3)).best_revision == 1


async def test_cancelled_revert_leaves_the_sites_copy_of_the_best_weights(pool):
    async with LocalCluster(pool.directory):
        await pool.enroll_sites("a")
        await back_up_pool(pool)
        await pool.run_round(1)
        await run_command(pool.directory, "revert", 1)  # It makes revision 1 the best.
        await run_command(pool.directory, "configure", "--set", "gates.weight_decay=0.5")  # Ruins revision 2.
        await pool.run_round(2)
        await run_command(pool.directory, "revert", 0)
        assert (await open_next_round(pool, 3)).best_revision == 0
        await pool.sites["a"].prepare_submission(await pool.sites["a"].wait_for_round())
        await run_command(pool.directory, "abort")
        await run_command(pool.directory, "revert", "--cancel")
    async with restore_cluster(pool) as cluster:
        await recover_pool(pool, "a")
        await run_command(cluster.directory, "reconcile")
        assert (await open_next_round(pool, 4)).best_revision == 1


def write_manifest(directory: Path, manifest: BackupManifest) -> Backup:
    content = encode_message({"manifest": manifest, "manifest_hash": hash_message(manifest)})
    (directory / MANIFEST_NAME).write_bytes(content)
    return Backup(directory)


async def test_backup_with_altered_members_is_refused(pool, tmp_path):
    async with LocalCluster(pool.directory):
        manifest, _ = await write_backup(pool.administrator, path := tmp_path / "backup")
    restore = partial(restore_pool, pool_directory=pool.directory, output_directory=tmp_path / "restored")
    altered = replace(manifest, members=(*manifest.members, Member("intruder", public_key="1" * 64)))
    for item in (altered, replace(manifest, settings=replace(manifest.settings, last_round=9))):
        with pytest.raises(CoframeError, match="not those that the pool signed"):
            restore(write_manifest(path, item), allows_unsigned=True)
    with pytest.raises(CoframeError, match="pass --allow-unsigned"):
        restore(write_manifest(path, replace(altered, signature=UNSET)))
    restore(write_manifest(path, replace(manifest, signature=UNSET)), allows_unsigned=True)
