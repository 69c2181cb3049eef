"""``coframe site join``."""

import asyncio
import contextlib
import shlex
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError
from coframe.cli.client import run_with_options
from coframe.cli.log_options import build_log_options
from coframe.cli.output import print_json
from coframe.cli.site.settings import load_site_settings
from coframe.client.network_settings import SETTINGS_FILE_NAME, NetworkSettings
from coframe.client.pool_cache import PoolCache, RoundTerms
from coframe.client.transport import PoolClient
from coframe.datasets import LogError, LogOptions, Logs, LogSource
from coframe.model.frame_encoder import EncoderError
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.config_files import ConfigError
from coframe.protocol.members import Role
from coframe.protocol.pool_config import PoolConfig
from coframe.site.disclosure_policy import (
    DisclosurePolicy,
    PinnedLimits,
    check_quorum,
    check_round_disclosure,
    check_transition_count,
    pin_limits,
)
from coframe.site.encoder_process import isolate_encoder
from coframe.site.enrollment import join_pool
from coframe.site.inspection import describe_revision_disclosure, estimate_distinct_transitions
from coframe.site.invitations import load_invitation
from coframe.site.settings import format_initial_settings, load_settings
from coframe.site.settings_copy import save_settings_copy
from coframe.site.site_logs import open_site_logs
from coframe.site.state import read_state
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically


@contextlib.contextmanager
def _warn_of_declined_rounds() -> Iterator[None]:
    try:
        yield
    except DisclosureError as error:
        click.echo(f"warning: the site will decline every round: {error}", err=True)


async def _match_pool_inputs(pool: PoolClient, config: PoolConfig, logs: Logs, policy: DisclosurePolicy) -> LogOptions:
    """Print how the logs will be read, and return the options that select the pool's cameras and state."""
    stem = isolate_encoder((await PoolCache().get_assets(pool, config.assets)).stem)
    try:
        if stem.encoder is not None:
            click.echo(f"The pool's pretrained encoder runs on {stem.encoder.model.load()}.", err=True)
        source = await asyncio.to_thread(LogSource, logs, stem)
        transition_count = await asyncio.to_thread(estimate_distinct_transitions, source, config, policy)
    except (LogError, EncoderError) as error:
        raise LogError(f"{error}\nTo continue, repeat the command with the same invitation and directory.") from error
    for note in source.logs.findings.summarize() + source.adjustments:
        click.echo(f"Logs: {note}", err=True)
    with _warn_of_declined_rounds():
        check_transition_count(transition_count, config.recipe.local_steps * BATCH_SIZE, policy)
    return source.logs.options


def redeem_invitation(
    invitation_path: Path,
    directory: Path,
    data: Path | None,
    proxy: str | None,
    min_transition_count: int | None,
    as_json: bool,
    **log_arguments: Any,
) -> None:
    invitation, settings_path = load_invitation(invitation_path), directory / SETTINGS_FILE_NAME
    options = build_log_options(log_arguments)
    if settings_path.exists() and (data, proxy, min_transition_count, options) != (None, None, None, LogOptions()):
        raise ConfigError(
            f"{settings_path} exists; set the logs, the proxy and min_transition_count there instead of on the "
            "command line"
        )
    read_state(directory)  # Refuses a state.json that is not Coframe's.
    settings, logs = load_site_settings(directory, None), None
    policy = settings.disclosure
    if min_transition_count is not None:
        policy = replace(policy, min_transition_count=min_transition_count)
    if data is not None:
        # An error here leaves the invitation unused.
        logs = open_site_logs(directory, replace(settings, data=data.absolute(), logs=options))
    elif settings.data is not None and settings.data.exists():
        logs = open_site_logs(directory, settings)

    terms: RoundTerms | None = None

    async def check_pool(pool: PoolClient) -> None:
        nonlocal options, terms
        if invitation.role == Role.SITE:
            terms = await PoolCache().get_next_terms(pool)
            if logs is not None:
                options = await _match_pool_inputs(pool, terms.config, logs, policy)

    network = settings.network if proxy is None else NetworkSettings(proxy)
    join = partial(join_pool, directory, invitation, check_pool=check_pool)
    member = run_with_options(network, invitation.identity, join)
    limits = PinnedLimits() if terms is None else pin_limits(directory, terms)
    if not settings_path.exists() and (member.role == Role.SITE or proxy is not None):
        text = format_initial_settings(data, proxy, options, limits, min_transition_count)
        write_file_atomically(settings_path, text.encode(), PRIVATE_FILE_MODE)
    if terms is not None:
        settings = load_settings(directory)
        config, quorum, policy = terms.config, terms.quorum, settings.disclosure
        # A script can edit site.toml within the file system's clock tick in which it was created.
        save_settings_copy(directory, policy, settings.network, settings.thread_count, records_time=False)
        with _warn_of_declined_rounds():
            check_round_disclosure(config, max(quorum, policy.min_quorum), policy)
        with _warn_of_declined_rounds():  # Separately, because a small pool often has both causes.
            check_quorum(quorum, policy)
        if policy.min_quorum <= quorum < PinnedLimits().min_quorum:
            click.echo(
                f"warning: the pool's quorum is {quorum}. {describe_revision_disclosure(quorum)} "
                f"To decline such rounds, raise min_quorum in {settings_path}.",
                err=True,
            )
    if as_json:
        print_json(member)
        return
    click.echo(f"Joined pool {invitation.identity.pool_id[:16]} as {member.name} ({member.role}).")
    if member.role == Role.SITE:
        click.echo(f"Settings: {settings_path}\nNext: coframe site run --directory {shlex.quote(str(directory))}")
