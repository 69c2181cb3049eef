"""Seeded schedules of the round logic. ``python -m tests.deterministic trace SEED`` prints a failing one."""

import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from tests.deterministic.mutations import MUTATIONS, REVERTED_FIXES
from tests.deterministic.recovery.scenario import (
    FIRST_MEMBERSHIP_SEED,
    Absence,
    Command,
    DiskLoss,
    MembershipCommand,
    draw_recovery_scenario,
)
from tests.deterministic.scenario import (
    FIRST_RECOVERY_SEED,
    FIRST_REGION_SEED,
    PROFILES,
    REGION_LAYOUTS,
    WRONG_RESULT_FAULTS,
    draw_scenario,
    list_variants,
)
from tests.deterministic.schedule import run_schedule
from tests.deterministic.search import find_violation, search_seeds

SCHEDULE_COUNT = 1000
PART_COUNT = 4  # So that each part ends within the suite's timeout on two cores.
MAX_SEARCH_LENGTH = 600
REGION_SEEDS = range(FIRST_REGION_SEED, FIRST_REGION_SEED + 200)
RECOVERY_SEEDS = range(FIRST_RECOVERY_SEED, FIRST_RECOVERY_SEED + 200)
MEMBERSHIP_SEEDS = range(FIRST_MEMBERSHIP_SEED, FIRST_MEMBERSHIP_SEED + 100)


@pytest.mark.parametrize("part_index", range(PART_COUNT))
def test_schedules_keep_every_promise(part_index):
    part_length = SCHEDULE_COUNT // PART_COUNT
    violations = search_seeds(range(part_index * part_length, (part_index + 1) * part_length))
    assert [f"seed {seed}: {violation}" for seed, violation in violations] == []


def test_schedules_with_shared_regions_and_wrong_nodes_keep_every_promise():
    scenarios = list(map(draw_scenario, REGION_SEEDS))
    assert {"".join(item.regions) for item in scenarios} == {*REGION_LAYOUTS[3], *REGION_LAYOUTS[5]}
    assert {fault.name for item in scenarios for fault in item.faults} >= set(WRONG_RESULT_FAULTS)
    assert [f"seed {seed}: {violation}" for seed, violation in search_seeds(REGION_SEEDS)] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unproven-node-named-as-wrong: both are right alone")
def test_transient_error_in_a_prefetched_sum_names_only_its_node():
    violation = run_schedule(FIRST_REGION_SEED + 400_822).violation
    assert violation is None or violation.kind != "false accusation"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clock-step-holds-requests: it counts as a suspension")
@pytest.mark.parametrize("seed_offset", [410_463, 410_823], ids=["one node", "a majority"])
def test_step_of_the_wall_clock_costs_nothing(seed_offset):
    assert run_schedule(FIRST_REGION_SEED + seed_offset).violation is None


def test_recoveries_neither_fork_nor_lose_a_final_write():
    assert [f"seed {seed}: {violation}" for seed, violation in search_seeds(RECOVERY_SEEDS)] == []


def test_recoveries_with_reissues_and_rotations_neither_fork_nor_lose_a_final_write():
    scenarios = list(map(draw_recovery_scenario, MEMBERSHIP_SEEDS))
    assert {command for item in scenarios for command in item.early_commands} >= set(MembershipCommand)
    assert [f"seed {seed}: {violation}" for seed, violation in search_seeds(MEMBERSHIP_SEEDS)] == []


def test_the_recoveries_cover_every_loss_on_every_subset_of_three_nodes():
    outages = [
        outage
        for item in map(draw_recovery_scenario, RECOVERY_SEEDS)
        if item.node_count == 3
        for outage in item.outages
    ]
    assert {outage.loss for outage in outages} == set(DiskLoss)
    assert len({outage.node_indices for outage in outages if outage.loss is DiskLoss.ROLLBACK}) == 2**3 - 1
    assert {absence for outage in outages for absence in outage.absences} == set(Absence)
    assert {command for outage in outages for command in outage.commands} == set(Command)


def test_the_schedules_cover_every_fault_and_both_node_counts():
    scenarios = list(map(draw_scenario, range(SCHEDULE_COUNT)))
    covered = {(scenario.node_count, fault.name) for scenario in scenarios for fault in scenario.faults}
    assert covered == {(node_count, name) for node_count in (3, 5) for name in PROFILES["mixed"].faults}


@pytest.mark.parametrize("seed", [7, 15, FIRST_RECOVERY_SEED + 3])
def test_a_seed_repeats_its_run_in_any_process(seed):
    run_schedule(seed + 1)  # It must leave no state behind.
    run = run_schedule(seed)
    expected = [str(run.scenario), *map(str, run.trace), f"{run.callback_count} callbacks", "no violation"]
    assert any(event.name in ("fault_started", "outage_started") for event in run.trace)
    command = [sys.executable, "-m", "tests.deterministic", "trace", str(seed)]
    environment = os.environ | {"PYTHONHASHSEED": str(seed)}
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], env=environment, text=True)
    assert output.splitlines() == expected


@pytest.mark.parametrize("name", MUTATIONS)
def test_the_search_finds_a_mutation(name):
    kind, seed, _ = MUTATIONS[name]
    if (violation := find_violation(seed, name)) is None or violation.kind != kind:
        seeds = list_variants(seed, MAX_SEARCH_LENGTH)
        with closing(search_seeds(seeds, name)) as violations:
            seed = next((seed for seed, violation in violations if violation.kind == kind), None)
    assert seed is not None, f"none of {MAX_SEARCH_LENGTH} schedules has a violation of kind {kind!r}"
    if name in REVERTED_FIXES:
        assert find_violation(seed) is None
