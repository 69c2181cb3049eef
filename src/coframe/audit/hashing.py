"""Batched keyed BLAKE3, and the integers that both parties draw from a challenge seed."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

Words = NDArray[np.uint32]
BoolArray = NDArray[np.bool_]

# A collision costs 2**80 hashes. It must be found within one round, because the key depends on the round record.
DIGEST_WORDS = 5
SEED_WORDS = 4
DIGEST_TYPE = np.dtype((np.void, 4 * DIGEST_WORDS))  # Scattering whole digests is faster than scattering rows.


def hash_rows(key: bytes, *parts: NDArray[Any], word_count: int = DIGEST_WORDS) -> Words:
    """Hash each row of the matrices `parts`, joined side by side, to `word_count` little-endian words."""
    rows = np.ascontiguousarray(parts[0]).view(np.uint32)
    if len(parts) > 1:
        rows = np.concatenate([part.view(np.uint32) for part in parts], axis=1)
    output = np.empty((len(rows), word_count), np.uint32)
    _native.hash_rows(key, rows, output)
    return output


def multiply_rows(left: Words, right: Words) -> Words:
    """Return the dot product of each pair of rows, modulo 2**32."""
    products: Words = np.einsum("ij,ij->i", left, right)
    return products


def sort_distinct(values: Int64Array) -> Int64Array:
    values = np.sort(values)  # np.unique hashes before it sorts, and is several times slower.
    return values[np.concatenate([[True], values[1:] != values[:-1]])] if len(values) else values


def draw_words(seed: bytes, label: str, count: int) -> Words:
    return np.frombuffer(derive_bytes("audit draw", seed, label.encode(), length=4 * count), np.uint32)


def draw_integers(seed: bytes, label: str, count: int, limit: int | Int64Array = 1 << 62) -> Int64Array:
    """Return `count` integers below `limit`."""
    return (draw_words(seed, label, 2 * count).view(np.uint64) >> np.uint64(1)).view(np.int64) % limit


def draw_evenly(seed: bytes, label: str, count: int, limit: int) -> Int64Array:
    """Return `count` integers below `limit` from a repeated random permutation, so that none recurs needlessly."""
    order = np.argsort(draw_integers(seed, label, limit), kind="stable")
    return order[:count] if count <= limit else order[np.arange(count) % limit]


def draw_weighted(seed: bytes, label: str, count: int, weights: Int64Array) -> Int64Array:
    """Return `count` independent indices into the flattened positive `weights`."""
    totals = np.cumsum(weights)
    return np.searchsorted(totals, draw_integers(seed, label, count, int(totals[-1])), side="right")


def draw_proportionally(seed: bytes, label: str, count: int, weights: Int64Array) -> Int64Array:
    """Return `count` indices, each as often as its share of `weights` implies, rounded at random. None if all are 0."""
    totals = np.cumsum(weights)
    if (total := int(totals[-1])) == 0:
        return np.empty(0, np.int64)
    offset = int(draw_integers(seed, label, 1, total)[0])
    return totals.searchsorted([(index * total + offset) // count for index in range(count)], side="right")
