"""Bounds the share of the event loop's time that one kind of work takes."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager


class DutyCycle:
    def __init__(self, max_fraction: float) -> None:
        self._max_fraction = max_fraction
        self._idle_until = 0.0

    async def wait_for_turn(self) -> None:
        """Return once the measured work so far is within ``max_fraction`` of the time."""
        if (remaining_s := self._idle_until - time.monotonic()) > 0:
            await asyncio.sleep(remaining_s)

    @contextmanager
    def measure_work(self) -> Iterator[None]:
        """The block must not await. Only its processor time counts, so a pause of the process delays nothing."""
        started_at, initial_cpu_s = time.monotonic(), time.thread_time()
        try:
            yield
        finally:
            cpu_s = time.thread_time() - initial_cpu_s
            self._idle_until = max(self._idle_until, started_at) + cpu_s / self._max_fraction
