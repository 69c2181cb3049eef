"""Build an ONNX encoder from the weights of a ResNet, as timm and torchvision name them. It needs no PyTorch."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.model.frame_encoder import EncoderError
from coframe.model.onnx_graph import GraphBuilder, Value, encode_frame_encoder

_BATCH_NORM_EPSILON = 1e-5

Tensors = Mapping[str, NDArray[Any]]


def _add_convolution(weights: Tensors, value: Value, name: str, norm_name: str, stride: int) -> Value:
    """Add the convolution `name` with the batch normalization `norm_name` folded into it."""
    kernel = weights[f"{name}.weight"]
    gain, offset, mean, variance = (
        weights[f"{norm_name}.{key}"].astype(np.float64) for key in ("weight", "bias", "running_mean", "running_var")
    )
    gain = gain / np.sqrt(variance + _BATCH_NORM_EPSILON)
    arrays = (array.astype(np.float32) for array in (kernel * gain[:, None, None, None], offset - mean * gain))
    return value.apply("Conv", *arrays, strides=[stride] * 2, pads=[kernel.shape[-1] // 2] * 4)


def _add_block(weights: Tensors, value: Value, name: str, stride: int) -> Value:
    depth, shortcut = 3 if f"{name}.conv3.weight" in weights else 2, value
    if f"{name}.downsample.0.weight" in weights:
        shortcut = _add_convolution(weights, value, f"{name}.downsample.0", f"{name}.downsample.1", stride)
    for index in range(1, depth + 1):  # The first 3 x 3 convolution has the stride.
        layer_stride = stride if index == depth - 1 else 1
        value = _add_convolution(weights, value, f"{name}.conv{index}", f"{name}.bn{index}", layer_stride)
        value = (value if index < depth else value + shortcut).apply("Relu")
    return value


def build_resnet_encoder(
    weights: Tensors, stage_count: int, mean: Sequence[float], deviation: Sequence[float]
) -> bytes:
    """Return a model that maps frames of any size to the feature maps after the first `stage_count` of 4 stages."""
    try:
        value = _add_convolution(weights, Value(GraphBuilder(), "frames"), "conv1", "bn1", 2).apply("Relu")
        value = value.apply("MaxPool", kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4)
        for stage in range(1, stage_count + 1):
            block_count = len({name.split(".")[1] for name in weights if name.startswith(f"layer{stage}.")})
            for index in range(max(1, block_count)):
                value = _add_block(weights, value, f"layer{stage}.{index}", 2 if stage > 1 and index == 0 else 1)
    except KeyError as error:
        raise EncoderError(f"the weights have no tensor {error}, expected a standard ResNet of timm") from error
    return encode_frame_encoder(value, "coframe resnet encoder", mean, deviation)
