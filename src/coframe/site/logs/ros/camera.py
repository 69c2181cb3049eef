"""RGB frames from raw images, compressed images and video packets."""

import base64
import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from typing import Any

import av
import numpy as np
from numpy.typing import NDArray

from coframe.site.logs.images import convert_to_rgb, decode_image
from coframe.site.logs.reader import Frame, FrameHandler, attribute_errors
from coframe.site.logs.ros.bag import Topic
from coframe.site.logs.ros.container import Times
from coframe.site.logs.ros.decoding import get_fields

# cv_bridge names an OpenCV matrix 8UC3 if the publisher gives no encoding, and OpenCV's channel order is BGR.
_ALIASES = {"8uc1": "mono8", "8uc3": "bgr8", "8uc4": "bgra8", "yuv422": "uyvy", "yuv422_yuy2": "yuyv"}
_INTERLEAVED_ENCODING = re.compile(r"(rgba?|bgra?|mono(?=8)|bayer_(?:rggb|bggr|gbrg|grbg))(8|16)")
_YUV_FORMATS = {"uyvy": "uyvy422", "yuyv": "yuyv422", "nv12": "nv12", "nv21": "nv21"}
_CODECS = {"264": "h264", "265": "hevc", "hevc": "hevc", "vp9": "vp9", "av1": "libdav1d"}
_START_CODE = b"\0\0\1"
_INITIAL_KEYFRAME_DISTANCE_NS = 500_000_000
_MAX_PARAMETER_SEARCH_COUNT = 300
_ORDER_CHECK_FRAME_COUNT = 8  # Decoded at the start of each episode, so that B-frames are refused while indexing.


def _get_data(fields: dict[str, Any]) -> bytes:
    return base64.b64decode(fields["data"]) if isinstance(fields["data"], str) else bytes(fields["data"])


def _convert_bayer(mosaic: NDArray[np.uint8], pattern: str) -> Frame:
    """Give the four pixels of each 2 x 2 cell the cell's color. `pattern` lists the cell's filters row by row."""
    height, width = mosaic.shape[0] // 2, mosaic.shape[1] // 2
    planes = [mosaic[row::2, column::2][:height, :width] for row in (0, 1) for column in (0, 1)]
    green = (planes[pattern.index("g")].astype(np.uint16) + planes[pattern.rindex("g")]) // 2
    cells = np.stack([planes[pattern.index("r")], green.astype(np.uint8), planes[pattern.index("b")]], axis=-1)
    return cells.repeat(2, axis=0).repeat(2, axis=1)


