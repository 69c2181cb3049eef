"""The frozen public stem: camera frames, robot states and actions to Q10 features."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from coframe.model import _native
from coframe.model.formats import STEM_LIMIT, Int16Array, Int32Array, ShapeError, check_shape, shift_right
from coframe.model.frame_encoder import MAX_INPUT_SIDE, FrameEncoder
from coframe.model.inputs import InputSpecification
from coframe.model.kernels import multiply_matrices

# A centered pixel is below 2**8 in magnitude; honest projections keep the int32 accumulator below 2**30.
FRAME_PROJECTION_SHIFT = 8
ACTION_LEVEL_LIMIT = 127
EMBEDDING_LEVEL_LIMIT = 255  # As for a centered pixel.
_REQUIRED_TENSORS = ("frame_projection", "frame_bias", "action_center", "action_scale", "action_projection")

CameraFrames = NDArray[np.uint8] | Sequence[NDArray[np.uint8]]
"""RGB frames [..., H, W, 3] of one camera, or a list with one such array for each camera."""


def resize_frames(frames: NDArray[np.uint8], height: int, width: int) -> NDArray[np.uint8]:
    """Resize [..., H, W, 3] frames to [..., height, width, 3] by the rounded mean of each box of pixels."""
    if frames.ndim < 3 or frames.shape[-1] != 3 or frames.dtype != np.uint8 or 0 in frames.shape[-3:]:
        raise ShapeError(f"frames are {frames.dtype} with shape {frames.shape}, expected uint8 (..., height, width, 3)")
    if frames.shape[-3:-1] == (height, width):
        return frames
    batch = np.ascontiguousarray(frames).reshape(-1, *frames.shape[-3:])
    _native.resize_frames(batch, resized := np.empty((len(batch), height, width, 3), np.uint8))
    return resized.reshape(*frames.shape[:-3], height, width, 3)


def center_pixels(frames: NDArray[np.uint8]) -> Int16Array:
    """Subtract each channel's integer mean from [..., H, W, 3] frames. Return one row per frame."""
    pixel_count = frames.shape[-3] * frames.shape[-2]
    pixels = frames.reshape(-1, pixel_count, 3).astype(np.int16)
    means = np.einsum("fpc->fc", pixels, dtype=np.int32) // pixel_count
    centered: Int16Array = pixels.reshape(-1, 3 * pixel_count) - np.tile(means.astype(np.int16), pixel_count)
    return centered


def _resize_cameras(frames: CameraFrames, camera_count: int, frame_size: tuple[int, int]) -> list[NDArray[np.uint8]]:
    cameras = [frames] if isinstance(frames, np.ndarray) else frames
    if len(cameras) != camera_count:
        raise ShapeError(f"frames are given for {len(cameras)} cameras, expected a list of {camera_count} arrays")
    resized = [resize_frames(camera, *frame_size) for camera in cameras]
    for index, camera in enumerate(resized):
        check_shape(f"resized camera {index}", camera, resized[0].shape)
    return resized


def prepare_pixels(frames: CameraFrames, camera_count: int, frame_size: tuple[int, int]) -> Int16Array:
    """Resize and center each camera's frames. Return [..., camera_count * height * width * 3]."""
    resized = _resize_cameras(frames, camera_count, frame_size)
    pixels = np.concatenate([center_pixels(camera) for camera in resized], axis=1)
    return pixels.reshape(*resized[0].shape[:-3], pixels.shape[1])


