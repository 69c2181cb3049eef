"""Finds a site's scenes by single linkage, without the transitions as edges. It joins scenes that differ in one shelf.

python -m experiments.scene_linkage SHADOW.npz ... --seed 10 --shares 0.05

journal/scene-components.md has the measured values, of a prototype with slightly different static directions.
"""

import numpy as np

from benchmarks.privacy.second_scene import main
from coframe.site import scene_differences


def find_scenes(starts: np.ndarray, ends: np.ndarray) -> np.ndarray:
    centers, squared_radius = scene_differences._select_cell_centers(starts)
    cells = np.array([scene_differences._find_nearest(points, centers) for points in (starts, ends)])
    is_linked = np.square(centers[:, None] - centers).sum(axis=2) <= 2 * squared_radius
    labels, _ = scene_differences._label_components(is_linked, cells)
    return np.unique(labels[cells], return_inverse=True)[1].reshape(cells.shape)


if __name__ == "__main__":
    scene_differences.find_scenes = find_scenes
    main()
