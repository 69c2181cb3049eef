"""Keeps a node from giving up its voter for a member that etcd would refuse."""

import asyncio
from contextlib import aclosing, suppress

from coframe.node.etcd.guard import Statuses
from coframe.node.etcd.process import EtcdVersionError, find_etcd_executable, read_etcd_version
from coframe.node.etcd.quorum import PROBE_TIMEOUT_S
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeAddress
from coframe.storage.metadata.gateway import EtcdGateway


def _parse_version(version: str) -> tuple[int, ...]:
    return tuple(map(int, version.split(".")[:2]))


async def check_cluster_version(state: SupervisorState, statuses: Statuses) -> None:
    """A cluster takes the lowest MAJOR.MINOR of its members, and then accepts no member below it."""

    async def fetch_version(node: NodeAddress) -> str | None:
        with suppress(UnavailableError):
            async with aclosing(EtcdGateway.connect_tls(node.supervisor_url, state.ssl_context)) as gateway:
                return str((await gateway.call_once("maintenance/status", {}, PROBE_TIMEOUT_S))["version"])
        return None

    nodes = [node for node, item in zip(state.node_set.nodes, statuses, strict=False) if item and item.has_quorum]
    replies = await asyncio.gather(*map(fetch_version, nodes))
    own_version = read_etcd_version(executable := find_etcd_executable(state.settings.etcd.executable))
    if (versions := list(filter(None, replies))) and _parse_version(own_version) < min(map(_parse_version, versions)):
        message = f"{executable} has version {own_version}, but the other nodes run {', '.join(sorted(set(versions)))}"
        if len(versions) < len(state.node_set.serving_nodes) - 1:  # A node that is away may have this version too.
            raise UnavailableError(f"{message}; install that version, or start the other nodes")
        raise EtcdVersionError(f"{message}; install that version on this node")
