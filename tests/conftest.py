import os
from collections.abc import Iterator

import pytest
import structlog

# Before NumPy loads: the thread pools of parallel test workers would spin against each other.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """xdist keeps this order only with ``--no-loadscope-reorder``."""
    items.sort(key=lambda item: item.get_closest_marker("runs_first") is None)


@pytest.fixture(autouse=True)
def reset_logging() -> Iterator[None]:
    """A command that a test runs in this process binds the logger to a stream that closes when the command ends."""
    yield
    structlog.reset_defaults()
