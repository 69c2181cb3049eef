"""Build an ONNX encoder from the weights of a ResNet, as timm and torchvision name them. It needs no PyTorch."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

from coframe.model.frame_encoder import EncoderError

PRODUCER_NAME = "coframe resnet encoder"
_OPSET_VERSION, _IR_VERSION = 17, 8
_BATCH_NORM_EPSILON = 1e-5


class _GraphBuilder:
    def __init__(self, weights: Mapping[str, NDArray[Any]]) -> None:
        self._weights = weights
        self.nodes: list[Any] = []
        self.initializers: list[Any] = []

    def add_node(self, operator: str, *inputs: str, **attributes: Any) -> str:
        self.nodes.append(helper.make_node(operator, inputs, [output := f"value_{len(self.nodes)}"], **attributes))
        return output

    def add_convolution(self, value: str, name: str, norm_name: str, stride: int) -> str:
        """Add the convolution `name` with the batch normalization `norm_name` folded into it."""
        kernel = self._weights[f"{name}.weight"]
        gain, offset, mean, variance = (
            self._weights[f"{norm_name}.{key}"].astype(np.float64)
            for key in ("weight", "bias", "running_mean", "running_var")
        )
        gain = gain / np.sqrt(variance + _BATCH_NORM_EPSILON)
        arrays = {f"{name}.weight": kernel * gain[:, None, None, None], f"{name}.bias": offset - mean * gain}
        self.initializers += [numpy_helper.from_array(array.astype(np.float32), key) for key, array in arrays.items()]
        return self.add_node("Conv", value, *arrays, strides=[stride] * 2, pads=[kernel.shape[-1] // 2] * 4)

    def add_block(self, value: str, name: str, stride: int) -> str:
        depth, shortcut = 3 if f"{name}.conv3.weight" in self._weights else 2, value
        if f"{name}.downsample.0.weight" in self._weights:
            shortcut = self.add_convolution(value, f"{name}.downsample.0", f"{name}.downsample.1", stride)
        for index in range(1, depth + 1):  # The first 3 x 3 convolution has the stride.
            layer_stride = stride if index == depth - 1 else 1
            value = self.add_convolution(value, f"{name}.conv{index}", f"{name}.bn{index}", layer_stride)
            value = self.add_node("Relu", value if index < depth else self.add_node("Add", value, shortcut))
        return value


def build_resnet_encoder(
    weights: Mapping[str, NDArray[Any]], stage_count: int, mean: Sequence[float], deviation: Sequence[float]
) -> bytes:
    """Return a model that maps frames of any size to the feature maps after the first `stage_count` of 4 stages."""
    builder = _GraphBuilder(weights)
    try:
        value = builder.add_node("Relu", builder.add_convolution("frames", "conv1", "bn1", 2))
        value = builder.add_node("MaxPool", value, kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4)
        for stage in range(1, stage_count + 1):
            block_count = len({name.split(".")[1] for name in weights if name.startswith(f"layer{stage}.")})
            for index in range(max(1, block_count)):
                value = builder.add_block(value, f"layer{stage}.{index}", 2 if stage > 1 and index == 0 else 1)
    except KeyError as error:
        raise EncoderError(f"the weights have no tensor {error}, expected a standard ResNet of timm") from error
    frames = helper.make_tensor_value_info("frames", TensorProto.FLOAT, ["batch", 3, "height", "width"])
    maps = helper.make_tensor_value_info(value, TensorProto.FLOAT, ["batch", "channels", "rows", "columns"])
    model = helper.make_model(
        helper.make_graph(builder.nodes, "resnet", [frames], [maps], builder.initializers),
        opset_imports=[helper.make_opsetid("", _OPSET_VERSION)],
        ir_version=_IR_VERSION,
        producer_name=PRODUCER_NAME,
    )
    statistics = {"image_mean": mean, "image_std": deviation}
    helper.set_model_props(model, {key: ",".join(map(str, values)) for key, values in statistics.items()})
    return bytes(model.SerializeToString())
