"""Decoding of images to RGB frames."""

import io
import re
from typing import Any

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageOps

from coframe.datasets.reader import Frame


def decode_image(data: bytes) -> Frame:
    """Decode a JPEG, PNG or WebP image, upright by its EXIF orientation."""
    with Image.open(io.BytesIO(data), formats=("JPEG", "PNG", "WEBP")) as image:
        if image.mode.startswith("I"):  # Pillow would clip each value at 255.
            raise ValueError("the image has one 16-bit channel, as a depth map does, expected 8-bit color or gray")
        image.getexif()  # Pillow caches the tags.
        image.info.pop("exif", None)  # Otherwise `exif_transpose` serializes them again, and fails on an invalid one.
        return np.asarray(ImageOps.exif_transpose(image).convert("RGB"))


def is_16_bit_gray_png(data: bytes) -> bool:
    return data.startswith(b"\x89PNG") and data[24:26] == b"\x10\0"  # The bit depth and the color type of IHDR.


def is_depth_pixel_format(name: object) -> bool:
    """Whether FFmpeg's pixel format `name` has one channel of more than 8 bits, such as gray12le."""
    return bool(re.match(r"gray(9|1\d|f?32|f16)", str(name)))


def configure_decoder(decoder: Any) -> None:
    """Set up a PyAV video decoder. HEVC can store a hash of each picture, which FFmpeg checks only on request."""
    decoder.thread_count = 1
    if decoder.name == "hevc":
        decoder.options = {"err_detect": "crccheck+explode"}


def convert_to_rgb(pixels: NDArray[np.uint8]) -> Frame:
    """Convert [height, width, channel] gray, RGB or RGBA pixels."""
    return np.repeat(pixels, 3, axis=-1) if pixels.shape[-1] == 1 else pixels[..., :3]
