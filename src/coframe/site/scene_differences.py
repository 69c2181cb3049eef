"""Removes the differences between a site's scenes from its training examples.

Centering removes only the mean of several backgrounds. The decoder would learn their differences, and show them to
every member. No transition leads from one scene to another, so the scenes are the connected components of a graph
whose edges are the transitions. That needs no state and no episode boundaries, and does not depend on a scene's share
of the sample. A varying exposure would show a background too, and is removed by regression.
journal/scene-components.md has the measured values.
"""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.model.data import Transitions, compute_mean_frame
from coframe.model.formats import STEM_LIMIT, shift_right
from coframe.model.stem import FRAME_PROJECTION_SHIFT, Stem

Float32Array = NDArray[np.float32]

MIN_SAMPLE_COUNT = 4096  # Distinct transitions with a change. With fewer, a movable object looks like a background.
MAX_SAMPLE_COUNT = 16384  # Distinct transitions from which the static directions are fitted.
MAX_CELL_COUNT = 1024
# Scenes with at most this share are centered together if they jointly exceed the second one. They then mask each
# other, and the mean of so few examples would contain their motion.
SMALL_SCENE_SHARE, MAX_SMALL_TOTAL_SHARE = 1 / 256, 1 / 16
_STATIC_DIRECTION_SHARE = 1 / 4
_REWEIGHTING_COUNT = 2
_MAX_CUT_SHARE = 1 / 512  # So many of the most unusual changes may be cuts between scenes, and are not fitted.
_LONG_STEP_QUANTILE = 0.95
# In squared long steps. A change beyond the second is a cut, and connects nothing.
_MIN_SQUARED_RADIUS, _MAX_SQUARED_STEP = 1.5, 3
_MIN_EXPOSURE_RATIO, _EXPOSURE_RIDGE = 2, 2  # In median variances of the static directions.
_MIN_VARIANCE = 1  # Rounding gives a feature a variance of 1/12.
_ROWS_PER_BLOCK = 4096


def _compute_whitening(rows: Float32Array) -> Float32Array:
    variances, directions = np.linalg.eigh((rows.T @ rows).astype(float) / len(rows))
    return np.asarray(directions / np.sqrt(variances.clip(_MIN_VARIANCE)), np.float32)


def _fit_static_basis(frames: Float32Array, changes: Float32Array) -> Float32Array:
    """Return [feature, direction] for the directions that change least. A long step has a length of 1 in them."""
    variances, directions = np.linalg.eigh(np.cov(frames.T))
    basis = directions[:, variances > _MIN_VARIANCE].astype(np.float32)
    weighted = changes = changes @ basis
    # Unusual steps gain weight, so that the direction of an object that rarely moves does not count as static.
    weights = np.ones(len(changes), np.float32)
    for _ in range(_REWEIGHTING_COUNT):
        squared_lengths = np.square(changes @ _compute_whitening(weighted)).sum(axis=1)
        weights *= (squared_lengths + 1) * (squared_lengths <= np.quantile(squared_lengths, 1 - _MAX_CUT_SHARE))
        weighted = changes * np.sqrt(weights / weights.mean())[:, None]
    count = int(np.ceil(_STATIC_DIRECTION_SHARE * basis.shape[1]))
    static = np.linalg.eigh(weighted.T @ weighted).eigenvectors[:, :count]
    static = static @ _compute_whitening(changes[weights > 0] @ static)
    squared_step = np.quantile(np.square(changes @ static).sum(axis=1), _LONG_STEP_QUANTILE)
    return np.asarray(basis @ static / np.sqrt(max(squared_step, 1)), np.float32)


def _select_cell_centers(points: Float32Array) -> tuple[Float32Array, float]:
    """Return centers that cover ``points``, and the cells' squared radius.

    Each center is the point farthest from the earlier ones, so a scene of one example gets a cell.
    """
    squared_norms, indices = np.square(points).sum(axis=1), [0]
    distances = np.full(len(points), np.inf, np.float32)
    while True:
        center = indices[-1]
        np.minimum(distances, squared_norms - 2 * (points @ points[center]) + squared_norms[center], out=distances)
        squared_radius = max(float(distances.max()), _MIN_SQUARED_RADIUS)
        if squared_radius == _MIN_SQUARED_RADIUS or len(indices) == MAX_CELL_COUNT:
            return points[indices], squared_radius
        indices.append(int(distances.argmax()))


