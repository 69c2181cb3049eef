"""RGB frames from raw images, compressed images and video packets."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import product
from typing import Any

import av
import numpy as np
from numpy.typing import NDArray

from coframe.datasets.assumptions import choose_assumption, format_image_layout
from coframe.datasets.images import convert_to_rgb, decode_image, is_16_bit_gray_png
from coframe.datasets.options import LogOptions
from coframe.datasets.reader import ChoiceError, Frame, FrameHandler, LogError, attribute_errors
from coframe.datasets.ros.bag import Topic
from coframe.datasets.ros.container import Times
from coframe.datasets.ros.decoding import get_data, get_fields
from coframe.datasets.ros.video import Video, find_codec

# cv_bridge names an OpenCV matrix 8UC3 if the publisher gives no encoding, and OpenCV's channel order is BGR.
_ALIASES = {"8uc1": "mono8", "8uc3": "bgr8", "8uc4": "bgra8", "yuv422": "uyvy", "yuv422_yuy2": "yuyv"}
_INTERLEAVED_ENCODING = re.compile(r"(rgba?|bgra?|mono(?=8)|bayer_(?:rggb|bggr|gbrg|grbg))(8|16)")
# image_transport's subscribers disagree on "compressed rgb8"; see journal/dependency-review.md.
_UNSETTLED_ORDER = re.compile(r"compressed rgb|^8uc[34]")
# Also within the format of a compressed image or a video, which names the original encoding.
_DEPTH_ENCODING = re.compile(r"(16[us]|32[fs]|64f)c1|compresseddepth|\bz16\b|^mono16$")
_ALIGNMENTS = (2, 4, 8, 16, 32, 64, 128)
_MAX_UNSET_CHROMA = 16
_YUV_FORMATS = {"uyvy": "uyvy422", "yuyv": "yuyv422", "nv12": "nv12", "nv21": "nv21"}


def _convert_bayer(mosaic: NDArray[np.uint8], pattern: str) -> Frame:
    """Give the four pixels of each 2 x 2 cell the cell's color. `pattern` lists the cell's filters row by row."""
    height, width = mosaic.shape[0] // 2, mosaic.shape[1] // 2
    planes = [mosaic[row::2, column::2][:height, :width] for row in (0, 1) for column in (0, 1)]
    green = (planes[pattern.index("g")].astype(np.uint16) + planes[pattern.rindex("g")]) // 2
    cells = np.stack([planes[pattern.index("r")], green.astype(np.uint8), planes[pattern.index("b")]], axis=-1)
    return cells.repeat(2, axis=0).repeat(2, axis=1)


class LayoutError(ValueError):
    """An image's size fits several layouts of padding. `alternatives` has the assumption that selects each."""

    def __init__(self, size: int, alternatives: Sequence[str]) -> None:
        super().__init__(
            f"an image of {size} bytes fits the layouts {', '.join(alternatives)}, expected one in `assume`"
        )
        self.alternatives = tuple(alternatives)


def _choose_layout(size: int, layouts: set[tuple[int, int]], assumptions: Sequence[str]) -> tuple[int, int]:
    """Each of `layouts` has the row size and the row count of the first plane, with their padding."""
    by_name = {format_image_layout(*layout): layout for layout in sorted(layouts)}
    if name := choose_assumption(assumptions if len(layouts) > 1 else [*by_name], *by_name):
        return by_name[name]
    raise LayoutError(size, [*by_name])


