"""The durations of a publication's stages, for the log."""

import time
from collections.abc import Awaitable
from typing import TypeVar

T = TypeVar("T")


class StageTimes:
    def __init__(self) -> None:
        self._started_at = time.monotonic()
        self._durations: dict[str, float] = {}

    async def measure_stage(self, name: str, stage: Awaitable[T]) -> T:
        started_at = time.monotonic()
        result = await stage
        self._durations[name] = time.monotonic() - started_at
        return result

    def summarize(self) -> dict[str, float]:
        """Return each stage's seconds, and as ``duration_s`` those since the construction."""
        durations = self._durations | {"duration_s": time.monotonic() - self._started_at}
        return {name: round(seconds, 3) for name, seconds in durations.items()}
