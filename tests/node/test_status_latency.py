"""The round trips that the status, the metrics and the dashboard need between distant regions."""

import asyncio
from functools import partial

import pytest

from coframe.protocol.status import STATUS_PATH
from tests.known_issues.preconditions import check_precondition

MAX_SEQUENTIAL_READ_COUNT = 6  # `/metrics` gives the status 3 s, and a read takes 0.5 s while a region is lost.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow-status-with-lost-region: its reads are sequential")
async def test_status_needs_few_sequential_reads(api_node, monkeypatch):
    metadata, depth, request_task = api_node.context.runtime.metadata, 0, asyncio.current_task()
    background_tasks = asyncio.all_tasks() - {request_task}

    async def read_and_count(read, key):
        nonlocal depth
        started_depth, records = depth, await read(key)
        if asyncio.current_task() not in background_tasks:
            depth = max(depth, started_depth + 1)
        return records

    for name in ("get", "_read_range"):
        monkeypatch.setattr(metadata, name, partial(read_and_count, getattr(metadata, name)))
    status, _ = await api_node.send_request(api_node.administrator_key, "GET", STATUS_PATH)
    check_precondition(status == 200, f"the status is {status}")
    assert depth <= MAX_SEQUENTIAL_READ_COUNT
