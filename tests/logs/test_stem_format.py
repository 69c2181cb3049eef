import json
import re
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest

from coframe.model.formats import ShapeError
from coframe.model.stem import Stem, resize_frames

PAGE = (Path(__file__).parents[2] / "docs/formats/stem.md").read_text(encoding="utf-8")
VECTOR = json.loads(re.search(r"```json\n(.*?)```", PAGE, re.DOTALL)[1])
TYPES = {"projection": np.int16, "bias": np.int32, "center": np.float32, "scale": np.float32}
TENSORS = {
    f"stem.{name}": np.array(values, TYPES.get(name.split("_")[1], np.int64))
    for name, values in VECTOR["tensors"].items()
} | {"stem.inputs": np.frombuffer(json.dumps(VECTOR["inputs"], separators=(",", ":")).encode(), np.uint8)}
FRAMES = [np.array(frame, np.uint8) for frame in VECTOR["frames"]]


@pytest.mark.parametrize("size", [(480, 640), (1080, 50), (4112, 17), (4128, 16)])
def test_resize_gives_the_rounded_mean_of_each_box(size):
    frame = np.random.default_rng(0).integers(250, 256, (*size, 3), np.uint8)
    rows, columns = (list(pairwise(np.arange(17) * side // 16)) for side in size)
    expected = [[frame[slice(*row), slice(*column)].mean(axis=(0, 1)) for column in columns] for row in rows]
    np.testing.assert_array_equal(resize_frames(frame, 16, 16), np.floor(np.array(expected) + 0.5))


def test_vector_gives_its_features_and_its_tensors():
    stem = Stem.from_tensors(TENSORS)
    assert stem.compute_frame_features(FRAMES, np.array(VECTOR["state"])).tolist() == VECTOR["frame_features"]
    assert stem.compute_action_features(np.array(VECTOR["action"])).tolist() == VECTOR["action_features"]
    np.testing.assert_equal(stem.to_tensors(), TENSORS, strict=True)


def test_absent_camera_or_state_is_refused():
    with pytest.raises(ShapeError, match="expected a list of 2 arrays"):
        Stem.from_tensors(TENSORS).compute_frame_features(FRAMES[0], np.array(VECTOR["state"]))
    with pytest.raises(ShapeError, match=r"states has shape \(0,\), expected \(1,\)"):
        Stem.from_tensors(TENSORS).compute_frame_features(FRAMES)


@pytest.mark.parametrize("size", [(2, 3), (9, 20), (23, 31), (40, 5)])
def test_resizing_gives_the_rounded_mean_of_each_box(size):
    def list_boxes(length, count):
        starts = [index * length // count for index in range(count + 1)]
        return [slice(start, max(stop, start + 1)) for start, stop in pairwise(starts)]

    frame = np.random.default_rng(0).integers(0, 256, (23, 47, 3), np.uint8)
    means = [
        [frame[rows, columns].mean((0, 1)) for columns in list_boxes(47, size[1])] for rows in list_boxes(23, size[0])
    ]
    np.testing.assert_array_equal(resize_frames(frame, *size), np.floor(np.array(means) + 0.5))
