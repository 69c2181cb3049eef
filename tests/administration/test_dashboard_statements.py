"""Pages that are rendered from chosen records, in a browser, and the reads behind them."""

import re
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace
from selenium.webdriver import Chrome

from coframe.node.api.submission_routes import ROUTES
from coframe.node.dashboard import status as pool_status
from coframe.node.dashboard.pages import OpenRound, Pages
from coframe.node.dashboard.round_index import RoundIndex
from coframe.node.rounds.progress import Routing
from coframe.node.state.ledger import RoundState
from coframe.protocol.error_reports import ErrorReport, HeldOutScore
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.key_changes import KeyStatus
from coframe.protocol.members import Role
from coframe.protocol.rounds import ZERO_DIGEST, Refusal, RoundResult
from coframe.protocol.site_errors import summarize_site_errors
from coframe.protocol.status import Durability, LiveRound, MemberStatus, NodeHealth, NodeStatus, PoolStatus
from coframe.storage.blobs.status import build_unchecked_status
from tests.administration.browser import list_texts
from tests.administration.synthetic_reports import BLOB, build_report, build_verdict

HEALTH = NodeHealth(True, True, 10**11, 10**12, 10**9, 1 << 40, build_unchecked_status(0))
LIVE_ROUND = LiveRound(2, "open", 1, 60, 1, 2, 0, 0, 0, {"stale_parent": 2}, [], 0, None, None)
NODE = NodeStatus(0, "https://node", "leader", HEALTH, release="0.4.0")
STATUS = PoolStatus(
    ZERO_DIGEST,
    1,
    ZERO_DIGEST,
    LIVE_ROUND,
    None,
    0,
    False,
    {"active": 2},
    [NODE],
    [],
    Durability(0, 0, False, ""),
    0,
    [],
)


@pytest.fixture
def pages(tmp_path: Path) -> Pages:
    index = RoundIndex(tmp_path / "index")
    index.add_report(build_report(1, {"north": build_verdict(0.01)}, 0.02))
    return Pages(index, ZERO_DIGEST, 0)


def load_page(browser: Chrome, directory: Path, page: str) -> None:
    (directory / "page.html").write_text(page.replace('http-equiv="refresh"', ""), encoding="utf-8")
    browser.get((directory / "page.html").as_uri())


def build_member(name: str, state: str = "active") -> MemberStatus:
    return MemberStatus(name, Role.SITE, state, None, None)


