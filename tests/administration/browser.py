"""Headless Chromium that can reach only the loopback interface."""

import os
import shutil
import subprocess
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
    return all(map(shutil.which, ("chromium", "chromedriver", "certutil")))


def import_authority(home_directory: Path, certificate_path: Path) -> None:
    """Trust a certificate authority, as Chromium's certificate manager does for the user of ``home_directory``."""
    (database := home_directory / ".pki/nssdb").mkdir(parents=True)
    for arguments in (["-N", "--empty-password"], ["-A", "-n", "coframe", "-t", "C,,", "-i", str(certificate_path)]):
        subprocess.run(["certutil", "-d", f"sql:{database}", *arguments], check=True)


@contextmanager
def open_browser(profile_directory: Path, is_strict: bool = False) -> Iterator[webdriver.Chrome]:
    """With ``is_strict``, it verifies certificates, has ``profile_directory`` as its home, and reports its prompts."""
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    options.accept_insecure_certs = not is_strict  # Each test pool has a certificate authority of its own.
    options.enable_bidi = is_strict
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for argument in (*ARGUMENTS, f"--user-data-dir={profile_directory}"):
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    # An explicit driver path keeps Selenium from downloading one.
    environment = {**os.environ, "HOME": str(profile_directory)} if is_strict else None
    service = webdriver.ChromeService(shutil.which("chromedriver") or "chromedriver", env=environment)
    with webdriver.Chrome(options, service) as browser:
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
    # The log would hold any breach of the content security policy. The browser's own start page also writes to it.
    assert [entry for entry in browser.get_log("browser") if not entry["message"].startswith("chrome://")] == []
