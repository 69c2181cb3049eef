"""What each core worker tells the others about its node."""

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.protocol.encoding import Count, Message

HEARTBEAT_PATH = "/heartbeat"
HEARTBEAT_TIMEOUT_S = FAILURE_TIMEOUT_S  # In one data centre.


class NodeProgress(Message, frozen=True):
    """A node's part in the round that it works on."""

    round_number: Count = 0
    round_time_ms: Count = 0
    failed_participants: tuple[str, ...] = ()  # It cannot evaluate their deltas.
    stall_ms: Count = 0  # ``RoundTimer.stall_s``.
    upload_credit_ms: Count = 0  # ``RoundTimer.get_upload_credit``.
    checking_nodes: tuple[int, ...] = ()  # ``CheckerSelection.get_held_nodes``.


class RegionBypass(Message, frozen=True):
    """A node's decision that the pool works without ``region``. The highest ``sequence_number`` applies."""

    sequence_number: Count
    region: str


class Heartbeat(Message, frozen=True):
    is_available: bool  # The node reaches a metadata quorum and the control ports of a majority.
    is_publishing: bool
    has_capacity: bool  # For a whole round.
    reachable_nodes: tuple[int, ...] = ()  # The other nodes that answer this one's heartbeats.
    is_stalled: bool = False  # Its etcd member is slow, and its sites wait for it.
    suspected_nodes: tuple[int, ...] = ()  # ``FailureDetector.list_suspected_nodes``.
    progress: NodeProgress = NodeProgress()
    has_api_worker: bool = True  # Without one, it serves no site and stores no piece for a peer.
    reaches_peer_ports: bool = True  # Of a majority. Otherwise it can store no submission.
    has_certified_key: bool = True  # Without one, it cannot encrypt the log entry of a round's transition.
    round_trips_ms: tuple[Count, ...] = ()  # To each node.
    rates_bytes_per_s: tuple[Count, ...] = ()  # To each node.
    congested_regions: tuple[tuple[str, Count], ...] = ()  # ``find_congested_regions``.
    region_bypass: RegionBypass | None = None
    max_round_age: tuple[Count, Count] | UnsetType = UNSET  # The newest round's number, and its age bound in ms.
    monotonic_ms: Count | UnsetType = UNSET  # Its clock during the reply, for ``ClockRates``.

    def remove_times(self) -> "Heartbeat":
        return replace(self, max_round_age=UNSET, monotonic_ms=UNSET)
