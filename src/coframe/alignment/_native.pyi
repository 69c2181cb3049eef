import numpy as np
from numpy.typing import NDArray

def multiply_matrices(left: NDArray[np.int32], right: NDArray[np.int32], product: NDArray[np.int64], /) -> None:
    """Write ``left @ right`` to ``product``. ``right`` has 64 columns."""

def measure_orthogonality_error(matrix: NDArray[np.int32], /) -> int: ...
def iterate_newton_schulz(estimate: NDArray[np.int32], doubling_count: int, refinement_count: int, /) -> None:
    """Apply X(2I - X^T X) ``doubling_count`` times, then X(3I - X^T X)/2 ``refinement_count`` times, in place."""

def rotate_vectors(
    values: NDArray[np.int32], rotation: NDArray[np.int32], is_transposed: bool, limit: int, out: NDArray[np.int32], /
) -> None:
    """Write ``values @ rotation`` to ``out``, or ``rotation.T @ values`` if ``is_transposed``: Q24, then clamped."""
