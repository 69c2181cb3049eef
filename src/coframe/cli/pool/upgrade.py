"""``coframe pool upgrade``."""

import asyncio
from pathlib import Path
from typing import Any

import click
import numpy as np
from msgspec.structs import asdict, replace

from coframe.cli.client import fetch_revision, run_with_checkpoint, run_with_client
from coframe.cli.output import print_json
from coframe.cli.pool.settings import update_settings
from coframe.cli.pool.upgrade_check import OutdatedPrograms, find_outdated_programs
from coframe.cli.progress import show_stages
from coframe.client.transport import PoolClient
from coframe.formats.budget import compute_round_budget
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import FORMAT_VERSION, RoundVersion
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig, has_same_config_layout
from coframe.protocol.releases import FORMAT_RELEASES
from coframe.protocol.restore import RestoreProgress
from coframe.simulation.upgrade import derive_upgrade


def upgrade_pool(credentials: Path, is_dry_run: bool, is_forced: bool, as_json: bool) -> None:
    async def inspect_pool(client: PoolClient) -> tuple[PoolConfig, RoundVersion, OutdatedPrograms]:
        config = await client.download_message((await client.get_settings()).config, PoolConfig)
        if config.version == FORMAT_VERSION:
            return config, FORMAT_VERSION, OutdatedPrograms()
        version = await _fetch_target_version(client)
        return config, version, await find_outdated_programs(client, version)

    previous, version, outdated = run_with_client(credentials, inspect_pool)
    is_refused = outdated.has_running_nodes or (outdated.is_blocking and not is_forced)
    is_changed = previous.version < version and not (is_refused or is_dry_run)
    config = _store_upgrade(credentials, version) if is_changed else previous
    if previous.version >= version and not is_dry_run:  # An interrupted run may have stored no checkpoint.
        run_with_checkpoint(credentials, PoolClient.get_settings)
    if as_json:
        summary = {"version": config.version, "is_changed": is_changed}
        print_json(summary | {f"outdated_{name}": value for name, value in asdict(outdated).items()})
    if is_refused:
        alternative = "" if outdated.has_running_nodes else ", or pass --force to shut them out until then"
        raise CoframeError(
            f"the pool stays at format version {previous.version}, because version {version} needs release "
            f"{FORMAT_RELEASES[version]} or later on these machines. Upgrade Coframe on them{alternative}.\n"
            + "\n".join(outdated.describe_programs())
        )
    if not as_json:
        click.echo("\n".join(_describe_result(previous, config, version, outdated)))


async def _fetch_target_version(client: PoolClient) -> RoundVersion:
    """A restored pool repeats the upgrade that it lost, because its checkpoint has the settings of that version."""
    progress_type: Any = RestoreProgress | None
    progress: RestoreProgress | None = await client.request("GET", "/v1/admin/restore", progress_type)
    return 3 if progress is not None and progress.lost_version == 3 else FORMAT_VERSION


def _store_upgrade(credentials: Path, version: RoundVersion) -> PoolConfig:
    configs: list[PoolConfig] = []

    async def set_upgraded_config(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        configs.append(config := await client.download_message(settings.config, PoolConfig))
        if config.version >= version:
            return settings
        assets = bytes(await client.download_blob(config.assets))
        # A restore may have lost the head's weights; the next round then starts from ``revert_to``.
        base = await fetch_revision(client, settings.revert_to)
        weights = np.frombuffer(await client.download_blob(base.weights), np.int32)
        site_count = sum(member.is_active_site for member in await client.list_members())
        with show_stages() as on_progress:
            definition = await asyncio.to_thread(
                derive_upgrade, config, assets, weights, on_progress, site_count, version
            )
        if definition.config.assets != config.assets:
            await client.put_assets(definition.assets_bytes)
        configs.append(definition.config)
        return replace(settings, config=await client.put_config(definition.config))

    update_settings(credentials, set_upgraded_config)
    return configs[-1]


def _describe_result(previous: PoolConfig, config: PoolConfig, version: int, outdated: OutdatedPrograms) -> list[str]:
    if previous.version == FORMAT_VERSION:
        return [f"The pool already has format version {FORMAT_VERSION}."]
    announcement = f"The next round has format version {config.version}. A round that is open now ends as usual."
    if config.version < version:
        lines = [f"The pool can go from format version {previous.version} to {version}. Nothing was changed."]
    elif has_same_config_layout(previous.version, config.version):
        lines = [announcement, "It keeps the weights, the momentum, the standings and every setting."]
    else:
        deadline_ms = compute_round_budget(config).deadline_ms
        lines = [
            announcement,
            "It keeps the weights, the limits of the gates and the audit's counts."
            if config.model == previous.model
            else "It converts the weights to a new model, which must learn the dynamics again. The gates are "
            "calibrated again, and the audit takes its defaults.",
            f"The deadline is {deadline_ms / 1000:g} s, and the quorum is {config.rounds.quorum}"
            + (
                f" or {percent}% of the sites, whichever is more." if (percent := config.rounds.quorum_percent) else "."
            ),
            "To choose the best revision on episodes that no site can read, run "
            "`coframe pool configure --validation-logs PATH`.",
        ]
    if programs := outdated.describe_programs():
        release = FORMAT_RELEASES[version]
        lines.append(f"These machines take no part in such rounds until they run release {release} or later:")
        lines += programs
    return lines
