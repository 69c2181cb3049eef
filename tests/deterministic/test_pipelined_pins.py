"""Between regions, a site sends its payload before its commitment is known to be pinned."""

from coframe.client.node_distances import NodeDistances
from coframe.protocol.encoding import FORMAT_VERSION
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, run_round
from tests.deterministic.world import World


def test_second_commitment_of_a_site_is_refused_as_a_conflict(monkeypatch):
    """The checker reports any other refusal, and a receipt of the site's other commitment."""
    initialize_distances = NodeDistances.__init__

    def initialize_as_measured(distances, *arguments):
        initialize_distances(distances, *arguments)
        distances.is_measured.set()

    monkeypatch.setattr(NodeDistances, "__init__", initialize_as_measured)
    world = World(0, node_count=3)
    for host in world.nodes:
        host.metadata_delay_s = 0.3  # So that both of a site's pins start before either is visible.
    scenario = Scenario("", 3, 1, FORMAT_VERSION, POLICY, (Behavior.HONEST, *(Behavior.EQUIVOCATOR,) * 40), ())
    report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S)
    assert violation is None
    assert report is not None
    assert any("conflicting_commitment" in str(event.fields.get("error")) for event in world.trace)
