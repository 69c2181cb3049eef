"""The dashboard of a real pool: the first visit, regions, a wait for the sites, skipped rounds and reissued keys."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from selenium.webdriver import Chrome

from coframe.client.credentials import load_credentials
from coframe.protocol.error_reports import ERROR_REPORT_PATH, ErrorReport, HeldOutScore
from coframe.protocol.gate_config import Q16_ONE
from tests.administration.browser import import_authority, list_texts, open_browser, wait_for_text
from tests.administration.test_dashboard import DATE
from tests.administration.test_dashboard_faults import open_page
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.definitions import OPEN_GATES, create_definition

pytestmark = [pytest.mark.xdist_group("dashboard_operation"), pytest.mark.usefixtures("fixed_challenges", "browser")]

NAMES = ["Müller, Süd", "north"]


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BlockingPool]:
    """Three nodes in three regions have published one revision."""
    with start_pool(tmp_path_factory.mktemp("operation"), create_definition(local_steps=20, quorum=2), 3) as pool:
        for name in NAMES:
            pool.add_site(name)
        pool.run_command("configure", *OPEN_GATES)
        pool.run_round()
        yield pool


def test_browser_refuses_the_certificate_until_the_authority_is_imported(pool: BlockingPool, tmp_path: Path) -> None:
    url = pool.credentials.identity.node_urls[0]
    token = pool.run_command("token", "--ca-certificate", tmp_path / "ca.pem").strip()
    with open_browser(tmp_path / "before", is_strict=True) as browser:
        browser.execute_cdp_cmd("Page.navigate", {"url": f"{url}/dashboard"})
        wait_for_text(browser, "#error-code", "ERR_CERT_AUTHORITY_INVALID")
    import_authority(tmp_path / "after", tmp_path / "ca.pem")
    with open_browser(tmp_path / "after", is_strict=True) as browser:
        browser.network.add_auth_handler("any name", token)  # It answers the password prompt.
        # A classic WebDriver navigation would block the handler's reply.
        browser.browsing_context.navigate(context=browser.current_window_handle, url=url, wait="complete")
        wait_for_text(browser, "#rounds", "revision 1")


def test_overview_shows_the_regions(pool: BlockingPool, browser: Chrome) -> None:
    open_page(pool, browser)
    wait_for_text(browser, "#regions.good", "The pool survives the loss of any one of its 3 regions.", reloads=True)
    regions = [node["region"] for node in pool.run_json_command("status")["nodes"]]
    assert list_texts(browser, "#nodes .region") == regions and len(set(regions)) == 3


def test_ended_round_shows_its_opening_and_its_deadline(pool: BlockingPool, browser: Chrome) -> None:
    open_page(pool, browser, "/rounds/1")
    pattern = f"Opened at {DATE}. The deadline was 300 s after the opening. Last verdict at {DATE}."
    assert re.fullmatch(pattern, list_texts(browser, "#schedule")[0])


def test_waiting_pool_links_to_its_sites_and_announces_no_opening(pool: BlockingPool, browser: Chrome) -> None:
    pool.run_coroutine(pool.fixture.wait_for_finality())
    pool.fixture.disconnect_witnesses()
    pool.run_command("configure", "--set=rounds.interval_s=3600")
    pool.run_command("resume")
    pool.run_coroutine(pool.cluster.stop())
    pool.cluster.start()
    pool.run_coroutine(pool.fixture.wait_for_recovery(NAMES))
    open_page(pool, browser)
    wait_for_text(browser, "section.bad", 'these sites: "Müller, Süd", north.', reloads=True)
    assert list_texts(browser, "section.bad a") == NAMES
    assert "next round opens" not in list_texts(browser, "#schedule")[0] + pool.run_command("status")


def test_reissued_site_is_not_counted_and_skipped_rounds_get_a_banner(tmp_path: Path, browser: Chrome) -> None:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=1)) as pool:
        directories = [pool.add_site(name) for name in ("north", "south")]
        pool.run_command("configure", *OPEN_GATES)
        pool.run_round()
        for credentials in map(load_credentials, directories):
            score = HeldOutScore(1, *[Q16_ONE // 2] * 4)
            report = ErrorReport(credentials.identity.pool_id, credentials.name, credentials.key.public_key, (score,))
            signed = credentials.key.sign_message(report)
            pool.call_api(
                lambda client, body=signed: client.request("PUT", ERROR_REPORT_PATH, object, body), credentials
            )
        for expected_banners in ([], ["The last 2 rounds published no revision, the newest for round_aborted"]):
            pool.open_round()
            pool.run_command("abort")
            open_page(pool, browser)
            banners = [text.partition(".")[0] for text in list_texts(browser, "section.bad")]
            assert [text for text in banners if "no revision" in text] == expected_banners
        assert list_texts(browser, "#tiles .value")[-1] == "2 of 2"
        pool.run_command("enroll", "south", "--reissue", "--output-directory", tmp_path / "reissued")
        open_page(pool, browser)
        assert list_texts(browser, "#tiles .value")[-1] == "1 of 1"
