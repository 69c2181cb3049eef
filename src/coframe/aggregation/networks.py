"""Short-lived networks for the gates."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar

import numpy as np
from numpy.typing import NDArray

from coframe.model.network import Network
from coframe.model.rounding import DeltaLayer
from coframe.protocol.model_config import ModelConfig

Layers = Sequence[NDArray[np.int32]]
DeltaLayers = Sequence[DeltaLayer]
NetworkFactory = Callable[[ModelConfig, int], Network]  # From the model and the thread count.

_network_factory: ContextVar[NetworkFactory] = ContextVar(
    "network_factory", default=lambda model, thread_count: Network(model, None, thread_count)
)


@contextmanager
def use_network_factory(factory: NetworkFactory) -> Iterator[None]:
    """Select the networks of `borrow_network` in this thread, and in its calls of `map_in_threads`."""
    token = _network_factory.set(factory)
    try:
        yield
    finally:
        _network_factory.reset(token)


@contextmanager
def borrow_network(model: ModelConfig, thread_count: int = 1) -> Iterator[Network]:
    """Lend a network without weights. Its buffers are recycled at the end, even if the caller still refers to it."""
    network = _network_factory.get()(model, thread_count)
    try:
        yield network
        network.finish()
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
