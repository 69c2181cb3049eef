"""Shrinks an etcd member's database file."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import structlog

from coframe.concurrency.tasks import run_until_first
from coframe.node.etcd.cluster_lock import TAKEOVER_TIMEOUT_S, ClusterLock
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.etcd import SPACE_ALARM, EtcdStore, has_space_alarm
from coframe.storage.metadata.gateway import EtcdGateway

CHECK_INTERVAL_S = 60.0
ALARM_CHECK_INTERVAL_S = 10.0
DEFRAGMENTATION_TIMEOUT_S = 60.0
MIN_FREE_BYTES_TO_DEFRAGMENT = 32 << 20

log = structlog.get_logger()


async def defragment_periodically(gateway: EtcdGateway, node_index: int) -> None:
    await run_until_first(
        _repeat_check(partial(recover_from_full_quota, gateway), ALARM_CHECK_INTERVAL_S),
        _repeat_check(partial(defragment_if_sparse, gateway, node_index), CHECK_INTERVAL_S),
    )


async def _repeat_check(check: Callable[[], Awaitable[bool]], interval_s: float) -> None:
    while True:
        await asyncio.sleep(interval_s)
        try:
            if await check():
                await asyncio.sleep(CHECK_INTERVAL_S)  # Each defragmentation also stalls the member's reads.
        except UnavailableError as error:
            log.warning("etcd_defragmentation_failed", error=str(error))


async def recover_from_full_quota(gateway: EtcdGateway) -> bool:
    """Shrink the database file and deactivate etcd's space alarm, if that is active. etcd itself does neither.

    It takes no lock, because the alarm refuses the lock's writes too. A member that is still full raises it again.
    """
    status = await gateway.call_once("maintenance/status", {})
    if not has_space_alarm(status):
        return False
    log.error("etcd_quota_exceeded", database_bytes=int(status["dbSize"]))
    with suppress(UnavailableError):  # etcd refuses a revision that it has already compacted.
        compaction = {"revision": status["header"]["revision"], "physical": True}
        await gateway.call_once("kv/compaction", compaction, DEFRAGMENTATION_TIMEOUT_S)
    await gateway.call_once("maintenance/defragment", {}, DEFRAGMENTATION_TIMEOUT_S)
    for alarm in (await gateway.call("maintenance/alarm", {"action": "GET"})).get("alarms", ()):
        if alarm.get("alarm") == SPACE_ALARM:
            await gateway.call("maintenance/alarm", alarm | {"action": "DEACTIVATE"})
    return True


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
