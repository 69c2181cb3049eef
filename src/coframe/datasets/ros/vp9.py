"""Finds a lost VP9 frame by decoding, because VP9 has no frame counter.

A frame is coded with the probabilities that earlier frames left. After a loss, the arithmetic decoder therefore reads
past the end of a tile. libvpx reports that, while FFmpeg's own decoder often does not. An error-resilient stream resets
its probabilities for each frame, and shows no loss.
"""

from contextlib import suppress
from typing import Any

import av

from coframe.datasets.images import configure_decoder
from coframe.datasets.ros.h264 import BitReader


def can_hide_loss(packet: bytes) -> bool:
    """Whether the first frame of `packet` is error resilient or hidden, by section 6.2 of the VP9 specification."""
    with suppress(ValueError):
        bits = BitReader(packet[:2])
        bits.read_bits(bits.read_bits(4) & 3 == 3)  # The frame marker and the profile, with a third bit if it is 3.
        if bits.read_bits(1):  # It shows an earlier hidden frame.
            return True
        is_inter_frame, is_shown, is_resilient = (bits.read_bits(1) for _ in range(3))
        return not is_shown or bool(is_inter_frame and is_resilient)
    return False


class EntropyCheck:
    """Follows one stream's packets in order."""

    def __init__(self) -> None:
        self._decoder: Any = av.CodecContext.create("libvpx-vp9" if "libvpx-vp9" in av.codecs_available else "vp9", "r")
        self._has_reference = False
        configure_decoder(self._decoder)

    def detect_gap(self, packet: bytes) -> bool:
        """Return whether `packet` is the first invalid one since a decoded frame."""
        try:
            if packet and self._decoder.decode(av.Packet(packet)):  # An empty packet would flush the decoder.
                self._has_reference = True
        except av.FFmpegError:
            has_gap, self._has_reference = self._has_reference, False
            return has_gap
        return False
