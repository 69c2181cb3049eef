"""The node set in the metadata store."""

import os
from collections.abc import Mapping

from coframe.node.recovery.pool_log import PoolLog
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.events import Event, EventKind
from coframe.protocol.nodes import NodeSet
from coframe.storage.metadata import MetadataStore

NODE_SET_KEY = "nodes/set"
WORKER_GENERATION_KEY = "nodes/worker_generation"  # In decimal. Every transaction of a worker compares it.
REPAIRED_GENERATION_KEY = "nodes/repaired_generation"  # The last worker generation whose blobs all nodes have recoded.
# Each transaction of a single node's workers expects this variable's value under this key. The supervisor writes it
# once the recovery has begun, which on a full disk is after the workers have started.
START_ID_VARIABLE = "COFRAME_WORKER_START_ID"
START_ID_KEY = "supervisor/start_id"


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
    """Swap the node set for an administrator. The pool log records the event, but a recovery replays no node set."""
    expected = {NODE_SET_KEY: build_node_set_records(previous).get(NODE_SET_KEY)}
    addresses = ", ".join(f"{node.host}:{node.api_port}" for node in node_set.target)
    events, puts = [Event(EventKind.NODES_CHANGED, f"set the nodes to {addresses}")], build_node_set_records(node_set)
    await log.transact(expected, puts, event="nodes_changed", events=events, is_allowed_in_recovery=True)


def fence_worker(store: MetadataStore, node_set: NodeSet) -> None:
    """Refuse transactions before the recovery has begun, and once the workers of ``node_set`` are to be replaced."""
    store.fence = {WORKER_GENERATION_KEY: build_node_set_records(node_set).get(WORKER_GENERATION_KEY)}
    if len(node_set.nodes) == 1 and (start_id := os.environ.get(START_ID_VARIABLE)):
        store.fence = {**store.fence, START_ID_KEY: start_id.encode()}
