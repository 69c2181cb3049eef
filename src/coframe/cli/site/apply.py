"""``coframe site apply``."""

from pathlib import Path

import click
from msgspec.structs import replace

from coframe.cli.client import run_with_client
from coframe.cli.logging_setup import configure_logging
from coframe.cli.output import print_json
from coframe.cli.site.inputs import format_inputs, match_pool_inputs
from coframe.client.credentials import load_credentials
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import PoolClient
from coframe.datasets import LogSource
from coframe.datasets.selection import InputSelection
from coframe.model.stem import Stem
from coframe.site.declaration import (
    SettingsVersions,
    commit_manifest,
    commit_other_settings,
    list_changes,
    read_settings_versions,
    restore_missing_settings,
)
from coframe.site.evaluation_files import save_left_out
from coframe.site.manifest import Manifest, copy_inputs
from coframe.site.readers import renew_grant_times
from coframe.site.site_inputs import migrate_selection, open_other_logs, open_site_logs, record_inputs


def _resolve_inputs(directory: Path, versions: SettingsVersions, resets_inputs: bool) -> tuple[Manifest, LogSource]:
    """Return the manifest with the inputs of the edited settings. Keys that the edit does not concern stay."""
    manifest, declared, edited, _ = versions
    if resets_inputs:
        manifest = replace(manifest, selection=InputSelection(), layout=None, naming_hashes=None)
    else:
        if edited.logs.camera_rename != declared.logs.camera_rename:
            manifest = replace(manifest, selection=replace(manifest.selection, cameras=()))
        manifest = migrate_selection(directory, edited, manifest, may_choose=True)
    if edited.data == declared.data:
        logs = open_site_logs(directory, edited, manifest)
    else:
        logs, manifest = open_other_logs(directory, edited, manifest)

    async def match_logs(pool: PoolClient) -> tuple[LogSource, Stem]:
        config = (await PoolCache().get_next_terms(pool)).config
        return await match_pool_inputs(pool, config, logs, manifest, edited.disclosure)

    source, stem = run_with_client(directory, match_logs)
    return record_inputs(manifest, source, edited.logs, stem if manifest.match_hash else None), source


def _replaces_logs(versions: SettingsVersions) -> bool:
    """A further source is like new recordings, which the daemon's periodic fits follow."""
    _, declared, edited, _ = versions
    return not set(declared.sources) <= set(edited.sources) or declared.logs.episodes != edited.logs.episodes


def apply_settings(directory: Path, is_dry_run: bool, resets_inputs: bool, as_json: bool) -> None:
    configure_logging()
    load_credentials(directory)  # Refuses a directory that is not a member's.
    versions = read_settings_versions(directory)
    changes, resolved, source = list_changes(versions), versions.manifest, None
    for change in () if as_json else changes:
        click.echo(change)
    # An edit of the limits alone needs neither the logs nor the pool.
    needs_inputs = (
        resets_inputs or any(item.is_input for item in changes) or not (changes or resolved.selection.action_keys)
    )
    if needs_inputs and versions.edited.data is not None:
        resolved, source = _resolve_inputs(directory, versions, resets_inputs)
    grant_times_ms, replaced_names = renew_grant_times(
        directory, versions.manifest.reader_grant_times_ms, versions.edited.disclosure.readers or ()
    )
    for name in () if as_json else replaced_names:
        click.echo(f"The reader {name!r} was enrolled again, and is accepted with its new key (laxer)")
    declaration = resolved.declaration if versions.edited_declaration is None else versions.edited_declaration

    def apply_edit(manifest: Manifest) -> Manifest:
        """A running daemon can have changed the other fields meanwhile."""
        if source is not None:
            manifest = replace(copy_inputs(manifest, resolved), apply_count=manifest.apply_count + 1)
        if resets_inputs or _replaces_logs(versions):
            manifest = replace(manifest, input_generation=(manifest.input_generation or 0) + 1)
        return replace(manifest, declaration=declaration, reader_grant_times_ms=grant_times_ms)

    if not is_dry_run:
        manifest = commit_manifest(directory, apply_edit)
        if source is not None:
            save_left_out(directory, source.summarize_left_out())
        if versions.edited_declaration is None and declaration is not None:
            restore_missing_settings(directory, manifest)
        else:
            commit_other_settings(directory)
    if as_json:
        print_json(
            {
                "changes": changes,
                "reissued_readers": replaced_names,
                "inputs": resolved.selection,
                "is_committed": not is_dry_run,
            }
        )
        return
    if source is not None:
        click.echo(format_inputs(resolved))
    if any(change.key == "logs.held_out" for change in changes):
        click.echo("warning: the score of an episode that the site has already trained on is too low", err=True)
    if is_dry_run:
        click.echo("Nothing was committed.")
    else:
        click.echo(
            "Committed. A running site follows from its next round."
            if changes or source or replaced_names
            else "No change."
        )
