"""Faults of single processes and disks, and sites that misuse them. Each schedule has one round."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import replace as replace_fields
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from coframe.concurrency.timing import REPORT_LIFETIME_S
from coframe.node.api.admission import MAX_DISTINCT_ANSWER_COUNT, _SiteState
from coframe.node.api.slots import SlotTransitions
from coframe.node.rounds import director, reducer
from coframe.node.rounds.clock import RoundClock
from coframe.node.rounds.director import ResultDirector
from coframe.node.rounds.reducer import Reducer
from coframe.node.workers.core_worker import CoreWorker
from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import RoundReport, select_accepted
from tests.deterministic.evaluation import ANSWER_SIZE
from tests.deterministic.faults import FaultInjector
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import Process
from tests.deterministic.mutations import Edit, compile_edits
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Fault, Scenario
from tests.deterministic.schedule import run_scenario, start_pool
from tests.deterministic.sites import create_client
from tests.deterministic.world import SITE_HOST, World, poll_until

SEEDS = range(4)
ROUND_TIMEOUT_S = 150.0
POLICY = RoundPolicy(1, interval_ms=0, deadline_ms=14_500, extension_ms=0, challenge_timeout_ms=3000)
SLOW_UPLOAD_S = 13.5
STALL_S = 10
STALLED_DEADLINE_S = 30


class Case(NamedTuple):
    fault: Fault
    reverted_fix: Edit
    site_count: int = 3
    payload_upload_s: float = 0.0
    max_duration_s: float = ROUND_TIMEOUT_S
    has_one_region: bool = False  # Then all nodes exchange stripes.


def create_fault(name: str, trigger: str, duration_s: float, delay_s: float = 0.0, has_majority: bool = False) -> Fault:
    return Fault(name, trigger, 0, delay_s, duration_s, 0, has_majority)


CASES = {
    "hung_api_workers_of_a_majority": Case(
        create_fault("pause_api_workers", "slot_saved", 45, has_majority=True),
        Edit(RoundClock, "_observe_peers", {" if heartbeat.has_api_worker": ""}),
    ),
    "full_disks_of_a_majority": Case(
        create_fault("fill_disk", "state_open", 60, has_majority=True),
        Edit(_SiteState, "refund_after_failure", {"is_node_failure(error)": "False"}),
    ),
    "crashed_api_worker": Case(
        create_fault("kill_api_workers", "slot_pinned", 0.5, delay_s=9.5),
        Edit(CoreWorker, "_record_report", {"report.lost_workers": "()"}),
        site_count=1,
        payload_upload_s=SLOW_UPLOAD_S,
    ),
    "restart_that_forgets_credits": Case(
        create_fault("kill_node", "slot_pinned", 0.5, delay_s=9.5),
        Edit(RoundClock, "_observe_peers", {"item.upload_credit_ms": "0"}),
        site_count=1,
        payload_upload_s=SLOW_UPLOAD_S,
    ),
    "node_that_fails_its_stripe": Case(
        create_fault("fail_stripes", "slot_pinned", math.inf),
        Edit(Reducer, "handle_local_failure", {"self._peers.record_lag(self._node_index)": "pass"}),
        max_duration_s=10,
        has_one_region=True,
    ),
    "region_that_fails_its_stripe": Case(
        Fault("fail_stripes", "state_open", 0, 0.0, math.inf, 1, False),
        Edit(ResultDirector, "_ask_regions", {"self._checkers.ranked_regions": "self._checkers.regions"}),
        max_duration_s=10,
    ),
    "node_with_a_slow_report": Case(
        Fault("delay_records", "state_open", 0, 0.0, math.inf, 0, False),
        Edit(ResultDirector, "_is_overdue", {"+ timeout_s": "+ 3600"}),
        max_duration_s=15,
    ),
    "damaged_update_stripe": Case(
        create_fault("damage_update_stripes", "slot_pinned", math.inf),
        Edit(reducer, "join_update_stripes", {"digest != stripe.digest": "False"}),
        max_duration_s=10,
        has_one_region=True,
    ),
    "damaged_update_stripe_in_every_attempt": Case(
        create_fault("damage_update_stripes", "slot_pinned", math.inf),
        Edit(director, "select_attempt_nodes", {", *subsets]": "]"}),
        max_duration_s=10,
        has_one_region=True,
    ),
}


def run_round(
    world: World,
    scenario: Scenario,
    timeout_s: float,
    run_site: Callable[[SimulatedPool], Coroutine] | None = None,
    extra_s: float = 0.0,
) -> tuple[RoundReport | None, SimulatedPool, Exception | None]:
    """Return the report if the round ends within ``timeout_s``, the pool and the checker's violation."""
    results = []

    async def wait_for_report(pool: SimulatedPool, scenario: Scenario) -> None:
        FaultInjector(pool, scenario.faults)
        checker, _ = await start_pool(pool, scenario, 1)
        results.extend((checker, pool))
        if run_site is not None:
            Process("extra requests", SITE_HOST).start_task(run_site(pool))
        await poll_until(lambda: checker.reports, timeout_s)
        if extra_s:  # For the requests that are in flight at the commit.
            await asyncio.sleep(extra_s)

    violation = run_scenario(world, scenario, wait_for_report).violation
    checker, pool = results
    return checker.reports.get(1), pool, violation


