"""Lets one thread at a time run a phase of many short NumPy calls: the audit's, or a small model's gates.

Each call releases the GIL. When several threads do that at once, every release becomes a context switch, and together
they take several times the CPU and finish later than in sequence (journal/audit-speed.md).
"""

import os
import threading
from contextlib import AbstractContextManager

_lock = threading.Lock()


def _replace_lock() -> None:
    global _lock
    _lock = threading.Lock()


os.register_at_fork(after_in_child=_replace_lock)


def serialize_short_calls() -> AbstractContextManager[bool]:
    return _lock
