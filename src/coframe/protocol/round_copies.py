"""The copies of ended rounds that sites keep for a recovery. ``docs/formats/round-copies.md`` specifies them."""

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, Count, Message, decode_message, encode_message

RECOVERY_ROUNDS_PATH = "/v1/recovery/rounds"
MAX_SEALED_ROUND_SIZE = 64 << 20  # Encoded. It is a client's limit for a reply.
LENGTH_SIZE = 8


class SealedRound(Message, frozen=True):
    """What a replay of an ended round needs apart from its submissions. Only the nodes can decrypt it."""

    key_version: Count  # Of the data key.
    ciphertext: bytes
    update: BlobRef | None  # The site downloads it separately. None if the round was skipped.


def format_copy_target(round_number: int | str) -> str:
    return f"/v1/rounds/{round_number}/copy"


def format_lost_blobs_target(round_number: int | str) -> str:
    return f"/v1/rounds/{round_number}/lost-blobs"


def encode_copy(sealed: SealedRound, update: Bytes) -> bytes:
    encoded = encode_message(sealed)
    return b"".join((len(encoded).to_bytes(LENGTH_SIZE, "big"), encoded, update))


def decode_copy(data: memoryview) -> tuple[SealedRound, memoryview]:
    """Return the sealed round and the unverified update. Raises ``RefusalError`` if ``data`` is malformed."""
    end = LENGTH_SIZE + int.from_bytes(data[:LENGTH_SIZE], "big")
    return decode_message(data[LENGTH_SIZE:end], SealedRound), data[end:]
