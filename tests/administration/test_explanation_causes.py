"""`pool explain` names no honest site, and takes a round's causes from stored records."""

from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from coframe.node.dashboard.round_index import RoundIndex
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.error_reports import HeldOutScore
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import Q16_ONE, Comparison, GateConfig, GateHistory, IncreaseGate, RoundReview
from coframe.protocol.members import Roster, Standing
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.rounds import ZERO_DIGEST, Refusal, RefusedAttempt, RoundReport
from coframe.protocol.site_errors import assess_scores
from coframe.replay.explanation import Explanation, explain_round
from coframe.replay.round_facts import RecordSource, RoundFacts, fetch_round_facts
from coframe.simulation.genesis import create_open_config
from tests.administration.synthetic_reports import build_report, build_verdict

HONEST = {f"site {index}": build_verdict(0.001 * index) for index in range(10)}
POISONED = HONEST | {f"site {index}": build_verdict(0.09 + 0.001 * index) for index in range(3, 10)}
HARMFUL_SITES = [f"site {index}" for index in range(9, 2, -1)]


async def explain_last_round(reports: Sequence[RoundReport], rosters: Sequence[Collection[str]]) -> Explanation:
    """``reports`` and ``rosters`` are those of the rounds from 1 on."""
    messages, stored_reports = {reports[0].record.config: create_open_config(MODEL_PRESETS["small"], Recipe())}, {}
    for number, (report, names) in enumerate(zip(reports, rosters, strict=True), 1):
        blob = describe_blob(BlobKind.RECORD, number, b"roster")
        messages[blob] = Roster(dict.fromkeys(names, ZERO_DIGEST))
        stored_reports[number] = replace(report, record=replace(report.record, roster=blob))
    source = RecordSource(
        AsyncMock(side_effect=lambda blob, _: messages[blob]),
        AsyncMock(side_effect=lambda number: stored_reports[number].revision),
        AsyncMock(side_effect=stored_reports.get),
        AsyncMock(return_value=[]),
        AsyncMock(return_value=[]),
    )
    return explain_round(await fetch_round_facts(source, stored_reports[len(reports)]))


def list_cause_sites(explanation: Explanation) -> list[str | None]:
    return [cause.site for cause in explanation.causes]


def remove_site(verdicts: Mapping, name: str) -> dict:
    return {site: verdict for site, verdict in verdicts.items() if site != name}


def add_group(report: RoundReport, names: Collection[str]) -> RoundReport:
    comparisons = {site: Comparison(1 << 16, 0, 64 if site in names else 256) for site in HONEST}
    return replace(report, review=RoundReview(comparisons, GateHistory()))


def skip_round(report: RoundReport) -> RoundReport:
    return replace(report, revision=None, metrics=None, skip=Refusal(Reason.BELOW_QUORUM, "too few"))


async def test_site_that_missed_the_base_round_has_not_joined() -> None:
    reports = [build_report(1, remove_site(HONEST, "site 0")), build_report(2, POISONED, 0.1)]
    assert list_cause_sites(await explain_last_round(reports, [HONEST, HONEST])) == HARMFUL_SITES


async def test_outlier_that_missed_the_base_round_is_not_called_new() -> None:
    reports = [build_report(1, remove_site(HONEST, "site 0")), build_report(2, HONEST | {"site 0": build_verdict(0.2)})]
    (cause,) = (await explain_last_round(reports, [HONEST, HONEST])).causes
    assert cause.site == "site 0" and "new" not in cause.description


async def test_honest_new_site_is_not_named_beside_a_harmful_majority() -> None:
    earlier = remove_site(HONEST, "site 0")
    explanation = await explain_last_round(
        [build_report(1, earlier), build_report(2, POISONED, 0.1)], [earlier, HONEST]
    )
    assert list_cause_sites(explanation) == HARMFUL_SITES


async def test_harmful_majority_of_new_sites_is_named_without_an_honest_new_site() -> None:
    earlier = {name: HONEST[name] for name in ("site 1", "site 2")}
    explanation = await explain_last_round(
        [build_report(1, earlier), build_report(2, POISONED, 0.1)], [earlier, HONEST]
    )
    (cause,) = explanation.causes
    assert cause.description.endswith(": " + ", ".join(f"site {index}" for index in range(3, 10)))


def list_named_sites(increases: Sequence[float], error_change: float) -> list[str | None]:
    verdicts = {f"site {index}": build_verdict(increase) for index, increase in enumerate(increases)}
    causes = explain_round(RoundFacts(build_report(1, verdicts, error_change))).causes
    return [cause.site for cause in causes if cause.kind == "site"]


def test_weakest_honest_delta_is_no_cause() -> None:
    """The values are those of a round of ``benchmarks.administration.explain_ranking --seed 3``."""
    assert list_named_sites([-0.001, -0.0007, 0.0004, 0.0008, 0.0041, 0.0044, 0.0142], 0.0055) == []


@pytest.mark.xfail(
    strict=True,
    reason="explain-thresholds: one round cannot tell weak harm from an honest delta",
    raises=AssertionError,
)
def test_weakly_harmful_delta_is_named() -> None:
    """From the same run. The last site negates half or more of its actions."""
    assert list_named_sites([0.0006, 0.002, 0.003, 0.0036, 0.0132], 0.0182) == ["site 4"]


