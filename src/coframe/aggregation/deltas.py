"""The passes over one delta that the gates need: its range, its alignment, its norm and its networks."""

import math
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.networks import DeltaLayers, Layers, borrow_network, embed_probes
from coframe.aggregation.payload import Payload
from coframe.aggregation.threads import SEGMENT_LENGTH, run_calls, split_segments
from coframe.alignment.frames import fold_layers, list_frame_layers
from coframe.alignment.procrustes import (
    Alignment,
    get_frame_entry_limit,
    solve_procrustes,
)
from coframe.model.formats import MASTER_LIMIT
from coframe.model.layout import split_layers
from coframe.model.network import Network
from coframe.model.optimizer import get_displacement_limits
from coframe.model.rounding import DeltaLayer
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_config import PoolConfig

_INT32_LIMIT = 2**31 - 1


class AlignedDelta(NamedTuple):
    alignment: Alignment
    layers: DeltaLayers  # The trained weights in the base frame, minus the base weights.
    norm: int  # Q24
    dot_products: list[int | None]  # Of each layer with the base weights; None for int8 codes.


class Products(NamedTuple):
    outward: int  # The sum over the layers of the positive dot products with the base weights.
    inward: int  # The same for the negative ones, negated.


class Extent(NamedTuple):
    magnitude: int
    squared_norm: int
    dot_product: int | None  # With the base weights. None for int8 codes, whose pass does not read the weights.


def _measure_deltas(pairs: Sequence[tuple[DeltaLayer, NDArray[np.int32]]], thread_count: int = 1) -> list[Extent]:
    """Each of ``pairs`` is a delta and its base weights."""
    calls = [(delta, None if delta.codes.dtype == np.int8 else base) for delta, base in pairs]
    return [Extent(*values) for values in run_calls(_native.measure_values, calls, thread_count)]


def _add_layers(layers: Layers, deltas: Mapping[int, DeltaLayer], limit: int) -> list[NDArray[np.int32]]:
    """Return ``layers`` plus ``deltas``, which are by layer index. A layer without one is not copied."""
    results = [np.empty_like(layer) if index in deltas else layer for index, layer in enumerate(layers)]
    _native.add_values([(layers[index], delta, limit, results[index]) for index, delta in deltas.items()])
    return results


def _merge_extents(left: Extent, right: Extent) -> Extent:
    dot_product = (
        None if left.dot_product is None or right.dot_product is None else left.dot_product + right.dot_product
    )
    return Extent(max(left.magnitude, right.magnitude), left.squared_norm + right.squared_norm, dot_product)


