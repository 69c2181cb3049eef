"""Latent frames, and the change of weights that expresses a model in another frame."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from coframe.alignment import _native
from coframe.alignment.procrustes import (
    Rotation,
    compute_polar_factor,
    derive_matrix,
    get_identity,
)
from coframe.model.formats import MASTER_LIMIT, check_shape
from coframe.model.layout import list_layers, split_layers
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, ModelConfig


def generate_frame(seed: bytes, width: int = DEFAULT_LATENT_WIDTH) -> Rotation:
    """Return a pseudorandom orthogonal matrix. About half of all seeds give a reflection."""
    return compute_polar_factor(derive_matrix("latent frame", seed, width))


def list_frame_layers(model: ModelConfig) -> list[int]:
    """Return the indices of the only layers that depend on the frame."""
    return [layer.index for layer in list_layers(model) if layer.reads_latent or layer.writes_latent]


def fold_layers(
    model: ModelConfig, matrices: Sequence[NDArray[np.int32]], rotation: Rotation
) -> list[NDArray[np.int32]]:
    """Return the matrices of the model whose latent is ``z @ rotation``. Unchanged ones are not copied."""
    folded, width = list(matrices), model.get_latent_width()
    check_shape("the frame", rotation, (width, width))
    rotation = np.ascontiguousarray(rotation, np.int32)
    if rotation.tobytes() == get_identity(width).tobytes():
        return folded
    calls = []
    for layer in list_layers(model):
        if layer.reads_latent:
            source = np.ascontiguousarray(folded[layer.index], np.int32)
            folded[layer.index] = rotated = np.empty_like(source)
            rotated[width:] = source[width:]
            calls.append((source[:width], rotation, width, True, MASTER_LIMIT, rotated[:width]))
        if layer.writes_latent:
            source = np.ascontiguousarray(folded[layer.index], np.int32)
            folded[layer.index] = rotated = np.empty_like(source)
            calls.append((source, rotation, width, False, MASTER_LIMIT, rotated))
    _native.rotate_vectors(calls)
    return folded


def fold_rotation(model: ModelConfig, weights: NDArray[np.int32], rotation: Rotation) -> NDArray[np.int32]:
    """Return a copy of the flat ``weights`` whose latent is ``z @ rotation``."""
    return np.concatenate([layer.ravel() for layer in fold_layers(model, split_layers(model, weights), rotation)])
