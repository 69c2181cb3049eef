"""Recognizes the columns of an action or a state that hold a clock or a message counter, in every format."""

from collections.abc import Iterable, Mapping
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from coframe.datasets.naming import format_names, split_words
from coframe.datasets.options import LogOptions
from coframe.datasets.reader import LogError, Values

UNITS_S = {"s": 1.0, "sec": 1.0, "seconds": 1.0, "ms": 1e-3, "msec": 1e-3}
UNITS_S |= {"us": 1e-6, "usec": 1e-6, "ns": 1e-9, "nsec": 1e-9}
STAMP_WORDS = frozenset(("stamp", "stamps", "timestamp", "timestamps", "utime"))
TIME_WORDS = STAMP_WORDS | {"clock", "epoch", "t", "time", "times", "timestep", "timesteps", "ts", "uptime", "walltime"}

MIN_CLOCK_VALUE_COUNT = 4

_ASSUMPTION = "clocks_are_inputs"
_TIME_PARTS = frozenset(("sec", "secs", "seconds", "nanos", "nanosec", "nanoseconds", "nsec", "nsecs", "usec"))
_SEQUENCE_WORDS = frozenset(("heartbeat", "seq", "seqno", "seqnum", "sequence"))
_COUNTER_WORDS = frozenset(
    ("alive", "cnt", "count", "counter", "cycle", "frame", "id", "idx", "index", "no", "num", "number", "step", "tick")
)
_UNIX_TIMES_S = 1.2e9, 2.1e9  # From 2008 to 2036.
_MIN_UPTIME_S = 1000


def has_time_word(name: str) -> bool:
    """Without the letter t, which also names a joint, a transform, a translation or a temperature."""
    return not (TIME_WORDS - {"t"}).isdisjoint(split_words(name))


def is_unix_time(values: Values) -> bool:
    low, high = _UNIX_TIMES_S
    return any(low < values.min() * unit and values.max() * unit < high for unit in UNITS_S.values())


def _follows_log_time(values: Values, times_s: Values) -> bool:
    """A robot can move by 1 or 1,000 units a second, so at those rates the values must also be large."""
    slope = (values[-1] - values[0]) / (times_s[-1] - times_s[0]) if times_s[-1] > times_s[0] else 0
    return any(
        abs(slope * unit - 1) < 0.01 and (unit < 1e-3 or values[0] * unit > _MIN_UPTIME_S) for unit in UNITS_S.values()
    )


def _is_clock(name: str, values: Values, times_s: Values | None) -> bool:
    """A name such as ramp_time or encoder_count can also be that of a quantity, so its values decide."""
    words, field_words = split_words(name), split_words(name.rpartition(".")[2])
    last_word = "".join(words[-1:])
    if STAMP_WORDS.intersection(words) or last_word in _SEQUENCE_WORDS or "".join(field_words) in _TIME_PARTS:
        return True
    is_set = np.isfinite(values) & (values != 0)
    if len(values := values[is_set]) < MIN_CLOCK_VALUE_COUNT:
        return False
    steps = np.diff(values)
    if (_COUNTER_WORDS | _SEQUENCE_WORDS).intersection(words) and (steps == 1).mean() > 0.5:
        return True
    if (steps < 0).mean() > 0.1:
        return False
    if is_unix_time(values) or (last_word == "counter" and (steps > 0).mean() > 0.5):
        return True
    is_steady = (np.abs(steps - np.median(steps)) < np.median(steps) / 4).mean() > 0.8
    field, _, unit = name.rpartition(".")[2].partition("_")
    has_time_name = has_time_word(name) or (is_steady and field == "t" and unit in ("", *UNITS_S))
    is_advancing = (steps > 0).mean() > 0.5
    return bool(
        is_advancing and (has_time_name or (times_s is not None and _follows_log_time(values, times_s[is_set])))
    )


def find_clock_labels(
    path: Path,
    key: str,
    samples: Mapping[str | int, tuple[Values, Values | None]],
    options: LogOptions,
    notes: list[str],
) -> list[str | int]:
    """Return the columns of `key` to leave out, and add a note. Raises LogError if no other column remains.

    `samples` has each column's values in order of time, and their times in seconds if those are known.
    """
    if _ASSUMPTION in options.assume:
        return []
    unnamed = key.rpartition("/")[2] if len(samples) == 1 else ""
    labels = [
        label for label, item in samples.items() if _is_clock(label if isinstance(label, str) else unnamed, *item)
    ]
    if labels:
        finding = f"the columns {format_names(map(str, labels))} of {key} are clocks or counters"
        remedy = f"add {_ASSUMPTION} to `assume` to read them"
        if len(labels) == len(samples):
            raise LogError(f"{path}: {finding}, expected a commanded or measured quantity; {remedy}")
        notes.append(f"{finding}, and are left out; {remedy}")
    return labels


def has_clock_note(notes: Iterable[str]) -> bool:
    return any(_ASSUMPTION in note for note in notes)


def assume_clock_inputs(options: LogOptions) -> LogOptions:
    return replace(options, assume=(*options.assume, _ASSUMPTION))
