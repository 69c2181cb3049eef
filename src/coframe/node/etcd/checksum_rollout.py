"""Gives every metadata value a checksum, once all nodes run a release that reads them."""

import asyncio
from collections.abc import Sequence
from contextlib import AsyncExitStack, aclosing, suppress

import structlog

from coframe.node.etcd.supervisor_calls import RELEASE_METHOD, ReleaseReply, call_supervisor
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.state.node_set import NODE_SET_KEY, build_node_set_records
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeSet
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.checksums import (
    ChecksumStage,
    add_checksums,
    advance_stage,
    fetch_stage,
    iterate_verified_pages,
)
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway

RETRY_INTERVAL_S = 2.0

log = structlog.get_logger()


async def can_all_nodes_read_checksums(state: SupervisorState, node_set: NodeSet) -> bool:
    others = {*node_set.nodes, *node_set.target} - {state.settings.address}
    calls = (call_supervisor(node, state.ssl_context, RELEASE_METHOD, ReleaseReply) for node in others)
    return None not in await asyncio.gather(*calls)


async def _convert_replicas(replicas: Sequence[MetadataStore]) -> int:
    """Return how many records lacked a checksum.

    It reads every replica: a write that compares a damaged copy converts only that copy.
    """
    count = 0
    for replica in replicas:
        async for page in iterate_verified_pages(replica):
            count += await add_checksums(replica, page)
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
    if is_complete := await advance_stage(backend, ChecksumStage.REQUIRED, {}):
        log.info("metadata_checksums_complete")
    return is_complete


async def roll_out_checksums(state: SupervisorState, backend: MetadataStore) -> None:
    """Run until cancelled. The conversion needs all nodes, so node 0 does it for all."""
    while state.settings.node_index == 0:
        with suppress(UnavailableError):
            if await advance_checksums(state, backend):
                break
        await asyncio.sleep(RETRY_INTERVAL_S)
    await asyncio.Event().wait()
