"""Ed25519 signatures on messages."""

import secrets
from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated, Any, Generic, Self, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.encoding import Count, Digest, HashedMessage, Message, hash_message
from coframe.protocol.errors import Reason, RefusalError

MAX_SIGNER_COUNT = 32

Signature = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{128}\Z")]
TrustVersion = tuple[Count, Count]
"""The numbers of a trust chain's newest root and of its key set."""
MessageT = TypeVar("MessageT", bound=HashedMessage)


class Signed(Message, Generic[MessageT], frozen=True):
    """Each signature signs the 32 bytes of ``hash_message(message)``. A member's message has no optional field."""

    message: MessageT
    signature: Signature
    signer: Digest | UnsetType = UNSET  # The key of ``signature``: a node's or a root's.
    other_signatures: Annotated[dict[Digest, Signature], msgspec.Meta(max_length=MAX_SIGNER_COUNT - 1)] | UnsetType = (
        UNSET
    )
    trust_version: TrustVersion | UnsetType = UNSET  # Not signed. It tells a verifier to fetch a newer trust chain.


class SigningKey:
    """An Ed25519 private key."""

    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._private_key.public_key().public_bytes_raw().hex()

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    def sign_message(self, message: MessageT) -> Signed[MessageT]:
        return Signed(message, self._private_key.sign(bytes.fromhex(hash_message(message))).hex())


class Signer:
    """Signs for the pool. Two nodes' signatures of one message differ, so compare messages, never ``Signed`` values."""

    def __init__(self, key: SigningKey, trust_version: TrustVersion | UnsetType = UNSET) -> None:
        """``trust_version`` is that of the chain that certifies a node's ``key``."""
        self._key, self._trust_version = key, trust_version

    def sign_message(self, message: MessageT) -> Signed[MessageT]:
        signed = self._key.sign_message(message)
        return replace(signed, signer=self._key.public_key, trust_version=self._trust_version)


def get_signatures(signed: Signed[Any], default_signer: str = "") -> dict[str, str]:
    """Return the unverified signatures by public key."""
    return (signed.other_signatures or {}) | {signed.signer or default_signer: signed.signature}


def attach_signatures(message: MessageT, signatures: Mapping[str, str]) -> Signed[MessageT]:
    """The inverse of ``get_signatures``."""
    (signer, signature), *others = signatures.items()
    return Signed(message, signature, signer, dict(others) or UNSET)


def strip_envelope(signed: Signed[MessageT], public_keys: Iterable[str]) -> Signed[MessageT]:
    """Return ``signed`` with only the signatures of ``public_keys``, in that order, and no other unsigned field.

    Anyone can add to the fields around a message. The result is unverified. It is ``signed`` if none of them signed.
    """
    signatures = get_signatures(signed)
    kept = {key: signatures[key] for key in public_keys if key in signatures}
    return attach_signatures(signed.message, kept) if kept else signed


def merge_signatures(items: Sequence[Signed[MessageT]]) -> Signed[MessageT]:
    """Return the message that ``Signer`` objects have signed in ``items``, with all of their signatures."""
    signatures = {key: value for item in items for key, value in get_signatures(item).items()}
    others = {key: value for key, value in signatures.items() if key != items[0].signer}
    return replace(items[0], other_signatures=others or UNSET)


def _check_signature(message: HashedMessage, digest: bytes, public_key: str, signature: str) -> None:
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key)).verify(bytes.fromhex(signature), digest)
    except (InvalidSignature, ValueError) as error:
        cause = f"the signature on {type(message).__name__} does not match public key {public_key}"
        raise RefusalError(Reason.INVALID_SIGNATURE, cause) from error


def list_signers(signed: Signed[Any], default_signer: str = "") -> set[str]:
    """Return the keys that signed the message. Raises ``RefusalError`` if any signature does not match.

    Releases before 0.5.0 named no signer, so their signature is verified with ``default_signer``.
    """
    signatures, digest = get_signatures(signed, default_signer), bytes.fromhex(hash_message(signed.message))
    for public_key, signature in signatures.items():
        _check_signature(signed.message, digest, public_key, signature)
    return set(signatures)


def verify_message(signed: Signed[MessageT], public_key: str) -> MessageT:
    """Return a member's message. Raises ``RefusalError`` with ``INVALID_SIGNATURE`` unless ``public_key`` signed it."""
    if (signed.signer, signed.other_signatures, signed.trust_version) != (UNSET, UNSET, UNSET):
        cause = f"the signature on {type(signed.message).__name__} has fields that only the pool's signatures have"
        raise RefusalError(Reason.INVALID_SIGNATURE, cause)
    _check_signature(signed.message, bytes.fromhex(hash_message(signed.message)), public_key, signed.signature)
    return signed.message
