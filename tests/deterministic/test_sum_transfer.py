"""A standby region takes over a round in which many deltas have been summed."""

import asyncio
import math
from collections import Counter
from itertools import count

import pytest
from msgspec.structs import replace

from coframe.node.rounds import accumulator, sum_transfer
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.evaluator import Evaluator
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.sum_transfer import MIN_NEW_DELTA_COUNT, SumTransfer
from coframe.protocol.encoding import FORMAT_VERSION
from tests.deterministic.evaluation import SimulatedContext
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import PROCESS, START_TIME_S
from tests.deterministic.mutations import Edit, compile_edits
from tests.deterministic.scenario import Behavior, Fault, Scenario
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, run_round
from tests.deterministic.world import World

HONEST_COUNT = 44
BEHAVIORS = (Behavior.HONEST,) * HONEST_COUNT + (Behavior.FORGER,) * 4
TRAINING_S = 12.0
OUTAGE_S = 40.0


def run_takeover(world: World, regions: str, verdict_count: int, training_s: float = TRAINING_S):
    """Region a fails at a verdict. Return the report, the violation, and the standby's count of additions."""

    def kill_region(event) -> None:
        if event.name == "slot_decided" and next(counter) == verdict_count:
            for index in range(regions.count("a")):
                world.record_event("region_lost", node=index)

    counter = count(1)
    world.observers.append(kill_region)
    faults = tuple(
        Fault("kill_node", "region_lost", index, 0.0, OUTAGE_S, 0, False) for index in range(regions.count("a"))
    )
    policy = replace(POLICY, deadline_ms=60_000, challenge_timeout_ms=30_000)
    scenario = Scenario("", len(regions), 1, FORMAT_VERSION, policy, BEHAVIORS, faults, training_s, regions=(*regions,))
    report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S)
    standby = f"node{len(regions) - 1}/core"
    return report, violation, sum(event.name == "delta_added" and event.process == standby for event in world.trace)


def get_first_times(world: World) -> dict[str, float]:
    return {event.name: event.time_s for event in reversed(world.trace)}


@pytest.mark.parametrize("regions", ["abc", "aabbc"])
@pytest.mark.parametrize("verdict_count", [40, len(BEHAVIORS)])
def test_standby_imports_the_sum_instead_of_reading_the_payloads(regions, verdict_count):
    world = World(0, len(regions))
    report, violation, added_count = run_takeover(world, regions, verdict_count)
    assert violation is None
    assert sum(submission.is_accepted for submission in report.submissions) == HONEST_COUNT
    times = get_first_times(world)
    assert times["sum_imported"] < times["state_ended"] < times["fault_started"] + OUTAGE_S
    assert added_count <= len(BEHAVIORS) - MIN_NEW_DELTA_COUNT


@pytest.mark.parametrize("verdict_count", [40, len(BEHAVIORS)])
def test_takeover_of_a_large_model_copies_no_sum_and_does_not_deadlock(monkeypatch, verdict_count):
    """Each job takes a node's whole working memory. A holder that waited for another job would never end."""
    sum_counts, create_partial_sum = Counter(), SimulatedContext.create_partial_sum

    def count_sum(context, recycled=None):
        sum_counts[PROCESS.get().name] += 1
        return create_partial_sum(context, recycled)

    monkeypatch.setattr(SimulatedContext, "create_partial_sum", count_sum)
    monkeypatch.setattr(accumulator, "MAX_WORKING_BYTES", 1)
    world = World(0, 5)
    report, violation, _ = run_takeover(world, "aabbc", verdict_count)
    assert violation is None
    assert sum(submission.is_accepted for submission in report.submissions) == HONEST_COUNT
    times = get_first_times(world)
    assert times["sum_imported"] < times["state_ended"] < times["fault_started"] + OUTAGE_S
    assert [sum_counts[f"node{index}/core"] for index in (2, 3, 4)] == [1, 1, 1]  # The first round has no fills.


@pytest.mark.parametrize("early_index", [2, 3])
def test_long_election_after_the_loss_costs_neither_the_import_nor_a_checking_node(monkeypatch, early_index):
    """The nodes lose and regain their contact with etcd at different times, as on separate machines."""
    world, build_heartbeat, fetch_export = World(0, 5), Peers.build_heartbeat, SumTransfer._fetch_export
    loss_times = []
    world.observers.append(lambda event: event.name == "fault_started" and loss_times.append(event.time_s))

    def build_during_election(peers):
        elapsed_s = asyncio.get_running_loop().time() - START_TIME_S - min(loss_times, default=math.inf)
        start_s, end_s = (1, 5) if peers.node_index == early_index else (1.5, 6)
        heartbeat = build_heartbeat(peers)
        return (
            replace(heartbeat, is_available=False)
            if peers.node_index < 4 and start_s < elapsed_s < end_s
            else heartbeat
        )

    async def fetch_slowly(transfer, *arguments):
        await asyncio.sleep(1.5)
        return await fetch_export(transfer, *arguments)

    monkeypatch.setattr(Peers, "build_heartbeat", build_during_election)
    monkeypatch.setattr(SumTransfer, "_fetch_export", fetch_slowly)
    _, violation, _ = run_takeover(world, "aabbc", 40)
    assert violation is None
    assert "sum_not_imported" not in (times := get_first_times(world)) and "sum_imported" in times
    assert {event.fields["nodes"] for event in world.trace if event.name == "result_stored"} == {(2, 3), (4,)}


