from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from coframe.node.dashboard.round_index import RoundIndex
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import Comparison, GateHistory, RoundReview
from coframe.protocol.members import Roster
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Refusal, RefusedAttempt, Verdict
from coframe.replay import explanation as explanations
from coframe.replay.contributions import convert_verdict
from coframe.replay.round_facts import RecordSource, RoundFacts, fetch_round_facts
from coframe.simulation.genesis import create_open_config
from tests.administration.synthetic_reports import build_report, build_verdict

HONEST = {f"honest {index}": build_verdict(0.01 + 0.001 * index) for index in range(9)}


def explain_round(*facts, **named_facts) -> explanations.Explanation:
    return explanations.explain_round(RoundFacts(*facts, **named_facts))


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
    report = build_report(1, {str(index): build_verdict(increase) for index, increase in enumerate(increases)}, 0.03)
    assert [cause.site for cause in explain_round(report).causes] == ["9", "8", "7"]


def test_causes_that_are_not_sites() -> None:
    report = build_report(5, dict(list(HONEST.items())[:3]))
    report = replace(report, record=replace(report.record, base_revision=1))
    explanation = explain_round(report, build_report(4, HONEST), ["recipe.local_steps from 500 to 5"])
    assert [cause.kind for cause in explanation.causes] == ["configuration", "participation"]
    assert explanation.notes == ["After a revert: the round started from revision 1, not 4."]


def test_round_without_deltas() -> None:
    explanation = explain_round(build_report(1, {}))
    assert (explanation.summary.accepted_count, explanation.summary.median_residual) == (0, None)


def test_one_harmful_site_of_four_is_named() -> None:
    verdicts = {str(index): build_verdict(increase) for index, increase in enumerate([0.001, -0.004, 0.05, 0.006])}
    assert [cause.site for cause in explain_round(build_report(1, verdicts, 0.02)).causes] == ["2"]


def test_round_below_the_quorum_names_only_the_absent_and_the_refused() -> None:
    report = build_report(1, HONEST | {"outlier": build_verdict(0.5)})
    report = replace(report, revision=None, metrics=None, skip=Refusal(Reason.BELOW_QUORUM, "10 of 12"))
    late = convert_verdict("slow", Verdict(Refusal(Reason.LATE, "closed")))
    explanation = explain_round(report, roster=[*HONEST, "outlier", "slow", "silent"], attempts=[late])
    assert [(cause.kind, cause.site) for cause in explanation.causes] == [("absence", "silent"), ("refusal", "slow")]
    assert explanation.causes_heading == "Why the round was skipped"
    assert {item.outcome for item in explanation.contributions} == {"unused", "refused"}
    assert explanation.summary.refusals == {"late": 1}


def test_skip_names_the_revocations_that_caused_it() -> None:
    report = build_report(2, {"honest 0": build_verdict(0.01)})
    report = replace(report, revision=None, metrics=None, skip=Refusal(Reason.BELOW_QUORUM, "1 of 3"))
    roster = ["honest 0", "honest 1"]
    causes = explain_round(report, build_report(1, HONEST), roster=roster, base_roster=[*roster, "honest 2"]).causes
    assert [(cause.site, cause.description) for cause in causes] == [
        (None, "revoked or invited again, so not on the roster: honest 2"),
        ("honest 1", "on the roster, but saved no delta"),
    ]


@pytest.mark.parametrize("listing_round", [2, 3, 4])
async def test_late_delta_is_in_the_same_round_on_every_page(listing_round: int, tmp_path: Path) -> None:
    reports = {number: build_report(number, HONEST) for number in range(1, 6)}
    attempt = RefusedAttempt("slow", Refusal(Reason.LATE, "closed"), 1)
    reports[listing_round] = replace(reports[listing_round], refused_attempts=(attempt,))
    config = create_open_config(MODEL_PRESETS["small"], Recipe())
    source = RecordSource(
        AsyncMock(side_effect=lambda _, message_type: config if message_type is PoolConfig else Roster({})),
        AsyncMock(return_value=reports[1].revision),
        AsyncMock(side_effect=reports.get),
        AsyncMock(return_value=[]),
        AsyncMock(return_value=[]),
    )
    index = RoundIndex(tmp_path / "index")
    for report in reports.values():
        index.add_report(report)
    late_rounds = [number for number, report in reports.items() if (await fetch_round_facts(source, report)).attempts]
    assert late_rounds == list(index.get_site_history("slow")) == [1]


def test_harmful_new_sites_are_named_and_a_new_deadline_is_not() -> None:
    report = build_report(2, HONEST | {f"new {index}": build_verdict(0.07) for index in range(3)}, 0.02)
    causes = explain_round(
        report, build_report(1, HONEST), ["rounds.deadline_s from 60 to 90"], base_roster=HONEST
    ).causes
    assert [cause.site for cause in causes] == ["new 0", "new 1", "new 2"]
    assert causes[0].description.endswith("new in this round")


def test_regression_after_a_revert_has_no_known_cause() -> None:
    report = build_report(5, HONEST, 0.02)
    report = replace(report, record=replace(report.record, base_revision=1))
    assert [cause.kind for cause in explain_round(report, build_report(1, HONEST)).causes] == ["unknown"]


def test_damped_delta_has_its_weight_and_a_remedy() -> None:
    (item,) = explain_round(build_report(1, {"site": build_verdict(0.1, weight=1)})).contributions
    assert item.describe_outcome().startswith("damped: weight 0.004")
    assert "coframe data preview" in item.message


def test_group_of_the_spectral_filter_is_named() -> None:
    comparisons = {site: Comparison(1 << 16, 0, 64 if site > "honest 6" else 256) for site in HONEST}
    explanation = explain_round(replace(build_report(1, HONEST, 0.03), review=RoundReview(comparisons, GateHistory())))
    assert explanation.coalition == ["honest 7", "honest 8"]
    assert [cause.kind for cause in explanation.causes] == ["coalition"]
    assert "honest 7, honest 8." in explanation.causes[0].description
