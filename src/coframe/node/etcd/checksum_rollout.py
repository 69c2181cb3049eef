"""Gives every metadata value a checksum, once all nodes run a release that reads them."""

import asyncio
import ssl
from collections.abc import Collection, Sequence
from contextlib import AsyncExitStack, aclosing, suppress

import structlog

from coframe.node.etcd.supervisor_api import fetch_statuses
from coframe.node.etcd.supervisor_calls import RELEASE_METHOD, ReleaseReply, call_supervisor
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.node_directory import NodeDirectory
from coframe.node.state.node_set import NODE_SET_KEY, build_node_set_records
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.nodes import NodeAddress, NodeSet
from coframe.protocol.releases import RELEASE
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.checksums import (
    STAGE_KEY,
    ChecksumStage,
    add_checksums,
    advance_stage,
    fetch_stage,
    iterate_verified_pages,
    lacks_checksum,
)
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway

RETRY_INTERVAL_S = 2.0

log = structlog.get_logger()


async def list_unconfirmed_nodes(nodes: Collection[NodeAddress], ssl_context: ssl.SSLContext) -> list[NodeAddress]:
    """Return those of ``nodes`` that run a release without checksums, or do not answer."""
    replies = await asyncio.gather(
        *(call_supervisor(node, ssl_context, RELEASE_METHOD, ReleaseReply) for node in nodes)
    )
    return [node for node, reply in zip(nodes, replies, strict=True) if reply is None]


async def can_all_nodes_read_checksums(state: SupervisorState, node_set: NodeSet) -> bool:
    others = {*node_set.nodes, *node_set.target} - {state.settings.address}
    return not await list_unconfirmed_nodes(others, state.ssl_context)


async def check_new_nodes(state: SupervisorState, store: MetadataStore, nodes: Collection[NodeAddress]) -> None:
    """Raise ``UnavailableError`` unless ``nodes`` can read the values in ``store``."""
    if nodes and await store.get(STAGE_KEY) and (old_nodes := await list_unconfirmed_nodes(nodes, state.ssl_context)):
        raise UnavailableError(f"the new node at {old_nodes[0].host} does not answer, or needs release {RELEASE}")


async def check_upgrade_complete(directory: NodeDirectory, store: MetadataStore, node_set: NodeSet) -> None:
    """Refuse to start a change of the nodes among mixed releases, which disagree on the voters of a recovery."""
    if node_set.is_stable and len(node_set.nodes) > 1 and await store.get(STAGE_KEY) is None:
        statuses = await fetch_statuses(directory, node_set.nodes)
        running = [node for node, status in zip(node_set.nodes, statuses, strict=True) if status is not None]
        if old_nodes := await list_unconfirmed_nodes(running, directory.create_node_client_context()):
            indices = [node_set.nodes.index(node) for node in old_nodes]
            raise RefusalError(Reason.CONFLICT, f"upgrade nodes {indices} to release {RELEASE} before the nodes change")


async def _convert_replicas(replicas: Sequence[MetadataStore]) -> int:
    """Return how many records lacked a checksum.

    Only a value that a majority of the replicas has gets one. A member with another then misses that write, and is
    replaced. Converting its copy too would give it a valid checksum, and the same revision as the others.
    """
    count = 0
    for replica in replicas:
        async for page in iterate_verified_pages(replica):
            if pending := {key: stored for key, stored in page.items() if lacks_checksum(key, stored)}:
                copies = await asyncio.gather(*(item.get_range(min(pending), max(pending) + "\0") for item in replicas))
                agreed = {
                    key: stored
                    for key, stored in pending.items()
                    if 2 * sum(copy.get(key) == stored for copy in copies) > len(replicas)
                }
                await add_checksums(replica, agreed)
                count += len(pending)
    return count


async def advance_checksums(state: SupervisorState, backend: MetadataStore) -> bool:
    """Return whether every value in ``backend`` now has a checksum."""
    node_set = state.node_set
    if (stage := await fetch_stage(backend)) is ChecksumStage.REQUIRED:
        return True
    if not await can_all_nodes_read_checksums(state, node_set):
        return False
    expected = {NODE_SET_KEY: build_node_set_records(node_set).get(NODE_SET_KEY)}
    if stage is ChecksumStage.ABSENT and not await advance_stage(backend, ChecksumStage.WRITTEN, expected):
        return False
    async with AsyncExitStack() as stack:
        replicas = [backend]
        for node in node_set.serving_nodes:
            if node != state.settings.address:
                gateway = EtcdGateway.connect_tls(node.supervisor_url, state.ssl_context)
                replicas.append(EtcdStore(await stack.enter_async_context(aclosing(gateway))))
        if await _convert_replicas(replicas) and await _convert_replicas(replicas):
            return False
    return await advance_stage(backend, ChecksumStage.REQUIRED, {})


async def roll_out_checksums(state: SupervisorState, backend: MetadataStore) -> None:
    """Run until cancelled. The conversion needs all nodes, so node 0 does it for all."""
    while state.settings.node_index == 0:
        with suppress(UnavailableError, UnicodeError):  # The latter for a damaged key, which the scrubber finds.
            if await advance_checksums(state, backend):
                log.info("metadata_checksums_complete")  # Also if a recovery has completed the conversion.
                break
        await asyncio.sleep(RETRY_INTERVAL_S)
    await asyncio.Event().wait()
