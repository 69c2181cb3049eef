"""The node set in the metadata store."""

import os
from collections.abc import Callable, Mapping

import structlog
from msgspec.structs import replace

from coframe.node.recovery.log_state import RECOVERY_PREFIX
from coframe.node.recovery.pool_log import PoolLog
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.events import Event, EventKind
from coframe.protocol.nodes import NodeAddress, NodeSet
from coframe.storage.metadata import MetadataStore

NODE_SET_KEY = "nodes/set"
NODE_REQUEST_KEY = "nodes/request"  # Logged: the node set that the newest request wrote. Empty after a restore.
HELD_NODE_REQUEST_KEY = RECOVERY_PREFIX + "nodes"  # A restore writes it, to replace that of the adopted log.
WORKER_GENERATION_KEY = "nodes/worker_generation"  # In decimal. Every transaction of a worker compares it.
REPAIRED_GENERATION_KEY = "nodes/repaired_generation"  # The last worker generation whose blobs all nodes have recoded.
# Each transaction of a single node's workers expects this variable's value under this key. The supervisor writes it
# once the recovery has begun, which on a full disk is after the workers have started.
START_ID_VARIABLE = "COFRAME_WORKER_START_ID"
START_ID_KEY = "supervisor/start_id"

logger = structlog.get_logger()


def build_node_set_records(node_set: NodeSet) -> dict[str, bytes]:
    """A record is absent while its generation is 0."""
    records = {NODE_SET_KEY: encode_message(node_set)} if node_set.generation else {}
    return records | ({WORKER_GENERATION_KEY: b"%d" % node_set.worker_generation} if node_set.worker_generation else {})


def decode_node_set(records: Mapping[str, bytes | None]) -> NodeSet | None:
    value = records.get(NODE_SET_KEY)
    return None if value is None else decode_message(value, NodeSet)


async def fetch_node_set(store: MetadataStore) -> NodeSet | None:
    """Return None in generation 0."""
    return decode_node_set({NODE_SET_KEY: await store.get(NODE_SET_KEY)})


async def swap_node_set(
    store: MetadataStore, previous: NodeSet, node_set: NodeSet, conditions: Mapping[str, bytes | None] | None = None
) -> bool:
    expected = {**(conditions or {}), NODE_SET_KEY: build_node_set_records(previous).get(NODE_SET_KEY)}
    return await store.transact(expected, build_node_set_records(node_set)) or await fetch_node_set(store) == node_set


async def request_node_set(log: PoolLog, previous: NodeSet, node_set: NodeSet) -> None:
    """Swap the node set for an administrator. The pool log has the request, but not the steps that follow it."""
    expected = {NODE_SET_KEY: build_node_set_records(previous).get(NODE_SET_KEY)}
    addresses = ", ".join(f"{node.host}:{node.api_port}" for node in node_set.target)
    events, puts = [Event(EventKind.NODES_CHANGED, f"set the nodes to {addresses}")], build_node_set_records(node_set)
    puts[NODE_REQUEST_KEY] = encode_message(node_set)
    await log.transact(expected, puts, event="nodes_changed", events=events)


async def repeat_node_request(
    store: MetadataStore, get_initial_nodes: Callable[[], tuple[NodeAddress, ...]]
) -> dict[str, bytes]:
    """Request the adopted log's target again if the disks precede it. Return the records that the recovery logs."""
    if (held := await store.get(HELD_NODE_REQUEST_KEY)) is not None:
        return {NODE_REQUEST_KEY: held}
    while value := await store.get(NODE_REQUEST_KEY):
        logged = decode_message(value, NodeSet)
        current = await fetch_node_set(store) or NodeSet.build_initial(get_initial_nodes())
        if current.generation >= logged.generation or current.target == logged.target:
            break
        try:
            requested = replace(current.request_target(logged.target), generation=logged.generation)
        except RefusalError as error:
            logger.warning("node_change_lost", cause=error.message, advice="repeat the last change of the nodes")
            break
        await swap_node_set(store, current, requested)
    return {}


def fence_worker(store: MetadataStore, node_set: NodeSet) -> None:
    """Refuse transactions before the recovery has begun, and once the workers of ``node_set`` are to be replaced."""
    store.fence = {WORKER_GENERATION_KEY: build_node_set_records(node_set).get(WORKER_GENERATION_KEY)}
    if len(node_set.nodes) == 1 and (start_id := os.environ.get(START_ID_VARIABLE)):
        store.fence = {**store.fence, START_ID_KEY: start_id.encode()}
