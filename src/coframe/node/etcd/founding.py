"""Starts the etcd cluster of a new epoch: at a pool's first start, after a lost quorum, and in place of SQLite.

No worker reaches the cluster until every founder has durably marked its log as complete. So the old logs decide any
recovery before the first new write, and the new logs decide any after it.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import NamedTuple, NoReturn

from coframe.node.etcd.guard import Statuses, has_withdrawn_claim
from coframe.node.etcd.log_store import EPOCH_KEY, SUPERVISOR_PREFIX, LogStore, encode_epoch_records
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S, POLL_INTERVAL_S, wait_for_quorum
from coframe.node.etcd.steps import FoundingStep
from coframe.node.state.initial_records import import_records
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.storage.crash_points import reach_crash_point
from coframe.storage.metadata import MAX_STALL_S
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway

BARRIER_KEY = f"{SUPERVISOR_PREFIX}barrier"
FOUNDER_PREFIX = f"{SUPERVISOR_PREFIX}founders/"
NEEDED_FOUNDER_TIMEOUT_S = 4 * MAX_STALL_S
# Below MAX_STALL_S, since the other founders measure the silence from their last successful poll.
SLOW_LOG_START_S = MAX_STALL_S / 2


class Founding(NamedTuple):
    epoch: int
    run_ids: tuple[str, ...]  # By node. A run takes part in at most one founding.
    records: Mapping[str, bytes] | None = None  # None on all founders but the one that imports them.
    omitted_survivors: tuple[int, ...] = ()  # That one waits until these nodes no longer claim a current log.


@contextmanager
def attribute_failure_to_disk(log_start_s: float) -> Iterator[None]:
    """Make a failed founding a local failure if ``start_log`` took long, so that the next one does without this node.

    The supervisor answers no status request during ``start_log``, so the other founders may have given up on it.
    """
    try:
        yield
    except (UnavailableError, TimeoutError) as error:
        if log_start_s <= SLOW_LOG_START_S:
            raise
        raise CoframeError(
            f"the founding failed after this node took {log_start_s:.0f} s to create its etcd log; check the speed of "
            f"its disk: {str(error) or repr(error)}"
        ) from error


async def wait_for_withdrawals(founding: Founding, fetch_statuses: Callable[[], Awaitable[Statuses]]) -> None:
    """A survivor that kept its claim could later found a cluster with an old disk, and without this one's writes."""
    pending, deadline = set(founding.omitted_survivors), time.monotonic() + MAX_STALL_S
    while pending:
        pending -= {index for index, status in enumerate(await fetch_statuses()) if has_withdrawn_claim(status)}
        if pending and time.monotonic() > deadline:
            raise UnavailableError(f"nodes {sorted(pending)} have not seen the founding of epoch {founding.epoch}")
        await asyncio.sleep(POLL_INTERVAL_S)


async def complete_founding(
    gateway: EtcdGateway, logs: LogStore, founding: Founding, node_index: int, has_failed: bool
) -> None:
    """Return once the cluster may serve. A node that ``has_failed`` is a founder only if the others need it."""
    store, timeout_s = EtcdStore(gateway), NEEDED_FOUNDER_TIMEOUT_S if has_failed else MAX_STALL_S
    try:
        async with asyncio.timeout(timeout_s):
            await wait_for_quorum(gateway)
    except TimeoutError:
        # A local failure, so that the next founding does without this node if it can.
        raise CoframeError(
            f"this node's member reached no quorum in {timeout_s:g} s; check the speed of its disk, and that each "
            "etcd_peer_port is reachable"
        ) from None
    if founding.records is not None:
        await import_records(store, encode_epoch_records(founding.records, founding.epoch), EPOCH_KEY)
    while await store.get(EPOCH_KEY) is None:
        await asyncio.sleep(POLL_INTERVAL_S)
    reach_crash_point(FoundingStep.AFTER_RECORDS_IMPORTED)
    # A follower may apply a batch of entries while it fsyncs them, but it takes the next batch only afterward.
    await store.transact({}, {BARRIER_KEY: b""})
    await asyncio.to_thread(logs.complete_log, founding.epoch)
    reach_crash_point(FoundingStep.AFTER_LOG_COMPLETED)
    await store.transact({}, {f"{FOUNDER_PREFIX}{node_index}": b""})
    reach_crash_point(FoundingStep.AFTER_FOUNDER_ACKNOWLEDGED)
    while len(await store.get_prefix(FOUNDER_PREFIX)) < sum(map(bool, founding.run_ids)):
        await asyncio.sleep(POLL_INTERVAL_S)


async def raise_on_lost_founder(founding: Founding, fetch_statuses: Callable[[], Awaitable[Statuses]]) -> NoReturn:
    seen_at = dict.fromkeys(range(len(founding.run_ids)), time.monotonic())
    while True:
        await asyncio.sleep(IDLE_POLL_INTERVAL_S)
        for index, (run_id, status) in enumerate(zip(founding.run_ids, await fetch_statuses(), strict=False)):
            if not run_id or (status is not None and status.run_id == run_id):
                seen_at[index] = time.monotonic()
            elif status is not None or time.monotonic() - seen_at[index] > MAX_STALL_S:
                raise UnavailableError(f"node {index} has left the founding of epoch {founding.epoch}")
