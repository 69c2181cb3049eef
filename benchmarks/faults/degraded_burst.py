"""Compares a burst in which one node is slow or lost with the healthy burst before it, on this machine.

Each condition gets a new pool and three rounds: one to warm up, a healthy one and the degraded one. A slowdown starts
with the burst's first byte, so the nodes know nothing of it beforehand. ``journal/figures-0.3.0.md`` has the results.
"""

import dataclasses
import shutil
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from coframe.testbed.history import HISTORY_FILE_NAME, read_history
from coframe.testbed.observations import Observations
from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import run_simulation
from coframe.testbed.workload import Workload

COLUMNS = ("Condition", "Healthy burst_s", "burst_s", "Ratio", "Uploaded ratio", "Healthy ack_p99_s", "ack_p99_s")
CONDITION_HELP = "ACTION:TARGET or ACTION:TARGET:RATE_MB_S, such as slow_link:leader:3. Join several with +."


def parse_fault(text: str, duration_s: float, failure_fraction: float) -> dict[str, Any]:
    action, target, *rate = text.split(":")
    return {
        "round": 3,
        "trigger": "upload_fraction",
        "value": failure_fraction if action in ("kill", "pause") else 0,
        "action": action,
        "target": int(target) if target.isdecimal() else target,
        "duration_s": duration_s,
        "rate_mb_s": float(rate[0]) if rate else None,
    }


def measure_condition(workload: Workload, options: SimulationOptions) -> list[float]:
    summary = run_simulation(workload, options)
    _, healthy, degraded = summary.rounds
    if summary.violations or degraded.accepted_count != workload.run.participant_count:
        raise SystemExit(f"{degraded.accepted_count} deltas were accepted; violations: {summary.violations}")
    shutil.rmtree(options.output_directory / "bundle", ignore_errors=True)
    rounds = Observations(read_history(options.output_directory / HISTORY_FILE_NAME)).rounds
    healthy_bytes, degraded_bytes = (
        sum(site.sent_bytes for site in rounds[number].sites.values()) for number in (2, 3)
    )
    ratios = degraded.burst_s / healthy.burst_s, degraded_bytes / healthy_bytes
    return [healthy.burst_s, degraded.burst_s, *ratios, healthy.ack_p99_s, degraded.ack_p99_s]


def main(
    conditions: Annotated[list[str], typer.Argument(help=CONDITION_HELP)],
    output_directory: Annotated[Path, typer.Option("--output-directory", "-o")],
    preset: str = "small",
    delta_encoding: Annotated[str | None, typer.Option(help="Default: that of a new pool.")] = None,
    site_count: int = 200,
    node_count: int = 5,
    arrival_span_s: Annotated[float, typer.Option(help="Spreads the uploads, to stay below saturation.")] = 0,
    duration_s: Annotated[float, typer.Option(help="Of each fault. It must outlast the round.")] = 30,
    failure_fraction: Annotated[float, typer.Option(help="Of the payload bytes, before kill or pause.")] = 0.5,
    replay: bool = True,
) -> None:
    typer.echo(f"| {' | '.join(COLUMNS)} |\n{'|---' * len(COLUMNS)}|")
    options = SimulationOptions(output_directory, process_count=4, replay="live" if replay else "none")
    for index, condition in enumerate(conditions):
        node = {"api_worker_count": 1, "evaluator_thread_count": 2}
        tables: dict[str, Any] = {
            "pool": {"preset": preset, "node_count": node_count, "local_steps": 8, "deadline_s": 1800, "node": node},
            "run": {"participant_count": site_count, "round_count": 3, "burst": True},
            "traffic": {"site_transition_count": 1024, "arrival_s": {"distribution": "uniform", "max": arrival_span_s}},
            "fault": [parse_fault(text, duration_s, failure_fraction) for text in condition.split("+")],
        }
        if delta_encoding is not None:
            tables["pool"] |= {"delta_encoding": delta_encoding}
        run_options = dataclasses.replace(options, output_directory=output_directory / str(index))
        figures = measure_condition(msgspec.convert(tables, Workload), run_options)
        typer.echo(f"| `{condition}` | {' | '.join(f'{figure:.2f}' for figure in figures)} |")


if __name__ == "__main__":
    typer.run(main)
