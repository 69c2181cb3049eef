"""Fits a camera adapter to the frozen model's prediction error, and decides whether the site uses it.

journal/camera-adapter.md has the measurement behind each constant.
"""

import itertools
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.datasets.clips import Clip
from coframe.model.formats import STEM_LIMIT, Int16Array
from coframe.model.network import Network
from coframe.model.stem import FRAME_PROJECTION_SHIFT, Stem, prepare_pixels
from coframe.site.action_rotation import ActionMap, map_action_features
from coframe.site.camera_adapter import (
    IDENTITY_PARAMETERS,
    CameraAdapter,
    CameraMap,
    Float32Array,
    fold_camera_maps,
    split_cameras,
)

CLIP_WINDOW_COUNT = 2048  # Decoded for the fit, and as many for the selection.
# A new adapter must multiply the ratio by less than this. On two episodes, the pool's own view reached 0.82.
MAX_FIRST_RATIO_FACTOR, MAX_REFIT_RATIO_FACTOR = 0.75, 0.85
# The same, if its pixel error is no lower than that of smoothed frames. The pool's own view then reached 0.74.
MAX_SMOOTHING_RATIO_FACTOR = 0.7
_FIT_TRANSITION_COUNT, _MIN_FIT_TRANSITION_COUNT, _SELECTION_TRANSITION_COUNT = 512, 128, 1024
_FIT_BUDGET = 4 * 10**9  # Weights times transitions, for each of about 200 evaluations.
_MAX_ITERATION_COUNT = 12
_MIN_ITERATION_GAIN = 0.002  # Of the error.
_PRIOR_WEIGHT, _DAMPING = 0.001, 0.02
_STEP_LENGTHS = (0.5, 1, 2, 4, 8)  # The Gauss-Newton step is too short where the image is not smooth.
_DIFFERENCE_STEP = 0.03  # A quarter of a pixel at 16 x 16.
_MAX_COMPARED_VALUE_COUNT = 1024  # Of each frame's pixel values. It bounds the Jacobian's size.
_MIN_SINGULAR_VALUE_SHARE = 0.02

Parameters = NDArray[np.float64]


class _Errors(NamedTuple):
    """Each has the squared norm 1 for a prediction of no change."""

    features: Float32Array  # Of the adapted features' change. Its squared norm is the 1-step ratio.
    # Of the site's own pixel changes, for the best multiple of the prediction. No adapter changes this target, so none
    # gains by a zoom into a predictable region, or by a contrast that merely shrinks the prediction.
    pixels: Float32Array


def _select_transitions(stem: Stem, clip: Clip, rows: slice) -> tuple[Int16Array, Int16Array, Int16Array]:
    """Return the pixels [transition, 2, value], the unadapted features [transition, 2, feature] and the actions."""
    pixels, windows = prepare_pixels(list(clip.frames), stem.camera_count, stem.frame_size), clip.windows[rows]
    features, actions = stem.project_observations(pixels, clip.states), stem.compute_action_features(clip.actions)
    return pixels[windows], features[windows], actions[windows[:, 0]]


def _transform_cameras(maps: Sequence[CameraMap], images: Float32Array) -> Float32Array:
    """Map [camera, height, width, 3, image] to [pixel value, image]."""
    parts = [camera_map.transform_images(part) for camera_map, part in zip(maps, images, strict=True)]
    return np.concatenate(parts).reshape(-1, images.shape[-1])


