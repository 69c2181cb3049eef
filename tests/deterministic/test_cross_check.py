"""Two regions compute each verdict, and a third decides if they differ or one of them fails."""

import asyncio
import math
from collections import Counter

import pytest
from msgspec.structs import replace

from coframe.aggregation.input_checksum import ChangedInputError
from coframe.concurrency.timing import FAILOVER_S, SLOW_NODE_EXPIRY_S
from coframe.node.rounds import evaluator
from coframe.node.rounds.cross_check import CrossCheck, compute_verdict_digest
from coframe.node.rounds.evaluator import Evaluator
from coframe.node.state.ledger import Ledger
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.gate_config import Measurements
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Verdict, select_accepted
from coframe.protocol.signatures import merge_signatures
from tests.deterministic.checker import Checker
from tests.deterministic.evaluation import SimulatedContext, decode_delta
from tests.deterministic.injection import replace_attributes
from tests.deterministic.metadata import SimulatedMetadataStore
from tests.deterministic.mutations import Edit, compile_edits
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Fault, Scenario
from tests.deterministic.test_node_faults import ROUND_TIMEOUT_S, SEEDS, run_round
from tests.deterministic.world import World, poll_until

HONEST_COUNT = 8
BEHAVIORS = (*(Behavior.HONEST,) * HONEST_COUNT, Behavior.FORGER)
POLICY = RoundPolicy(1, interval_ms=0, deadline_ms=90_000, extension_ms=0, challenge_timeout_ms=3000)
WRONG_VERDICT_FAULTS = ("wrong_verdicts", "flip_payload_bit", "accept_forgeries")


def create_faults(name: str, node_indices, duration_s=math.inf, trigger="state_open", skipped_count=0) -> list[Fault]:
    return [Fault(name, trigger, skipped_count, 0.0, duration_s, 0, False, index) for index in node_indices]


def run_regions(seed: int, regions: str, faults=(), training_s=0.5, behaviors=BEHAVIORS, run_task=None):
    """Return the report, the trace and the violation."""
    world = World(seed, len(regions))
    scenario = Scenario(
        "", len(regions), 1, FORMAT_VERSION, POLICY, behaviors, tuple(faults), training_s, 2, tuple(regions)
    )
    report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S, run_task)
    return report, world.trace, violation


def require_right_round(report, violation) -> None:
    assert violation is None
    assert report.revision is not None
    assert len(select_accepted(report.submissions)) == HONEST_COUNT


def count_by_node(trace, name: str) -> Counter[int]:
    return Counter(int(event.process[4]) for event in trace if event.name == name)


def list_named_nodes(trace) -> set[int]:
    return {event.fields["node"] for event in trace if event.name == "node_named"}


def get_time(trace, name: str) -> float:
    """Return the time of the last such event."""
    return max(event.time_s for event in trace if event.name == name)


@pytest.mark.parametrize("seed", SEEDS)
def test_each_checking_region_evaluates_each_delta_once_and_the_third_tests_itself(seed):
    report, trace, violation = run_regions(seed, "aabbc", training_s=5)
    require_right_round(report, violation)
    counts = count_by_node(trace, "delta_evaluated")
    assert (counts[0] + counts[1], counts[2] + counts[3], counts[4]) == (len(BEHAVIORS), len(BEHAVIORS), 1)
    assert not count_by_node(trace, "delta_restored")
    assert not list_named_nodes(trace)


@pytest.mark.parametrize("name", WRONG_VERDICT_FAULTS)
@pytest.mark.parametrize(("regions", "wrong_nodes"), [("abc", {0}), ("abc", {1}), ("aabbc", {0, 1}), ("aabbc", {2, 3})])
def test_third_region_outvotes_a_wrong_one_at_once(name, regions, wrong_nodes):
    report, trace, violation = run_regions(0, regions, create_faults(name, sorted(wrong_nodes)))
    require_right_round(report, violation)
    assert set() < list_named_nodes(trace) <= wrong_nodes
    assert get_time(trace, "state_ended") - get_time(trace, "slot_answered") < 2


