"""Finds action columns with a flipped sign, and swapped arms, from what the frames show.

A ridge regression on the pool's public episodes estimates each transition's action from its two frames.
journal/bugs/flipped-sign-or-swapped-arms.md has the measurements behind the constants.
"""

import json
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.clips import ClipFeatures
from coframe.datasets.logs import Logs, get_column_factor
from coframe.datasets.matching import MismatchError
from coframe.datasets.naming import format_names
from coframe.datasets.ranges import list_exchanges
from coframe.datasets.reader import Values
from coframe.model.data import Episodes
from coframe.model.formats import Int16Array
from coframe.model.stem import Stem

ASSUMPTION = "actions_as_logged"

# Of another reading's squared error to that of the logged actions: by the regression, and by the public mean.
_MAX_FLIP_RATIO, _MAX_EXCHANGE_RATIO, _MAX_MEAN_RATIO = 0.4, 0.5, 0.25
_MAX_LOCAL_RATIO = 0.6  # By the local regression, which must confirm the linear one.
_MIN_CONFIRMING_CORRELATION = 0.8  # Of a logged column with its estimate from the images. It keeps the logged sign.
# Centering fewer clips moves their frames to other positions of the scene. With 12, 0.4% of correct logs were refused.
_MIN_REGRESSION_CLIP_COUNT, _MIN_CONFIRMING_CLIP_COUNT = 24, 12
_RIDGE_PENALTY = 0.3  # Relative to the mean squared norm of an example.
_ERROR_FLOOR = 8.0**2  # In squared action levels: a quarter of a public standard deviation.
_MAX_PUBLIC_COUNT, _MAX_SCORED_COUNT = 1024, 2048  # In transitions.
_MIN_SCORED_COUNT = 100
_MIN_DIRECTORY_SHARE = 0.05  # Of the transitions. Testing each episode of large logs would multiply the false alarms.


class LoggedTransitions(NamedTuple):
    current: Int16Array  # [transition, feature]
    following: Int16Array
    actions: NDArray[np.floating]  # [transition, action], before the stem clips them
    clip_count: int


class BetterReadings(NamedTuple):
    negated_indices: list[int]
    exchange: tuple[list[int], list[int]] | None


def _build_regressors(current: Int16Array, following: Int16Array) -> Values:
    """Centering removes a site's static background."""
    return np.hstack([current - current.mean(axis=0), following.astype(np.float64) - current])


def _fit_linear_weights(regressors: Values, targets: Values) -> Values:
    gram = regressors @ regressors.T
    gram += _RIDGE_PENALTY * max(gram.diagonal().mean(), 1.0) * np.eye(len(gram))
    return np.asarray(regressors.T @ np.linalg.solve(gram, targets))


def _find_correlated_columns(estimates: Values, actions: Values) -> NDArray[np.bool_]:
    """A correlation ignores a column's mean, which differs between tasks."""
    estimates, actions = (item - item.mean(axis=0) for item in (estimates, actions))
    norms = np.linalg.norm(estimates, axis=0) * np.linalg.norm(actions, axis=0)
    return np.asarray((estimates * actions).sum(axis=0) > _MIN_CONFIRMING_CORRELATION * norms)


def _is_clearly_better(errors: Values, logged_errors: Values, max_ratio: float) -> NDArray[np.bool_]:
    """Both are [estimator, ...]: the linear regression, the public mean and the local regression.

    The linear one can extrapolate badly: an action can change the frames in opposite ways at two positions.
    """
    by_regression = (errors[0] < max_ratio * logged_errors[0]) & (errors[0] < errors[1])
    by_regression &= errors[2] < _MAX_LOCAL_RATIO * logged_errors[2]
    return np.asarray(by_regression | (errors[1] < _MAX_MEAN_RATIO * logged_errors[1]))


