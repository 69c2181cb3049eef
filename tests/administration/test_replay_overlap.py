"""What a replay does at the same time, so that a distant pool's round trips do not leave its cores idle."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.api.delta_reads import DeltaReads
from coframe.node.rate_limits import DownloadQueue
from coframe.node.state.ledger import Ledger
from coframe.protocol.errors import IntegrityError
from coframe.protocol.members import Member, Role
from coframe.replay.verification import _overlap_rounds
from coframe.replay.worker import read_submission


async def test_blobs_of_a_submission_are_read_at_once():
    barrier = asyncio.Barrier(4)

    async def read_blob(blob):
        await barrier.wait()
        return blob

    submission = SimpleNamespace(participant="site", list_blobs=lambda: [0, 1, 2, 3])
    assert await asyncio.wait_for(read_submission(read_blob, submission), 10) == (0, [1, 2, 3])


async def test_node_serves_the_submissions_of_eight_workers_at_once():
    queue, member, sizes = DownloadQueue(), Member("auditor", Role.AUDITOR), [4_200_000, *[1_600_000] * 3] * 8
    barrier = asyncio.Barrier(len(sizes))

    async def hold_permit(size):
        async with queue.acquire_permit(member, size):
            await barrier.wait()

    await asyncio.wait_for(asyncio.gather(*map(hold_permit, sizes)), 10)


async def test_check_of_the_accepted_readers_makes_no_linearizable_read_while_the_members_are_unchanged():
    store = Mock(get=AsyncMock(return_value=None), get_local=AsyncMock(), get_prefix=AsyncMock(return_value={}))
    reads, member = DeltaReads(store, Ledger(store), Mock(), Mock(reader_write_count=0)), Member("a", Role.AUDITOR)
    for version, expected_count in ((b"1", 2), (b"1", 2), (b"2", 4)):
        store.get_local.return_value = version
        await reads.require_accepted_reader(Mock(), member, 1)
        assert store.get.await_count + store.get_prefix.await_count == expected_count


@pytest.mark.parametrize(("has_workers", "expected_count"), [(False, 1), (True, 2)])
async def test_at_most_two_rounds_overlap_and_progress_is_in_order(has_workers, expected_count):
    accepts_next_round, running, counts, progress = asyncio.Event(), set(), [], []

    async def replay_round(index):
        running.add(index)
        counts.append(len(running))
        if has_workers:
            accepts_next_round.set()
        for _ in range(20 if index % 2 else 100):
            await asyncio.sleep(0)
        running.remove(index)

    await _overlap_rounds(replay_round, 5, accepts_next_round, lambda count, _: progress.append(count))
    assert (max(counts), progress, running) == (expected_count, [1, 2, 3, 4, 5], set())


@pytest.mark.parametrize(("failing_indices", "expected_index"), [({0, 1}, 0), ({1}, 1), ({2}, 2)])
async def test_difference_of_the_earliest_round_is_raised(failing_indices, expected_index):
    accepts_next_round, progress = asyncio.Event(), []

    async def replay_round(index):
        if index != 1:
            accepts_next_round.set()
            await asyncio.sleep(0.01)
        if index in failing_indices:
            raise IntegrityError(f"round {index}")

    with pytest.raises(IntegrityError, match=f"round {expected_index}"):
        await _overlap_rounds(replay_round, 3, accepts_next_round, lambda count, _: progress.append(count))
    assert len(progress) == expected_index
