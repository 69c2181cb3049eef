"""The log of a command."""

import sys

import structlog


def configure_logging(is_json: bool = False) -> None:
    """By default structlog writes to standard output, where a retry's warning would corrupt a command's result."""
    console = structlog.dev.ConsoleRenderer(colors=sys.stderr.isatty(), sort_keys=False, pad_event_to=24)
    structlog.configure(
        processors=[
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso" if is_json else "%Y-%m-%d %H:%M:%S"),
            structlog.processors.JSONRenderer() if is_json else console,
        ],
        logger_factory=lambda *_: structlog.WriteLogger(sys.stderr),  # Looked up late: a caller may replace it.
    )
