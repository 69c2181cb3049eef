"""``coframe pool configure``. It imports the log readers and the calibration only for a change that needs them."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from coframe.audit.coverage import check_audit_coverage
from coframe.cli.client import run_with_client
from coframe.cli.output import print_json
from coframe.cli.pool.settings import update_settings
from coframe.cli.pool.stale_gates import find_stale_gates, record_stale_gates
from coframe.client.transport import PoolClient
from coframe.formats import get_round_format
from coframe.formats.budget import describe_shortening
from coframe.protocol.api import PoolSettings
from coframe.protocol.config_files import ConfigError, read_toml
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.organizations import count_organizations
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import apply_sources, describe_config, format_config, list_changes, list_ignored_keys


def configure_pool(
    path: Path | None,
    credentials: Path,
    assignments: Sequence[str],
    validation_logs: Path | None,
    is_forced: bool,
    as_json: bool,
    **log_arguments: Any,
) -> None:
    if validation_logs is None and any(value not in (None, ()) for value in log_arguments.values()):
        raise CoframeError("log options are given, but --validation-logs is not")
    sources = [(read_toml(path), str(path))] if path else []
    sources += [(parse_assignment(assignment), f"--set {assignment}") for assignment in assignments]
    attempts: list[tuple[PoolConfig, PoolConfig]] = []

    async def set_config(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        before = await client.download_message(settings.config, PoolConfig)
        after = apply_sources(before, sources)
        file_gates = sources[0][0].get("gates", {}) if path and _is_saved_copy(before, sources[0][0]) else {}
        if stale := find_stale_gates(credentials, after, file_gates):
            gates = {key: value for key, value in file_gates.items() if key not in stale.values}
            after = apply_sources(before, [(sources[0][0] | {"gates": gates}, str(path)), *sources[1:]])
            names = ", ".join(stale.values)
            click.echo(f"Ignoring an earlier recipe's gates in {path}: {names}. --set applies such a value.", err=True)
        if after.rounds.quorum > before.rounds.quorum:
            await _check_quorum(client, before.rounds.quorum, after.rounds.quorum, is_forced)
        if validation_logs is not None:
            from coframe.cli.pool.withheld import upload_withheld

            after = replace(after, withheld=await upload_withheld(client, after, validation_logs, log_arguments))
        if after.recipe != before.recipe and get_round_format(after.version).is_trainable:
            from coframe.cli.pool.recalibration import recalibrate_config

            after = await recalibrate_config(client, before, after, _list_given_gates(before, sources))
            recipe_hash = stale.recipe_hash if stale else hash_message(before.recipe)
            record_stale_gates(credentials, recipe_hash, after, file_gates)
        attempts.append((before, after))
        return settings if after == before else replace(settings, config=await client.put_config(after))

    async def read_config(client: PoolClient) -> None:
        await set_config(client, await client.get_settings())

    if sources or validation_logs is not None:
        update_settings(credentials, set_config)
    else:
        run_with_client(credentials, read_config)
    before, after = attempts[-1]
    for tables, source in sources:
        if names := list_ignored_keys(after, tables):
            click.echo(f"warning: {source}: format version {after.version} ignores {', '.join(names)}", err=True)
    if shortening := describe_shortening(after):
        click.echo(shortening, err=True)
    if (after.audit, after.recipe) == (before.audit, before.recipe):  # An earlier release may have accepted them.
        try:
            check_audit_coverage(after)
        except ConfigError as error:
            click.echo(f"warning: {error}", err=True)
    if replace(after, rounds=before.rounds, gates=before.gates, withheld=before.withheld) != before:
        from coframe.cli.pool.site_limits import warn_of_site_limits

        warn_of_site_limits(after)
    if path and "gates" in sources[0][0] and after.recipe != before.recipe:
        click.echo(f"{path} holds the previous recipe's gates. Save it again before you edit or share it.", err=True)
    if as_json:
        print_json(describe_config(after))
    elif not sources and validation_logs is None:
        click.echo(format_config(after))
    elif changes := list_changes(before, after) + ["the withheld episodes"] * (before.withheld != after.withheld):
        click.echo("\n  ".join(["Changed for the next round:", *changes]))
    else:
        click.echo("The pool already has these values.")


def _is_saved_copy(config: PoolConfig, tables: dict[str, Any]) -> bool:
    return "format_version" in tables or describe_config(config)["gates"].keys() <= tables.get("gates", {}).keys()


def _list_given_gates(config: PoolConfig, sources: Sequence[tuple[dict[str, Any], str]]) -> set[str]:
    """A saved copy of the configuration repeats every gate, so in it only a changed value counts as given."""
    return {key for tables, _ in sources if not _is_saved_copy(config, tables) for key in tables.get("gates", {})}


async def _check_quorum(client: PoolClient, current_quorum: int, quorum: int, is_forced: bool) -> None:
    """Refuse a quorum that would stop a running pool. One that still waits for its sites may raise it."""
    count = count_organizations(member for member in await client.list_members() if member.is_active_site)
    if count < quorum:
        message = f"No round opens until {quorum} organizations have joined; the pool has {count}."
        if count >= current_quorum and not is_forced:
            raise CoframeError(f"rounds.quorum = {quorum} would stop the pool, and needs --force. {message}")
        click.echo(message, err=True)


def parse_assignment(assignment: str) -> dict[str, Any]:
    name, separator, value = assignment.partition("=")
    if not separator:
        raise CoframeError(f"--set {assignment}: expected TABLE.KEY=VALUE, such as rounds.quorum=10")
    table, _, key = name.strip().rpartition(".")
    return {table: {key: value.strip()}} if table else {key: value.strip()}
