"""Arithmetic modulo PRIME on arrays of elements, which are uint64 values below PRIME."""

from functools import cache
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

PRIME = 2**64 - 2**32 + 1
BATCH_SIZE = 8  # FIELD_BATCH_SIZE of `native/vector_kernels.h`.
_GENERATOR = 7

Elements = NDArray[np.uint64]


@cache
def list_roots(order: int) -> Elements:
    """Return the powers of a root of unity. `order` is a power of two."""
    root = pow(_GENERATOR, (PRIME - 1) // order, PRIME)
    return np.array(list(accumulate(range(1, order), lambda power, _: power * root % PRIME, initial=1)), np.uint64)


def derive_elements(domain: str, count: int, *parts: bytes) -> Elements:
    return np.frombuffer(derive_bytes(domain, *parts, length=8 * count), np.uint64) % np.uint64(PRIME)


def convert_integers(values: Int64Array) -> Elements:
    elements: Int64Array = values + (values >> 63 & PRIME - 2**64)
    return elements.view(np.uint64)


def add_elements(left: Elements, right: Elements) -> Elements:
    negated = np.uint64(PRIME) - right
    sums: Elements = left - negated + (left < negated) * np.uint64(PRIME)
    return sums


def multiply_elements(left: Elements, right: Elements) -> Elements:
    """Multiply arrays of one shape."""
    buffers = np.zeros((3, -(-left.size // BATCH_SIZE) * BATCH_SIZE), np.uint64)
    buffers[0, : left.size], buffers[1, : left.size] = left.ravel(), right.ravel()
    _native.multiply_field_elements(buffers[0], buffers[1], buffers[2])
    return buffers[2, : left.size].reshape(left.shape)


def multiply_rows(left: Elements, right: Elements) -> Elements:
    """Return the dot products along the last axis. `right` has the shape of `left`, or is [1, width]."""
    products, width = np.empty(left.shape[:-1], np.uint64), left.shape[-1]
    matrices = [np.ascontiguousarray(item).reshape(-1, width) for item in (left, right)]
    if width % BATCH_SIZE:
        matrices = [np.hstack([item, np.zeros((len(item), -width % BATCH_SIZE), np.uint64)]) for item in matrices]
    _native.multiply_field_rows(matrices[0], matrices[1], products.reshape(-1))
    return products


def combine_rows(rows: Int64Array, factors: Elements) -> Elements:
    """Return the sum of the integer `rows`, each times its factor."""
    sums = np.empty(rows.shape[1], np.uint64)
    _native.combine_rows(rows, factors, sums)
    return sums


def evaluate_polynomials(coefficients: Int64Array, roots: Elements) -> Elements:
    """Return [root, polynomial] from [coefficient, polynomial] within int32, for whole batches of polynomials."""
    values = np.empty((len(roots), coefficients.shape[1]), np.uint64)
    _native.evaluate_polynomials(np.ascontiguousarray(coefficients), roots, values)
    return values
