"""python -m benchmarks.promise_check --help"""

import json
import sys
from collections import Counter
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from coframe.testbed.population import draw_population
from coframe.testbed.workload import Workload

from .checks import CHECKS
from .mutations import MUTATIONS
from .pieces import list_intact_pieces
from .record import Record

MAX_PRINTED_VIOLATIONS = 4

app = typer.Typer()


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


@app.command("inventory")
def print_inventory(node_directory: Path, node_index: int) -> None:
    """List the intact pieces on a node's disk."""
    print("\n".join(list_intact_pieces(node_directory, node_index)))


@app.command("check")
def check_run(
    directory: Path, inventory: Annotated[list[Path] | None, typer.Option(help="One file for each node.")] = None
) -> None:
    """Check the output directory of `coframe simulate`. A local run needs --keep-pool for the redundancy check."""
    record = load_record(directory, inventory or [])
    requests, submissions = record.list_events("request"), record.index_submissions().values()
    verdicts = Counter((item["verdict"]["refusal"] or {"reason": "accepted"})["reason"] for item in submissions)
    print(f"{len(record.reports)} rounds, {len(record.revisions) - 1} revisions, verdicts {dict(verdicts)}")
    print(f"{len(requests)} requests, statuses {dict(Counter(event.get('status') for event in requests))}")
    print(f"{sum(map(len, record.piece_inventories))} intact pieces on {len(record.piece_inventories)} disks")
    violation_count = 0
    for check in CHECKS:
        violations = list(check(record))
        violation_count += len(violations)
        print(f"{check.__name__}: {len(violations)}", *violations[:MAX_PRINTED_VIOLATIONS], sep="\n    ")
    sys.exit(violation_count > 0)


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


app()
