import csv
import re
import ssl
import time
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from prometheus_client.parser import text_string_to_metric_families
from selenium.webdriver import Chrome
from selenium.webdriver.common.by import By

from coframe.protocol.read_tokens import create_read_token
from tests.administration.browser import assert_page_is_inert, list_texts, log_in, wait_for_text
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition

pytestmark = [pytest.mark.xdist_group("dashboard"), pytest.mark.usefixtures("fixed_challenges")]

MARKUP_NAME = '"><img src=x onerror=alert(1)><script>document.title=1</script>'
FORMULA_NAME = '=HYPERLINK("x"&A1,"[bold]{{7*7}}[/] :smile: ../?#&%41")'
DATE = r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC"
NAMES = [FORMULA_NAME, MARKUP_NAME, "Zürich"]


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BlockingPool]:
    """Two rounds have published, and the third is open. The site with the markup name failed its audit."""
    with start_pool(tmp_path_factory.mktemp("dashboard"), create_definition(local_steps=20, quorum=2), 3) as pool:
        pool.add_site(MARKUP_NAME, WrongRootContributor(pool.create_source(1)))
        pool.add_site(FORMULA_NAME)
        pool.add_site("Zürich")
        pool.run_command("configure", *OPEN_GATES)
        pool.run_round()
        pool.run_round([FORMULA_NAME, "Zürich"])
        pool.open_round()
        yield pool


@pytest.fixture(scope="module")
def token(pool: BlockingPool) -> str:
    return pool.run_command("token").strip()


def scrape_metrics(pool: BlockingPool, token: str, node_index: int = 0) -> dict[tuple[str, ...], float]:
    status, text = pool.send_request("GET", "/metrics", f"Bearer {token}", node_index=node_index)
    assert status == 200, text
    samples = (sample for family in text_string_to_metric_families(text) for sample in family.samples)
    return {(sample.name, *sample.labels.values()): sample.value for sample in samples}


@pytest.mark.parametrize("node_index", range(3))
def test_every_node_serves_the_overview(pool: BlockingPool, token: str, browser: Chrome, node_index: int) -> None:
    log_in(browser, pool.credentials.identity.node_urls[node_index], token)
    tiles = list_texts(browser, "#tiles section")
    assert tiles[0].startswith("Round 3\nopen")
    assert tiles[1].startswith("Accepted\n0 of 2")
    assert tiles[3].startswith("Revision\n2")
    assert tiles[5] == "Active sites\n2\n1 suspended"
    assert list_texts(browser, "#nodes td:nth-child(2)") == ["leader", "follower", "follower"]
    assert list_texts(browser, "#refusals tr") == ["audit_failed 1"]
    assert list_texts(browser, "#rounds td:nth-child(2)") == ["revision 2", "revision 1"]
    assert len(browser.find_elements(By.TAG_NAME, "polyline")) == 7
    assert browser.find_element(By.TAG_NAME, "header").value_of_css_property("display") == "flex"
    assert_page_is_inert(browser)


@pytest.mark.parametrize("name", NAMES)
def test_site_name_stays_text_in_the_browser(pool: BlockingPool, token: str, browser: Chrome, name: str) -> None:
    log_in(browser, pool.credentials.identity.node_urls[0], token)
    for link_text in ("Sites", name):
        browser.find_element(By.LINK_TEXT, link_text).click()
        assert_page_is_inert(browser)
    assert (list_texts(browser, "h1"), browser.title) == ([name], f"{name} · Coframe")
    assert list_texts(browser, "#contributions td:first-child") == (["1"] if name == MARKUP_NAME else ["2", "1"])
    browser.find_element(By.LINK_TEXT, "1").click()
    assert sorted(list_texts(browser, "#contributions td:first-child")) == sorted(NAMES)
    assert_page_is_inert(browser)


def test_site_page_ignores_the_letter_case(pool: BlockingPool, token: str) -> None:
    status, text = pool.send_request("GET", "/dashboard/site?name=Z%C3%9CRICH", f"Bearer {token}")
    assert status == 200 and "<h1><bdi>Zürich</bdi></h1>" in text