class _Sample:
    """At most about ``count`` evenly spaced transitions of ``clips``, on which any adapter can be scored."""

    def __init__(self, assets: PoolAssets, clips: Sequence[Clip], count: int) -> None:
        stem, stride = assets.stem, -(-sum(len(clip.windows) for clip in clips) // count)
        parts = [_select_transitions(stem, clip, slice(None, None, stride)) for clip in clips]
        pixels, self._features, self._actions = (np.concatenate(column) for column in zip(*parts, strict=True))
        self.mean_pixels, changes = pixels[:, 0].mean(axis=0), pixels[:, 1] - pixels[:, 0]
        self._frames = split_cameras(stem, (pixels[:, 0] - self.mean_pixels).T)
        self._changes = split_cameras(stem, changes.T)
        self._compared = np.random.default_rng(0).permutation(changes.shape[1])[:_MAX_COMPARED_VALUE_COUNT]
        target = changes[:, self._compared].ravel().astype(np.float32)
        self._target = target / max(1.0, float(np.linalg.norm(target)))
        projection = stem.frame_projection.reshape(-1, stem.feature_width) / np.float32(1 << FRAME_PROJECTION_SHIFT)
        self._inverse = split_cameras(stem, np.linalg.pinv(projection, rtol=_MIN_SINGULAR_VALUE_SHARE).T)
        self._projection, self._image_mask, self._mean_frame = projection, stem.image_mask, assets.mean_frame

    def compute_errors(self, network: Network, parameters: Parameters, action_map: ActionMap | None = None) -> _Errors:
        """``parameters`` has a row for each camera."""
        maps = list(map(CameraMap.from_parameters, parameters))
        frames, changes = (
            _transform_cameras(maps, item).T @ self._projection for item in (self._frames, self._changes)
        )
        frames = np.rint(frames + self._mean_frame).clip(-STEM_LIMIT, STEM_LIMIT)
        latents = network.encode(np.where(self._image_mask, frames, self._features[:, 0]).astype(np.int16))
        following = network.predict(latents, map_action_features(self._actions, action_map))
        before, after = network.decode(np.stack([latents, following])).astype(np.float32)
        changes = np.where(self._image_mask, changes, self._features[:, 1] - self._features[:, 0])
        basis = _transform_cameras([item.compute_inverse() for item in maps], self._inverse)[self._compared]
        pixels = ((after - before) @ basis.T).ravel()
        factor = max(0.0, float(pixels @ self._target)) / max(1e-9, float(pixels @ pixels))
        feature_errors = (after - before - changes).ravel() / max(1.0, float(np.linalg.norm(changes)))
        return _Errors(feature_errors, factor * pixels - self._target)


def _list_starts() -> list[Parameters]:
    """Return the 8 flips and quarter turns, with each of the 6 channel orders. The first is the identity."""
    return [
        np.append((np.eye(2, 3) * np.array(signs)[:, None])[list(axes)], np.eye(3)[list(channels)])
        for signs in itertools.product((1, -1), repeat=2)
        for axes in itertools.permutations(range(2))
        for channels in itertools.permutations(range(3))
    ]


def _minimize_error(compute_residuals: Callable[[Parameters], Float32Array], start: Parameters) -> Parameters:
    """Run damped Gauss-Newton with finite differences. A weak prior keeps undetermined parameters at ``start``."""

    def evaluate_point(point: Parameters) -> tuple[float, Parameters, Float32Array]:
        residuals = compute_residuals(point)
        return float(residuals @ residuals + _PRIOR_WEIGHT * np.square(point - start).sum()), point, residuals

    (error, point, residuals), identity = evaluate_point(start), np.eye(len(start))
    for iteration in range(_MAX_ITERATION_COUNT):
        step = _DIFFERENCE_STEP * (-1) ** iteration  # The alternation cancels the bias of one-sided differences.
        jacobian = np.stack([compute_residuals(point + step * axis) - residuals for axis in identity]) / step
        gradient = jacobian @ residuals + _PRIOR_WEIGHT * (point - start)
        direction = np.linalg.solve(jacobian @ jacobian.T + _DAMPING * identity, gradient)
        trials, previous_error = [evaluate_point(point - length * direction) for length in _STEP_LENGTHS], error
        error, point, residuals = min([(error, point, residuals), *trials], key=lambda trial: trial[0])
        if previous_error - error < _MIN_ITERATION_GAIN * error:
            break
    return point


class CameraFitter:
    """``network`` has the revision's weights. ``on_step`` is called before each evaluation, and may wait or raise."""

    def __init__(
        self, network: Network, weight_count: int, assets: PoolAssets, on_step: Callable[[], None] = lambda: None
    ) -> None:
        self._network, self._assets, self._on_step = network, assets, on_step
        self._fit_count = max(_MIN_FIT_TRANSITION_COUNT, min(_FIT_TRANSITION_COUNT, _FIT_BUDGET // weight_count))
        self._identity = np.tile(IDENTITY_PARAMETERS, (assets.stem.camera_count, 1))

    def _fit_camera(self, sample: _Sample, parameters: Parameters, index: int) -> Parameters:
        def compute_residuals(row: Parameters) -> Float32Array:
            self._on_step()
            rows = np.vstack([parameters[:index], row, parameters[index + 1 :]])
            return np.concatenate(sample.compute_errors(self._network, rows))

        start = min(_list_starts(), key=lambda row: float(np.linalg.norm(compute_residuals(row))))
        return _minimize_error(compute_residuals, start)

    def _create_smoothing_adapter(self) -> CameraAdapter:
        """A shift by half a pixel averages four pixels, which lowers the pixel error of any view."""
        parameters = self._identity.copy()
        parameters[:, [2, 5]] = 1 / np.array(self._assets.stem.frame_size)
        return CameraAdapter(tuple(map(tuple, parameters.tolist())), ())

    def fit_adapter(self, clips: Sequence[Clip]) -> CameraAdapter | None:
        """Fit each camera's map in turn. Return None if the result could overflow the stem's integers."""
        stem, sample, parameters = (
            self._assets.stem,
            _Sample(self._assets, clips, self._fit_count),
            self._identity.copy(),
        )
        for index in range(stem.camera_count):
            parameters[index] = self._fit_camera(sample, parameters, index)
        if (projection := fold_camera_maps(stem, parameters)) is None:
            return None
        public_mean = self._assets.mean_frame.astype(np.int64) << FRAME_PROJECTION_SHIFT
        bias = np.rint(public_mean - sample.mean_pixels @ projection.reshape(-1, stem.feature_width)).astype(np.int64)
        frame_bias = np.where(stem.image_mask, bias, stem.frame_bias)
        return CameraAdapter(tuple(map(tuple, parameters.tolist())), tuple(frame_bias.tolist()))

    def select_adapter(
        self,
        training: Sequence[Clip],
        held_out: Sequence[Clip],
        current: CameraAdapter | None = None,
        action_map: ActionMap | None = None,
    ) -> CameraAdapter | None:
        """Keep ``current``, which ``action_map`` belongs to, while it beats no adapter. A new one must beat both.

        Without ``held_out``, each half of ``training`` judges a fit to the other half.
        """
        earlier, later = training[: len(training) // 2], training[len(training) // 2 :]
        folds = [(training, held_out)] if held_out else [(earlier, later), (later, earlier)]
        if not folds[0][0]:
            return current
        samples = [_Sample(self._assets, judged_clips, _SELECTION_TRANSITION_COUNT) for _, judged_clips in folds]

        def measure_errors(
            adapters: Sequence[CameraAdapter | None], rotation: ActionMap | None = None
        ) -> NDArray[np.floating]:
            """Return the mean ratio and pixel error of one adapter for each fold."""
            errors = []
            for sample, adapter in zip(samples, adapters, strict=True):
                self._on_step()
                parameters = self._identity if adapter is None else np.array(adapter.parameters)
                errors.append([item @ item for item in sample.compute_errors(self._network, parameters, rotation)])
            return np.asarray(np.mean(errors, axis=0))

        selected, errors = current, measure_errors([current] * len(folds), action_map)
        if current is not None and (unadapted_errors := measure_errors([None] * len(folds)))[0] <= errors[0]:
            selected, errors = None, unadapted_errors
        fitted = [self.fit_adapter(fitted_clips) for fitted_clips, _ in folds]
        ratio, pixel_error = measure_errors(fitted)
        factor = MAX_REFIT_RATIO_FACTOR
        if selected is None:
            _, smoothed_error = measure_errors([self._create_smoothing_adapter()] * len(folds))
            factor = MAX_FIRST_RATIO_FACTOR if pixel_error < smoothed_error else MAX_SMOOTHING_RATIO_FACTOR
        if ratio >= min(1.0, factor * errors[0]) or pixel_error >= errors[1]:
            return selected
        return (fitted[0] if held_out else self.fit_adapter(training)) or selected
