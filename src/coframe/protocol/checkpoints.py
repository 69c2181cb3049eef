"""The members, standings and settings, as sites and administrators keep them for a restore.

Only the holder of the data key can read or make a checkpoint. See journal/restore.md.
"""

from collections.abc import Iterable, Mapping
from typing import Literal

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import (
    Count,
    Digest,
    Message,
    decode_message,
    encode_message,
)
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Member, MemberName, Role, Standing
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision

# Of the encoded ``EncryptedCheckpoint``. It is a client's limit for a reply, so any stored checkpoint can be sent back.
MAX_CHECKPOINT_SIZE = 64 << 20
# Without the revisions, the plaintext's size is a multiple of this times the member count plus the margin. So it shows
# no name's length.
PADDING_BYTES_PER_MEMBER = 512
PADDING_MEMBER_MARGIN = 16
CHECKPOINT_REVISION_COUNT = 96  # One day at the default interval.
_NONCE = bytes(12)  # Each key encrypts one plaintext, because it is derived from that plaintext's tag.


class Checkpoint(Message, frozen=True):
    opened_round: Count  # The newest round that had opened before ``members`` was read.
    ended_round: Count  # The round whose report gave ``standings``, ``history`` and ``best_revision``.
    members: tuple[Member, ...]
    standings: dict[MemberName, Standing]
    history: GateHistory
    best_revision: Count
    config: PoolConfig  # For the next round.
    settings_generation: Count
    last_round: Count | None  # As in ``PoolSettings``.
    revert_to: Count | None
    version: Literal[3] = 3
    head_revision: Count | UnsetType = UNSET
    is_revert_started: bool | UnsetType = UNSET  # Round ``opened_round`` completes ``revert_to`` if it publishes.
    earlier_configs: tuple[PoolConfig, ...] | UnsetType = UNSET  # The head's and the newest round's, if they differ.
    revisions: tuple[Revision, ...] | UnsetType = UNSET  # The newest headers, which end with the head.
    # For each revoked member that was reinstated before: the generation of its record at the newest reinstatement.
    reinstatement_generations: dict[MemberName, Count] | UnsetType = UNSET
    restore_ids: tuple[Digest, ...] | UnsetType = UNSET  # Of the finished reconciliations that precede it, sorted.

    @property
    def position(self) -> tuple[int, int, int]:
        """A later checkpoint has no lower position. Two of equal position can differ only in ``members``."""
        return self.opened_round, self.ended_round, self.settings_generation


class EncryptedCheckpoint(Message, frozen=True):
    tag: Digest
    ciphertext: bytes


def compute_tag(data_key: DataKey, checkpoint: Checkpoint) -> str:
    return data_key.derive_bytes("checkpoint tag", encode_message(checkpoint)).hex()


def _create_cipher(data_key: DataKey, tag: str) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(data_key.derive_bytes("checkpoint key", bytes.fromhex(tag)))


def encrypt_checkpoint(data_key: DataKey, checkpoint: Checkpoint) -> EncryptedCheckpoint:
    tag, content = compute_tag(data_key, checkpoint), encode_message(checkpoint)
    block_size = PADDING_BYTES_PER_MEMBER * (len(checkpoint.members) + PADDING_MEMBER_MARGIN)
    # Sites know the size of the headers, so a block boundary that moved with it would show the size of the rest.
    private_size = len(encode_message(replace(checkpoint, revisions=UNSET)))
    padded = content + b" " * (-private_size % block_size)
    return EncryptedCheckpoint(tag, _create_cipher(data_key, tag).encrypt(_NONCE, padded, None))


def decrypt_checkpoint(data_key: DataKey, encrypted: EncryptedCheckpoint) -> Checkpoint | None:
    """Return None if ``encrypted`` is damaged, or of another pool."""
    try:
        padded = _create_cipher(data_key, encrypted.tag).decrypt(_NONCE, encrypted.ciphertext, None)
    except InvalidTag:
        return None
    return decode_message(padded.rstrip(b" "), Checkpoint)


def _get_precedence(member: Member) -> tuple[int, bool, bool]:
    """Up to release 0.3.0 a change of the role kept ``key_change``, so the role that reads least wins a tie."""
    return member.get_key_change().time_ms, member.public_key is not None, member.role is Role.SITE


def merge_members(current: Mapping[str, Member], members: Iterable[Member]) -> dict[str, Member]:
    """Add ``members`` of a checkpoint to ``current``. Each member gets its newest key, and no revocation is lifted."""
    merged = dict(current)
    for member in members:
        known = current.get(member.name, member)
        newest = max(known, member, key=_get_precedence)
        merged[member.name] = replace(
            newest,
            is_revoked=known.is_revoked or member.is_revoked,
            reinstated_round=max(known.reinstated_round, member.reinstated_round),
        )
    return merged


def revoke_reader(member: Member) -> Member:
    """An auditor or an administrator reads every delta, so a restore revokes it even if no checkpoint does."""
    return member if member.role is Role.SITE else replace(member, is_revoked=True)
