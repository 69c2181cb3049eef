"""Probes whether an etcd member is part of a working cluster."""

import asyncio
from contextlib import suppress

from coframe.node.detection.round_trips import MAX_ROUND_TRIP_S
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway, Reply

POLL_INTERVAL_S = 0.05
IDLE_POLL_INTERVAL_S = 0.5
PROBE_TIMEOUT_S = 1.0
PROBE_REQUEST = {"key": b"probe"}
# A read waits for the one in progress, and each takes a round trip to the leader and the leader's to a majority.
READ_ROUND_TRIP_COUNT = 4


def get_read_timeout_s(round_trip_s: float, local_timeout_s: float = PROBE_TIMEOUT_S) -> float:
    return local_timeout_s + READ_ROUND_TRIP_COUNT * round_trip_s


def shows_leadership(status: Reply) -> bool:
    """``status`` is a reply to ``maintenance/status``."""
    return bool(status.get("leader") == status["header"]["member_id"])


async def is_member_leader(gateway: EtcdGateway) -> bool:
    """Ask only the member itself. Raises ``UnavailableError`` if it knows no leader."""
    return shows_leadership(await gateway.call_once("maintenance/status", {}, PROBE_TIMEOUT_S))


async def probe_status(gateway: EtcdGateway, timeout_s: float) -> Reply | None:
    """Return the member's status if a linearizable read succeeds, which etcd refuses on a learner."""
    with suppress(UnavailableError):
        await gateway.call_once("kv/range", PROBE_REQUEST, timeout_s)
        return await gateway.call_once("maintenance/status", {}, timeout_s)
    return None


async def probe_member(gateway: EtcdGateway, timeout_s: float = PROBE_TIMEOUT_S) -> tuple[bool, bool]:
    """Return whether the member has a quorum, and whether it leads."""
    status = await probe_status(gateway, timeout_s)
    return status is not None, status is not None and shows_leadership(status)


async def fetch_revision(gateway: EtcdGateway) -> int:
    """Return how many writes have succeeded on the member, once it has applied all committed entries."""
    return int((await gateway.call_once("kv/range", PROBE_REQUEST))["header"]["revision"])


async def wait_for_quorum(gateway: EtcdGateway) -> None:
    while not (await probe_member(gateway, get_read_timeout_s(MAX_ROUND_TRIP_S)))[0]:
        await asyncio.sleep(POLL_INTERVAL_S)
