import asyncio
import itertools

import pytest

from coframe.node.etcd import catch_up

TIMEOUT_S = 60


def run_with_virtual_time(coroutine):
    """Each wait of the event loop advances its clock in place of blocking."""
    loop, elapsed = asyncio.SelectorEventLoop(), [0.0]
    select = loop._selector.select

    def advance_clock(timeout_s):
        elapsed[0] += timeout_s or 0
        return select(0)

    loop.time, loop._selector.select = lambda: elapsed[0], advance_clock
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(coroutine)


@pytest.fixture
def receive_snapshot(tmp_path, monkeypatch):
    async def call_directly(function, *arguments):
        return function(*arguments)

    async def write_sizes(sizes):
        path = tmp_path / "member/snap/tmp1"
        async with catch_up.limit_catch_up_stall(tmp_path, TIMEOUT_S):
            for size in itertools.islice(sizes, 30):
                await asyncio.sleep(TIMEOUT_S / 3)
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(bytes(size))

    monkeypatch.setattr(asyncio, "to_thread", call_directly)
    return lambda sizes: run_with_virtual_time(write_sizes(sizes))


def test_snapshot_that_keeps_growing_may_take_ten_timeouts(receive_snapshot, tmp_path):
    receive_snapshot(itertools.count(1))
    assert catch_up.measure_received_bytes(tmp_path) == 30


def test_database_file_may_double_at_doubling_intervals(receive_snapshot, tmp_path):
    receive_snapshot(1 << index.bit_length() for index in itertools.count(1))
    assert catch_up.measure_received_bytes(tmp_path) == 32


@pytest.mark.parametrize("sizes", [[0], [5], [1, 2, 3]], ids=["silent", "stalled", "restarting"])
def test_snapshot_without_progress_times_out(receive_snapshot, sizes):
    with pytest.raises(TimeoutError):
        receive_snapshot(itertools.cycle(sizes))
