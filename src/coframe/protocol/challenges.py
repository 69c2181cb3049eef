"""The seeds of an audit's exchanges. Each depends on the round's secret, the commitment and the earlier answers.

From format version 5 a seed is the output of a VRF, whose public key is in the round record. A trace is bound to that
record, so each exchange has one seed that a site accepts, and the site needs no memory of the seeds that it answered.
"""

from collections.abc import Sequence
from functools import lru_cache

from msgspec import UNSET, UnsetType

from coframe.protocol import vrf
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import derive_bytes, hash_message
from coframe.protocol.rounds import Commitment

FIRST_VERIFIABLE_VERSION = 5
SEED_SIZE = 32

_derive_output = lru_cache(maxsize=1024)(vrf.derive_output)
_create_proof = lru_cache(maxsize=1024)(vrf.create_proof)  # Each challenge repeats the proofs of the earlier ones.


def derive_challenge_key(version: int, secret: str) -> str | UnsetType:
    """Return ``RoundRecord.challenge_key`` for a round of format ``version``."""
    return vrf.derive_public_key(_derive_secret_key(secret)).hex() if version >= FIRST_VERIFIABLE_VERSION else UNSET


def derive_challenge_seed(
    version: int, secret: str, commitment: Commitment, earlier_answers: Sequence[BlobRef]
) -> bytes:
    """Return the seed of the exchange that follows ``earlier_answers``."""
    if version < FIRST_VERIFIABLE_VERSION:
        return derive_bytes("challenge seed", bytes.fromhex(secret), *_list_hashes(commitment, earlier_answers))
    return _derive_output(_derive_secret_key(secret), _derive_input(commitment, earlier_answers))[:SEED_SIZE]


def prove_challenge(secret: str, commitment: Commitment, earlier_answers: Sequence[BlobRef]) -> bytes:
    return _create_proof(_derive_secret_key(secret), _derive_input(commitment, earlier_answers))


def verify_challenge(key: str, commitment: Commitment, earlier_answers: Sequence[BlobRef], proof: bytes) -> bytes:
    """Return the seed that ``proof`` proves, or raise ``IntegrityError``."""
    return vrf.verify_proof(bytes.fromhex(key), _derive_input(commitment, earlier_answers), proof)[:SEED_SIZE]


def _derive_secret_key(secret: str) -> bytes:
    return derive_bytes("challenge key", bytes.fromhex(secret))


def _derive_input(commitment: Commitment, earlier_answers: Sequence[BlobRef]) -> bytes:
    return derive_bytes("challenge input", *_list_hashes(commitment, earlier_answers))


def _list_hashes(commitment: Commitment, answers: Sequence[BlobRef]) -> list[bytes]:
    return [bytes.fromhex(digest) for digest in (hash_message(commitment), *(answer.digest for answer in answers))]