def find_case_failure(case: Case, seed: int, regions: str | None = None) -> str | None:
    """``regions`` has a letter for each node, and replaces those of ``case``."""
    world = World(seed, node_count=3 + 2 * (seed % 2))
    world.payload_upload_s = case.payload_upload_s
    behaviors = (Behavior.HONEST,) * case.site_count
    scenario = Scenario("", len(world.nodes), 1, FORMAT_VERSION, POLICY, behaviors, (case.fault,), 0.1)
    scenario = replace_fields(scenario, regions=tuple(regions or "a" * len(world.nodes) * case.has_one_region))
    report, _, violation = run_round(world, scenario, case.max_duration_s)
    assert any(event.name == "fault_started" for event in world.trace)
    if violation is not None or report is None:
        return str(violation or f"the round did not end within {case.max_duration_s} s")
    accepted_count = len(select_accepted(report.submissions))
    return None if report.revision and accepted_count == case.site_count else f"{accepted_count} deltas were accepted"


@pytest.mark.parametrize("name", CASES)
def test_fault_costs_no_honest_site_its_round(name):
    assert [find_case_failure(CASES[name], seed) for seed in SEEDS] == [None] * len(SEEDS)


@pytest.mark.parametrize("layouts", [("abc", "abcde"), ("abc", "aabbc")], ids=["default", "shared"])
@pytest.mark.parametrize("name", [name for name, case in CASES.items() if case.has_one_region])
def test_stripe_fault_costs_no_honest_site_its_round_in_several_regions(name, layouts):
    assert [find_case_failure(CASES[name], seed, layouts[seed % 2]) for seed in SEEDS] == [None] * len(SEEDS)


@pytest.mark.parametrize("name", CASES)
def test_schedules_find_the_reverted_fix(name):
    edits = [CASES[name].reverted_fix]
    if name == "node_that_fails_its_stripe":  # Either fix ends the round.
        edits.append(CASES["damaged_update_stripe_in_every_attempt"].reverted_fix)
    if name == "region_that_fails_its_stripe":
        edits.append(CASES["node_that_fails_its_stripe"].reverted_fix)
    with replace_attributes(compile_edits(edits)):
        assert any(find_case_failure(CASES[name], seed) for seed in SEEDS)


async def enroll_absent_site(pool: SimulatedPool) -> None:
    """It sends nothing, so each round stays open until its deadline."""
    await pool.enroll_sites(["absent"])


