import asyncio
import gc
from weakref import WeakSet

import pytest

from coframe.concurrency.garbage import MAX_EXTRA_COLLECTION_COUNT, collect_until_freed


class Cycle:
    def __init__(self) -> None:
        self.reference = self


@pytest.mark.parametrize(("release_index", "expected_count"), [(1, 2), (5, 5), (99, 2 + MAX_EXTRA_COLLECTION_COUNT)])
async def test_a_cycle_is_freed_after_its_last_use(monkeypatch, release_index: int, expected_count: int) -> None:
    users, delays = [Cycle()], []
    objects = WeakSet(users)

    async def record_sleep(delay_s: float) -> None:
        delays.append(delay_s)
        if len(delays) == release_index:
            users.clear()

    collect_garbage = gc.collect
    with monkeypatch.context() as patches:
        patches.setattr(asyncio, "sleep", record_sleep)
        patches.setattr(gc, "collect", lambda: users or collect_garbage())  # A full collection is slow in a test run.
        await collect_until_freed(objects)
    assert (len(delays), len(objects)) == (expected_count, len(users))
