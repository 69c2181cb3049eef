"""Ctrl-C for commands that compute without yielding to their event loop."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn


def _raise_interrupt(*_: object) -> NoReturn:
    raise KeyboardInterrupt


@contextmanager
def interrupt_immediately() -> Iterator[None]:
    """Keep ``asyncio.run`` from replacing the SIGINT handler with one that waits for the task's next ``await``."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    if not is_main_thread or signal.getsignal(signal.SIGINT) is not signal.default_int_handler:
        yield
        return
    signal.signal(signal.SIGINT, _raise_interrupt)
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, signal.default_int_handler)
