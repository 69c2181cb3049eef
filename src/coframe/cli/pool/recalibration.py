"""Calibrates the gates after ``pool configure`` has changed the recipe, or ``pool grow-model`` the model."""

import asyncio
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from coframe.aggregation.definition import PoolDefinition
from coframe.cli.client import fetch_revision
from coframe.cli.progress import show_stages
from coframe.client.transport import PoolClient
from coframe.concurrency.resources import count_available_cores
from coframe.formats import get_round_format
from coframe.formats.base_weights import load_conversion, needs_conversion
from coframe.protocol.encoding import Bytes
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import apply_changes, describe_config
from coframe.simulation.recalibration import recalibrate_gates


async def recalibrate_config(
    client: PoolClient, before: PoolConfig, after: PoolConfig, given_keys: Collection[str]
) -> PoolConfig:
    """Return ``after`` with gates for its recipe. A gate that is given or differs from ``before`` keeps its value."""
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
    overrides = {key: value for key, value in requested.items() if key in given_keys or value != previous.get(key)}
    return apply_changes(replace(after, gates=gates), {"gates": overrides}, "the gate settings")


async def _load_genesis_weights(client: PoolClient, config: PoolConfig) -> Bytes:
    """Starting from the genesis, as ``pool init`` does, makes the limits independent of what any site submitted."""
    genesis = await fetch_revision(client, 0)
    if not needs_conversion(genesis, config):
        return await client.download_blob(genesis.weights)
    compute_weights = await load_conversion(client.download_blob, genesis, genesis, config)
    return await asyncio.to_thread(compute_weights, count_available_cores())
