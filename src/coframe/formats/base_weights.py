"""The weights that a round starts from if its base revision predates an upgrade. Nodes and replay share this."""

from collections.abc import Callable

import numpy as np

from coframe.aggregation.assets import decode_assets
from coframe.formats.loading import BlobReader
from coframe.formats.version1.conversion import convert_weights
from coframe.model.layout import get_parameter_count
from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision


def needs_conversion(revision: Revision, config: PoolConfig) -> bool:
    """The upgrade from format version 1 is the only change of a pool's model, and it adds layers."""
    return revision.weights.size != 4 * get_parameter_count(config.model)


async def load_conversion(
    read_blob: BlobReader, genesis: Revision, revision: Revision, config: PoolConfig
) -> Callable[[int], Bytes]:
    """Return a function from a thread count to the weights of ``revision`` in the model of ``config``."""
    # The genesis has the same model and assets, and no restore can have lost its configuration.
    old_config = decode_message(await read_blob(genesis.config), PoolConfig)
    assets, weights = await read_blob(old_config.assets), np.frombuffer(await read_blob(revision.weights), "<i4")

    def compute_weights(thread_count: int) -> Bytes:
        return convert_weights(old_config, decode_assets(assets), config.model, weights, thread_count).data.cast("B")

    return compute_weights
