"""Ends a daemon whose new thread has died before it ran.

``Thread.start`` waits for the new thread without a timeout. If that thread cannot allocate its first frame, the
caller, which is usually the event loop, waits forever, and the process looks alive.
"""

import os
import queue
import sys
import threading
from functools import cache

EXIT_CODE = 1


def _report_unraisable_errors(errors: "queue.SimpleQueue[sys.UnraisableHookArgs]") -> None:
    while True:
        error = errors.get()
        is_fatal = error.exc_type is MemoryError and "in thread started by" in (error.err_msg or "")
        try:
            sys.__unraisablehook__(error)
        finally:
            if is_fatal:
                os._exit(EXIT_CODE)
        del error  # It would keep the object that was being destroyed.


@cache
def exit_on_thread_failure() -> None:
    errors: queue.SimpleQueue[sys.UnraisableHookArgs] = queue.SimpleQueue()
    threading.Thread(target=_report_unraisable_errors, args=[errors], name="unraisable", daemon=True).start()
    sys.unraisablehook = errors.put  # A C function, since the failed thread cannot call a Python function.
