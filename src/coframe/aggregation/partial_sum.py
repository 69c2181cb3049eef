"""Order-independent sums of weighted deltas, and their exchange between nodes."""

import struct
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.threads import SEGMENT_LENGTH, map_in_threads, run_calls, split_segments
from coframe.aggregation.update import UpdatePart
from coframe.model.rounding import DeltaLayer
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes, derive_bytes
from coframe.protocol.errors import IntegrityError

BLOCK_LENGTH = 256  # Sums that are packed to one width.
# A contribution is below 2**18 in magnitude, so an int32 holds the sum of this many.
MAX_CONTRIBUTION_COUNT = 1 << 13
CHECKSUM_MODULUS = 1 << 32
KEYED_CHECKSUM_MODULUS = 1 << 64
_EXPORT_HEADER = struct.Struct("<4sIQQ")  # Magic, version, start, end.
_PART_LENGTH = 1 << 19
_NO_SUMS = np.empty(0, np.int32)


class Stripe(NamedTuple):
    """A range of weight indices. ``start`` is a multiple of ``BLOCK_LENGTH``."""

    start: int
    end: int

    def split_parts(self) -> list["Stripe"]:
        """Return at least one part, each small enough for its sums to stay in the cache."""
        bounds = [self.start, *range(self.start + _PART_LENGTH, self.end, _PART_LENGTH), self.end]
        return [Stripe(start, end) for start, end in pairwise(bounds)]


class Contribution(NamedTuple):
    """What one delta adds to a sum: ``layers * factor / 2**shift``, rounded and clamped below 2**18."""

    layers: Sequence[DeltaLayer]
    factor: int
    shift: int
    checksum_key: int
    sign: int = 1  # -1 removes an earlier addition exactly.


