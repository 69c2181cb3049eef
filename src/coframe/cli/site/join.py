"""``coframe site join``."""

import shlex
from functools import partial
from pathlib import Path
from typing import Any

import click
from msgspec.structs import asdict, replace

from coframe.cli.client import run_with_options
from coframe.cli.log_options import build_log_options
from coframe.cli.output import print_json
from coframe.cli.site.inputs import format_inputs, match_pool_inputs, warn_of_declined_rounds
from coframe.cli.site.settings import load_site_settings
from coframe.client.network_settings import SETTINGS_FILE_NAME, NetworkSettings
from coframe.client.pool_cache import PoolCache, RoundTerms
from coframe.client.transport import PoolClient
from coframe.datasets import LogError, LogOptions, LogSource
from coframe.model.frame_encoder import EncoderError
from coframe.protocol.config_files import ConfigError
from coframe.protocol.members import Role
from coframe.site.declaration import (
    Table,
    commit_manifest,
    commit_other_settings,
    describe_unapplied_changes,
    load_settings,
    pin_disclosure_policy,
    read_settings_versions,
    restore_missing_settings,
)
from coframe.site.disclosure_policy import (
    LIMIT_FLOORS,
    PinnedLimits,
    check_quorum,
    check_round_disclosure,
)
from coframe.site.enrollment import join_pool
from coframe.site.evaluation_files import save_left_out
from coframe.site.inspection import describe_revision_disclosure
from coframe.site.invitations import load_invitation
from coframe.site.manifest import Manifest, copy_inputs, read_manifest
from coframe.site.settings import (
    SiteSettings,
    format_initial_settings,
    format_sources,
    make_data_path_absolute,
    write_settings_file,
)
from coframe.site.site_inputs import migrate_selection, open_other_logs, open_site_logs, record_inputs
from coframe.site.state import read_state


def _commit_declaration(directory: Path, manifest: Manifest, source: LogSource | None, is_declared: bool) -> Manifest:
    """``source`` was opened with ``manifest``. With ``is_declared``, this command has written ``site.toml``."""
    versions = read_settings_versions(directory)

    def declare_inputs(stored: Manifest) -> Manifest:
        if is_declared:
            stored = replace(stored, declaration=versions.edited_declaration)
        if source is not None and (is_declared or not stored.selection.action_keys):
            options = (versions.edited if is_declared else versions.declared).logs
            stored = copy_inputs(stored, record_inputs(manifest, source, options, None))
        return stored

    commit_manifest(directory, declare_inputs)
    commit_other_settings(directory)
    if source is not None:
        save_left_out(directory, source.summarize_left_out())
    return read_manifest(directory)


def _build_edits(
    settings: SiteSettings, data: tuple[Path, ...], options: LogOptions, proxy: str | None, min_count: int | None
) -> Table:
    """Return the keys of ``site.toml`` that the command's options set."""
    edits = {
        "data": format_sources([*map(make_data_path_absolute, data)]),
        "logs": {key: value for key, value in asdict(options).items() if value != getattr(settings.logs, key)},
        "network": None if proxy is None else {"proxy": proxy},
        "disclosure": None if min_count is None else {"min_transition_count": min_count},
    }
    return {key: value for key, value in edits.items() if value}


