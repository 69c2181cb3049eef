"""Builds a round's context from the blobs that its record names, for nodes and for replay."""

from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from coframe.aggregation.assets import PoolAssets, decode_assets, decode_withheld_episodes
from coframe.aggregation.context import ResultInputs, RoundContext
from coframe.aggregation.input_checksum import InputChecksum
from coframe.aggregation.rules import Weights
from coframe.formats import get_round_format
from coframe.formats.growth import fit_assets
from coframe.model.data import Episodes
from coframe.protocol.blobs import BlobRef
from coframe.protocol.challenges import RoundSecret
from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord

BlobReader = Callable[[BlobRef], Awaitable[Bytes]]
"""Returns a blob's content after it has checked the hash."""


def create_round_context(
    config: PoolConfig,
    assets: PoolAssets,
    record: RoundRecord,
    secret: RoundSecret,
    base_weights: Weights,
    best_weights: Weights | None,
    withheld: Episodes | None = None,
    previous_update: Bytes | None = None,
) -> RoundContext:
    """Without ``best_weights``, the context computes only verdicts and partial sums."""
    round_format = get_round_format(record.version)
    assets = fit_assets(config, assets)
    result_inputs = None if best_weights is None else ResultInputs(best_weights, withheld, previous_update)
    return RoundContext(
        round_format.combining, round_format.audit, config, assets, record, secret, base_weights, result_inputs
    )


class ContextLoader:
    """Keeps the decoded assets and withheld episodes from one round to the next, unless they change in memory."""

    def __init__(
        self, read_blob: BlobReader, run_in_thread: Callable[[Callable[[], RoundContext]], Awaitable[RoundContext]]
    ) -> None:
        self._run_in_thread = run_in_thread
        self._read_blob = read_blob
        self.reads_withheld = True  # Without those episodes, a context computes the update but cannot judge it.
        self._assets: tuple[BlobRef, PoolAssets, InputChecksum] | None = None
        self._withheld: tuple[BlobRef, Episodes, InputChecksum] | None = None

    async def load_context(
        self, record: RoundRecord, secret: RoundSecret, is_for_verdicts: bool = False
    ) -> RoundContext:
        """A context that ``is_for_verdicts`` reads only the configuration, the assets and the base weights."""
        config = decode_message(await self._read_blob(record.config), PoolConfig)
        if self._assets is None or self._assets[0] != config.assets or self._assets[2].has_changed():
            assets = decode_assets(await self._read_blob(config.assets))
            self._assets = (
                config.assets,
                assets,
                InputChecksum(assets.probes, assets.genesis_embeddings, assets.validation),
            )
        assets = self._assets[1]
        base_weights = best_weights = np.frombuffer(await self._read_blob(record.base_weights), "<i4")
        create_context = partial(create_round_context, config, assets, record, secret, base_weights)
        if is_for_verdicts:
            return await self._run_in_thread(partial(create_context, None))
        if record.best_weights != record.base_weights:
            best_weights = np.frombuffer(await self._read_blob(record.best_weights), "<i4")
        withheld = await self._load_withheld(config.withheld) if config.withheld and self.reads_withheld else None
        previous_update = await self._read_blob(record.previous_update) if record.previous_update else None

        def create_verified_context() -> RoundContext:
            context = create_context(best_weights, withheld, previous_update)
            context.confirm_references()
            context.verify_inputs()  # The context's own checksum covers only later changes.
            return context

        return await self._run_in_thread(create_verified_context)

    async def _load_withheld(self, blob: BlobRef) -> Episodes:
        if self._withheld is None or self._withheld[0] != blob or self._withheld[2].has_changed():
            episodes = decode_withheld_episodes(await self._read_blob(blob))
            self._withheld = blob, episodes, InputChecksum(episodes)
        return self._withheld[1]