@pytest.mark.parametrize("name", WRONG_VERDICT_FAULTS)
def test_wrong_verdict_is_recorded_if_any_attestation_counts(name):
    edit = Edit(CrossCheck, "_advance_result", {"signed.message == result.digest": "True"})
    with replace_attributes(compile_edits([edit])):
        violations = [run_regions(seed, "abc", create_faults(name, [0]))[2] for seed in SEEDS]
    assert "promise 4" in [violation and violation.kind for violation in violations]


def test_node_that_checks_nothing_is_named_by_its_self_test():
    report, trace, violation = run_regions(0, "aabbc", create_faults("wrong_verdicts", [4]), training_s=5)
    require_right_round(report, violation)
    assert list_named_nodes(trace) == {4}


def test_other_node_of_a_region_decides_if_the_third_region_is_lost():
    faults = create_faults("wrong_verdicts", [0]) + create_faults("kill_node", [4])
    report, trace, violation = run_regions(0, "aabbc", faults)
    require_right_round(report, violation)
    assert list_named_nodes(trace) == {0}


@pytest.mark.parametrize(("wrong_s", "lost_s"), [(math.inf, 40), (40, math.inf)])
def test_two_regions_that_differ_wait_for_the_third_or_for_the_end_of_the_error(wrong_s, lost_s):
    faults = create_faults("flip_payload_bit", [0], wrong_s) + create_faults("kill_node", [2], lost_s)
    report, trace, violation = run_regions(0, "abc", faults)
    require_right_round(report, violation)
    accepted = [event for event in trace if event.name == "slot_decided" and event.fields["verdict"] == "accepted"]
    assert accepted[0].time_s > 40
    assert list_named_nodes(trace) == {0}


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("name", ["kill_node", "freeze_node", "isolate_node"])
def test_lost_region_is_replaced_once_and_the_substitute_has_the_sum_before_the_close(name, seed):
    faults = create_faults(name, [0, 1], 2 * FAILOVER_S, "slot_decided", 3)
    report, trace, violation = run_regions(seed, "aabbc", faults, training_s=2.5 * SLOW_NODE_EXPIRY_S)
    require_right_round(report, violation)
    started_s = get_time(trace, "fault_started")
    selections = [
        (event.fields["nodes"], event.time_s - started_s)
        for event in trace
        if event.name == "checking_nodes_selected" and event.process == "node4/core"
        if started_s < event.time_s < get_time(trace, "state_closed")
    ]
    assert selections[-1][0] == (2, 3, 4)
    assert selections[-1][1] < FAILOVER_S
    # A node that returns with the old selection can decide a later delta, which the substitute then adds too.
    early_events = [event for event in trace if event.time_s < started_s + FAILOVER_S]
    decided = [event for event in early_events if event.name == "slot_decided" and event.time_s <= started_s]
    added = [event for event in early_events if (event.process, event.name) == ("node4/core", "delta_added")]
    accepted_sites = {event.fields["site"] for event in decided if event.fields["verdict"] == "accepted"}
    assert set() < accepted_sites <= {event.fields["site"] for event in added}
    late_events = [event for event in trace if event.time_s >= started_s + FAILOVER_S]
    restored = [event for event in late_events if (event.process, event.name) == ("node4/core", "delta_restored")]
    late_sites = {event.fields["site"] for event in late_events if event.name == "slot_decided"}
    assert {event.fields["site"] for event in restored} <= late_sites


@pytest.mark.parametrize("seed", SEEDS)
def test_region_with_slow_evaluations_delays_no_verdict_for_long(seed):
    def draw_job_duration(world, process, function):
        is_evaluation = getattr(function, "func", function).__name__.startswith("evaluate_")
        return 20.0 if is_evaluation and process.host == 1 else world.draw_delay(0.01)

    with replace_attributes([(World, "draw_job_duration", draw_job_duration)]):
        report, trace, violation = run_regions(seed, "abc")
    require_right_round(report, violation)
    assert get_time(trace, "state_ended") - get_time(trace, "slot_answered") < 2 * FAILOVER_S


