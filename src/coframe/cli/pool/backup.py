"""``coframe pool backup`` and ``restore``."""

import shlex
from pathlib import Path

import click
from msgspec import UNSET

from coframe.admin.backup import Backup, write_backup
from coframe.admin.pool_directory import list_restorable_node_counts
from coframe.admin.restored_pool import restore_pool
from coframe.cli.client import run_with_client
from coframe.cli.output import print_json
from coframe.cli.progress import show_progress
from coframe.client.credentials import load_credentials
from coframe.client.original_directory import is_original


def back_up_pool(directory: Path, credentials: Path, includes_submissions: bool, as_json: bool) -> None:
    with show_progress("Copying rounds") as on_progress:
        manifest, missing_count = run_with_client(
            credentials, lambda client: write_backup(client, directory, includes_submissions, on_progress)
        )
    round_count, head_revision = len(manifest.history.results), len(manifest.history.revisions) - 1
    if as_json:
        print_json({"round_count": round_count, "head_revision": head_revision, "missing_blob_count": missing_count})
        return
    click.echo(f"{directory} holds {round_count} rounds, up to revision {head_revision}.")
    if missing_count:
        click.echo(
            f"The running nodes lack {missing_count} of their blobs. Unless retention, a restore or a site's list of "
            "readers explains this, start any node that is down and check each archive; the next backup asks again."
        )


def restore_backup(
    backup_directory: Path,
    pool_directory: Path,
    output_directory: Path,
    allow_unsigned: bool,
    node_count: int | None,
    root_key_path: Path | None = None,
) -> None:
    backup = Backup(backup_directory)
    with show_progress("Copying blobs") as on_progress:
        placement = restore_pool(
            backup,
            pool_directory,
            output_directory,
            on_progress,
            allow_unsigned,
            node_count=node_count,
            root_key_path=root_key_path,
        )
    if backup.manifest.signature is UNSET:
        click.echo("warning: the backup has no signature; check `pool members` before `pool resume`", err=True)
    for warning in placement.warnings:
        click.echo(f"warning: {warning}", err=True)
    click.echo(f"Restored revisions 0 to {len(backup.manifest.history.revisions) - 1} in {output_directory}.")
    click.echo(f"The blobs take up to {max(placement.node_sizes) / 1e6:,.1f} MB on each node.")
    if node_count is None and len(counts := list_restorable_node_counts(pool_directory)) > 1:
        click.echo(
            f"The first start needs all {counts[-1]} nodes. If those of the last `add-node` cannot run, restore with "
            f"--nodes {counts[0]} instead, and start only those directories."
        )
    if is_original(admin_directory := output_directory / "admin", load_credentials(admin_directory).identity):
        click.echo(
            f"{admin_directory} replaces {pool_directory / 'admin'} as the original directory. If this is a trial, "
            "run `pool reconcile --no-other-copies` with the latter."
        )
    else:
        click.echo(
            f"{admin_directory} is a copy, so also run `pool reconcile` with the original, which may be in an "
            f"earlier restore's output. Only if that is lost, and {pool_directory / 'admin'} is its newest copy, add "
            "--no-other-copies: an older copy can fork the chain."
        )
    click.echo("Stop every old node for good, start the new ones at the same addresses, then run:")
    click.echo(f"  coframe pool reconcile --credentials {shlex.quote(str(admin_directory))}")
