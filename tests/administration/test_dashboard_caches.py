import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Barrier

import pytest

from coframe.node.dashboard import round_index
from coframe.node.dashboard.charts import BOTTOM, LEFT, RIGHT, TOP, build_chart
from coframe.node.dashboard.pages import OpenRound, Pages
from coframe.node.dashboard.request_counters import RequestCounters
from coframe.node.dashboard.round_index import RoundIndex, SiteTotals
from coframe.protocol.errors import Reason, UnavailableError
from coframe.protocol.members import Role
from coframe.protocol.rounds import Refusal, RefusedAttempt, Verdict
from coframe.protocol.status import MemberStatus
from coframe.replay.contributions import convert_verdict
from tests.administration.synthetic_reports import build_report, build_verdict

ROUTES = [("GET", "/a"), ("PUT", "/b")]


def read_samples(counters: RequestCounters) -> dict[tuple[str, ...], float]:
    samples = (sample for family in counters.collect_metrics() for sample in family.samples)
    return {(item.name.removeprefix("coframe_http_"), *item.labels.values()): item.value for item in samples}


def test_counters_add_up_over_workers_and_restarts(tmp_path: Path) -> None:
    first, second = RequestCounters(tmp_path, 0, ROUTES), RequestCounters(tmp_path, 1, ROUTES)
    first.record_request("GET", "/a", 200, 0.025)
    second.record_request("GET", "/a", 200, 500)
    RequestCounters(tmp_path, 1, ROUTES).record_request("GET", "/a", 418, 0.5)
    first.record_request("BREW", "", 404, 0)
    samples = read_samples(first)
    assert samples == read_samples(second)
    assert samples["requests_total", "GET", "/a", "200"] == 2
    assert samples["requests_total", "GET", "/a", "other"] == samples["requests_total", "other", "other", "404"] == 1
    buckets = [samples["request_duration_seconds_bucket", "GET", "/a", bound] for bound in ("0.005", "0.025", "+Inf")]
    assert buckets == [0, 1, 3]
    assert samples["request_duration_seconds_sum", "GET", "/a"] == 500.525


def test_counters_without_a_usable_directory_do_not_fail_requests(tmp_path: Path) -> None:
    (tmp_path / "file").touch()
    counters = RequestCounters(tmp_path / "file" / "metrics", 0, ROUTES)
    counters.record_request("GET", "/a", 200, 0)
    assert read_samples(counters) == {}


def test_workers_can_create_the_index_concurrently(tmp_path: Path) -> None:
    barrier = Barrier(4)

    def list_missing_rounds(path: Path) -> list[int]:
        barrier.wait()
        return RoundIndex(path).list_missing_rounds(1)

    with ThreadPoolExecutor(4) as executor:
        for attempt in range(50):
            assert list(executor.map(list_missing_rounds, [tmp_path / str(attempt)] * 4)) == [[1]] * 4


def test_index_counts_each_round_of_the_window_once(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(round_index, "WINDOW_ROUNDS", 3)
    index, refused = RoundIndex(tmp_path / "index"), Verdict(Refusal(Reason.AUDIT_FAILED, "forged"))
    for round_number in (2, 1, 2):
        index.add_report(build_report(round_number, {"a": build_verdict(0.01), "b": refused}))
    assert index.get_site_totals() == {"a": SiteTotals(2, 0, 2), "b": SiteTotals(0, 2, 2)}
    assert index.list_missing_rounds(4) == [4, 3]
    index.add_report(build_report(4, {"a": refused}))
    assert index.get_site_totals() == {"a": SiteTotals(1, 1, 4), "b": SiteTotals(0, 1, 2)}
    assert {number: item.reason for number, item in index.get_site_history("a").items()} == {2: None, 4: "audit_failed"}
    assert [summary.round for summary in index.list_summaries()] == [2, 4]


def test_index_counts_a_refused_attempt_unless_the_site_saved_a_delta(tmp_path: Path) -> None:
    index = RoundIndex(tmp_path / "index")
    attempts = [RefusedAttempt(name, Refusal(Reason.LATE, "late"), 1) for name in "ab"]
    index.add_attempts(attempts, 2)
    assert index.get_site_totals()["a"].refused_count == 1
    index.add_report(build_report(1, {"a": build_verdict(0.01, weight=1)}))
    index.add_attempts(attempts, 2)
    assert index.get_site_totals() == {"a": SiteTotals(1, 0, 1, damped_count=1), "b": SiteTotals(0, 1, 1)}
    assert [summary.refusals for summary in index.list_summaries()] == [{"late": 1}]


def test_sites_pages_show_the_refusals_of_the_open_round(tmp_path: Path) -> None:
    index = RoundIndex(tmp_path / "index")
    index.add_report(build_report(1, {"a": build_verdict(0.01)}))
    pages, member = Pages(index, "0" * 64, 0), MemberStatus("a", Role.SITE, "active", None, None)
    open_round = OpenRound(2, [convert_verdict("a", Verdict(Refusal(Reason.AUDIT_FAILED, "forged")))])
    assert "audit_failed: forged" in pages.render_site(member, open_round)
    cells = re.findall(r'<td class="number">(?:<a [^>]*>)?(\d+)', pages.render_sites([member], open_round, "", ""))
    assert cells == ["1", "0", "1", "2"]


def test_overview_draws_a_regression_tall_enough_to_see(tmp_path: Path) -> None:
    index = RoundIndex(tmp_path / "index")
    for round_number, change in enumerate([0, 0, 0.08], 1):
        index.add_report(build_report(round_number, {"a": build_verdict(0.01)}, change))
    points = re.findall(r'points="([^"]*)"', Pages(index, "0" * 64, 0).render_rounds())[0].split()
    heights = [float(point.split(",")[1]) for point in points]
    assert heights[-2] - heights[-1] > (BOTTOM - TOP) / 2


def test_damaged_index_names_the_fix(tmp_path: Path) -> None:
    (tmp_path / "index").write_bytes(b"not a database" * 100)
    with pytest.raises(UnavailableError, match="may be deleted"):
        RoundIndex(tmp_path / "index").list_summaries()


@pytest.mark.parametrize("values", [[0.0], [0.3], [-0.02, 0.05], [0.0, 1000.0, None], [-3.0, -3.0], [1e-9, 2e-9]])
def test_chart_stays_inside_its_area(values: list[float | None]) -> None:
    chart = build_chart("title", {"line": list(enumerate(values, 998))})
    points = [tuple(map(float, point.split(","))) for point in chart.lines["line"].split()]
    assert all(LEFT <= x <= RIGHT and TOP <= y <= BOTTOM for x, y in points)
    assert 2 <= len(chart.y_ticks) <= 7
