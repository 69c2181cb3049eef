"""The seeds of an audit's exchanges. Each depends on the round's secret, the commitment and the earlier answers.

From format version 5 a seed is the output of a VRF, whose public key is in the round record. A trace is bound to that
record, so each exchange has one seed that a site accepts, and the site needs no memory of the seeds that it answered.

From version 6 a site may answer after the round, so sites get ``SecretProofs`` in place of the secret.
With several regions, the seed is instead a hash of one VRF output for each of ``RoundRecord.region_keys``. A region has
every key but its own, so any two regions compute the same seed, and no region alone can.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache

from msgspec import UNSET, UnsetType

from coframe.protocol import vrf
from coframe.protocol.api import ChallengeProof
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Digest, Message, derive_bytes, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.rounds import Commitment, RoundRecord, Submission
from coframe.protocol.sealing import RegionKey

FIRST_VERIFIABLE_VERSION = 5
FIRST_LATE_AUDIT_VERSION = 6
SEED_SIZE = 32
KEY_SIZE = 32
GATE_INPUT = b"gates"  # Shorter than each challenge's input.

_derive_output = lru_cache(maxsize=1024)(vrf.derive_output)
_create_proof = lru_cache(maxsize=1024)(vrf.create_proof)  # Each challenge repeats the proofs of the earlier ones.
_verify_proof = lru_cache(maxsize=1024)(vrf.verify_proof)


class SecretProofs(Message, frozen=True):
    """Proves the values that a round's secret gives, and no challenge that the round has not released."""

    challenge_key: Digest
    gates: ChallengeProof
    challenges: dict[Digest, tuple[ChallengeProof, ...]]  # By the hash of a commitment whose audit is fully answered.


RoundSecret = str | SecretProofs


def prove_secret(secret: str, submissions: Iterable[Submission]) -> SecretProofs:
    secret_key = _derive_secret_key(secret)
    challenges = {
        hash_message(item.commitment.message): prove_challenges(secret, item.commitment.message, item.answers)
        for item in submissions
        if len(item.answers) == EXCHANGE_COUNT
    }
    return SecretProofs(
        vrf.derive_public_key(secret_key).hex(), _create_proof(secret_key, GATE_INPUT).hex(), challenges
    )


def derive_gate_seed(record: RoundRecord, secret: RoundSecret) -> bytes:
    """Return the seed of a round's draws outside the audit. A simulated round has no ``challenge_key``."""
    if isinstance(secret, SecretProofs):
        return vrf.verify_proof(bytes.fromhex(secret.challenge_key), GATE_INPUT, bytes.fromhex(secret.gates))[
            :SEED_SIZE
        ]
    if record.version < FIRST_LATE_AUDIT_VERSION or record.challenge_key is UNSET:
        return bytes.fromhex(secret)
    return _derive_output(_derive_secret_key(secret), GATE_INPUT)[:SEED_SIZE]


def derive_challenge_key(version: int, secret: str) -> str | UnsetType:
    """Return ``RoundRecord.challenge_key`` for a round of format ``version``."""
    return vrf.derive_public_key(_derive_secret_key(secret)).hex() if version >= FIRST_VERIFIABLE_VERSION else UNSET


def derive_challenge_seed(
    version: int, secret: RoundSecret, commitment: Commitment, earlier_answers: Sequence[BlobRef]
) -> bytes:
    """Return the seed of the exchange that follows ``earlier_answers``."""
    if isinstance(secret, SecretProofs):
        if len(proofs := secret.challenges.get(hash_message(commitment), ())) <= (index := len(earlier_answers)):
            raise IntegrityError(f"the pool has sent no proof of challenge {index} of {commitment.participant!r}")
        return verify_challenge(secret.challenge_key, commitment, earlier_answers, bytes.fromhex(proofs[index]))
    if version < FIRST_VERIFIABLE_VERSION:
        return derive_bytes("challenge seed", bytes.fromhex(secret), *_list_hashes(commitment, earlier_answers))
    return _derive_output(_derive_secret_key(secret), _derive_input(commitment, earlier_answers))[:SEED_SIZE]