def test_standby_imports_the_sum_if_most_verdicts_arrive_just_before_the_loss():
    world = World(0, 3)
    world.answer_upload_s = 2.0
    _, violation, _ = run_takeover(world, "abc", MIN_NEW_DELTA_COUNT - 1, training_s=0.5)
    assert violation is None
    counts = [event.fields["delta_count"] for event in world.trace if event.name == "sum_imported"]
    assert sum(counts) > len(BEHAVIORS) - MIN_NEW_DELTA_COUNT


def test_checksums_follow_the_last_deltas_of_a_round():
    """The last answers take longer than a poll's interval, and fewer than ``MIN_NEW_DELTA_COUNT`` deltas are new."""
    world = World(0, 3)

    def slow_last_answers(event) -> None:
        if event.name == "slot_saved" and next(counter) == len(BEHAVIORS):
            world.answer_upload_s = 2.0

    counter = count(1)
    world.observers.append(slow_last_answers)
    _, violation, added_count = run_takeover(world, "abc", len(BEHAVIORS), training_s=45.0)
    assert violation is None
    assert added_count <= 1


def test_standby_reads_a_few_payloads_instead_of_their_larger_sum(monkeypatch):
    monkeypatch.setattr(sum_transfer, "MIN_IMPORTED_DELTA_COUNT", len(BEHAVIORS) + 1)
    world = World(0, 3)
    _, violation, added_count = run_takeover(world, "abc", 40)
    assert violation is None
    assert "sum_imported" not in get_first_times(world)
    assert added_count >= HONEST_COUNT


def test_standby_evaluates_new_deltas_while_it_waits_for_the_blobs_of_earlier_ones(monkeypatch):
    """Region a fails once most deltas are saved and none is answered. The standby's link then stalls those payloads."""
    world, inherited_sites, delay_s = World(0, 3), [], 20.0
    world.answer_upload_s, inherited_count = 2.5, 30

    def kill_region(event) -> None:
        if event.name == "slot_saved" and len(inherited_sites) < inherited_count:
            inherited_sites.append(event.fields["site"])
            if len(inherited_sites) == inherited_count:
                world.record_event("region_lost", node=0)

    async def read_slowly(evaluator, slot, *arguments):
        if evaluator._peers.node_index == 2 and slot.participant in inherited_sites:
            await asyncio.sleep(delay_s)
        return await read_blobs(evaluator, slot, *arguments)

    read_blobs = Evaluator._read_blobs
    monkeypatch.setattr(Evaluator, "_read_blobs", read_slowly)
    world.observers.append(kill_region)
    fault = Fault("kill_node", "region_lost", 0, 0.0, math.inf, 0, False)
    policy = replace(POLICY, deadline_ms=120_000, challenge_timeout_ms=60_000)
    scenario = Scenario("", 3, 1, FORMAT_VERSION, policy, BEHAVIORS, (fault,), TRAINING_S, regions=(*"abc",))
    report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S)
    assert violation is None
    assert sum(submission.is_accepted for submission in report.submissions) == HONEST_COUNT
    lost_at = get_first_times(world)["fault_started"]
    decided = [event for event in world.trace if event.name == "slot_decided" and event.time_s < lost_at + delay_s]
    assert sum(event.fields["site"] not in inherited_sites for event in decided) >= 8


def create_world_with_wrong_survivor() -> World:
    world = World(0, 3)
    world.nodes[1].wrong_sum = True
    return world


def test_wrong_sum_of_the_survivor_is_not_imported():
    world = create_world_with_wrong_survivor()
    report, violation, _ = run_takeover(world, "abc", 40)
    assert violation is None
    assert report.revision is not None
    times = get_first_times(world)
    assert times["sum_not_imported"] < times["fault_ended"] < times["state_ended"]


def test_wrong_sum_of_the_survivor_is_published_without_the_comparison():
    edit = Edit(SumTransfer, "_fetch_checked_sum", {"!= expected.checksum": "is None"})
    with replace_attributes(compile_edits([edit])):
        _, violation, _ = run_takeover(create_world_with_wrong_survivor(), "abc", 40)
    assert violation.kind == "promise 3"


def test_import_continues_from_a_node_that_loses_only_its_metadata_quorum(monkeypatch):
    """Region a turns slow, so that a majority stays available. The export of region b needs no etcd."""
    world, counter, slow_times = World(0, 5), count(1), []
    get_fitness, build_heartbeat = CheckerSelection._get_fitness, Peers.build_heartbeat
    fetch_export = SumTransfer._fetch_export

    def slow_region(event) -> None:
        if event.name == "slot_decided" and next(counter) == 40:
            slow_times.append(START_TIME_S + event.time_s)

    def get_fitness_beside_slow_region(selection, index, is_working):
        return get_fitness(selection, index, is_working and not (slow_times and index < 2))

    def build_without_quorum(peers):
        is_stalled = peers.node_index == 2 and asyncio.get_running_loop().time() > min(slow_times, default=math.inf) + 1
        return replace(build_heartbeat(peers), is_available=False) if is_stalled else build_heartbeat(peers)

    async def fetch_slowly(transfer, submissions, source_index, standby_index):
        sources.append(source_index)
        await asyncio.sleep(1.5)
        return await fetch_export(transfer, submissions, source_index, standby_index)

    sources = []
    world.observers.append(slow_region)
    monkeypatch.setattr(CheckerSelection, "_get_fitness", get_fitness_beside_slow_region)
    monkeypatch.setattr(Peers, "build_heartbeat", build_without_quorum)
    monkeypatch.setattr(SumTransfer, "_fetch_export", fetch_slowly)
    # The last eight sites must outlast the import.
    _, violation, _ = run_takeover(world, "aabbc", len(BEHAVIORS) + 1, 3 * TRAINING_S)
    assert violation is None
    assert sources[0] == 2
    assert "sum_not_imported" not in (times := get_first_times(world)) and "sum_imported" in times
