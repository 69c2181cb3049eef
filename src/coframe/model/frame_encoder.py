"""A frozen pretrained vision encoder: an ONNX model on ONNX Runtime. docs/formats/stem.md specifies its interface.

Only `pool init`, sites and the Python API run it, and only they need the packages that `load` imports.
"""

import math
import os
from collections.abc import Iterator, Mapping
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.protocol.errors import CoframeError

MAX_ENCODER_SIZE = 512 << 20
MAX_INPUT_SIDE = 1024
MAX_CHANNEL_COUNT = 4096
DEFAULT_INPUT_SIZE = (224, 224)
INSTALLATION_ADVICE = "run pip install '.[encoder]' in the Coframe checkout"

_IMAGENET_STATISTICS = {"image_mean": "0.485,0.456,0.406", "image_std": "0.229,0.224,0.225"}
# The list of available providers also has one that sends the inputs to a remote service.
_GPU_PROVIDERS = tuple(f"{name}ExecutionProvider" for name in ("CUDA", "MIGraphX", "ROCM"))
_STANDARD_DOMAINS = ("", "ai.onnx")
_REFUSED_OPERATORS = ("Bernoulli", "Loop", "Multinomial", "Random")  # By prefix. They are random, or may never end.
_GPU_BATCH_SIZE = 32  # On a CPU, single frames are as fast as batches, and take less memory.
_MAX_LEADING_TOKEN_COUNT = 8


class EncoderError(CoframeError):
    """An ONNX model is unsafe to run, or is not an image encoder."""


def iterate_messages(message: Any) -> Iterator[Any]:
    """Yield `message` and every Protobuf message within it, which covers subgraphs, attributes and functions."""
    yield message
    for field, value in message.ListFields():
        if field.message_type is not None:
            for child in [value] if hasattr(value, "ListFields") else value:
                yield from iterate_messages(child)


def sanitize_model(content: bytes) -> bytes:
    """Return a model that has only the checked fields. Raises `EncoderError` unless it is standard and complete."""
    import onnx
    from google.protobuf.message import DecodeError

    if len(content) > MAX_ENCODER_SIZE:
        raise EncoderError(f"the encoder is larger than the limit of {MAX_ENCODER_SIZE:,} bytes")
    try:
        model = onnx.load_model_from_string(content)
    except DecodeError as error:
        raise EncoderError(f"the encoder is not an ONNX model: {error}") from error
    model.DiscardUnknownFields()
    for message in iterate_messages(model):
        if isinstance(message, onnx.TensorProto) and (message.external_data or message.data_location):
            raise EncoderError(f"the encoder's tensor {message.name!r} is in an external file, expected a single file")
        if isinstance(message, onnx.NodeProto):
            if message.domain not in _STANDARD_DOMAINS or not onnx.defs.has(message.op_type):
                name = f"{message.domain}.{message.op_type}".lstrip(".")
                raise EncoderError(f"the encoder has the custom operator {name!r}, expected only standard operators")
            if message.op_type.startswith(_REFUSED_OPERATORS):
                raise EncoderError(f"the encoder has the operator {message.op_type}, expected no loop or random value")
            if message.op_type == "Dropout":
                del message.input[2:]  # With its input `training_mode`, it would be random.
    return bytes(model.SerializeToString())


def _create_session(content: bytes, thread_count: int) -> Any:
    os.environ["ORT_DISABLE_TELEMETRY"] = "1"  # Official builds otherwise report to their vendor from the import on.
    try:
        import onnxruntime

        content = sanitize_model(content)
    except ModuleNotFoundError as error:
        raise EncoderError(f"a pretrained encoder needs the package {error.name}; {INSTALLATION_ADVICE}") from error
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = thread_count, 4
    options.add_session_config_entry("session.load_model_format", "ONNX")  # No detection of the unchecked ORT format.
    providers = [name for name in _GPU_PROVIDERS if name in onnxruntime.get_available_providers()]
    try:
        return onnxruntime.InferenceSession(content, options, [*providers, "CPUExecutionProvider"])
    except Exception as error:  # Its exception types have no common base.
        raise EncoderError(f"ONNX Runtime cannot load the encoder: {error}") from error


def _convert_to_grid(output: NDArray[Any]) -> NDArray[Any]:
    """Return [frame, row, column, channel] for feature maps, for tokens, or for vectors."""
    if output.ndim == 4:
        return output.transpose(0, 2, 3, 1)
    if output.ndim == 2:
        return output[:, None, None]
    side = math.isqrt(output.shape[1]) if output.ndim == 3 else 0
    if side == 0 or output.shape[1] - side**2 > _MAX_LEADING_TOKEN_COUNT:
        raise EncoderError(
            f"the encoder's output has shape {output.shape}, expected (batch, channels, height, width), "
            "(batch, channels), or (batch, tokens, channels) whose last tokens form a square"
        )
    return output[:, -(side**2) :].reshape(len(output), side, side, -1)


