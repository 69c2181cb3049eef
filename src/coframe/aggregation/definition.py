"""What a new pool starts from."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from coframe.protocol.blobs import BlobRef
from coframe.protocol.pool_config import PoolConfig


@dataclass(frozen=True)
class PoolDefinition:
    config: PoolConfig  # ``config.assets`` describes ``assets_bytes``.
    assets_bytes: bytes
    genesis_weights: NDArray[np.int32]
    withheld_bytes: bytes | None = None  # The content of ``config.withheld``.

    def get_blobs(self) -> dict[BlobRef, bytes]:
        """Return the content of each blob that ``config`` names."""
        contents = filter(None, (self.assets_bytes, self.withheld_bytes))
        return dict(zip(self.config.list_blobs(), contents, strict=True))