def get_block_count(weight_count: int) -> int:
    return -(-weight_count // BLOCK_LENGTH)


def split_stripes(parameter_count: int, stripe_count: int, multiple: int = BLOCK_LENGTH) -> list[Stripe]:
    """Return ``stripe_count`` nearly equal stripes, each starting at a multiple of ``multiple``. Some may be empty."""
    unit_count = -(-parameter_count // multiple)
    bounds = [-(-unit_count * index // stripe_count) * multiple for index in range(stripe_count + 1)]
    return [Stripe(start, max(start, min(end, parameter_count))) for start, end in pairwise(bounds)]


def _encode_export_header(stripe: Stripe) -> bytes:
    return _EXPORT_HEADER.pack(b"CFPS", 1, *stripe)


def _compute_keyed_checksum(parts: Iterable[tuple[Stripe, NDArray[np.int32]]], key: bytes) -> int:
    """Return u·M·v modulo 2**64, where M has a row for each block, and u and v derive from ``key``.

    It is linear. An error is below 2**32, so one that is chosen without ``key`` passes with a chance below 2**-27.
    """

    def draw_factors(count: int, *labels: bytes) -> NDArray[np.int64]:
        return np.frombuffer(derive_bytes("sum checksum", key, *labels, length=8 * count), "<i8")

    column_factors, checksum = draw_factors(BLOCK_LENGTH), 0
    for part, sums in parts:
        row_factors = draw_factors(len(sums) // BLOCK_LENGTH, part.start.to_bytes(8, "little"))
        checksum += _native.compute_bilinear_form(row_factors, sums, column_factors)
    return checksum % KEYED_CHECKSUM_MODULUS


class PartialSum:
    """The sum of some contributions. Several threads may add at once."""

    def __init__(self, parameter_count: int) -> None:
        self.parameter_count = parameter_count
        self._sums = np.frombuffer(allocate_buffer(4 * get_block_count(parameter_count) * BLOCK_LENGTH), np.int32)
        self._segment_locks = [_native.create_lock() for _ in range(0, parameter_count, SEGMENT_LENGTH)]
        self.clear()  # Touches every page now, before the round's traffic.

    def clear(self) -> None:
        self._sums.fill(0)

    def add_exports(self, exports: Sequence[Bytes]) -> None:
        """``exports`` are of the whole range of weights. No other addition may be running."""
        for part, sums in self._unpack_exports(exports):
            self.get_sums(part)[:] += sums

    def compute_keyed_checksum(self, key: bytes) -> int:
        return _compute_keyed_checksum(((part, self.get_sums(part)) for part in self._split_parts()), key)

    def compute_export_checksum(self, exports: Sequence[Bytes], key: bytes) -> int:
        """Return the keyed checksum that an empty sum would have after ``add_exports``."""
        return _compute_keyed_checksum(self._unpack_exports(exports), key)

    def _split_parts(self) -> list[Stripe]:
        return Stripe(0, self.parameter_count).split_parts()

    def _unpack_exports(self, exports: Sequence[Bytes]) -> Iterator[tuple[Stripe, NDArray[np.int32]]]:
        parts = self._split_parts()
        packed = [split_export(Stripe(0, self.parameter_count), export, parts) for export in exports]
        return ((part, add_packed_sums(part, [item[index] for item in packed])) for index, part in enumerate(parts))

    def inject_error(self) -> None:
        """For the fault ``wrong_sum``. The error is too small for the result's check to notice."""
        self._sums[::BLOCK_LENGTH] += 1 << 8

    def get_segment(self, indices: slice) -> "tuple[NDArray[np.int32], _native.Lock]":
        """Return the sums at ``indices``, which do not cross a multiple of ``SEGMENT_LENGTH``, and their lock."""
        return self._sums[indices], self._segment_locks[indices.start // SEGMENT_LENGTH]

    def get_sums(self, stripe: Stripe) -> NDArray[np.int32]:
        """Return a view of whole blocks. No addition may be running."""
        return self._sums[stripe.start : stripe.start + get_block_count(stripe.end - stripe.start) * BLOCK_LENGTH]

    def export_stripe(self, stripe: Stripe, *others: "PartialSum", exports: Sequence[Bytes] = ()) -> memoryview:
        """Return the total of ``stripe`` in this sum, ``others`` and ``exports``, each block in the fewest bytes."""
        size, parts = _EXPORT_HEADER.size, stripe.split_parts()
        packed = [split_export(stripe, export, parts) for export in exports]
        output = allocate_buffer(size + get_block_count(stripe.end - stripe.start) + self.get_sums(stripe).nbytes)
        output[:size] = _encode_export_header(stripe)
        for index, part in enumerate(parts):
            terms = [item.get_sums(part) for item in others]
            terms += [add_packed_sums(part, [item[index] for item in packed])] if packed else []
            size += _native.pack_sums(sum(terms, self.get_sums(part)), output[size:])
        return output[:size]


def _get_segment(partial_sum: PartialSum | None, indices: slice) -> "tuple[NDArray[np.int32], _native.Lock | None]":
    return (_NO_SUMS, None) if partial_sum is None else partial_sum.get_segment(indices)


def add_contribution(contribution: Contribution, partial_sum: PartialSum | None, thread_count: int = 1) -> int:
    """Return the checksum of ``contribution``, and add it to ``partial_sum`` in the same pass."""
    calls = [
        (*_get_segment(partial_sum, segment.indices), segment.delta, segment.offset, *contribution[1:])
        for segment in split_segments(contribution.layers)
    ]
    return sum(run_calls(_native.add_contributions, calls, thread_count)) % CHECKSUM_MODULUS


def add_update(
    contribution: Contribution, parts: Sequence[UpdatePart], partial_sum: PartialSum | None, thread_count: int
) -> int:
    """As ``add_contribution``, with a Huffman-coded update in place of the layers. Each of ``parts`` is one segment."""

    def add_part(part: UpdatePart) -> int:
        start, count = part.indices.start, part.indices.stop - part.indices.start
        checksum = _native.add_chunks(
            *_get_segment(partial_sum, part.indices), part.chunks, count, start, *contribution[1:]
        )
        if checksum < 0:
            raise IntegrityError(f"the update has no valid chunks for {count} weights from index {start}")
        return checksum

    return sum(map_in_threads(add_part, parts, thread_count)) % CHECKSUM_MODULUS


def add_contribution_part(contribution: Contribution, part: Stripe, sums: NDArray[np.int32]) -> None:
    """Add to ``sums``, which are those of ``part``."""
    offset = 0
    for codes, step in contribution.layers:
        if (start := max(part.start, offset)) < (end := min(part.end, offset + codes.size)):
            delta = DeltaLayer(codes.reshape(-1)[start - offset : end - offset], step)
            layer_sums = sums[start - part.start : end - part.start]
            _native.add_contributions([(layer_sums, None, delta, start, *contribution[1:])])
        offset += codes.size


def split_export(stripe: Stripe, export: Bytes, parts: Sequence[Stripe]) -> list[memoryview]:
    """Return the packed sums of each of ``parts``, which partition ``stripe``, from an ``export_stripe`` result."""
    data, bounds = memoryview(export), [_EXPORT_HEADER.size]
    is_valid = data[: _EXPORT_HEADER.size] == _encode_export_header(stripe)
    for part in parts:
        size = _native.measure_packed_sums(get_block_count(part.end - part.start), data[bounds[-1] :])
        is_valid &= size >= 0
        bounds.append(bounds[-1] + size)
    if not is_valid or bounds[-1] != len(data):
        raise IntegrityError(f"an exported partial sum of {len(data)} bytes is not a valid encoding of {stripe}")
    return [data[start:end] for start, end in pairwise(bounds)]


def add_packed_sums(part: Stripe, packed_sums: Iterable[Bytes]) -> NDArray[np.int32]:
    """Return the total of the ``split_export`` results for ``part``, padded with zeros to whole blocks."""
    sums = np.zeros(get_block_count(part.end - part.start) * BLOCK_LENGTH, np.int32)
    for packed in packed_sums:
        _native.add_packed_sums(sums, packed)
    return sums
