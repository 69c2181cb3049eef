"""Makes the leader of a new cluster send a rejoining member a snapshot in place of its whole log.

While a leader searches for the end of a member's log, it repeats up to 1 MB of entries at every heartbeat. On a slow
link those copies queue faster than they drain. A snapshot is sent once.
"""

import asyncio
from contextlib import suppress
from functools import partial

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import map_concurrently
from coframe.node.etcd.process import SNAPSHOT_ENTRY_COUNT
from coframe.node.etcd.quorum import PROBE_REQUEST
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.gateway import OPERATION_TIMEOUT_S, EtcdGateway

MIN_DATABASE_BYTES = 512 << 10  # The log of a smaller database needs few heartbeats to arrive.
TARGET_ENTRY_COUNT = SNAPSHOT_ENTRY_COUNT + 50  # etcd discards entry 1 in the background, after its first snapshot.
CONCURRENT_WRITE_COUNT = 32
PADDING_TIMEOUT_S = 120.0
IDLE_TIMEOUT_S = 3 * OPERATION_TIMEOUT_S  # A write that an election drops fails only after OPERATION_TIMEOUT_S.
RETRY_POLICY = RetryPolicy(0.5)
EMPTY_WRITE = {"success": [{"request_delete_range": PROBE_REQUEST}]}  # The key is absent, so the revision stays.


async def pad_log(gateway: EtcdGateway) -> None:
    """Append entries without an effect until every member has taken a snapshot.

    Returns early after ``PADDING_TIMEOUT_S``, or once no write has succeeded for ``IDLE_TIMEOUT_S``.
    """

    async def append_entry(_: int) -> None:
        # Not gateway.call: its concurrent copies would overload a member that is only slow.
        write = partial(gateway.call_once, "kv/txn", EMPTY_WRITE, IDLE_TIMEOUT_S)
        await retry_operation(write, RETRY_POLICY, UnavailableError)
        if not idle_timeout.expired():
            idle_timeout.reschedule(asyncio.get_running_loop().time() + IDLE_TIMEOUT_S)

    with suppress(UnavailableError, TimeoutError):
        status = await gateway.call("maintenance/status", {})
        if int(status["dbSize"]) >= MIN_DATABASE_BYTES:
            async with asyncio.timeout(PADDING_TIMEOUT_S), asyncio.timeout(IDLE_TIMEOUT_S) as idle_timeout:
                indices = range(int(status["raftIndex"]), TARGET_ENTRY_COUNT)
                await map_concurrently(append_entry, indices, CONCURRENT_WRITE_COUNT)
