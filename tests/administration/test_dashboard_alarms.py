"""What pages that are rendered from chosen records mark as a fault, and what they do not."""

from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace
from selenium.webdriver import Chrome
from selenium.webdriver.common.by import By

from coframe.node.dashboard import status as pool_status
from coframe.node.dashboard.pages import OpenRound, Pages
from coframe.node.dashboard.round_index import RoundIndex
from coframe.node.health.durability import assess_durability
from coframe.node.rounds.progress import Routing
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.key_changes import KeyStatus
from coframe.protocol.rounds import ZERO_DIGEST, Refusal, RoundReport
from coframe.protocol.site_errors import assess_reports
from coframe.protocol.status import Durability
from coframe.replay.contributions import Contribution
from coframe.replay.explanation import explain_round
from coframe.replay.round_facts import RoundFacts
from tests.administration.browser import list_texts
from tests.administration.synthetic_reports import build_report, build_verdict
from tests.administration.test_dashboard_statements import (
    HEALTH,
    NODE,
    STATUS,
    build_error_report,
    build_member,
    load_page,
)

VERDICTS = {"north": build_verdict(0.01)}


def create_pages(directory: Path, *reports: RoundReport) -> Pages:
    index = RoundIndex(directory / "index")
    for report in reports:
        index.add_report(report)
    return Pages(index, ZERO_DIGEST, 0)


def build_skipped_regression(round_number: int) -> RoundReport:
    report = build_report(round_number, VERDICTS, 0.1)
    metrics = replace(report.metrics, regression=Q16_ONE // 16)
    return replace(report, revision=None, skip=Refusal(Reason.REGRESSION, "the result is worse"), metrics=metrics)


def test_charts_mark_a_worse_revision_and_a_skipped_regression(browser: Chrome, tmp_path: Path) -> None:
    reports = [build_report(number, VERDICTS, 0.004 if number == 61 else -0.001) for number in range(1, 62)]
    pages = create_pages(tmp_path, *reports, build_skipped_regression(62))
    for page in (pages.render_overview(STATUS), pages.render_rounds()):
        load_page(browser, tmp_path, page)
        errors, changes = browser.find_elements(By.TAG_NAME, "svg")[:2]
        assert [len(chart.find_elements(By.TAG_NAME, "circle")) for chart in (errors, changes)] == [1, 2]
        worse, skipped = (item.get_attribute("textContent") for item in changes.find_elements(By.TAG_NAME, "rect")[-2:])
        assert worse.startswith("Round 61: change 0.004") and worse.endswith("(revision 61)")
        assert skipped.startswith("Round 62: change 0.1") and skipped.endswith("(skipped: regression)")


def test_skipped_regression_gives_its_value_and_its_limit(browser: Chrome, tmp_path: Path) -> None:
    explanation = explain_round(RoundFacts(build_skipped_regression(1), regression_limit=0.02))
    load_page(browser, tmp_path, create_pages(tmp_path).render_round(explanation))
    assert list_texts(browser, ".note")[0].endswith("is 0.0625; gates.regression_limit is 0.0200.")


def test_old_round_separates_expired_errors_from_missing_ones(browser: Chrome, tmp_path: Path) -> None:
    reports = [build_error_report("north", 20, 0.5).message]
    explanation = explain_round(RoundFacts(build_report(2, VERDICTS), roster=["north", "south"], error_reports=reports))
    load_page(browser, tmp_path, create_pages(tmp_path).render_round(explanation))
    assert (list_texts(browser, "#expired a"), list_texts(browser, "#unreported a")) == (["north"], ["south"])
    assert "has saved no delta yet, declines the rounds" in list_texts(browser, "#unreported h2")[0]


def test_site_page_lists_the_missed_rounds(browser: Chrome, tmp_path: Path) -> None:
    reports = [build_report(number, VERDICTS if number in (2, 4) else {}) for number in range(1, 48)]
    pages, member = create_pages(tmp_path, *reports), build_member("north")
    load_page(browser, tmp_path, pages.render_site(member, OpenRound(48, [])))
    assert list_texts(browser, "#missed.warning") == ["No delta in the last 43 rounds\n5 to 47, 3"]
    upload = Contribution("north", None, None, outcome="uploading")
    load_page(browser, tmp_path, pages.render_site(member, OpenRound(48, [upload])))
    assert list_texts(browser, "#missed:not(.warning)") == ["Rounds without a delta\n5 to 47, 3"]


@pytest.mark.parametrize(("margin", "expected_class"), [(0, "warning"), (1, "good")])
def test_margin_of_zero_is_not_green(browser: Chrome, tmp_path: Path, margin: int, expected_class: str) -> None:
    status = replace(STATUS, durability=Durability(0, margin, False, "Nothing is lost."))
    load_page(browser, tmp_path, create_pages(tmp_path).render_overview(status))
    assert browser.find_element(By.ID, "durability").get_attribute("class") == expected_class


def test_finding_is_readable_at_the_width_of_a_phone(browser: Chrome, tmp_path: Path) -> None:
    name = "Nordlager Bremen, Halle 4"
    errors = assess_reports([build_error_report(name, 9, 1.5).message], 9)
    screen = {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    try:
        load_page(browser, tmp_path, create_pages(tmp_path).render_site(build_member(name), OpenRound(10, []), errors))
        cell = browser.find_element(By.CSS_SELECTOR, "#site-errors .bad").rect
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert cell["width"] >= 140 and cell["x"] + cell["width"] <= 360


@pytest.mark.parametrize(("second_health", "expected_state"), [(HEALTH, "follower"), (None, "unreachable")])
async def test_one_missed_check_of_a_node_with_heartbeats_raises_no_alarm(
    monkeypatch: pytest.MonkeyPatch, second_health: object, expected_state: str
) -> None:
    replies = [(HEALTH, None), (HEALTH, None), (None, None), (second_health, None)]
    monkeypatch.setattr(pool_status, "fetch_health_and_release", AsyncMock(side_effect=replies))
    monkeypatch.setattr(pool_status, "fetch_routing", AsyncMock(return_value=Routing()))
    monkeypatch.setattr(pool_status, "is_pool_switching", AsyncMock(return_value=False))
    runtime = SimpleNamespace(
        settings=SimpleNamespace(node_count=3, node_index=0, get_api_url=str),
        key_store=SimpleNamespace(read_status=AsyncMock(return_value=KeyStatus(None, (), 3))),
    )
    context = SimpleNamespace(runtime=runtime, view=SimpleNamespace(require_contact=lambda: None))
    assert (await pool_status.read_nodes(context, None))[2].state == expected_state


def test_advice_for_a_failed_node_does_not_contradict_itself() -> None:
    nodes = [NODE, replace(NODE, index=1), replace(NODE, index=2, state="unreachable", health=None)]
    description = assess_durability(nodes, 0, 0).description
    assert description.endswith("stop no other until then. Restart or replace each node that is not available.")


def test_uncertified_node_is_orange_and_has_a_remedy(browser: Chrome, tmp_path: Path) -> None:
    nodes = [replace(NODE, has_certified_key=False)]
    notices = pool_status._list_key_notices(nodes)
    status = replace(STATUS, nodes=nodes, notices=notices, progress_notices=notices)
    load_page(browser, tmp_path, create_pages(tmp_path).render_overview(status))
    assert list_texts(browser, "#nodes td.warning:nth-child(2)") == ["leader, no certified key"]
    assert "coframe pool nodes --wait" in list_texts(browser, "section.warning code")
