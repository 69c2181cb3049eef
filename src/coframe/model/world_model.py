"""The public Python API: encode frames and predict with an exported revision. Results are float32."""

import os
from collections.abc import Mapping, Sequence, ValuesView
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from safetensors import SafetensorError, safe_open

from coframe.model.export import ENCODER_EXPORT_FORMAT, EXPORT_FORMAT, MEAN_TENSOR_NAME, fold_frame_offset
from coframe.model.formats import BIAS_INPUT, INT16_LIMIT, LEAK_SHIFT, STEM_LIMIT, Int16Array, ShapeError, check_shape
from coframe.model.layout import Part
from coframe.model.stem import CameraFrames, EncoderMap, prepare_pixels, quantize_actions
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.protocol.releases import UPGRADE_ADVICE

Float32Array = NDArray[np.float32]

_FEATURE_LIMIT = STEM_LIMIT / BIAS_INPUT
_ACTIVATION_LIMIT = INT16_LIMIT / BIAS_INPUT
_NEGATIVE_SLOPES = {"relu": 0.0, "leaky_relu": 2.0**-LEAK_SHIFT}
# For each readable format, the metadata that it implies.
_FORMATS = {
    "coframe world model 1": {"activation": "relu", "camera_count": "1"},
    EXPORT_FORMAT: {},
    ENCODER_EXPORT_FORMAT: {},
}


def _apply_weight(values: Int16Array | Float32Array, weight: Float32Array) -> Float32Array:
    """Return `values @ weight.T` as one matrix product over all leading axes, in the precision of `weight`."""
    products = np.asarray(values, weight.dtype).reshape(-1, values.shape[-1]) @ weight.reshape(len(weight), -1).T
    return products.reshape(*values.shape[:-1], len(weight))


def _convert_array(name: str, values: ArrayLike, dtype: type[np.generic] | None = None) -> NDArray[Any]:
    try:
        array = np.asarray(values, dtype)
    except (ValueError, TypeError) as error:
        raise ShapeError(f"{name} are not a rectangular array of numbers: {error}") from error
    if array.dtype.kind not in "biuf":
        raise ShapeError(f"{name} have the type {array.dtype}, expected numbers")
    return array


def _broadcast_axes(subject: str, *shapes: tuple[int, ...]) -> tuple[int, ...]:
    try:
        return np.broadcast_shapes(*shapes)
    except ValueError as error:
        actual = " and ".join(map(str, shapes))
        raise ShapeError(f"{subject} have the leading axes {actual}, expected axes that broadcast") from error


def _broadcast_cameras(frames: CameraFrames) -> list[NDArray[np.uint8]]:
    inputs = frames if isinstance(frames, Sequence | ValuesView) else [frames]
    cameras = [_convert_array(f"the frames of camera {index}", camera) for index, camera in enumerate(inputs)]
    shape = _broadcast_axes("the cameras", *(camera.shape[:-3] for camera in cameras))
    # `resize_frames` refuses a camera with fewer than 3 axes.
    return [np.broadcast_to(camera, shape + camera.shape[-3:]) if camera.ndim >= 3 else camera for camera in cameras]


def _count_layers(tensors: Mapping[str, Float32Array], part: Part) -> int:
    return sum(name.startswith(part) and name.endswith(".bias") for name in tensors)


def _convert_latents(latents: ArrayLike, width: int) -> Float32Array:
    values = _convert_array("latents", latents, np.float32)
    check_shape("latents", values, (*values.shape[:-1], width))
    return values


