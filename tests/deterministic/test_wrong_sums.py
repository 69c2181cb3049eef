"""A node or a region that computes the same wrong sum every time, and signs it. The checker replays each revision."""

import dataclasses
import math

import pytest

from coframe.node.control import ControlClient
from coframe.node.rounds import checking_regions
from coframe.node.rounds.reducer import Plan
from coframe.node.rounds.result_builder import RESULT_PATH, ResultBuilder, ResultReply
from coframe.node.rounds.sum_prefetch import SETTLED_SUM_PATH
from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import UnavailableError
from tests.deterministic.control import SimulatedControlClient
from tests.deterministic.faults import FaultInjector
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import PROCESS
from tests.deterministic.nodes import CORE_WORKER, SimulatedPool
from tests.deterministic.scenario import Behavior, Fault, Scenario, draw_scenario
from tests.deterministic.schedule import run_rounds, run_scenario, start_pool
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, run_round
from tests.deterministic.world import World, poll_until

ROUND_COUNT = 3
SCHEDULE_COUNT = 64
TARGETS = [
    *(("abc", [index]) for index in range(3)),
    *(("aabbc", indices) for indices in ([0], [1], [2], [3], [4], [0, 1], [2, 3])),
    *(("abcde", [index]) for index in (0, 1, 4)),
    ("aab", [0]),
    *(("aaa", [index]) for index in range(3)),
    ("aaaaa", [1]),
]


def create_scenario(regions: str, faults: tuple[Fault, ...] = ()) -> Scenario:
    return Scenario("", len(regions), 1, FORMAT_VERSION, POLICY, (Behavior.HONEST,) * 4, faults, regions=(*regions,))


def create_world(seed: int, regions: str, wrong_nodes: list[int]) -> World:
    world = World(seed, len(regions))
    world.wrong_nodes.update(wrong_nodes)
    for index in wrong_nodes:
        world.nodes[index].wrong_sum = True
    return world


def list_named_nodes(world: World) -> list[int]:
    return sorted({event.fields["wrong_node"] for event in world.trace if event.name == "wrong_result"})


def run_wrong_rounds(world: World, scenario: Scenario):
    """Return the violation, and how many rounds have published."""
    reports = []

    async def wait_for_reports(pool: SimulatedPool, scenario: Scenario) -> None:
        FaultInjector(pool, scenario.faults)
        checker, _ = await start_pool(pool, scenario, ROUND_COUNT)
        await poll_until(lambda: len(checker.reports) == ROUND_COUNT, ROUND_TIMEOUT_S)
        reports.extend(checker.reports.values())

    violation = run_scenario(world, scenario, wait_for_reports).violation
    return violation, sum(report.revision is not None for report in reports)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("regions", "wrong_nodes"), TARGETS)
def test_every_round_publishes_the_replayed_revision_and_only_the_wrong_nodes_are_named(regions, wrong_nodes, seed):
    world = create_world(seed, regions, wrong_nodes)
    assert run_wrong_rounds(world, create_scenario(regions)) == (None, ROUND_COUNT)
    assert list_named_nodes(world) == wrong_nodes


@pytest.mark.parametrize(("regions", "wrong_nodes"), [("abc", [0, 1]), ("aabbc", [0, 1, 2, 3])])
def test_wrong_sum_is_published_only_if_two_regions_share_the_error(regions, wrong_nodes):
    violation, _ = run_wrong_rounds(create_world(0, regions, wrong_nodes), create_scenario(regions))
    assert violation.kind == "promise 3"


def test_wrong_sum_is_published_without_the_cross_check():
    """Every node signs the result of node 0 in place of computing its own."""
    compute_ending = ResultBuilder._compute_ending

    async def adopt_ending(builder: ResultBuilder, plan: Plan):
        if PROCESS.get().host == 0:
            return await compute_ending(builder, plan)
        first_plan = Plan(plan.round_number, (0,), plan.key_version)
        reply = await builder._reducer._control.call(0, RESULT_PATH, ResultReply, first_plan)
        return reply.ending.remove_signatures(), False

    with replace_attributes([(ResultBuilder, "_compute_ending", adopt_ending)]):
        violation, _ = run_wrong_rounds(create_world(0, "abc", [0]), create_scenario("abc"))
    assert violation.kind == "promise 3"


def test_round_waits_while_the_only_two_regions_differ_and_names_nobody():
    world, outage_s = create_world(0, "abc", [0]), 60
    outage = Fault("kill_node", "state_closed", 0, 0.0, outage_s, 2, False)
    assert run_wrong_rounds(world, create_scenario("abc", (outage,))) == (None, ROUND_COUNT)
    first_times = {event.name: event.time_s for event in reversed(world.trace)}
    assert first_times["fault_ended"] < min(first_times["state_ended"], first_times["wrong_result"])
    assert list_named_nodes(world) == [0]


