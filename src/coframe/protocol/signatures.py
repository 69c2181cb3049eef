"""Ed25519 signatures on messages."""

import secrets
from typing import Annotated, Generic, Self, TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from coframe.protocol.encoding import HashedMessage, Message, hash_message
from coframe.protocol.errors import Reason, RefusalError

Signature = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{128}\Z")]
MessageT = TypeVar("MessageT", bound=HashedMessage)


class Signed(Message, Generic[MessageT], frozen=True):
    """``signature`` signs the 32 bytes of ``hash_message(message)``."""

    message: MessageT
    signature: Signature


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

    def __init__(self, key: SigningKey) -> None:
        self._key = key

    def sign_message(self, message: MessageT) -> Signed[MessageT]:
        return self._key.sign_message(message)


def verify_message(signed: Signed[MessageT], public_key: str) -> MessageT:
    """Return the message. Raises ``RefusalError`` with ``INVALID_SIGNATURE`` unless ``public_key`` signed it."""
    try:
        verifier = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
        verifier.verify(bytes.fromhex(signed.signature), bytes.fromhex(hash_message(signed.message)))
    except (InvalidSignature, ValueError) as error:
        message = f"the signature on {type(signed.message).__name__} does not match public key {public_key}"
        raise RefusalError(Reason.INVALID_SIGNATURE, message) from error
    return signed.message
