from coframe.formats import get_round_format
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member
from coframe.protocol.rounds import Commitment, Refusal, Submission, Verdict
from coframe.protocol.signatures import SigningKey
from coframe.protocol.standings import is_suspended

MEMBER = Member("site")


def apply_verdicts(reasons_by_round, version=2):
    standings = {}
    for round_number, reason in reasons_by_round.items():
        commitment = SigningKey(bytes(32)).sign_message(
            Commitment(round_number, "0" * 64, 0, "site", "0" * 64, 1, "0" * 64)
        )
        submission = Submission(commitment, (), Verdict(reason and Refusal(reason, "")), 0)
        standings = get_round_format(version).records.update_standings(standings, round_number, [submission])
    return standings.get("site")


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
