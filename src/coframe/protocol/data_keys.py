"""The symmetric secret that a pool's nodes share."""

import secrets
from contextlib import suppress
from dataclasses import dataclass, field

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from coframe.protocol.encoding import Bytes, derive_bytes
from coframe.protocol.errors import IntegrityError

NONCE_SIZE = 12


@dataclass(frozen=True)
class DataKey:
    """Salts and orders rosters, and encrypts the records that sites store for the pool."""

    version: int  # 0 is the seed of the key that the nodes of a pool without a root key share.
    secret: bytes = field(repr=False)
    forked_secrets: tuple[bytes, ...] = field(default=(), repr=False)  # Of other key sets. They only decrypt.

    def derive_bytes(self, domain: str, *parts: Bytes) -> bytes:
        return derive_bytes(domain, self.secret, *parts)

    def encrypt(self, plaintext: bytes, associated_data: bytes) -> bytes:
        nonce = secrets.token_bytes(NONCE_SIZE)
        return nonce + self._create_cipher().encrypt(nonce, plaintext, associated_data)

    def decrypt(self, ciphertext: bytes, associated_data: bytes) -> bytes:
        for key in (self, *(DataKey(self.version, secret) for secret in self.forked_secrets)):
            with suppress(InvalidTag, ValueError):  # ValueError: the ciphertext is shorter than a nonce.
                return key._create_cipher().decrypt(ciphertext[:NONCE_SIZE], ciphertext[NONCE_SIZE:], associated_data)
        raise IntegrityError(f"the ciphertext is damaged, or not of data key {self.version}")

    def _create_cipher(self) -> ChaCha20Poly1305:
        return ChaCha20Poly1305(self.derive_bytes("record encryption"))
