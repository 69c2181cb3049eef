"""``coframe replay``."""

import asyncio
from pathlib import Path

import click

from coframe.cli.client import choose_source, run_with_client
from coframe.cli.output import print_json
from coframe.cli.progress import show_progress
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.replay.verification import replay_bundle, replay_pool


def replay_history(
    bundle_directory: Path | None,
    credentials: Path | None,
    first_round: int,
    last_round: int | None,
    pool_key: str | None,
    head_hash: str | None,
    thread_count: int | None,
    allows_lost_rounds: bool,
    as_json: bool,
) -> None:
    source = choose_source(credentials, bundle_directory)
    if bundle_directory is not None and (first_round != 1 or last_round is not None):
        raise CoframeError("--first-round and --last-round need --credentials; a bundle is replayed whole")
    with show_progress("Replaying rounds") as on_progress:
        if bundle_directory is None:
            summary = run_with_client(
                source, lambda client: replay_pool(client, thread_count, on_progress, first_round, last_round)
            )
        else:
            summary = asyncio.run(replay_bundle(source, thread_count, on_progress))
    for name, actual, expected in (("pool key", summary.pool, pool_key), ("head hash", summary.head_hash, head_hash)):
        if expected is not None and actual != expected.strip().lower():
            raise IntegrityError(f"the {name} is {actual}, expected {expected}")
    if summary.lost_rounds:
        lost = f"rounds {', '.join(map(str, summary.lost_rounds))} were lost in a restore and cannot be rechecked"
        if not allows_lost_rounds:
            raise IntegrityError(f"{lost}; the other rounds match, and --allow-lost-rounds accepts that")
        click.echo(f"warning: {lost}", err=True)
    if as_json:
        print_json(summary)
        return
    click.echo(
        f"Replay matches: {summary.round_count} rounds from round {summary.first_round}, "
        f"{summary.submission_count} deltas, {summary.accepted_count} accepted.\n"
        f"Pool key:  {summary.pool}\n"
        f"Head hash: {summary.head_hash} (revision {summary.head_revision})"
    )
