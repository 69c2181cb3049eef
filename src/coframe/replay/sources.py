"""Where a replay reads its blobs. A source is a message, so that each worker process can open it for itself."""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

from coframe.client.credentials import Credentials
from coframe.client.link import Link, RateLimiter
from coframe.client.network_settings import NetworkSettings, build_client_options
from coframe.client.transport import PoolClient
from coframe.formats.loading import BlobReader
from coframe.protocol.blobs import BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes, Message
from coframe.protocol.members import PoolIdentity
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import read_bundle_blob


class BundleSource(Message, frozen=True, tag=True):
    directory: bytes  # From os.fsencode: a path need not be UTF-8.


class PoolSource(Message, frozen=True, tag=True):
    identity: PoolIdentity
    name: str
    key_seed: bytes
    network: NetworkSettings
    retry_timeout_s: float | None


BlobSource = BundleSource | PoolSource


def describe_pool_source(client: PoolClient, download_mbit_s: float | None) -> PoolSource:
    credentials, options = client.credentials.with_node_urls(client.connection.node_urls), client.connection.options
    # Only a proxy from the environment has exemptions, and the workers inherit the environment.
    network = NetworkSettings(None if options.no_proxy else options.proxy or "", download_mbit_s=download_mbit_s)
    return PoolSource(credentials.identity, credentials.name, credentials.key.seed, network, options.retry_timeout_s)


async def download_blob(client: PoolClient, blob: BlobRef) -> Bytes:
    buffer = allocate_buffer(blob.size)  # Zeroing new memory would take a third of the event loop's time.
    await client.download_into(blob, buffer)
    return buffer


def share_download_cap(source: BlobSource, link: Link, worker_count: int) -> None:
    """Give ``link`` its share of the cap, while ``worker_count`` processes download."""
    if isinstance(source, PoolSource) and source.network.download_mbit_s is not None:
        link.downlink = RateLimiter(source.network.download_mbit_s / worker_count)


@asynccontextmanager
async def open_source(source: BlobSource, worker_index: int, link: Link) -> AsyncIterator[BlobReader]:
    if isinstance(source, BundleSource):
        directory = Path(os.fsdecode(source.directory))
        yield lambda blob: asyncio.to_thread(read_bundle_blob, directory, blob)
        return
    options = replace(build_client_options(source.network, source.identity, source.retry_timeout_s), link=link)
    async with PoolClient(Credentials(source.identity, source.name, SigningKey(source.key_seed)), options) as client:
        # A node rebuilds each blob that it serves from its peers' shards, so one node alone would limit the rate.
        client.connection.select_node(worker_index)
        client.connection.set_uploading(True)  # Between distant regions, only the checking nodes hold the shards.
        yield partial(download_blob, client)
