"""The cluster version, which says which metadata records and control messages the nodes may write.

Each node publishes the highest version that its release supports. The stored version advances to the lowest of those,
and never decreases. So releases of one format version can replace the nodes one at a time, if each writes a new record
or field only once ``fetch_cluster_version`` has reached the version that introduced it.
"""

import asyncio
from contextlib import suppress
from functools import partial

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S
from coframe.protocol.errors import CoframeError, RefusalError, UnavailableError
from coframe.protocol.releases import RELEASE
from coframe.storage.metadata import MetadataStore

FIRST_CLUSTER_VERSION = 1  # Of release 0.5.0, and of a store without the record.
SUPPORTED_CLUSTER_VERSION = 2  # Of release 0.6.0. Once it is stored, a node of 0.5.0 refuses to start.
CLUSTER_VERSION_KEY = "cluster_version"  # In decimal, as are the nodes' records.
NODE_VERSION_PREFIX = "nodes/cluster_version/"  # By node index.
CHECK_INTERVAL_S = 10.0


def _decode_version(value: bytes | None, supported_version: int) -> int:
    if (version := int(value or FIRST_CLUSTER_VERSION)) > supported_version:
        raise CoframeError(
            f"the pool has cluster version {version}, but release {RELEASE} supports at most {supported_version}; "
            "install the release of the other nodes on this one"
        )
    return version


async def fetch_cluster_version(metadata: MetadataStore, supported_version: int = SUPPORTED_CLUSTER_VERSION) -> int:
    """Raises ``CoframeError`` if the other nodes may have written records that this release cannot read."""
    return _decode_version(await metadata.get(CLUSTER_VERSION_KEY), supported_version)


async def wait_for_cluster_version(metadata: MetadataStore) -> int:
    """As ``fetch_cluster_version``, but waits for a metadata quorum."""
    return await retry_operation(
        partial(fetch_cluster_version, metadata), RetryPolicy(HEARTBEAT_INTERVAL_S), UnavailableError
    )


async def advance_cluster_version(
    metadata: MetadataStore, node_index: int, node_count: int, supported_version: int = SUPPORTED_CLUSTER_VERSION
) -> bool:
    """Publish ``supported_version``, and store the version that all nodes support. Return whether it is this node's.

    Both writes compare the other one's key, so a node that returns to an earlier release either prevents the advance
    or is refused.
    """
    stored, own_value = await metadata.get(CLUSTER_VERSION_KEY), b"%d" % supported_version
    version = _decode_version(stored, supported_version)
    records, own_key = await metadata.get_prefix(NODE_VERSION_PREFIX), f"{NODE_VERSION_PREFIX}{node_index}"
    if records.get(own_key) != own_value:
        if not await metadata.transact(
            {CLUSTER_VERSION_KEY: stored, own_key: records.get(own_key)}, {own_key: own_value}
        ):
            return False
        records[own_key] = own_value
    values = {key: records.get(key) for key in (f"{NODE_VERSION_PREFIX}{index}" for index in range(node_count))}
    common_version = min(int(value or FIRST_CLUSTER_VERSION) for value in values.values())
    if stored is None or common_version > version:
        puts = {CLUSTER_VERSION_KEY: b"%d" % common_version}
        if not await metadata.transact(values | {CLUSTER_VERSION_KEY: stored}, puts):
            return False
    return max(version, common_version) == supported_version


async def maintain_cluster_version(metadata: MetadataStore, node_index: int, node_count: int) -> None:
    """Run until cancelled, or until the pool has a version that this release does not support."""
    while True:
        with suppress(RefusalError):  # No quorum, or a full store.
            if await advance_cluster_version(metadata, node_index, node_count):
                await asyncio.Event().wait()  # No other node can advance beyond this one's record.
        await asyncio.sleep(CHECK_INTERVAL_S)
