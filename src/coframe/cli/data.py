"""``coframe data inspect``."""

from pathlib import Path
from typing import Any

import click

from coframe.cli.log_options import build_log_options
from coframe.cli.output import print_json
from coframe.cli.progress import show_progress
from coframe.site.logs import LogError, Logs, open_logs

MAX_PRINTED_PROBLEMS = 5


def inspect_logs(path: Path, check: str, as_json: bool, **log_arguments: Any) -> None:
    logs = open_logs(path, build_log_options(log_arguments), allow_any_camera=True)
    if check != "none":
        with show_progress("Checking episodes") as on_progress:
            logs = logs.exclude_unreadable(check == "all", on_progress)
    if as_json:
        names = ("format", "episode_count", "transition_count", "action_width", "cameras", "missing_episode_count")
        print_json({name: getattr(logs, name) for name in (*names, "camera", "action", "missing", "unreadable")})
    else:
        _print_report(logs)
    if logs.unreadable:
        raise LogError(f"{len(logs.unreadable)} episodes or files cannot be read; the first is {logs.unreadable[0]}")


def _print_report(logs: Logs) -> None:
    cameras = ", ".join(logs.cameras)
    if len(logs.cameras) > 1:
        cameras += f" (checked {logs.camera}; training needs --camera)"
    click.echo(
        f"Format:       {logs.format}\n"
        f"Episodes:     {logs.episode_count:,}\n"
        f"Transitions:  {logs.transition_count:,}\n"
        f"Cameras:      {cameras}\n"
        f"Action:       {logs.action}, width {logs.action_width}"
    )
    for label, messages in (("Missing:", logs.missing), ("Unreadable:", logs.unreadable)):
        click.echo(f"{label:<14}{len(messages):,}")
        for message in messages[:MAX_PRINTED_PROBLEMS]:
            click.echo(f"  {message}")
        if len(messages) > MAX_PRINTED_PROBLEMS:
            click.echo(f"  and {len(messages) - MAX_PRINTED_PROBLEMS:,} more, which --json lists")
