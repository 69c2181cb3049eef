from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

_Matrix = NDArray[np.int32]

def multiply_matrices(left: _Matrix, right: _Matrix, product: NDArray[np.int64], width: int, /) -> None:
    """Write ``left @ right`` to ``product``. ``right`` has ``width`` columns: a multiple of 64 up to 256."""

def measure_orthogonality_error(matrix: _Matrix, width: int, /) -> int: ...
def iterate_newton_schulz(estimate: _Matrix, width: int, doubling_count: int, refinement_count: int, /) -> None:
    """Apply X(2I - X^T X) ``doubling_count`` times, then X(3I - X^T X)/2 ``refinement_count`` times, in place."""

def rotate_vectors(calls: Sequence[tuple[_Matrix, _Matrix, int, bool, int, _Matrix]], /) -> list[None]:
    """Each call has values, rotation, width, is_transposed, limit and out. The calls run in order.

    Write ``values @ rotation`` to ``out``, or ``rotation.T @ values`` if ``is_transposed``: Q24, then clamped.
    """
