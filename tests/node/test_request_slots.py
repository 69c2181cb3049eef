"""Neither readiness probes nor the members' requests starve the other kind, or lengthen an iteration of the loop."""

import asyncio

from coframe.node.api.request_slots import (
    EXTRA_REQUESTS_PER_CONNECTION,
    PROBES_PER_EXTRA_REQUEST,
    PROBES_PER_ITERATION,
    REQUESTS_PER_ITERATION,
    RequestSlots,
)

WAITING_COUNT = 2000
ITERATION_COUNT = 20


async def count_started(slots: RequestSlots, request_count: int, probe_count: int) -> tuple[int, int]:
    """Return how many of the requests and of the probes start within ITERATION_COUNT iterations."""
    requests = [asyncio.create_task(slots.wait_for_request_slot()) for _ in range(request_count)]
    probes = [asyncio.create_task(slots.wait_for_probe_slot()) for _ in range(probe_count)]
    for _ in range(ITERATION_COUNT):
        await asyncio.sleep(0)
    counts = sum(task.done() for task in requests), sum(task.done() for task in probes)
    await asyncio.gather(*requests, *probes)
    return counts


async def test_flood_of_probes_is_spread_over_iterations_and_leaves_the_requests_their_share():
    request_count, probe_count = await count_started(RequestSlots(), WAITING_COUNT, WAITING_COUNT)
    assert ITERATION_COUNT // 2 * PROBES_PER_ITERATION <= probe_count <= ITERATION_COUNT * PROBES_PER_ITERATION
    assert request_count >= probe_count // PROBES_PER_EXTRA_REQUEST


async def test_each_handshake_lets_further_requests_start():
    slots, connection_count = RequestSlots(), 100
    counting = asyncio.create_task(count_started(slots, WAITING_COUNT, 0))
    for _ in range(2):
        await asyncio.sleep(0)
    for _ in range(connection_count):
        slots.record_connection()
    assert (await counting)[0] >= EXTRA_REQUESTS_PER_CONNECTION * connection_count


async def test_burst_of_requests_delays_no_probe():
    assert (await count_started(RequestSlots(), WAITING_COUNT, PROBES_PER_ITERATION))[1] == PROBES_PER_ITERATION


async def test_probes_save_no_slots_for_a_later_burst():
    slots = RequestSlots()
    for request_count in (0, WAITING_COUNT):
        await count_started(slots, request_count, WAITING_COUNT)
        assert (await count_started(slots, WAITING_COUNT, 0))[0] <= ITERATION_COUNT * REQUESTS_PER_ITERATION
