"""One site's requests for old rounds must not cost the others the newest round, or the worker its time."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from coframe.concurrency import duty_cycle
from coframe.concurrency.tasks import TaskCache
from coframe.node.api.blob_access import _has_public_content
from coframe.node.state import records
from coframe.node.state.records import OLDER_ROUND_TIME_FRACTION, Records
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason, RefusalError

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


async def test_references_to_no_blob_do_not_make_the_worker_read_a_private_one_again():
    private_blob, *missing_blobs = (describe_blob(BlobKind.RECORD, 0, b"record %d" % index) for index in range(20))
    read_counts = Counter()

    async def read_blob(blob):
        read_counts[blob] += 1
        if blob != private_blob:
            raise RefusalError(Reason.NOT_FOUND, f"no node has blob {blob.digest}")
        return b"record 0"

    runtime = SimpleNamespace(blobs=SimpleNamespace(get=read_blob))
    context = SimpleNamespace(runtime=runtime, public_blobs=set(), private_blobs=set(), content_checks=TaskCache(8))
    for blob in 2 * [private_blob, *missing_blobs]:
        assert not await _has_public_content(context, blob)
    assert read_counts[private_blob] == 1
