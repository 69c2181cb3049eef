"""A process-wide pool of networks, so that their buffers are touched once and reused in every round."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from numpy.typing import NDArray

from coframe.model.network import Network
from coframe.model.rounding import DeltaLayer
from coframe.protocol.model_config import ModelConfig

Layers = Sequence[NDArray[np.int32]]
DeltaLayers = Sequence[DeltaLayer]

_idle_networks: defaultdict[ModelConfig, list[Network]] = defaultdict(list)


@contextmanager
def borrow_network(model: ModelConfig, thread_count: int = 1) -> Iterator[Network]:
    """Lend a network without weights. The pool grows to the largest number of simultaneous borrowers."""
    idle = _idle_networks[model]
    try:
        network = idle.pop()
    except IndexError:
        network = Network(model)
    network.thread_count = thread_count
    try:
        yield network
    finally:
        network.unload()
        idle.append(network)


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
