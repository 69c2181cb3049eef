"""Makes the leader drop the copies of an append that it has queued for this member.

Until a lagging member has acknowledged an append of up to 1 MB, the leader queues a copy at every heartbeat, and all
later entries wait behind those. See journal/bugs/restored-link-leaves-region-unavailable.md.
"""

import re
import time
from contextlib import suppress
from typing import NoReturn

import structlog

from coframe.concurrency.ticks import wait_for_tick
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S
from coframe.node.etcd.raft_transport import reset_append_stream
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.rpc import Endpoint
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway

MIN_DUPLICATE_BYTES = 64 << 10  # The heartbeats of about 30 s.
MIN_DUPLICATE_DURATION_S = 0.45 * FAILURE_TIMEOUT_S  # Just below two polls.
_RECEIVED_BYTES_PATTERN = re.compile(r'^etcd_network_peer_received_bytes_total\{From="(\w+)"\} (\S+)$', re.MULTILINE)

log = structlog.get_logger()


def _find_serving_leader(state: SupervisorState) -> int | None:
    """Behind a congested link, the leader's status may be unknown."""
    statuses, index = state.list_statuses(), state.reads.leader_index
    if index is None or index >= len(statuses) or ((status := statuses[index]) and not status.has_quorum):
        return None
    return index


async def drop_duplicate_appends(state: SupervisorState, gateway: EtcdGateway) -> NoReturn:
    """The evidence is a member without a quorum that receives appends from a serving leader, and commits none."""
    position, started_at, initial_bytes = None, 0.0, 0.0
    while True:
        await wait_for_tick(IDLE_POLL_INTERVAL_S)
        if state.member.has_quorum or (leader_index := _find_serving_leader(state)) is None:
            position = None
            continue
        endpoint = Endpoint(f"the etcd of node {leader_index}", state.node_set.nodes[leader_index].etcd_peer_url)
        with suppress(UnavailableError):
            counts = dict(_RECEIVED_BYTES_PATTERN.findall(await gateway.fetch_metrics()))
            raft_state = await gateway.fetch_raft_state()  # Its commit index does not wait for a slow disk.
            received_bytes = float(counts.get(raft_state["lead"], 0))
            if position != (position := (raft_state["lead"], raft_state["commit"])):
                started_at, initial_bytes = time.monotonic(), received_bytes
            elif (
                received_bytes - initial_bytes >= MIN_DUPLICATE_BYTES
                and time.monotonic() - started_at >= MIN_DUPLICATE_DURATION_S
            ):
                position = None
                await reset_append_stream(state.session, endpoint, await gateway.fetch_member_status())
                log.warning("etcd_append_stream_reset", duplicate_bytes=int(received_bytes - initial_bytes))
