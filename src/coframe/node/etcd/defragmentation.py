"""Shrinks an etcd member's database file."""

import asyncio

import structlog

from coframe.node.etcd.cluster_lock import TAKEOVER_TIMEOUT_S, ClusterLock
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway

CHECK_INTERVAL_S = 60.0
DEFRAGMENTATION_TIMEOUT_S = 60.0
MIN_FREE_BYTES_TO_DEFRAGMENT = 32 << 20

log = structlog.get_logger()


async def defragment_periodically(gateway: EtcdGateway, node_index: int) -> None:
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        try:
            await defragment_if_sparse(gateway, node_index)
        except UnavailableError as error:
            log.warning("etcd_defragmentation_failed", error=str(error))


async def defragment_if_sparse(gateway: EtcdGateway, node_index: int) -> bool:
    """Shrink the database file if it is mostly free pages. The member stalls meanwhile, so nodes take turns."""
    status = await gateway.call_once("maintenance/status", {})
    used_bytes = int(status["dbSizeInUse"])
    free_bytes = int(status["dbSize"]) - used_bytes
    if free_bytes < max(MIN_FREE_BYTES_TO_DEFRAGMENT, used_bytes):
        return False
    # The stalled member cannot renew the lock, so its timeout covers the whole call.
    async with ClusterLock(EtcdStore(gateway), node_index, DEFRAGMENTATION_TIMEOUT_S + TAKEOVER_TIMEOUT_S).hold():
        await gateway.call_once("maintenance/defragment", {}, DEFRAGMENTATION_TIMEOUT_S)
    log.info("etcd_defragmented", used_bytes=used_bytes, freed_bytes=free_bytes)
    return True
