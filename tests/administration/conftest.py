from collections.abc import Iterator

import pytest
from selenium.webdriver import Chrome

from tests.administration.browser import has_browser, open_browser


@pytest.fixture(scope="module")
def browser(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Chrome]:
    if not has_browser():
        pytest.skip("needs chromium, chromedriver and certutil on PATH")
    with open_browser(tmp_path_factory.mktemp("profile")) as browser:
        yield browser
