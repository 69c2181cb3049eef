"""Run the fault campaigns behind docs/faults.md, and print one Markdown table for each.

    python benchmarks/faults/fault_campaign.py random --output-directory runs/faults --jobs 3

Each run keeps its history and the logs of its nodes, and after a violation also its bundle.
"""

import shutil
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated, NamedTuple

import typer

from coframe.protocol.errors import CoframeError
from coframe.storage.blobs import Redundancy
from coframe.testbed.campaigns import LOCAL_STEPS, build_crash_point_workload, draw_fault_workload
from coframe.testbed.history import HISTORY_FILE_NAME, read_history
from coframe.testbed.observations import Observations
from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import run_simulation
from coframe.testbed.summary import Summary
from coframe.testbed.workload import (
    Action,
    Distribution,
    Fault,
    PoolSpec,
    RunSpec,
    Traffic,
    Trigger,
    Workload,
    load_workload,
)

OutputOption = Annotated[Path, typer.Option("--output-directory", "-o")]
JobsOption = Annotated[int, typer.Option("--jobs", min=1, help="Simulations that run at the same time.")]

app = typer.Typer(add_completion=False, no_args_is_help=True, help=__doc__)


class Run(NamedTuple):
    name: str
    workload: Workload
    summary: Summary | None
    observations: Observations
    problems: list[str]


def run_workload(name: str, workload: Workload, output_directory: Path, process_count: int | None) -> Run:
    directory, summary = output_directory / name, None
    try:
        summary = run_simulation(workload, SimulationOptions(directory, process_count))
        problems = [f"{item.promise}, round {item.round}: {item.message}" for item in summary.violations]
    except CoframeError as error:
        problems = [str(error)]
    observations = Observations(read_history(directory / HISTORY_FILE_NAME))
    if not problems:
        shutil.rmtree(directory / "bundle", ignore_errors=True)
    typer.echo("\n  ".join([f"{name}: {len(problems)} problems", *problems]), err=True)
    return Run(name, workload, summary, observations, problems)


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (columns, ["---"] * len(columns), *rows):
        typer.echo(f"| {' | '.join(f'{cell:.2f}' if isinstance(cell, float) else str(cell) for cell in row)} |")
    typer.echo()


def run_and_tabulate(workloads: dict[str, Workload], output_directory: Path, job_count: int) -> None:
    with ProcessPoolExecutor(job_count, max_tasks_per_child=1) as executor:
        futures = [executor.submit(run_workload, *item, output_directory, 2) for item in workloads.items()]
        runs = [future.result() for future in futures]

    def list_rows() -> Iterator[list[object]]:
        for node_count in sorted({run.workload.pool.node_count for run in runs}):
            group = [run for run in runs if run.workload.pool.node_count == node_count]
            rounds = [item for run in group if run.summary for item in run.summary.rounds]
            phases = Counter(fault.phase for run in group for fault in run.observations.faults)
            published_count = sum(item.outcome == "published" for item in rounds)
            saved_count = sum(item.saved_count for item in rounds)
            counts = [phases["injected"], phases["not_triggered"], sum(len(run.problems) for run in group)]
            yield [node_count, len(group), len(rounds), published_count, saved_count, *counts]

    columns = ["Nodes", "Runs", "Rounds", "Published", "Saved deltas", "Faults", "Not triggered", "Violations"]
    print_table(columns, list_rows())
    actions = Counter(fault.action for run in runs for fault in run.observations.faults if fault.phase == "injected")
    print_table(list(Action), [[actions[action] for action in Action]])
    if any(run.problems for run in runs):
        raise typer.Exit(1)


def run_alone(name: str, workload: Workload, output_directory: Path, process_count: int | None = None) -> Summary:
    run = run_workload(name, workload, output_directory, process_count)
    if run.summary is None or run.problems:
        raise typer.Exit(1)
    return run.summary


@app.command("crash-points")
def run_crash_points(
    output_directory: OutputOption, job_count: JobsOption = 2, action: Action = Action.KILL, all_nodes: bool = False
) -> None:
    """Apply a fault at every named crash point, on 3 and on 5 nodes."""
    target = "all" if all_nodes else "any"
    workloads = {f"crash-points-{count}": build_crash_point_workload(count, action, target) for count in (3, 5)}
    run_and_tabulate(workloads, output_directory, job_count)


