"""The wall clock, in the unit of stored timestamps."""

import time


def format_time(unix_time_s: float | None) -> str:
    return "-" if unix_time_s is None else time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(unix_time_s))


def get_unix_time_ms() -> int:
    return time.time_ns() // 1_000_000
