"""Orthogonal Procrustes in exact integer arithmetic. Rotations are int32 Q24 matrices, and may be reflections."""

import math
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.alignment import _native
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH

Rotation = NDArray[np.int32]
IntegerArray = NDArray[np.signedinteger[Any]]

ROTATION_BITS = 24
ORTHOGONALITY_TOLERANCE = 16  # Q24, about 1e-6.
MAX_COMPLETION_PASSES = 8


class Alignment(NamedTuple):
    rotation: Rotation
    residual: int  # Q16: ||latents @ rotation - reference|| / ||reference||


@cache
def get_identity(width: int) -> Rotation:
    identity: Rotation = np.eye(width, dtype=np.int32) * (1 << ROTATION_BITS)
    identity.flags.writeable = False
    return identity


IDENTITY = get_identity(DEFAULT_LATENT_WIDTH)


def get_frame_entry_limit(width: int) -> int:
    """Return the Q24 limit under which a row's products with weights (below 2**27) sum to less than 2**61."""
    return (1 << 34) // width


def multiply_exactly(left: IntegerArray, right: IntegerArray) -> NDArray[np.int64]:
    """Return ``left @ right`` for operands in the int32 range. ``right`` has a latent's width."""
    product = np.empty((len(left), width := right.shape[1]), np.int64)
    _native.multiply_matrices(
        np.ascontiguousarray(left, np.int32), np.ascontiguousarray(right, np.int32), product, width
    )
    return product


def multiply_q24(left: IntegerArray, right: IntegerArray) -> NDArray[np.int64]:
    """Return ``left @ right`` in the format of the operand that is not Q24, rounding half up."""
    product = multiply_exactly(left, right)
    product += 1 << ROTATION_BITS - 1
    product >>= ROTATION_BITS
    return product


def compute_orthogonality_error(matrix: Rotation) -> int:
    """Return max |M^T M - I| in Q24. Entries within ``get_frame_entry_limit`` keep the sums below 2**63."""
    return _native.measure_orthogonality_error(np.ascontiguousarray(matrix, np.int32), len(matrix))


def compute_mean_cosine(rotation: Rotation) -> int:
    """Return the Q16 mean cosine of the angles of ``rotation``."""
    return int(np.trace(rotation, dtype=np.int64)) // (len(rotation) << ROTATION_BITS - 16)


def derive_matrix(domain: str, seed: bytes, width: int) -> NDArray[np.int64]:
    """Return a square matrix of independent entries that are uniform in the int16 range."""
    data = derive_bytes(domain, seed, length=2 * width**2)
    return np.frombuffer(data, "<i2").astype(np.int64).reshape(width, width)


def _count_width_doublings(width: int) -> int:
    return ((width - 1) // DEFAULT_LATENT_WIDTH).bit_length()


def _normalize_matrix(matrix: NDArray[np.int64]) -> Rotation:
    """Return ``matrix`` in Q24, scaled to a Frobenius norm just below 1."""
    excess_bits = int(np.abs(matrix).max()).bit_length() - ROTATION_BITS
    excess_bits += _count_width_doublings(len(matrix))  # The squares then sum to at most 2**60.
    scaled = matrix >> excess_bits if excess_bits > 0 else matrix << -excess_bits
    norm = math.isqrt(int(np.einsum("ij,ij->", scaled, scaled))) + 1
    return (((scaled << ROTATION_BITS) + norm // 2) // norm).astype(np.int32, order="C")


def compute_polar_factor(matrix: NDArray[np.int64]) -> Rotation:
    """Return the orthogonal matrix nearest to ``matrix``.

    The first 24 iterations resolve singular values down to about 2**-20 of the Frobenius norm. Each completion
    pass maps the remaining null space through a fixed pseudorandom matrix, so the result is deterministic.
    """
    estimate, identity = _normalize_matrix(matrix), get_identity(width := len(matrix))
    _native.iterate_newton_schulz(estimate, width, 20, 4)
    for pass_index in range(MAX_COMPLETION_PASSES):
        if compute_orthogonality_error(estimate) <= ORTHOGONALITY_TOLERANCE:
            return estimate
        left_projector = identity - multiply_q24(estimate, estimate.T)
        right_projector = identity - multiply_q24(estimate.T, estimate)
        completion = derive_matrix("polar completion", bytes([pass_index]), width) << 4  # Spectral norm 0.3 to 0.6.
        estimate += multiply_q24(multiply_q24(left_projector, completion), right_projector).astype(np.int32)
        _native.iterate_newton_schulz(estimate, width, 16, 4)
    raise RefusalError(
        Reason.INVALID_FRAME,
        f"the Procrustes solution has orthogonality error {compute_orthogonality_error(estimate)} after "
        f"{MAX_COMPLETION_PASSES} completion passes, limit {ORTHOGONALITY_TOLERANCE} (Q24)",
    )


def solve_procrustes(
    latents: NDArray[np.int16], reference: NDArray[np.int16], prior: Rotation | None = None, prior_shift: int = 0
) -> Alignment:
    """Return the rotation that takes the rows of ``latents`` nearest to those of ``reference``.

    Directions that hold less than about ``2**-prior_shift`` of the energy of ``reference`` follow ``prior``. Without
    one, noise decides their rotation.
    """
    squared_norm = int(np.einsum("ij,ij->", reference, reference, dtype=np.int64))
    moment = multiply_exactly(latents.T, reference)
    if prior is not None:  # Entries of at most 2**34 / width, times a factor below 2**27 * width for 512 probes.
        moment += prior.astype(np.int64) * (squared_norm >> prior_shift + 12) >> ROTATION_BITS - 12
    rotation = compute_polar_factor(moment)
    squared_error = int(np.square(multiply_q24(latents, rotation) - reference).sum())
    return Alignment(rotation, math.isqrt((squared_error << 32) // max(squared_norm, 1)))