def run_backlog(regions: str, behaviors, slow_nodes, faults=()):
    """Each evaluation on ``slow_nodes`` takes 0.4 s. Return the accepted count and the trace."""

    def draw_job_duration(world, process, function):
        is_evaluation = getattr(function, "func", function).__name__.startswith("evaluate_")
        return 0.4 if is_evaluation and process.host in slow_nodes else world.draw_delay(0.01)

    with replace_attributes([(World, "draw_job_duration", draw_job_duration)]):
        report, trace, violation = run_regions(0, regions, faults, behaviors=behaviors)
    assert violation is None
    return len(select_accepted(report.submissions)), trace


@pytest.mark.parametrize("wrong_nodes", [set(), {3}])
def test_spare_regions_compute_the_verdicts_of_a_backlog(wrong_nodes):
    behaviors, faults = (*(Behavior.HONEST,) * 48, Behavior.FORGER), create_faults("wrong_verdicts", wrong_nodes)
    accepted_count, trace = run_backlog("abcde", behaviors, range(5), faults)
    assert (accepted_count, list_named_nodes(trace)) == (48, wrong_nodes)
    assert max(count_by_node(trace, "delta_evaluated").values()) < (45 if wrong_nodes else 40)


def test_backlog_long_before_the_close_is_not_sent_to_the_third_region():
    accepted_count, trace = run_backlog("abc", (*(Behavior.HONEST,) * 24, Behavior.STRAGGLER), {1})
    assert accepted_count >= 24 and count_by_node(trace, "delta_evaluated")[2] == 1  # Its self-test.


@pytest.mark.parametrize("seed", SEEDS)
def test_keys_that_rotate_during_a_round_refuse_no_delta(seed):
    """Node 1 restarts after the rotations, and so finds only verdicts with revoked keys."""

    async def rotate_keys(pool: SimulatedPool) -> None:
        await poll_until(lambda: count_by_node(pool.world.trace, "delta_evaluated")[0] > 2, math.inf)
        for node_index in range(3):
            await pool.rotate_node_key(node_index, lag_s=0.3)
        pool.kill_worker(1, "core")
        pool.start_worker(1, "core")

    report, trace, violation = run_regions(seed, "abc", training_s=10, run_task=rotate_keys)
    require_right_round(report, violation)
    evaluated_sites = [
        item.fields["site"] for item in trace if (item.process, item.name) == ("node1/core", "delta_evaluated")
    ]
    assert evaluated_sites.count(evaluated_sites[0]) == 2
    assert not list_named_nodes(trace)


@pytest.mark.parametrize(
    ("regions", "node_count"), [("abc", 1), ("aaa", 1), ("aabbc", 1), ("aabbc", 3), ("aaabbcc", 3)]
)
def test_round_ends_although_the_keys_of_removed_nodes_are_revoked_during_it(regions, node_count):
    async def remove_nodes(pool: SimulatedPool) -> None:
        await poll_until(lambda: count_by_node(pool.world.trace, "delta_evaluated").total() > 4, math.inf)
        pool.shrink_key_set(node_count)

    report, _, violation = run_regions(0, regions, training_s=10, run_task=remove_nodes)
    require_right_round(report, violation)


