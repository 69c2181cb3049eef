"""Latent frames, and the change of weights that expresses a model in another frame."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from coframe.alignment import _native
from coframe.alignment.procrustes import (
    IDENTITY,
    ROTATION_BITS,
    Rotation,
    compute_polar_factor,
    derive_matrix,
)
from coframe.model.formats import MASTER_LIMIT
from coframe.model.layout import LATENT_WIDTH, list_layers, split_layers
from coframe.protocol.model_config import ModelConfig

# 64 products of a weight (below 2**27) and a frame entry (at most 2**28) sum to less than 2**61.
FRAME_ENTRY_LIMIT = 16 << ROTATION_BITS


def generate_frame(seed: bytes) -> Rotation:
    """Return a pseudorandom orthogonal matrix. About half of all seeds give a reflection."""
    return compute_polar_factor(derive_matrix("latent frame", seed))


def list_frame_layers(model: ModelConfig) -> list[int]:
    """Return the indices of the only layers that depend on the frame."""
    return [layer.index for layer in list_layers(model) if layer.reads_latent or layer.writes_latent]


def fold_layers(
    model: ModelConfig, matrices: Sequence[NDArray[np.int32]], rotation: Rotation
) -> list[NDArray[np.int32]]:
    """Return the matrices of the model whose latent is ``z @ rotation``. Unchanged ones are not copied."""
    folded = list(matrices)
    rotation = np.ascontiguousarray(rotation, np.int32)
    if rotation.tobytes() == IDENTITY.tobytes():
        return folded
    for layer in list_layers(model):
        if layer.reads_latent:
            source = np.ascontiguousarray(folded[layer.index], np.int32)
            folded[layer.index] = rotated = source.copy()
            _native.rotate_vectors(source[:LATENT_WIDTH], rotation, True, MASTER_LIMIT, rotated[:LATENT_WIDTH])
        if layer.writes_latent:
            source = np.ascontiguousarray(folded[layer.index], np.int32)
            folded[layer.index] = rotated = np.empty_like(source)
            _native.rotate_vectors(source, rotation, False, MASTER_LIMIT, rotated)
    return folded


def fold_rotation(model: ModelConfig, weights: NDArray[np.int32], rotation: Rotation) -> NDArray[np.int32]:
    """Return a copy of the flat ``weights`` whose latent is ``z @ rotation``."""
    return np.concatenate([layer.ravel() for layer in fold_layers(model, split_layers(model, weights), rotation)])