def test_open_round_has_a_page_that_names_the_missing_sites(pool: BlockingPool, token: str, browser: Chrome) -> None:
    log_in(browser, pool.credentials.identity.node_urls[0], token)
    browser.find_element(By.CSS_SELECTOR, "#tiles a").click()
    assert list_texts(browser, "h1") == ["Round 3: open"]
    assert list_texts(browser, "#absent a") == [FORMULA_NAME, "Zürich"]
    assert re.match(f"Round 3 opened at {DATE}. It closes by {DATE}.", list_texts(browser, "#schedule")[0])
    assert f"Missing: {FORMULA_NAME}, Zürich." in pool.run_command("status")
    assert_page_is_inert(browser)


def test_chart_shows_values_and_links_to_rounds(pool: BlockingPool, token: str, browser: Chrome) -> None:
    log_in(browser, pool.credentials.identity.node_urls[0], token)
    error = pool.run_json_command("explain", 1)["summary"]["one_step_after"]
    band = browser.find_element(By.CSS_SELECTOR, "svg rect")
    assert band.get_attribute("textContent").startswith(f"Round 1: 1-step {error:.4g}")
    assert re.fullmatch(DATE, list_texts(browser, "#rounds .time")[0])
    band.click()
    wait_for_text(browser, "h1", "Round 1: revision 1")


def test_sites_can_be_searched_and_sorted(pool: BlockingPool, token: str, browser: Chrome) -> None:
    log_in(browser, pool.credentials.identity.node_urls[0], token)
    browser.find_element(By.LINK_TEXT, "Sites").click()
    assert list_texts(browser, "#sites .name") == [MARKUP_NAME, FORMULA_NAME, "Zürich"]
    browser.find_element(By.LINK_TEXT, "Site").click()
    assert list_texts(browser, "#sites th")[0] == "Site ▾"
    browser.find_element(By.NAME, "search").send_keys("ZÜR\n")
    wait_for_text(browser, "h1", "1 site")
    assert list_texts(browser, "#sites .name") == ["Zürich"]
    assert_page_is_inert(browser)


