"""Headless Chromium that can reach only the loopback interface."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

ARGUMENTS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-dev-shm-usage",
    "--hide-scrollbars",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1360,1000",
)


def has_browser() -> bool:
    return all(map(shutil.which, ("chromium", "chromedriver")))


@contextmanager
def open_browser(profile_directory: Path) -> Iterator[webdriver.Chrome]:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    options.accept_insecure_certs = True  # Each test pool has a certificate authority of its own.
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for argument in (*ARGUMENTS, f"--user-data-dir={profile_directory}"):
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    # An explicit driver path keeps Selenium from downloading one.
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver") or "chromedriver")) as browser:
        yield browser


def log_in(browser: webdriver.Chrome, node_url: str, token: str) -> None:
    """Answer the password prompt. The browser repeats the answer on later requests to the node."""
    browser.get(node_url.replace("://", f"://viewer:{token}@") + "/dashboard")


def list_texts(browser: webdriver.Chrome, selector: str) -> list[str]:
    return [element.text for element in browser.find_elements(By.CSS_SELECTOR, selector)]


def wait_for_text(browser: webdriver.Chrome, selector: str, expected: str, reloads: bool = False) -> None:
    def has_text(_: object) -> bool:
        if reloads:
            browser.refresh()
        return any(expected in text for text in list_texts(browser, selector))

    WebDriverWait(browser, 120, 0.2, [WebDriverException]).until(has_text, f"no {selector} has the text {expected!r}")


def assert_page_is_inert(browser: webdriver.Chrome) -> None:
    assert not browser.find_elements(By.CSS_SELECTOR, "script, img")
    assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0
    assert browser.get_log("browser") == []  # The log would hold any breach of the content security policy.
