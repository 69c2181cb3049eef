"""A roster as the sites keep it for a restore: encrypted, so that only the nodes can read it."""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, Message, derive_bytes
from coframe.protocol.signatures import SigningKey

_NONCE = bytes(12)  # Each key encrypts one plaintext, because it is derived from that plaintext's hash.


class RosterCopy(Message, frozen=True):
    roster: BlobRef
    ciphertext: bytes


def _create_cipher(pool_key: SigningKey, roster: BlobRef) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(derive_bytes("roster copy key", pool_key.seed, bytes.fromhex(roster.digest)))


def encrypt_roster(pool_key: SigningKey, roster: BlobRef, content: Bytes) -> RosterCopy:
    """``content`` must be that of the blob ``roster``."""
    return RosterCopy(roster, _create_cipher(pool_key, roster).encrypt(_NONCE, bytes(content), None))


def decrypt_roster(pool_key: SigningKey, roster: BlobRef, ciphertext: bytes) -> bytes | None:
    """Return the content of the blob ``roster``, or None if ``ciphertext`` is not its intact copy."""
    try:
        return _create_cipher(pool_key, roster).decrypt(_NONCE, ciphertext, None)
    except InvalidTag:
        return None