class WorldModel:
    """An encoder from camera frames to latents, a predictor of the next latent, and a decoder."""

    def __init__(self, tensors: Mapping[str, Float32Array], metadata: Mapping[str, str]) -> None:
        self.tensors, self.metadata = tensors, metadata
        self._latent_width = len(tensors[f"encoder.{_count_layers(tensors, 'encoder') - 1}.bias"])
        has_encoder = "stem.encoder.model" in tensors
        self._encoder = EncoderMap.from_tensors(tensors, "stem.encoder.", thread_count=0) if has_encoder else None
        # Rounding errors grow with the depth and the weights, so only the integer model's own rounding keeps the
        # tolerance of docs/model.md. That needs exact sums, and so float64.
        self._weights: dict[str, Any] = {
            name: tensor.astype(np.float64) for name, tensor in tensors.items() if name.endswith(".weight")
        }

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> "WorldModel":
        """Read a file from `coframe model export`."""
        try:
            with safe_open(path, "numpy") as file:
                metadata = file.metadata() or {}
                if (actual := metadata.get("coframe_format")) not in _FORMATS:
                    raise IntegrityError(
                        f"{path} has coframe_format {actual!r}, expected one of {list(_FORMATS)} {UPGRADE_ADVICE}"
                    )
                names = file.keys()
                return cls({name: file.get_tensor(name) for name in names}, _FORMATS[actual] | metadata)
        except SafetensorError as error:
            raise IntegrityError(f"{path} is not a complete safetensors file: {error}") from error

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
        weight, frames = self._weights["stem.frame.weight"], _broadcast_cameras(frames)
        if self._encoder is None:
            pixels = prepare_pixels(frames, self.camera_count, (weight.shape[1] // self.camera_count, weight.shape[2]))
        else:
            pixels = self._encoder.compute_levels(frames)
        features = _apply_weight(pixels, weight) + self.tensors["stem.frame.bias"]
        state_values = np.empty((*pixels.shape[:-1], 0)) if states is None else _convert_array("states", states)
        check_shape("states", state_values, (*state_values.shape[:-1], self.state_width))
        _broadcast_axes("frames and states", pixels.shape[:-1], state_values.shape[:-1])
        if self.state_width:
            features = features + self._project_vectors("state", state_values)
        return self._round_values(features, _FEATURE_LIMIT)

    def center_on_frames(self, frames: CameraFrames, states: ArrayLike | None = None) -> "WorldModel":
        """Return the model for the scene of these frames, which should be a few hundred from different moments.

        A site's export is already centered for that site. A revision before format version 5 is returned unchanged.
        """
        features = self.compute_features(frames, states)
        if not features.size:
            raise ShapeError(f"frames give features of shape {features.shape}, expected at least 1 frame")
        if MEAN_TENSOR_NAME not in self.tensors:
            return self
        mean = self._round_values(
            features.reshape(-1, features.shape[-1]).mean(axis=0, dtype=np.float64), _FEATURE_LIMIT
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
        return self._run_layers("decoder", _convert_latents(latents, self._latent_width))

    def predict_step(self, latents: ArrayLike, actions: ArrayLike) -> Float32Array:
        """Map [..., latent] and actions [..., action] in the logs' units to the next latents. Axes broadcast."""
        current = _convert_latents(latents, self._latent_width)
        features = self._project_vectors("action", _convert_array("actions", actions))
        features = self._round_values(features, _FEATURE_LIMIT)
        shape = _broadcast_axes("latents and actions", current.shape[:-1], features.shape[:-1])
        inputs = np.concatenate([np.broadcast_to(part, (*shape, part.shape[-1])) for part in (current, features)], -1)
        increments = self._run_layers("predictor", inputs)
        return (current + increments).clip(-_ACTIVATION_LIMIT, _ACTIVATION_LIMIT)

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

    def _project_vectors(self, kind: str, values: NDArray[np.number]) -> Float32Array:
        center, scale = (self.tensors[f"stem.{kind}.{name}"] for name in ("center", "scale"))
        check_shape(f"{kind}s", values, (*values.shape[:-1], len(center)))
        values = np.where(scale == 0, 0, values)  # A column that the pool does not use may be NaN or infinite.
        return _apply_weight(quantize_actions(values, center, scale, f"{kind}s"), self._weights[f"stem.{kind}.weight"])

    def _round_values(self, values: Float32Array, limit: float) -> Float32Array:
        rounded: Float32Array = (np.floor(values * BIAS_INPUT + 0.5) / BIAS_INPUT).astype(np.float32)
        return rounded.clip(-limit, limit)

    def _run_layers(self, part: Part, values: Float32Array) -> Float32Array:
        if not (layer_count := _count_layers(self.tensors, part)):
            raise CoframeError(f"the model has no {part}, expected the tensor '{part}.0.bias'")
        for position in range(layer_count):
            if position:
                leak = _NEGATIVE_SLOPES[self.metadata["activation"]] * values
                values = np.maximum(values, np.floor(leak * BIAS_INPUT) / BIAS_INPUT)
            values = _apply_weight(values, self._weights[f"{part}.{position}.weight"])
            values = self._round_values(values + self.tensors[f"{part}.{position}.bias"], _ACTIVATION_LIMIT)
        return values
