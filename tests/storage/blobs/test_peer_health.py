"""The marker files of slow nodes, with file operations whose results arrive out of order."""

import asyncio

import pytest

from coframe.storage.blobs.health import PeerHealth


class FileOperations:
    """Replaces the thread pool. ``delay_next`` holds one operation back until ``finish``."""

    def __init__(self):
        self._is_released, self._delayed_phase = asyncio.Event(), None

    def delay_next(self, phase):
        self._delayed_phase = phase

    async def run_operation(self, function, *arguments):
        phase, self._delayed_phase = self._delayed_phase, None
        if phase == "start":
            await self._is_released.wait()
        result = function(*arguments)
        if phase == "result":
            await self._is_released.wait()
        return result

    async def finish(self):
        await run_ready_tasks()
        self._is_released.set()
        await run_ready_tasks()


async def run_ready_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


@pytest.fixture
def operations(monkeypatch):
    operations = FileOperations()
    monkeypatch.setattr("coframe.storage.blobs.health.run_compute_task", operations.run_operation)
    return operations


@pytest.fixture
async def health(tmp_path, operations):
    """Suspects node 1."""
    health = PeerHealth(tmp_path, 0)
    health.mark_slow(1)
    await run_ready_tasks()
    yield health
    await health.close()


@pytest.mark.parametrize(("change", "expected"), [("suspect", {1, 2}), ("recover", set()), ("elect", {1, 3})])
async def test_earlier_listing_does_not_undo_a_change(health, operations, change, expected):
    operations.delay_next("result")
    refresh = asyncio.create_task(health.refresh_slow_nodes())
    await run_ready_tasks()
    if change == "suspect":
        health.mark_slow(2)
    elif change == "recover":
        await health.mark_recovered(1)
    else:
        await health.set_elected_nodes({3})
    await operations.finish()
    await refresh
    assert health.get_slow_nodes() == expected


async def test_pending_marker_does_not_undo_a_recovery(health, operations):
    health._refresh_time = float("inf")  # The delayed operation must be the write.
    operations.delay_next("start")
    health.mark_slow(2)
    recovery = asyncio.create_task(health.mark_recovered(2))
    await operations.finish()
    await recovery
    await health.refresh_slow_nodes()
    assert health.get_slow_nodes() == {1}


async def test_election_during_another_change_removes_the_marker_of_an_earlier_process(health, operations, tmp_path):
    await PeerHealth(tmp_path, 0).set_elected_nodes({3})
    operations.delay_next("result")
    election = asyncio.create_task(health.set_elected_nodes(set()))
    await run_ready_tasks()
    await health.mark_recovered(1)
    await operations.finish()
    await election
    await health.refresh_slow_nodes()
    assert health.elected_nodes == set()
