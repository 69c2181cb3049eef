"""The stores, keys and settings that a worker process needs."""

import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from coframe.node.etcd.supervisor_calls import ReplicaFallback
from coframe.node.keys.key_store import KeyStore, open_key_store
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings, load_settings, read_node_set, read_settings
from coframe.node.state.ledger import Ledger
from coframe.node.state.node_set import fence_worker
from coframe.node.state.seen_changes import SeenChangeFile
from coframe.node.state.weight_rebuilder import WeightRebuilder
from coframe.protocol.members import Member, PoolIdentity
from coframe.protocol.nodes import NodeSet
from coframe.protocol.rounds import Revision
from coframe.storage.blobs import BlobStore, PeerNetwork
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.checksums import ChecksumStore, Records
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway
from coframe.storage.metadata.sqlite import SqliteStore


@dataclass(frozen=True)
class NodeRuntime:
    """The three SSL contexts are None if ``settings.tls`` is false."""

    directory: Path
    data_directory: Path  # For everything that is lost with the disk.
    settings: NodeSettings
    metadata: MetadataStore
    blobs: BlobStore
    identity: PoolIdentity
    genesis: Revision
    administrator: Member
    initial_last_round: int | None
    keys: NodeKeys
    key_store: KeyStore
    seen_changes: SeenChangeFile
    peer_token: str = field(repr=False)
    api_ssl_context: ssl.SSLContext | None
    peer_server_ssl_context: ssl.SSLContext | None
    peer_client_ssl_context: ssl.SSLContext | None


async def _request_repair(database: SqliteStore, read: Callable[[MetadataStore], Awaitable[Records]]) -> Records:
    """A single node has no other replica. The supervisor rebuilds the record, and the caller retries."""
    await database.request_check()
    return await read(database)


@asynccontextmanager
async def open_metadata(directory: NodeDirectory) -> AsyncIterator[ChecksumStore]:
    if len(nodes := read_node_set(directory.path).nodes) == 1:
        store = ChecksumStore(database := SqliteStore(directory.database_path), partial(_request_repair, database))
    else:
        fallback = ReplicaFallback(
            nodes, read_settings(directory.path).node_index, directory.create_node_client_context
        )
        store = ChecksumStore(EtcdStore(EtcdGateway.connect_socket(directory.etcd_socket_path)), fallback.read_replica)
    try:
        yield store
    finally:
        await store.close()


def build_peer_network(directory: NodeDirectory, settings: NodeSettings, node_set: NodeSet) -> PeerNetwork:
    return PeerNetwork(
        node_index=settings.node_index,
        addresses=tuple((address.host, address.peer_port) for address in node_set.serving_nodes),
        token=directory.load_secrets().peer_token,
        listen_host=settings.bind_host,
        server_ssl_context=directory.create_node_server_context() if settings.tls else None,
        client_ssl_context=directory.create_node_client_context() if settings.tls else None,
        generation=node_set.worker_generation,
        draining_addresses=tuple((address.host, address.peer_port) for address in node_set.draining_nodes),
    )


@asynccontextmanager
async def open_runtime(node_directory: Path) -> AsyncIterator[NodeRuntime]:
    """The runtime's nodes never change. When the pool's do, the supervisor starts new workers."""
    directory, node_set = NodeDirectory(node_directory), read_node_set(node_directory)
    # If the node set has changed since it was read, the fence is the older one, and so refuses every write.
    settings = load_settings(node_directory)
    record, secrets = directory.load_pool_record(), directory.load_secrets()
    network = build_peer_network(directory, settings, node_set)
    async with (
        open_metadata(directory) as metadata,
        BlobStore(directory.blobs_directory, network, settings.storage) as blobs,
        AsyncExitStack() as stack,
    ):
        fence_worker(metadata, node_set)
        blobs.rebuilder = WeightRebuilder(Ledger(metadata), blobs)
        key_store = await stack.enter_async_context(open_key_store(directory, settings.node_index, metadata))
        pool_id = key_store.keys.trust_root.pool_id
        yield NodeRuntime(
            directory=node_directory,
            data_directory=directory.data_directory,
            settings=settings,
            metadata=metadata,
            blobs=blobs,
            identity=replace(record.identity, pool_id=pool_id, node_urls=node_set.list_api_urls(settings.tls)),
            genesis=record.genesis,
            administrator=record.administrator,
            initial_last_round=record.initial_last_round,
            keys=key_store.keys,
            key_store=key_store,
            seen_changes=SeenChangeFile(directory.seen_changes_path),
            peer_token=secrets.peer_token,
            api_ssl_context=directory.create_api_context() if settings.tls else None,
            peer_server_ssl_context=network.server_ssl_context,
            peer_client_ssl_context=network.client_ssl_context,
        )
