"""What a node reports about itself on its control port."""

import asyncio
import shutil
from contextlib import suppress

import psutil
from cryptography import x509

from coframe.node.control import ControlClient
from coframe.node.node_directory import NodeDirectory
from coframe.node.rounds.peers import HEARTBEAT_TIMEOUT_S, Heartbeat
from coframe.node.runtime import NodeRuntime
from coframe.protocol.errors import CoframeError
from coframe.protocol.status import NodeHealth
from coframe.storage.blobs import read_maintenance_status

HEALTH_PATH = "/health"
HEALTH_TIMEOUT_S = 2 * HEARTBEAT_TIMEOUT_S  # A busy node that its peers still count must not be shown as down.


def measure_health(runtime: NodeRuntime, heartbeat: Heartbeat) -> NodeHealth:
    """Blocks for some milliseconds. The caller is a child of the node's supervisor."""
    disk, directory = shutil.disk_usage(runtime.data_directory), NodeDirectory(runtime.directory)
    supervisor, resident_bytes = psutil.Process().parent() or psutil.Process(), 0
    for process in (supervisor, *supervisor.children()):
        with suppress(psutil.Error):
            resident_bytes += process.memory_info().rss
    expires_at = min(
        x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc
        for path in (directory.api_key_pair_path, directory.node_key_pair_path)
    )
    return NodeHealth(
        heartbeat.is_available,
        heartbeat.has_capacity,
        disk.free,
        disk.total,
        resident_bytes,
        int(expires_at.timestamp()),
        read_maintenance_status(directory.blobs_directory),
    )


async def fetch_health(control: ControlClient, node_index: int) -> NodeHealth | None:
    """Return None if the node does not answer within ``HEALTH_TIMEOUT_S``."""
    with suppress(CoframeError, TimeoutError):
        async with asyncio.timeout(HEALTH_TIMEOUT_S):
            return await control.call(node_index, HEALTH_PATH, NodeHealth)
    return None
