"""Readiness probes do not starve the members' requests, and a burst of requests does not delay the probes."""

import asyncio

import pytest

from coframe.node.api.request_slots import PROBES_PER_EXTRA_REQUEST, REQUESTS_PER_ITERATION, RequestSlots

WAITING_COUNT = 2000
ITERATION_COUNT = 10


async def count_started_requests(slots: RequestSlots, probes_per_iteration: int) -> int:
    requests = [asyncio.create_task(slots.wait_for_slot()) for _ in range(WAITING_COUNT)]
    for _ in range(ITERATION_COUNT):
        await asyncio.sleep(0)
        for _ in range(probes_per_iteration):
            slots.record_probe()
    await asyncio.sleep(0)
    started_count = sum(request.done() for request in requests)
    await asyncio.gather(*requests)
    return started_count


@pytest.mark.parametrize("probes_per_iteration", [40, 400])
async def test_requests_keep_their_share_beside_any_number_of_probes(probes_per_iteration):
    slots = RequestSlots()
    expected_count = ITERATION_COUNT * probes_per_iteration // PROBES_PER_EXTRA_REQUEST
    assert await count_started_requests(slots, probes_per_iteration) >= expected_count
    assert await count_started_requests(slots, 0) <= (ITERATION_COUNT + 1) * REQUESTS_PER_ITERATION


async def test_probes_of_an_idle_worker_save_no_slots_for_a_later_burst():
    slots = RequestSlots()
    for _ in range(WAITING_COUNT):
        slots.record_probe()
    assert await count_started_requests(slots, 0) <= (ITERATION_COUNT + 1) * REQUESTS_PER_ITERATION