def _average_cells(grid: NDArray[Any], max_side: int) -> NDArray[np.float32]:
    grid = grid.astype(np.float32)
    for axis in (1, 2):
        side = min(max_side, grid.shape[axis])
        edges = np.arange(side + 1) * grid.shape[axis] // side
        counts = np.diff(edges).astype(np.float32).reshape(-1, *[1] * (3 - axis))
        grid = np.add.reduceat(grid, edges[:-1], axis) / counts
    return grid


def parse_image_statistics(metadata: Mapping[str, str]) -> NDArray[np.float32]:
    """Return the mean and the deviation of a model's input, each [3, 1, 1] and in pixel values."""
    texts = [metadata.get(key, default) for key, default in _IMAGENET_STATISTICS.items()]
    try:
        return 255 * np.array([text.split(",") for text in texts], np.float32).reshape(2, 3, 1, 1)
    except ValueError as error:
        raise EncoderError(f"the encoder's image_mean and image_std are {texts}, expected 3 numbers each") from error


class _Runtime(NamedTuple):
    session: Any
    input_shape: list[int | None]  # None for an axis of any size.
    mean: NDArray[np.float32]  # [3, 1, 1], in pixel values
    deviation: NDArray[np.float32]


class FrameEncoder:
    """Several threads may use it at once. Each call runs on `thread_count` threads; 0 means one for each core."""

    def __init__(self, content: bytes, thread_count: int = 1) -> None:
        self.content, self._thread_count = content, thread_count

    @classmethod
    def from_file(cls, path: Path) -> "FrameEncoder":
        """Read, check and load a model."""
        with path.open("rb") as file:
            encoder = cls(file.read(MAX_ENCODER_SIZE + 1))
        encoder.load()
        return encoder

    def __reduce__(self) -> tuple[type["FrameEncoder"], tuple[bytes, int]]:
        return FrameEncoder, (self.content, self._thread_count)

    @cached_property
    def _runtime(self) -> _Runtime:
        session = _create_session(self.content, self._thread_count)
        inputs = [(item.type, item.shape) for item in session.get_inputs()]
        shape = [size if isinstance(size, int) else None for size in inputs[0][1]] if len(inputs) == 1 else []
        if len(shape) != 4 or inputs[0][0] != "tensor(float)" or shape[0] not in (1, None) or shape[1] not in (3, None):
            raise EncoderError(f"the encoder's inputs are {inputs}, expected one of float (batch, 3, height, width)")
        return _Runtime(session, shape, *parse_image_statistics(session.get_modelmeta().custom_metadata_map))

    def load(self) -> str:
        """Check and load the model, and return the name of the execution provider. Raises `EncoderError`."""
        return str(self._runtime.session.get_providers()[0])

    def choose_input_size(self, requested: tuple[int, int] | None) -> tuple[int, int]:
        """Return the model's own (height, width), or `requested` if the model takes any."""
        fixed_sides, default = self._runtime.input_shape[2:], requested or DEFAULT_INPUT_SIZE
        size = fixed_sides[0] or default[0], fixed_sides[1] or default[1]
        if requested not in (None, size):
            raise EncoderError(f"`frame_size` is {requested}, but the encoder takes only {size}")
        if max(size) > MAX_INPUT_SIDE:
            raise EncoderError(f"the encoder takes frames of size {size}, expected at most {MAX_INPUT_SIDE} a side")
        return size

    def embed_frames(self, frames: NDArray[np.uint8], max_side: int) -> NDArray[np.float32]:
        """Map [frame, height, width, 3] of the input size to [frame, row, column, channel], averaged to `max_side`."""
        session, input_shape, mean, deviation = self._runtime
        has_gpu, grids = session.get_providers()[0] in _GPU_PROVIDERS, []
        batch_size = input_shape[0] or (_GPU_BATCH_SIZE if has_gpu else 1)
        for start in range(0, len(frames), batch_size):
            batch = (np.ascontiguousarray(frames[start : start + batch_size].transpose(0, 3, 1, 2)) - mean) / deviation
            try:
                [output] = session.run([session.get_outputs()[0].name], {session.get_inputs()[0].name: batch})
            except Exception as error:
                raise EncoderError(f"the encoder fails on an input of shape {batch.shape}: {error}") from error
            grid = _average_cells(_convert_to_grid(np.asarray(output)), max_side)
            if len(grid) != len(batch) or not 0 < grid.shape[-1] <= MAX_CHANNEL_COUNT:
                raise EncoderError(
                    f"the encoder's output has shape {output.shape}, expected a batch of {len(batch)} "
                    f"with 1 to {MAX_CHANNEL_COUNT} channels"
                )
            if not np.isfinite(grid).all():
                raise EncoderError("the encoder's output has NaN or infinity, expected finite values")
            grids.append(grid)
        return np.concatenate(grids)
