from pathlib import Path

import pytest

from tests.tiers import FAST_PREFIXES

TESTS_DIRECTORY = Path(__file__).parents[1]


@pytest.mark.parametrize("prefix", FAST_PREFIXES)
def test_fast_tier_names_existing_tests(prefix: str) -> None:
    """A renamed test would otherwise leave `make test` unnoticed."""
    path, _, function_name = prefix.partition("::")
    assert f"def {function_name or 'test_'}" in (TESTS_DIRECTORY / path).read_text()
