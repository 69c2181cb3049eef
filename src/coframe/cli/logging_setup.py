"""The log of a command."""

import sys
from contextlib import suppress

import structlog


class _BestEffortLogger(structlog.WriteLogger):
    """Drops a line that cannot be written, so that a log file on a full disk does not end the process."""

    def msg(self, message: str) -> None:
        with suppress(OSError):
            super().msg(message)

    debug = info = warning = error = critical = exception = msg


def configure_logging(is_json: bool = False) -> None:
    """By default structlog writes to standard output, where a retry's warning would corrupt a command's result."""
    console = structlog.dev.ConsoleRenderer(colors=sys.stderr.isatty(), sort_keys=False, pad_event_to=24)
    structlog.configure(
        processors=[
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso" if is_json else "%Y-%m-%d %H:%M:%S"),
            structlog.processors.JSONRenderer() if is_json else console,
        ],
        logger_factory=lambda *_: _BestEffortLogger(sys.stderr),  # Looked up late: a caller may replace it.
    )
