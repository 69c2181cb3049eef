"""Between regions, a site sends its payload before its commitment is known to be pinned."""

import pytest

from coframe.client.node_distances import NodeDistances
from coframe.node.api.slots import SlotTransitions
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason, RefusalError
from tests.deterministic.nodes import get_key
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, run_round
from tests.deterministic.world import World

MAX_RUN_COUNT = 30


def test_second_commitment_of_a_site_is_refused_as_a_conflict(monkeypatch):
    """The checker reports any other refusal, and a receipt of the site's other commitment."""
    initialize_distances = NodeDistances.__init__

    def initialize_as_measured(distances, *arguments):
        initialize_distances(distances, *arguments)
        distances.is_measured.set()

    monkeypatch.setattr(NodeDistances, "__init__", initialize_as_measured)
    scenario = Scenario("", 3, 1, FORMAT_VERSION, POLICY, (Behavior.HONEST, *(Behavior.EQUIVOCATOR,) * 30), ())
    for seed in range(MAX_RUN_COUNT):
        world = World(seed, node_count=3)
        world.latency_s = 0.015
        assert run_round(world, scenario, ROUND_TIMEOUT_S)[2] is None
        if any("payload_hash_mismatch" in str(event.fields.get("error")) for event in world.trace):
            return
    pytest.fail(f"in none of {MAX_RUN_COUNT} runs did a payload meet the site's other commitment")


def test_copy_of_a_commitment_with_another_key_starts_no_pin(monkeypatch):
    """Its slot would differ from the stored one, and the site would get ``late``. The roster fixes the key."""
    defer_pin, reasons = SlotTransitions.defer_pin, []

    async def start_copy_first(transitions: SlotTransitions, signed):
        with pytest.raises(RefusalError) as error:
            await defer_pin(transitions, get_key("rotated").sign_message(signed.message))
        reasons.append(error.value.reason)
        return await defer_pin(transitions, signed)

    monkeypatch.setattr(SlotTransitions, "defer_pin", start_copy_first)
    scenario = Scenario("", 3, 1, FORMAT_VERSION, POLICY, (Behavior.HONEST,) * 2, ())
    report, _, violation = run_round(World(0, node_count=3), scenario, ROUND_TIMEOUT_S)
    assert violation is None and [item.is_accepted for item in report.submissions] == [True, True]
    assert set(reasons) == {Reason.INVALID_SIGNATURE}
