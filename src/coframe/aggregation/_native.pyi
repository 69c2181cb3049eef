from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.update import OuterStep
from coframe.model.rounding import DeltaLayer
from coframe.protocol.encoding import Bytes

_Values = NDArray[np.int32]

# A function with the parameter ``calls`` runs once for each tuple of arguments, and releases the GIL at most once.

class Lock: ...

def create_lock() -> Lock: ...
def measure_values(calls: Sequence[tuple[DeltaLayer, _Values | None]], /) -> list[tuple[int, int, int | None]]:
    """For a delta and weights, return the largest magnitude, the sum of squares, and the dot product.

    Both sums are exact if that magnitude is below 2**28. For int8 codes, the weights and the product may be None.
    """

def add_values(calls: Sequence[tuple[_Values, DeltaLayer, int, _Values]], /) -> list[None]:
    """For base, delta, limit and out, write ``base + delta`` to ``out``, clamped. int32 codes may have any step."""

def add_terms(
    sums: NDArray[np.int64],
    first_term: int,
    delta: DeltaLayer,
    indices: NDArray[np.int64],
    factors: NDArray[np.int64],
    /,
) -> None:
    """Add ``delta.flat[indices[i]] * factors[i]`` to ``sums[(first_term + i) % len(sums)]``."""

def add_contributions(
    calls: Sequence[tuple[_Values, Lock | None, DeltaLayer, int, int, int, int, int]], /
) -> list[int]:
    """For sums, lock, delta, offset, factor, shift, key and sign, return the checksum of ``delta * factor / 2**shift``.

    Add it, clamped, to ``sums`` unless empty, while holding ``lock``.
    """

def add_chunks(
    sums: _Values,
    lock: Lock | None,
    chunks: Bytes,
    count: int,
    offset: int,
    factor: int,
    shift: int,
    key: int,
    sign: int,
    /,
) -> int:
    """As ``add_contributions``, for the chunks of ``count`` weights of an update. Return -1 if they are malformed."""

def compute_bilinear_form(row_factors: NDArray[np.int64], sums: _Values, column_factors: NDArray[np.int64], /) -> int:
    """Return ``row_factors @ sums @ column_factors`` modulo 2**64, where ``sums`` has a row for each block."""

def sum_squares(values: NDArray[np.int64], /) -> int:
    """Exact for a sum below 2**127."""

def compute_checksum(values: _Values, offset: int, key: int, /) -> int: ...
def pack_sums(sums: _Values, output: Bytes, /) -> int:
    """Return the number of bytes written."""

def measure_packed_sums(block_count: int, packed: Bytes, /) -> int:
    """Return the size of the first ``block_count`` blocks, or -1 if they are malformed."""

def add_packed_sums(sums: _Values, packed: Bytes, /) -> int:
    """Return the number of bytes consumed, or -1 if ``packed`` is malformed."""

def encode_update(
    sums: _Values, base: _Values, sum_factor: int, decay_factor: int, bits: int, output: Bytes, /
) -> None: ...
def apply_update(base: _Values, blocks: Bytes, bits: int, limit: int, weights: _Values, /) -> int:
    """Return the squared norm of the update."""

def encode_chunks(sums: _Values, base: _Values, step: OuterStep, previous: Bytes, /) -> bytes | None:
    """Return None if ``previous`` is malformed."""

def apply_chunks(base: _Values, chunks: Bytes, limit: int, weights: _Values, /) -> int:
    """Return the squared norm of the update, or -1 if ``chunks`` is malformed."""

def encode_section(symbols: NDArray[np.uint8], /) -> bytes: ...
def decode_sections(calls: Sequence[tuple[Bytes, NDArray[np.uint8]]], /) -> list[bool]:
    """Fill the symbols. Return whether the section has a complete code, and each stream exactly the needed size."""

def sum_products(left: _Values, right: _Values, /) -> int: ...
def subtract_changes(
    first_estimates: NDArray[np.int16],
    last_estimates: NDArray[np.int16],
    first_targets: NDArray[np.int16],
    last_targets: NDArray[np.int16],
    errors: _Values,
    /,
) -> int:
    """Fill ``errors`` from the first rows of the others. Return the squared norm of the targets' change."""
