"""The placeholder report of a round that a restore has lost has a skip, even if the round published."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from coframe.cli.pool import status as status_command
from coframe.node.dashboard.pages import Pages
from coframe.node.dashboard.round_index import RoundIndex
from coframe.node.dashboard.status import _summarize_last_round
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import ZERO_DIGEST, Refusal
from coframe.replay.explanation import explain_round
from coframe.replay.round_facts import RoundFacts
from tests.administration.synthetic_reports import build_report
from tests.administration.test_dashboard_statements import STATUS


def build_skipped_report(reason):
    return replace(build_report(3, {}, 0), revision=None, metrics=None, skip=Refusal(reason, "cause"))


@pytest.mark.parametrize(
    ("reason", "head_round_number", "expected"),
    [
        (Reason.ROUND_LOST, 3, "Round 3 published revision 2. Its report is lost: cause."),
        (Reason.ROUND_LOST, 2, "Round 3 has no known revision. Its report is lost: cause."),
        (Reason.BELOW_QUORUM, 2, "Round 3 was skipped (cause): 0 accepted, none refused."),
    ],
)
async def test_status_names_the_revision_of_a_lost_round(
    monkeypatch, capsys, tmp_path, reason, head_round_number, expected
):
    state = Mock(head=Mock(number=2, base_revision=1, round_number=head_round_number))
    summary = await _summarize_last_round(Mock(), build_skipped_report(reason), [], state)
    monkeypatch.setattr(status_command, "run_with_client", lambda *_, **__: replace(STATUS, last_ended_round=summary))
    status_command.show_status(tmp_path, as_json=False)
    assert expected in capsys.readouterr().out.splitlines()


@pytest.mark.parametrize(
    ("reason", "expected"), [(Reason.ROUND_LOST, "report lost"), (Reason.BELOW_QUORUM, "skipped: below_quorum")]
)
def test_dashboard_does_not_list_a_lost_round_as_skipped(tmp_path, reason, expected):
    (index := RoundIndex(tmp_path / "index")).add_report(build_skipped_report(reason))
    assert f'<td class="bad">{expected}' in Pages(index, ZERO_DIGEST, 0).render_rounds()


@pytest.mark.parametrize(("reason", "expected_count"), [(Reason.ROUND_LOST, 0), (Reason.ROUND_ABORTED, 1)])
def test_placeholder_record_of_a_lost_round_shows_no_conversion_and_no_revert(reason, expected_count):
    report = build_skipped_report(reason)
    record = replace(report.record, base_revision=1, base_weights=replace(report.record.base_weights, round_number=3))
    explanation = explain_round(RoundFacts(replace(report, record=record), base_version=1))
    assert [cause.kind for cause in explanation.causes] == ["conversion"] * expected_count
    assert len(explanation.notes) == expected_count
