"""``coframe site status``."""

from collections.abc import Sequence
from pathlib import Path

import click

from coframe.cli.logging_setup import configure_logging
from coframe.cli.output import format_number, print_json, print_table
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE
from coframe.site.advice import ACCEPTED_CODE, is_damped
from coframe.site.status import LogSummary, RoundSummary, read_status

MAX_SHOWN_CHANGE_COUNT = 10


def print_reader_changes(descriptions: Sequence[str]) -> None:
    if (omitted_count := len(descriptions) - MAX_SHOWN_CHANGE_COUNT) > 0:
        click.echo(f"--json also lists {omitted_count} earlier changes of the readers.")
    for description in descriptions[-MAX_SHOWN_CHANGE_COUNT:]:
        click.echo(f"Readers changed at {description}")


def show_status(directory: Path, round_count: int, as_json: bool) -> None:
    configure_logging()
    status = read_status(directory, round_count)
    if as_json:
        print_json(status)
        return
    head = "none yet" if status.head_hash is None else f"revision {status.head_revision} ({status.head_hash[:16]})"
    click.echo(f"{status.name} in pool {status.pool[:16]}: {'running' if status.is_running else 'not running'}")
    click.echo(f"Verified head: {head}")
    if (view := status.pool_view) is not None:
        cause = f" (the latest skipped one: {view.skip_reason})" if view.skip_reason else ""
        click.echo(
            f"Pool: round {view.round} has a quorum of {view.quorum}; {view.ended_count - view.skipped_count} of "
            f"{view.ended_count} ended rounds below published a revision{cause}"
        )
    rows = [
        (
            entry.round,
            None if entry.receipt is None else entry.receipt.message.commitment_hash[:16],
            _format_result(entry),
            None if entry.measurements is None else format_number(entry.measurements.weight / FULL_WEIGHT),
            None if entry.measurements is None else format_number(entry.measurements.residual / Q16_ONE),
            entry.revision,
        )
        for entry in status.rounds
    ]
    print_table([">round", "receipt", "result", ">weight", ">residual", ">revision"], rows)
    if status.rounds and (measured := status.rounds[-1].measurements) and measured.affiliation:
        click.echo(f"The {measured.affiliation.site_count} sites of this organization share a weight of 1.")
    last_round_by_advice = {entry.advice: entry.round for entry in status.rounds}
    for entry in status.rounds:
        if entry.message:
            click.echo(f"Round {entry.round}: {entry.message}")
        if entry.warning and entry is status.rounds[-1]:
            click.echo(f"Round {entry.round}: the local gates warned that {entry.warning}")
        if entry.advice and last_round_by_advice[entry.advice] == entry.round:
            click.echo(f"  What to do: {entry.advice}")
    if (error := status.model_error) is not None:
        click.echo(f"Model: {error.description}.")
        if error.remedy:
            click.echo(f"  What to do: {error.remedy}")
    if status.lacks_held_out_episodes:
        click.echo(
            "Model: its error here is unknown, because the logs are too small to hold episodes out, or repeat one "
            "script. Record more, or name some with `held_out` under [logs]."
        )
    if status.readers is not None:
        names = ", ".join(f"{reader.name} ({reader.role})" for reader in status.readers)
        click.echo(f"The deltas can be read by the nodes' hosts and by: {names}")
    print_reader_changes(status.reader_changes)
    if status.logs is not None:
        _print_log_usage(status.logs)
    for line in status.left_out:
        click.echo(f"Left out of the logs: {line}")
    for path, description in status.evidence.items():
        click.echo(f"The pool broke a promise: {description}. Proof: {path}")
    for notice in (*status.discontinuities, *status.notices):
        click.echo(notice)


def _print_log_usage(logs: LogSummary) -> None:
    click.echo(
        f"Logs: trained on about {logs.used_count:,} of {'about ' * logs.is_estimate}{logs.transition_count:,} "
        f"transitions ({100 * logs.used_count / max(logs.transition_count, 1):.3g}%)"
        + ("" if logs.is_listed else ", of the files that are listed so far")
    )
    if logs.buffered_count < logs.required_count:
        click.echo(f"Logs: {logs.buffered_count:,} of the {logs.required_count:,} transitions for a round are loaded")
    if logs.refill_problem is not None:
        click.echo(f"Logs: {logs.refill_problem}")


def _format_result(entry: RoundSummary) -> str:
    labels = [entry.result]
    if entry.measurements is not None and is_damped(entry.measurements):
        labels.append("damped")
    if entry.result == ACCEPTED_CODE and entry.revision is None:
        labels.append("round skipped")
    return ", ".join(labels)
