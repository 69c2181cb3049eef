"""``coframe pool reconcile``."""

import asyncio
import time
from pathlib import Path

import click
from msgspec import UNSET

from coframe.admin.reconciliation import attempt_reconciliation, complete_progress, fetch_progress, format_names
from coframe.cli.client import run_with_checkpoint
from coframe.cli.output import print_json
from coframe.cli.pool.started_commands import StartedReconciliation
from coframe.client.transport import PoolClient
from coframe.protocol.errors import CoframeError
from coframe.protocol.restore import RestoreProgress
from coframe.site.checkpoint_file import send_checkpoint

POLL_INTERVAL_S = 1.0


def reconcile_pool(credentials: Path, wait_s: float, keep_members: bool, as_json: bool) -> None:
    def record_progress(progress: RestoreProgress) -> None:
        StartedReconciliation(progress).save_record(credentials)

    async def wait_for_reports(client: PoolClient) -> RestoreProgress:
        deadline, started = time.monotonic() + wait_s, StartedReconciliation.load_record(credentials)
        if started is not None and await fetch_progress(client) is None:
            click.echo("An interrupted command has already finished the reconciliation.", err=True)
            return await complete_progress(client, started.progress)
        if await client.request("GET", "/v1/restore", object) is not None:
            await send_checkpoint(client, credentials)
        click.echo(f"Waiting up to {wait_s:g} s for every site's report.", err=True)
        while (progress := await attempt_reconciliation(client, keep_members, record_progress)).pending_sites:
            if time.monotonic() >= deadline:
                raise CoframeError(
                    f"sites {format_names(progress.pending_sites)} have not reported, and may hold a revision after "
                    f"{progress.head_revision}; have them start `coframe site run`. Run `coframe pool revoke` for "
                    "each that is gone or has never joined, even if it is revoked already; `pool reinstate` undoes "
                    "that after the reconciliation"
                )
            await asyncio.sleep(POLL_INTERVAL_S)
        return progress

    async def finish_restore(client: PoolClient) -> tuple[RestoreProgress, list[str], bool]:
        progress = await wait_for_reports(client)
        last_round = (await client.get_settings()).last_round
        is_paused = last_round is not None and last_round <= progress.round_number
        return progress, [member.name for member in await client.list_members() if member.is_revoked], is_paused

    progress, revoked_names, is_paused = run_with_checkpoint(credentials, finish_restore)
    if as_json:
        print_json(progress)
    else:
        _print_summary(progress, revoked_names)
    if is_paused and (progress.is_roster_outdated or progress.other_administrators):
        click.echo(
            "The pool is paused, because a `pool revert`, `pause` or `configure` since round "
            f"{progress.settings_round} may be missing. Repeat any that is missing, then run `coframe pool resume`.",
            err=as_json,
        )
    elif is_paused:
        click.echo("The pool is paused. `coframe pool resume` opens rounds again.", err=as_json)
    StartedReconciliation.delete_record(credentials)


def _print_revoked_names(names: list[str]) -> None:
    if names:
        click.echo(f"These members are revoked: {format_names(names)}. `pool reinstate` those that you trust.")


def _print_summary(progress: RestoreProgress, revoked_names: list[str]) -> None:
    if progress.are_disks_current:
        click.echo("No member knows a later round than the nodes, so their rounds continue.")
        _print_revoked_names(revoked_names)
        return
    source = "backup" if progress.are_disks_current is UNSET else "nodes' disks"
    click.echo(f"The {source} ended at revision {progress.backup_revision}; the head is {progress.head_revision}.")
    if progress.round_number > progress.backup_round:
        click.echo(f"The reports of rounds {progress.backup_round + 1} to {progress.round_number} are lost.")
    click.echo(f"The members and their suspensions are those of round {progress.members_round}.")
    _print_revoked_names(revoked_names)
    click.echo(f"Round {progress.round_number + 1} starts from the weights of revision {progress.weights_revision}.")
