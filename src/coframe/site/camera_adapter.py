"""A site's private affine warp and color matrix for each camera, which show its frames as the pool's model expects.

The map is affine in the pixels, so it is folded into the stem's projection and bias. It must precede that projection,
which discards what the public frames do not show. journal/camera-adapter.md has the measurements.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.model.formats import INT16_LIMIT
from coframe.model.stem import Stem
from coframe.protocol.encoding import Message

IDENTITY_PARAMETERS = np.concatenate([np.eye(2, 3).ravel(), np.eye(3).ravel()])
_MAX_PROJECTION_COLUMN_SUM = 1 << 22  # Pixels below 2**8 then keep the accumulator below 2**30.

Float32Array = NDArray[np.float32]


class CameraMap(NamedTuple):
    # [2, 3]: maps an output pixel's (row, column, 1) to its source, in coordinates from -1 to 1 across the frame.
    warp: NDArray[np.floating]
    colors: NDArray[np.floating]  # [3, 3]: multiplies a row of RGB values from the right.

    @classmethod
    def from_parameters(cls, parameters: NDArray[np.float64]) -> "CameraMap":
        return cls(parameters[:6].reshape(2, 3), parameters[6:].reshape(3, 3))

    def compute_inverse(self) -> "CameraMap":
        return CameraMap(np.linalg.pinv(np.vstack([self.warp, [0, 0, 1]]))[:2], np.linalg.pinv(self.colors))

    def _list_taps(self, frame_size: tuple[int, ...]) -> list[tuple[NDArray[np.intp], Float32Array]]:
        """Return the source index and the weight of each output pixel, for the 4 bilinear taps.

        A source outside the frame has the weight 0. Repeating the border would show motion that no action explains.
        """
        size = np.array(frame_size)[:, None]
        points = (2 * np.indices(frame_size).reshape(2, -1) + 1) / size - 1
        sources = (self.warp[:, :2] @ points + self.warp[:, 2:] + 1) * size / 2 - 0.5
        taps = []
        for corner in np.ndindex(2, 2):
            coordinates = np.floor(sources).astype(np.intp) + np.array(corner)[:, None]
            is_inside = (coordinates >= 0) & (coordinates < size)
            weights = (is_inside * (1 - np.abs(sources - coordinates))).prod(axis=0).astype(np.float32)
            taps.append((np.ravel_multi_index(tuple(coordinates), frame_size, "clip"), weights[:, None, None]))
        return taps

    def transform_images(self, images: Float32Array) -> Float32Array:
        """Map [height, width, 3, image] to the same shape, with a mean of 0 in each channel."""
        pixels = images.reshape(-1, *images.shape[2:])
        warped = sum((weights * pixels[indices] for indices, weights in self._list_taps(images.shape[:2])), start=0)
        return np.reshape(self.colors.T.astype(np.float32) @ (warped - np.mean(warped, axis=0)), images.shape)

    def transform_projection(self, projection: Float32Array) -> Float32Array:
        """Return the [height, width, 3, feature] map that equals ``transform_images`` and then ``projection``."""
        rows = projection.reshape(-1, *projection.shape[2:])
        rows, folded = self.colors.astype(np.float32) @ (rows - rows.mean(axis=0)), np.zeros_like(rows)
        for indices, weights in self._list_taps(projection.shape[:2]):
            np.add.at(folded, indices, weights * rows)
        return np.reshape(folded, projection.shape)


def split_cameras(stem: Stem, values: NDArray[np.number]) -> Float32Array:
    """Reshape [pixel value, ...] in the order of the stem's projection to [camera, height, width, 3, item]."""
    return np.ascontiguousarray(values, np.float32).reshape(stem.camera_count, *stem.frame_size, 3, -1)


def fold_camera_maps(stem: Stem, parameters: NDArray[np.float64]) -> NDArray[np.int16] | None:
    """Return the frame projection for ``parameters`` [camera, parameter], or None if it could overflow."""
    pairs = zip(parameters, split_cameras(stem, stem.frame_projection), strict=True)
    projection = np.rint(np.concatenate([CameraMap.from_parameters(row).transform_projection(p) for row, p in pairs]))
    magnitudes = np.abs(projection)
    if magnitudes.max() <= INT16_LIMIT and magnitudes.sum(axis=(0, 1, 2)).max() <= _MAX_PROJECTION_COLUMN_SUM:
        return np.asarray(projection, np.int16)
    return None


class CameraAdapter(Message, frozen=True):
    parameters: tuple[tuple[float, ...], ...]  # For each camera, those of ``CameraMap``.
    frame_bias: tuple[int, ...]  # Replaces the stem's. It gives the fitted frames the public mean.


def apply_camera_adapter(stem: Stem, adapter: CameraAdapter | None) -> Stem:
    """Return the stem with which the site reads its logs, and which its exports hold."""
    if adapter is None or (projection := fold_camera_maps(stem, np.array(adapter.parameters))) is None:
        return stem
    return replace(stem, frame_projection=projection, frame_bias=np.array(adapter.frame_bias, np.int32))
