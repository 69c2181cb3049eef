"""Tells a core worker for how long its supervisor has restarted it repeatedly."""

import os
import time

from coframe.node.settings import CRASH_LOOP_VARIABLE, SHORT_RUN_S

_STARTED_AT = time.monotonic()  # Each worker is a new interpreter.


def measure_crash_loop() -> float:
    """Return the seconds since the first of the short runs, or 0 once this run is no longer short."""
    if CRASH_LOOP_VARIABLE not in os.environ or time.monotonic() - _STARTED_AT >= SHORT_RUN_S:
        return 0.0
    return time.monotonic() - float(os.environ[CRASH_LOOP_VARIABLE])