class ActionEstimator:
    def __init__(self, stem: Stem, public: Episodes) -> None:
        self._stem, self._inverse_projection = stem, np.linalg.pinv(stem.action_projection.astype(np.float64))
        count = public.transition_count
        indices = np.linspace(0, count - 1, min(count, _MAX_PUBLIC_COUNT), dtype=np.intp)
        episodes, steps = np.divmod(indices, public.action_features.shape[1])
        regressors = _build_regressors(*(public.frame_features[episodes, steps + offset] for offset in (0, 1)))
        levels = public.action_features[episodes, steps] @ self._inverse_projection
        self._mean_levels = levels.mean(axis=0)
        self._weights = _fit_linear_weights(regressors, targets := levels - self._mean_levels)
        # A state can be flipped together with its command, so its features confirm no sign.
        self._image_weights = _fit_linear_weights(regressors * np.tile(stem.image_mask, 2), targets)
        self._frames, self._changes = np.hsplit(regressors, 2)
        kernel = self._compute_kernel(regressors) + _RIDGE_PENALTY * np.eye(len(regressors))
        self._local_weights = np.linalg.solve(kernel, targets)

    def _compute_kernel(self, regressors: Values) -> Values:
        """Return [transition, public transition]: linear in the change, and Gaussian in the first frame."""
        frames, changes = np.hsplit(regressors, 2)
        norms, public_norms, change_norms = (
            np.square(item).sum(axis=1) for item in (frames, self._frames, self._changes)
        )
        distances = (norms[:, None] + public_norms - 2 * frames @ self._frames.T) / max(public_norms.mean(), 1.0)
        return np.asarray((changes @ self._changes.T / max(change_norms.mean(), 1.0) + 1) * np.exp(-distances))

    def find_better_readings(
        self, names: Sequence[str], transitions: LoggedTransitions, action_map: Values | None = None
    ) -> BetterReadings:
        """Return the readings that fit clearly better than the logged actions, with and without `action_map`."""
        stem, actions = self._stem, transitions.actions.astype(np.float64)
        center, scale = stem.action_center.astype(np.float64), stem.action_scale.astype(np.float64)
        levels = np.zeros((3, *actions.shape))  # [estimator, transition, action]
        regressors = _build_regressors(transitions.current, transitions.following)
        if transitions.clip_count >= _MIN_REGRESSION_CLIP_COUNT:
            levels[0] = regressors @ self._weights + self._mean_levels
            levels[2] = self._compute_kernel(regressors) @ self._local_weights + self._mean_levels
        estimates = levels / scale + center
        floors = _ERROR_FLOOR / np.square(scale)

        def measure_errors(values: Values) -> Values:
            return np.asarray(np.square(estimates - values).mean(axis=1) + floors)

        errors = measure_errors(actions)
        if action_map is not None:
            mapped = ((actions - center) * scale) @ stem.action_projection @ action_map @ self._inverse_projection
            errors = np.minimum(errors, measure_errors(mapped / scale + center))
        # [estimator, estimated column, logged column]
        pair_errors = measure_errors(np.zeros(1))[..., None] + np.square(actions).mean(axis=0)
        pair_errors -= 2 * estimates.transpose(0, 2, 1) @ actions / len(actions)
        exchange, max_gain = None, 0.0
        for first, second in list_exchanges(names):
            shape, indices = (3, 2, len(first)), first + second  # [estimator, arm, column]
            before, after = (
                item.reshape(shape).sum(axis=2)
                for item in (errors[:, indices], pair_errors[:, indices, second + first])
            )
            gains = before.min(axis=0) - after.min(axis=0)
            # One arm can be out of view, and then fits about equally well.
            if gains.sum() > max_gain and _is_clearly_better(after, before, _MAX_EXCHANGE_RATIO).any():
                exchange, max_gain = (first, second), gains.sum()
        is_negated = _is_clearly_better(measure_errors(-actions), errors, _MAX_FLIP_RATIO)
        if transitions.clip_count >= _MIN_CONFIRMING_CLIP_COUNT:
            is_negated &= ~_find_correlated_columns(regressors @ self._image_weights, actions)
        return BetterReadings(np.flatnonzero(is_negated).tolist(), exchange)


