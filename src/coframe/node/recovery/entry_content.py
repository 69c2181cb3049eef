"""The private part of a log entry: the records that its transaction wrote, compressed, padded and encrypted."""

import zlib
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Literal

from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import Count, Message, decode_message, encode_message
from coframe.storage.clock import get_unix_time_ms

# An entry is padded to a block size that depends only on what every site knows. Any change of one member fits this
# block, so an enrollment, a join, a key rotation and a revocation look alike.
BLOCK_SIZE = 2816
SIGNED_CHANGE_BLOCK_SIZE = 4096  # Replaces it in a pool that stores the request with each change.
ROUND_BLOCK_SIZE = 5120  # Of an entry that ends a round, plus the next constant for each site.
STANDING_BYTES_PER_SITE = 16
SNAPSHOT_BYTES_PER_RECORD = 256  # About twice what a member needs.
SNAPSHOT_RECORD_STEP = 16  # The record count is rounded up to a multiple of this.
MAX_PADDED_RECORD_COUNT = 8192  # More padding would not fit one metadata transaction.
MAX_EXCESS_STEP = 64 << 10  # Content that exceeds its block grows in steps of the block size, or of this.

EventKind = Literal[
    "snapshot",
    "members_changed",
    "settings_changed",
    "keys_changed",
    "nodes_changed",
    "archive_changed",
    "witnesses_changed",
    "round_opened",
    "round_ended",
    "epoch_started",
]

_ACTOR: ContextVar[str | None] = ContextVar("log_actor", default=None)


class EntryContent(Message, frozen=True):
    event: EventKind
    actor: str | None  # The member whose request caused the entry.
    time_ms: Count  # Unix time; for display only.
    records: dict[str, str]


@contextmanager
def attribute_entries(actor: str | None) -> Iterator[None]:
    token = _ACTOR.set(actor)
    try:
        yield
    finally:
        _ACTOR.reset(token)


def get_actor() -> str | None:
    return _ACTOR.get()


def compute_round_block_size(site_count: int) -> int:
    return ROUND_BLOCK_SIZE + STANDING_BYTES_PER_SITE * site_count


def compute_snapshot_block_size(record_count: int) -> int:
    padded_count = record_count + -record_count % SNAPSHOT_RECORD_STEP
    return 2 * ROUND_BLOCK_SIZE + SNAPSHOT_BYTES_PER_RECORD * min(padded_count, MAX_PADDED_RECORD_COUNT)


def encrypt_content(data_key: DataKey, event: EventKind, records: Mapping[str, bytes], block_size: int) -> bytes:
    texts = {key: value.decode() for key, value in records.items()}
    compressed = zlib.compress(encode_message(EntryContent(event, _ACTOR.get(), get_unix_time_ms(), texts)))
    excess_size = max(0, len(compressed) - block_size)
    padded_size = block_size + excess_size + -excess_size % min(block_size, MAX_EXCESS_STEP)
    return data_key.encrypt(compressed.ljust(padded_size, b"\0"), b"log entry")


def decrypt_content(data_key: DataKey, ciphertext: bytes) -> EntryContent:
    """Raises ``IntegrityError`` if ``data_key`` did not encrypt ``ciphertext``."""
    # Unlike ``zlib.decompress``, the object is specified to leave the padding after the stream's end unread.
    return decode_message(zlib.decompressobj().decompress(data_key.decrypt(ciphertext, b"log entry")), EntryContent)
