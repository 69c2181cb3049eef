"""Work that a site does between the steps of its rounds, and that no round waits for."""

import asyncio
import threading
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial

import structlog

from coframe.protocol.errors import CoframeError

logger = structlog.get_logger()


class BackgroundGate:
    """Holds background threads while the site trains or answers an audit."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._suspension_count, self.is_closed = 0, False

    @contextmanager
    def suspend_work(self) -> Iterator[None]:
        with self._condition:
            self._suspension_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._suspension_count -= 1
                self._condition.notify_all()

    def wait_until_released(self) -> None:
        """Return once no work is suspended, or the gate is closed."""
        with self._condition:
            self._condition.wait_for(lambda: self.is_closed or not self._suspension_count)

    def wait_while_suspended(self) -> None:
        """Raises ``CoframeError`` after ``close``, which ends the calling thread's job."""
        self.wait_until_released()
        if self.is_closed:
            raise CoframeError("the site is stopping")

    def close(self) -> None:
        with self._condition:
            self.is_closed = True
            self._condition.notify_all()

    def reopen(self) -> None:
        self.is_closed = False


class LatestJobRunner:
    """Runs one job at a time. A new job replaces the one that waits, and a failure is only logged."""

    def __init__(self, failure_event: str) -> None:
        self._log_failure = partial(logger.warning, failure_event)
        self._waiting_job: Callable[[], Awaitable[None]] | None = None
        self._task: asyncio.Task[None] | None = None

    def submit_job(self, job: Callable[[], Awaitable[None]]) -> None:
        self._waiting_job = job
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run_jobs())

    async def wait_for_jobs(self) -> None:
        if self._task is not None:
            await self._task

    def cancel_jobs(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def _run_jobs(self) -> None:
        while (job := self._waiting_job) is not None:
            self._waiting_job = None
            try:
                await job()
            except (CoframeError, OSError) as error:
                self._log_failure(cause=str(error))
            except Exception as error:  # Such as MemoryError. The next revision gets another attempt.
                self._log_failure(cause=repr(error), exc_info=True)
