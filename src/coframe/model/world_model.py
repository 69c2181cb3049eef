"""The public Python API: encode frames and predict with an exported revision. Results are float32."""

import os
from collections.abc import Mapping, Sequence, ValuesView
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from safetensors import SafetensorError, safe_open

from coframe.model.export import ENCODER_EXPORT_FORMAT, EXPORT_FORMAT, MEAN_TENSOR_NAME, fold_frame_offset
from coframe.model.export_arithmetic import FEATURE_LIMIT, ExportArithmetic, count_layers
from coframe.model.formats import ShapeError, check_shape
from coframe.model.layout import Part
from coframe.model.stem import CameraFrames, EncoderMap, prepare_pixels
from coframe.protocol.errors import IntegrityError
from coframe.protocol.releases import UPGRADE_ADVICE

Float32Array = NDArray[np.float32]

# For each readable format, the metadata that it implies.
_FORMATS = {
    "coframe world model 1": {"activation": "relu", "camera_count": "1"},
    EXPORT_FORMAT: {},
    ENCODER_EXPORT_FORMAT: {},
}


class _NumpyBackend:
    def __init__(self, tensors: Mapping[str, Float32Array]) -> None:
        self._tensors = tensors
        self._weights = {
            name: tensor.reshape(len(tensor), -1).astype(np.float64)
            for name, tensor in tensors.items()
            if name.endswith(".weight")
        }

    def get_tensor(self, name: str) -> Float32Array:
        return self._tensors[name]

    def apply_weight(self, values: NDArray[Any], name: str) -> NDArray[Any]:
        """One matrix product over all leading axes is faster than one for each."""
        weight = self._weights[name]
        products: NDArray[Any] = np.asarray(values, np.float64).reshape(-1, values.shape[-1]) @ weight.T
        return products.reshape(*values.shape[:-1], len(weight))

    def mask_columns(self, values: NDArray[Any], name: str) -> NDArray[Any]:
        return np.where(self._tensors[name] == 0, 0, values)

    def round_down(self, values: NDArray[Any]) -> Float32Array:
        return np.asarray(np.floor(values), np.float32)

    def round_to_even(self, values: NDArray[Any]) -> NDArray[Any]:
        return np.asarray(np.rint(values))

    def clip_values(self, values: NDArray[Any], limit: float) -> NDArray[Any]:
        return np.asarray(values.clip(-limit, limit))

    def compute_maximum(self, first: NDArray[Any], second: NDArray[Any]) -> NDArray[Any]:
        return np.asarray(np.maximum(first, second))

    def join_columns(self, parts: Sequence[NDArray[Any]]) -> NDArray[Any]:
        shape = broadcast_axes("latents and actions", *(part.shape[:-1] for part in parts))
        return np.concatenate([np.broadcast_to(part, (*shape, part.shape[-1])) for part in parts], -1)


def _convert_array(name: str, values: ArrayLike, dtype: type[np.generic] | None = None) -> NDArray[Any]:
    try:
        array = np.asarray(values, dtype)
    except (ValueError, TypeError) as error:
        raise ShapeError(f"{name} are not a rectangular array of numbers: {error}") from error
    if array.dtype.kind not in "biuf":
        raise ShapeError(f"{name} have the type {array.dtype}, expected numbers")
    return array


def broadcast_axes(subject: str, *shapes: tuple[int, ...]) -> tuple[int, ...]:
    try:
        return np.broadcast_shapes(*shapes)
    except ValueError as error:
        actual = " and ".join(map(str, shapes))
        raise ShapeError(f"{subject} have the leading axes {actual}, expected axes that broadcast") from error


def _broadcast_cameras(frames: CameraFrames) -> list[NDArray[np.uint8]]:
    inputs = frames if isinstance(frames, Sequence | ValuesView) else [frames]
    cameras = [_convert_array(f"the frames of camera {index}", camera) for index, camera in enumerate(inputs)]
    shape = broadcast_axes("the cameras", *(camera.shape[:-3] for camera in cameras))
    # `resize_frames` refuses a camera with fewer than 3 axes.
    return [np.broadcast_to(camera, shape + camera.shape[-3:]) if camera.ndim >= 3 else camera for camera in cameras]


def _convert_latents(latents: ArrayLike, width: int) -> Float32Array:
    values = _convert_array("latents", latents, np.float32)
    check_shape("latents", values, (*values.shape[:-1], width))
    return values


def read_export(path: str | os.PathLike[str]) -> tuple[dict[str, NDArray[Any]], dict[str, str]]:
    """Return the tensors and the metadata of a safetensors export."""
    try:
        with safe_open(path, "numpy") as file:
            metadata = file.metadata() or {}
            if (actual := metadata.get("coframe_format")) not in _FORMATS:
                raise IntegrityError(
                    f"{path} has coframe_format {actual!r}, expected one of {list(_FORMATS)} {UPGRADE_ADVICE}"
                )
            names = file.keys()
            return {name: file.get_tensor(name) for name in names}, _FORMATS[actual] | metadata
    except SafetensorError as error:
        raise IntegrityError(f"{path} is not a complete safetensors file: {error}") from error


