"""An exported model as one ONNX file with its preprocessing. docs/formats/model.md specifies the inputs and outputs."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper

from coframe.model.export_arithmetic import ExportArithmetic, count_layers
from coframe.model.frame_encoder import EncoderError, parse_image_statistics, sanitize_model
from coframe.model.onnx_conversion import add_name_prefix, convert_sparse_initializers, get_opset_version, upgrade_opset
from coframe.model.onnx_graph import IR_VERSION, GraphBuilder, Value, encode_model
from coframe.model.stem import EMBEDDING_LEVEL_LIMIT, EncoderMap
from coframe.protocol.errors import CoframeError

PRODUCER_NAME = "coframe world model"
MAX_TENSOR_SIZE = 2_000_000_000  # A Protobuf message has at most 2 GiB.

Tensors = Mapping[str, NDArray[Any]]


class _OnnxBackend:
    def __init__(self, builder: GraphBuilder, tensors: Tensors) -> None:
        self._builder, self._tensors = builder, tensors

    def get_tensor(self, name: str) -> Value:
        return self._builder.add_constant(self._tensors[name]).cast(np.float64)

    def apply_weight(self, values: Value, name: str) -> Value:
        weight = self._tensors[name]
        return values @ self._builder.add_constant(weight.reshape(len(weight), -1).T).cast(np.float64)

    def mask_columns(self, values: Value, name: str) -> Value:
        return self._builder.add_node("Where", self._tensors[name] == 0, 0.0, values)

    def round_down(self, values: Value) -> Value:
        return values.apply("Floor")

    def round_to_even(self, values: Value) -> Value:
        return values.apply("Round")

    def clip_values(self, values: Value, limit: float) -> Value:
        return values.apply("Clip", -limit, limit)

    def compute_maximum(self, first: Value, second: Value) -> Value:
        return first.apply("Max", second)

    def join_columns(self, parts: Sequence[Value]) -> Value:
        return self._builder.add_node("Concat", *parts, axis=-1)


def _build_box_matrix(size: Value, box_count: int) -> Value:
    """Return the float32 matrix [box, index] that is 1 where an index is in a box of ``stem.resize_frames``."""
    boxes, indices = np.arange(box_count)[:, None], size.builder.add_node("Range", 0, size, 1)
    starts = size * boxes / box_count
    ends = (size * (boxes + 1) / box_count).apply("Max", starts + 1)
    return indices.apply("GreaterOrEqual", starts).apply("And", indices.apply("Less", ends)).cast(np.float32)


def _sum_boxes(maps: Value, size: Sequence[int]) -> tuple[Value, Value]:
    """Return the float64 box sums [batch, channel, *size] of float32 ``maps``, and the boxes' areas."""
    rows, columns = (_build_box_matrix(maps.get_size(axis), count) for axis, count in zip((2, 3), size, strict=True))
    columns = columns.apply("Transpose").cast(np.float64)
    areas = rows.cast(np.float64).apply("ReduceSum", [1]) * columns.apply("ReduceSum", [0])
    return (rows @ maps).cast(np.float64) @ columns, areas


def _resize_frames(frames: Value, frame_size: Sequence[int]) -> Value:
    """Map uint8 [batch, height, width, 3] to float64 [batch, 3, *frame_size]."""
    sums, areas = _sum_boxes(frames.apply("Transpose", perm=[0, 3, 1, 2]).cast(np.float32), frame_size)
    return ((sums + (areas / 2.0).apply("Floor")) / areas).apply("Floor")


def _flatten_maps(maps: Value) -> Value:
    return maps.apply("Transpose", perm=[0, 2, 3, 1]).apply("Flatten")


def _center_pixels(frames: Value, frame_size: Sequence[int]) -> Value:
    resized = _resize_frames(frames, frame_size)
    return _flatten_maps(resized - (resized.apply("ReduceSum", [2, 3]) / float(math.prod(frame_size))).apply("Floor"))


