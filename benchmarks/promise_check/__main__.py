"""python -m benchmarks.promise_check --help"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from coframe.testbed.population import draw_population
from coframe.testbed.workload import Workload

from .campaigns import CAMPAIGNS, THREE_REGIONS, Campaign, draw_campaign
from .checks import CHECKS, check_schedule
from .mistakes import check_mistakes
from .momentum import check_momentum
from .mutations import MUTATIONS
from .network import NamespacePool, enter_namespaces
from .pieces import list_intact_pieces
from .processes import LocalPool
from .record import Record
from .rosters import check_rosters
from .scenarios import check_command, check_members
from .simulated_sites import WORKLOAD_DIRECTORY, SimulatedSites
from .site_programs import SitePrograms

MAX_PRINTED_VIOLATIONS = 6  # For each check.
CORES_PER_CAMPAIGN = 1.6
CAMPAIGN_TIMEOUT_S = 690
SCENARIOS: dict[str, Callable[[LocalPool], Iterator[str]]] = {
    "members": check_members,
    "momentum": check_momentum,
    "rosters": check_rosters,
    "mistakes": check_mistakes,
}

app = typer.Typer(pretty_exceptions_enable=False)


def load_record(directory: Path, inventory_paths: list[Path]) -> Record:
    with (directory / "history.jsonl").open() as file:
        workload = msgspec.convert(json.loads(file.readline())["workload"], Workload)
    record = Record.load(directory, {site.name: site.behavior.value for site in draw_population(workload)})
    if inventory_paths:
        record.piece_inventories = [set(path.read_text().split()) for path in inventory_paths]
    elif (directory / "pool/node-0/data").exists():
        indexes = range(workload.pool.node_count)
        record.piece_inventories = [
            set(list_intact_pieces(directory / f"pool/node-{index}", index)) for index in indexes
        ]
    return record


def check_record(record: Record, has_outages: bool) -> Iterator[str]:
    requests, submissions = record.list_events("request"), record.index_submissions().values()
    verdicts = Counter((item["verdict"]["refusal"] or {"reason": "accepted"})["reason"] for item in submissions)
    fault_count = sum(event["phase"] == "injected" for event in record.list_events("fault"))
    print(f"{len(record.reports)} rounds, {len(record.revisions) - 1} revisions, {fault_count} faults of the workload")
    print(f"verdicts {dict(verdicts)}; lost rounds {sorted(record.lost_rounds)}")
    print(f"{len(requests)} requests, statuses {dict(Counter(event.get('status') for event in requests))}")
    print(f"{sum(map(len, record.piece_inventories))} intact pieces on {len(record.piece_inventories)} disks")
    print(f"seconds between openings: {list(record.measure_opening_gaps().values())}")
    for check in CHECKS:
        violations = [] if has_outages and check is check_schedule else list(check(record))
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            yield f"{check.__name__} (1 of {len(violations)}): {violation}"


def report_violations(violations: Iterator[str]) -> None:
    has_violation = False
    for violation in violations:
        has_violation = True
        print("VIOLATION:", violation, flush=True)
    print("Failed" if has_violation else "Passed")
    sys.exit(has_violation)


@app.command("inventory")
def print_inventory(node_directory: Path, node_index: int) -> None:
    """List the intact pieces on a node's disk."""
    print("\n".join(list_intact_pieces(node_directory, node_index)))


@app.command("check")
def check_run(
    directory: Path,
    inventory: Annotated[list[Path] | None, typer.Option(help="One file for each node.")] = None,
    outages: Annotated[bool, typer.Option(help="A majority was down at times, so rounds may open late.")] = False,
) -> None:
    """Check the output directory of `coframe simulate`. A local run needs --keep-pool for the redundancy check."""
    report_violations(check_record(load_record(directory, inventory or []), outages))


@app.command("mutate")
def check_mutations(directory: Path) -> None:
    """Change the record of a run in one way at a time, and require a check to report each change."""
    missed_count = 0
    for mutation, check in MUTATIONS:
        record = load_record(directory, [])
        known = set(check(record))
        mutation(record)
        violation = next((message for message in check(record) if message not in known), None)
        missed_count += violation is None
        print(f"{mutation.__name__}: {check.__name__}: {(violation or 'NOT REPORTED')[:100]}")
    unmutated = set(CHECKS) - {check for _, check in MUTATIONS}
    print(f"{len(MUTATIONS)} mutations, {missed_count} not reported; checks without one: {len(unmutated)}")
    sys.exit(bool(missed_count or unmutated))