def build_error_report(site: str, revision: int, ratio: float) -> SimpleNamespace:
    stored = round(ratio * Q16_ONE)
    score = HeldOutScore(revision, stored, stored, stored, Q16_ONE // 2)
    return SimpleNamespace(message=ErrorReport(ZERO_DIGEST, site, ZERO_DIGEST, (score,)))


def test_error_of_a_round_is_shown_beside_that_of_its_base(pages: Pages, browser: Chrome, tmp_path: Path) -> None:
    for page in (pages.render_overview(STATUS), pages.render_rounds()):
        load_page(browser, tmp_path, page)
        assert list_texts(browser, "#rounds td.number")[:2] == ["▲ +0.020 worse", "0.400 → 0.420"]
        assert "another sample" in list_texts(browser, ".caption")[0]


def test_refusals_by_reason_include_the_open_round(pages: Pages, browser: Chrome, tmp_path: Path) -> None:
    load_page(browser, tmp_path, pages.render_overview(STATUS))
    assert list_texts(browser, "#refusals tr") == ["stale_parent 2"]


@pytest.mark.parametrize("search", ["Mu\u0308ller", "müller  nord", " MÜLLER\u00a0Nord"])
def test_search_ignores_composition_and_spaces(pages: Pages, browser: Chrome, tmp_path: Path, search: str) -> None:
    members = [build_member("Müller Nord"), build_member("Muller Nord")]
    load_page(browser, tmp_path, pages.render_sites(members, OpenRound(2, []), search, ""))
    assert list_texts(browser, "#sites .name") == ["Müller Nord"]


def test_long_storage_error_stays_inside_its_card(pages: Pages, browser: Chrome, tmp_path: Path) -> None:
    health = replace(HEALTH, maintenance=build_unchecked_status(0, f"cannot rebuild the record blob {ZERO_DIGEST}"))
    browser.set_window_size(1280, 1000)
    load_page(browser, tmp_path, pages.render_overview(replace(STATUS, nodes=[replace(NODE, health=health)])))
    script = "const card = document.getElementById('nodes').parentElement; return card.scrollWidth - card.clientWidth"
    assert browser.execute_script(script) == 0
    assert ZERO_DIGEST in list_texts(browser, "#nodes .bad")[0]


def test_commands_are_shown_as_code_and_stay_text(pages: Pages, browser: Chrome, tmp_path: Path) -> None:
    load_page(browser, tmp_path, pages.render_error(Refusal(Reason.UNAUTHENTICATED, "<b>run</b> `coframe <i>x</i>`")))
    assert list_texts(browser, "main code") == ["coframe <i>x</i>", "coframe pool token"]
    assert list_texts(browser, "#error") == ["<b>run</b> coframe <i>x</i>"]


async def test_only_a_recent_report_shows_a_site_as_healthy(
    pages: Pages, browser: Chrome, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    members = [*map(build_member, ("healthy", "silent", "stopped")), build_member("gone", "revoked")]
    reports = [build_error_report(*item) for item in (("healthy", 9, 0.5), ("stopped", 2, 1.5), ("gone", 9, 1.5))]
    monkeypatch.setattr(pool_status, "read_error_reports", AsyncMock(return_value=reports))
    state = RoundState("ended", build_report(9, {}).revision)
    errors = await pool_status.read_site_errors(SimpleNamespace(view=SimpleNamespace(state=state)), members)
    (notice,) = pool_status._list_model_notices(errors)
    assert "no change at stopped, by the sites' last reports" in notice
    assert summarize_site_errors(errors).reporting_count == 1
    load_page(browser, tmp_path, pages.render_sites(members, OpenRound(10, []), "", "", errors))
    assert list_texts(browser, "#unreported a") == ["silent", "stopped"]
    assert list_texts(browser, "#site-errors .bad")[0].endswith("the site has scored no revision since")


async def test_slots_that_a_publication_has_deleted_are_not_read_as_missing_sites() -> None:
    report = build_report(1, {})
    closed = RoundState("closed", report.revision, report.record)
    ended = replace(closed, phase="ended", result=RoundResult(1, BLOB, 1, ZERO_DIGEST, None))
    view = SimpleNamespace(refresh=AsyncMock(side_effect=[closed, ended, ended]))
    ledger = SimpleNamespace(list_attempts=AsyncMock(return_value=[]), list_slots=AsyncMock(return_value=[]))
    assert (await pool_status.read_round_activity(SimpleNamespace(view=view, ledger=ledger))).state == ended


@pytest.mark.parametrize(
    ("is_switching", "has_started", "expected"),
    [
        (False, False, ["leader", "follower, slow", "unreachable"]),
        (False, True, ["leader", "follower, starting", "unreachable"]),
        (True, False, ["leader", "follower, starting", "restarting"]),
    ],
)
async def test_only_a_restart_excuses_a_slow_or_silent_node(
    monkeypatch: pytest.MonkeyPatch, is_switching: bool, has_started: bool, expected: list[str]
) -> None:
    for name, function in {
        "fetch_health_and_release": AsyncMock(
            side_effect=lambda _, i, __: (HEALTH, "0.4.0") if i < 2 else (None, None)
        ),
        "fetch_routing": AsyncMock(return_value=Routing(slow_nodes=(1,), lost_nodes=(2,))),
        "is_pool_switching": AsyncMock(return_value=is_switching),
        "has_node_started_recently": AsyncMock(return_value=has_started),
    }.items():
        monkeypatch.setattr(pool_status, name, function)
    settings = SimpleNamespace(node_count=3, node_index=0, get_api_url=str)
    view = SimpleNamespace(require_contact=lambda: None)
    nodes = await pool_status.read_nodes(
        SimpleNamespace(
            runtime=SimpleNamespace(
                settings=settings, key_store=SimpleNamespace(read_status=AsyncMock(return_value=KeyStatus(None, (), 3)))
            ),
            view=view,
        ),
        None,
    )
    assert [node.description for node in nodes] == expected
    notices = " ".join(pool_status._list_notices(SimpleNamespace(revert_to=None), 1, 1, nodes))
    assert ("Check its disk" in notices, "not available" in notices) == ("slow" in expected[1], not is_switching)


def test_upload_alert_selects_exactly_the_routes_that_store_a_body() -> None:
    text = (Path(__file__).parents[2] / "deploy/prometheus/alerts.yml").read_text()
    (pattern,) = re.findall(r'alert: CoframeUploadErrors\n.*\n.*by \(instance, route\).*route=~"([^"]*)"', text)
    selected = [route.path for route in ROUTES if re.fullmatch(pattern, route.path)]
    assert selected == [route.path for route in ROUTES if route.method == "PUT"] != []
