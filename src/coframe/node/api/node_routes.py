"""Endpoints through which the administrator changes the pool's nodes."""

import asyncio
from functools import partial

from coframe.node.api import address_routes
from coframe.node.api.address_routes import check_sites_can_follow, describe_pending_announcement
from coframe.node.api.calls import ADMINISTRATOR_ROLE, ANY_STATE, STATUS_READER_ROLES, Call, Route
from coframe.node.etcd.membership import check_cancellation
from coframe.node.etcd.process import find_etcd_executable
from coframe.node.etcd.rejoin import fetch_local_voter_urls
from coframe.node.etcd.resizing import confirm_change, list_unrepaired_nodes, plan_step
from coframe.node.etcd.supervisor_api import fetch_statuses
from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import NodeRuntime
from coframe.node.state.node_set import fetch_node_set, request_node_set
from coframe.node.state.retention import RETENTION_PREFIX, get_longest_retention
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.nodes import (
    NODE_STORAGE_PATH,
    NODES_PATH,
    NodeSet,
    NodeSetStatus,
    NodeStorage,
    TargetRequest,
    format_url,
)


async def _fetch_current_node_set(runtime: NodeRuntime) -> NodeSet:
    return await fetch_node_set(runtime.metadata) or NodeSet.build_initial(runtime.settings.nodes)


async def fetch_node_set_status(runtime: NodeRuntime) -> NodeSetStatus:
    node_set, directory = await _fetch_current_node_set(runtime), NodeDirectory(runtime.directory)
    if node_set.is_stable:
        indices = await confirm_change(runtime.metadata, node_set, partial(fetch_statuses, directory))
        return NodeSetStatus(
            node_set, f"waiting for nodes {indices} to check and recode their blobs" if indices else None
        )
    statuses, target_statuses = await asyncio.gather(
        fetch_statuses(directory, node_set.nodes), fetch_statuses(directory, node_set.target)
    )
    is_repaired = not list_unrepaired_nodes(node_set, statuses)
    step = plan_step(node_set, statuses, target_statuses, is_repaired).description
    if node_set.draining_nodes and not is_repaired and (indices := await runtime.blobs.list_full_nodes()):
        step += f"; the disks of nodes {indices} are full, so enlarge them or raise their capacity_bytes"
    return NodeSetStatus(node_set, step)


async def get_nodes(call: Call, _: Member) -> NodeSetStatus:
    status = await fetch_node_set_status((await call.context.open_snapshot()).runtime)
    return NodeSetStatus(status.node_set, status.pending_step or describe_pending_announcement(call.context))


async def get_node_storage(call: Call, _: Member) -> NodeStorage:
    settings, records = call.context.runtime.settings, await call.context.runtime.metadata.get_prefix(RETENTION_PREFIX)
    return NodeStorage(get_longest_retention(records, settings.node_count), settings.storage.archive_url)


async def put_target(call: Call, _: Member) -> NodeSet:
    request, runtime = await call.read_message(TargetRequest), call.context.runtime
    if len(request.target) > 1:
        try:
            await asyncio.to_thread(find_etcd_executable, runtime.settings.etcd.executable)
        except CoframeError as error:
            raise RefusalError(Reason.CONFLICT, f"on node {runtime.settings.node_index}: {error}") from error
    while (current := await _fetch_current_node_set(runtime)).target != request.target:
        if current.generation != request.generation:
            message = f"the node set has generation {current.generation}, but the request expects {request.generation}"
            raise RefusalError(Reason.CONFLICT, message)
        requested = current.request_target(request.target)
        if requested.smaller_count > current.smaller_count:
            check_cancellation(current, requested, await fetch_local_voter_urls(NodeDirectory(runtime.directory)))
        elif requested.smaller_count < current.smaller_count:  # A removal cannot be cancelled once the nodes drain.
            await runtime.blobs.check_room_for_removal(requested.smaller_count)
        current_urls, urls = (
            [format_url(node.host, node.api_port, runtime.settings.tls) for node in target]
            for target in (current.target, request.target)
        )
        await check_sites_can_follow(call.context, current_urls, urls, bool(call.get_count("force", 0)))
        await request_node_set(call.context.ledger.log, current, requested)
    return current


ROUTES = [
    *address_routes.ROUTES,
    Route("GET", NODES_PATH, STATUS_READER_ROLES, get_nodes, ANY_STATE),
    Route("GET", NODE_STORAGE_PATH, ADMINISTRATOR_ROLE, get_node_storage, ANY_STATE),
    Route("PUT", NODES_PATH, ADMINISTRATOR_ROLE, put_target),
]
