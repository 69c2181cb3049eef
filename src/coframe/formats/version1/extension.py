"""Extends a version 1 model by a decoder. Zero features pad its feature width to the multiple that a decoder needs."""

import dataclasses
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.model.data import Episodes
from coframe.model.formats import Int32Array, ShapeError
from coframe.model.layout import get_layer_shapes, initialize_weights, split_layers
from coframe.model.stem import Stem
from coframe.protocol.model_config import HIDDEN_WIDTH_MULTIPLE, Architecture, ModelConfig

_Scalar = TypeVar("_Scalar", bound=np.generic)


def _pad_features(array: NDArray[_Scalar], model: ModelConfig) -> NDArray[_Scalar]:
    return np.pad(array, [(0, 0)] * (array.ndim - 1) + [(0, model.feature_width - array.shape[-1])])


def extend_model(model: ModelConfig) -> ModelConfig:
    feature_width = -(-model.feature_width // HIDDEN_WIDTH_MULTIPLE) * HIDDEN_WIDTH_MULTIPLE
    return replace(model, feature_width=feature_width, architecture=Architecture())


def extend_stem(stem: Stem, model: ModelConfig) -> Stem:
    return dataclasses.replace(
        stem,
        frame_projection=_pad_features(stem.frame_projection, model),
        frame_bias=_pad_features(stem.frame_bias, model),
    )


def extend_episodes(episodes: Episodes, model: ModelConfig) -> Episodes:
    return Episodes(_pad_features(episodes.frame_features, model), episodes.action_features)


def extend_weights(weights: Int32Array, old_model: ModelConfig, model: ModelConfig) -> Int32Array:
    """Return `weights` in the layout of `model`. The decoder and the padded features' rows take initial values."""
    old_shapes, shapes = get_layer_shapes(old_model), get_layer_shapes(model)
    if shapes[1 : len(old_shapes)] != old_shapes[1:] or model.feature_width < old_model.feature_width:
        raise ShapeError(f"the new model has layers of shapes {shapes}, expected {old_shapes} and then a decoder")
    extended = initialize_weights(model, 0)
    for source, target in zip(split_layers(old_model, weights), split_layers(model, extended), strict=False):
        target[: len(source) - 1], target[-1] = source[:-1], source[-1]
    return extended
