"""Retries and periodic work. They use the event loop, ``time`` and ``random``, which the simulator replaces."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NoReturn, TypeVar

MAX_GROWTH_STEP_COUNT = 64  # Keeps the power finite.

T = TypeVar("T")
ErrorT = TypeVar("ErrorT", bound=Exception)


@dataclass(frozen=True)
class RetryPolicy:
    """The delay grows from ``initial_delay_s`` to ``max_delay_s``. Without a maximum it is constant."""

    initial_delay_s: float
    max_delay_s: float | None = None
    growth_factor: float = 2.0
    jitter_fraction: float = 0.0  # Up to this part of a delay is omitted, so that clients do not retry in step.

    def compute_delay(self, failure_count: int) -> float:
        """Return the seconds to wait after ``failure_count`` failures in a row."""
        delay_s = self.initial_delay_s * self.growth_factor ** min(failure_count - 1, MAX_GROWTH_STEP_COUNT)
        delay_s = min(delay_s, self.initial_delay_s if self.max_delay_s is None else self.max_delay_s)
        return delay_s * random.uniform(1 - self.jitter_fraction, 1) if self.jitter_fraction else delay_s


async def retry_operation(
    operation: Callable[[], Awaitable[T]],
    policy: RetryPolicy,
    errors: type[ErrorT] | tuple[type[ErrorT], ...],
    on_failure: Callable[[ErrorT, int], None] | None = None,
    timeout_s: float | None = None,
) -> T:
    """Repeat ``operation`` while it raises one of ``errors``.

    ``on_failure`` gets each error and the count of failures so far. It may raise to end the retries.
    The first error after ``timeout_s`` is raised; the timeout cancels no attempt.
    """
    failure_count, started_at = 0, time.monotonic()
    while True:
        try:
            return await operation()
        except errors as error:
            if timeout_s is not None and time.monotonic() - started_at >= timeout_s:
                raise
            failure_count += 1
            if on_failure is not None:
                on_failure(error, failure_count)
        await asyncio.sleep(policy.compute_delay(failure_count))


async def run_periodically(task: Callable[[], Awaitable[object]], interval_s: float) -> NoReturn:
    """Wait ``interval_s`` before each run of ``task``. An error of ``task`` ends the repetition."""
    while True:
        await asyncio.sleep(interval_s)
        await task()
