"""``coframe pool configure --validation-logs``."""

import asyncio
from pathlib import Path
from typing import Any

from coframe.aggregation.assets import decode_assets
from coframe.cli.log_options import build_log_options
from coframe.client.transport import PoolClient
from coframe.datasets import open_logs, read_validation_episodes
from coframe.formats import get_round_format
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.simulation.genesis import build_withheld_blob


async def upload_withheld(client: PoolClient, config: PoolConfig, path: Path, log_arguments: dict[str, Any]) -> BlobRef:
    options = build_log_options(log_arguments)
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
