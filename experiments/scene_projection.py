"""Projects each direction whose variance far exceeds its change out of a site's examples. A rare scene stays.

python -m experiments.scene_projection SHADOW.npz ... --seed 10 --shares 0.05

journal/centering.md and journal/centering-recovery.md have the measured values.
"""

from dataclasses import replace

import numpy as np

from benchmarks.privacy.second_scene import main
from coframe.model.data import Transitions
from coframe.model.formats import STEM_LIMIT, Int16Array
from coframe.model.stem import Stem

SAMPLE_COUNT = 8192  # Distinct transitions. With fewer, an object that rarely moves cannot be told from a background.
# A direction is static if its variance exceeds its squared change in one step by this factor.
MIN_STATIC_RATIO = 250
MIN_RELATIVE_RATIO = 40  # Over the same ratio of all features, which is high for a slow or often idle robot.
_RIDGE_SHARE = 1e-3  # Of the mean squared change, for directions in which no feature varies.


def remove_scene_differences(stem: Stem, transitions: Transitions) -> Transitions:
    """Return ``transitions`` with each static direction of the image features at its mean. Their order is random."""
    _, indices = np.unique(transitions.transition_ids, return_index=True)
    if len(indices) < SAMPLE_COUNT:
        return transitions
    indices = np.sort(indices)[:SAMPLE_COUNT]
    mask = stem.image_mask.astype(np.float32)
    frames, following = transitions.current[indices] * mask, transitions.next[indices] * mask
    mean = frames.mean(axis=0)
    covariance, change_covariance = ((rows.T @ rows).astype(float) for rows in (frames - mean, following - frames))
    if not (total_change := change_covariance.trace()):
        return transitions
    factor = np.linalg.cholesky(change_covariance + _RIDGE_SHARE * total_change / len(mean) * np.eye(len(mean)))
    whitening = np.linalg.inv(factor)
    ratios, vectors = np.linalg.eigh(whitening @ covariance @ whitening.T)
    static = vectors[:, ratios > max(MIN_STATIC_RATIO, MIN_RELATIVE_RATIO * covariance.trace() / total_change)]
    if not static.size:
        return transitions
    # The filters ignore motion, so this oblique projection keeps the features' changes.
    filters, patterns = (whitening.T @ static).astype(np.float32), (factor @ static).T.astype(np.float32)

    def project_frames(features: Int16Array) -> Int16Array:
        projected = features - (features - mean) @ filters @ patterns
        return np.asarray(np.rint(projected).clip(-STEM_LIMIT, STEM_LIMIT), np.int16)

    return replace(transitions, current=project_frames(transitions.current), next=project_frames(transitions.next))


if __name__ == "__main__":
    main(remove_scene_differences)
