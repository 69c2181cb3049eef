"""The metrics and the list of members of an available node that cannot read one of the pool's records."""

import re
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from coframe.node.dashboard import routes
from coframe.node.dashboard.metrics import render_metrics
from coframe.node.dashboard.status import read_members
from coframe.protocol.errors import Reason, RefusalError
from tests.administration.test_dashboard_statements import HEALTH, STATUS

ALERTS_PATH = Path(__file__).parents[2] / "deploy/prometheus/alerts.yml"


def evaluate_unknown_state_alert(metrics: bytes) -> bool:
    """Evaluate the expression of ``CoframePoolStateUnknown`` on one node's ``metrics``."""
    pattern = r"alert: CoframePoolStateUnknown\n +expr: absent\((\w+)\) and on \(\) max\((\w+)\) == (\d+)\n"
    ((absent_name, compared_name, expected),) = re.findall(pattern, ALERTS_PATH.read_text())
    samples = dict(re.findall(r"^(\w+) (\S+)$", metrics.decode(), re.MULTILINE))
    return absent_name not in samples and float(samples[compared_name]) == int(expected)


@pytest.mark.parametrize(("health", "expected"), [(HEALTH, True), (None, False)])
async def test_unknown_state_alert_fires_if_an_available_node_has_lost_a_record(monkeypatch, health, expected):
    monkeypatch.setattr(routes, "fetch_health", AsyncMock(return_value=health))
    monkeypatch.setattr(routes, "fetch_routing", AsyncMock(return_value=Mock(slow_nodes=())))
    monkeypatch.setattr(routes, "read_status", AsyncMock(side_effect=RefusalError(Reason.NOT_FOUND, "no such blob")))
    dashboard = Mock(**{"_context.runtime.settings.node_count": 1, "_counters.collect_metrics.return_value": []})
    dashboard._context.open_snapshot = AsyncMock()
    response = await routes.Dashboard._serve_metrics(dashboard, Mock())
    assert evaluate_unknown_state_alert(response.body) is expected


def test_unknown_state_alert_does_not_fire_for_a_healthy_pool():
    assert not evaluate_unknown_state_alert(render_metrics({}, HEALTH, STATUS, []))


async def test_refused_list_of_members_names_the_lost_report_and_the_remedy():
    read_report = AsyncMock(side_effect=RefusalError(Reason.NOT_FOUND, "no such blob"))
    context = Mock(records=Mock(get_standings=read_report, get_latest_report=read_report))
    context.view.state.ended_round_number = 7
    with pytest.raises(RefusalError, match=r"report of round 7 is lost.*restore a backup"):
        await read_members(context)


@pytest.mark.parametrize("unknown_field", ["format_version", "round"])
async def test_unknown_state_alert_fires_if_the_status_lacks_the_configuration_or_roster(monkeypatch, unknown_field):
    status = replace(STATUS, **{"head_revision": 1, "format_version": 4, unknown_field: None})
    monkeypatch.setattr(routes, "fetch_health", AsyncMock(return_value=HEALTH))
    monkeypatch.setattr(routes, "fetch_routing", AsyncMock(return_value=Mock(slow_nodes=())))
    monkeypatch.setattr(routes, "read_status", AsyncMock(return_value=status))
    dashboard = Mock(**{"_context.runtime.settings.node_count": 1, "_counters.collect_metrics.return_value": []})
    dashboard._context.open_snapshot = AsyncMock()
    dashboard._has_room_for_round = AsyncMock(return_value=True)
    assert evaluate_unknown_state_alert((await routes.Dashboard._serve_metrics(dashboard, Mock())).body)
