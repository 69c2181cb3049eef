"""The download cap and the request count of a replay's worker processes."""

from types import SimpleNamespace

import pytest

from coframe.client.link import Link
from coframe.client.network_settings import NetworkSettings
from coframe.node.rate_limits import CONCURRENT_REQUESTS
from coframe.protocol.members import Role
from coframe.replay.recomputation import Recomputer
from coframe.replay.sources import PoolSource, share_download_cap


async def test_cap_is_divided_among_the_workers_that_evaluate_the_round(credentials):
    source = PoolSource(credentials.identity, credentials.name, b"", NetworkSettings(download_mbit_s=8), None)
    links = []

    def evaluate_submissions(*arguments):
        links.append(link := Link())
        share_download_cap(source, link, arguments[-1])
        return {}, b""

    async def read_blob(_):
        return b""

    context = SimpleNamespace(record=SimpleNamespace(config=0, base_weights=1), config=SimpleNamespace(assets=2))
    worker = SimpleNamespace(evaluate_submissions=evaluate_submissions, kill=lambda: None, close=lambda: None)
    with Recomputer(read_blob, 64, source) as recomputer:
        recomputer._workers = [worker] * 8
        await recomputer.evaluate_submissions((context, None, None), ["first", "second"])
    assert [link.downlink.chunk_size for link in links] == [Link(None, 4).downlink.chunk_size] * 2


@pytest.mark.parametrize("role", [Role.SITE, Role.AUDITOR])
@pytest.mark.parametrize("thread_count", [2, 8, 32, 96])
async def test_open_downloads_stay_below_the_request_limit_of_the_role(credentials, monkeypatch, role, thread_count):
    source, download_counts = PoolSource(credentials.identity, credentials.name, b"", NetworkSettings(), None), []

    def evaluate_submissions(_context, _blobs, _queue, _window_size, download_count, _worker_count):
        download_counts.append(download_count)
        return {}, b""

    async def read_blob(_):
        return b""

    context = SimpleNamespace(record=SimpleNamespace(config=0, base_weights=1), config=SimpleNamespace(assets=2))
    worker = SimpleNamespace(evaluate_submissions=evaluate_submissions, kill=lambda: None, close=lambda: None)
    monkeypatch.setattr("coframe.replay.recomputation.ReplayWorker", lambda *_: worker)
    with Recomputer(read_blob, thread_count, source) as recomputer:
        if role == Role.SITE:
            recomputer.limit_downloads_for_site()
        recomputer.start_workers(200)
        await recomputer.evaluate_submissions((context, None, None), range(200))
    assert 1 < sum(download_counts) < CONCURRENT_REQUESTS[role]
