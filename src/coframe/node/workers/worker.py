"""The set-up that every process of a node shares."""

import asyncio
import faulthandler
import gc
import logging
import os
import resource
import signal
import sys
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any

import structlog
import uvloop

from coframe.concurrency.processes import raise_open_file_limit
from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.thread_failures import exit_on_thread_failure
from coframe.concurrency.ticks import wait_for_tick
from coframe.node.node_directory import reload_key_pairs
from coframe.node.workers.liveness import send_heartbeats
from coframe.protocol.errors import CoframeError

LOG_LEVEL_VARIABLE = "COFRAME_LOG_LEVEL"
WORKER_NODE_VARIABLE = "COFRAME_WORKER_NODE"
"""The supervisor sets both variables for its workers."""
STDERR_DESCRIPTOR = 2
MONITOR_INTERVAL_S = 1.0
DESCRIPTOR_WARNING_FRACTION = 0.9
DESCRIPTOR_WARNING_INTERVAL_S = 60.0

Main = Callable[[], Coroutine[Any, Any, None]]


class _LogSink:
    """Writes each line with one system call, and drops it on an error: a full disk must not fail the caller."""

    def write_line(self, line: str) -> None:
        with suppress(OSError):
            os.write(sys.stderr.fileno(), f"{line}\n".encode())

    debug = info = warning = error = critical = exception = write_line


class _LibraryLogHandler(logging.Handler):
    """Without a handler, the ``logging`` module writes a library's warnings and errors as plain text."""

    def emit(self, record: logging.LogRecord) -> None:
        level = logging.ERROR if record.levelno >= logging.ERROR else logging.WARNING
        structlog.get_logger().log(
            level, "library_message", library=record.name, message=record.getMessage(), exc_info=record.exc_info
        )


def _log_loop_error(_loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # The loop reports each TLS connection that the other side has reset. The code that used it gets its own error.
    is_connection_error = context["message"].startswith("Fatal error on SSL")
    level = logging.DEBUG if is_connection_error else logging.ERROR
    structlog.get_logger().log(level, "event_loop_error", message=context["message"], exc_info=context.get("exception"))


def configure_process(log_level: str, **log_fields: object) -> None:
    """Log JSON lines to standard error, keep new files private and allow as many open files as the system does."""
    structlog.configure(
        processors=[
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            lambda _logger, _method, event: {**log_fields, **event},
            structlog.processors.format_exc_info,
            structlog.processors.JSONRenderer(),
        ],
        wrapper_class=structlog.make_filtering_bound_logger(logging.getLevelNamesMapping()[log_level.upper()]),
        logger_factory=lambda *_: _LogSink(),
        cache_logger_on_first_use=True,
    )
    logging.lastResort = _LibraryLogHandler(logging.WARNING)
    # A mapped file that is truncated or unreadable, such as metadata.sqlite-shm, raises SIGBUS and no exception.
    # The handler writes the signal and the faulting thread's stack as plain text; the signal then ends the process.
    faulthandler.enable(STDERR_DESCRIPTOR, all_threads=False)
    exit_on_thread_failure()
    os.umask(0o077)
    raise_open_file_limit()


def _check_file_descriptors() -> bool:
    """Log and return whether few descriptors are left. Without any, libuv closes new connections silently."""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    try:
        os.close(used_count := os.open(os.devnull, os.O_RDONLY))  # Linux returns the lowest free descriptor.
    except OSError:
        used_count = limit
    if used_count >= DESCRIPTOR_WARNING_FRACTION * limit:
        advice = "raise LimitNOFILE in the systemd unit, or the hard limit of `ulimit -n`"
        structlog.get_logger().error("file_descriptors_exhausted", used_count=used_count, limit=limit, advice=advice)
        return True
    return False


async def _monitor_process() -> None:
    next_warning_at = 0.0
    while True:
        await wait_for_tick(MONITOR_INTERVAL_S)
        if time.monotonic() >= next_warning_at and _check_file_descriptors():
            next_warning_at = time.monotonic() + DESCRIPTOR_WARNING_INTERVAL_S
        await reload_key_pairs()


async def run_until_signal(main: Main) -> None:
    """Run ``main``, and cancel it on the first SIGTERM or SIGINT."""
    task = asyncio.create_task(run_until_first(main(), _monitor_process(), send_heartbeats()))
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, lambda: task.cancelling() or task.cancel())
    with suppress(asyncio.CancelledError):
        await task


def run_worker(main: Main) -> None:
    """The entry point of a ``python -m`` worker."""
    node_index = os.environ.get(WORKER_NODE_VARIABLE)
    configure_process(os.environ.get(LOG_LEVEL_VARIABLE, "info"), node=node_index, process=Path(sys.argv[0]).stem)
    gc.freeze()  # A collection then skips the modules, and takes milliseconds.
    # Workers import their modules while etcd catches up. The supervisor then writes one byte to each of them.
    if node_index is not None and not sys.stdin.buffer.read(1):
        return
    try:
        with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
            runner.get_loop().set_exception_handler(_log_loop_error)
            runner.run(run_until_signal(main))
    except CoframeError as error:
        structlog.get_logger().error("worker_failed", error=str(error))
        sys.exit(1)
