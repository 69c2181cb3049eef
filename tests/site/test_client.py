"""``SiteClient`` against a mock coordinator, including one that breaks its promises."""

import asyncio
import gc
import weakref

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError
from coframe.protocol.api import RosterEntry
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.encoding import encode_message
from coframe.protocol.members import Roster
from coframe.protocol.rounds import Verdict
from coframe.protocol.signatures import verify_message
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.evidence import ForkError, Violation, load_evidence
from coframe.site.follower import BEST_WEIGHTS_COPY_COUNT, is_weights_replica
from coframe.site.state import DirectoryLockedError, read_history, read_state
from coframe.site.work_directory import get_work_directory
from tests.site.mock_pool import wait_until


async def run_audited_round(pool, site, **end_options):
    record = pool.open_round()
    running = asyncio.create_task(site.run_round())
    await wait_until(lambda: pool.is_audited(record.round_number) or running.done())
    pool.end_round(**end_options)
    return await running


async def run_declined_round(pool, site):
    """Run a round in which the site is expected to send nothing."""
    pool.open_round()
    current = await site.wait_for_round()
    pool.end_round()
    return await site.run_round(current)


async def follow_round(site):
    current = await site.wait_for_round()
    await site.apply_outcome(await site.wait_for_outcome(current.record.round_number))


async def test_site_returns_to_its_first_node_for_the_outcome(pool, create_site):
    async with create_site(rank=0) as site:
        pool.open_round()
        pool.end_round()
        site.pool.connection.leave_node(0)
        await site.wait_for_outcome(1)
        assert site.pool.connection.node_index == 0


async def test_trace_is_freed_before_the_next_training_while_a_traceback_holds_its_submission(pool, create_site):
    async with create_site() as site:
        pool.open_round()
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.answer_audit(submission, await site.submit(submission))
        prover = weakref.ref(submission._prover)
        pool.end_round()
        await site.apply_outcome(outcome := await site.wait_for_outcome(1))
        await site.finish_round(outcome)
        pool.open_round()
        gc.disable()
        try:
            await site.prepare_submission(await site.wait_for_round())
            assert prover() is None
        finally:
            gc.enable()


async def test_site_returns_to_its_first_node_after_training(pool, create_site):
    async with create_site(rank=0) as site:
        pool.open_round()
        current = await site.wait_for_round()
        site.pool.connection.leave_node(0)
        await site.prepare_submission(current)
        assert site.pool.connection.node_index == 0


def count_model_downloads(pool, nodes):
    return sum(node.count_downloads({revision.weights.digest for revision in pool.revisions}) for node in nodes)


def rewind_pool(pool, revision_count):
    """Make the pool forget its later revisions, as a careless restore from a backup would."""
    del pool.revisions[revision_count:]


async def test_rounds_send_a_valid_transcript_and_download_only_updates(pool, nodes, create_site, tmp_path):
    async with create_site() as site:
        entries = [await run_audited_round(pool, site) for _ in range(2)]
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(2))
    assert [(entry.revision, entry.verdict.refusal, entry.error_code) for entry in entries] == [
        (1, None, None),
        (2, None, None),
    ]
    assert read_history(tmp_path).entries == tuple(entries)
    assert count_model_downloads(pool, nodes) == 1
    assert not list(get_work_directory(tmp_path).glob("round-*"))
    pool.verify_audit(2)


@pytest.mark.parametrize("has_pending_round", [False, True])
async def test_site_catches_up_after_100_rounds_with_one_model_download(pool, nodes, create_site, has_pending_round):
    async with create_site() as site:
        if has_pending_round:
            pool.open_round()
            await site.prepare_submission(await site.wait_for_round())
            pool.end_round()
        else:
            await run_audited_round(pool, site)
    pool.publish_revisions(100)
    for node in nodes:
        node.targets.clear()
    async with create_site() as site:
        if has_pending_round:
            assert (await site.run_round()).error_code == "late"
        assert (await run_audited_round(pool, site)).revision == 102
    updates = {revision.update.digest for revision in pool.revisions[1:102]}
    assert count_model_downloads(pool, nodes) == 1
    assert sum(node.count_downloads(updates) for node in nodes) == 0


