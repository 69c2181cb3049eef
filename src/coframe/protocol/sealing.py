"""The key pairs of a node or a root, and encryption to them with HPKE (RFC 9180)."""

import secrets
from collections.abc import Mapping, Set
from typing import Self

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import (
    Count,
    Digest,
    Message,
    PositiveCount,
    decode_message,
    derive_bytes,
    encode_message,
)
from coframe.protocol.errors import IntegrityError
from coframe.protocol.signatures import SigningKey

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
_INFO = b"coframe v1 key set secrets"


class RegionKey(Message, frozen=True):
    """A VRF key of the audits' seeds. ``region`` and ``later_regions`` lack its secret, and have their set's others."""

    region: str
    public_key: Digest
    secret: Digest | UnsetType = UNSET
    later_regions: tuple[str, ...] | UnsetType = UNSET  # They have joined after the key's set.

    @property
    def excluded_regions(self) -> set[str]:
        return {self.region, *(self.later_regions or ())}


def assign_later_regions(keys: tuple[RegionKey, ...], former_regions: Mapping[str, Set[str]]) -> tuple[RegionKey, ...]:
    """Exclude each new region from one key of an earlier set, for good. ``former_regions`` has those of its nodes.

    A renamed region keeps lacking the same key. Others take turns, so that every majority of the regions has all keys.
    """
    for region, former in sorted(former_regions.items()):
        known = {name for key in keys for name in key.excluded_regions}
        candidates = [key for key in keys if former & known <= key.excluded_regions]
        if region not in known and candidates:
            chosen = min(candidates, key=lambda key: len(key.excluded_regions & former_regions.keys()))
            extended = replace(chosen, later_regions=(*(chosen.later_regions or ()), region))
            keys = tuple(extended if key is chosen else key for key in keys)
    return keys


class KeySetSecrets(Message, frozen=True):
    data_keys: tuple[Digest, ...]  # From version 1 to the newest.
    api_key_pairs: dict[str, str]  # PEM, by decimal node index, from the last rotation of the API authority.
    api_authority: str | UnsetType = UNSET  # PEM with the private key, from that rotation. Only the root gets it.
    # The versions of the data keys that an outdated copy of the root key's file has generated beside ``data_keys``.
    forked_data_keys: dict[Digest, PositiveCount] | UnsetType = UNSET
    # Of the earlier roots' requests that no opening had used at the last rotation of the root. They remain valid.
    root_request_signatures: tuple[str, ...] | UnsetType = UNSET
    # Of the recent key sets, oldest first, for the open round and late audits. Each is empty with one region.
    region_keys: tuple[tuple[RegionKey, ...], ...] | UnsetType = UNSET
    # See ``key_offers``. Only the root gets them. A cancelled removal deletes its items of ``removal_cutoffs``.
    certificate_cutoffs: dict[str, Count] | UnsetType = UNSET
    removal_cutoffs: dict[str, Count] | UnsetType = UNSET

    @property
    def data_key_versions(self) -> dict[str, int]:
        return (self.forked_data_keys or {}) | {secret: version for version, secret in enumerate(self.data_keys, 1)}

    def list_data_keys(self) -> list[DataKey]:
        def list_forked_secrets(version: int) -> tuple[bytes, ...]:
            return tuple(bytes.fromhex(key) for key, item in (self.forked_data_keys or {}).items() if item == version)

        return [
            DataKey(version, bytes.fromhex(secret), list_forked_secrets(version))
            for version, secret in enumerate(self.data_keys, 1)
        ]

    def select_node(self, node_index: int) -> "KeySetSecrets":
        key_pairs = {index: key_pair for index, key_pair in self.api_key_pairs.items() if index == str(node_index)}
        return replace(
            self, api_key_pairs=key_pairs, api_authority=UNSET, certificate_cutoffs=UNSET, removal_cutoffs=UNSET
        )

    def select_region(self, region: str, current_regions: Set[str]) -> "KeySetSecrets":
        """A region gets all of a key set's secrets only if fewer than two of that set's regions remain."""

        def select_keys(keys: tuple[RegionKey, ...]) -> tuple[RegionKey, ...]:
            if len({key.region for key in keys} & current_regions) < 2:
                return keys
            regions = {name for key in keys for name in key.excluded_regions}
            return tuple(
                key if region in regions - key.excluded_regions else replace(key, secret=UNSET) for key in keys
            )

        return replace(self, region_keys=self.region_keys and tuple(map(select_keys, self.region_keys)))

    def __repr__(self) -> str:
        return "KeySetSecrets(<redacted>)"


class PublicKeys(Message, frozen=True):
    signing_key: Digest  # Ed25519.
    encryption_key: Digest  # X25519.

    def seal_secrets(self, content: KeySetSecrets) -> bytes:
        try:
            public_key = X25519PublicKey.from_public_bytes(bytes.fromhex(self.encryption_key))
            return _SUITE.encrypt(encode_message(content), public_key, _INFO)
        except ValueError as error:
            raise IntegrityError(f"encryption key {self.encryption_key} is invalid: {error}") from error


class PrivateKeys:
    """Both keys follow from one seed."""

    def __init__(self, seed: str) -> None:
        self.seed = seed
        self.signing_key = SigningKey(bytes.fromhex(seed))
        self._decryption_key = X25519PrivateKey.from_private_bytes(derive_bytes("encryption key", bytes.fromhex(seed)))
        encryption_key = self._decryption_key.public_key().public_bytes_raw().hex()
        self.public_keys = PublicKeys(self.signing_key.public_key, encryption_key)

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_hex(32))

    def unseal_secrets(self, sealed_secrets: dict[str, bytes]) -> KeySetSecrets:
        """Decrypt this key's item of a key set's ``sealed_secrets``."""
        try:
            content = _SUITE.decrypt(sealed_secrets[self.public_keys.signing_key], self._decryption_key, _INFO)
        except (KeyError, InvalidTag) as error:
            raise IntegrityError(f"the key set has no secrets for key {self.public_keys.signing_key}") from error
        return decode_message(content, KeySetSecrets)
