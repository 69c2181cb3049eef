from functools import cache

import pytest

from coframe.formats import get_round_format
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.members import Member, Standing
from coframe.protocol.rounds import Commitment, Refusal, ReportSummary, Submission, Verdict
from coframe.protocol.signatures import SigningKey
from coframe.protocol.standings import EXCUSAL_INTERVAL_ROUNDS, ROUND_TIMEOUT_ALLOWANCE, apply_late_audits, is_suspended

MEMBER = Member("site")


@cache
def create_submission(name, reason):
    commitment = SigningKey(bytes(32)).sign_message(Commitment(1, "0" * 64, 0, name, "0" * 64, 1, "0" * 64))
    return Submission(commitment, (), Verdict(reason and Refusal(reason, "")), 0)


def apply_verdicts(reasons_by_round, version=2, other_reasons=()):
    """``other_reasons`` has the verdict of each other site, which is the same in every round."""
    standings, others = {}, [create_submission(f"other{index}", reason) for index, reason in enumerate(other_reasons)]
    for round_number, reason in reasons_by_round.items():
        submissions = [*others, create_submission("site", reason)]
        standings = get_round_format(version).records.update_standings(standings, round_number, submissions)
    return standings.get("site")


def count_withheld_answers(version, choose_reason, round_count=10_000):
    """Count the refused deltas of a site that submits whenever it is not suspended."""
    standings, draw_count, rules = {}, 0, get_round_format(version).records
    for number in range(1, round_count + 1):
        if not is_suspended(MEMBER, standing := standings.get("site"), number):
            reason = choose_reason(standing or Standing(), number)
            submissions = [create_submission("other", None), create_submission("site", reason)]
            standings, draw_count = rules.update_standings(standings, number, submissions), draw_count + bool(reason)
    return draw_count


def list_suspended_rounds(standing, member=MEMBER):
    return [number for number in range(standing.last_offense_round + 1, 500) if is_suspended(member, standing, number)]


def test_each_failed_audit_doubles_the_suspension():
    assert list_suspended_rounds(apply_verdicts({1: Reason.AUDIT_FAILED})) == [2, 3, 4, 5]
    standing = apply_verdicts({1: Reason.AUDIT_FAILED, 6: None, 7: Reason.AUDIT_FAILED})
    assert list_suspended_rounds(standing) == list(range(8, 16))


def test_third_abandoned_audit_suspends_in_version_1():
    verdicts = {1: Reason.AUDIT_TIMEOUT, 2: None, 3: Reason.AUDIT_TIMEOUT, 4: None}
    assert list_suspended_rounds(apply_verdicts(verdicts, 1)) == []
    assert list_suspended_rounds(apply_verdicts(verdicts | {5: Reason.AUDIT_TIMEOUT}, 1)) == [6, 7, 8, 9]


def test_second_abandoned_audit_suspends_even_between_honest_rounds():
    verdicts = {1: Reason.AUDIT_TIMEOUT, 2: None}
    assert list_suspended_rounds(apply_verdicts(verdicts)) == []
    assert list_suspended_rounds(apply_verdicts(verdicts | {3: Reason.AUDIT_TIMEOUT})) == [4, 5, 6, 7]


def test_a_daily_abandoned_audit_is_free_only_in_version_1():
    verdicts = dict.fromkeys([1, 100, 200], Reason.AUDIT_TIMEOUT)
    assert list_suspended_rounds(apply_verdicts(verdicts, 1)) == []
    assert list_suspended_rounds(apply_verdicts(verdicts)) == [201, 202, 203, 204]


def test_rare_abandoned_audits_never_suspend():
    assert apply_verdicts(dict.fromkeys(range(1, 20_000, 769), Reason.AUDIT_TIMEOUT)).suspension_count == 0


def test_an_audit_that_the_coordinator_cut_short_is_no_offense():
    assert apply_verdicts(dict.fromkeys(range(1, 9), Reason.LATE)) is None


def test_gate_refusal_is_no_offense():
    assert apply_verdicts({1: Reason.RESIDUAL_LIMIT, 2: Reason.VALIDATION_LIMIT}) is None


def test_reinstatement_lifts_only_earlier_offenses():
    member = Member("site", reinstated_round=2)
    assert list_suspended_rounds(apply_verdicts({1: Reason.AUDIT_FAILED}), member) == []
    assert list_suspended_rounds(apply_verdicts({1: Reason.AUDIT_FAILED, 3: Reason.AUDIT_FAILED}), member)[0] == 4


def test_forged_probe_embedding_suspends_from_version_3():
    assert apply_verdicts({1: Reason.PROBE_MISMATCH}, 3) == apply_verdicts({1: Reason.AUDIT_FAILED}, 3)