async def test_restart_reuses_intact_weights_and_replaces_torn_weights(pool, nodes, create_site, tmp_path):
    for _ in range(2):
        async with create_site() as site:
            await run_audited_round(pool, site)
    assert count_model_downloads(pool, nodes) == 1
    with (get_work_directory(tmp_path) / "weights.bin").open("r+b") as file:
        file.write(b"torn")
    async with create_site() as site:
        await run_audited_round(pool, site)
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(3))
    assert count_model_downloads(pool, nodes) == 2


async def test_corrupt_update_never_leaves_wrong_weights(pool, nodes, create_site):
    async with create_site() as site:
        pool.open_round()
        await site.wait_for_round()
        pool.end_round()
        nodes[site.pool.connection.node_index].corrupts_blobs = True
        await site.apply_outcome(await site.wait_for_outcome(1))
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(1))


async def test_missing_update_is_replaced_by_the_whole_model(pool, create_site, tmp_path):
    async with create_site() as site:
        pool.open_round()
        await site.wait_for_round()
        pool.end_round()
        del pool.blobs[pool.revisions[1].update.digest]
        await site.apply_outcome(await site.wait_for_outcome(1))
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(1))
    lines = (get_work_directory(tmp_path) / "revisions.jsonl").read_bytes().split()
    assert lines == [encode_message(pool.key.sign_message(revision)) for revision in pool.revisions]


async def test_revert_starts_from_the_earlier_weights(pool, create_site):
    pool.publish_revisions(3)
    async with create_site() as site:
        await follow_round(site)
        pool.open_round(base_revision=1)
        await site.wait_for_round()
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(1))
        pool.end_round()
        await site.apply_outcome(await site.wait_for_outcome(4))
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(4))


async def test_lagging_node_does_not_move_the_site_backward(pool, nodes, create_site, tmp_path):
    pool.publish_revisions(5)
    nodes[0].revision_count_limit = 2
    async with create_site(rank=0) as site:
        await follow_round(site)
        await site.apply_outcome(await site.wait_for_outcome(2))
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(5))
    assert read_state(tmp_path).head.message == pool.revisions[5]


@pytest.mark.parametrize("new_revision_count", [1, 3])
async def test_fork_stops_the_site_and_leaves_a_proof(pool, create_site, tmp_path, new_revision_count):
    pool.publish_revisions(2)
    async with create_site() as site:
        await follow_round(site)
    head = pool.revisions[2]
    rewind_pool(pool, 2)
    pool.publish_revisions(new_revision_count)
    pool.open_round()
    async with create_site() as site:
        with pytest.raises(ForkError, match="for revision 2"):
            await site.wait_for_round()
    (evidence,) = load_evidence(tmp_path).values()
    proof = [verify_message(signed, pool.key.public_key) for signed in (*evidence.revisions, *evidence.records)]
    assert (evidence.violation, len(proof), proof[0]) == (Violation.FORK, 2, head)
    assert read_state(tmp_path).head.message == head


async def test_site_does_not_train_on_a_parent_older_than_its_head(pool, create_site, tmp_path):
    pool.publish_revisions(2)
    async with create_site() as site:
        await follow_round(site)
        rewind_pool(pool, 1)
        pool.open_round()
        with pytest.raises(ForkError, match="round 3 continues from revision 0"):
            await site.wait_for_round()
        pool.end_round()
        with pytest.raises(ForkError, match="round 3 continues from revision 1"):
            await site.apply_outcome(await site.wait_for_outcome(3))
    assert read_state(tmp_path).head.message.number == 2


@pytest.mark.parametrize("is_in_round", [False, True])
async def test_site_stops_at_a_pool_that_has_skipped_rounds_since_a_rollback(pool, create_site, is_in_round):
    pool.publish_revisions(2)
    head = pool.revisions[2]
    async with create_site() as site:
        await follow_round(site)
        rewind_pool(pool, 2)
        pool.open_round()
        pool.end_round(is_published=False)
        with pytest.raises(ForkError, match="round 3 continues from revision 1"):
            await (site.apply_outcome(await site.wait_for_outcome(3)) if is_in_round else site.wait_for_round())
        assert site.get_head() == head


