"""References to immutable blobs."""

from enum import StrEnum

from coframe.protocol.encoding import Bytes, Count, Digest, Message, hash_bytes
from coframe.protocol.errors import IntegrityError


class BlobKind(StrEnum):
    """The storage class of a blob."""

    RECORD = "record"  # Configurations, assets, rosters and reports: full copies. Only old reports are evicted.
    REVISION = "revision"  # Weights and updates: full copies, which every node serves.
    SUBMISSION = "submission"  # Payloads and audit answers: the bulk of all stored bytes.


class BlobRef(Message, frozen=True):
    kind: BlobKind
    round_number: Count  # 0 for a blob that belongs to no round.
    digest: Digest
    size: Count


def describe_blob(kind: BlobKind, round_number: int, data: Bytes, thread_count: int = 1) -> BlobRef:
    return BlobRef(kind, round_number, hash_bytes(data, thread_count), memoryview(data).nbytes)


def verify_blob(blob: BlobRef, data: Bytes) -> None:
    """Raise ``IntegrityError`` unless ``data`` is the content of ``blob``."""
    actual = describe_blob(blob.kind, blob.round_number, data)
    if actual != blob:
        raise IntegrityError(
            f"{blob.kind} blob of round {blob.round_number} has hash {actual.digest} and {actual.size} bytes, "
            f"expected {blob.digest} and {blob.size} bytes"
        )
