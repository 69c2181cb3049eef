"""Also removes the two largest components of the frames' static part, such as the light's color. Not in the product.

python -m experiments.light_components SHADOW.npz ... --seed 97 --shares --color-change 0.7

The arguments are those of ``benchmarks.privacy.second_scene``. journal/learning-attempts.md has the measured values.
"""

from dataclasses import replace

import numpy as np

from benchmarks.privacy.second_scene import main
from coframe.model.data import Transitions
from coframe.model.formats import STEM_LIMIT
from coframe.model.stem import Stem
from coframe.site.scene_differences import project_frames, remove_scene_differences

COMPONENT_COUNT = 2


def remove_light_components(stem: Stem, transitions: Transitions) -> Transitions:
    """Both frames of a transition get one offset, so its change is kept."""
    transitions = remove_scene_differences(stem, transitions)
    if (points := project_frames(stem, transitions)) is None:
        return transitions
    deviations = points.mean(axis=0) - points.mean(axis=(0, 1))
    variances, directions = np.linalg.eigh(deviations.T @ deviations / len(deviations))
    print("Largest variances over the median:", (variances[-3:] / np.median(variances)).round(1), flush=True)
    scores = deviations @ directions[:, -COMPONENT_COUNT:] / variances[-COMPONENT_COUNT:] ** 0.5
    offsets = np.rint(scores @ (scores.T @ transitions.current / len(scores))) * stem.image_mask
    frames = (
        np.int16((rows - offsets).clip(-STEM_LIMIT, STEM_LIMIT)) for rows in (transitions.current, transitions.next)
    )
    return replace(transitions, **dict(zip(("current", "next"), frames, strict=True)))


if __name__ == "__main__":
    main(remove_light_components)