def _split_rows(data: bytes, height: int, row_size: int, step: int, assumptions: Sequence[str]) -> NDArray[np.uint8]:
    """Return [height, row_size]. Drivers pad the rows, the height or both, and `step` can omit the rows' padding."""
    step = max(step, row_size)
    strides = {len(data) // height} if len(data) % height == 0 and len(data) >= height * row_size else set()
    if len(data) > height * step:
        aligned_steps = (step + -step % (size * alignment) for size, alignment in product((1, 3), _ALIGNMENTS))
        strides.update(item for item in (step, *aligned_steps) if len(data) % item == 0 and len(data) >= height * item)
    if not strides:
        raise ValueError(f"the image has {len(data)} bytes, expected height {height} times step {step}")
    stride, _ = _choose_layout(len(data), {(item, len(data) // item) for item in strides}, assumptions)
    return np.frombuffer(data, np.uint8).reshape(-1, stride)[:height, :row_size]


def _list_luma_heights(row_count: int, height: int) -> set[int]:
    """Publishers disagree on whether `height` includes the rows of the chroma plane. Each plane can be padded."""
    if row_count in (height, height + (height + 1) // 2):
        return {row_count * 2 // 3}
    luma_heights, chroma_heights = (
        {size + -size % alignment for alignment in (1, *_ALIGNMENTS)} for size in (height, (height + 1) // 2)
    )
    if fitting := {item for item in luma_heights if row_count - item in chroma_heights or 3 * item == 2 * row_count}:
        return fitting
    raise ValueError(f"the image has {row_count} rows, expected a layout of aligned planes for height {height}")


def _convert_yuv(data: bytes, encoding: str, height: int, width: int, step: int, assumptions: Sequence[str]) -> Frame:
    is_planar = encoding.startswith("nv")
    row_size = width if is_planar else 2 * width
    if is_planar:
        if len(data) % (step := max(step, row_size)) or len(data) < height * step:
            raise ValueError(f"the image has {len(data)} bytes, expected at least {height} whole rows of step {step}")
        rows = np.frombuffer(data, np.uint8).reshape(-1, step)[:, :row_size]
        layouts = {(step, luma_height) for luma_height in _list_luma_heights(len(rows), height)}
        _, chroma_start = _choose_layout(len(data), layouts, assumptions)
        height = min(height, chroma_start)
        planes = [rows[:height], rows[chroma_start : chroma_start + (height + 1) // 2]]
    else:
        planes = [_split_rows(data, height, row_size, step, assumptions)]
    frame = av.VideoFrame(width, height, _YUV_FORMATS[encoding])
    for plane, plane_rows in zip(frame.planes, planes, strict=True):
        plane.update(np.pad(plane_rows, ((0, 0), (0, plane.line_size - row_size))).tobytes())
    return np.asarray(frame.to_ndarray(format="rgb24"), np.uint8)


def convert_raw_image(fields: dict[str, Any], assumptions: Sequence[str] = ()) -> Frame:
    data, height, width, step = get_data(fields), fields["height"], fields["width"], fields.get("step", 0)
    encoding = _ALIASES.get(fields["encoding"].lower(), fields["encoding"].lower())
    if encoding in _YUV_FORMATS:
        return _convert_yuv(data, encoding, height, width, step, assumptions)
    if not (match := _INTERLEAVED_ENCODING.fullmatch(encoding)):
        raise ValueError(
            f"the encoding is {fields['encoding']!r}, expected RGB, BGR, Bayer, YUV 4:2:2, NV12, NV21 or 8-bit gray"
        )
    layout, sample_size = match[1], int(match[2]) // 8
    channel_count = len(layout) if layout.startswith(("rgb", "bgr")) else 1
    rows = _split_rows(data, height, width * channel_count * sample_size, step, assumptions)
    pixels = rows.reshape(height, width, channel_count, sample_size)[..., 0 if fields.get("is_bigendian") else -1]
    if layout.startswith("bayer"):
        return _convert_bayer(pixels[..., 0], layout[-4:])
    return convert_to_rgb(pixels)[..., :: -1 if layout.startswith("bgr") else 1]


def _get_description(fields: dict[str, Any]) -> str:
    return str(fields.get("format") or fields.get("encoding")).lower()


def has_depth_maps(topic: Topic, times: Times) -> bool:
    """Whether the first message has one channel of 16 bits or more."""
    with suppress(LogError), attribute_errors(topic.name):  # Reading the camera reports it.
        fields = get_fields(next(topic.iterate_messages(int(times[0]), int(times[0]))).decode())
        return bool(_DEPTH_ENCODING.search(_get_description(fields))) or is_16_bit_gray_png(get_data(fields))
    return False


def convert_image(fields: dict[str, Any], assumptions: Sequence[str]) -> Frame:
    """Convert a sensor_msgs or Foxglove image, raw or compressed."""
    if "encoding" in fields:
        return convert_raw_image(fields, assumptions)
    frame = decode_image(get_data(fields))
    # image_transport compresses a Bayer mosaic as a gray image, and names the original encoding before a semicolon.
    if (match := re.match(r"bayer_([rgb]{4})8;", fields.get("format", ""))) and (frame[..., 0] == frame[..., 1]).all():
        return _convert_bayer(frame[..., 0], match[1])
    return frame


def _convert_video_frame(frame: av.VideoFrame, description: str) -> Frame:
    """ffmpeg_image_transport stores a Bayer or gray image as the luma plane, and leaves the chroma planes zero.

    Its `description` is "codec;pixel format;encoded image's encoding;original encoding".
    """
    parts = description.split(";")
    match = re.search(r"mono(?:8|16)|8uc1|bayer_([rgb]{4})", parts[2] if len(parts) > 2 else description)
    pixels = np.asarray(frame.to_ndarray(format="rgb24"), np.uint8)
    if match is None:
        return pixels
    planes = np.asarray(frame.to_ndarray(format="yuv444p"), np.uint8)
    if planes[1:].mean() <= _MAX_UNSET_CHROMA:
        luma = frame.planes[0]
        is_8_bit = frame.format.components[0].bits == 8
        gray = (
            np.frombuffer(bytes(luma), np.uint8).reshape(-1, luma.line_size)[:, : frame.width]
            if is_8_bit
            else planes[0]
        )
    elif np.abs(planes[1:].astype(np.int16) - 128).max() <= 2:
        gray = pixels[..., 1]
    else:  # The publisher has converted the image to color.
        return pixels
    return _convert_bayer(gray, match[1]) if match[1] else convert_to_rgb(gray[..., None])


@dataclass(frozen=True)
class Camera:
    topic: Topic
    video: Video | None  # None if each message is a whole image.
    swaps_red_blue: bool
    description: str  # The first message's format or encoding, in lowercase.
    assumptions: tuple[str, ...] = ()
    possible_layouts: tuple[str, ...] = ()  # Of the first image, if `assumptions` selects none of several.

    @property
    def has_unsettled_order(self) -> bool:
        return self.video is None and bool(_UNSETTLED_ORDER.search(self.description))

    @classmethod
    def from_topic(cls, topic: Topic, times: Times, options: LogOptions) -> "Camera":
        message = next(topic.iterate_messages(int(times[0]), int(times[-1])))
        fields = get_fields(message.decode())
        if _DEPTH_ENCODING.search(description := _get_description(fields)):
            raise LogError(
                f"{message.path}: {topic.name}: the encoding is {fields.get('format') or fields['encoding']!r}, as "
                "that of a depth map, expected color or 8-bit gray; set `camera` to another topic"
            )
        if codec := find_codec(fields):
            return cls(
                topic,
                Video.from_topic(topic, times, codec, "no_hidden_video_losses" in options.assume),
                False,
                description,
            )
        if options.swap_red_blue is None and "compressed rgb" in description:
            raise ChoiceError(
                f"{message.path}: {topic.name} has the format {description!r}, in which some publishers store red and "
                "blue swapped; compare `coframe data preview --swap-red-blue true` with false, and set `swap_red_blue`"
            )
        swaps_red_blue, layouts = (
            bool(options.swap_red_blue and _UNSETTLED_ORDER.search(description)),
            tuple[str, ...](),
        )
        try:
            convert_raw_image(fields, options.assume)
        except (ValueError, KeyError, ArithmeticError) as error:  # Each clip reports any other error.
            layouts = error.alternatives if isinstance(error, LayoutError) else ()
        return cls(topic, None, swaps_red_blue, description, options.assume, layouts)

    def read_frames(self, times: Times, on_frame: FrameHandler) -> None:
        """Call `on_frame` with the frame at each of the ascending `times`, which may repeat."""
        index = 0
        for time, frame in (
            self._convert_images(times) if self.video is None else self._convert_video(self.video, times)
        ):
            while index < len(times) and times[index] == time:
                on_frame(frame)
                index += 1
        if index < len(times):
            raise ValueError(f"{self.topic.name} has no decodable frame at log time {times[index]} ns")

    def _convert_video(self, video: Video, times: Times) -> Iterator[tuple[int, Frame]]:
        return ((time, _convert_video_frame(frame, self.description)) for time, frame in video.iterate_frames(times))

    def _convert_images(self, times: Times) -> Iterator[tuple[int, Frame]]:
        selected_times = set(times.tolist())
        for message in self.topic.iterate_messages(int(times[0]), int(times[-1])):
            if message.time in selected_times:
                with attribute_errors(f"{message.path}: {self.topic.name}"):
                    frame = convert_image(get_fields(message.decode()), self.assumptions)
                yield message.time, frame[..., ::-1] if self.swaps_red_blue else frame