def prove_challenge(secret: str, commitment: Commitment, earlier_answers: Sequence[BlobRef]) -> bytes:
    return _create_proof(_derive_secret_key(secret), _derive_input(commitment, earlier_answers))


def prove_challenges(secret: str, commitment: Commitment, answers: Sequence[BlobRef]) -> tuple[str, ...]:
    """Return the proof of each challenge that the recorded ``answers`` release."""
    counts = range(min(len(answers) + 1, EXCHANGE_COUNT))
    return tuple(prove_challenge(secret, commitment, answers[:count]).hex() for count in counts)


def prove_with_key(region_secret: str, commitment: Commitment, earlier_answers: Sequence[BlobRef]) -> bytes:
    return _create_proof(bytes.fromhex(region_secret), _derive_input(commitment, earlier_answers))


def get_challenge_keys(record: RoundRecord) -> str | UnsetType:
    """Return the concatenated public keys under which a site verifies its challenges."""
    return "".join(record.region_keys) if record.region_keys else record.challenge_key


def verify_challenge(keys: str, commitment: Commitment, earlier_answers: Sequence[BlobRef], proof: bytes) -> bytes:
    """Return the seed that ``proof`` proves, or raise ``IntegrityError``. It has one part for each of ``keys``."""
    public_keys, message = _split_bytes(bytes.fromhex(keys), KEY_SIZE), _derive_input(commitment, earlier_answers)
    if len(proof) != (expected_size := vrf.PROOF_SIZE * len(public_keys)):
        raise IntegrityError(f"the proof is invalid: it has {len(proof)} bytes, expected {expected_size}")
    parts = zip(public_keys, _split_bytes(proof, vrf.PROOF_SIZE), strict=True)
    return _combine_outputs([_verify_proof(public_key, message, part) for public_key, part in parts])


def compute_seed(proof: bytes) -> bytes:
    """Return the seed of a ``proof`` that is known to be valid."""
    return _combine_outputs([vrf.compute_output(part) for part in _split_bytes(proof, vrf.PROOF_SIZE)])


def _combine_outputs(outputs: Sequence[bytes]) -> bytes:
    return outputs[0][:SEED_SIZE] if len(outputs) == 1 else derive_bytes("region seed", *outputs)


def build_proof_trailer(keys: str, proofs: Sequence[str]) -> bytes:
    """Return what follows the last answer: with region keys, the verifier cannot compute the seeds by itself.

    No seed depends on that answer, so other bytes of an equally valid proof give no other challenge.
    """
    return bytes.fromhex("".join(proofs)) if len(keys) > 2 * KEY_SIZE else b""


def get_trailer_size(record: RoundRecord) -> int:
    return EXCHANGE_COUNT * vrf.PROOF_SIZE * len(record.region_keys or ())


def verify_proof_trailer(
    record: RoundRecord, commitment: Commitment, earlier_answers: Sequence[BlobRef], trailer: bytes
) -> list[bytes]:
    """Return the seeds of all exchanges. Raises ``IntegrityError``."""
    keys, size = "".join(record.region_keys or ()), get_trailer_size(record) // EXCHANGE_COUNT
    return [
        verify_challenge(keys, commitment, earlier_answers[:index], trailer[index * size : (index + 1) * size])
        for index in range(EXCHANGE_COUNT)
    ]


def derive_region_key(root_seed: str, data_key: str, region: str) -> RegionKey:
    secret = derive_bytes("region key", bytes.fromhex(root_seed + data_key), region.encode())
    return RegionKey(region, vrf.derive_public_key(secret).hex(), secret.hex())


def _split_bytes(data: bytes, size: int) -> list[bytes]:
    return [data[start : start + size] for start in range(0, len(data), size)]


def _derive_secret_key(secret: str) -> bytes:
    return derive_bytes("challenge key", bytes.fromhex(secret))


def _derive_input(commitment: Commitment, earlier_answers: Sequence[BlobRef]) -> bytes:
    return derive_bytes("challenge input", *_list_hashes(commitment, earlier_answers))


def _list_hashes(commitment: Commitment, answers: Sequence[BlobRef]) -> list[bytes]:
    return [bytes.fromhex(digest) for digest in (hash_message(commitment), *(answer.digest for answer in answers))]
