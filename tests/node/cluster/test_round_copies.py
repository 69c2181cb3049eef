"""The sites return the ended rounds that a backup or old disks lack."""

import asyncio
import json
import shutil
from contextlib import suppress
from functools import partial

import pytest

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import Credentials
from coframe.client.transport import PoolClient
from coframe.protocol.api import RoundOutcome
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.round_copies import format_lost_blobs_target
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.replay.verification import replay_pool
from coframe.site.client import SiteClient
from coframe.site.kept_rounds import COPY_FILE_NAME, MAX_FETCHED_COUNT
from coframe.site.work_directory import BEST_WEIGHTS_FILE_NAME, KEPT_ROUNDS_DIRECTORY_NAME
from coframe.storage.blobs import StorageOptions
from coframe.storage.blobs.directory import PieceDirectory
from coframe.storage.blobs.layout import Piece
from tests.node.cluster.test_old_disks import take_snapshot
from tests.node.cluster.test_recovery import A, B
from tests.node.cluster.test_restore import open_next_round, recover_pool, restore_cluster
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture
from tests.support.submissions import expect_refusal
from tests.support.waiting import wait_until


def get_copy_path(pool: PoolFixture, name: str, round_number: int):
    return pool.sites[name].store.work_directory / KEPT_ROUNDS_DIRECTORY_NAME / str(round_number) / COPY_FILE_NAME


async def run_copied_round(pool: PoolFixture, round_number: int) -> None:
    await pool.run_round(round_number)

    async def has_copies() -> bool:
        return all(get_copy_path(pool, name, round_number).exists() for name in pool.sites)

    await wait_until(has_copies)


async def wait_for_deltas(pool: PoolFixture, last_round: int, names: str) -> None:
    async def has_all_blobs() -> bool:
        targets = [format_lost_blobs_target(number) for number in range(1, last_round + 1)]
        return not any([await pool.sites[name].pool.request("GET", item, object) for name in names for item in targets])

    await wait_until(has_all_blobs)


async def list_results(pool: PoolFixture):
    return [signed.message for signed in await pool.administrator.list_results(1)]


@pytest.mark.parametrize("node_count", [1, 3])
async def test_rounds_after_the_backup_replay_after_a_restore(pool_path, node_count):
    async with PoolFixture(pool_path, node_count) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await run_copied_round(pool, 1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_copied_round(pool, 2)
            await pool.enroll_sites("c")
            await run_copied_round(pool, 3)
            await pool.run_command("grow-model", "--set", "model.hidden_width=192")
            await run_copied_round(pool, 4)
            results = await list_results(pool)
        async with restore_cluster(pool, has_kept_rounds=True):
            assert (await recover_pool(pool, "abc")).lost_round_count == 0
            assert await list_results(pool) == results
            await wait_for_deltas(pool, 4, "abc")
            await pool.run_round(5)
            summary = await replay_pool(pool.administrator, 1)
            assert (summary.round_count, summary.submission_count, summary.lost_rounds) == (5, 13, ())
            assert summary.unchecked == ()


async def publish_first_round(pool: PoolFixture) -> RoundOutcome:
    """Back up the pool, and return once site ``a`` has the outcome of round 1."""
    await pool.enroll_sites("a")
    await write_backup(pool.administrator, pool.directory.parent / "backup")
    await pool.allow_rounds(1)
    site = pool.sites["a"]
    submission = await site.prepare_submission(await site.wait_for_round())
    await site.answer_audit(submission, await site.submit(submission))
    return await site.wait_for_outcome(1)


async def test_copy_needs_no_second_download_of_the_update(pool_path, monkeypatch):
    async def record_download(client, blob, *arguments, **options):
        downloaded.append(blob)
        return await download_chunks(client, blob, *arguments, **options)

    async def has_copy() -> bool:
        return get_copy_path(pool, "a", 1).exists()

    downloaded, download_chunks = [], PoolClient.download_chunks
    monkeypatch.setattr(PoolClient, "download_chunks", record_download)
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            outcome = await publish_first_round(pool)
            await pool.sites["a"].apply_outcome(outcome)
            await pool.sites["a"].finish_round(outcome)
            await wait_until(has_copy)
            assert downloaded.count(outcome.revision.message.update) == 1
        async with restore_cluster(pool, has_kept_rounds=True):
            assert (await recover_pool(pool, "a")).lost_round_count == 0
            await wait_for_deltas(pool, 1, "a")
            assert (await replay_pool(pool.administrator, 1)).round_count == 1


class LostRoundError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LostRoundError, reason="restore-loses-newest-round: finality awaits no copy")
async def test_restore_keeps_a_round_that_became_final_just_before_the_loss(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await publish_first_round(pool)
        async with restore_cluster(pool, has_kept_rounds=True):
            status = await recover_pool(pool, "a")
            assert status.head_revision == 1
            if status.lost_round_count:
                raise LostRoundError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="lost-round-stalls-sites: its proof has version 1's type")
