"""One site's requests for old rounds must not cost the others the newest round, or the worker its time."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from coframe.concurrency import duty_cycle
from coframe.node.state import records
from coframe.node.state.records import OLDER_ROUND_TIME_FRACTION, Records

NEWEST_ROUND, DECODING_S = 9, 0.5
STATE = SimpleNamespace(ended_round_number=NEWEST_ROUND, result=None)


@pytest.fixture
def worker(monkeypatch):
    """A report's reference is its round number. The clock is simulated."""
    worker = SimpleNamespace(now_s=0.0, cpu_s=0.0, decoding_counts=Counter())

    def decode_report(round_number, _):
        worker.decoding_counts[round_number] += 1
        worker.now_s, worker.cpu_s = worker.now_s + DECODING_S, worker.cpu_s + DECODING_S
        return SimpleNamespace(submissions=())

    async def advance_time(duration_s):
        worker.now_s += duration_s

    monkeypatch.setattr(records, "decode_message", decode_report)
    clock = SimpleNamespace(monotonic=lambda: worker.now_s, thread_time=lambda: worker.cpu_s)
    monkeypatch.setattr(duty_cycle, "time", clock)
    monkeypatch.setattr(duty_cycle, "asyncio", SimpleNamespace(sleep=advance_time))
    ledger = SimpleNamespace(get_result=lambda number: asyncio.sleep(0, SimpleNamespace(report=number)))
    worker.records = Records(ledger, SimpleNamespace(get=lambda number: asyncio.sleep(0, number)))
    return worker


async def test_old_rounds_do_not_evict_the_newest(worker):
    for round_number in 3 * [NEWEST_ROUND, 1, 2, 3]:
        await worker.records.get_ended_round(STATE, round_number)
    assert worker.decoding_counts[NEWEST_ROUND] == 1


async def test_old_rounds_take_a_bounded_share_of_the_time(worker):
    for round_number in 10 * [1, 2, 3]:
        await worker.records.get_ended_round(STATE, round_number)
    assert worker.cpu_s - DECODING_S <= OLDER_ROUND_TIME_FRACTION * worker.now_s