@app.command("random")
def run_random_faults(
    output_directory: OutputOption,
    job_count: JobsOption = 2,
    first_seed: int = 1,
    seed_count: int = 21,
    faults_per_seed: int = 25,
    redundancy: Redundancy = Redundancy.CODED,
    slowdowns: bool = True,
) -> None:
    """Inject random, overlapping faults while sites pause, resubmit and forge."""
    seeds = range(first_seed, first_seed + seed_count)
    workloads = {f"random-{seed}": draw_fault_workload(seed, faults_per_seed, redundancy, slowdowns) for seed in seeds}
    run_and_tabulate(workloads, output_directory, job_count)


@app.command("failover")
def measure_failover(
    output_directory: OutputOption,
    action: Action = Action.KILL,
    target: str = "leader",
    site_count: int = 40,
    arrival_span_s: Annotated[float, typer.Option(help="Choose it so that the uploads just saturate the pool.")] = 12,
    seed: int = 1,
) -> None:
    """Apply a fault to one node in the middle of a stream of full-size uploads.

    Round 1 has no fault. Round 3 is the control: one node is down from before its first upload.
    """
    outage_s = 3 * arrival_span_s
    faults = (
        Fault(round=2, trigger=Trigger.UPLOAD_FRACTION, value=0.5, action=action, target=target, duration_s=outage_s),
        Fault(round=3, trigger=Trigger.TIME_S, value=0, target="follower", duration_s=2 * outage_s),
    )
    workload = Workload(
        seed=seed,
        pool=PoolSpec(preset="full", quorum=site_count, local_steps=4, deadline_s=600),
        run=RunSpec(participant_count=site_count, round_count=3, burst=True, await_recovery=True),
        traffic=Traffic(arrival_s=Distribution(distribution="uniform", max=arrival_span_s), site_transition_count=2048),
        fault=faults,
    )
    rounds = run_alone(f"failover-{action}-{target}-{seed}", workload, output_directory).rounds
    names = ("accepted_count", "max_receipt_gap_s", "ack_p99_s", "upload_s", "publish_s", "burst_s")
    labels = ("no fault", f"{action} {target}", "one node down")
    rows = ([label, *(getattr(item, name) for name in names)] for label, item in zip(labels, rounds, strict=True))
    print_table(["Round", *names], rows)


@app.command("resubmissions")
def run_resubmissions(output_directory: OutputOption) -> None:
    """Run workloads/resubmissions.toml: 30% of 400 sites pause, then resubmit duplicate, changed or stale deltas."""
    workload = load_workload(Path(__file__).parents[1] / "workloads" / "resubmissions.toml")
    groups = run_alone("resubmissions", workload, output_directory).groups
    rows = ([name, group.submitted_count, group.accepted_count, group.refusals] for name, group in groups.items())
    print_table(["Group", "Submitted", "Accepted", "Refusals"], rows)


@app.command("soak")
def measure_growth(output_directory: OutputOption, round_count: int = 200, site_count: int = 6) -> None:
    """Run many rounds, and print the median of each resource for each fifth of them."""
    workload = Workload(
        pool=PoolSpec(quorum=site_count // 2, local_steps=LOCAL_STEPS, node={"api_worker_count": 2}),
        run=RunSpec(participant_count=site_count, round_count=round_count),
        traffic=Traffic(site_transition_count=4096),
    )
    rounds = run_alone("soak", workload, output_directory, min(site_count, 3)).rounds
    names = ("coordinator_rss_bytes", "coordinator_open_file_count", "metadata_bytes")
    parts = [rounds[index * round_count // 5 : (index + 1) * round_count // 5] for index in range(5)]
    print_table(
        ["Rounds", *names],
        (
            [
                f"{part[0].round}-{part[-1].round}",
                *(statistics.median_low(getattr(item, name) for item in part) for name in names),
            ]
            for part in parts
        ),
    )


if __name__ == "__main__":
    app()
