"""The archive reads that the check of a round needs. A slow one continues beside the checks of the other rounds."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any, TypeVar

from coframe.concurrency.tasks import start_task
from coframe.protocol.blobs import BlobRef

Result = TypeVar("Result")


class ReadKind(Enum):
    """One read of each kind runs at a time, so no report waits for weights."""

    REPORT = auto()
    WEIGHTS = auto()
    VERIFICATION = auto()


class ReadPendingError(Exception):
    """The read has not ended, or not started. A later check of the round gets its result."""


@dataclass
class _RoundReads:
    tasks: dict[tuple[ReadKind, BlobRef | None], asyncio.Task[Any]] = field(default_factory=dict)
    pending_key: tuple[ReadKind, BlobRef | None] | None = None  # Of the read whose result the latest check lacked.
    duration_s: float = 0.0  # Of the reads that have ended.


class BackgroundReads:
    def __init__(self) -> None:
        self._rounds: dict[int, _RoundReads] = {}
        self._newest_tasks: dict[ReadKind, asyncio.Task[Any]] = {}

    async def run_read(
        self,
        round_number: int,
        kind: ReadKind,
        blob: BlobRef | None,
        read: Callable[[], Coroutine[Any, Any, Result]],
        timeout_s: float,
    ) -> Result:
        """Return the result of ``read``, or raise ``ReadPendingError``. Only the call that starts it waits."""
        reads = self._rounds.setdefault(round_number, _RoundReads())

        async def measure_read() -> Result:
            start_time = time.monotonic()
            try:
                return await read()
            finally:
                reads.duration_s += time.monotonic() - start_time

        if (task := reads.tasks.get((kind, blob))) is None and not self._is_running(kind):
            task = reads.tasks[kind, blob] = self._newest_tasks[kind] = start_task(measure_read())
            await asyncio.wait([task], timeout=timeout_s)
        if task is None or not task.done():
            reads.pending_key = kind, blob
            raise ReadPendingError
        result: Result = task.result()
        return result

    def is_round_blocked(self, round_number: int) -> bool:
        """Return whether another check would stop at the same read. A check continues without weights."""
        if (reads := self._rounds.get(round_number)) is None or reads.pending_key is None:
            return False
        kind, task = reads.pending_key[0], reads.tasks.get(reads.pending_key)
        return kind is not ReadKind.WEIGHTS and (self._is_running(kind) if task is None else not task.done())

    def start_check(self, round_number: int) -> None:
        if round_number in self._rounds:
            self._rounds[round_number].pending_key = None

    def finish_check(self, round_number: int) -> float:
        """Drop the round's results, unless the check lacked one. Return the duration of the dropped reads."""
        if (reads := self._rounds.get(round_number)) is None or reads.pending_key is not None:
            return 0.0
        for task in self._rounds.pop(round_number).tasks.values():
            task.cancel()
        return reads.duration_s

    async def close(self) -> None:
        await asyncio.gather(*(task for task in self._newest_tasks.values() if task.cancel()), return_exceptions=True)

    def _is_running(self, kind: ReadKind) -> bool:
        return kind in self._newest_tasks and not self._newest_tasks[kind].done()