def collect_transitions(clips: Sequence[ClipFeatures]) -> LoggedTransitions:
    """Return about `_MAX_SCORED_COUNT` evenly spaced transitions of `clips`, or all of them."""
    stride, offset, parts = -(-_count_transitions(clips) // _MAX_SCORED_COUNT), 0, []
    for clip in clips:
        starts, ends = clip.windows[-offset % stride :: stride, :2].T
        parts.append((clip.frame_features[starts], clip.frame_features[ends], clip.actions[starts]))
        offset += len(clip.windows)
    current, following, actions = map(np.concatenate, zip(*parts, strict=True))
    return LoggedTransitions(current, following, actions, len(clips))


def _count_transitions(clips: Sequence[ClipFeatures]) -> int:
    return sum(len(clip.windows) for clip in clips)


def _group_clips(logs: Logs, clips: Sequence[ClipFeatures]) -> list[tuple[str, Sequence[ClipFeatures]]]:
    """Return all clips, and those of each large data set or directory of files, which can have its own recorder."""
    groups = defaultdict[Path, list[ClipFeatures]](list)
    for clip in clips:
        if (origin := clip.origin) is not None:
            groups[origin.path.parent if origin.metadata_version is None else origin.path].append(clip)
    min_count = max(_MIN_SCORED_COUNT, _MIN_DIRECTORY_SHARE * _count_transitions(clips))
    candidates = [(str(path), group) for path, group in groups.items() if len(groups) > 1]
    return [item for item in (*candidates, (str(logs.listing), clips)) if _count_transitions(item[1]) >= min_count]


def _describe_readings(logs: Logs, readings: BetterReadings) -> list[str]:
    names, descriptions = logs.actions.names, []
    if readings.exchange is not None:
        first, second = (format_names(names[index] for index in group) for group in readings.exchange)
        descriptions.append(
            f"If the columns ({first}) and ({second}) are swapped, set `rename`, or `action_names` for unnamed ones"
        )
    if negated := [names[index] for index in readings.negated_indices]:
        factors = (f"{json.dumps(name)} = {-get_column_factor(name, logs.options.action_scale):g}" for name in negated)
        remedy = f"add {', '.join(factors)} to `action_scale`"
        descriptions.append(f"If {format_names(negated)} has a flipped sign, {remedy}")
    return descriptions


def is_sign_check_enabled(logs: Logs, stem: Stem) -> bool:
    """Only a pool with an input specification has public episodes of a real robot."""
    return stem.inputs is not None and logs.options.check_ranges and ASSUMPTION not in logs.options.assume


def check_action_signs(
    logs: Logs, clips: Sequence[ClipFeatures], stem: Stem, public: Episodes, action_map: Values | None = None
) -> None:
    """Raise MismatchError if the frames of `clips` fit negated or swapped columns clearly better than the logged ones.

    `action_map` is the site's action rotation, which resolves the columns that it corrects.
    """
    if not is_sign_check_enabled(logs, stem) or not (groups := _group_clips(logs, clips)):
        return
    estimator = ActionEstimator(stem, public)
    for name, group in groups:
        readings = estimator.find_better_readings(logs.actions.names, collect_transitions(group), action_map)
        if descriptions := _describe_readings(logs, readings):
            raise MismatchError(
                f"the actions of {name} are ambiguous: by the pool's public episodes, their frames fit another reading "
                f"with less than half of the error. {'. '.join(descriptions)}. If the actions are "
                f"right, and the task or the camera differs, add {ASSUMPTION} to `assume`. These keys are under [logs] "
                "in site.toml and apply to all of `data`; after an edit, run `coframe site apply`"
            )