def redeem_invitation(
    invitation_path: Path,
    directory: Path,
    data: tuple[Path, ...],
    proxy: str | None,
    min_transition_count: int | None,
    as_json: bool,
    **log_arguments: Any,
) -> None:
    invitation, settings_path = load_invitation(invitation_path), directory / SETTINGS_FILE_NAME
    has_options = (data, proxy, min_transition_count, build_log_options(log_arguments)) != (
        (),
        None,
        None,
        LogOptions(),
    )
    if has_options and settings_path.exists():
        raise ConfigError(
            f"{settings_path} exists; set the logs, the proxy and min_transition_count there instead of on the "
            "command line, and run `coframe site apply`"
        )
    read_state(directory)  # Refuses a state.json that is not Coframe's.
    settings, logs = load_site_settings(directory, None), None
    policy, options = settings.disclosure, build_log_options(log_arguments, settings.logs)
    edits = _build_edits(settings, data, options, proxy, min_transition_count)
    if min_transition_count is not None:
        policy = replace(policy, min_transition_count=min_transition_count)
    manifest = read_manifest(directory)  # A repeated join keeps it.
    if data:
        # An error here leaves the invitation unused.
        settings = replace(settings, data=tuple(map(make_data_path_absolute, data)), logs=options)
        logs, manifest = open_other_logs(directory, settings, manifest)
    elif any(source.exists() for source in settings.sources):
        manifest = migrate_selection(directory, settings, manifest, may_choose=False)
        logs = open_site_logs(directory, settings, manifest)

    terms: RoundTerms | None = None
    source: LogSource | None = None

    async def check_pool(pool: PoolClient) -> None:
        nonlocal source, terms
        if invitation.role == Role.SITE:
            terms = await PoolCache().get_next_terms(pool)
            try:
                if logs is not None:
                    source, _ = await match_pool_inputs(pool, terms.config, logs, manifest, policy)
            except (LogError, EncoderError) as error:
                advice = "To continue, repeat the command with the same invitation and directory."
                raise LogError(f"{error}\n{advice}") from error

    network = settings.network if proxy is None else NetworkSettings(proxy)
    join = partial(join_pool, directory, invitation, check_pool=check_pool)
    member = run_with_options(network, invitation.identity, join)
    if terms is not None:
        pin_disclosure_policy(directory, policy, terms)
    stored, is_declared = read_manifest(directory), False
    if not settings_path.exists() and stored.declaration is not None:
        restore_missing_settings(directory, stored, edits)
        if difference := describe_unapplied_changes(directory, read_settings_versions(directory)):
            click.echo(f"warning: {difference}", err=True)
    elif not settings_path.exists() and (member.role == Role.SITE or proxy is not None):
        options, is_declared = source.logs.options if source else options, True
        limits = stored.pins.limits or PinnedLimits()
        write_settings_file(directory, format_initial_settings(data, proxy, options, limits, min_transition_count))
    if terms is None and settings_path.exists():  # The manifest keeps the proxy if that file is lost.
        commit_other_settings(directory)
    if terms is not None:
        stored = _commit_declaration(directory, manifest, source, is_declared)
        config, quorum, policy = terms.config, terms.quorum, load_settings(directory).disclosure
        with warn_of_declined_rounds():
            check_round_disclosure(config, max(quorum, policy.min_quorum), policy)
        with warn_of_declined_rounds():  # Separately, because a small pool often has both causes.
            check_quorum(quorum, policy)
        if lowered := [
            f"{key} = {value}" for key, floor in LIMIT_FLOORS.items() if (value := getattr(policy, key)) < floor
        ]:
            floors = " and ".join(f"{key} = {floor}" for key, floor in LIMIT_FLOORS.items())
            click.echo(
                f"warning: the site accepts this pool with {' and '.join(lowered)}, so its deltas and the revisions "
                f"disclose more of its frames. For the usual floors, set {floors} in {settings_path}.",
                err=True,
            )
        if policy.min_quorum <= quorum < PinnedLimits().min_quorum:
            click.echo(
                f"warning: the pool's quorum is {quorum}. {describe_revision_disclosure(quorum)} "
                f"To decline such rounds, raise min_quorum in {settings_path} and run `coframe site apply`.",
                err=True,
            )
    if as_json:
        print_json(member)
        return
    click.echo(f"Joined pool {invitation.identity.pool_id[:16]} as {member.name} ({member.role}).")
    if member.role == Role.SITE:
        if source is not None:
            click.echo(format_inputs(stored))
        click.echo(f"Settings: {settings_path}\nNext: coframe site run --directory {shlex.quote(str(directory))}")