def _split_rows(rows: NDArray[Any]) -> list[NDArray[Any]]:
    return np.array_split(rows, -(-len(rows) // _ROWS_PER_BLOCK))


def _find_nearest(points: Float32Array, centers: Float32Array) -> NDArray[np.intp]:
    biases = np.square(centers).sum(axis=1) / 2
    return np.concatenate([(block @ centers.T - biases).argmax(axis=1) for block in _split_rows(points)])


def _label_components(is_linked: NDArray[np.bool_], cells: NDArray[np.intp]) -> tuple[NDArray[np.intp], NDArray[Any]]:
    """Return each cell's connected component, and whether that holds only a small share of ``cells``."""
    is_linked, labels = is_linked | is_linked.T, np.arange(len(is_linked))
    while not np.array_equal(labels, smallest := np.where(is_linked, labels, labels[:, None]).min(axis=1)):
        labels = smallest[smallest]
    return labels, np.bincount(labels[cells.ravel()], minlength=len(labels))[labels] <= SMALL_SCENE_SHARE * cells.size


def find_scenes(starts: Float32Array, ends: Float32Array) -> NDArray[np.intp]:
    """Return [2, example]: a scene index for each start and each end, which are from ``project_frames``."""
    is_step = np.square(ends - starts).sum(axis=1) <= _MAX_SQUARED_STEP
    midpoints = (starts + ends)[is_step] / 2  # They have half of the noise.
    centers, squared_radius = _select_cell_centers(np.vstack([midpoints, starts[~is_step], ends[~is_step]]))
    cells = np.array([_find_nearest(points, centers) for points in (starts, ends)])
    is_linked = np.zeros((len(centers), len(centers)), bool)
    is_linked[tuple(cells[:, is_step])] = True
    # The sample may have no transition out of a rare state, or out of a cell that is wider than a step.
    is_sparse = _label_components(is_linked, cells)[1] | (squared_radius > _MAX_SQUARED_STEP)
    squared_norms = np.square(centers).sum(axis=1)
    is_adjacent = squared_norms[:, None] + squared_norms - 2 * centers @ centers.T <= 2 * squared_radius
    labels, is_small = _label_components(is_linked | is_adjacent & is_sparse, cells)
    if is_small[cells].mean() > MAX_SMALL_TOTAL_SHARE:
        labels[is_small] = -1
    return np.unique(labels[cells], return_inverse=True)[1].reshape(cells.shape)


def project_frames(stem: Stem, transitions: Transitions) -> Float32Array | None:
    """Return [2, example, direction]: the static part of each current and next frame, less that of a black frame.

    The examples' order is random. The result is None if too few of them are distinct and have a change.
    """
    mask, frames = stem.image_mask, (transitions.current, transitions.next)
    indices = np.sort(np.unique(transitions.transition_ids, return_index=True)[1])
    indices = indices[((transitions.current != transitions.next) & mask).any(axis=1)[indices]][:MAX_SAMPLE_COUNT]
    if len(indices) < MIN_SAMPLE_COUNT:
        return None
    current, following = (rows[indices] * mask.astype(np.float32) for rows in frames)
    if not (basis := _fit_static_basis(current, following - current)).size:
        return None
    black = shift_right(stem.frame_bias, FRAME_PROJECTION_SHIFT).astype(np.float32)
    return np.array([np.vstack([(block - black) @ basis for block in _split_rows(rows)]) for rows in frames])


def _measure_exposures(points: Float32Array, scenes: NDArray[np.intp]) -> Float32Array:
    """Return each frame's exposure, standardized within its scene, or 0 in a scene in which it does not stand out.

    An exposure scales the background without a gap, so it forms no scenes. Each filter avoids the directions in which
    objects lie, and the ridge keeps it from also canceling the exposure.
    """
    counts = np.bincount(scenes)
    backgrounds = np.array([np.bincount(scenes, column) for column in points.T], np.float32).T / counts[:, None]
    deviations = points - backgrounds[scenes]
    variances, directions = np.linalg.eigh(deviations.T @ deviations / len(scenes))
    noise = np.median(variances) + np.finfo(np.float32).eps
    filters = backgrounds @ directions / (variances + _EXPOSURE_RIDGE * noise) @ directions.T
    exposures = np.einsum("ij,ij->i", deviations, filters[scenes])
    squares = np.bincount(scenes, np.square(exposures)) / counts
    is_varying = squares > _MIN_EXPOSURE_RATIO * noise * np.square(filters).sum(axis=1)
    return np.asarray(exposures / np.sqrt(np.where(is_varying, squares, np.inf))[scenes], np.float32)


def remove_scene_differences(stem: Stem, transitions: Transitions) -> Transitions:
    """Return ``transitions`` with one background: that of the largest scene, at its mean exposure."""
    if (points := project_frames(stem, transitions)) is None:
        return transitions
    scenes, frames = find_scenes(*points), np.array([transitions.current, transitions.next])
    rows, counts = frames.reshape(scenes.size, -1), np.bincount(scenes.ravel())
    target = compute_mean_frame(frames[scenes == counts.argmax()])
    exposures = _measure_exposures(points.reshape(scenes.size, -1), scenes.ravel())
    for scene in range(len(counts)):
        indices = np.flatnonzero(scenes == scene)
        blocks = [(block, exposures[block]) for block in _split_rows(indices)]
        offset = target - compute_mean_frame(rows[indices])
        pattern = sum(values @ rows[block] for block, values in blocks) / len(indices)
        for block, values in blocks:
            shifted = rows[block] + np.rint(offset - values[:, None] * pattern) * stem.image_mask
            rows[block] = shifted.clip(-STEM_LIMIT, STEM_LIMIT)
    return replace(transitions, current=frames[0], next=frames[1])
