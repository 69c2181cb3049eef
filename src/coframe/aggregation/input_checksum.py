"""Detects a change of the arrays that a process keeps in memory for a whole round, or longer."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64

from coframe.protocol.errors import IntegrityError


class ChangedInputError(IntegrityError):
    """No further result of the round's context is valid. The process must load the inputs again."""


def _iterate_arrays(value: object) -> Iterator[NDArray[Any]]:
    if isinstance(value, np.ndarray):
        yield value
        return
    for item in value if isinstance(value, tuple | list) else getattr(value, "__dict__", {}).values():
        yield from _iterate_arrays(item)


class InputChecksum:
    """Covers the arrays that ``owners`` now hold in tuples, lists and attributes, at any depth. Thread-safe."""

    def __init__(self, *owners: object) -> None:
        self._arrays: list[NDArray[Any]] = []
        for array in sorted(_iterate_arrays(owners), key=lambda item: -item.nbytes):
            if not any(np.shares_memory(array, larger) for larger in self._arrays):  # A layer is a view of the weights.
                self._arrays.append(array)
        self.expected = self._compute_checksum()

    def has_changed(self) -> bool:
        return self._compute_checksum() != self.expected

    def _compute_checksum(self) -> int:
        hasher = xxh3_64()
        for array in self._arrays:
            hasher.update(array.ravel("K").data)
        return hasher.intdigest()