def test_round_timeouts_count_as_abandoned_audits_after_the_allowance():
    verdicts = dict.fromkeys(range(1, ROUND_TIMEOUT_ALLOWANCE + 1), Reason.ROUND_TIMEOUT)
    assert apply_verdicts(verdicts, 4, [None]) == Standing(timeouts_expire_round=1 + 16 * 96)
    verdicts |= {17: Reason.ROUND_TIMEOUT, 18: None}
    assert list_suspended_rounds(apply_verdicts(verdicts, 4, [None])) == []
    assert list_suspended_rounds(apply_verdicts(verdicts | {19: Reason.ROUND_TIMEOUT}, 4, [None])) == [20, 21, 22, 23]


def test_round_timeouts_within_the_allowance_leave_the_first_offense_excused():
    assert apply_verdicts({1: Reason.ROUND_TIMEOUT, 2: Reason.AUDIT_TIMEOUT}, 4, [None]).suspension_count == 0


def test_daily_round_timeout_is_never_an_offense():
    verdicts = dict.fromkeys(range(1, 20_000, EXCUSAL_INTERVAL_ROUNDS), Reason.ROUND_TIMEOUT)
    assert apply_verdicts(verdicts, 4, [None]).last_offense_round == 0


@pytest.mark.parametrize("other_reasons", [[], [None, Reason.ROUND_TIMEOUT], [Reason.EVALUATION_FAILED]])
def test_round_timeout_is_free_if_the_round_accepts_less_than_half_of_its_deltas(other_reasons):
    assert apply_verdicts(dict.fromkeys(range(1, 100), Reason.ROUND_TIMEOUT), 4, other_reasons) is None


@pytest.mark.parametrize("accepted_count", [1, 2])
def test_summary_gives_a_site_the_standing_of_the_whole_report(accepted_count):
    reasons = [None] * accepted_count + [Reason.ROUND_TIMEOUT] * (3 - accepted_count)
    summary, submissions = ReportSummary("0" * 64, 4, accepted_count), [create_submission("site", Reason.ROUND_TIMEOUT)]
    standings = get_round_format(4).records.update_standings({}, 1, submissions, summary)
    assert standings.get("site") == apply_verdicts({1: Reason.ROUND_TIMEOUT}, 4, reasons)
    assert bool(standings) == (accepted_count == 2)


def time_out_within_allowance(standing, round_number):
    is_free = (standing.timeouts_expire_round or 0) - round_number <= 15 * EXCUSAL_INTERVAL_ROUNDS
    return Reason.ROUND_TIMEOUT if is_free else None


@pytest.mark.parametrize(
    "choose_reason",
    [
        lambda *_: Reason.ROUND_TIMEOUT,
        lambda _, number: Reason.ROUND_TIMEOUT if number % 10 == 0 else None,
        lambda _, number: Reason.ROUND_TIMEOUT if number % 16 else Reason.AUDIT_TIMEOUT,
        time_out_within_allowance,
    ],
    ids=["always", "between accepted deltas", "between offenses", "within the allowance"],
)
def test_withheld_answers_are_bounded(choose_reason):
    """docs/threat-model.md allows 120 within the allowance and 16 excused offenses. 12 suspensions last longer."""
    assert ROUND_TIMEOUT_ALLOWANCE < count_withheld_answers(4, choose_reason) <= 120 + 16 + 12


def test_forger_that_also_delays_most_other_audits_is_suspended():
    other_reasons = [None, Reason.ROUND_TIMEOUT, Reason.ROUND_TIMEOUT]
    assert apply_verdicts(dict.fromkeys(range(1, 4), Reason.ROUND_TIMEOUT), 6, other_reasons).suspension_count == 1


@pytest.mark.parametrize("period", [1, 2, 10, 97, 400, 769, 770])
@pytest.mark.parametrize("reason", [Reason.ROUND_TIMEOUT, Reason.AUDIT_TIMEOUT])
def test_withheld_answers_have_no_allowance_in_version_6(period, reason):
    """docs/threat-model.md allows 16 excused offenses, 12 suspensions and one owed audit."""
    assert 10 < count_withheld_answers(6, lambda _, number: None if number % period else reason) <= 16 + 12 + 1


@pytest.mark.parametrize("reason", [Reason.ROUND_TIMEOUT, Reason.AUDIT_TIMEOUT])
def test_late_audit_restores_the_standing_before_its_timeout(reason):
    before = apply_verdicts({1: Reason.AUDIT_FAILED}, 6)
    after = apply_verdicts({1: Reason.AUDIT_FAILED, 6: reason}, 6)
    assert is_suspended(MEMBER, after, 7) == (reason is Reason.AUDIT_TIMEOUT)
    assert apply_late_audits({"site": after}, ["site"]) == {"site": before}
    with pytest.raises(IntegrityError, match="no timeout_round"):
        apply_late_audits({"site": before}, ["site"])
