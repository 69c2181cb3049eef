"""The download cap of a replay's worker processes."""

from types import SimpleNamespace

from coframe.replay.recomputation import Recomputer
from coframe.replay.sources import PoolSource, share_download_cap
from coframe.site.link import Link
from coframe.site.network_settings import NetworkSettings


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
        await recomputer.evaluate_submissions((context, None), ["first", "second"])
    assert [link.downlink.chunk_size for link in links] == [Link(None, 4).downlink.chunk_size] * 2
