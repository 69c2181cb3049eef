"""A site as a witness of the pool log, through recoveries and discontinuities of a mock pool."""

import asyncio
import errno
import os

import pytest

from coframe.client import log_file
from coframe.client.credentials import Credentials, save_credentials
from coframe.client.log_file import LogFile
from coframe.client.transport import PoolClient
from coframe.client.witness import Durability, Witness, create_witness, store_log
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Role
from coframe.protocol.pool_log import RecoveryNeeds, apply_update, get_acknowledged_index, has_promised
from coframe.protocol.signatures import SigningKey
from coframe.site.evidence import ForkError, Violation, load_evidence
from coframe.site.status import read_status
from tests.site.mock_pool import wait_until
from tests.site.test_client import follow_round, run_audited_round


async def wait_for_acknowledgment(log):
    head = log.entries[-1]
    await wait_until(lambda: log.reports and get_acknowledged_index(log.reports[-1], log.epoch) == head.index)


async def wait_for_promise(log):
    await wait_until(lambda: log.reports and has_promised(log.reports[-1], log.epoch))


def discard_rounds(pool, kept_count):
    """Leave the mock pool as it was after ``kept_count`` published rounds."""
    del pool.records[kept_count:], pool.revisions[kept_count + 1 :]
    for by_round in (pool.results, pool.slots):
        for number in [number for number in by_round if number > kept_count]:
            del by_round[number]


async def test_log_is_durable_before_it_is_acknowledged(pool, create_site, tmp_path, monkeypatch):
    failed_writes = []

    def fail_write(path, _payload):
        failed_writes.append(path)
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(log_file, "write_record", fail_write)
        async with create_site():
            await wait_until(lambda: len(failed_writes) == 2)
            assert {(report.promise, report.head) for report in pool.log.reports} == {(None, None)}
            patch.undo()
            await wait_for_acknowledgment(pool.log)
            assert LogFile(tmp_path, Role.SITE).read_log().entries == tuple(pool.log.entries)


async def test_administrator_reports_the_log_of_a_read_only_directory(pool, credentials, tmp_path, monkeypatch):
    async with PoolClient(credentials) as client:
        await store_log(client, tmp_path, Role.ADMINISTRATOR)
        expected = LogFile(tmp_path, Role.ADMINISTRATOR).read_log().head
        monkeypatch.setattr(os, "access", lambda *_: False)  # Permissions do not bind root.
        pool.log.reports.clear()
        async with create_witness(client, tmp_path):
            await wait_until(lambda: pool.log.reports)
    assert expected is not None and pool.log.reports[0].head == expected


async def test_witness_continues_with_a_rotated_key(pool, create_site, credentials, tmp_path, monkeypatch):
    async def refuse_previous_key(witness, wait_ms):
        if witness._pool.credentials.key.public_key != key.public_key:
            raise RefusalError(Reason.UNAUTHENTICATED, "the key was replaced")
        is_adopted.set()
        await asyncio.Future()

    key, is_adopted = SigningKey.generate(), asyncio.Event()
    save_credentials(tmp_path, Credentials(credentials.identity, credentials.name, key))
    monkeypatch.setattr(Witness, "_send_report", refuse_previous_key)
    async with create_site():
        await wait_until(is_adopted.is_set)


async def test_delta_is_submitted_while_the_log_request_stalls(pool, create_site, monkeypatch):
    may_reply, send_report = asyncio.Event(), Witness._send_report

    async def send_report_later(witness, wait_ms):
        await may_reply.wait()
        return await send_report(witness, wait_ms)

    monkeypatch.setattr(Witness, "_send_report", send_report_later)
    async with create_site() as site:
        pool.open_round()
        running = asyncio.create_task(site.run_round())
        await wait_until(lambda: pool.is_audited(1))
        assert not pool.log.reports
        pool.end_round()
        may_reply.set()
        assert (await running).revision == 1


async def test_restarted_site_gives_its_log_and_weights_to_a_recovery(pool, create_site):
    async with create_site() as site:
        for _ in range(2):
            await run_audited_round(pool, site)
        await wait_for_acknowledgment(pool.log)
    entries, weights = list(pool.log.entries), pool.revisions[2].weights
    content = pool.blobs.pop(weights.digest)
    pool.log.begin_recovery(kept_index=1)
    pool.log.refuses_key, pool.log.needs = True, RecoveryNeeds(1, (weights,))
    async with create_site():
        await wait_until(lambda: pool.log.reports[-1].supplied == pool.log.needs)
    assert has_promised(pool.log.reports[-1], pool.log.epoch)
    assert pool.log.entries == entries
    assert [signed.message for signed in pool.log.supplied_revisions] == pool.revisions[1:]
    assert pool.blobs[weights.digest] == content