class DeltaAligner:
    """Measures and aligns deltas against one set of base weights. Thread-safe."""

    def __init__(self, config: PoolConfig, assets: PoolAssets, base_weights: NDArray[np.int32]) -> None:
        self._model, self._is_aligned = config.model, config.gates.is_aligned
        self._prior_shift = config.gates.frame_prior_shift
        self._delta_limits = get_displacement_limits(config.model, config.recipe)[:, -1].clip(max=2 * MASTER_LIMIT)
        self._base_weights, self._base_layers = base_weights, split_layers(config.model, base_weights)
        self.base_squared_norm = _measure_deltas([(DeltaLayer(base_weights), base_weights)])[0].squared_norm
        self.base_embeddings = embed_probes(config.model, assets.probes, self._base_layers)

    def compute_start_layers(self, payload: Payload) -> Layers:
        """Return the base weights in the payload's frame. Raises ``RefusalError`` if an entry is too large to fold."""
        magnitude = int(np.abs(payload.frame, dtype=np.int64).max())
        if magnitude > (limit := get_frame_entry_limit(len(payload.frame))):
            message = f"the starting frame has an entry of magnitude {magnitude}, limit {limit} (Q24)"
            raise RefusalError(Reason.INVALID_FRAME, message)
        return fold_layers(self._model, self._base_layers, payload.frame)

    def align_delta(self, payload: Payload, start_layers: Layers) -> tuple[Alignment, DeltaLayers]:
        """Return the alignment, and the trained weights in the base frame minus the base weights.

        Layers that do not depend on the frame stay views of the payload.
        """
        prior = None if self._prior_shift is UNSET else payload.frame.T
        alignment = solve_procrustes(payload.probe_embeddings, self.base_embeddings, prior, self._prior_shift or 0)
        layers, indices = list(payload.delta_layers), list_frame_layers(self._model)
        trained = _add_layers(start_layers, {index: layers[index] for index in indices}, MASTER_LIMIT)
        if self._is_aligned:
            trained = fold_layers(self._model, trained, alignment.rotation)
        negated_base = {index: DeltaLayer(self._base_layers[index], -1) for index in indices}
        differences = _add_layers(trained, negated_base, _INT32_LIMIT)
        for index in indices:
            layers[index] = DeltaLayer(differences[index])
        return alignment, layers

    def measure_aligned_delta(self, payload: Payload, start_layers: Layers, extents: list[Extent]) -> AlignedDelta:
        """Align the delta. ``extents`` is the result of ``check_range``."""
        alignment, layers = self.align_delta(payload, start_layers)
        indices = list_frame_layers(self._model)
        frame_extents = _measure_deltas([(layers[index], self._base_layers[index]) for index in indices])
        for index, extent in zip(indices, frame_extents, strict=True):
            extents[index] = extent
        norm = math.isqrt(sum(extent.squared_norm for extent in extents))
        return AlignedDelta(alignment, layers, norm, [extent.dot_product for extent in extents])

    def sum_products(self, aligned: AlignedDelta, code_products: Mapping[int, NDArray[np.int64]]) -> Products:
        """``code_products`` is from ``Network.record_code_products``. An int8 layer without an entry costs a pass."""
        products = []
        for index, (layer, product) in enumerate(zip(aligned.layers, aligned.dot_products, strict=True)):
            if index in code_products:
                product = layer.step * sum(code_products[index].ravel().tolist())
            elif product is None:
                ((_, _, product),) = _native.measure_values([(layer, self._base_layers[index])])
            products.append(product or 0)
        return Products(*(sum(max(sign * product, 0) for product in products) for sign in (1, -1)))

    def check_range(self, payload: Payload, thread_count: int) -> list[Extent]:
        """Return the extent of each layer of the delta. The range check makes its sums exact."""
        segments = split_segments(payload.delta_layers, SEGMENT_LENGTH if thread_count > 1 else len(payload.delta))
        extents = [Extent(0, 0, 0)] * len(self._base_layers)
        pairs = [(segment.delta, self._base_weights[segment.indices]) for segment in segments]
        for segment, extent in zip(segments, _measure_deltas(pairs, thread_count), strict=True):
            extents[segment.layer_index] = _merge_extents(extents[segment.layer_index], extent)
        for index, (extent, limit) in enumerate(zip(extents, self._delta_limits, strict=True)):
            if extent.magnitude > limit:
                raise RefusalError(
                    Reason.OUT_OF_RANGE,
                    f"a weight of layer {index} moves by {extent.magnitude}, above the recipe's limit of {limit} (Q24)",
                )
        return extents

    def embed_with_delta(
        self, frames: NDArray[np.int16], payload: Payload, start_layers: Layers, thread_count: int
    ) -> NDArray[np.int16]:
        """Return the latents of ``frames`` under the submitted weights, in the site's frame."""
        return embed_probes(self._model, frames, start_layers, payload.delta_layers, thread_count)

    @contextmanager
    def borrow_scaled_network(self, layers: DeltaLayers | None, scale: int, thread_count: int) -> Iterator[Network]:
        """Lend a network with the base weights plus ``layers * scale / 2**16``."""
        with borrow_network(self._model, thread_count) as network:
            network.load(self._base_layers, layers, scale)
            yield network
