import pytest


@pytest.fixture(scope="module", autouse=True)
def use_fixed_secrets(fixed_secrets: None) -> None:
    """These tests require honest deltas to pass the gates, whose samples follow from the secrets."""
