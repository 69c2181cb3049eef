"""Finds a lost H.264 reference frame from `frame_num`, by sections 7.3.2.1.1 and 7.4.3 of ITU-T H.264."""

from contextlib import suppress

START_CODE = b"\0\0\1"
_SLICE, _IDR_SLICE, _SEQUENCE_PARAMETER_SET = 1, 5, 7
_PROFILES_WITH_CHROMA_FORMAT = frozenset((44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244))
_MAX_HEADER_SIZE = 1024  # Holds all scaling lists.


class BitReader:
    """Raises ValueError past the end."""

    def __init__(self, payload: bytes) -> None:
        self._value, self._remaining_count = int.from_bytes(payload), 8 * len(payload)

    def read_bits(self, count: int) -> int:
        self._remaining_count -= count
        return self._value >> self._remaining_count & (1 << count) - 1

    def read_golomb(self) -> int:
        zero_count = 0
        while not self.read_bits(1):
            zero_count += 1
        return (1 << zero_count) - 1 + self.read_bits(zero_count)


def _open_unit(unit: bytes) -> BitReader:
    return BitReader(unit[1:_MAX_HEADER_SIZE].replace(b"\0\0\3", b"\0\0"))


def _skip_scaling_list(bits: BitReader, size: int) -> None:
    scale = 8
    for _ in range(size):
        code = bits.read_golomb()
        if not (scale := (scale + ((code + 1) // 2 if code % 2 else -code // 2)) % 256):
            return


def _read_frame_number_width(bits: BitReader) -> int:
    """Return the bit count of `frame_num`, or 0 if the slice header has a field before it, or gaps are allowed."""
    profile, has_color_planes = bits.read_bits(24) >> 16, False
    bits.read_golomb()
    if profile in _PROFILES_WITH_CHROMA_FORMAT:
        is_full_chroma = bits.read_golomb() == 3
        has_color_planes = is_full_chroma and bool(bits.read_bits(1))
        _ = bits.read_golomb(), bits.read_golomb(), bits.read_bits(1)  # Two bit depths and the transform bypass.
        for index in range((12 if is_full_chroma else 8) * bits.read_bits(1)):
            if bits.read_bits(1):
                _skip_scaling_list(bits, 16 if index < 6 else 64)
    width, order_type = bits.read_golomb() + 4, bits.read_golomb()
    if order_type == 0:
        bits.read_golomb()
    elif order_type == 1:
        _ = bits.read_bits(1), bits.read_golomb(), bits.read_golomb()
        for _index in range(bits.read_golomb()):
            bits.read_golomb()
    bits.read_golomb()  # The number of reference frames.
    return 0 if bits.read_bits(1) or has_color_planes else width


class FrameNumbers:
    """Follows one stream's packets in order."""

    def __init__(self, parameter_sets: bytes) -> None:
        self._width = 0
        self._reference_number: int | None = None
        self.detect_gap(parameter_sets)

    def detect_gap(self, packet: bytes) -> bool:
        """Return whether a reference frame is missing before the Annex B `packet`. The decoder judges invalid ones."""
        with suppress(ValueError):
            for unit in filter(None, packet.split(START_CODE)[1:]):
                if (unit_type := unit[0] & 0x1F) == _SEQUENCE_PARAMETER_SET:
                    self._width = _read_frame_number_width(_open_unit(unit))
                elif unit_type in (_SLICE, _IDR_SLICE) and self._width:
                    bits, previous = _open_unit(unit), self._reference_number
                    _ = bits.read_golomb(), bits.read_golomb(), bits.read_golomb()  # Position, type and parameters.
                    number = bits.read_bits(self._width)
                    if unit[0] >> 5:
                        self._reference_number = number
                    return unit_type == _SLICE and previous is not None and (number - previous) % (1 << self._width) > 1
        return False
