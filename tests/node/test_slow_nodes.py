"""How nodes agree that one of them is slow, and how its work moves to the others."""

import asyncio

import pytest

from coframe.node.api import permits
from coframe.node.api.permits import IN_FLIGHT_BYTES, MIN_PERMIT_COUNT, PermitQueue
from coframe.node.rounds.peers import Heartbeat, select_slow_nodes
from coframe.node.rounds.publisher import assign_participants
from coframe.node.transfers import TransferReport, UploadQueues
from coframe.protocol.errors import Reason


@pytest.mark.parametrize(
    ("votes", "expected"),
    [
        ({0: (4,), 1: (4,), 2: (4,), 3: (), 4: (0, 1, 2, 3)}, {4}),
        ({0: (3, 4), 1: (3, 4), 2: (3, 4), 3: (), 4: ()}, {3, 4}),
        ({0: (), 1: (), 2: (2,), 3: (), 4: ()}, {2}),
        ({0: (4,), 1: (4,), 2: (), 3: (), 4: ()}, set()),
        ({index: (index,) for index in range(5)}, set()),
        ({0: (2,), 1: (2,), 2: (2,)}, set()),
    ],
)
def test_node_is_slow_only_if_a_majority_works_without_it(votes, expected):
    available = {index: Heartbeat(True, False, True, lagging_nodes=nodes) for index, nodes in votes.items()}
    assert select_slow_nodes(available, majority=3) == expected


@pytest.mark.parametrize(("counts", "expected"), [((60, 5, 0), True), ((300, 280, 250), False), ((3, 0, 0), False)])
def test_node_is_backlogged_only_against_shorter_queues(counts, expected):
    queues = UploadQueues()
    for node_index, count in enumerate(counts):
        queues.record_report(TransferReport(node_index, 0, {}, count, False), now=0)
    assert queues.is_backlogged(0, range(3), now=0) == expected
    assert not queues.is_backlogged(0, range(3), now=60)


def test_plan_keeps_existing_sums_and_spreads_lost_deltas():
    plan = assign_participants(list("abcdef"), {0: ["a", "b", "refused"], 2: ["b", "c", "d"]})
    assert plan == [["a", "e"], ["b", "c", "d", "f"]]


def test_returning_node_keeps_its_deltas_so_that_the_others_share_the_subtractions():
    plan = assign_participants(list("abcd"), {0: ["a", "b"], 1: ["a", "c"], 2: ["b", "d"]})
    assert plan == [["a", "b"], ["c"], ["d"]]


async def fill_queue(waiter_count):
    queue = PermitQueue()
    for index in range(MIN_PERMIT_COUNT):
        await queue.acquire_permit(f"holder-{index}", IN_FLIGHT_BYTES)
    waiters = [
        asyncio.create_task(queue.reserve_permit(f"waiter-{index}", IN_FLIGHT_BYTES)) for index in range(waiter_count)
    ]
    await asyncio.sleep(0)
    return queue, waiters


async def test_slow_sender_and_unused_reservation_pass_their_permit_on():
    queue, waiters = await fill_queue(2)
    queue.check_sender("holder-0", received_size=80_000_000, waited_s=1)
    assert queue.waiter_count == 2
    queue.check_sender("holder-0", received_size=1000, waited_s=1)
    assert queue.waiter_count == 1
    await asyncio.gather(*waiters)


async def test_backlogged_node_sheds_its_last_waiters(monkeypatch):
    monkeypatch.setattr(permits, "MIN_LAG_S", 0)
    queue, waiters = await fill_queue(2)
    queue.shed_waiters()
    queue.release_permit("holder-0")
    first, last = await asyncio.gather(*waiters, return_exceptions=True)
    assert (first, last.reason) == (None, Reason.NODE_BUSY)
