"""A site stays on a node whose etcd member stalls. In virtual time, no other delay gives it a reason to leave."""

import asyncio
import math

import pytest

from coframe.client import attempt
from coframe.client.watchdog import Watchdog
from coframe.node.state.round_view import CONTACT_TIMEOUT_S, RoundView
from coframe.node.workers.core_worker import CoreWorker
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.pool_config import RoundPolicy
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.etcd import STATUS_TIMEOUT_S
from coframe.storage.metadata.gateway import OPERATION_TIMEOUT_S
from tests.deterministic.injection import replace_attributes
from tests.deterministic.metadata import SimulatedEtcd, SimulatedMetadataStore
from tests.deterministic.mutations import Edit, compile_edits
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.schedule import run_scenario, start_pool
from tests.deterministic.world import World, poll_until

STALL_S = OPERATION_TIMEOUT_S + CONTACT_TIMEOUT_S
POLICY = RoundPolicy(1, interval_ms=0, deadline_ms=300_000, extension_ms=0)
SCENARIO = Scenario("metadata", 3, 1, FORMAT_VERSION, POLICY, (Behavior.HONEST,), ())
EXPECTED_REQUESTS = [("commitment", None), ("payload", None)]
MUTATIONS = {
    "slow_store_counts_as_lost": Edit(RoundView, "_supervise_read", {"if is_slow:": "if False:"}),
    "stalled_node_is_always_avoided": Edit(CoreWorker, "_build_routing", {"=is_deadline_near": "=True"}),
    "interim_replies_are_ignored": Edit(Watchdog, "_wait_for_stall", {"(is_overdue or ": "(True or "}),
}


def upload_during_stall(seed: int, idle_timeout_s: float, is_leader: bool) -> list[tuple[str, str | None]]:
    """Stall the member of the site's node after the commitment. Return each request's resource name and error."""
    world, requests, stalled_nodes = World(seed, SCENARIO.node_count), [], set()
    has_quorum, require_leader = SimulatedEtcd._has_quorum, SimulatedMetadataStore._require_leader

    async def wait_for_member(store):
        await poll_until(lambda: store._node_index not in stalled_nodes, math.inf)
        await require_leader(store)

    async def find_write_failure(store):
        await poll_until(lambda: store._node_index not in stalled_nodes, STATUS_TIMEOUT_S)

    async def run_round(pool, scenario):
        def observe_event(event):
            if event.name == "request_ended" and event.fields["target"].endswith(("/commitment", "/payload")):
                requests.append(event)
                if len(requests) == 1:
                    stalled_nodes.add(node_index := event.fields["to"])
                    pool.etcd.leader = node_index if is_leader else (node_index + 1) % scenario.node_count
                    asyncio.get_running_loop().call_later(STALL_S, stalled_nodes.clear, context=world.context)

        world.observers.append(observe_event)
        _, (site,) = await start_pool(pool, scenario, 1)
        assert await poll_until(lambda: site.finished_round_number, POLICY.deadline_ms / 1000)

    replacements = [
        (attempt, "MAX_IDLE_S", idle_timeout_s),
        (SimulatedEtcd, "_has_quorum", lambda etcd, index: index not in stalled_nodes and has_quorum(etcd, index)),
        (SimulatedMetadataStore, "_require_leader", wait_for_member),
        (MetadataStore, "find_write_failure", find_write_failure),
    ]
    with replace_attributes(replacements):
        assert run_scenario(world, SCENARIO, run_round).violation is None
    outcomes = [(event.fields["target"].rpartition("/")[2], event.fields["error"]) for event in requests]
    if outcomes == EXPECTED_REQUESTS:
        assert requests[1].time_s - requests[0].time_s >= STALL_S
    return outcomes


@pytest.mark.parametrize("is_leader", [False, True], ids=["follower", "leader"])
@pytest.mark.parametrize("idle_timeout_s", [attempt.MAX_IDLE_S, OPERATION_TIMEOUT_S])
@pytest.mark.parametrize("seed", range(8))
def test_site_stays_on_its_node_while_etcd_stalls(seed, idle_timeout_s, is_leader):
    assert upload_during_stall(seed, idle_timeout_s, is_leader) == EXPECTED_REQUESTS


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_repeats_the_upload(name):
    with replace_attributes(compile_edits([MUTATIONS[name]])):
        assert upload_during_stall(0, OPERATION_TIMEOUT_S, is_leader=False) != EXPECTED_REQUESTS