@pytest.mark.parametrize("damage", ["deleted", "changed"])
async def test_site_that_lost_its_log_abstains_until_it_has_one_again(pool, create_site, tmp_path, damage):
    async with create_site() as site:
        await run_audited_round(pool, site)
        await wait_for_acknowledgment(pool.log)
    path = LogFile(tmp_path, Role.SITE).path
    if damage == "deleted":
        path.unlink()
    else:
        path.write_bytes(path.read_bytes().replace(b'"index":2', b'"index":7'))
    pool.log.begin_recovery()
    for _ in range(2):  # The stored promise must not make the lost log look like an empty one.
        pool.log.reports.clear()
        async with create_site():
            await wait_until(lambda: pool.log.reports and pool.log.reports[-1].promise)
            assert pool.log.reports[-1].is_abstaining
    pool.log.finish_recovery()
    async with create_site():
        await wait_for_acknowledgment(pool.log)


async def test_update_is_downloaded_before_the_revision_is_final(pool, nodes, create_site):
    async with create_site() as site:
        pool.open_round()
        await site.wait_for_round()
        pool.end_round()
        withheld = pool.results.pop(1)
        waiting = asyncio.create_task(site.wait_for_outcome(1))
        await wait_until(lambda: site.weights.digest == pool.revisions[1].weights.digest)
        assert site.get_head().number == 0
        pool.results[1] = withheld
        await site.apply_outcome(await waiting)
        assert site.get_head() == pool.revisions[1]
        blobs = {pool.revisions[1].update.digest, pool.revisions[1].weights.digest}
        assert sum(node.count_downloads(blobs) for node in nodes) == 1


async def test_prefetched_revision_that_a_recovery_replaces_is_not_adopted(pool, create_site):
    pool.log.final_index = 1
    async with create_site() as site:
        pool.open_round()
        await site.wait_for_round()
        pool.end_round()
        del pool.results[1]
        abandoned = pool.revisions.pop()
        waiting = asyncio.create_task(site.wait_for_outcome(1))
        await wait_until(lambda: site.weights.digest == abandoned.weights.digest)
        pool.log.begin_recovery(kept_index=2)
        pool.log.finish_recovery()
        pool.end_round()
        await site.apply_outcome(await waiting)
        assert site.weights.digest == site.get_head().weights.digest == pool.revisions[1].weights.digest
        assert site.get_head() != abandoned


@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize("is_recovery_first", [True, False])
async def test_dropped_delta_is_evidence_unless_a_recovery_may_have_lost_it(
    pool, create_site, tmp_path, is_recovery_first, is_published
):
    pool.open_round()
    async with create_site() as site:
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.witness.synchronize_log()
        await site.answer_audit(submission, await site.submit(submission))
    steps = [pool.log.begin_recovery, pool.log.finish_recovery]
    steps.insert(2 * is_recovery_first, lambda: pool.end_round(omit_submission=True, is_published=is_published))
    for make_step in steps:
        make_step()
    async with create_site() as site:
        entry = await site.finish_round(await site.wait_for_outcome(1))
    # Only an entry with a revision shows in which epoch its round ended.
    if is_recovery_first or not is_published:
        assert (entry.verdict.refusal.reason, load_evidence(tmp_path)) == (Reason.ROUND_LOST, {})
    else:
        assert entry.error_code == Violation.DROPPED_DELTA


async def test_delta_with_a_receipt_is_sent_again_after_a_recovery(pool, nodes, create_site):
    async with create_site() as site:
        pool.open_round()
        running = asyncio.create_task(site.run_round())
        await wait_until(lambda: pool.is_audited(1))
        pool.log.begin_recovery()
        lost = pool.slots.pop(1)
        for node in nodes:
            node.uploads.clear()
        await wait_for_promise(pool.log)
        pool.log.finish_recovery()
        await wait_until(lambda: pool.is_audited(1))
        assert pool.slots[1] == lost
        pool.end_round()
        entry = await running
    assert (entry.verdict.refusal, entry.error_code) == (None, None)


async def test_site_takes_part_in_the_replacement_of_an_opening_that_was_not_final(
    pool, nodes, create_site, credentials, tmp_path
):
    save_credentials(tmp_path, credentials)
    pool.log.final_index = 1
    async with create_site() as site:
        pool.open_round()
        running = asyncio.create_task(site.run_round())
        await wait_until(lambda: pool.is_audited(1))
        discard_rounds(pool, 0)
        for node in nodes:
            node.uploads.clear()
        pool.log.begin_recovery(kept_index=1)
        pool.log.finish_recovery()
        pool.open_round(deadline_ms=61_000)
        assert (await running).is_abandoned
        running = asyncio.create_task(site.run_round())
        await wait_until(lambda: pool.is_audited(1))
        pool.end_round()
        await running
    status = read_status(tmp_path, 10)
    assert [(item.round, item.result, item.receipt is not None) for item in status.rounds] == [
        (1, Reason.ROUND_LOST, True),
        (1, "accepted", True),
    ]
    assert not status.evidence


