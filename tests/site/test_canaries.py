"""Records every byte that a site writes to its sockets in a round, and searches those for its logs."""

import asyncio
from contextlib import AsyncExitStack, suppress
from functools import partial
from urllib.parse import urlsplit

import numpy as np
from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.model.data import Episodes, EpisodeSource
from coframe.site.client import SiteClient, SiteOptions
from coframe.site.contributor import Contributor
from tests.site.test_client import run_audited_round


async def relay_connection(url, streams, site_reader, site_writer):
    async def copy_stream(reader, writer, record):
        with suppress(ConnectionError):
            while chunk := await reader.read(1 << 16):
                record.extend(chunk)
                writer.write(chunk)
        writer.close()

    streams.append(sent := bytearray())
    node_reader, node_writer = await asyncio.open_connection(urlsplit(url).hostname, urlsplit(url).port)
    await asyncio.gather(
        copy_stream(site_reader, node_writer, sent), copy_stream(node_reader, site_writer, bytearray())
    )


def count_matches(wire, canaries):
    """Count the aligned 8-byte pieces of `canaries` that occur at any offset of `wire`."""
    windows = np.concatenate([np.frombuffer(wire, np.uint64, (len(wire) - start) // 8, start) for start in range(8)])
    windows, pieces = np.sort(windows), np.frombuffer(canaries.tobytes(), np.uint64)
    return np.sum(windows.take(windows.searchsorted(pieces), mode="clip") == pieces)


async def test_no_canary_record_is_on_the_wire(tmp_path, pool, credentials, pool_assets):
    generator, stem, streams = np.random.default_rng(0), pool_assets.stem, []
    frames = generator.integers(256, size=(8, 9, 16, 16, 3), dtype=np.uint8)
    actions = generator.integers(-127, 128, (8, 8, 3), dtype=np.int8)
    episodes = Episodes(stem.compute_frame_features(frames), stem.compute_action_features(actions))
    pool.config = replace(pool.config, audit={})
    async with AsyncExitStack() as stack:
        urls = []
        for url in credentials.identity.node_urls:
            server = await asyncio.start_server(partial(relay_connection, url, streams), "127.0.0.1", 0)
            stack.callback(server.close)
            urls.append(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        relayed = Credentials(replace(credentials.identity, node_urls=tuple(urls)), credentials.name, credentials.key)
        async with SiteClient(tmp_path, relayed, Contributor(EpisodeSource(episodes)), SiteOptions()) as site:
            await run_audited_round(pool, site)

    wire = b"".join(streams)
    assert pool.is_audited(1) and len(wire) > 1_500_000
    for canaries in (frames, actions, episodes.frame_features, episodes.action_features):
        assert count_matches(wire, canaries) == 0
        assert count_matches(wire[:1001] + canaries.tobytes(), canaries) == canaries.nbytes // 8
