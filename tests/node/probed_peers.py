"""The failure detector of node 0 with its prober, on blob peers that a test supplies."""

from collections.abc import Mapping
from types import SimpleNamespace

from coframe.node.detection.heartbeats import Heartbeat
from coframe.node.detection.round_trips import CONFIRMATION_COUNT
from coframe.node.health.probing import PeerProber
from coframe.node.rounds.peers import Peers


def create_prober(blob_peers, round_trips_s: Mapping[int, float] | None = None) -> tuple[PeerProber, Peers]:
    """Every peer has answered its heartbeats, and votes against no node."""
    settings = SimpleNamespace(node_index=0, node_count=blob_peers.node_count, majority=blob_peers.fault_tolerance + 1)
    peers = Peers(settings, None, SimpleNamespace(has_contact=True, is_stalled=False), None)
    for node_index in [*range(1, settings.node_count)] * CONFIRMATION_COUNT:
        peers.detector.record_reply(
            node_index, Heartbeat(True, False, True), 0, (round_trips_s or {}).get(node_index, 0)
        )
    return PeerProber(blob_peers, peers), peers