class _EmbeddedEncoder:
    """A pool's pretrained encoder as a part of the graph. It is checked as at a site, and is not run."""

    def __init__(self, encoder: EncoderMap) -> None:
        self._encoder = encoder
        model = onnx.load_model_from_string(sanitize_model(encoder.model.content))
        self.metadata = {item.key: item.value for item in model.metadata_props}
        self._statistics = parse_image_statistics(self.metadata)
        try:
            convert_sparse_initializers(model.graph)
            model = upgrade_opset(model)
            output_type = onnx.shape_inference.infer_shapes(model).graph.output[0].type.tensor_type
        except (
            RuntimeError,
            ValueError,
            IndexError,
            onnx.version_converter.ConvertError,
            onnx.shape_inference.InferenceError,
        ) as error:
            raise EncoderError(f"the pool's encoder cannot be part of an ONNX export: {error}") from error
        self.ir_version, self._output_rank = max(IR_VERSION, model.ir_version), len(output_type.shape.dim)
        if self._output_rank not in (2, 3, 4):
            raise EncoderError("the pool's encoder does not declare its output's rank, which an ONNX export needs")
        self.opset_version, self._graph = get_opset_version(model), model.graph
        add_name_prefix(self._graph, "encoder/")

    def _convert_to_maps(self, output: Value) -> Value:
        if self._output_rank != 3:
            return output if self._output_rank == 4 else output.apply("Unsqueeze", [2, 3])
        side = output.apply("Shape", start=1, end=2).cast(np.float64).apply("Sqrt").cast(np.int64)
        tokens = output.apply("Slice", side * side * -1, [np.iinfo(np.int64).max], [1])
        shape = output.builder.add_node("Concat", [0, 0], side, side, axis=0)
        return tokens.apply("Transpose", perm=[0, 2, 1]).apply("Reshape", shape)

    def _build_frame_graph(self, body: GraphBuilder) -> Any:
        """Return the graph from one normalized frame to its averaged maps. An encoder may take only a batch of 1."""
        graph, frame = self._graph, Value(body, body.create_name())
        constant_names = {tensor.name for tensor in graph.initializer}
        [input_name] = [item.name for item in graph.input if item.name not in constant_names]
        body.add_alias(frame.apply("Unsqueeze", [0]), input_name)
        body.nodes += graph.node
        body.initializers += graph.initializer
        # `Max` is a copy. Without one, ONNX Runtime's constant folding loses an output that an `If` yields.
        maps = self._convert_to_maps(Value(body, graph.output[0].name).cast(np.float32).apply("Max"))
        sums, areas = _sum_boxes(maps, self._encoder.center.shape[1:3])
        means = (sums / areas).apply("Squeeze", [0]).cast(np.float32)
        _, row_count, column_count, channel_count = self._encoder.center.shape
        return body.build_graph(
            [_describe_tensor(frame.name, (3, *self._encoder.frame_size))],
            [_describe_tensor(means.name, (channel_count, row_count, column_count))],
        )

    def compute_maps(self, frames: Value) -> Value:
        """Map normalized float32 [frame, 3, height, width] to [frame, channel, row, column]."""
        return frames.apply("Scan", body=self._build_frame_graph(frames.builder.create_subgraph()), num_scan_inputs=1)

    def compute_levels(self, cameras: Sequence[Value]) -> Value:
        encoder, builder, (mean, deviation) = self._encoder, cameras[0].builder, self._statistics
        frames = builder.add_node("Concat", *(_resize_frames(item, encoder.frame_size) for item in cameras), axis=0)
        maps = self.compute_maps((frames.cast(np.float32) - mean) / deviation)
        by_camera = _flatten_maps(maps).apply("Reshape", [len(cameras), -1, encoder.center[0].size])
        embeddings = by_camera.apply("Transpose", perm=[1, 0, 2]).apply("Flatten")
        levels = ((embeddings - encoder.center.ravel()) * encoder.scale).apply("Round").cast(np.float64)
        return levels.apply("Clip", -float(EMBEDDING_LEVEL_LIMIT), float(EMBEDDING_LEVEL_LIMIT))


def _describe_tensor(name: str, shape: Sequence[int | str] | None) -> Any:
    return helper.make_tensor_value_info(name, TensorProto.FLOAT, shape)


