"""A round's base and best weights, if their revision has an earlier model. Nodes and replay share this."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from coframe.aggregation.assets import decode_assets
from coframe.formats import get_round_format
from coframe.formats.growth import find_revision_model
from coframe.formats.loading import BlobReader
from coframe.formats.version1.conversion import convert_weights
from coframe.model.formats import Int32Array
from coframe.model.layout import get_parameter_count
from coframe.model.widening import widen_weights
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision, RoundRecord
from coframe.protocol.signatures import Signed


def needs_conversion(revision: Revision, config: PoolConfig) -> bool:
    """A pool's model changes only in the upgrade from format version 1, and when it grows. Both add weights."""
    return revision.weights.size != 4 * get_parameter_count(config.model)


def is_best_replaced(base: Revision, best: Revision, config: PoolConfig) -> bool:
    """Return whether a round takes ``base`` as its best revision, because it cannot compare its result with ``best``.

    A widening keeps every prediction. The upgrade from format version 1 changes them, and the error measure.
    """
    keeps_best = get_round_format(config.version).combining.keeps_best_after_growth
    return any(
        needs_conversion(revision, config) and not (keeps_best and find_revision_model(revision, config))
        for revision in (base, best)
    )


def list_converted_weights(
    record: RoundRecord, revisions: Sequence[Signed[Revision]], config: PoolConfig
) -> list[tuple[Revision, BlobRef]]:
    """Return the base and the best revision if they have an earlier model, each with its weights in ``record``."""
    named = {(record.base_revision, record.base_weights), (record.best_revision, record.best_weights)}
    pairs = ((revisions[number].message, weights) for number, weights in sorted(named, key=str))
    return [(revision, weights) for revision, weights in pairs if needs_conversion(revision, config)]


async def load_conversion(
    read_blob: BlobReader, genesis: Revision, revision: Revision, config: PoolConfig
) -> Callable[[int], Bytes]:
    """Return a function from a thread count to the weights of ``revision`` in the model of ``config``."""
    weights = np.frombuffer(await read_blob(revision.weights), "<i4")
    upgrade_weights: Callable[[Int32Array, int], Int32Array] | None = None
    if (model := find_revision_model(revision, config)) is None:
        # The genesis has the same model and assets, and no restore can have lost its configuration.
        old_config = decode_message(await read_blob(genesis.config), PoolConfig)
        model = (config.earlier_models or [config.model])[0]
        upgrade_weights = partial(convert_weights, old_config, decode_assets(await read_blob(old_config.assets)), model)

    def compute_weights(thread_count: int) -> Bytes:
        converted = weights if upgrade_weights is None else upgrade_weights(weights, thread_count)
        if model != config.model:
            converted = widen_weights(model, converted, config.model, seed=len(config.earlier_models or ()))
        return converted.data.cast("B")

    return compute_weights