def count_report_downloads(pool, nodes):
    return sum(node.count_downloads({result.report.digest for result, _ in pool.results.values()}) for node in nodes)


async def test_dropped_delta_leaves_a_proof(pool, nodes, create_site, tmp_path):
    async with create_site() as site:
        entry = await run_audited_round(pool, site, omit_submission=True, is_published=False)
    (evidence,) = load_evidence(tmp_path).values()
    assert entry.error_code == evidence.violation == Violation.DROPPED_DELTA
    assert verify_message(evidence.receipt, pool.key.public_key).round_number == 1
    assert verify_message(evidence.result, pool.key.public_key).round_number == 1
    proof = evidence.proof or evidence.entry_proof
    assert proof.verify_submission(evidence.result.message.summary, evidence.receipt.message) is None
    assert count_report_downloads(pool, nodes) == 0


@pytest.mark.parametrize("omitted_part", [None, "entry", "acceptance"])
async def test_verdict_counts_only_with_a_valid_proof(pool, nodes, create_site, omitted_part):
    entry_changes = {"entry": None}
    pool.proof_changes = {None: {}, "entry": entry_changes, "acceptance": {"acceptance": None}}[omitted_part]
    async with create_site() as site:
        entry = await run_audited_round(pool, site)
    expected = (Verdict(None), None) if omitted_part is None else (None, Violation.INVALID_REPORT)
    assert (entry.verdict, entry.error_code) == expected
    assert count_report_downloads(pool, nodes) == 0


@pytest.mark.parametrize(
    ("config_changes", "policy", "expected"),
    [
        ({}, DisclosurePolicy(min_quorum=2), "the round's quorum is 1, min_quorum is 2"),
        ({"delta_access": "open"}, DisclosurePolicy(), "allow_open_deltas is false"),
    ],
)
async def test_low_quorum_and_open_deltas_need_consent(pool, create_site, config_changes, policy, expected):
    pool.config = replace(pool.config, **config_changes)
    async with create_site(disclosure_limits=policy) as site:
        entry = await run_declined_round(pool, site)
    assert (entry.error_code, pool.slots) == ("disclosure_limit", {})
    assert expected in entry.error_message
    async with create_site(disclosure_limits=DisclosurePolicy(allow_open_deltas=True)) as site:
        await site.wait_for_round()
        assert (await run_audited_round(pool, site)).verdict.refusal is None


@pytest.mark.parametrize("roster_size", [1, 31, 32, 33, 400, 4000])
def test_number_of_best_weights_copies_is_bounded(roster_size):
    copy_count = sum(is_weights_replica(RosterEntry("0" * 64, index, roster_size)) for index in range(roster_size))
    assert copy_count == min(roster_size, BEST_WEIGHTS_COPY_COUNT)


async def test_revision_below_quorum_leaves_a_proof(pool, nodes, create_site):
    async with create_site() as site:
        pool.open_round()
        await site.submit(await site.prepare_submission(await site.wait_for_round()))
        pool.end_round()
        entry = await site.finish_round(await site.wait_for_outcome(1))
    assert entry.error_code == Violation.INVALID_REPORT
    assert "0 accepted deltas, below the quorum of 1" in entry.error_message
    assert count_report_downloads(pool, nodes) == 0


@pytest.mark.parametrize("answered_count", [1, 2, 3])
async def test_second_challenge_is_refused_after_restart_and_failover(pool, nodes, create_site, answered_count):
    pool.open_round()
    async with create_site(rank=0) as site:
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.answer_audit(submission, await site.submit(submission))
    await nodes[0].inject_fault("kill")
    del pool.slots[1].answers[answered_count - 1 :]
    pool.challenge_secret = "6" * 64
    async with create_site(rank=0) as site:
        submission = await site.load_submission()
        with pytest.raises(DisclosureError):
            await site.answer_audit(submission, await site.submit(submission))
    assert [len(answers) for answers in pool.received_answers.values()] == [1] * EXCHANGE_COUNT