class _ExportGraph:
    """Every input is optional, so that one session serves each part of the model by itself."""

    def __init__(self, tensors: Tensors, metadata: Mapping[str, str]) -> None:
        self._tensors, self._metadata, self._builder = tensors, metadata, GraphBuilder()
        self._inputs: list[Any] = []
        self._outputs: list[Any] = []
        has_encoder = "stem.encoder.model" in tensors
        self.encoder = _EmbeddedEncoder(EncoderMap.from_tensors(tensors, "stem.encoder.")) if has_encoder else None
        camera_count = int(metadata["camera_count"])
        self._camera_names = ["frames"] if camera_count == 1 else [f"frames_{index}" for index in range(camera_count)]

    def _add_input(self, name: str, element_type: int, shape: Sequence[int | str]) -> None:
        optional_type = helper.make_optional_type_proto(helper.make_tensor_type_proto(element_type, shape))
        self._inputs.append(helper.make_value_info(name, optional_type))

    def _add_branch(
        self, input_name: str, widths: Mapping[str, int], compute: Callable[[GraphBuilder], Sequence[Value]]
    ) -> None:
        """Add the outputs ``widths``. They have no rows if the input ``input_name`` is absent."""
        present, absent = self._builder.create_subgraph(), self._builder.create_subgraph()
        empty = [absent.add_node("Identity", np.empty((0, width), np.float32)) for width in widths.values()]
        then_branch, else_branch = (
            builder.build_graph([], [_describe_tensor(value.cast(np.float32).name, None) for value in values])
            for builder, values in ((present, compute(present)), (absent, empty))
        )
        condition = Value(self._builder, input_name).apply("OptionalHasElement").name
        branches = {"then_branch": then_branch, "else_branch": else_branch}
        self._builder.nodes.append(helper.make_node("If", [condition], list(widths), **branches))
        self._outputs += [_describe_tensor(name, [f"{input_name}_count", width]) for name, width in widths.items()]

    def _create_arithmetic(self, builder: GraphBuilder) -> ExportArithmetic:
        return ExportArithmetic(_OnnxBackend(builder, self._tensors), self._tensors, self._metadata["activation"])

    def _encode_frames(self, builder: GraphBuilder) -> list[Value]:
        cameras = [Value(builder, name).apply("OptionalGetElement") for name in self._camera_names]
        if self.encoder is None:
            _, row_count, width, _ = self._tensors["stem.frame.weight"].shape
            parts = (_center_pixels(camera, (row_count // len(cameras), width)) for camera in cameras)
            pixels = builder.add_node("Concat", *parts, axis=1)
        else:
            pixels = self.encoder.compute_levels(cameras)
        arithmetic, has_state = self._create_arithmetic(builder), "stem.state.center" in self._tensors
        features = arithmetic.compute_features(pixels, _read_vectors(builder, "states") if has_state else None)
        return [arithmetic.run_layers("encoder", features), features]

    def _predict_step(self, builder: GraphBuilder) -> list[Value]:
        latents, actions = _read_vectors(builder, "latents"), _read_vectors(builder, "actions")
        rows = latents.apply("Expand", actions.apply("Shape", end=1).apply("Concat", [1], axis=0))
        return [self._create_arithmetic(builder).predict_step(rows, actions)]

    def _decode_latents(self, builder: GraphBuilder) -> list[Value]:
        return [self._create_arithmetic(builder).run_layers("decoder", _read_vectors(builder, "latents_to_decode"))]

    def build_graph(self) -> Any:
        tensors = self._tensors
        latent_width = len(tensors[f"encoder.{count_layers(tensors, 'encoder') - 1}.bias"])
        feature_width, first_camera = len(tensors["stem.frame.bias"]), self._camera_names[0]
        for name in self._camera_names:
            self._add_input(name, TensorProto.UINT8, [f"{first_camera}_count", f"{name}_height", f"{name}_width", 3])
        if "stem.state.center" in tensors:
            self._add_input("states", TensorProto.FLOAT, [f"{first_camera}_count", len(tensors["stem.state.center"])])
        self._add_branch(
            first_camera, {"encoded_latents": latent_width, "features": feature_width}, self._encode_frames
        )
        self._add_input("latents", TensorProto.FLOAT, ["latents_count", latent_width])
        self._add_input("actions", TensorProto.FLOAT, ["actions_count", len(tensors["stem.action.center"])])
        self._add_branch("actions", {"next_latents": latent_width}, self._predict_step)
        if count_layers(tensors, "decoder"):
            self._add_input("latents_to_decode", TensorProto.FLOAT, ["latents_to_decode_count", latent_width])
            self._add_branch("latents_to_decode", {"decoded_features": feature_width}, self._decode_latents)
        return self._builder.build_graph(self._inputs, self._outputs)


def _read_vectors(builder: GraphBuilder, name: str) -> Value:
    return Value(builder, name).apply("OptionalGetElement").cast(np.float64)


def encode_embedded_encoder(encoder: EncoderMap) -> bytes:
    """Return the encoder's subgraph of an export as a model for ``FrameEncoder``, with which it can be checked."""
    embedded, builder = _EmbeddedEncoder(encoder), GraphBuilder()
    maps = embedded.compute_maps(Value(builder, "frames"))
    graph = builder.build_graph(
        [_describe_tensor("frames", ["batch", 3, *encoder.frame_size])], [_describe_tensor(maps.name, None)]
    )
    return encode_model(graph, PRODUCER_NAME, embedded.metadata, embedded.opset_version, embedded.ir_version)


def encode_onnx_export(tensors: Tensors, metadata: Mapping[str, str]) -> bytes:
    """Take the tensors and the metadata of a safetensors export. Equal arguments give equal bytes."""
    if (size := sum(tensor.nbytes for tensor in tensors.values())) > MAX_TENSOR_SIZE:
        raise CoframeError(f"the model has {size:,} bytes, but an ONNX export holds at most {MAX_TENSOR_SIZE:,}")
    graph = _ExportGraph(tensors, metadata)
    versions = () if graph.encoder is None else (graph.encoder.opset_version, graph.encoder.ir_version)
    return encode_model(graph.build_graph(), PRODUCER_NAME, metadata, *versions)
