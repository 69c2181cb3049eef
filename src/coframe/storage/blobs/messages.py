"""The headers of the peer protocol. ``docs/formats/blobs.md`` specifies the framing."""

from typing import Annotated, Literal

import msgspec

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Count, Digest, Message
from coframe.protocol.rounds import Refusal
from coframe.protocol.status import MaintenanceStatus
from coframe.storage.blobs.layout import Piece
from coframe.storage.blobs.segments import Segment

TransferId = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}\Z")]


class Hello(Message, frozen=True):
    """The first message on a connection."""

    token: str
    node_index: Count  # The node that the sender means to reach. Two addresses of one node must not count twice.
    sender_index: Count
    version: Literal[1] = 1


class Ping(Message, frozen=True, tag=True):
    pass


class BeginPiece(Message, frozen=True, tag=True):
    """Create a partial piece, unless the node has the piece already."""

    piece: Piece
    transfer_id: TransferId
    may_use_reserve: bool


class WriteChunk(Message, frozen=True, tag=True):
    """The body is the chunk."""

    piece: Piece
    transfer_id: TransferId
    stripe_index: Count
    checksum: int | None  # None where TLS protects the chunk, or it does not leave the node.
    may_use_reserve: bool = False


class CommitPiece(Message, frozen=True, tag=True):
    """Make a partial piece durable. The sender has had an acknowledgement of every chunk."""

    piece: Piece
    transfer_id: TransferId
    checksums: tuple[int, ...]


class MirroredPrefix(Message, frozen=True):
    """The first ``size`` bytes of an upload, which a node has in its mirror."""

    upload_key: Digest
    size: Count


class StorePiece(Message, frozen=True, tag=True, omit_defaults=True):
    """Begin, write and commit a piece of a single chunk in one round trip."""

    begin: BeginPiece
    checksum: int
    prefix: MirroredPrefix | None = None  # The piece is a full copy, and the body has only the bytes after these.
    source_index: Count | None = None  # The piece is a full copy, which the node reads from that one. It has no body.


class DiscardPartialPiece(Message, frozen=True, tag=True):
    piece: Piece
    transfer_id: TransferId


class FindPieces(Message, frozen=True, tag=True):
    blob: BlobRef
    verify: bool = False  # Read the pieces, and quarantine those that are corrupt.


class ListPieces(Message, frozen=True, tag=True):
    """A node with another ``generation`` refuses, because it may delete the pieces that this node set relies on."""

    round_number: Count
    generation: Count = 0


class ReadChunk(Message, frozen=True, tag=True):
    """The body of the reply is the chunk."""

    piece: Piece
    stripe_index: Count


class MirrorSegment(Message, frozen=True, tag=True):
    """The body is the segment's content. It is not fsynced."""

    upload_key: Digest
    blob: BlobRef
    segment: Segment


class ListSegments(Message, frozen=True, tag=True):
    upload_key: Digest


class ReadSegment(Message, frozen=True, tag=True):
    """The body of the reply is the segment's content."""

    upload_key: Digest
    segment: Segment


class DiscardUpload(Message, frozen=True, tag=True):
    upload_key: Digest


class ProbeWrite(Message, frozen=True, tag=True):
    """Write and fsync the body, and delete it."""


class GetStatus(Message, frozen=True, tag=True):
    pass


Request = (
    Ping
    | BeginPiece
    | WriteChunk
    | CommitPiece
    | StorePiece
    | DiscardPartialPiece
    | FindPieces
    | ListPieces
    | ReadChunk
    | MirrorSegment
    | ListSegments
    | ReadSegment
    | DiscardUpload
    | ProbeWrite
    | GetStatus
)


class StorageStatus(Message, frozen=True):
    available_bytes: Count  # Free space less the reserve.
    maintenance: MaintenanceStatus | None


class Reply(Message, frozen=True, omit_defaults=True):
    refusal: Refusal | None = None
    pieces: tuple[Piece, ...] = ()  # The durable pieces that the request asked about.
    status: StorageStatus | None = None
    segments: tuple[Segment, ...] = ()
    read_error: str | None = None  # Of a quarantined piece, which may be intact.
