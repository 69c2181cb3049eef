"""Starting and stopping child processes, which must not outlive their parent."""

import asyncio
import ctypes
import os
import resource
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

LOG_TAIL_BYTES = 3000
_PR_SET_PDEATHSIG, _PR_SET_TIMERSLACK = 1, 29


def build_module_command(module: str, *arguments: str) -> tuple[str, ...]:
    # -P keeps a file in the working directory from shadowing an installed package.
    return (sys.executable, "-P", "-m", module, *arguments)


def raise_open_file_limit() -> None:
    """Allow this process and its future children as many open files as the system does."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):  # Linux refuses a limit above fs.nr_open.
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def describe_log_tail(path: Path) -> str:
    tail = path.read_bytes()[-LOG_TAIL_BYTES:].decode(errors="replace") if path.exists() else ""
    return f"{path} ends with:\n{tail}"


def build_parent_death_hook(timer_slack_s: float = 0.0) -> Callable[[], None]:
    """Return a ``preexec_fn`` after which Linux kills the child when the calling thread ends, even by SIGKILL.

    The child's timers may expire up to ``timer_slack_s`` late. 0 keeps the default.
    """
    prctl, parent_id = ctypes.CDLL(None).prctl, os.getpid()

    def request_parent_death_signal() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(round(timer_slack_s * 1e9)))
        if os.getppid() != parent_id:
            os._exit(1)

    return request_parent_death_signal


async def stop_process(process: asyncio.subprocess.Process, grace_period_s: float) -> None:
    """Send SIGTERM, and SIGKILL after ``grace_period_s``. Returns once the process has exited."""
    try:
        with suppress(ProcessLookupError, TimeoutError):
            process.terminate()
            await asyncio.wait_for(process.wait(), grace_period_s)
    finally:
        with suppress(ProcessLookupError):
            process.kill()
    await process.wait()
