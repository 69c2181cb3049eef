"""Periodic work that starts at the multiples of its interval on the wall clock.

The timers of a process then share one wakeup, and the reads of all processes share one Raft round. Clocks that differ
only lose that saving. ``journal/api-worker-cost.md`` has the measurements.
"""

import asyncio
import time

TIMER_ERROR_S = 0.002  # An event loop can run a timer this much too early.


def get_tick_delay(interval_s: float) -> float:
    """Return the seconds until the next tick. They are at most ``interval_s`` plus ``TIMER_ERROR_S``."""
    return interval_s + TIMER_ERROR_S - (time.time() + TIMER_ERROR_S) % interval_s if interval_s else 0.0


async def wait_for_tick(interval_s: float) -> None:
    await asyncio.sleep(get_tick_delay(interval_s))
