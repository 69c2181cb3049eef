"""The overview in a browser while the pool grows."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from selenium.common.exceptions import WebDriverException
from selenium.webdriver import Chrome

from coframe.admin import node_changes
from coframe.client.transport import PoolClient
from tests.administration.browser import log_in, wait_for_text
from tests.node.cluster.fault_scenarios import RESIZE_TIMEOUT_S
from tests.support.blocking_pool import start_pool
from tests.support.definitions import OPEN_GATES, create_definition
from tests.support.waiting import wait_until

READ_PAGE = """
const listTexts = selector => [...document.querySelectorAll(selector)].map(element => element.innerText);
return {rows: listTexts("#nodes tr"), errors: listTexts("#nodes .bad, #durability.bad, section.bad:not(#error)"),
        notices: listTexts("#durability, main > section.warning")};
"""


def record_overviews(browser: Chrome, url: str, is_finished: Event) -> list[dict[str, list[str]]]:
    pages = []
    while not is_finished.wait(0.1):
        try:
            browser.get(f"{url}/dashboard")
            pages.append(browser.execute_script(READ_PAGE))
        except WebDriverException:  # The node refuses connections while its workers restart.
            continue
    return pages


def test_growth_from_three_to_five_nodes_shows_no_error(tmp_path: Path, browser: Chrome) -> None:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=1), 3) as pool:
        pool.add_site("north")
        pool.run_command("configure", *OPEN_GATES)
        for _ in range(5):
            pool.run_round()
        url, is_finished = pool.credentials.identity.node_urls[0], Event()
        log_in(browser, url, pool.run_command("token").strip())
        wait_for_text(browser, "#durability", "The pool survives 1 more node failure.", reloads=True)

        async def add_nodes(client: PoolClient) -> None:
            async def is_change_finished() -> bool:
                await pool.cluster.follow_node_set()
                return (await node_changes.fetch_node_status(client)).pending_step is None

            await node_changes.add_nodes(client, pool.cluster.directory, node_count=5)
            await wait_until(is_change_finished, RESIZE_TIMEOUT_S)

        with ThreadPoolExecutor(1) as executor:
            recording = executor.submit(record_overviews, browser, url, is_finished)
            try:
                pool.call_api(add_nodes)
            finally:
                is_finished.set()
        pages = recording.result()
        wait_for_text(browser, "#durability", "Nothing is lost. The pool survives 2 more node failures.", reloads=True)
        pages.append(browser.execute_script(READ_PAGE))
    assert {len(page["rows"]) - 1 for page in pages} >= {3, 5}
    assert {error for page in pages for error in page["errors"]} == set()
    texts = {text for page in pages for text in (*page["rows"], *page["notices"])}
    assert [text for text in texts if "cannot rebuild" in text or "replace" in text] == []
    assert any("the dashboard can be unreachable" in text for text in texts)
