import asyncio
import random
from types import SimpleNamespace

import pytest

from coframe.concurrency import retries
from coframe.concurrency.retries import RetryPolicy, retry_operation, run_periodically


@pytest.fixture
def delays(monkeypatch):
    delays = []

    async def record_delay(delay_s):
        delays.append(delay_s)

    monkeypatch.setattr(asyncio, "sleep", record_delay)
    return delays


def create_operation(*outcomes):
    remaining = iter(outcomes)

    async def run_operation():
        if isinstance(outcome := next(remaining), Exception):
            raise outcome
        return outcome

    return run_operation


@pytest.mark.parametrize(
    ("policy", "expected"),
    [(RetryPolicy(1), [1, 1, 1, 1]), (RetryPolicy(1, 5), [1, 2, 4, 5]), (RetryPolicy(1, 30, 3), [1, 3, 9, 30])],
)
def test_delay_grows_to_its_maximum(policy, expected):
    assert [policy.compute_delay(count) for count in (1, 2, 3, 10**6)] == expected


def test_jitter_only_shortens_a_delay(monkeypatch):
    monkeypatch.setattr(retries, "random", random.Random(0))
    samples = [RetryPolicy(2, jitter_fraction=0.25).compute_delay(1) for _ in range(200)]
    assert 1.5 <= min(samples) < 1.55 and 1.95 < max(samples) <= 2


async def test_listed_errors_are_retried_and_reported(delays):
    operation, failures = create_operation(OSError("a"), OSError("b"), "result"), []
    result = await retry_operation(
        operation, RetryPolicy(1, 5), OSError, lambda error, count: failures.append((str(error), count))
    )
    assert (result, delays, failures) == ("result", [1, 2], [("a", 1), ("b", 2)])


async def test_other_errors_are_raised(delays):
    with pytest.raises(ValueError):
        await retry_operation(create_operation(OSError(), ValueError(), "result"), RetryPolicy(1), OSError)
    assert delays == [1]


async def test_first_error_after_the_timeout_is_raised(delays, monkeypatch):
    monkeypatch.setattr(retries, "time", SimpleNamespace(monotonic=lambda: sum(delays)))
    operation = create_operation(*(OSError(name) for name in "abcd"), "result")
    with pytest.raises(OSError, match="c"):
        await retry_operation(operation, RetryPolicy(1), OSError, timeout_s=1.5)
    assert delays == [1, 1]


async def test_periodic_task_waits_first_and_ends_with_its_error(delays):
    with pytest.raises(ValueError):
        await run_periodically(create_operation(None, None, ValueError()), 7)
    assert delays == [7] * 3