class WorldModel:
    """An encoder from camera frames to latents, a predictor of the next latent, and a decoder."""

    def __init__(self, tensors: Mapping[str, Float32Array], metadata: Mapping[str, str]) -> None:
        self.tensors, self.metadata = tensors, metadata
        self.latent_width = len(tensors[f"encoder.{count_layers(tensors, 'encoder') - 1}.bias"])
        has_encoder = "stem.encoder.model" in tensors
        self._encoder = EncoderMap.from_tensors(tensors, "stem.encoder.", thread_count=0) if has_encoder else None
        self._arithmetic = ExportArithmetic(_NumpyBackend(tensors), tensors, metadata["activation"])

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> "WorldModel":
        """Read a file from `coframe model export`."""
        return cls(*read_export(path))

    @property
    def action_width(self) -> int:
        return len(self.tensors["stem.action.center"])

    @property
    def camera_count(self) -> int:
        return int(self.metadata["camera_count"])

    @property
    def state_width(self) -> int:
        """The width of the robot's state vector, or 0 if the model takes none."""
        return len(self.tensors.get("stem.state.center", ()))

    @property
    def frame_stride(self) -> int:
        """The number of logged frames that one prediction step spans."""
        return int(self.metadata["frame_stride"])

    def compute_features(self, frames: CameraFrames, states: ArrayLike | None = None) -> Float32Array:
        """Map the arguments of `encode_frames` to the stem's features [..., feature]."""
        weight, frames = self.tensors["stem.frame.weight"], _broadcast_cameras(frames)
        if self._encoder is None:
            pixels = prepare_pixels(frames, self.camera_count, (weight.shape[1] // self.camera_count, weight.shape[2]))
        else:
            pixels = self._encoder.compute_levels(frames)
        state_values = np.empty((*pixels.shape[:-1], 0)) if states is None else _convert_array("states", states)
        check_shape("states", state_values, (*state_values.shape[:-1], self.state_width))
        broadcast_axes("frames and states", pixels.shape[:-1], state_values.shape[:-1])
        checked_states = self._check_vectors("state", state_values) if self.state_width else None
        return np.asarray(self._arithmetic.compute_features(pixels, checked_states))

    def center_on_frames(self, frames: CameraFrames, states: ArrayLike | None = None) -> "WorldModel":
        """Return the model for the scene of these frames, which should be a few hundred from different moments.

        A site's export is already centered for that site. A revision before format version 5 is returned unchanged.
        """
        features = self.compute_features(frames, states)
        if not features.size:
            raise ShapeError(f"frames give features of shape {features.shape}, expected at least 1 frame")
        if MEAN_TENSOR_NAME not in self.tensors:
            return self
        mean = self._arithmetic.round_values(
            features.reshape(-1, features.shape[-1]).mean(axis=0, dtype=np.float64), FEATURE_LIMIT
        )
        is_image = self.tensors["stem.frame.weight"].any(axis=(1, 2, 3))
        offset = np.where(is_image, self.tensors[MEAN_TENSOR_NAME] - mean, 0)
        return WorldModel(fold_frame_offset(self.tensors, offset), {**self.metadata, "frames": "centered"})

    def encode_frames(self, frames: CameraFrames, states: ArrayLike | None = None) -> Float32Array:
        """Map RGB frames [..., height, width, 3] of any size to latents [..., latent].

        With several cameras, `frames` is a list of such arrays. `states` [..., state] are in the logs' units.
        """
        return self.encode_features(self.compute_features(frames, states))

    def encode_features(self, features: Float32Array) -> Float32Array:
        """Map the result of `compute_features` to latents. All revisions of a pool have the same features."""
        values = _convert_array("features", features, np.float32)
        check_shape("features", values, (*values.shape[:-1], len(self.tensors["stem.frame.bias"])))
        return self._run_layers("encoder", values)

    def decode_latents(self, latents: ArrayLike) -> Float32Array:
        """Map latents [..., latent] to estimates of the stem's features [..., feature]."""
        return self._run_layers("decoder", _convert_latents(latents, self.latent_width))

    def predict_step(self, latents: ArrayLike, actions: ArrayLike) -> Float32Array:
        """Map [..., latent] and actions [..., action] in the logs' units to the next latents. Axes broadcast."""
        current = _convert_latents(latents, self.latent_width)
        values = self._check_vectors("action", _convert_array("actions", actions))
        return np.asarray(self._arithmetic.predict_step(current, values))

    def predict_rollout(self, latents: ArrayLike, actions: ArrayLike) -> Float32Array:
        """Apply actions [..., step, action] in turn. Return the latents [..., step, latent] after each."""
        sequence = _convert_array("actions", actions)
        if sequence.ndim < 2 or sequence.shape[-2] == 0:
            raise ShapeError(f"actions have shape {sequence.shape}, expected (..., steps, {self.action_width})")
        predictions = []
        for step in range(sequence.shape[-2]):
            latents = self.predict_step(latents, sequence[..., step, :])
            predictions.append(latents)
        return np.stack(predictions, axis=-2)

    def _check_vectors(self, kind: str, values: NDArray[np.number]) -> NDArray[np.float64]:
        scale = self.tensors[f"stem.{kind}.scale"]
        check_shape(f"{kind}s", values, (*values.shape[:-1], len(scale)))
        if not np.isfinite(values[..., scale != 0]).all():
            raise ShapeError(f"{kind}s contain NaN or infinity, expected finite values")
        return values.astype(np.float64)

    def _run_layers(self, part: Part, values: Float32Array) -> Float32Array:
        return np.asarray(self._arithmetic.run_layers(part, values))
