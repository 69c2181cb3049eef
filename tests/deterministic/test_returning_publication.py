"""A node that returns with a partial view, or flaps, costs the other regions' sums and their publication nothing."""

import asyncio
import math
from collections import Counter
from itertools import count, product

import pytest
from msgspec.structs import replace

from coframe.protocol.encoding import FORMAT_VERSION
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, run_round
from tests.deterministic.world import World

REGIONS = "aabbc"
SITE_COUNT = 36
TRAINING_S = 24.0
OUTAGE_S, PERIOD_S = 6, 15
MAX_EXTRA_S = 2

Links = list[tuple[int, int]]


def list_region_links(region: str) -> Links:
    pairs = product(range(len(REGIONS)), repeat=2)
    return [(first, second) for first, second in pairs if (REGIONS[first] == region) != (REGIONS[second] == region)]


def list_pair_links(first_indices: list[int], second_indices: list[int]) -> Links:
    return [link for pair in product(first_indices, second_indices) for link in (pair, pair[::-1])]


def set_cut_links(world: World, links: Links) -> None:
    world.cut_links = Counter(links)
    world.record_event("links_cut", links=links)
    world.resend_held_messages()


def run_with_cuts(
    seed: int, cuts: dict[int, Links], flapping_links: Links = (), phase_s: float = 0, leader_index: int = 3
) -> World:
    """``cuts`` has the links that are cut from each count of verdicts on."""
    world, counter = World(seed, len(REGIONS)), count(1)

    def apply_cuts(event) -> None:
        if event.name == "slot_decided" and (links := cuts.get(next(counter))) is not None:
            set_cut_links(world, links)
        if event.name == "state_open" and flapping_links:
            for start_s in range(0, int(ROUND_TIMEOUT_S), PERIOD_S):
                for delay_s, links in ((start_s, flapping_links), (start_s + OUTAGE_S, [])):
                    loop = asyncio.get_running_loop()
                    loop.call_later(phase_s + delay_s, set_cut_links, world, links, context=world.context)

    async def move_etcd_leader(pool: SimulatedPool) -> None:
        """A cut between two regions must leave them their quorum."""
        if not flapping_links:
            pool.etcd.leader = leader_index

    world.observers.append(apply_cuts)
    policy = replace(POLICY, deadline_ms=90_000, challenge_timeout_ms=30_000)
    behaviors = (Behavior.HONEST,) * SITE_COUNT
    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, policy, behaviors, (), TRAINING_S, regions=(*REGIONS,))
    report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S, move_etcd_leader)
    assert violation is None
    assert sum(submission.is_accepted for submission in report.submissions) == SITE_COUNT
    return world


def list_plans(world: World, node_index: int) -> list[tuple[int, ...]]:
    events = (event for event in world.trace if event.process == f"node{node_index}/core")
    return [event.fields["nodes"] for event in events if event.name == "result_stored"]


def count_sum_changes(world: World, node_indices: list[int], since_s: float = -math.inf) -> int:
    """Count the deltas that the nodes added or removed outside their evaluations."""
    processes = {f"node{index}/core" for index in node_indices}
    events = (event for event in world.trace if event.process in processes and event.time_s >= since_s)
    return sum(event.name in ("delta_restored", "delta_removed") for event in events)


def get_last_time(world: World, name: str) -> float:
    return max(event.time_s for event in world.trace if event.name == name)


def get_publication_s(world: World) -> float:
    return get_last_time(world, "state_ended") - get_last_time(world, "slot_decided")


@pytest.mark.parametrize("seed", range(3))
def test_region_keeps_its_plan_if_a_returning_node_hears_only_one_of_its_nodes(seed):
    world = run_with_cuts(seed, {6: list_region_links("a"), SITE_COUNT - 8: list_pair_links([0, 1], [2])})
    assert (list_plans(world, 2), list_plans(world, 3)) == ([(2, 3)], [(2, 3)])
    assert count_sum_changes(world, [2, 3], get_last_time(world, "slot_decided")) <= 1


@pytest.mark.parametrize("seed", range(3))
def test_standby_that_misses_a_region_gets_no_export(seed):
    world = run_with_cuts(seed, {SITE_COUNT - 12: list_pair_links([4], [2, 3])}, leader_index=0)
    assert not any(event.name == "delta_removed" and event.process != "node4/core" for event in world.trace)
    assert get_publication_s(world) < MAX_EXTRA_S


@pytest.mark.parametrize("region", "abc")
@pytest.mark.parametrize("phase_s", [5, 9, 10, 14])
def test_flapping_region_delays_the_publication_no_more_than_a_lost_one(region, phase_s):
    world = run_with_cuts(phase_s, {}, list_region_links(region), phase_s)
    assert get_publication_s(world) < MAX_EXTRA_S
