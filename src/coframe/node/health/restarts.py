"""Tells a node that is restarting from one that is failing."""

import asyncio
import os
import time

from coframe.concurrency.timing import SLOW_NODE_EXPIRY_S
from coframe.node.api.node_routes import fetch_node_set_status
from coframe.node.control import ControlClient
from coframe.node.runtime import NodeRuntime
from coframe.node.settings import ROLE_CHANGE_VARIABLE
from coframe.node.state.node_set import NODE_SET_KEY, decode_node_set
from coframe.protocol.encoding import Message
from coframe.protocol.errors import CoframeError

STARTUP_PATH = "/startup"
STARTUP_DURATION_S = 2 * SLOW_NODE_EXPIRY_S  # The votes that a restart causes against a node have expired by then.

_STARTED_AT = time.monotonic()  # Each worker is a new interpreter.


class Startup(Message, frozen=True):
    is_recent: bool


def has_started_recently() -> bool:
    return time.monotonic() - _STARTED_AT < STARTUP_DURATION_S


async def has_node_started_recently(control: ControlClient, node_index: int, timeout_s: float) -> bool:
    """False if the node's core worker does not answer."""
    try:
        async with asyncio.timeout(timeout_s):
            return (await control.call(node_index, STARTUP_PATH, Startup)).is_recent
    except (CoframeError, TimeoutError):
        return False


async def is_pool_switching(runtime: NodeRuntime, is_local: bool = False) -> bool:
    """Return whether a change of the nodes restarts all workers now. Each node does so at its own time."""
    read = runtime.metadata.get_local if is_local else runtime.metadata.get
    node_set = decode_node_set({NODE_SET_KEY: await read(NODE_SET_KEY)})
    if node_set is None or not node_set.worker_generation:
        return False
    if node_set.worker_generation != runtime.blobs.peers.generation:
        return True
    is_recent = time.monotonic() - float(os.environ.get(ROLE_CHANGE_VARIABLE, "-inf")) < STARTUP_DURATION_S
    return is_recent and (await fetch_node_set_status(runtime)).pending_step is not None
