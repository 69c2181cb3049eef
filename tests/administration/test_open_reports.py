"""The report of a round with open deltas, in a pool whose earlier rounds were restricted."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.attempt import Attempt
from coframe.client.transport import PoolClient
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import encode_message
from coframe.protocol.entry_proofs import EntryIndex
from coframe.protocol.errors import IntegrityError, Reason, UnavailableError
from coframe.protocol.members import Standing
from coframe.protocol.report_extracts import build_open_report
from coframe.protocol.rounds import Refusal, Submission, Verdict
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.options import SiteOptions
from tests.administration.test_delta_access import is_readable, run_replay
from tests.support.blocking_pool import start_pool
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition
from tests.support.submissions import expect_refusal

pytestmark = pytest.mark.xdist_group("open_reports")


@pytest.fixture(scope="module")
def pool_and_report(tmp_path_factory, fixed_secrets):
    """A site fails its audit in the restricted round 1, and takes no part in the open round 2."""
    with start_pool(tmp_path_factory.mktemp("open_reports"), create_definition(20, 2)) as pool:
        for name in ("a", "b", "private-site"):
            pool.add_site(name, WrongRootContributor(pool.create_source(1)) if name == "private-site" else None)
            pool.sites[name].options = SiteOptions(disclosure_limits=DisclosurePolicy(allow_open_deltas=True))
        pool.run_command("configure", *OPEN_GATES)
        assert "private-site" in pool.run_round().standings
        pool.run_command("configure", "--set=delta_access=open")
        yield pool, pool.run_round(["a", "b"])


def test_site_replays_an_open_round_without_the_standings_of_a_restricted_one(pool_and_report):
    pool, report = pool_and_report
    site, blob = pool.sites["a"], describe_blob(BlobKind.RECORD, 2, encode_message(report))
    assert is_readable(pool, pool.admin_directory, blob) and not is_readable(pool, site.store.directory, blob)
    redacted = pool.run_coroutine(site.pool.get_open_report(2))
    assert b"private-site" not in encode_message(redacted) and redacted.salt is UNSET
    with expect_refusal(Reason.FORBIDDEN, "restricted"):
        pool.run_coroutine(site.pool.get_open_report(1))
    assert report.revision is not None
    assert "deltas of other sites" not in str(run_replay(site.store.directory, "--first-round=2")["unchecked"])


def test_redacted_report_that_omits_a_delta_fails_the_replay(pool_and_report, monkeypatch):
    pool, report = pool_and_report

    async def get_forged_report(*_):
        return replace(build_open_report(report), submissions=report.submissions[:1])

    monkeypatch.setattr(PoolClient, "get_open_report", get_forged_report)
    with pytest.raises(IntegrityError, match="accepted commitments"):
        run_replay(pool.sites["a"].store.directory, "--first-round=2")


def test_only_the_penalties_of_the_sites_with_a_delta_stay(pool_and_report):
    report, penalties = pool_and_report[1], {"a": 5, "private-site": 7}
    review = replace(report.review, history=replace(report.review.history, penalties=penalties))
    redacted = build_open_report(replace(report, penalties=penalties, review=review))
    assert redacted.penalties == redacted.review.history.penalties == {"a": 5}


def test_guess_of_a_standing_cannot_be_tested_against_the_signed_summary(pool_and_report):
    report = replace(pool_and_report[1], standings={"b": Standing(abandoned_count=1, last_offense_round=1)})
    redacted = build_open_report(report)
    guessed = replace(
        redacted, standings=report.standings, submissions=(report.submissions[0], redacted.submissions[1])
    )
    assert EntryIndex(guessed).build_summary() != EntryIndex(report).build_summary()


def test_replay_lists_a_redacted_report_as_not_checked(pool_and_report):
    summary = run_replay(pool_and_report[0].sites["a"].store.directory, "--first-round=2")
    assert "1 redacted reports" in str(summary["unchecked"])


def test_redacted_report_with_another_penalty_of_the_site_fails_the_replay(pool_and_report, monkeypatch):
    pool, report = pool_and_report

    async def get_forged_report(*_):
        review = replace(report.review, history=replace(report.review.history, penalties={"a": 1}))
        return replace(build_open_report(report), penalties={"a": 1}, review=review)

    monkeypatch.setattr(PoolClient, "get_open_report", get_forged_report)
    with pytest.raises(IntegrityError, match="the site's entry: penalty"):
        run_replay(pool.sites["a"].store.directory, "--first-round=2")


def test_replay_lists_the_deltas_of_an_open_round_that_the_nodes_failed_to_evaluate(pool_and_report, monkeypatch):
    pool, report = pool_and_report
    verdict = Verdict(Refusal(Reason.EVALUATION_FAILED, "the payload is unreadable"))
    signed = report.submissions[1].commitment
    commitment = replace(signed, message=replace(signed.message, participant="c"))

    async def fetch_extended_report(*_):
        return replace(report, submissions=(*report.submissions, Submission(commitment, (), verdict, 0))), False

    monkeypatch.setattr("coframe.replay.site_replay.fetch_open_report", fetch_extended_report)
    unchecked = run_replay(pool.sites["a"].store.directory, "--first-round=2")["unchecked"]
    assert "1 deltas of round 2, which the nodes failed to evaluate" in unchecked


def test_site_replays_the_round_after_an_open_round_with_a_deleted_delta(tmp_path, fixed_secrets, monkeypatch):
    monkeypatch.setattr("coframe.replay.verification.MIN_DELTAS_FOR_PROCESSES", 0)
    with start_pool(tmp_path, create_definition(20, 2)) as pool:
        for name in ("a", "b", "c"):
            pool.add_site(name)
            pool.sites[name].options = SiteOptions(disclosure_limits=DisclosurePolicy(allow_open_deltas=True))
        pool.run_command("configure", *OPEN_GATES, "--set=delta_access=open")
        payload = pool.run_round().submissions[1].commitment.message.payload
        pool.run_round()
        (path,) = (tmp_path / "pool").rglob(f"submission/1/{payload.digest}*")
        path.unlink()
        for thread_count in (1, 2):
            unchecked = run_replay(pool.sites["a"].store.directory, f"--threads={thread_count}")["unchecked"]
            assert "the open deltas of 1 rounds, which the pool has deleted" in unchecked
            assert "the verdicts on 2 deltas of other sites" in str(unchecked)


def test_site_replays_a_round_with_deleted_deltas_while_one_node_is_down(pool_and_report, monkeypatch):
    send_request = Attempt.send_request

    async def refuse_submissions(attempt, request):
        if request.target.startswith("/v1/blobs/submission/1/"):
            raise UnavailableError("cannot rebuild the submission blob: 2 of 3 nodes answered, with 0 pieces")
        return await send_request(attempt, request)

    monkeypatch.setattr(Attempt, "send_request", refuse_submissions)
    unchecked = run_replay(pool_and_report[0].sites["a"].store.directory, "--threads=1")["unchecked"]
    assert "the verdicts on 1 of the site's deltas, which the pool has deleted" in unchecked
