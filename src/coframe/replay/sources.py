"""Where a replay reads its blobs. A source is a message, so that each worker process can open it for itself."""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from coframe.formats.loading import BlobReader
from coframe.protocol.blobs import BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes, Message
from coframe.protocol.members import PoolIdentity
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import read_bundle_blob
from coframe.site.credentials import Credentials
from coframe.site.network_settings import NetworkSettings, build_client_options
from coframe.site.transport import PoolClient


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
    credentials, options = client.credentials, client.connection.options
    network = NetworkSettings(options.proxy or "", download_mbit_s=download_mbit_s)
    return PoolSource(credentials.identity, credentials.name, credentials.key.seed, network, options.retry_timeout_s)


async def download_blob(client: PoolClient, blob: BlobRef) -> Bytes:
    buffer = allocate_buffer(blob.size)  # Zeroing new memory would take a third of the event loop's time.
    await client.download_into(blob, buffer)
    return buffer


@asynccontextmanager
async def open_source(source: BlobSource, worker_index: int, worker_count: int) -> AsyncIterator[BlobReader]:
    if isinstance(source, BundleSource):
        directory = Path(os.fsdecode(source.directory))
        yield lambda blob: asyncio.to_thread(read_bundle_blob, directory, blob)
        return
    limit = source.network.download_mbit_s
    network = replace(source.network, download_mbit_s=limit and limit / worker_count)
    options = build_client_options(network, source.identity, source.retry_timeout_s)
    async with PoolClient(Credentials(source.identity, source.name, SigningKey(source.key_seed)), options) as client:
        # A node rebuilds each blob that it serves from its peers' shards, so one node alone would limit the rate.
        client.connection.select_node(worker_index)
        yield partial(download_blob, client)
