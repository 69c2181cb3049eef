import asyncio
import os
import time
from collections.abc import AsyncIterator, Generator, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
import structlog

from tests.fixed_secrets import secret_patches
from tests.tiers import is_slow_test

SKIP_REASONS_ALLOWED_IN_CI = ("this processor lacks the instruction set",)
CLOCK_TICK_S = 0.01
MAX_CLOCK_STEP_S = 0.05

# Before NumPy loads: the thread pools of parallel test workers would spin against each other.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


@pytest.hookimpl(tryfirst=True)  # Before `-m` selects by the markers.
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """xdist keeps this order only with ``--no-loadscope-reorder``."""
    for item in items:
        if is_slow_test(item.nodeid):
            item.add_marker(pytest.mark.slow)
    items.sort(key=lambda item: item.get_closest_marker("runs_first") is None)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    fail_unexpected_skip(report := (yield))
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report() -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    fail_unexpected_skip(report := (yield))
    return report


def fail_unexpected_skip(report: pytest.TestReport | pytest.CollectReport) -> None:
    """With ``CI`` set, a missing program, package, commit or data set is a failure."""
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2].removeprefix("Skipped: ")
        if reason not in SKIP_REASONS_ALLOWED_IN_CI:
            report.outcome, report.longrepr = "failed", f"CI is set, so this skip is a failure: {reason}"


@contextmanager
def patch_all_processes(patches: dict[str, tuple[str, Any]]) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(secret_patches.__file__).parent), prepend=os.pathsep)
        patch.setenv(secret_patches.MODULES_VARIABLE, " ".join(patches), prepend=" ")
        for module_name, (attribute_name, value) in patches.items():
            patch.setattr(f"{module_name}.{attribute_name}", value)
        yield


@pytest.fixture(scope="module")
def fixed_secrets() -> Iterator[None]:
    """Give every run the same batches, deltas and validation samples."""
    with patch_all_processes(secret_patches.SECRET_PATCHES):
        yield


@pytest.fixture(scope="module")
def fixed_challenges(fixed_secrets: None) -> Iterator[None]:
    """Also give every run the same traces, audit challenges and verdicts. An unpatched process cannot verify them."""
    with patch_all_processes(secret_patches.CHALLENGE_PATCHES):
        yield


@pytest.fixture
async def stall_free_clock() -> AsyncIterator[None]:
    """``time.monotonic`` and the event loop's timers count at most ``MAX_CLOCK_STEP_S`` of each stall of that loop.

    For a client and mock servers in one loop: the client would take a stall of the process for a silent server.
    """
    loop, get_real_time = asyncio.get_running_loop(), time.monotonic
    last_tick = get_real_time(), 0.0  # Its real time, and the sum of the stalls before it.

    def get_time() -> float:
        ticked_at, stalled_s = last_tick
        return min(get_real_time(), ticked_at + MAX_CLOCK_STEP_S) - stalled_s

    def record_tick() -> None:
        nonlocal last_tick, timer
        (ticked_at, stalled_s), now = last_tick, get_real_time()
        last_tick = now, stalled_s + max(0.0, now - ticked_at - MAX_CLOCK_STEP_S)
        timer = loop.call_later(CLOCK_TICK_S, record_tick)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "monotonic", get_time)
        timer = loop.call_later(CLOCK_TICK_S, record_tick)
        yield
        timer.cancel()


@pytest.fixture(autouse=True)
def reset_logging() -> Iterator[None]:
    """A command that a test runs in this process binds the logger to a stream that closes when the command ends."""
    yield
    structlog.reset_defaults()


@contextmanager
def preserve_scheduling_policy() -> Iterator[None]:
    """As root, the SVT-AV1 encoder gives its caller real-time priority, which every later child process inherits."""
    policy, parameters = os.sched_getscheduler(0), os.sched_getparam(0)
    try:
        yield
    finally:
        if os.sched_getscheduler(0) != policy:
            os.sched_setscheduler(0, policy, parameters)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol() -> Generator[None, object, object]:
    with preserve_scheduling_policy():
        return (yield)
