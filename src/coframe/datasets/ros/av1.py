"""Finds keyframes, and lost frames from `order_hint`, by sections 5.3, 5.5 and 5.9.2 of the AV1 specification."""

from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from coframe.datasets.ros.h264 import BitReader

_SEQUENCE_HEADER, _FRAME_HEADER, _FRAME = 1, 3, 6
_KEY_FRAME, _SWITCH_FRAME = 0, 3
_SELECTED_BY_FRAME = 2
_MAX_HEADER_SIZE = 256


class _SequenceHeader(NamedTuple):
    frame_id_width: int
    screen_content_tools: int
    integer_motion_vectors: int
    order_hint_width: int


def _split_units(packet: bytes) -> Iterator[tuple[int, BitReader]]:
    """Yield the type and the payload of each OBU."""
    offset = 0
    while offset < len(packet):
        header, size = packet[offset], len(packet)
        offset += 1 + (header >> 2 & 1)
        if header & 2:
            size = 0
            for shift in range(0, 56, 7):
                size, offset = size | (packet[offset] & 0x7F) << shift, offset + 1
                if packet[offset - 1] < 0x80:
                    break
        yield header >> 3 & 15, BitReader(packet[offset : offset + min(size, _MAX_HEADER_SIZE)])
        offset += size


def _read_sequence_header(bits: BitReader) -> _SequenceHeader | None:
    """Return None for a still picture or a stream with timing information, whose headers have further fields."""
    if bits.read_bits(6) & 3:
        return None
    has_display_delays = bits.read_bits(1)
    for _ in range(bits.read_bits(5) + 1):
        if bits.read_bits(17) & 31 > 7:  # The operating point and its level.
            bits.read_bits(1)
        if has_display_delays and bits.read_bits(1):
            bits.read_bits(4)
    bits.read_bits(bits.read_bits(4) + bits.read_bits(4) + 2)  # The maximum width and height.
    frame_id_width = bits.read_bits(4) + bits.read_bits(3) + 3 if bits.read_bits(1) else 0
    if has_order_hint := bits.read_bits(8) & 1:
        bits.read_bits(2)
    tools = _SELECTED_BY_FRAME if bits.read_bits(1) else bits.read_bits(1)
    vectors = _SELECTED_BY_FRAME if not tools or bits.read_bits(1) else bits.read_bits(1)
    return _SequenceHeader(frame_id_width, tools, vectors, bits.read_bits(3) + 1 if has_order_hint else 0)


def _read_frame_header(bits: BitReader, sequence: _SequenceHeader) -> tuple[bool, bool, int] | None:
    """Return whether the frame is a keyframe, whether it is shown, and `order_hint`. None shows an earlier one."""
    if bits.read_bits(1):
        return None
    frame_type, is_shown = bits.read_bits(2), bool(bits.read_bits(1))
    has_resilience_flag = frame_type != _SWITCH_FRAME and not (frame_type == _KEY_FRAME and is_shown)
    bits.read_bits((not is_shown) + has_resilience_flag + 1)
    tools = bits.read_bits(1) if sequence.screen_content_tools == _SELECTED_BY_FRAME else sequence.screen_content_tools
    if tools and sequence.integer_motion_vectors == _SELECTED_BY_FRAME:
        bits.read_bits(1)
    bits.read_bits(sequence.frame_id_width + (frame_type != _SWITCH_FRAME))
    return frame_type == _KEY_FRAME, is_shown, bits.read_bits(sequence.order_hint_width)


def has_sequence_header(packet: bytes) -> bool:
    with suppress(IndexError):
        return any(unit_type == _SEQUENCE_HEADER for unit_type, _ in _split_units(packet))
    return False


class OrderHints:
    """Follows one stream's packets in order. Each packet shows one frame, so `order_hint` counts the packets."""

    def __init__(self) -> None:
        self._sequence: _SequenceHeader | None = None
        self._expected_hint: int | None = None
        self._hidden_hints: set[int] = set()  # Of the frames that a later packet shows.

    def detect_gap(self, packet: bytes) -> bool:
        """Return whether a frame is missing before `packet`. The decoder judges invalid ones."""
        has_gap, keyframe_hint = False, None
        with suppress(ValueError, IndexError):
            for unit_type, bits in _split_units(packet):
                if unit_type == _SEQUENCE_HEADER:
                    self._sequence = _read_sequence_header(bits)
                elif unit_type in (_FRAME_HEADER, _FRAME) and self._sequence and self._sequence.order_hint_width:
                    header = _read_frame_header(bits, self._sequence)
                    if header and header[0]:
                        keyframe_hint = header[2]
                    elif header and header[1] and header[2] == keyframe_hint:
                        header = True, True, header[2]  # libaom shows a filtered keyframe through an overlay frame.
                    has_gap |= self._add_frame(header, 1 << self._sequence.order_hint_width)
        return has_gap

    def _add_frame(self, header: tuple[bool, bool, int] | None, modulus: int) -> bool:
        expected = self._expected_hint
        if header is None:
            self._expected_hint = None if expected is None else (expected + 1) % modulus
            has_gap = expected is not None and expected not in self._hidden_hints
            self._hidden_hints -= {expected}
            return has_gap
        is_keyframe, is_shown, hint = header
        if not is_shown:
            self._hidden_hints.add(hint)
            return False
        self._hidden_hints = set() if is_keyframe else self._hidden_hints - {hint}
        self._expected_hint = (hint + 1) % modulus
        # The spatial layers of one frame have equal hints.
        return not is_keyframe and expected is not None and expected not in (hint, self._expected_hint)