@pytest.mark.parametrize(
    ("regions", "wrong_nodes", "lost_nodes"), [("aaa", [], [0]), ("aaaaa", [], [0, 3]), ("aaaaa", [1], [2])]
)
def test_pool_of_one_region_publishes_without_a_minority_of_its_nodes(regions, wrong_nodes, lost_nodes):
    world = create_world(0, regions, wrong_nodes)
    outages = tuple(
        Fault("kill_node", "state_closed", 0, 0.0, 10 * ROUND_TIMEOUT_S, index, False) for index in lost_nodes
    )
    assert run_wrong_rounds(world, create_scenario(regions, outages)) == (None, ROUND_COUNT)
    assert not any(event.name == "fault_ended" for event in world.trace)
    assert list_named_nodes(world) == wrong_nodes


def test_two_nodes_of_the_only_region_that_differ_name_nobody_until_a_third_returns():
    world, outage = create_world(0, "aaa", [0]), Fault("kill_node", "state_closed", 0, 0.0, 60, 2, False)
    assert run_wrong_rounds(world, create_scenario("aaa", (outage,))) == (None, ROUND_COUNT)
    first_times = {event.name: event.time_s for event in reversed(world.trace)}
    assert first_times["fault_ended"] < min(first_times["state_ended"], first_times["wrong_result"])
    assert list_named_nodes(world) == [0]


def test_second_node_checks_the_only_selected_node_of_a_pool_of_one_region(monkeypatch):
    """The round keeps its selection, so one node remains if the others were lost in turn and have returned."""
    rank_regions = checking_regions.rank_regions
    monkeypatch.setattr(
        checking_regions, "rank_regions", lambda candidates, *current: rank_regions(candidates, [0] if current else [])
    )
    world = create_world(0, "aaa", [0])
    assert run_wrong_rounds(world, create_scenario("aaa")) == (None, ROUND_COUNT)
    assert list_named_nodes(world) == [0]


def test_slow_nodes_check_the_only_working_node_of_a_pool_of_one_region(monkeypatch):
    get_fitness = checking_regions.CheckerSelection._get_fitness
    monkeypatch.setattr(
        checking_regions.CheckerSelection,
        "_get_fitness",
        lambda selection, index, _: get_fitness(selection, index, index == 0),
    )
    world = create_world(0, "aaa", [0])
    assert run_wrong_rounds(world, create_scenario("aaa")) == (None, ROUND_COUNT)
    assert list_named_nodes(world) == [0]


@pytest.mark.parametrize("regions", ["abc", "aabbc"])
def test_no_sum_leaves_its_region_and_every_node_stores_the_revision(regions):
    world, links, open_reply = create_world(0, regions, []), set(), ControlClient.open_reply

    def record_link(client, node_index, path, *arguments, **options):
        if "stripe" in path or path == SETTLED_SUM_PATH:
            links.add((PROCESS.get().host, node_index))
        return open_reply(client, node_index, path, *arguments, **options)

    with replace_attributes([(ControlClient, "open_reply", record_link)]):
        assert run_wrong_rounds(world, create_scenario(regions)) == (None, ROUND_COUNT)
    assert links == ({(0, 1), (1, 0), (2, 3), (3, 2)} if regions == "aabbc" else set())
    assert not any(event.name == "result_failed" for event in world.trace)
    assert all(
        any(blob.kind is BlobKind.REVISION and blob.round_number == 1 for blob in host.disk) for host in world.nodes
    )


def test_node_refuses_to_compute_with_a_node_of_another_region():
    errors = []

    async def request_result(pool: SimulatedPool) -> None:
        await poll_until(lambda: 1 in pool.listeners[CORE_WORKER], math.inf)
        client = SimulatedControlClient(pool.world, pool.listeners[CORE_WORKER])
        with pytest.raises(UnavailableError) as error:
            await client.call(1, RESULT_PATH, ResultReply, Plan(1, (0, 1), 1))
        errors.append(str(error.value))

    run_round(World(0, 3), create_scenario("abc"), ROUND_TIMEOUT_S, request_result)
    assert ["the plan has nodes (0, 1), expected nodes of region 'b'" in error for error in errors] == [True]


@pytest.mark.slow
def test_schedules_with_a_wrong_node_keep_every_promise_and_name_no_other():
    for seed in range(SCHEDULE_COUNT):
        scenario = draw_scenario(seed)
        regions, wrong_index = {3: "abc", 5: "aabbc"}[scenario.node_count], seed // 8 % scenario.node_count
        world = create_world(seed, regions, [wrong_index])
        run = run_scenario(world, dataclasses.replace(scenario, regions=(*regions,)), run_rounds)
        assert (seed, run.violation) == (seed, None)
        assert (seed, {regions[index] for index in list_named_nodes(world)} - {regions[wrong_index]}) == (seed, set())
