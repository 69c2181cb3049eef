"""The verifiable random function ECVRF-EDWARDS25519-SHA512-TAI of RFC 9381, on libsodium's group operations.

A public key and an input have one output that any proof verifies, even if the key's owner has chosen the key for the
purpose. A signature lacks that property. Keys are Ed25519 keys.
"""

import hashlib
from contextlib import suppress
from functools import lru_cache
from itertools import count

from nacl import bindings
from nacl.exceptions import CryptoError

from coframe.protocol.errors import IntegrityError

PROOF_SIZE = 80  # A point, a challenge and a scalar.
_POINT_SIZE, _CHALLENGE_SIZE = 32, 16
_SUITE = b"\x03"
_HASH_TO_CURVE_DOMAIN, _CHALLENGE_DOMAIN, _OUTPUT_DOMAIN = b"\x01", b"\x02", b"\x03"

_multiply_base = bindings.crypto_scalarmult_ed25519_base_noclamp
_multiply_point = bindings.crypto_scalarmult_ed25519_noclamp  # It refuses a point outside the prime-order subgroup.


@lru_cache(maxsize=4)
def derive_public_key(secret_key: bytes) -> bytes:
    return _multiply_base(_expand_key(secret_key)[0])


def create_proof(secret_key: bytes, message: bytes) -> bytes:
    (scalar, nonce_key), public_key = _expand_key(secret_key), derive_public_key(secret_key)
    point = _hash_to_curve(public_key, message)
    gamma = _multiply_point(scalar, point)
    nonce = _reduce_scalar(hashlib.sha512(nonce_key + point).digest())
    challenge = _hash_points(public_key, point, gamma, _multiply_base(nonce), _multiply_point(nonce, point))
    product = bindings.crypto_core_ed25519_scalar_mul(_reduce_scalar(challenge), scalar)
    return gamma + challenge + bindings.crypto_core_ed25519_scalar_add(nonce, product)


def derive_output(secret_key: bytes, message: bytes) -> bytes:
    """Return the output of ``create_proof``'s result, with one of its four multiplications."""
    point = _hash_to_curve(derive_public_key(secret_key), message)
    return _hash_parts(_OUTPUT_DOMAIN, _multiply_point(_derive_output_scalar(secret_key), point))


def compute_output(proof: bytes) -> bytes:
    """Return the 64 bytes that a valid ``proof`` proves."""
    return _hash_parts(_OUTPUT_DOMAIN, _clear_cofactor(proof[:_POINT_SIZE]))


def verify_proof(public_key: bytes, message: bytes, proof: bytes) -> bytes:
    """Return the output for ``message``. Raises ``IntegrityError`` for an invalid proof or key."""
    gamma, challenge = proof[:_POINT_SIZE], proof[_POINT_SIZE : _POINT_SIZE + _CHALLENGE_SIZE]
    response = proof[_POINT_SIZE + _CHALLENGE_SIZE :]
    if len(proof) == PROOF_SIZE and len(public_key) == _POINT_SIZE and response == _reduce_scalar(response):
        with suppress(CryptoError):
            point, factor = _hash_to_curve(public_key, message), _reduce_scalar(challenge)
            base_term = bindings.crypto_core_ed25519_sub(_multiply_base(response), _multiply_point(factor, public_key))
            point_term = bindings.crypto_core_ed25519_sub(
                _multiply_point(response, point), _multiply_point(factor, gamma)
            )
            if _hash_points(public_key, point, gamma, base_term, point_term) == challenge:
                return compute_output(proof)
    raise IntegrityError(f"the proof {proof.hex()} is invalid for the key {public_key.hex()}")


@lru_cache(maxsize=4)
def _derive_output_scalar(secret_key: bytes) -> bytes:
    """Return the secret scalar times the cofactor."""
    return bindings.crypto_core_ed25519_scalar_mul(_expand_key(secret_key)[0], _reduce_scalar(b"\x08"))


def _expand_key(secret_key: bytes) -> tuple[bytes, bytes]:
    """Return the secret scalar and the key of the nonces, as RFC 8032 derives them."""
    digest = hashlib.sha512(secret_key).digest()
    return _reduce_scalar(bytes([digest[0] & 0xF8, *digest[1:31], digest[31] & 0x7F | 0x40])), digest[32:]


def _reduce_scalar(little_endian: bytes) -> bytes:
    return bindings.crypto_core_ed25519_scalar_reduce(little_endian.ljust(64, b"\0"))


def _hash_parts(domain: bytes, *parts: bytes) -> bytes:
    return hashlib.sha512(b"".join((_SUITE, domain, *parts, b"\0"))).digest()


def _hash_points(*points: bytes) -> bytes:
    return _hash_parts(_CHALLENGE_DOMAIN, *points)[:_CHALLENGE_SIZE]


def _clear_cofactor(point: bytes) -> bytes:
    """Multiply by 8. Raises ``CryptoError`` if ``point`` encodes no point of the curve."""
    for _ in range(3):
        point = bindings.crypto_core_ed25519_add(point, point)
    return point


def _hash_to_curve(public_key: bytes, message: bytes) -> bytes:
    """Each attempt succeeds with probability 1/2. The timing depends only on public values."""
    counter = count()
    while True:
        digest = _hash_parts(_HASH_TO_CURVE_DOMAIN, public_key, message, bytes([next(counter)]))
        with suppress(CryptoError):
            return _clear_cofactor(digest[:_POINT_SIZE])
