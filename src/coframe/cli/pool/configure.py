"""``coframe pool configure``."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from coframe.cli.output import print_json
from coframe.cli.pool.settings import update_settings
from coframe.formats.budget import describe_shortening
from coframe.protocol.api import PoolSettings
from coframe.protocol.config_files import read_toml
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import apply_changes, describe_config, format_config, list_changes
from coframe.site.transport import PoolClient


def configure_pool(path: Path | None, credentials: Path, assignments: Sequence[str], as_json: bool) -> None:
    sources = [(read_toml(path), str(path))] if path else []
    sources += [(_parse_assignment(assignment), f"--set {assignment}") for assignment in assignments]
    attempts: list[tuple[PoolConfig, PoolConfig]] = []

    async def set_config(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        before = after = await client.download_message(settings.config, PoolConfig)
        for tables, source in sources:
            after = apply_changes(after, tables, source)
        attempts.append((before, after))
        return settings if after == before else replace(settings, config=await client.put_config(after))

    update_settings(credentials, set_config)
    before, after = attempts[-1]
    if shortening := describe_shortening(after):
        click.echo(shortening, err=True)
    if as_json:
        print_json(describe_config(after))
    elif not sources:
        click.echo(format_config(after))
    elif changes := list_changes(before, after):
        click.echo("\n  ".join(["Changed for the next round:", *changes]))
    else:
        click.echo("The pool already has these values.")


def _parse_assignment(assignment: str) -> dict[str, Any]:
    name, separator, value = assignment.partition("=")
    if not separator:
        raise CoframeError(f"--set {assignment}: expected TABLE.KEY=VALUE, such as rounds.quorum=10")
    table, _, key = name.strip().rpartition(".")
    return {table: {key: value.strip()}} if table else {key: value.strip()}
