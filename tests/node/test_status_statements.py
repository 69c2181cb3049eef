"""Statements of the status, the pages and the metrics about organizations, withheld revisions and growths."""

import re
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from coframe.cli.pool import explain as explain_command
from coframe.cli.pool import status as status_command
from coframe.node.dashboard.metrics import render_metrics
from coframe.node.dashboard.pages import OpenRound, Pages
from coframe.node.dashboard.round_index import RoundIndex
from coframe.node.recovery.promises import PromiseCounter
from coframe.node.recovery.status import _add_missing, describe_recovery
from coframe.protocol.gate_config import FULL_WEIGHT, GateHistory, RoundReview
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.rounds import ZERO_DIGEST
from coframe.protocol.witnesses import WitnessChange, choose_witnesses, find_missing_promises
from coframe.replay.explanation import explain_round, summarize_round
from coframe.replay.round_facts import RoundFacts
from tests.administration.synthetic_reports import build_report, build_verdict
from tests.administration.test_dashboard_statements import LIVE_ROUND, STATUS, build_member

VERDICTS = {"north": build_verdict(0.01)}
REPORTS = [build_report(1, VERDICTS, -0.1), build_report(2, VERDICTS, -0.2)]
WITHHELD_STATUS = replace(STATUS, withheld_revision=2, last_ended_round=summarize_round(REPORTS[1], []))


@pytest.fixture
def pages(tmp_path):
    index = RoundIndex(tmp_path / "index")
    for report in REPORTS:
        index.add_report(report)
    return Pages(index, ZERO_DIGEST, 0)


@pytest.mark.parametrize(("count", "expected"), [(2, "below the quorum"), (3, "for time that the nodes cost")])
def test_cause_of_an_extension_counts_organizations(pages, count, expected):
    live = replace(LIVE_ROUND, age_s=70, quorum=3, accepted_count=3, accepted_organization_count=count)
    assert f"past the deadline, {expected}" in pages.render_live_round(live, [])


def test_waiting_pool_names_the_sites_that_count_only_together():
    organizations = {"a": "ab", "b": "ab", "c": "c", "d": "d", "e": "e"}
    changes = [WitnessChange(1, choose_witnesses(organizations, 3, organizations))]
    missing, counter = find_missing_promises(changes, 1, (), False), PromiseCounter(changes, 1, [], Mock())
    status = replace(_add_missing(RecoveryStatus("recovering"), missing, counter), retired_sites=())
    expected = "at least 3 more of these sites: a, b, c, d, e. An organization counts only with all its sites (a, b)."
    assert expected in describe_recovery(status)
    assert "an administrator can see. An organization counts only with all its sites." in describe_recovery(
        status, True
    )
    assert status.remove_names().pending_groups == ()


def test_tiles_show_only_the_final_revision(pages):
    page = pages.render_overview(WITHHELD_STATUS)
    assert re.search(r'Validation error</h2><div class="value">([0-9.]+)', page)[1] == "0.300"
    for text in (page, pages.render_rounds(2)):
        assert re.findall(r"revision (\d), <span[^>]*>withheld", text) == ["2"]
    assert "revision 2, withheld</h1>" in pages.render_round(explain_round(RoundFacts(REPORTS[1])), None, 2)


def test_status_command_does_not_call_a_withheld_revision_published(monkeypatch, capsys, tmp_path):
    monkeypatch.setattr(status_command, "run_with_client", lambda *_, **__: WITHHELD_STATUS)
    status_command.show_status(tmp_path, as_json=False)
    assert "Round 2 computed revision 2, which is withheld:" in capsys.readouterr().out


def test_withheld_revision_is_not_counted_as_a_skipped_round():
    lines = render_metrics({}, None, WITHHELD_STATUS, []).decode().splitlines()
    assert 'coframe_rounds_total{outcome="skipped"} 0.0' in lines
    assert 'coframe_rounds_total{outcome="published"} 1.0' in lines


@pytest.mark.parametrize(
    ("base_version", "expected_heading", "expected_kinds"),
    [
        (1, "Not comparable with earlier revisions", ["conversion", "configuration"]),
        (6, "Likely causes of the regression", ["configuration"]),
    ],
)
def test_only_a_conversion_from_version_1_excuses_a_regression(base_version, expected_heading, expected_kinds):
    report = build_report(3, VERDICTS, 0.1)
    record = replace(report.record, base_weights=replace(report.record.base_weights, round_number=3))
    changes = ["model.hidden_width from 64 to 128"]
    explanation = explain_round(RoundFacts(replace(report, record=record), None, changes, base_version=base_version))
    assert explanation.causes_heading == expected_heading
    assert [cause.kind for cause in explanation.causes] == expected_kinds


def test_explanation_lists_the_fills(pages, capsys):
    review = RoundReview({}, GateHistory(), fill_weights={"east": FULL_WEIGHT // 4, "south": FULL_WEIGHT})
    explanation = explain_round(RoundFacts(replace(REPORTS[1], review=review)))
    assert list(explanation.fill_weights.items()) == [("south", 1), ("east", 0.25)]
    explain_command._print_explanation(explanation)
    assert re.search(r"east\W+0\.250", capsys.readouterr().out)
    assert re.search(r'id="fills".*east.*0\.250', pages.render_round(explanation), re.DOTALL)


def test_site_pages_show_the_organization(pages):
    member, open_round = replace(build_member("north"), organization="Nordlager"), OpenRound(3, [])
    assert "Nordlager" in pages.render_site(member, open_round)
    assert "Nordlager" in pages.render_sites([member], open_round, "", "")


def test_site_that_never_joined_has_missed_no_round(pages):
    assert 'id="missed"' not in pages.render_site(build_member("west", "invited"), OpenRound(3, []))
    assert 'id="missed"' in pages.render_site(build_member("west"), OpenRound(3, []))
