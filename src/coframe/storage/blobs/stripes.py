"""Buffers that hold one stripe, padded with zeros to whole chunks."""

import mmap

from coframe.protocol.buffers import allocate_buffer, copy_buffer, get_buffer_address
from coframe.protocol.encoding import Bytes
from coframe.storage.blobs.layout import STRIPE_SIZE, Piece, get_stripe_size


def allocate_stripe(piece: Piece, stripe_index: int) -> tuple[memoryview, memoryview]:
    """Return the padded stripe, and the part of it that the caller must fill."""
    size = get_stripe_size(piece.blob, stripe_index)
    stripe = allocate_buffer(piece.get_chunk_size(stripe_index) * piece.data_shard_count)
    stripe[size:] = bytes(len(stripe) - size)
    return stripe, stripe[:size]


def get_stripe(data: Bytes, piece: Piece, stripe_index: int) -> memoryview:
    """Return a padded stripe of the blob whose content is ``data``, aligned for direct I/O. It may be a view."""
    start = stripe_index * STRIPE_SIZE
    source = memoryview(data).cast("B")[start : start + get_stripe_size(piece.blob, stripe_index)]
    if (piece.is_full_copy or len(source) == STRIPE_SIZE) and get_buffer_address(source) % mmap.PAGESIZE == 0:
        return source
    stripe, content = allocate_stripe(piece, stripe_index)
    copy_buffer(content, source)
    return stripe
