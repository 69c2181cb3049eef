"""A round opens only if its revision, before and after a halving, and one working copy fit beside the submissions."""

import asyncio
from types import SimpleNamespace
from typing import get_args
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from coframe.concurrency.tasks import run_until_first
from coframe.model.layout import get_parameter_count
from coframe.node.rounds.opener import Opener, get_site_bytes
from coframe.protocol.errors import RefusalError
from coframe.protocol.model_config import DeltaEncoding
from tests.storage.blobs.store_cluster import PartReader, count_stored_bytes, create_blob, wait_until
from tests.support.definitions import create_definition


@pytest.mark.parametrize("encoding", get_args(DeltaEncoding))
@pytest.mark.parametrize(("weight_copy_count", "expected"), [(0.9, False), (1.9, False), (2.5, True)])
async def test_capacity_includes_the_revision_and_a_working_copy(start_cluster, encoding, weight_copy_count, expected):
    config = create_definition(local_steps=20, quorum=2).config
    config = replace(config, recipe=replace(config.recipe, delta_encoding=encoding))
    extra_bytes = int(weight_copy_count * 4 * get_parameter_count(config.model))
    cluster = await start_cluster(3, capacity_bytes=get_site_bytes(config) // 2 + extra_bytes, reserved_bytes=0)
    results: asyncio.Queue[bool] = asyncio.Queue()
    peers = SimpleNamespace(record_capacity=results.put_nowait, has_capacity=True)
    records = SimpleNamespace(get_config=AsyncMock(return_value=config))
    runtime = Mock(blobs=cluster.stores[0], settings=Mock(storage=cluster.stores[0].options))
    opener = Opener(runtime, Mock(), Mock(), records, Mock(), Mock(), peers, Mock())
    opener._settings, opener._sites = Mock(), {"north": Mock()}
    assert await run_until_first(opener._follow_capacity(), results.get()) is expected


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="concurrent-working-copies: slow uploads overlap")
async def test_concurrent_slow_uploads_fit_on_disks_that_just_pass_the_check(start_cluster):
    size, count = 1 << 20, 6
    cluster = await start_cluster(3, capacity_bytes=count * size // 2 + size + 200_000, reserved_bytes=0)
    store, is_released, tasks = cluster.stores[0], asyncio.Event(), []
    assert await store.has_capacity(count * size, size)

    async def generate_parts(data: bytes):
        yield data[:-1]
        await is_released.wait()
        yield data[-1:]

    async def start_upload(seed: int) -> None:
        blob, data = create_blob(size, seed)
        task = asyncio.create_task(store.receive_upload(blob.digest, blob, 0, PartReader(generate_parts(data))))
        tasks.append(task)
        await wait_until(lambda: task.done() or count_stored_bytes(store, blob.digest) == size - 1)

    for seed in range(count):
        await start_upload(seed)
    is_released.set()
    await asyncio.wait(tasks)
    await asyncio.gather(*tasks)
