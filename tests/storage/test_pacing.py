"""The pacing limit of a BBR socket: on a modelled link, and on a real socket."""

import asyncio
import math
import socket
import struct

import pytest

from coframe.storage import pacing
from coframe.storage.pacing import PacingLimit, SocketSample, limit_pacing_rate

LINK_BYTES_PER_S = 62.5e6
ROUND_TRIP_S, QUEUE_S = 0.25, 0.05
STEP_S = 0.005


def run_link(flow_count: int, offered_fraction: float, random_loss_fraction: float = 0.0) -> tuple[float, float]:
    """Unlimited, the flows send ``offered_fraction`` of the link's rate. Return its utilization and its loss."""
    initial = SocketSample(0.0, ROUND_TRIP_S, ROUND_TRIP_S, 0, 0)
    limits, due_times = [PacingLimit(initial) for _ in range(flow_count)], [0.1 + i / 50 for i in range(flow_count)]
    sent, lost = [0.0] * flow_count, [0.0] * flow_count
    queued_bytes, step_count = 0.0, round(30 / STEP_S)
    for step in range(step_count):
        amounts = [STEP_S * min(item.bytes_per_s, offered_fraction * LINK_BYTES_PER_S / flow_count) for item in limits]
        queued_bytes = max(0.0, queued_bytes + sum(amounts) - STEP_S * LINK_BYTES_PER_S)
        dropped_bytes = max(0.0, queued_bytes - QUEUE_S * LINK_BYTES_PER_S)
        queued_bytes -= dropped_bytes
        for index, (limit, amount) in enumerate(zip(limits, amounts, strict=True)):
            sent[index] += amount
            lost[index] += amount * (dropped_bytes / sum(amounts) + random_loss_fraction)
            if (now := step * STEP_S) >= due_times[index]:
                round_trip_s = ROUND_TRIP_S + queued_bytes / LINK_BYTES_PER_S
                sample = SocketSample(now, round_trip_s, ROUND_TRIP_S, int(sent[index]), int(lost[index]))
                due_times[index] = now + limit.record_sample(sample)
    return (sum(sent) - sum(lost)) / (step_count * STEP_S * LINK_BYTES_PER_S), sum(lost) / sum(sent)


@pytest.mark.parametrize("flow_count", [1, 20])
def test_flows_that_overflow_a_queue_keep_the_link_busy_with_little_loss(flow_count):
    utilization, loss_fraction = run_link(flow_count, offered_fraction=1.2)
    assert utilization > 0.85
    assert loss_fraction < 0.03  # 0.17 without a limit.


def test_random_loss_without_a_queue_sets_no_limit():
    utilization, _ = run_link(4, offered_fraction=0.9, random_loss_fraction=0.05)
    assert utilization == pytest.approx(0.9 * 0.95)


def test_limit_is_removed_after_the_congestion():
    limit = PacingLimit(SocketSample(0, 0.3, 0.25, 0, 0))
    limit.record_sample(SocketSample(1, 0.3, 0.25, 10_000_000, 1_000_000))
    assert limit.bytes_per_s == 8_000_000
    intervals_s = [limit.record_sample(SocketSample(time_s, 0.25, 0.25, 10**7, 10**6)) for time_s in range(2, 10)]
    assert math.isinf(limit.bytes_per_s)
    assert intervals_s[-1] == pacing.IDLE_SAMPLE_INTERVAL_S


def test_backlogged_socket_on_a_very_slow_link_is_limited():
    limit = PacingLimit(SocketSample(0, 0.14, 0.07, 0, 0))
    limit.record_sample(SocketSample(0.2, 0.14, 0.07, 40_000, 20_000, unsent_bytes=1_000_000))
    assert limit.bytes_per_s == pytest.approx(160_000)


def test_long_queue_without_loss_sets_a_limit():
    limit = PacingLimit(SocketSample(0, 0.07, 0.07, 0, 0))
    limit.record_sample(SocketSample(1, 1.0, 0.07, 10_000_000, 0))
    assert limit.bytes_per_s == 8_000_000


def test_backlogged_socket_that_bbr_keeps_slow_is_restarted_within_a_limit():
    limit, restart_times_s = PacingLimit(SocketSample(0, 0.3, 0.25, 0, 0)), []
    for time_s in (0.5, 1.0, 1.5, 2.0):
        limit.record_sample(SocketSample(time_s, 0.3, 0.25, round(200_000 * time_s), 0, 200_000, 4_000_000))
        if limit.detect_starvation():
            restart_times_s.append(time_s)
            assert limit.bytes_per_s == 600_000
    assert restart_times_s == [1.5]


async def test_socket_gets_the_limit_that_follows_from_its_kernel_counters(monkeypatch):
    samples, is_sampled = [], asyncio.Event()

    def record_sample(limit: PacingLimit, sample: SocketSample) -> float:
        samples.append(sample)
        limit.bytes_per_s = 1_234_567
        is_sampled.set()
        return 3600

    monkeypatch.setattr(PacingLimit, "record_sample", record_sample)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        _, writer = await asyncio.open_connection(*listener.getsockname())
        writer.write(bytes(1000))
        limit_pacing_rate(writer.transport)
        await is_sampled.wait()
        rate = writer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, pacing._SO_MAX_PACING_RATE, 4)
        writer.close()
    assert struct.unpack("=I", rate) == (1_234_567,)
    assert samples[0].sent_bytes - samples[0].retransmitted_bytes == 1000
    assert 0 < samples[0].min_round_trip_s < 60
