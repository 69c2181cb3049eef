"""``coframe simulate``."""

from collections.abc import Sequence
from pathlib import Path

import click

from coframe.cli.addresses import parse_address, parse_hosts
from coframe.cli.output import format_counts, format_number, print_json, print_table
from coframe.cli.progress import create_progress
from coframe.protocol.errors import CoframeError
from coframe.testbed.checker import check_output_directory
from coframe.testbed.local_pool import create_workload_pool
from coframe.testbed.options import ReplayMode, SimulationOptions
from coframe.testbed.progress import ProgressEvent, StageProgress
from coframe.testbed.runner import run_shard, run_simulation
from coframe.testbed.summary import Summary, Violation
from coframe.testbed.workload import Workload, load_workload

MAX_PRINTED_VIOLATIONS = 10


def simulate_workload(
    workload_path: Path,
    output_directory: Path,
    process_count: int | None,
    scratch_directory: Path | None,
    replay_mode: ReplayMode,
    keep_pool: bool,
    check_only: bool,
    node_hosts: Sequence[str],
    credentials: Path | None,
    barrier: str | None,
    shard_index: int,
    shard_count: int,
    as_json: bool,
) -> None:
    if check_only and node_hosts:
        raise CoframeError("give either --check-only or --create-node, not both")
    workload = load_workload(workload_path)
    options = SimulationOptions(
        output_directory,
        process_count,
        scratch_directory,
        replay_mode,
        keep_pool,
        credentials,
        None if barrier is None else parse_address(barrier),
        shard_index,
        shard_count,
    )
    if check_only:
        violations = check_output_directory(output_directory)
        if as_json:
            print_json(violations)
        elif not violations:
            click.echo("No violation.")
        _raise_for_violations(violations)
    elif node_hosts:
        addresses = parse_hosts(node_hosts)
        create_workload_pool(workload, output_directory, lambda _: None, addresses)
        click.echo(f"Wrote {len(addresses)} node directories and the administrator's credentials in {output_directory}")
    elif shard_index > 0:
        run_shard(workload, options)
    else:
        summary = _run_with_progress(workload, options)
        if as_json:
            print_json(summary)
        else:
            _print_summary(summary)
        _raise_for_violations(summary.violations)


def _run_with_progress(workload: Workload, options: SimulationOptions) -> Summary:
    with create_progress() as progress:
        rounds_task = progress.add_task("rounds", total=workload.run.round_count)
        stage_task = progress.add_task("starting", total=None)

        def show_event(event: ProgressEvent) -> None:
            if isinstance(event, StageProgress):
                if progress.tasks[stage_task].description != event.stage:
                    progress.reset(stage_task)
                progress.update(stage_task, description=event.stage, completed=event.completed, total=event.total)
                return
            progress.advance(rounds_task)
            if not progress.console.is_terminal:
                item = event.summary
                progress.console.print(
                    f"round {item.round}: {item.outcome}, {item.accepted_count} accepted, round_s {item.round_s:.2f}"
                )

        return run_simulation(workload, options, show_event)


def _print_summary(summary: Summary) -> None:
    timings = ("overhead_s", "publish_s", "burst_s", "round_s", "ack_p99_s", "coordinator_cpu_s")
    print_table(
        [">round", "outcome", ">accepted", ">held_out_ratio", *(f">{name}" for name in timings)],
        (
            [
                item.round,
                item.skip_reason or item.outcome,
                item.accepted_count,
                format_number(item.held_out_ratio),
                *(format_number(getattr(item, name), ".2f") for name in timings),
            ]
            for item in summary.rounds
        ),
    )
    print_table(
        ["group", ">submitted", ">accepted", "refusals"],
        (
            [name, group.submitted_count, group.accepted_count, format_counts(group.refusals)]
            for name, group in summary.groups.items()
        ),
    )
    replay = {True: "matches", False: "fails", None: "was not run"}[summary.replay_matches]
    click.echo(
        f"Faults injected: {summary.injected_fault_count}. Violations: {len(summary.violations)}. "
        f"Replay {replay} ({summary.replay_mode})."
    )


def _raise_for_violations(violations: list[Violation]) -> None:
    if violations:
        lines = [
            f"{item.promise}{'' if item.round is None else f', round {item.round}'}: {item.message}"
            for item in violations[:MAX_PRINTED_VIOLATIONS]
        ]
        raise CoframeError("\n  ".join([f"the run has {len(violations)} violations:", *lines]))
