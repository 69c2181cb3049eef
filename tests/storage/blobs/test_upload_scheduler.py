import asyncio
import time

import pytest

from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.upload_scheduler import (
    MAX_LOOP_LAG_S,
    MAX_PERMIT_BYTES,
    MAX_PERMIT_LIMIT,
    MIN_PERMIT_BYTES,
    MIN_PERMIT_LIMIT,
    PAYLOAD_CAPACITY_BYTES,
    Permit,
    Priority,
    UploadScheduler,
)
from tests.storage.blobs.store_cluster import wait_until


@pytest.fixture
def scheduler():
    return UploadScheduler()


@pytest.fixture
async def payloads(scheduler):
    """Permits that fill the capacity for payloads."""
    count = PAYLOAD_CAPACITY_BYTES // MAX_PERMIT_BYTES
    return [await queue_permit(scheduler, Priority.NEW_PAYLOAD) for _ in range(count)]


async def queue_permit(scheduler, priority, body_size=MAX_PERMIT_BYTES):
    permit = Permit(scheduler, priority, body_size)
    permit.acquisition = asyncio.create_task(permit.acquire())
    await asyncio.sleep(0)
    return permit


async def test_answer_does_not_wait_for_payloads(scheduler, payloads):
    assert not (await queue_permit(scheduler, Priority.STARTED_PAYLOAD)).is_held
    assert (await queue_permit(scheduler, Priority.FIRST_ANSWER)).is_held


async def test_permits_are_granted_by_priority_and_then_by_arrival(scheduler, payloads):
    held = [*payloads, await queue_permit(scheduler, Priority.FIRST_ANSWER)]
    waiting = [await queue_permit(scheduler, priority) for priority in (*reversed(Priority), Priority.NEW_PAYLOAD)]
    order = []
    while held:
        held.pop(0).release()
        granted = [index for index, permit in enumerate(waiting) if permit.is_held and index not in order]
        order += granted
        held += [waiting[index] for index in granted]
    assert order == [4, 3, 2, 1, 5, 0]


async def test_repeated_requests_share_one_position_until_the_last_is_cancelled(scheduler, payloads):
    permit = await queue_permit(scheduler, Priority.NEW_PAYLOAD)
    for acquisition, expected_count in ((asyncio.create_task(permit.acquire()), 1), (permit.acquisition, 0)):
        await asyncio.sleep(0)
        assert scheduler.waiter_count == 1
        acquisition.cancel()
        await asyncio.wait([acquisition])
        assert scheduler.waiter_count == expected_count
    payloads[0].release()
    assert not permit.is_held


async def test_only_the_last_sites_that_have_not_begun_are_shed(scheduler, payloads):
    first, last = [await queue_permit(scheduler, Priority.NEW_PAYLOAD) for _ in range(2)]
    started = await queue_permit(scheduler, Priority.STARTED_PAYLOAD)
    scheduler.shed_waiters(1, min_wait_s=3600)
    assert scheduler.waiter_count == 3
    scheduler.shed_waiters(1, min_wait_s=0)
    with pytest.raises(RefusalError) as refusal:
        await last.acquisition
    assert refusal.value.reason == Reason.NODE_BUSY
    for permit in payloads:
        permit.release()
    for permit in (started, first):
        assert permit.is_held
        permit.release()
    assert not last.is_held


async def test_site_that_has_moved_is_shed_again_after_the_new_sites(scheduler, payloads):
    moved = await queue_permit(scheduler, Priority.STARTED_PAYLOAD)
    moved.can_move = True
    new = await queue_permit(scheduler, Priority.NEW_PAYLOAD)
    for permit, waiter_count in ((new, 1), (moved, 0)):
        scheduler.shed_waiters(1, min_wait_s=0)
        assert scheduler.waiter_count == waiter_count
        with pytest.raises(RefusalError):
            await permit.acquisition


async def test_lagging_event_loop_admits_few_bodies_until_it_has_recovered(scheduler, monkeypatch):
    permits = [await queue_permit(scheduler, Priority.NEW_PAYLOAD, MIN_PERMIT_BYTES) for _ in range(100)]
    for _ in range(10):
        time.sleep(3 * MAX_LOOP_LAG_S)
        await asyncio.sleep(0.001)
    for permit in [permit for permit in permits if permit.is_held]:
        permit.release()
    assert sum(permit.is_held for permit in permits) == MIN_PERMIT_LIMIT
    assert (await queue_permit(scheduler, Priority.FIRST_ANSWER, MIN_PERMIT_BYTES)).is_held
    monkeypatch.setattr("coframe.storage.blobs.upload_scheduler.MAX_LOOP_LAG_S", 60)
    await wait_until(lambda: sum(permit.is_held for permit in permits) == MAX_PERMIT_LIMIT - 1)