def _convert_yuv(data: bytes, encoding: str, height: int, width: int, step: int) -> Frame:
    is_planar = encoding.startswith("nv")
    row_size = width if is_planar else 2 * width
    rows = np.frombuffer(data, np.uint8).reshape(-1, step or row_size)[:, :row_size]
    # Publishers disagree on whether `height` includes the rows of the chroma plane.
    frame = av.VideoFrame(width, len(rows) * 2 // 3 if is_planar else height, _YUV_FORMATS[encoding])
    for plane, plane_rows in zip(frame.planes, (rows[: frame.height], rows[frame.height :]), strict=False):
        plane.update(np.pad(plane_rows, ((0, 0), (0, plane.line_size - row_size))).tobytes())
    return np.asarray(frame.to_ndarray(format="rgb24"), np.uint8)


def convert_raw_image(fields: dict[str, Any]) -> Frame:
    data, height, width, step = _get_data(fields), fields["height"], fields["width"], fields.get("step", 0)
    encoding = _ALIASES.get(fields["encoding"].lower(), fields["encoding"].lower())
    if encoding in _YUV_FORMATS:
        return _convert_yuv(data, encoding, height, width, step)
    if not (match := _INTERLEAVED_ENCODING.fullmatch(encoding)):
        raise ValueError(
            f"the encoding is {fields['encoding']!r}, expected RGB, BGR, Bayer, YUV 4:2:2, NV12, NV21 or 8-bit gray"
        )
    layout, sample_size = match[1], int(match[2]) // 8
    channel_count = len(layout) if layout.startswith(("rgb", "bgr")) else 1
    rows = np.frombuffer(data, np.uint8).reshape(height, -1)[:, : width * channel_count * sample_size]
    pixels = rows.reshape(height, width, channel_count, sample_size)[..., 0 if fields.get("is_bigendian") else -1]
    if layout.startswith("bayer"):
        return _convert_bayer(pixels[..., 0], layout[-4:])
    return convert_to_rgb(pixels)[..., :: -1 if layout.startswith("bgr") else 1]


def convert_image(fields: dict[str, Any]) -> Frame:
    """Convert a sensor_msgs or Foxglove image, raw or compressed."""
    if "encoding" in fields:
        return convert_raw_image(fields)
    frame = decode_image(_get_data(fields))
    # image_transport compresses a Bayer mosaic as a gray image, and names the original encoding before a semicolon.
    if (match := re.match(r"bayer_([rgb]{4})8;", fields.get("format", ""))) and (frame[..., 0] == frame[..., 1]).all():
        return _convert_bayer(frame[..., 0], match[1])
    return frame


def _extract_parameter_sets(codec: str, data: bytes) -> bytes:
    """Return the VPS, SPS and PPS units of an Annex B packet."""
    units = [unit for unit in data.split(_START_CODE)[1:] if unit]
    if codec == "h264":
        return b"".join(_START_CODE + unit for unit in units if unit[0] & 0x1F in (7, 8))
    return b"".join(_START_CODE + unit for unit in units if unit[0] >> 1 in (32, 33, 34))


@dataclass(frozen=True)
class Camera:
    topic: Topic
    codec: str | None  # None if each message is a whole image.
    parameter_sets: bytes  # Some encoders send them only before their first keyframe.

    @classmethod
    def from_topic(cls, topic: Topic, times: Times) -> "Camera":
        codec, parameter_sets = None, b""
        for message in islice(topic.iterate_messages(int(times[0]), int(times[-1])), _MAX_PARAMETER_SEARCH_COUNT):
            fields = get_fields(message.decode())
            description = str(fields.get("format") or fields.get("encoding")).lower()
            codec = next((name for word, name in _CODECS.items() if word in description), None)
            if codec not in ("h264", "hevc") or (parameter_sets := _extract_parameter_sets(codec, _get_data(fields))):
                break
        return cls(topic, codec, parameter_sets)

    def find_first_decodable_time(self, first_time: int, last_time: int) -> int:
        """Return the time of the first frame that needs no earlier message, or `last_time` + 1."""
        if self.codec is None:
            return first_time
        times = [time for time, _ in islice(self._decode_video(first_time, last_time), _ORDER_CHECK_FRAME_COUNT)]
        return times[0] if times else last_time + 1

    def read_frames(self, times: Times, on_frame: FrameHandler) -> None:
        """Call `on_frame` with the frame at each of the ascending `times`, which may repeat."""
        index = 0
        for time, frame in self._convert_images(times) if self.codec is None else self._convert_video(times):
            while index < len(times) and times[index] == time:
                on_frame(frame)
                index += 1
        if index < len(times):
            raise ValueError(f"{self.topic.name} has no decodable frame at log time {times[index]} ns")

    def _convert_images(self, times: Times) -> Iterator[tuple[int, Frame]]:
        selected_times = set(times.tolist())
        for message in self.topic.iterate_messages(int(times[0]), int(times[-1])):
            if message.time in selected_times:
                with attribute_errors(f"{message.path}: {self.topic.name}"):
                    frame = convert_image(get_fields(message.decode()))
                yield message.time, frame

    def _convert_video(self, times: Times) -> Iterator[tuple[int, Frame]]:
        selected_times, has_keyframe = set(times.tolist()), False
        for start_time in self.topic.iterate_earlier_times(int(times[0]), _INITIAL_KEYFRAME_DISTANCE_NS):
            for time, frame in self._decode_video(start_time, int(times[-1])):
                if not (has_keyframe := has_keyframe or time <= times[0]):
                    break
                if time in selected_times:
                    yield time, np.asarray(frame.to_ndarray(format="rgb24"), np.uint8)
            if has_keyframe:
                return

    def _iterate_packets(self, first_time: int, last_time: int) -> Iterator[Any]:
        for message in self.topic.iterate_messages(first_time, last_time):
            packet = av.Packet(_get_data(get_fields(message.decode())))
            packet.pts = message.time
            yield packet
        yield None  # Flushes the decoder.

    def _decode_video(self, first_time: int, last_time: int) -> Iterator[tuple[int, av.VideoFrame]]:
        """Yield the frames from the first keyframe of the interval."""
        decoder: Any = av.CodecContext.create(str(self.codec), "r")
        decoder.thread_count, decoder.extradata = 1, self.parameter_sets or None
        previous_time = None
        for packet in self._iterate_packets(first_time, last_time):
            frames = []
            with suppress(av.InvalidDataError):  # Normal before a keyframe. `read_frames` reports an absent frame.
                frames = decoder.decode(packet)
            for frame in frames:
                if previous_time is not None and frame.pts < previous_time:
                    raise ValueError(f"{self.topic.name} has B-frames, expected messages in the order of their frames")
                if previous_time is not None or frame.key_frame:
                    previous_time = frame.pts
                    yield frame.pts, frame