async def test_proof_of_a_lost_round_is_refused_or_has_the_type_that_its_sites_expect(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await publish_first_round(pool)
        async with restore_cluster(pool, has_kept_rounds=True):
            await recover_pool(pool, "a")
            with suppress(RefusalError):
                proof = await pool.sites["a"].pool.request("GET", "/v1/rounds/1/proof", dict)
                assert "leaves" in proof


async def test_restore_keeps_the_best_revision_the_events_and_the_open_round(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_copied_round(pool, 1)
            await replay_pool(pool.administrator, 1)  # Its read event is in no log entry.
            await pool.run_command("revert", 1)  # It makes revision 1 the best.
            await pool.run_command("configure", "--set", "gates.weight_decay=0.5")  # Ruins revision 2.
            events = await pool.run_json_command("events")
            await run_copied_round(pool, 2)
            record = await open_next_round(pool, 3)
            await pool.wait_for_finality()
        (pool.sites["a"].store.work_directory / BEST_WEIGHTS_FILE_NAME).unlink()
        async with restore_cluster(pool, has_kept_rounds=True):
            await recover_pool(pool, "a")
            status = await pool.administrator.get_round(0, 0)
            assert (status.phase, status.record.message, record.best_revision) == ("open", record, 1)
            restored_events = await pool.run_json_command("events")
            assert "deltas_read" in [event["kind"] for event in events]
            assert [event for event in events if event not in restored_events] == []


async def test_damaged_copy_and_missing_delta_cost_only_their_rounds(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_copied_round(pool, 1)
            await pool.run_command("revert", 1)  # The best revision is then one that the backup lacks.
            await run_copied_round(pool, 2)
        (path := get_copy_path(pool, "a", 1)).write_bytes(path.read_bytes()[:-1] + b"?")
        (path := get_copy_path(pool, "b", 2)).with_name("payload.bin").unlink()
        async with restore_cluster(pool, has_kept_rounds=True):
            assert (await recover_pool(pool, "ab")).lost_round_count == 0
            await wait_for_deltas(pool, 1, "b")
            await wait_for_deltas(pool, 2, "a")
            (blob,) = await pool.sites["b"].pool.request("GET", target := format_lost_blobs_target(2), list)
            await pool.sites["a"].pool.request("PUT", f"{target}/{blob['digest']}", object, "another site's")
            with expect_refusal(Reason.REQUEST_TOO_LARGE):
                await pool.sites["b"].pool.request("PUT", f"{target}/{blob['digest']}", object, "0" * blob["size"])
            with expect_refusal(Reason.PAYLOAD_HASH_MISMATCH):
                await pool.sites["b"].pool.request("PUT", f"{target}/{blob['digest']}", object, "another content")
            assert (await pool.run_round(3))[0].revision == 3
            await write_backup(pool.administrator, pool_path.parent / "later-backup")
            with pytest.raises(IntegrityError, match="round 2"):
                await replay_pool(pool.administrator, 1)
            assert (await replay_pool(pool.administrator, 1, allows_lost_rounds=True)).lost_rounds == (2,)
            with expect_refusal(Reason.NOT_FOUND):
                await pool.run_command("export", directory := pool_path.parent / "bundle")
            await pool.run_command("export", directory, "--allow-lost-rounds")
    run_replay = partial(asyncio.to_thread, invoke_command, "replay", directory, "--json")
    with pytest.raises(IntegrityError, match=r"round 2.* is missing"):
        await run_replay()
    assert json.loads(await run_replay("--allow-lost-rounds"))["lost_rounds"] == [2]


async def test_revoked_and_replaced_keys_return_only_their_own_deltas(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "revoked", "reissued")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_copied_round(pool, 1)
            await pool.run_command("revoke", "revoked")
            former_sites = [pool.sites["revoked"], pool.sites["reissued"]]
            credentials = Credentials(pool.credentials.identity, "reissued", SigningKey.generate())
            await pool.administrator.put_members([Member("reissued", public_key=credentials.key.public_key)])
            successor = SiteClient(pool_path.parent / "successor", credentials, former_sites[1].contributor)
            pool.sites["successor"] = await pool.enter_async_context(successor)
            await pool.run_round(2, ["a", "successor"])
            await pool.sites["a"]._copy_download
        async with restore_cluster(pool, has_kept_rounds=True):
            await recover_pool(pool, pool.sites)
            for site in former_sites:
                assert not await site.kept_rounds.return_blobs_with_refused_key(site.pool, False)
                assert await site.pool.request("GET", format_lost_blobs_target(2), object) is None
            await wait_for_deltas(pool, 2, ["a", "successor"])
            assert (await replay_pool(pool.administrator, 1)).submission_count == 5


async def test_single_remaining_shard_blocks_no_backup_export_or_replay(pool_path):
    async with PoolFixture(pool_path, 3) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await pool.run_round(2)
            report = await pool.administrator.download_message((await list_results(pool))[0].report, RoundReport)
            payload = await pool.administrator.download_blob(blob := report.submissions[0].payload)
        pool.remove_kept_rounds()
        for path in list(pool_path.glob(f"node-*/data/blobs/**/*{blob.digest}*")):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        directory = PieceDirectory(pool_path / "node-0" / "data" / "blobs", 0, StorageOptions())
        directory.store_piece(Piece(blob, 2), payload)
        async with LocalCluster(pool_path):
            await pool.wait_for_recovery()
            with expect_refusal(Reason.NOT_FOUND, "3 of 3 nodes answered, with 1 pieces"):
                await pool.administrator.download_blob(blob)
            assert (await write_backup(pool.administrator, pool_path.parent / "backup"))[1] == 1
            assert (await replay_pool(pool.administrator, 1, allows_lost_rounds=True)).lost_rounds == (1,)
            await pool.run_command("export", pool_path.parent / "bundle", "--allow-lost-rounds")


@pytest.mark.parametrize("last_round", [4, 5])
async def test_sites_return_the_rounds_whose_reports_the_backup_lacks(pool_path, last_round):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path) as cluster:
            await pool.enroll_sites("a", "b")
            for round_number in range(1, 5):
                await run_copied_round(pool, round_number)
            for result in (await list_results(pool))[1:3]:
                for path in cluster.get_node_directory(0).blobs_directory.rglob(f"*{result.report.digest}*"):
                    path.unlink()
            manifest, _ = await write_backup(pool.administrator, pool_path.parent / "backup")
            assert manifest.lost_report_rounds == (2, 3)
            if last_round == 5:
                await run_copied_round(pool, 5)
        async with restore_cluster(pool, has_kept_rounds=True):
            assert (await recover_pool(pool, "ab")).lost_round_count == 0
            for result in await list_results(pool):
                await pool.administrator.download_blob(result.report)
            await wait_for_deltas(pool, last_round, "ab")
            assert (await replay_pool(pool.administrator, 1)).submission_count == 2 * last_round


async def test_rounds_that_end_while_no_site_runs_leave_no_gap(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            for number in range(1, last_round := MAX_FETCHED_COUNT + 2):
                await pool.open_round()
                await pool.run_command("abort")
                await pool.wait_for_outcome(pool.administrator, number)
            await pool.open_round()
            await run_copied_round(pool, last_round)
            results = await list_results(pool)
        async with restore_cluster(pool, has_kept_rounds=True):
            assert (await recover_pool(pool, "a")).lost_round_count == 0
            assert await list_results(pool) == results


async def test_backup_from_before_a_discontinuity_gets_the_later_rounds(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_copied_round(pool, 1)
        pool.disconnect_witnesses()
        async with LocalCluster(pool_path):
            await pool.run_command("reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
            await recover_pool(pool, "ab")
            await run_copied_round(pool, 2)
            results = await list_results(pool)
        async with restore_cluster(pool, has_kept_rounds=True):
            assert (await recover_pool(pool, "ab")).lost_round_count == 0
            assert await list_results(pool) == results


async def test_round_that_a_restore_has_lost_before_its_end_leaves_no_gap_for_the_next_restore(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await run_copied_round(pool, 1)
            await pool.run_command("grow-model", "--set", "model.hidden_width=192")
            await pool.open_round()  # Its converted weights are in no copy, so it cannot continue.
            await pool.wait_for_finality()
        async with restore_cluster(pool, has_kept_rounds=True):
            assert (await recover_pool(pool, "a")).lost_round_count == 1
            await run_copied_round(pool, 3)
            results = await list_results(pool)
        shutil.rmtree(pool_path.parent / "restored")
        async with restore_cluster(pool, has_kept_rounds=True):
            assert (await recover_pool(pool, "a")).lost_round_count == 0
            assert await list_results(pool) == results
            await wait_for_deltas(pool, 3, "a")
            await pool.run_round(4)
            assert (await replay_pool(pool.administrator, 1)).lost_rounds == (2,)


async def test_round_that_only_an_absent_node_has_replays_after_trust_disk(pool_path):
    async with PoolFixture(pool_path, 3) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        await run_copied_round(pool, 1)
        snapshot_path = await take_snapshot(pool, cluster)
        await cluster.wait_until_ready()
        cluster.kill_node(A)
        await run_copied_round(pool, 2)
        await cluster.stop()
        pool.disconnect_witnesses()
        shutil.rmtree(pool_path / f"node-{B}")
        (snapshot_path / f"node-{B}").rename(pool_path / f"node-{B}")
        for node_index in (A, B):
            cluster.start_node(node_index, arguments=["--trust-disk"])
        assert (await recover_pool(pool, "ab")).lost_round_count == 0
        await wait_for_deltas(pool, 2, "ab")
        summary = await replay_pool(pool.administrator, 1)
        assert (summary.submission_count, summary.lost_rounds) == (4, ())