@pytest.mark.xfail(
    strict=True,
    reason="error-reports-miss-sites: the margins that spare healthy sites hide these",
    raises=AssertionError,
)
@pytest.mark.parametrize(("held_out", "training"), [(0.70, 0.70), (1.2, 0.45)], ids=["rotated_camera", "memorized"])
def test_site_where_the_model_is_worse_has_a_finding(held_out: float, training: float) -> None:
    score = HeldOutScore(1, *(round(ratio * Q16_ONE) for ratio in (held_out, held_out, training, 0.45)))
    assert assess_scores("site", [score]).finding is not None


def test_one_site_is_no_coalition() -> None:
    explanation = explain_round(RoundFacts(add_group(build_report(1, HONEST), ["site 9"])))
    assert (explanation.coalition, explanation.causes, explanation.notes) == ([], [], [])


def test_honest_minority_is_no_cause_of_a_regression() -> None:
    report = add_group(build_report(1, POISONED, 0.1), ["site 0", "site 1", "site 2"])
    assert [cause.kind for cause in explain_round(RoundFacts(report)).causes] == ["unknown"]


def test_group_is_no_cause_of_a_round_below_the_quorum() -> None:
    report = skip_round(add_group(build_report(1, HONEST), ["site 8", "site 9"]))
    assert explain_round(RoundFacts(report, roster=HONEST)).causes == []


async def test_skipped_round_takes_suspensions_from_its_report() -> None:
    standings = {"site 1": Standing(1, 0, 1, 5), "site 3": Standing(1, 0, 2, 6)}
    skipped = replace(skip_round(build_report(2, {"site 3": HONEST["site 3"]})), standings=standings)
    roster = ["site 3", "site 4"]
    explanation = await explain_last_round([build_report(1, HONEST), skipped], [["site 1", "site 2", *roster], roster])
    assert [(cause.site, cause.description) for cause in explanation.causes] == [
        (None, "revoked or invited again, so not on the roster: site 2"),
        (None, "suspended, so not on the roster: site 1"),
        ("site 4", "on the roster, but saved no delta"),
    ]


async def test_refusal_four_rounds_late_stays_in_the_round_that_it_missed(tmp_path: Path) -> None:
    others, attempt = remove_site(HONEST, "site 0"), RefusedAttempt("site 0", Refusal(Reason.LATE, "closed"), 1)
    reports = [build_report(number, others) for number in range(1, 6)]
    reports[-1] = replace(reports[-1], refused_attempts=(attempt,))
    explanation = await explain_last_round(reports, [HONEST] * 5)
    assert (explanation.summary.refusals, explanation.absent_sites) == ({}, ["site 0"])
    assert explanation.notes == ["During this round, site 0 was refused for round 1: late."]
    index = RoundIndex(tmp_path / "index")
    for report in (*reports[:-1], replace(build_report(5, HONEST), refused_attempts=(attempt,))):
        index.add_report(report)
    assert {number: item.reason for number, item in index.get_site_history("site 0").items()} == {1: "late", 5: None}


async def test_harmful_majority_of_old_sites_is_named() -> None:
    explanation = await explain_last_round([build_report(1, HONEST), build_report(2, POISONED, 0.1)], [HONEST, HONEST])
    assert list_cause_sites(explanation) == HARMFUL_SITES
    assert "7 of 10 deltas exceed +0.024, which is far above the deltas of round 1" in explanation.causes[0].description


def test_majority_that_was_harmful_in_the_base_round_too_is_named() -> None:
    gate = IncreaseGate(full_weight_limit=Q16_ONE // 200)
    gates = GateConfig(one_step=gate, five_step=gate)
    facts = RoundFacts(build_report(2, POISONED, 0.1), build_report(1, POISONED), gates=gates)
    assert list_cause_sites(explain_round(facts)) == HARMFUL_SITES
    assert explain_round(facts._replace(report=build_report(2, POISONED))).causes == []  # No regression.


async def test_no_site_is_named_if_every_delta_is_harmful() -> None:
    harmful = dict.fromkeys(HONEST, build_verdict(0.094))
    explanation = await explain_last_round([build_report(1, HONEST), build_report(2, harmful, 0.1)], [HONEST, HONEST])
    (cause,) = explanation.causes
    assert cause.kind == "unknown" and "+0.094 error at the gate, which was +0.005 in round 1" in cause.description


def test_damped_delta_names_its_gate() -> None:
    verdict = build_verdict(0.001, weight=4)
    report = build_report(1, {"site": replace(verdict, measurements=replace(verdict.measurements, shrinkage=3342))})
    report = replace(report, record=replace(report.record, version=FORMAT_VERSION))
    gates = GateConfig(one_step=IncreaseGate(0, 131), shrinkage=IncreaseGate(1114, 371))
    (item,) = explain_round(RoundFacts(report, gates=gates)).contributions
    assert "the relative shrinkage of the latents is 0.0510, and full weight ends at 0.0170" in item.message
