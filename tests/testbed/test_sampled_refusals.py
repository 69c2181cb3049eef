"""The checker judges the forgers that can pass an audit by chance against their bound."""

from types import SimpleNamespace

import pytest

from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.errors import Reason
from coframe.testbed.checker import check_sampled_refusals, compute_tail_probability
from coframe.testbed.forgers.behaviors import compute_pass_probability
from coframe.testbed.workload import Behavior


def list_violations(behavior: Behavior, accepted_count: int, refused_count: int, reason: Reason) -> list[str]:
    refusals = [None] * accepted_count + [SimpleNamespace(reason=reason)] * refused_count
    commitment = SimpleNamespace(message=SimpleNamespace(participant="forger"))
    submissions = [SimpleNamespace(commitment=commitment, verdict=SimpleNamespace(refusal=item)) for item in refusals]
    config = SimpleNamespace(audit=AuditPolicy())
    rounds = [SimpleNamespace(report=SimpleNamespace(submissions=[item]), config=config) for item in submissions]
    return list(check_sampled_refusals(rounds, {"forger": SimpleNamespace(behavior=behavior, strength=None)}))


@pytest.mark.parametrize(
    ("behavior", "accepted_count", "is_violation"),
    [
        (Behavior.CHOSEN_COLUMNS, 1, False),
        (Behavior.CHOSEN_COLUMNS, 6, False),
        (Behavior.CHOSEN_COLUMNS, 7, True),
        (Behavior.COVARIANCE_JUMP, 2, False),
        (Behavior.COVARIANCE_JUMP, 3, True),
    ],
)
def test_passes_among_60_audits(behavior: Behavior, accepted_count: int, is_violation: bool) -> None:
    assert bool(list_violations(behavior, accepted_count, 60 - accepted_count, Reason.AUDIT_FAILED)) == is_violation


def test_refusals_for_another_reason_excuse_no_pass() -> None:
    assert "2 of 2 audited deltas" in list_violations(Behavior.CHOSEN_COLUMNS, 2, 58, Reason.LATE)[0]


def test_a_forgery_of_most_weights_may_never_pass() -> None:
    assert compute_pass_probability(Behavior.SIGN_FLIP, AuditPolicy()) == 0


def test_tail_probability() -> None:
    assert compute_tail_probability([0.5, 0.5, 0.1], 2) == pytest.approx(0.25 + 0.5 * 0.1)
