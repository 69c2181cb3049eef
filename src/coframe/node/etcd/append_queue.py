"""Makes the leader drop the copies of an append that it has queued for this member.

Until a lagging member has acknowledged an append of up to 1 MB, the leader queues a copy at every heartbeat, and all
later entries wait behind those. See journal/bugs/restored-link-leaves-region-unavailable.md.
"""

import math
import re
import time
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple, NoReturn

import structlog

from coframe.concurrency.ticks import wait_for_tick
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S
from coframe.node.etcd.guard import Statuses
from coframe.node.etcd.leader_rules import LEADER_LINK_AGE_S, list_timely_nodes
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S
from coframe.node.etcd.raft_transport import reset_append_stream
from coframe.node.etcd.rejoin import list_members
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.rpc import Endpoint
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway, Reply

MIN_DUPLICATE_BYTES = 64 << 10  # The heartbeats of about 30 s.
MIN_DUPLICATE_DURATION_S = 0.45 * FAILURE_TIMEOUT_S  # Just below two polls.
_RECEIVED_BYTES_PATTERN = re.compile(r'^etcd_network_peer_received_bytes_total\{From="(\w+)"\} (\S+)$', re.MULTILINE)

log = structlog.get_logger()


class _Baseline(NamedTuple):
    position: tuple[str, int] | None  # The sender's ID and the commit index, if it leads.
    started_at: float
    received_bytes: float


class DuplicateDetector:
    """An append is a duplicate if it does not advance the commit index, or if its sender no longer leads."""

    def __init__(self) -> None:
        self._baselines: dict[str, _Baseline] = {}

    def list_senders(self, raft_state: Reply, received_bytes: Mapping[str, float], now: float) -> list[str]:
        """Return the members that have kept sending duplicates. All IDs are hexadecimal."""
        senders = []
        for sender, byte_count in received_bytes.items():
            # The commit index of ``raft_state`` does not wait for a slow disk.
            position = (sender, raft_state["commit"]) if raft_state["lead"] in (sender, "0") else None
            baseline = self._baselines.get(sender)
            if baseline is None or baseline.position != position:
                self._baselines[sender] = _Baseline(position, now, byte_count)
            elif (
                byte_count - baseline.received_bytes >= MIN_DUPLICATE_BYTES
                and now - baseline.started_at >= MIN_DUPLICATE_DURATION_S
            ):
                senders.append(sender)
                del self._baselines[sender]
        return senders


def may_reset_stream(node_index: int, leader_index: int | None, statuses: Statuses) -> bool:
    """Return whether the leader commits without this member. Behind a slow link the leader's status is unknown.

    If the leader needs it, the commit index waits for its own acknowledgements, and a reset would stop all writes.
    """
    if leader_index is None or leader_index == node_index or leader_index >= len(statuses):
        return False
    if (status := statuses[leader_index]) is None:
        return True
    return status.has_quorum and 2 * len(list_timely_nodes(status, LEADER_LINK_AGE_S) - {node_index}) > len(statuses)


async def drop_duplicate_appends(state: SupervisorState, gateway: EtcdGateway) -> NoReturn:
    detector, stalled_at = DuplicateDetector(), -math.inf
    while True:
        await wait_for_tick(IDLE_POLL_INTERVAL_S)
        if not state.member.has_quorum:
            stalled_at = time.monotonic()
        if time.monotonic() - stalled_at > FAILOVER_S or not may_reset_stream(
            state.settings.node_index, state.reads.leader_index, state.list_statuses()
        ):
            detector = DuplicateDetector()
            continue
        with suppress(UnavailableError):
            counts = {
                name: float(text) for name, text in _RECEIVED_BYTES_PATTERN.findall(await gateway.fetch_metrics())
            }
            if senders := detector.list_senders(await gateway.fetch_raft_state(), counts, time.monotonic()):
                status = await gateway.fetch_member_status()
                for member in await list_members(gateway):
                    if f"{int(member.member_id):x}" in senders:
                        endpoint = Endpoint(member.peer_url, member.peer_url)
                        await reset_append_stream(state.session, endpoint, status, int(member.member_id))
                        log.warning("etcd_append_stream_reset", peer_url=member.peer_url)