class EncoderMap(NamedTuple):
    """A pretrained encoder, whose output takes the pixels' role in the frame projection."""

    model: FrameEncoder
    frame_size: tuple[int, int]
    center: NDArray[np.float32]  # [camera, row, column, channel]
    scale: NDArray[np.float32]  # [1]; maps the usual range of an output to +-255

    def quantize_embeddings(self, embeddings: NDArray[np.floating]) -> Int16Array:
        """Map [frame, camera, row, column, channel] to one row of levels for each frame."""
        check_shape("the encoder's output", embeddings, (len(embeddings), *self.center.shape))
        levels = np.rint((embeddings - self.center) * self.scale).clip(-EMBEDDING_LEVEL_LIMIT, EMBEDDING_LEVEL_LIMIT)
        return np.asarray(levels, np.int16).reshape(len(embeddings), self.center.size)

    def compute_levels(self, frames: CameraFrames) -> Int16Array:
        """Return [..., camera_count * row * column * channel]."""
        cameras = _resize_cameras(frames, len(self.center), self.frame_size)
        batches, side = [camera.reshape(-1, *self.frame_size, 3) for camera in cameras], max(self.center.shape[1:3])
        embeddings = np.empty((len(batches[0]), *self.center.shape), np.float32)
        if len(embeddings):
            embeddings = np.stack([self.model.embed_frames(batch, side) for batch in batches], axis=1)
        return self.quantize_embeddings(embeddings).reshape(*cameras[0].shape[:-3], self.center.size)

    def to_tensors(self, prefix: str) -> dict[str, NDArray[Any]]:
        content = np.frombuffer(self.model.content, np.uint8)
        arrays: list[NDArray[Any]] = [content, np.array(self.frame_size), self.center, self.scale]
        return {prefix + name: array for name, array in zip(self._fields, arrays, strict=True)}

    @classmethod
    def from_tensors(cls, tensors: Mapping[str, NDArray[Any]], prefix: str, thread_count: int = 1) -> "EncoderMap":
        model, frame_size, center, scale = (tensors[prefix + name] for name in cls._fields)
        if frame_size.shape != (2,) or not all(0 < side <= MAX_INPUT_SIDE for side in frame_size):
            raise ShapeError(f"the encoder's frame_size is {frame_size}, expected 2 sides of 1 to {MAX_INPUT_SIDE}")
        return cls(FrameEncoder(model.tobytes(), thread_count), (int(frame_size[0]), int(frame_size[1])), center, scale)


def quantize_actions(
    values: NDArray[np.number], center: NDArray[np.float32], scale: NDArray[np.float32], name: str = "actions"
) -> Int16Array:
    """Return round((values - center) * scale), clipped to +-ACTION_LEVEL_LIMIT. States use the same levels."""
    check_shape(name, values, (*values.shape[:-1], len(center)))
    if not np.isfinite(values).all():
        raise ShapeError(f"{name} contain NaN or infinity, expected finite values")
    levels = np.rint((values.astype(np.float64) - center) * scale)
    return np.asarray(levels.clip(-ACTION_LEVEL_LIMIT, ACTION_LEVEL_LIMIT), np.int16)


class StateMap(NamedTuple):
    """The contribution of the robot's state vector to the frame features."""

    center: NDArray[np.float32]  # [state]
    scale: NDArray[np.float32]  # [state]; maps the usual range of a value to +-127
    projection: Int16Array  # [state, feature]; the product is added before FRAME_PROJECTION_SHIFT


