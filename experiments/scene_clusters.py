"""Centers each scene of a site's examples separately. It replaces ``remove_scene_differences`` in a benchmark.

python -m experiments.scene_clusters SHADOW.npz ... --seed 10 --shares 0.05

Two scenes are two clusters along some slowly changing direction, whatever their sizes. It was not measured on real
logs, in which each arrangement of objects may be a cluster. journal/centering-recovery.md has the measured values.
"""

from dataclasses import replace

import numpy as np

from benchmarks.privacy.second_scene import main
from coframe.model.data import Transitions
from coframe.model.formats import STEM_LIMIT
from coframe.model.stem import Stem

SAMPLE_COUNT, SLOW_DIRECTION_COUNT, ITERATION_COUNT, MAX_SPLIT_COUNT = 8192, 48, 12, 8
INITIAL_SHARES = 0.01, 0.05, 0.15, 0.4
MIN_SEPARATION = 250  # The squared distance of two clusters' means, over the variance within them.


def find_scene_cluster(current: np.ndarray, following: np.ndarray) -> np.ndarray | None:
    """Return a mask of the examples in one scene, by alternating a linear discriminant and its threshold."""
    mean = current[:SAMPLE_COUNT].mean(axis=0)
    frames, changes = current[:SAMPLE_COUNT] - mean, following[:SAMPLE_COUNT] - current[:SAMPLE_COUNT]
    covariance, change_covariance = (np.float64(rows.T @ rows) / len(rows) for rows in (frames, changes))
    ridge = 1e-3 * change_covariance.diagonal().mean() * np.eye(len(mean))
    whitening = np.linalg.inv(np.linalg.cholesky(change_covariance + ridge)).T
    ratios, vectors = np.linalg.eigh(whitening.T @ covariance @ whitening)
    basis = np.float32(whitening @ vectors / np.sqrt(ratios))[:, -SLOW_DIRECTION_COUNT:]
    rows = frames @ basis
    scores = np.hstack([rows @ rows[:104].T, rows[:, -12:], -rows[:, -12:]])
    labels = np.hstack([scores > row for row in np.quantile(scores[:2048], 1 - np.array(INITIAL_SHARES), axis=0)])
    for _ in range(ITERATION_COUNT):
        shares = labels.mean(axis=0, dtype=np.float32).clip(1e-4, 1 - 1e-4)
        differences = rows.T @ np.float32(labels) / (len(rows) * shares * (1 - shares))
        distances = np.square(differences).sum(axis=0)
        thresholds = distances * (0.5 - shares)
        labels = rows @ differences > thresholds
    separations = distances / (1 - shares * (1 - shares) * distances).clip(1e-4)
    if separations[index := separations.argmax()] < MIN_SEPARATION:
        return None
    return (current - mean) @ (basis @ differences[:, index]) > thresholds[index]


def center_clusters(_stem: Stem, transitions: Transitions) -> Transitions:
    frames = np.float32([transitions.current, transitions.next])
    for _ in range(MAX_SPLIT_COUNT):
        if (mask := find_scene_cluster(*frames)) is None:
            break
        frames[:, mask] -= frames[0, mask].mean(axis=0) - frames[0, ~mask].mean(axis=0)
    current, following = np.int16(np.rint(frames).clip(-STEM_LIMIT, STEM_LIMIT))
    return replace(transitions, current=current, next=following)


if __name__ == "__main__":
    main(center_clusters)