@pytest.mark.parametrize("later_round_count", [0, 1, 4])
async def test_discontinuity_moves_the_site_to_the_new_chain(
    pool, nodes, create_site, credentials, tmp_path, later_round_count
):
    save_credentials(tmp_path, credentials)
    async with create_site() as site:
        for _ in range(3):
            await run_audited_round(pool, site)
        await wait_for_acknowledgment(pool.log)
    abandoned = pool.revisions[3]
    discard_rounds(pool, 1)
    for node in nodes:
        node.uploads.clear()
    pool.log.force_discontinuity(3, pool.revisions[1], 1)
    pool.publish_revisions(later_round_count)
    async with create_site() as site:
        assert (await run_audited_round(pool, site)).verdict.refusal is None
        assert site.get_head() == pool.revisions[-1]
    status = read_status(tmp_path, 10)
    (description,) = status.discontinuities
    assert f"revisions 2 to 3 ({hash_message(abandoned)[:16]})" in description
    assert [item.result for item in status.rounds] == ["accepted", Reason.ROUND_LOST, Reason.ROUND_LOST, "accepted"]
    assert not status.evidence


async def test_discontinuity_keeps_a_head_that_follows_it(pool, create_site):
    pool.publish_revisions(1)
    pool.log.force_discontinuity(3, pool.revisions[1], 1)
    pool.publish_revisions(2)
    async with create_site() as site:
        await site.witness.close()
        await follow_round(site)
    async with create_site() as site:
        await wait_for_acknowledgment(pool.log)
        assert await site.chain.apply_discontinuities()
        assert site.get_head() == pool.revisions[3]
        assert site.store.state.discontinuities[0].abandoned_head is None
        assert site.store.state.record is not None


async def test_files_of_earlier_releases_are_deleted_once_the_site_has_a_log(pool, create_site, tmp_path):
    async with create_site() as site:
        await wait_for_acknowledgment(pool.log)
    paths = [tmp_path / ".coframe-checkpoint.json", site.store.work_directory / "roster.json"]
    for path in paths:
        path.write_text("{}")
    async with create_site():
        assert not any(path.exists() for path in paths)


async def test_discontinuity_needs_the_root_key(pool, create_site):
    async with create_site() as site:
        await run_audited_round(pool, site)
        await wait_for_acknowledgment(pool.log)
        stored = site.witness.log
        discard_rounds(pool, 0)
        pool.log.force_discontinuity(1, pool.revisions[0], 0, SigningKey.generate())
        with pytest.raises(RefusalError, match="Discontinuity"):
            await site.witness.synchronize_log()
        pool.publish_revisions(2)
        with pytest.raises(ForkError):
            await follow_round(site)
        assert site.witness.log == stored


async def test_log_that_replaces_a_final_entry_is_evidence(pool, create_site, tmp_path):
    async with create_site() as site:
        pool.publish_revisions(1)
        await wait_for_acknowledgment(pool.log)
        stored = site.witness.log
        pool.log.begin_recovery(kept_index=1)
        pool.log.finish_recovery()
        await wait_until(lambda: load_evidence(tmp_path))
        assert site.witness.log == stored
    (evidence,) = load_evidence(tmp_path).values()
    assert evidence.violation == Violation.FORK
    assert [signed.message for signed in evidence.log_heads] == [stored.head.message, pool.log.build_head()]


def test_promise_of_another_process_is_kept(pool, tmp_path):
    def store_update(file, known):
        return file.update_log(known, lambda log: apply_update(log, source.build_update(log.build_report())))

    first, second, source = LogFile(tmp_path, Role.SITE), LogFile(tmp_path, Role.SITE), pool.log
    known, epoch = store_update(first, first.read_log()), source.epoch
    source.begin_recovery()
    promised = store_update(second, second.read_log())
    source.epoch = epoch  # The superseded run continues.
    source.finish_recovery()
    assert store_update(first, known) == first.read_log() == promised


async def test_change_is_reported_as_final_only_if_the_log_has_it(pool, credentials, tmp_path):
    async with PoolClient(credentials) as client:
        assert await store_log(client, tmp_path, Role.ADMINISTRATOR) is Durability.FINAL
        pool.log.begin_recovery()  # The stored log is still final, but a revocation would not be in it.
        assert await store_log(client, tmp_path, Role.ADMINISTRATOR) is Durability.NODES
        pool.log.final_index = 1
        pool.log.finish_recovery()
        assert await store_log(client, tmp_path, Role.ADMINISTRATOR) is Durability.THIS_WITNESS
