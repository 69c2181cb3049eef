"""Builds ONNX graphs from expressions, for the converted encoders and for exports."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from onnx import TensorProto, helper, numpy_helper

OPSET_VERSION, IR_VERSION = 17, 8


class GraphBuilder:
    def __init__(self, counter: Iterator[int] | None = None) -> None:
        self._counter = counter or itertools.count()
        self.nodes: list[Any] = []
        self.initializers: list[Any] = []

    def create_subgraph(self) -> "GraphBuilder":
        return GraphBuilder(self._counter)

    def create_name(self) -> str:
        return f"value_{next(self._counter)}"

    def add_constant(self, values: ArrayLike, dtype: type[np.generic] | None = None) -> "Value":
        self.initializers.append(numpy_helper.from_array(np.asarray(values, dtype), name := self.create_name()))
        return Value(self, name)

    def add_node(self, operator: str, *inputs: "Value | ArrayLike", **attributes: Any) -> "Value":
        """An input that is no `Value` becomes a constant: an int becomes int64, and a float becomes float64."""
        names = [(item if isinstance(item, Value) else self.add_constant(item)).name for item in inputs]
        self.nodes.append(helper.make_node(operator, names, [name := self.create_name()], **attributes))
        return Value(self, name)

    def add_alias(self, value: "Value", name: str) -> None:
        self.nodes.append(helper.make_node("Identity", [value.name], [name]))

    def build_graph(self, inputs: Sequence[Any], outputs: Sequence[Any]) -> Any:
        return helper.make_graph(self.nodes, self.create_name(), inputs, outputs, self.initializers)


@dataclass(frozen=True)
class Value:
    """A tensor in a graph. Each operator adds a node."""

    builder: GraphBuilder
    name: str

    def apply(self, operator: str, *others: "Value | ArrayLike", **attributes: Any) -> "Value":
        return self.builder.add_node(operator, self, *others, **attributes)

    def cast(self, dtype: type[np.generic]) -> "Value":
        return self.apply("Cast", to=helper.np_dtype_to_tensor_dtype(np.dtype(dtype)))

    def get_size(self, axis: int) -> "Value":
        """Return the int64 scalar size of `axis`."""
        return self.apply("Shape").apply("Gather", axis)

    def __add__(self, other: "Value | ArrayLike") -> "Value":
        return self.apply("Add", other)

    def __sub__(self, other: "Value | ArrayLike") -> "Value":
        return self.apply("Sub", other)

    def __mul__(self, other: "Value | ArrayLike") -> "Value":
        return self.apply("Mul", other)

    def __truediv__(self, other: "Value | ArrayLike") -> "Value":
        """Integers divide toward zero."""
        return self.apply("Div", other)

    def __matmul__(self, other: "Value | ArrayLike") -> "Value":
        return self.apply("MatMul", other)


def encode_model(
    graph: Any,
    producer_name: str,
    metadata: Mapping[str, str],
    opset_version: int = OPSET_VERSION,
    ir_version: int = IR_VERSION,
) -> bytes:
    opsets = [helper.make_opsetid("", opset_version)]
    model = helper.make_model(graph, opset_imports=opsets, ir_version=ir_version, producer_name=producer_name)
    helper.set_model_props(model, dict(sorted(metadata.items())))
    return bytes(model.SerializeToString())


def encode_frame_encoder(maps: Value, producer_name: str, mean: Sequence[float], deviation: Sequence[float]) -> bytes:
    """Return the model from the input `frames` to `maps`, with the interface of docs/formats/stem.md."""
    frames = helper.make_tensor_value_info("frames", TensorProto.FLOAT, ["batch", 3, "height", "width"])
    output = helper.make_tensor_value_info(maps.name, TensorProto.FLOAT, ["batch", "channels", "rows", "columns"])
    statistics = {"image_mean": ",".join(map(str, mean)), "image_std": ",".join(map(str, deviation))}
    return encode_model(maps.builder.build_graph([frames], [output]), producer_name, statistics)
