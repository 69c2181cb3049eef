"""python -m benchmarks.promise_check --help"""

import json
import signal
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from coframe.testbed.population import draw_population
from coframe.testbed.workload import Workload

from . import campaigns
from .checks import CHECKS, check_schedule
from .links import NamespacePool, degrade_links, inject_fault_pairs
from .mistakes import check_mistakes
from .momentum import check_momentum
from .mutations import MUTATIONS
from .pieces import list_intact_pieces
from .processes import NEW_PROGRAM, LocalPool, Program
from .record import Record
from .rollbacks import check_rollbacks
from .rosters import check_rosters
from .scenarios import check_members, check_upgrade

MAX_PRINTED_VIOLATIONS = 4
CAMPAIGNS = {
    "restarts": campaigns.lose_disks_during_restarts,
    "resizing": campaigns.lose_disks_during_resizing,
    "margins": campaigns.exhaust_margins_during_resizing,
    "upgrade": campaigns.lose_disks_during_upgrade,
    "links": degrade_links,
    "pairs": inject_fault_pairs,
}
NAMESPACE_CAMPAIGNS = ("links", "pairs")  # A majority always works in these.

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


def build_old_program(path: Path) -> Program:
    return "env", "-u", "PYTHONPATH", str(path.absolute())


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
    record = load_record(directory, inventory or [])
    requests, submissions = record.list_events("request"), record.index_submissions().values()
    verdicts = Counter((item["verdict"]["refusal"] or {"reason": "accepted"})["reason"] for item in submissions)
    fault_count = sum(event["phase"] == "injected" for event in record.list_events("fault"))
    print(f"{len(record.reports)} rounds, {len(record.revisions) - 1} revisions, {fault_count} faults of the workload")
    print(f"verdicts {dict(verdicts)}")
    print(f"{len(requests)} requests, statuses {dict(Counter(event.get('status') for event in requests))}")
    print(f"{sum(map(len, record.piece_inventories))} intact pieces on {len(record.piece_inventories)} disks")
    print(f"seconds between openings: {list(record.measure_opening_gaps().values())}")
    violation_count = 0
    for check in CHECKS:
        if outages and check is check_schedule:
            continue
        violations = list(check(record))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)}", *violations[:MAX_PRINTED_VIOLATIONS], sep="\n    ")
    if violation_count:
        sys.exit(1)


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
    sys.exit(missed_count > 0)


@app.command("campaign")
def check_campaign(
    name: Annotated[str, typer.Argument(help=" or ".join(CAMPAIGNS))],
    directory: Path,
    node_count: int = 3,
    round_count: int = 12,
    seed: int = 43,
    first_port: int = 17400,
    workload: Path = Path(__file__).parent / "workloads/external-uploads.toml",
    old_program: Annotated[Path | None, typer.Option(help="For `upgrade`: the `coframe` of release 0.2.0.")] = None,
) -> None:
    """Inject faults under load, and check the record. `links` and `pairs` need root and `unshare --net --mount`."""
    if (name == "upgrade") != (old_program is not None):
        raise typer.BadParameter("--old-program is required for the campaign `upgrade`, and only for it")
    program = NEW_PROGRAM if old_program is None else build_old_program(old_program)
    overrides = {"node_count": node_count, "round_count": round_count, "seed": seed}
    with NamespacePool(directory, node_count) if name in NAMESPACE_CAMPAIGNS else LocalPool(directory) as pool:
        exit_code = campaigns.run_campaign(pool, CAMPAIGNS[name], workload, overrides, first_port, program)
    print(f"simulate exited with {exit_code}")
    check_run(directory / "run", outages=name not in NAMESPACE_CAMPAIGNS)
    sys.exit(exit_code)


def report_violations(violations: Iterator[str]) -> None:
    violation_count = 0
    for violation in violations:
        violation_count += 1
        print("VIOLATION:", violation, flush=True)
    print(f"{violation_count} violations")
    sys.exit(violation_count > 0)


@app.command("members")
def run_members_scenario(directory: Path, logs: Path) -> None:
    """Check who reads a delta, key rotation, revocation, backup and restore. LOGS is the data set of docs/site.md."""
    with LocalPool(directory) as pool:
        report_violations(check_members(pool, logs.absolute()))


@app.command("momentum")
def run_momentum_scenario(directory: Path) -> None:
    """Check momentum and the best revision under an archive, retention, skips, aborts, reverts and restores."""
    with LocalPool(directory) as pool:
        report_violations(check_momentum(pool))


@app.command("rosters")
def run_rosters_scenario(directory: Path) -> None:
    """Check the default quorum, who reads the pool log, and that a restore keeps revocations and suspensions."""
    with LocalPool(directory) as pool:
        report_violations(check_rosters(pool))


@app.command("rollbacks")
def run_rollbacks_scenario(
    directory: Path, logs: Path, steps: list[str], node_count: int = 3, first_port: int = 17400
) -> None:
    """Run STEPS under load, such as: snapshot rotate-node-key round rollback runbook check replay."""
    with LocalPool(directory) as pool:
        report_violations(check_rollbacks(pool, logs.absolute(), node_count, first_port, steps))


@app.command("mistakes")
def run_mistakes_scenario(directory: Path) -> None:
    """Give each command of a running pool one wrong value."""
    with LocalPool(directory) as pool:
        report_violations(check_mistakes(pool))


@app.command("upgrade")
def run_upgrade_scenario(directory: Path, logs: Path, old_program: Path) -> None:
    """Write a pool with OLD_PROGRAM, the `coframe` of release 0.1.0 or 0.2.0, and upgrade it during an open round."""
    with LocalPool(directory) as pool:
        report_violations(check_upgrade(pool, logs.absolute(), build_old_program(old_program)))


signal.signal(signal.SIGTERM, signal.default_int_handler)  # LocalPool then kills its processes.
app()
