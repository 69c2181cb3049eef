"""Short-lived networks for the gates."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from numpy.typing import NDArray

from coframe.model.network import Network
from coframe.model.rounding import DeltaLayer
from coframe.protocol.model_config import ModelConfig

Layers = Sequence[NDArray[np.int32]]
DeltaLayers = Sequence[DeltaLayer]


@contextmanager
def borrow_network(model: ModelConfig, thread_count: int = 1) -> Iterator[Network]:
    """Lend a network without weights. Its buffers are recycled at the end, even if the caller still refers to it."""
    network = Network(model, None, thread_count)
    try:
        yield network
    finally:
        network.unload()


def embed_probes(
    model: ModelConfig,
    probes: NDArray[np.int16],
    layers: Layers,
    delta_layers: DeltaLayers | None = None,
    thread_count: int = 1,
) -> NDArray[np.int16]:
    """Return the latents of ``probes`` under the weights ``layers + delta_layers``."""
    with borrow_network(model, thread_count) as network:
        network.load(layers, delta_layers)
        return network.encode(probes)
