"""A frame that the index lists but the decoder omits is an error, never another frame."""

from types import SimpleNamespace

import av
import numpy as np
import pytest

from coframe.datasets.ros.camera import Camera


def test_frame_that_the_decoder_omits_is_not_replaced_by_a_later_one():
    frame = av.VideoFrame.from_ndarray(np.zeros((2, 2, 3), np.uint8), format="rgb24")
    video = SimpleNamespace(iterate_frames=lambda _: [(10, frame), (30, frame)])
    camera, frames = Camera(SimpleNamespace(name="/camera"), video, False, "h264"), []
    with pytest.raises(ValueError, match="/camera has no decodable frame at log time 20 ns"):
        camera.read_frames(np.array([10, 20, 30]), frames.append)
    assert len(frames) == 1