async def test_reissued_round_gets_no_second_commitment(pool, create_site, tmp_path, monkeypatch):
    monkeypatch.setattr("coframe.site.follower.MAX_WAIT_MS", 50)
    async with create_site() as site:
        await run_audited_round(pool, site, is_published=False)
    pool.records.clear(), pool.results.clear(), pool.slots.clear()
    pool.open_round(deadline_ms=1234)
    async with create_site() as site:
        waiting = asyncio.create_task(site.wait_for_round())
        await wait_until(lambda: load_evidence(tmp_path))
        pool.end_round(is_published=False)
        pool.open_round()
        assert (await waiting).record.round_number == 2
    assert [evidence.violation for evidence in load_evidence(tmp_path).values()] == [Violation.REISSUED_ROUND]
    assert len(pool.received_commitments[1]) == 1


async def test_site_signs_one_commitment_per_round(pool, create_site):
    pool.open_round()
    async with create_site() as site:
        current = await site.wait_for_round()
        await site.prepare_submission(current)
    async with create_site() as site:
        with pytest.raises(DisclosureError, match="has committed in round 1"):
            await site.prepare_submission(current)


@pytest.mark.parametrize("field_name", ["scattered_cell_count", "strip_tie_count", "step_draw_count"])
async def test_policy_that_asks_for_more_than_the_limits_gets_nothing(pool, create_site, field_name):
    async with create_site() as site:
        await run_audited_round(pool, site)
        pool.config = replace(pool.config, audit=replace(pool.config.audit, **{field_name: 1 << 16}))
        entry = await run_declined_round(pool, site)
    assert (entry.error_code, entry.revision) == ("disclosure_limit", 2)
    assert list(pool.received_commitments) == [1]


async def test_policy_change_does_not_affect_a_pending_audit(pool, create_site):
    pool.open_round()
    async with create_site() as site:
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.answer_audit(submission, await site.submit(submission))
    pool.config = replace(pool.config, audit=replace(pool.config.audit, step_draw_count=64))
    pool.records.clear(), pool.slots.clear()
    pool.open_round()
    async with create_site() as site:
        running = asyncio.create_task(site.run_round())
        await wait_until(lambda: pool.is_audited(1))
        pool.end_round()
        await running
    assert [len(answers) for answers in pool.received_answers.values()] == [1] * EXCHANGE_COUNT


async def test_unsent_submission_is_dropped_after_min_quorum_rises(pool, create_site):
    pool.open_round()
    async with create_site() as site:
        await site.prepare_submission(await site.wait_for_round())
    async with create_site(disclosure_limits=DisclosurePolicy(min_quorum=3)) as site:
        with pytest.raises(DisclosureError, match="quorum is 1, min_quorum is 3"):
            await site.load_submission()


async def test_daily_submission_limit_holds_across_restarts(pool, create_site):
    async with create_site(max_submissions_per_day=1) as site:
        await run_audited_round(pool, site)
    async with create_site(max_submissions_per_day=1) as site:
        entry = await run_declined_round(pool, site)
    assert (entry.error_code, entry.revision) == ("disclosure_limit", 2)
    assert list(pool.received_commitments) == [1]


async def test_site_with_another_key_on_the_roster_only_follows(pool, credentials, create_site):
    pool.roster = Roster({credentials.name: "0" * 64})
    async with create_site() as site:
        entry = await run_declined_round(pool, site)
    assert (entry.error_code, entry.revision) == ("not_on_roster", 1)
    assert not pool.received_commitments


async def test_corrupt_pending_payload_is_abandoned_without_a_second_commitment(pool, create_site, tmp_path):
    pool.open_round()
    async with create_site() as site:
        await site.prepare_submission(await site.wait_for_round())
    (get_work_directory(tmp_path) / "round-1" / "payload.bin").write_bytes(b"corrupt")
    pool.end_round()
    async with create_site() as site:
        assert (await site.run_round()).error_code == "local_error"
        assert (await run_audited_round(pool, site)).verdict.refusal is None
    assert list(pool.received_commitments) == [2]


async def test_round_that_exceeds_the_disk_limit_is_declined(pool, create_site):
    async with create_site(max_disk_bytes=600_000) as site:
        entry = await run_declined_round(pool, site)
    assert entry.error_code == "local_error"
    assert "limit is 600,000" in entry.error_message
    assert not pool.received_commitments


async def test_second_process_cannot_use_the_directory(create_site):
    async with create_site():
        with pytest.raises(DirectoryLockedError):
            create_site()
