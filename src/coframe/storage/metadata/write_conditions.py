"""Conditions that every transaction of one request also has, whichever code makes it."""

from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass


@dataclass
class WriteCondition:
    """Transactions commit only while ``key`` has ``value``."""

    key: str
    value: bytes | None
    check_value: Callable[[bytes | None], None]  # Gets another writer's value, and raises if it forbids the writes.


_CONDITIONS: ContextVar[tuple[WriteCondition, ...]] = ContextVar("write_conditions", default=())


@contextmanager
def require_for_writes(condition: WriteCondition) -> Iterator[None]:
    """Apply ``condition`` to the transactions of this task, and of the tasks that it starts in the block."""
    token = _CONDITIONS.set((*_CONDITIONS.get(), condition))
    try:
        yield
    finally:
        _CONDITIONS.reset(token)


async def commit_with_conditions(
    commit: Callable[[Mapping[str, bytes | None]], Awaitable[bool]],
    read_value: Callable[[str], Awaitable[bytes | None]],
    expected: Mapping[str, bytes | None],
    puts: Mapping[str, bytes],
) -> bool:
    """Call ``commit`` with ``expected`` and the current conditions, again after each change that they allow."""
    conditions = _CONDITIONS.get()
    while True:
        required = {condition.key: condition.value for condition in conditions}
        is_consistent = all(expected.get(key, value) == value for key, value in required.items())
        if is_consistent and await commit({**required, **expected}):
            for condition in conditions:
                condition.value = puts.get(condition.key, condition.value)
            return True
        for condition in conditions:
            actual = await read_value(condition.key)
            # Another copy of this transaction may have committed.
            is_own_write = is_consistent and condition.key in puts and actual == puts[condition.key]
            if actual != required[condition.key] and not is_own_write:
                condition.check_value(actual)
            condition.value = actual
        if all(condition.value == required[condition.key] for condition in conditions):
            return False
