"""``coframe pool configure``."""

import asyncio
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click
import numpy as np
from msgspec.structs import replace

from coframe.aggregation.assets import decode_assets
from coframe.aggregation.definition import PoolDefinition
from coframe.cli.client import fetch_revision
from coframe.cli.log_options import build_log_options
from coframe.cli.output import print_json
from coframe.cli.pool.settings import update_settings
from coframe.cli.progress import show_stages
from coframe.concurrency.resources import count_available_cores
from coframe.formats import get_round_format
from coframe.formats.base_weights import load_conversion, needs_conversion
from coframe.formats.budget import describe_shortening
from coframe.protocol.api import PoolSettings
from coframe.protocol.blobs import BlobRef
from coframe.protocol.config_files import read_toml
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import apply_changes, describe_config, format_config, list_changes
from coframe.simulation.genesis import build_withheld_blob
from coframe.simulation.recalibration import recalibrate_gates
from coframe.site.logs import LogOptions, open_logs, read_validation_episodes
from coframe.site.transport import PoolClient


def configure_pool(
    path: Path | None,
    credentials: Path,
    assignments: Sequence[str],
    validation_logs: Path | None,
    is_forced: bool,
    as_json: bool,
    **log_arguments: Any,
) -> None:
    log_options = build_log_options(log_arguments)
    if validation_logs is None and log_options != LogOptions():
        raise CoframeError("log options are given, but --validation-logs is not")
    sources = [(read_toml(path), str(path))] if path else []
    sources += [(_parse_assignment(assignment), f"--set {assignment}") for assignment in assignments]
    attempts: list[tuple[PoolConfig, PoolConfig]] = []

    async def set_config(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        before = after = await client.download_message(settings.config, PoolConfig)
        for tables, source in sources:
            after = apply_changes(after, tables, source)
        if after.rounds.quorum > before.rounds.quorum:
            await _check_quorum(client, before.rounds.quorum, after.rounds.quorum, is_forced)
        if validation_logs is not None:
            after = replace(after, withheld=await _upload_withheld(client, after, validation_logs, log_options))
        if after.recipe != before.recipe and get_round_format(after.version).is_trainable:
            after = await _recalibrate_config(client, before, after)
        attempts.append((before, after))
        return settings if after == before else replace(settings, config=await client.put_config(after))

    update_settings(credentials, set_config)
    before, after = attempts[-1]
    if shortening := describe_shortening(after):
        click.echo(shortening, err=True)
    if path and "gates" in sources[0][0] and after.recipe != before.recipe:
        click.echo(f"{path} holds the previous recipe's gates. Save it again before you apply it again.", err=True)
    if as_json:
        print_json(describe_config(after))
    elif not sources and validation_logs is None:
        click.echo(format_config(after))
    elif changes := list_changes(before, after) + ["the withheld episodes"] * (before.withheld != after.withheld):
        click.echo("\n  ".join(["Changed for the next round:", *changes]))
    else:
        click.echo("The pool already has these values.")


async def _check_quorum(client: PoolClient, current_quorum: int, quorum: int, is_forced: bool) -> None:
    """Refuse a quorum that would stop a running pool. One that still waits for its sites may raise it."""
    site_count = sum(member.is_active_site for member in await client.list_members())
    if site_count < quorum:
        message = f"No round opens until {quorum} sites have joined; the pool has {site_count}."
        if site_count >= current_quorum and not is_forced:
            raise CoframeError(f"rounds.quorum = {quorum} would stop the pool, and needs --force. {message}")
        click.echo(message, err=True)


async def _recalibrate_config(client: PoolClient, before: PoolConfig, after: PoolConfig) -> PoolConfig:
    """Return ``after`` with gates for its recipe. A gate setting that differs from ``before`` takes precedence."""
    get_round_format(after.version).check_config(after)
    definition = PoolDefinition(
        after,
        bytes(await client.download_blob(after.assets)),
        np.frombuffer(await _load_genesis_weights(client, after), np.int32),
        bytes(await client.download_blob(after.withheld)) if after.withheld else None,
    )
    with show_stages() as on_progress:
        gates = await asyncio.to_thread(recalibrate_gates, definition, on_progress)
    previous, requested = (describe_config(config)["gates"] for config in (before, after))
    overrides = {key: value for key, value in requested.items() if value != previous.get(key)}
    return apply_changes(replace(after, gates=gates), {"gates": overrides}, "the gate settings")


async def _load_genesis_weights(client: PoolClient, config: PoolConfig) -> Bytes:
    """Starting from the genesis, as ``pool init`` does, makes the limits independent of what any site submitted."""
    genesis = await fetch_revision(client, 0)
    if not needs_conversion(genesis, config):
        return await client.download_blob(genesis.weights)
    compute_weights = await load_conversion(client.download_blob, genesis, genesis, config)
    return await asyncio.to_thread(compute_weights, count_available_cores())


async def _upload_withheld(client: PoolClient, config: PoolConfig, path: Path, options: LogOptions) -> BlobRef:
    if not get_round_format(config.version).combining.withholds_episodes:
        raise CoframeError(
            f"--validation-logs: this pool of format version {config.version} has no withheld episodes; "
            "run `coframe pool upgrade` first"
        )
    stem = decode_assets(await client.download_blob(config.assets)).stem
    episodes = await asyncio.to_thread(
        lambda: read_validation_episodes(open_logs(path, options, allow_any_camera=True), stem)
    )
    return await client.put_assets(build_withheld_blob(config.model, episodes))


def _parse_assignment(assignment: str) -> dict[str, Any]:
    name, separator, value = assignment.partition("=")
    if not separator:
        raise CoframeError(f"--set {assignment}: expected TABLE.KEY=VALUE, such as rounds.quorum=10")
    table, _, key = name.strip().rpartition(".")
    return {table: {key: value.strip()}} if table else {key: value.strip()}
