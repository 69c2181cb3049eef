"""Copies a large blob from another node to this node's disk, with only a few stripes in memory."""

from contextlib import aclosing

from blake3 import blake3

from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import RefusalError
from coframe.storage.blobs.directory import PieceDirectory, create_transfer_id
from coframe.storage.blobs.fetching import fetch_stripes
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.layout import FULL_COPY, Piece
from coframe.storage.blobs.peers import PeerGroup

MIN_STREAMED_SIZE = 128 << 20


async def stream_full_copy(peers: PeerGroup, directory: PieceDirectory, blob: BlobRef, may_use_reserve: bool) -> bool:
    """Return whether the copy is verified and durable. If not, ``fetch_blob`` may succeed, or name the cause."""
    if blob.size < MIN_STREAMED_SIZE:
        return False
    piece, transfer_id, hasher = Piece(blob, FULL_COPY), blob.digest + create_transfer_id(), blake3()

    def write_stripe(stripe_index: int, stripe: memoryview) -> None:
        hasher.update(stripe)
        if stripe_index == 0:
            directory.begin_piece(piece, transfer_id, may_use_reserve)
        directory.append_chunk(piece, transfer_id, stripe_index, stripe, may_use_reserve)

    try:
        async with aclosing(fetch_stripes(peers, blob)) as stripes:
            async for stripe_index, stripe in stripes:
                await run_disk_task(write_stripe, stripe_index, stripe)
        if hasher.hexdigest() != blob.digest:
            return False
        await run_disk_task(directory.commit_piece, piece, transfer_id, ())
    except RefusalError:
        return False
    finally:
        await run_disk_task(directory.discard_partial_piece, piece, transfer_id)
    return True
