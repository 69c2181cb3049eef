"""The progress of long steps, as log lines, and the points at which a background thread pauses or stops."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import structlog

LOG_INTERVAL_S = 10.0

_logger = structlog.get_logger()
_checkpoint = ContextVar[Callable[[], None]]("checkpoint", default=lambda: None)


@contextmanager
def use_checkpoint(checkpoint: Callable[[], None]) -> Iterator[None]:
    """Make each `ProgressLog` of this thread call `checkpoint`, which may wait or raise."""
    token = _checkpoint.set(checkpoint)
    try:
        yield
    finally:
        _checkpoint.reset(token)


class ProgressLog:
    """Logs `event` every `LOG_INTERVAL_S`. A shorter step logs nothing."""

    def __init__(self, event: str, may_pause: bool = True, **fields: object) -> None:
        """A step that holds a lock must not pause."""
        self._event, self._may_pause, self._fields = event, may_pause, fields
        self._log_time = time.monotonic() + LOG_INTERVAL_S

    def report_count(self, completed_count: int) -> None:
        if self._may_pause:
            _checkpoint.get()()
        if time.monotonic() >= self._log_time:
            _logger.info(self._event, completed=completed_count, **self._fields)
            self._log_time = time.monotonic() + LOG_INTERVAL_S