def test_verdict_is_visible_at_the_width_of_a_phone(pool: BlockingPool, token: str, browser: Chrome) -> None:
    url = pool.credentials.identity.node_urls[0]
    log_in(browser, url, token)
    screen = {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    try:
        browser.get(f"{url}/dashboard/rounds/1")
        edges = [cell.rect["x"] + cell.rect["width"] for cell in browser.find_elements(By.CLASS_NAME, "verdict")]
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert len(edges) == 3 and max(edges) <= 360


@pytest.mark.parametrize(
    ("path", "title"),
    [("/", "Overview"), ("/dashboard/", "Overview"), ("/dashboard/rounds/9", "No such page"), ("/x", "No such page")],
)
def test_every_address_gives_a_page(pool: BlockingPool, token: str, browser: Chrome, path: str, title: str) -> None:
    url = pool.credentials.identity.node_urls[0]
    log_in(browser, url, token)
    browser.get(url + path)
    assert browser.title == f"{title} · Coframe"
    browser.get_log("browser")  # Drops the entry for the status code.


def test_expired_token_gets_a_password_challenge_over_verified_tls(pool: BlockingPool, tmp_path: Path) -> None:
    pool.run_command("token", "--ca-certificate", tmp_path / "ca.pem")
    expired = create_read_token(pool.credentials.key, pool.credentials.identity.pool_id, 1)
    address = urlsplit(pool.credentials.identity.node_urls[0]).netloc
    with closing(HTTPSConnection(address)) as connection, pytest.raises(ssl.SSLCertVerificationError):
        connection.connect()
    with closing(
        HTTPSConnection(address, context=ssl.create_default_context(cafile=tmp_path / "ca.pem"))
    ) as connection:
        connection.request("GET", "/dashboard", headers={"Accept": "text/html", "Authorization": f"Bearer {expired}"})
        response = connection.getresponse()
        page = response.read().decode()
    assert (response.status, response.getheader("WWW-Authenticate")[:12]) == (401, "Basic realm=")
    assert "<h1>Sign in</h1>" in page and "expired" in page


@pytest.mark.parametrize("command", [("members",), ("explain", 1)])
def test_site_name_stays_text_in_tables_and_csv(
    pool: BlockingPool, tmp_path: Path, command: tuple[object, ...]
) -> None:
    output = pool.run_command(*command, "--csv", tmp_path / "table.csv")
    assert FORMULA_NAME in output
    assert MARKUP_NAME[:30] in output
    with (tmp_path / "table.csv").open(encoding="utf-8-sig", newline="") as file:
        assert {row[0] for row in csv.reader(file)} >= {f"'{FORMULA_NAME}", MARKUP_NAME, "Zürich"}


def test_site_name_does_not_leave_the_invitation_directory(pool: BlockingPool) -> None:
    names = [path.name for path in (pool.directory / "invitations").iterdir()]
    assert len(names) == len(NAMES)
    assert all(name.removesuffix(".json").replace("-", "").isalnum() for name in names)


@pytest.mark.parametrize("target", ["/dashboard/rounds/4", "/dashboard/rounds/0", "/dashboard/site?name=%00%ff"])
def test_missing_page_is_not_found(pool: BlockingPool, token: str, target: str) -> None:
    assert pool.send_request("GET", target, f"Bearer {token}")[0] == 404


def test_invalid_token_is_refused(pool: BlockingPool, token: str) -> None:
    key, pool_key = pool.credentials.key, pool.credentials.identity.pool_id
    expired, foreign = create_read_token(key, pool_key, int(time.time())), create_read_token(key, "0" * 64, 1 << 31)
    extended = token[:53] + ("A" if token[53] != "A" else "B") + token[54:]  # A character of the expiry.
    for header in (*(f"Bearer {item}" for item in (expired, foreign, extended, token[:-4], "é")), "Basic !", "Basic"):
        assert pool.send_request("GET", "/dashboard", header)[0] == 401
    assert pool.send_request("GET", "/v1/admin/members", f"Bearer {token}")[0] == 401


def test_every_node_reports_the_pool_metrics(pool: BlockingPool, token: str) -> None:
    for node_index in range(3):
        metrics = scrape_metrics(pool, token, node_index)
        assert metrics["coframe_rounds_total", "published"] == 2
        assert metrics["coframe_rounds_total", "skipped"] == 0
        assert metrics["coframe_round_phase", "open"] == metrics["coframe_node_available",] == 1
        assert metrics["coframe_sites", "suspended"] == 1
        assert 0 < metrics["coframe_validation_ratio", "1"] < 1


def test_request_counts_add_up_over_the_workers(pool: BlockingPool, token: str) -> None:
    key = ("coframe_http_requests_total", "GET", "/health", "200")
    before = scrape_metrics(pool, token).get(key, 0)
    for _ in range(40):  # Each on a new connection, which the kernel gives to any worker.
        assert pool.send_request("GET", "/health")[0] == 200
    assert [scrape_metrics(pool, token)[key] - before for _ in range(8)] == [40] * 8


def test_example_alerts_use_only_served_metrics(pool: BlockingPool, token: str) -> None:
    text = (Path(__file__).parents[2] / "deploy/prometheus/alerts.yml").read_text()
    assert set(re.findall(r"\bcoframe_\w+", text)) <= {key[0] for key in scrape_metrics(pool, token)}


def test_status_shows_a_paused_node(pool: BlockingPool) -> None:
    pool.cluster.pause_node(2)
    try:
        status = pool.run_json_command("status")
    finally:
        pool.cluster.resume_node(2)
    assert status["nodes"][2]["state"] == "unreachable"
    assert "Node 2 is not available: unreachable." in status["notices"]
