"""Builds a round's context from the blobs that its record names, for nodes and for replay."""

from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from coframe.aggregation.assets import PoolAssets, decode_assets
from coframe.aggregation.context import RoundContext
from coframe.aggregation.rules import Weights
from coframe.formats import get_round_format
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord

BlobReader = Callable[[BlobRef], Awaitable[Bytes]]
"""Returns a blob's content after it has checked the hash."""


def create_round_context(
    config: PoolConfig,
    assets: PoolAssets,
    record: RoundRecord,
    secret: str,
    base_weights: Weights,
    best_weights: Weights,
) -> RoundContext:
    round_format = get_round_format(record.version)
    return RoundContext(
        round_format.combining, round_format.audit, config, assets, record, secret, base_weights, best_weights
    )


class ContextLoader:
    """Keeps the decoded assets from one round to the next."""

    def __init__(
        self, read_blob: BlobReader, run_in_thread: Callable[[Callable[[], RoundContext]], Awaitable[RoundContext]]
    ) -> None:
        self._run_in_thread = run_in_thread
        self._read_blob = read_blob
        self._assets: tuple[BlobRef, PoolAssets] | None = None

    async def load_context(self, record: RoundRecord, secret: str) -> RoundContext:
        config = decode_message(await self._read_blob(record.config), PoolConfig)
        if self._assets is None or self._assets[0] != config.assets:
            self._assets = config.assets, decode_assets(await self._read_blob(config.assets))
        _, assets = self._assets
        base_weights = best_weights = np.frombuffer(await self._read_blob(record.base_weights), "<i4")
        if record.best_weights != record.base_weights:
            best_weights = np.frombuffer(await self._read_blob(record.best_weights), "<i4")
        return await self._run_in_thread(
            partial(create_round_context, config, assets, record, secret, base_weights, best_weights)
        )