@pytest.mark.parametrize("signer_indices", [(), (0, 1)])
@pytest.mark.parametrize("is_right", [False, True])
def test_verdict_that_one_region_wrote_is_used_only_if_the_others_compute_it_too(signer_indices, is_right):
    """The writer has the keys of both nodes of region a."""

    async def write_verdict(pool: SimulatedPool) -> None:
        ledger = Ledger(SimulatedMetadataStore(pool.etcd, 0))
        while not (slots := [slot for slot in await ledger.list_slots(1) if slot.is_answered]):
            await asyncio.sleep(0.01)
        checksum = int(decode_delta(pool.disks.contents[slots[0].commitment.message.payload]).sum())
        verdict = Verdict(None, Measurements(0, 0, 0, 0, weight=1 if is_right else 2, checksum=checksum))
        decided, digest = replace(slots[0], verdict=verdict), compute_verdict_digest(slots[0], verdict)
        if signatures := [pool.node_keys[index].signer.sign_message(digest) for index in signer_indices]:
            decided = replace(decided, attestation=merge_signatures(signatures))
        assert await ledger.swap_slot(slots[0], decided)

    replacements = [(Checker, "_check_computed_verdict", lambda *_: None), (World, "draw_job_duration", lambda *_: 0.5)]
    with replace_attributes(replacements):
        report, trace, violation = run_regions(0, "aabbc", (), 0.5, BEHAVIORS[:2], write_verdict)
    assert violation is None
    assert (report is not None) == is_right
    assert any(event.name == "verdict_not_verified" for event in trace) != is_right


def test_only_the_last_deltas_are_gated_before_their_answers(monkeypatch):
    evaluate_gates, gated_sites = SimulatedContext.evaluate_gates, []

    def record_site(context, commitment, *arguments):
        gated_sites.append(commitment.participant)
        return evaluate_gates(context, commitment, *arguments)

    monkeypatch.setattr(SimulatedContext, "evaluate_gates", record_site)
    report, trace, violation = run_regions(0, "abc", training_s=60)
    require_right_round(report, violation)
    assert gated_sites == [[event.fields["site"] for event in trace if event.name == "slot_saved"][-1]] * 2


def test_deltas_that_wait_for_their_audit_stay_within_the_memory_limit(monkeypatch):
    evaluate_gates, held_counts = Evaluator._evaluate_gates, []

    async def record_count(self, participant):
        await evaluate_gates(self, participant)
        held_counts.append(sum(not self._table.slots[site].is_answered for site in self._retained))

    monkeypatch.setattr(Evaluator, "_evaluate_gates", record_count)
    for max_bytes, is_limited in ((1 << 30, False), (1, True)):
        monkeypatch.setattr(evaluator, "MAX_RETAINED_BYTES", max_bytes)
        held_counts.clear()
        report, _, violation = run_regions(0, "abc", training_s=0.001)
        require_right_round(report, violation)
        assert (max(held_counts) == 0) == is_limited


def test_gated_payloads_stay_in_memory_without_their_codes_if_those_do_not_all_fit(monkeypatch):
    evaluate_gates, caches = Evaluator._evaluate_gates, []

    async def record_cache(self, participant):
        payload_size = self._table.slots[participant].commitment.message.payload_size
        monkeypatch.setattr(evaluator, "MAX_RETAINED_BYTES", len(self._table.slots) * payload_size)
        await evaluate_gates(self, participant)
        if participant in self._retained and not self._table.slots[participant].is_answered:
            caches.append(self._retained[participant][1])

    def decode_and_evaluate(context, commitment, payload, partial_sum, thread_count, cache):
        cache.entry = payload
        return original_evaluate(context, commitment, payload, partial_sum, thread_count, cache)

    original_evaluate = SimulatedContext.evaluate_gates
    monkeypatch.setattr(SimulatedContext, "evaluate_gates", decode_and_evaluate)
    monkeypatch.setattr(Evaluator, "_evaluate_gates", record_cache)
    report, _, violation = run_regions(0, "abc", training_s=0.001)
    require_right_round(report, violation)
    assert caches and all(cache.entry is None for cache in caches)


def test_node_whose_inputs_have_changed_restarts_once_its_verdict_is_contradicted(monkeypatch):
    """Without a third region, the round would wait for ever for an evaluation on the intact inputs."""

    def verify_inputs(context: SimulatedContext) -> None:
        if context._get_host().flips_payload_bit:
            raise ChangedInputError("the base weights have changed in memory")

    monkeypatch.setattr(SimulatedContext, "verify_verdict_inputs", verify_inputs)
    _, _, violation = run_regions(0, "aab", create_faults("flip_payload_bit", [2]))
    assert "node2/core exited" in str(violation) and "changed in memory" in str(violation)
