"""``coframe pool upgrade``."""

import asyncio
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from coframe.cli.client import fetch_revision
from coframe.cli.output import print_json
from coframe.cli.pool.settings import update_settings
from coframe.cli.progress import show_stages
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import DEFAULT_FORMAT_VERSION
from coframe.protocol.pool_config import PoolConfig
from coframe.simulation.upgrade import derive_upgrade
from coframe.site.transport import PoolClient


def upgrade_pool(credentials: Path, as_json: bool) -> None:
    upgraded: PoolConfig | None = None

    async def set_upgraded_config(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        nonlocal upgraded
        config = await client.download_message(settings.config, PoolConfig)
        if config.version >= DEFAULT_FORMAT_VERSION:
            return settings
        assets = bytes(await client.download_blob(config.assets))
        # A restore may have lost the head's weights; the next round then starts from ``revert_to``.
        base = await fetch_revision(client, settings.revert_to)
        weights = np.frombuffer(await client.download_blob(base.weights), np.int32)
        with show_stages() as on_progress:
            definition = await asyncio.to_thread(derive_upgrade, config, assets, weights, on_progress)
        await client.put_assets(definition.assets_bytes)
        upgraded = definition.config
        return replace(settings, config=await client.put_config(upgraded))

    update_settings(credentials, set_upgraded_config)
    if as_json:
        print_json({"version": DEFAULT_FORMAT_VERSION, "is_changed": upgraded is not None})
    elif upgraded is None:
        click.echo(f"The pool already has format version {DEFAULT_FORMAT_VERSION}.")
    else:
        click.echo(
            f"The next round has format version {DEFAULT_FORMAT_VERSION}, and starts from converted weights. "
            "A round that is open now ends as usual.\n"
            f"The deadline is {upgraded.rounds.deadline_ms / 1000:g} s, the audit has its new "
            "defaults, and the gates were calibrated again. Every site needs this release to take part."
        )
