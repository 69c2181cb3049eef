"""``coframe pool export``."""

import shlex
from pathlib import Path

import click

from coframe.cli.client import run_with_client
from coframe.cli.output import print_json
from coframe.cli.progress import show_progress
from coframe.protocol.encoding import hash_message
from coframe.replay.bundle import export_bundle


def export_history(
    directory: Path,
    credentials: Path,
    first_round: int,
    last_round: int | None,
    allows_lost_rounds: bool,
    as_json: bool,
) -> None:
    with show_progress("Exporting rounds") as on_progress:
        history = run_with_client(
            credentials,
            lambda client: export_bundle(
                client, directory, (), on_progress, first_round, last_round, allows_lost_rounds
            ),
        )
    head_hash = hash_message(history.revisions[-1].message)
    if as_json:
        print_json({"round_count": len(history.results), "pool": history.pool, "head_hash": head_hash})
        return
    click.echo(
        f"Exported {len(history.results)} round{'' if len(history.results) == 1 else 's'}. The auditor runs:\n"
        f"  coframe replay {shlex.quote(str(directory))} --pool-key {history.pool} --head-hash {head_hash}"
    )
