"""A real site that restarts after its audit has timed out, in a pool of three regions."""

import asyncio
import dataclasses
import errno

import pytest
from msgspec.structs import replace

from coframe.admin.backup import write_backup
from coframe.audit.prover import Prover
from coframe.node.runtime import open_metadata
from coframe.node.settings import NodeOptions
from coframe.node.state.late_audit_records import LATE_AUDIT_PREFIX
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import RoundReport
from coframe.site.client import SiteClient
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.options import SiteOptions
from coframe.storage.blobs import StorageOptions
from tests.administration.test_delta_access import run_replay
from tests.node.cluster.test_restore import recover_pool, restore_cluster
from tests.support.blocking_pool import start_pool
from tests.support.definitions import create_short_definition
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("late_audit")


async def delete_late_audit(pool: PoolFixture) -> None:
    async with open_metadata(pool.cluster.get_node_directory(0)) as store:
        key = LATE_AUDIT_PREFIX + "late"
        assert await store.get(key) is not None
        assert await store.transact({}, {}, delete_keys=[key])


def create_one_node_pool(tmp_path, options: NodeOptions | None = None) -> PoolFixture:
    definition = create_short_definition(1)
    config = replace(definition.config, rounds=replace(definition.config.rounds, challenge_timeout_ms=5000))
    return PoolFixture(tmp_path / "pool", 1, options=options, definition=dataclasses.replace(definition, config=config))


async def expect_late_audit_in_next_round(pool: PoolFixture, round_number: int = 2) -> None:
    await pool.run_round(round_number)
    (result,) = await pool.administrator.list_results(round_number, 1)
    report = await pool.administrator.download_message(result.message.report, RoundReport)
    assert (report.late_audits, report.standings) == (("late",), {})


@pytest.mark.parametrize("delta_access", ["restricted", "open"])
def test_late_answers_remove_the_offense_and_both_replays_pass(tmp_path, monkeypatch, delta_access):
    """With open deltas, a read of the trace for the second late answer also fails, and a host erases the pass."""

    def fail_first_read(prover, exchange_index: int, seed: bytes):
        if exchange_index == 1 and read_errors:
            raise read_errors.pop()
        return answer_challenge(prover, exchange_index, seed)

    async def abandon_audit(site) -> None:
        await site.submit(await site.prepare_submission(await site.wait_for_round()))

    async def run_first_round() -> None:
        await asyncio.gather(abandon_audit(pool.sites["late"]), pool.sites["timely"].run_round())

    definition = create_short_definition(1)
    config = replace(definition.config, rounds=replace(definition.config.rounds, challenge_timeout_ms=5000))
    with start_pool(tmp_path, dataclasses.replace(definition, config=config), 3) as pool:
        for name in ("late", "timely"):
            pool.add_site(name)
            pool.sites[name].options = SiteOptions(disclosure_limits=DisclosurePolicy(allow_open_deltas=True))
        pool.run_command("configure", f"--set=delta_access={delta_access}")
        pool.open_round()
        pool.run_coroutine(run_first_round())
        timely = pool.sites["timely"]
        secret = pool.run_coroutine(timely.pool.get_report_extract(1)).secret
        assert not isinstance(secret, str)

        answer_challenge, read_errors = Prover.answer, [OSError(errno.EIO, "I/O error")] * (delta_access == "open")
        monkeypatch.setattr(Prover, "answer", fail_first_read)
        entry = pool.run_coroutine(pool.sites["late"].run_round())
        assert not read_errors
        assert (entry.round_number, entry.verdict.refusal.reason) == (1, Reason.AUDIT_TIMEOUT)
        if delta_access == "open":
            pool.run_coroutine(delete_late_audit(pool.fixture))
        report = pool.run_round()
        assert (report.late_audits, report.standings) == (("late",), {})
        for directory in (pool.admin_directory, timely.store.directory, pool.sites["late"].store.directory):
            run_replay(directory)


@pytest.mark.parametrize("is_site_restarted", [False, True])
async def test_site_repeats_a_late_audit_that_a_rollback_has_lost(tmp_path, is_site_restarted):
    async with create_one_node_pool(tmp_path) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("late")
        site = pool.sites["late"]
        await pool.allow_rounds(1)
        await site.submit(await site.prepare_submission(await site.wait_for_round()))
        await pool.wait_for_outcome(pool.administrator, 1)
        assert (await site.run_round()).verdict.refusal.reason is Reason.AUDIT_TIMEOUT
        if is_site_restarted:
            await site.close()
            restarted = SiteClient(site.store.directory, site.pool.credentials, site.contributor)
            pool.sites["late"] = await pool.enter_async_context(restarted)

        await pool.cluster.stop()
        await delete_late_audit(pool)
        await pool.start_nodes()
        await pool.wait_for_recovery()
        await expect_late_audit_in_next_round(pool)


async def test_late_audit_returns_the_delta_that_a_restore_has_lost(tmp_path):
    async with create_one_node_pool(tmp_path) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("late", "timely")
        await write_backup(pool.administrator, tmp_path / "backup")
        site = pool.sites["late"]
        site._blob_upload.cancel()  # The late audit may precede the site's return of its lost blobs.
        await pool.allow_rounds(1)
        await site.submit(await site.prepare_submission(await site.wait_for_round()))
        await pool.sites["timely"].run_round()
        await pool.sites["timely"]._copy_download
        await pool.cluster.stop()
        async with restore_cluster(pool, has_kept_rounds=True):
            await recover_pool(pool, pool.sites)
            assert (await site.run_round()).verdict.refusal.reason is Reason.AUDIT_TIMEOUT
            await expect_late_audit_in_next_round(pool)


async def test_late_audit_returns_the_delta_that_the_retention_has_deleted(tmp_path):
    async def is_payload_deleted() -> bool:
        return not list(pool.cluster.get_node_directory(0).blobs_directory.glob(f"pieces-v1/submission/1/{digest}*"))

    async with create_one_node_pool(tmp_path, NodeOptions(storage=StorageOptions(retention_round_count=1))) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("late", "timely")
        site = pool.sites["late"]
        await pool.allow_rounds(1)
        await site.submit(submission := await site.prepare_submission(await site.wait_for_round()))
        digest = submission.commitment.message.payload_hash
        assert not await is_payload_deleted()
        await pool.sites["timely"].run_round()
        await pool.open_round()
        await pool.run_command("abort")
        await wait_until(is_payload_deleted)
        assert (await site.run_round()).verdict.refusal.reason is Reason.AUDIT_TIMEOUT
        await expect_late_audit_in_next_round(pool, 3)
