"""The copies of ended rounds that sites keep for a recovery. ``docs/formats/round-copies.md`` specifies them."""

import binascii

from msgspec.structs import replace

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, Count, Message, decode_message, encode_message
from coframe.protocol.errors import Reason, RefusalError

RECOVERY_ROUNDS_PATH = "/v1/recovery/rounds"
MAX_SEALED_ROUND_SIZE = 64 << 20  # Encoded. It is a client's limit for a reply.
MAX_KEPT_ROUND_COUNT = 128  # 32 hours of default rounds, so a daily backup is within reach.
LENGTH_SIZE = 8
CIPHERTEXT_PREFIX, CIPHERTEXT_SUFFIX = b'{"ciphertext":"', b'","key_version":'
MAX_TRAILER_SIZE = 1 << 10  # Of the fields after the ciphertext.
BASE64_CHUNK_SIZE = 256 << 10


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
    """Return the sealed round and the unverified update. Raises ``RefusalError`` if ``data`` is malformed.

    msgspec holds the interpreter lock for a whole message, so the ciphertext is decoded in chunks, for a thread.
    """
    end = LENGTH_SIZE + int.from_bytes(data[:LENGTH_SIZE], "big")
    encoded = data[LENGTH_SIZE:end]
    _, suffix, fields = bytes(encoded[-MAX_TRAILER_SIZE:]).rpartition(CIPHERTEXT_SUFFIX)
    if not suffix or encoded[: len(CIPHERTEXT_PREFIX)] != CIPHERTEXT_PREFIX:
        raise RefusalError(Reason.MALFORMED_REQUEST, "the copy is not a SealedRound with the canonical encoding")
    sealed = decode_message(CIPHERTEXT_PREFIX + suffix + fields, SealedRound)
    text = encoded[len(CIPHERTEXT_PREFIX) : -len(suffix + fields)]
    try:
        chunks = [
            binascii.a2b_base64(text[start : start + BASE64_CHUNK_SIZE], strict_mode=True)
            for start in range(0, len(text), BASE64_CHUNK_SIZE)
        ]
    except binascii.Error as error:
        raise RefusalError(Reason.MALFORMED_REQUEST, f"the copy's ciphertext is not Base64: {error}") from error
    return replace(sealed, ciphertext=b"".join(chunks)), data[end:]