def measure_deadline_shift_after_restart(seed: int) -> float:
    """One node's API workers hang for ``STALL_S``. After that, the next node restarts."""
    world = World(seed, node_count=3 + 2 * (seed % 2))
    stall = create_fault("pause_api_workers", "state_open", STALL_S)
    restart = Fault("kill_node", "state_open", 0, STALL_S + 2, 0.5, 1, False)
    policy = replace(POLICY, deadline_ms=STALLED_DEADLINE_S * 1000, extension_ms=30_000)
    scenario = Scenario("", len(world.nodes), 1, FORMAT_VERSION, policy, (Behavior.HONEST,), (stall, restart), 0.1)
    _, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S, enroll_absent_site)
    assert violation is None
    times_s = {event.name: event.time_s for event in world.trace}
    return times_s["state_closed"] - times_s["state_open"] - STALLED_DEADLINE_S


@pytest.mark.parametrize("seed", SEEDS)
def test_restarted_node_forgets_a_stall_only_if_the_fix_is_reverted(seed):
    assert measure_deadline_shift_after_restart(seed) >= STALL_S - REPORT_LIFETIME_S - 1
    with replace_attributes(compile_edits([Edit(RoundClock, "_observe_peers", {"item.stall_ms": "0"})])):
        assert measure_deadline_shift_after_restart(seed) < STALL_S / 2


def run_abandoned_answers(world: World, interval_s: float, duration_s: float):
    """Every ``interval_s``, the site sends another body as its first answer, and disconnects after ``duration_s``."""

    async def send_answer(pool: SimulatedPool) -> None:
        client = create_client(pool, "silent0")
        client.connection.select_node(0)
        with suppress(TimeoutError, RefusalError):
            async with asyncio.timeout(duration_s):
                await client.send_answer(1, 0, world.random.randbytes(ANSWER_SIZE))

    async def send_answers(pool: SimulatedPool) -> None:
        await poll_until(lambda: any(event.name == "slot_saved" for event in world.trace), math.inf)
        async with asyncio.TaskGroup() as group:
            while True:
                group.create_task(send_answer(pool))
                await asyncio.sleep(interval_s)

    scenario = Scenario("", len(world.nodes), 1, FORMAT_VERSION, POLICY, (Behavior.SILENT,), ())
    report, pool, violation = run_round(world, scenario, ROUND_TIMEOUT_S, send_answers)
    assert violation is None
    return report.submissions[0], pool


def test_requests_without_a_body_do_not_excuse_a_withheld_answer():
    world = World(0, node_count=3)
    world.answer_upload_s = math.inf
    submission, _ = run_abandoned_answers(world, interval_s=0.15, duration_s=1.5)
    assert submission.verdict.refusal.reason is Reason.AUDIT_TIMEOUT


def count_unrecorded_answers(world: World) -> int:
    submission, pool = run_abandoned_answers(world, interval_s=0.2, duration_s=0.15)
    stored = {blob for blob in pool.disks.contents if blob.kind is BlobKind.SUBMISSION}
    assert len(stored) > 1
    return len(stored - {submission.commitment.message.payload, *submission.answers})


def test_answer_is_recorded_although_its_sender_disconnects():
    world = World(0, node_count=3)
    world.latency_s = 0.0005
    append_answer = SlotTransitions.append_answer

    async def append_late(*arguments):
        await asyncio.sleep(0.3)
        return await append_answer(*arguments)

    with replace_attributes([(SlotTransitions, "append_answer", append_late)]):
        assert count_unrecorded_answers(world) == 0


def test_node_that_cannot_record_answers_stores_few_of_one_site():
    async def refuse_answer(*_):
        raise RefusalError(Reason.CONFLICT, "an injected error")

    with replace_attributes([(SlotTransitions, "append_answer", refuse_answer)]):
        assert count_unrecorded_answers(World(0, node_count=3)) <= MAX_DISTINCT_ANSWER_COUNT
