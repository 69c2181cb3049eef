"""``coframe data inspect`` and ``preview``."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click

from coframe.cli.log_options import build_log_options
from coframe.cli.logging_setup import configure_logging
from coframe.cli.output import print_json
from coframe.cli.progress import show_progress
from coframe.concurrency.resources import count_available_cores
from coframe.datasets import LogError, Logs, open_logs
from coframe.datasets.reader import Columns
from coframe.datasets.workers import Workers

MAX_PRINTED_PROBLEMS = 5
MAX_PROCESS_COUNT = 16  # Each worker loads the format libraries, which take about 100 MB.


def _create_workers() -> Workers:
    return Workers(min(count_available_cores(), MAX_PROCESS_COUNT))


def inspect_logs(path: Path, check: str, as_json: bool, **log_arguments: Any) -> None:
    configure_logging()
    with _create_workers() as workers:
        logs = open_logs(path, build_log_options(log_arguments), allow_any_camera=True, workers=workers)
        if check != "none":
            with show_progress("Checking episodes") as on_progress:
                logs = logs.exclude_unreadable(check == "all", on_progress, workers)
    if as_json:
        print_json(_build_report(logs))
    else:
        _print_report(logs)
    _check_readable(logs.unreadable)


def preview_logs(path: Path, output_directory: Path, as_json: bool, **log_arguments: Any) -> None:
    configure_logging()
    with _create_workers() as workers:
        logs = open_logs(path, build_log_options(log_arguments), allow_any_camera=True, workers=workers)
    from coframe.datasets.preview import write_preview  # Needs the optional packages, for which `open_logs` checks.

    preview = write_preview(logs, output_directory)
    unreadable = logs.unreadable + preview.unreadable
    if as_json:
        print_json(
            _build_report(logs) | {"files": preview.paths, "episodes": preview.episodes, "unreadable": unreadable}
        )
    else:
        _print_report(logs)
        click.echo(f"Wrote {len(preview.episodes)} episodes to {', '.join(map(str, preview.paths))}")
    _check_readable(unreadable)


def _check_readable(unreadable: Sequence[str]) -> None:
    if unreadable:
        raise LogError(f"{len(unreadable)} episodes or files cannot be read; the first is {unreadable[0]}")


def _build_report(logs: Logs) -> dict[str, object]:
    counts = ("episode_count", "transition_count", "action_width", "missing_episode_count", "dropped_frame_count")
    findings, period_s = logs.findings, logs.frame_period_s
    return {name: getattr(logs, name) for name in ("format", *counts, "cameras")} | {
        "camera": ",".join(logs.selected_cameras),
        "action": ",".join(logs.actions.keys),
        "action_names": logs.actions.names,
        "state_names": logs.states.names,
        "fps": period_s and round(1 / period_s, 3),
        "missing": findings.missing,
        "unreadable": findings.unreadable,
        "left_out": findings.left_out,
        "dropped_frames": dict(findings.dropped_frames),
        "ignored_files": dict(findings.ignored_files),
        "notes": list(findings.notes),
    }


def _describe_columns(columns: Columns) -> str:
    return f"{', '.join(columns.keys)}, width {len(columns.names)}: {', '.join(columns.names)}"


def _print_section(label: str, count: int, messages: Sequence[str]) -> None:
    click.echo(f"{label:<16}{count:,}")
    for message in messages[:MAX_PRINTED_PROBLEMS]:
        click.echo(f"  {message}")
    if len(messages) > MAX_PRINTED_PROBLEMS:
        click.echo(f"  and {len(messages) - MAX_PRINTED_PROBLEMS:,} more, which --json lists")


def _print_causes(label: str, counts: Counter[str]) -> None:
    _print_section(label, counts.total(), [f"{count:,} because {cause}" for cause, count in counts.most_common()])


def _print_report(logs: Logs) -> None:
    cameras, findings, period_s = ", ".join(logs.cameras), logs.findings, logs.frame_period_s
    if len(logs.cameras) > len(logs.selected_cameras):
        cameras += f" (read {', '.join(logs.selected_cameras)}; --camera selects others)"
    click.echo(
        f"Format:         {logs.format}\n"
        f"Episodes:       {logs.episode_count:,}\n"
        f"Transitions:    {logs.transition_count:,}\n"
        f"Frame rate:     {f'{1 / period_s:.4g} fps' if period_s else 'not stored; --fps sets it'}\n"
        f"Cameras:        {cameras}\n"
        f"Action:         {_describe_columns(logs.actions)}"
    )
    if logs.states.names:
        click.echo(f"State:          {_describe_columns(logs.states)}")
    _print_section("Missing:", len(findings.missing), findings.missing)
    _print_section("Unreadable:", len(findings.unreadable), findings.unreadable)
    click.echo(f"{'Ambiguous:':<16}{sum(len(group.messages) for group in findings.left_out):,}")
    for group in findings.left_out:
        click.echo("  " + "\n    ".join(group.format_lines()))
    _print_causes("Dropped frames:", findings.dropped_frames)
    _print_causes("Ignored files:", findings.ignored_files)
    _print_section("Notes:", len(findings.notes), list(findings.notes))
