"""What a node reports about itself on its control port."""

import asyncio
import shutil
from contextlib import suppress
from pathlib import Path

import psutil
from cryptography import x509

from coframe.node.control import ControlClient
from coframe.node.detection.heartbeats import HEARTBEAT_TIMEOUT_S, Heartbeat
from coframe.node.node_directory import NodeDirectory
from coframe.node.ownership import OWNER_FILE_NAME
from coframe.node.runtime import NodeRuntime
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.releases import RELEASE_HEADER, parse_release
from coframe.protocol.status import NodeHealth
from coframe.storage.blobs.status import DETACHED_VOLUME_MESSAGE, build_unchecked_status, read_current_status

HEALTH_PATH = "/health"
HEALTH_TIMEOUT_S = 2 * HEARTBEAT_TIMEOUT_S  # A busy node that its peers still count must not be shown as down.


def measure_health(runtime: NodeRuntime, heartbeat: Heartbeat, is_full: bool) -> NodeHealth:
    """Blocks for some milliseconds. The caller is a child of the node's supervisor."""
    directory = NodeDirectory(runtime.directory)
    disk = shutil.disk_usage(directory.blobs_directory if directory.blobs_directory.exists() else directory.path)
    free_bytes, total_bytes, space = disk.free, disk.total, runtime.blobs.directory.space
    with suppress(FileNotFoundError):  # These also apply ``capacity_bytes``.
        free_bytes, total_bytes = space.measure_free_bytes(), space.measure_capacity()
    # Each directory may be a volume. That of the blobs grows, so another counts only if it is fuller by both measures.
    for path in filter(Path.exists, (directory.data_directory, directory.etcd_directory)):
        other = shutil.disk_usage(path)
        if other.free < free_bytes and other.free * total_bytes < free_bytes * other.total:
            free_bytes, total_bytes = other.free, other.total
    supervisor, resident_bytes = psutil.Process().parent() or psutil.Process(), 0
    for process in (supervisor, *supervisor.children()):
        with suppress(psutil.Error):
            resident_bytes += process.memory_info().rss
    expires_at = min(
        x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc
        for path in (directory.api_key_pair_path, directory.node_key_pair_path)
    )
    maintenance = read_current_status(directory.blobs_directory)
    if not (directory.blobs_directory / OWNER_FILE_NAME).exists():
        maintenance = build_unchecked_status(runtime.blobs.peers.generation, DETACHED_VOLUME_MESSAGE)
    return NodeHealth(
        heartbeat.is_available,
        not is_full,
        free_bytes,
        total_bytes,
        resident_bytes,
        int(expires_at.timestamp()),
        maintenance,
    )


async def fetch_health_and_release(
    control: ControlClient, node_index: int, timeout_s: float = HEALTH_TIMEOUT_S
) -> tuple[NodeHealth | None, str | None]:
    """Both are None if the node does not answer within ``timeout_s``."""
    try:
        async with asyncio.timeout(timeout_s), control.open_reply(node_index, HEALTH_PATH) as response:
            release = parse_release(response.headers.get(RELEASE_HEADER))
            return decode_message(await response.read(), NodeHealth), release
    except (CoframeError, TimeoutError):
        return None, None


async def fetch_health(control: ControlClient, node_index: int) -> NodeHealth | None:
    return (await fetch_health_and_release(control, node_index))[0]