@dataclass(frozen=True)
class Stem:
    """An affine map for observations (pixels or embeddings, and state) and another for actions. Both clip to +-2.0."""

    frame_projection: Int16Array  # [camera_count * height, width, channel, feature]
    frame_bias: Int32Array  # [feature], added before FRAME_PROJECTION_SHIFT
    action_center: NDArray[np.float32]  # [action]
    action_scale: NDArray[np.float32]  # [action]; maps the usual range of an action to +-127
    action_projection: Int16Array  # [action, action feature]
    frame_stride: int = 1  # One model step spans this many frames of the public logs.
    camera_count: int = 1
    state: StateMap | None = None
    inputs: InputSpecification | None = None  # None in version 1 pools and for the synthetic warehouse.
    encoder: EncoderMap | None = None

    def __post_init__(self) -> None:
        height, width, channel_count = (*self.frame_size, 3) if self.encoder is None else self.encoder.center.shape[1:]
        expected_shape = (self.camera_count * height, width, channel_count, self.feature_width)
        check_shape("frame_projection", self.frame_projection, expected_shape)
        check_shape("action_scale", self.action_scale, (self.action_width,))
        check_shape("action_projection", self.action_projection, (self.action_width, self.action_feature_width))
        if self.state is not None:
            check_shape("state_scale", self.state.scale, (self.state_width,))
            check_shape("state_projection", self.state.projection, (self.state_width, self.feature_width))
        if self.inputs is not None:
            actual = len(self.inputs.cameras), len(self.inputs.actions), len(self.inputs.states)
            if actual != (expected := (self.camera_count, self.action_width, self.state_width)):
                raise ShapeError(f"inputs list {actual} cameras, actions and states, expected {expected}")

    @property
    def frame_size(self) -> tuple[int, int]:
        """The (height, width) to which each camera's frames are resized."""
        if self.encoder is not None:
            return self.encoder.frame_size
        return self.frame_projection.shape[0] // self.camera_count, self.frame_projection.shape[1]

    @property
    def image_mask(self) -> NDArray[np.bool_]:
        """Whether each feature shows the frames. The others show the state."""
        return np.asarray(self.frame_projection.any(axis=(0, 1, 2)))

    @property
    def state_width(self) -> int:
        return 0 if self.state is None else len(self.state.center)

    @property
    def feature_width(self) -> int:
        return len(self.frame_bias)

    @property
    def action_width(self) -> int:
        return len(self.action_center)

    @property
    def action_feature_width(self) -> int:
        return int(self.action_projection.shape[-1])

    def compute_frame_features(self, frames: CameraFrames, states: NDArray[np.number] | None = None) -> Int16Array:
        """Map frames of any size, and `states` [..., state] if the stem has a state, to [..., feature]."""
        if self.encoder is not None:
            return self.project_observations(self.encoder.compute_levels(frames), states)
        return self.project_observations(prepare_pixels(frames, self.camera_count, self.frame_size), states)

    def project_observations(self, pixels: Int16Array, states: NDArray[np.number] | None) -> Int16Array:
        """Like `compute_frame_features`, for centered pixels or the encoder's levels."""
        batch_shape, projection = pixels.shape[:-1], self.frame_projection.reshape(-1, self.feature_width)
        projected = multiply_matrices(pixels.reshape(-1, len(projection)), projection) + self.frame_bias
        states = np.empty((*batch_shape, 0)) if states is None else states
        check_shape("states", states, (*batch_shape, self.state_width))
        if self.state is not None:
            levels = quantize_actions(states, self.state.center, self.state.scale, "states")
            projected += multiply_matrices(levels.reshape(-1, self.state_width), self.state.projection)
        features = np.clip(shift_right(projected, FRAME_PROJECTION_SHIFT), -STEM_LIMIT, STEM_LIMIT)
        return features.astype(np.int16).reshape(*batch_shape, self.feature_width)

    def compute_action_features(self, actions: NDArray[np.number]) -> Int16Array:
        """Map finite actions [..., action] to [..., action feature]."""
        levels = quantize_actions(actions, self.action_center, self.action_scale).reshape(-1, self.action_width)
        features = np.clip(multiply_matrices(levels, self.action_projection), -STEM_LIMIT, STEM_LIMIT)
        return features.astype(np.int16).reshape(*actions.shape[:-1], self.action_feature_width)

    def to_tensors(self, prefix: str = "stem.") -> dict[str, NDArray[Any]]:
        """Return the arrays by name, for a safetensors file. A version 1 stem has none of the optional ones."""
        tensors = {name: getattr(self, name) for name in (*_REQUIRED_TENSORS, "frame_stride")}
        if self.camera_count != 1:
            tensors["camera_count"] = self.camera_count
        if self.state is not None:
            tensors |= {f"state_{name}": array for name, array in self.state._asdict().items()}
        if self.inputs is not None:
            tensors["inputs"] = np.frombuffer(msgspec.json.encode(self.inputs, order="sorted"), np.uint8)
        if self.encoder is not None:
            tensors |= self.encoder.to_tensors("encoder_")
        return {prefix + name: np.ascontiguousarray(tensor) for name, tensor in tensors.items()}

    @classmethod
    def from_tensors(cls, tensors: Mapping[str, NDArray[Any]], prefix: str = "stem.") -> "Stem":
        fields: dict[str, Any] = {name: tensors[prefix + name] for name in _REQUIRED_TENSORS}
        if f"{prefix}camera_count" in tensors:
            fields["camera_count"] = tensors[f"{prefix}camera_count"].item()
        if f"{prefix}state_center" in tensors:
            fields["state"] = StateMap(*(tensors[f"{prefix}state_{name}"] for name in StateMap._fields))
        if f"{prefix}inputs" in tensors:
            fields["inputs"] = msgspec.json.decode(tensors[f"{prefix}inputs"].tobytes(), type=InputSpecification)
        if f"{prefix}encoder_model" in tensors:
            fields["encoder"] = EncoderMap.from_tensors(tensors, f"{prefix}encoder_")
        return cls(frame_stride=tensors[f"{prefix}frame_stride"].item(), **fields)
