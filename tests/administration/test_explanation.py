from msgspec.structs import replace

from coframe.protocol.errors import Reason
from coframe.protocol.rounds import Refusal, Verdict
from coframe.replay.explanation import explain_round
from tests.administration.synthetic_reports import build_report, build_verdict

HONEST = {f"honest {index}": build_verdict(0.01 + 0.001 * index) for index in range(9)}


def test_ordinary_round_names_no_cause() -> None:
    assert explain_round(build_report(2, HONEST), build_report(1, HONEST)).causes == []


def test_harm_is_ranked_by_its_share_of_the_update() -> None:
    refused = Verdict(Refusal(Reason.AUDIT_FAILED, "forged"))
    verdicts = HONEST | {"damped": build_verdict(0.4, weight=32), "full": build_verdict(0.2), "forger": refused}
    explanation = explain_round(build_report(1, verdicts))
    assert [cause.site for cause in explanation.causes] == ["full", "damped"]
    assert [item.site for item in explanation.contributions[:2]] == ["full", "damped"]
    last = explanation.contributions[-1]
    assert (last.site, last.reason, last.message, last.effect) == ("forger", "audit_failed", "forged", None)


def test_outlier_that_the_gates_damped_still_comes_first() -> None:
    explanation = explain_round(build_report(1, HONEST | {"damped": build_verdict(0.1, weight=1)}))
    first, second, *_ = explanation.contributions
    assert (first.site, second.site) == ("damped", "honest 8")
    assert first.effect < second.effect


def test_large_harmful_minority_does_not_hide_itself() -> None:
    increases = [-0.012, -0.008, -0.004, 0.0, 0.004, 0.008, 0.012, 0.05, 0.055, 0.06]
    report = build_report(1, {str(index): build_verdict(increase) for index, increase in enumerate(increases)})
    assert [cause.site for cause in explain_round(report).causes] == ["9", "8", "7"]


def test_causes_that_are_not_sites() -> None:
    report = build_report(5, dict(list(HONEST.items())[:3]))
    report = replace(report, record=replace(report.record, base_revision=1))
    explanation = explain_round(report, build_report(4, HONEST), ["recipe.local_steps from 500 to 5"])
    assert [cause.kind for cause in explanation.causes] == ["revert", "configuration", "participation"]


def test_round_without_deltas() -> None:
    explanation = explain_round(build_report(1, {}))
    assert (explanation.summary.accepted_count, explanation.summary.median_residual) == (0, None)