def check_campaign(pool: NamespacePool, campaign: Campaign, seed: int) -> Iterator[str]:
    print(f"{campaign}, {seed=}", flush=True)
    if campaign.workload is not None:
        yield from check_command(
            pool, f"simulate {WORKLOAD_DIRECTORY / campaign.workload} -o run --keep-pool --processes=1"
        )
        yield from check_record(load_record(pool.directory / "run", []), has_outages=False)
        return
    runner = (SitePrograms if campaign.has_site_programs else SimulatedSites)(pool, campaign.regions, seed)
    yield from runner.run_steps(campaign.steps.split())
    yield from runner.finish_campaign()
    pool.kill_processes(*pool.processes)
    if isinstance(runner, SimulatedSites):
        yield from check_record(load_record(runner.run_directory, []), has_outages=False)


@app.command("campaign")
def run_campaign(
    directory: Path,
    name: Annotated[str | None, typer.Option(help=f"One of the suite's: {', '.join(CAMPAIGNS)}.")] = None,
    steps: Annotated[str | None, typer.Option(help="See steps.py. By default, random episodes.")] = None,
    node_count: int = 3,
    regions: Annotated[str, typer.Option(help="One letter for each of 7 node indexes.")] = THREE_REGIONS,
    site_programs: Annotated[bool, typer.Option(help="Run `coframe site run`, not simulated sites.")] = False,
    episode_count: int = 6,
    seed: int = 1,
) -> None:
    """Inject faults under load, and check the record. It needs `unshare`, `ip` and `tc`."""
    enter_namespaces()
    if name is not None:
        campaign = CAMPAIGNS[name]
    elif steps is not None:
        campaign = Campaign(node_count, steps, regions, site_programs)
    else:
        campaign = draw_campaign(node_count, regions, seed, episode_count)
    with NamespacePool(directory, campaign.node_count) as pool:
        report_violations(check_campaign(pool, campaign, seed))


@app.command("suite")
def run_suite(directory: Path, seed: int = 1) -> None:
    """Run the campaigns of campaigns.py in parallel. One that passes leaves only its log in DIRECTORY."""
    directory.mkdir(parents=True)

    def run_named_campaign(name: str) -> bool:
        log_path, started_s = directory / f"{name}.log", time.monotonic()
        arguments = "campaign", str(directory / name), f"--name={name}", f"--seed={seed}"
        command = "timeout", "--signal=KILL", str(CAMPAIGN_TIMEOUT_S), sys.executable, "-m", str(__package__)
        with log_path.open("wb") as log:
            exit_code = subprocess.run([*command, *arguments], stdout=log, stderr=log, check=False).returncode
        lines = log_path.read_text().splitlines()
        if has_passed := exit_code == 0 and lines[-1:] == ["Passed"]:
            shutil.rmtree(directory / name)
        details = [] if has_passed else [line for line in lines if line.startswith("VIOLATION")] or lines[-1:]
        outcome = "passed" if has_passed else f"FAILED with exit code {exit_code}"
        print(f"{name}: {outcome} after {time.monotonic() - started_s:.0f} s", *details, sep="\n    ", flush=True)
        return has_passed

    with ThreadPoolExecutor(max(1, int(len(os.sched_getaffinity(0)) / CORES_PER_CAMPAIGN))) as executor:
        passed_count = sum(executor.map(run_named_campaign, CAMPAIGNS))
    print(f"{passed_count} of {len(CAMPAIGNS)} campaigns passed")
    sys.exit(passed_count < len(CAMPAIGNS))


@app.command("scenario")
def run_scenario(name: Annotated[str, typer.Argument(help=", ".join(SCENARIOS))], directory: Path) -> None:
    """Follow procedures of the manual on three nodes, one round at a time."""
    enter_namespaces()
    with LocalPool(directory) as pool:
        report_violations(SCENARIOS[name](pool))


signal.signal(signal.SIGTERM, signal.default_int_handler)  # LocalPool then kills its processes.
app()
