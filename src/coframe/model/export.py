"""A revision as float32 safetensors. docs/formats/model.md specifies the file."""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from coframe.model.formats import ACTIVATION_BITS, WEIGHT_BITS, Int16Array, Int32Array, quantize_weights
from coframe.model.layout import list_layers, split_layers
from coframe.model.stem import FRAME_PROJECTION_SHIFT, Stem
from coframe.protocol.model_config import ModelConfig

EXPORT_FORMAT = "coframe world model 2"
ENCODER_EXPORT_FORMAT = "coframe world model 3"  # A reader of format 2 would take the embeddings for pixels.
MEAN_TENSOR_NAME = "stem.frame.mean"
FRAME_UNIT = 2.0 ** -(ACTIVATION_BITS + FRAME_PROJECTION_SHIFT)  # Of the frame and state projections.


def fold_frame_offset(tensors: Mapping[str, NDArray[Any]], offset: NDArray[np.floating]) -> dict[str, NDArray[Any]]:
    """Return a model that adds `offset` [feature] before its encoder, and subtracts it after its decoder.

    Only biases change, so the stem's features and the decoder's estimates of them stay those of the actual frames.
    """
    decoder_depth = sum(name.startswith("decoder.") and name.endswith(".bias") for name in tensors)
    increments = {
        "encoder.0.bias": tensors["encoder.0.weight"] @ offset.astype(np.float64),
        f"decoder.{decoder_depth - 1}.bias": -offset,
        MEAN_TENSOR_NAME: -offset,
    }
    return {**tensors, **{name: (tensors[name] + value).astype(np.float32) for name, value in increments.items()}}


def export_model(
    model: ModelConfig,
    stem: Stem,
    weights: Int32Array,
    metadata: Mapping[str, str],
    action_map: NDArray[np.float64] | None = None,
    mean_frame: Int16Array | None = None,
    frame_offset: Int16Array | None = None,
) -> bytes:
    """Return the stem and the forward weights. Each weight is [outputs, inputs], as in a PyTorch linear layer.

    `action_map` [action feature, action feature] is folded into the stem's action projection. `mean_frame` is
    the mean that `weights` expect of the features, and None if they were trained without centering. `frame_offset`,
    which needs it, gives a site's features that mean.
    """
    action_projection = stem.action_projection if action_map is None else stem.action_projection @ action_map
    tensors = {
        "stem.frame.weight": np.moveaxis(stem.frame_projection, -1, 0) * FRAME_UNIT,
        "stem.frame.bias": stem.frame_bias * FRAME_UNIT,
        "stem.action.center": stem.action_center,
        "stem.action.scale": stem.action_scale,
        "stem.action.weight": action_projection.T * 2.0**-ACTIVATION_BITS,
    }
    if stem.state is not None:
        tensors["stem.state.center"], tensors["stem.state.scale"] = stem.state.center, stem.state.scale
        tensors["stem.state.weight"] = stem.state.projection.T * FRAME_UNIT
    for layer, matrix in zip(list_layers(model), split_layers(model, weights), strict=True):
        values = quantize_weights(matrix) * np.float32(2.0**-WEIGHT_BITS)
        tensors[f"{layer.name}.weight"], tensors[f"{layer.name}.bias"] = values[:-1].T, values[-1]
    if mean_frame is not None:
        tensors[MEAN_TENSOR_NAME] = mean_frame * 2.0**-ACTIVATION_BITS
    if frame_offset is not None:
        tensors = fold_frame_offset(tensors, frame_offset * 2.0**-ACTIVATION_BITS)
    description = {
        "coframe_format": EXPORT_FORMAT,
        "activation": model.get_architecture().activation,
        "camera_count": str(stem.camera_count),
        "frame_stride": str(stem.frame_stride),
    }
    if stem.inputs is not None:
        description["inputs"] = msgspec.json.encode(stem.inputs).decode()
    arrays = {name: np.ascontiguousarray(tensor, np.float32) for name, tensor in tensors.items()}
    if stem.encoder is not None:
        arrays |= stem.encoder.to_tensors("stem.encoder.")
        description["coframe_format"] = ENCODER_EXPORT_FORMAT
    return safetensors.numpy.save(arrays, {**metadata, **description})
